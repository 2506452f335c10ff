# A late purge erased later writes to a volume that had stayed attached

Found by a separate model run that tested the first fixes for late requests.

The purge was held up in a frozen manager. The owner ran `volume uri`, wrote, flushed and left. That command sent no change if the attachment was there already, so nothing [barred](cancelled-delete-purges-anyway.md) the purge.

It now asks for the attachment again, once, and goes on if that fails. That costs two requests and a write to etcd. Not measured.

The test is `trash::asking_for_an_attached_volumes_uri_stops_an_earlier_purge`.

## A client that had its URI already

That left no trace in the map, so the purge still took its writes. Now the holder gives each new local client a ticket, and has the record note it (`Move::Admit`). An earlier request is then late,
and a delete or rollback that has begun is cancelled. The holder yields only after that, so a job cannot slip past while the gateway is cut off.

| Considered | |
|---|---|
| Raise a bar when a report shows a client | It lands after a short visit, and refuses the delete that rightly follows. |
| Park the first write until it is recorded | That puts etcd on a running guest's path. |
| Hold the handshake without limit | No guest could start without the managers. |
| Hold it for at most a second, and record before yielding | Chosen. A redial needs no ticket. |

**The cost.** One write to etcd for each new local process, before its handshake is answered. Without the managers, the first waits a second. After 1,024 in quick succession on one volume, each waits half a second. Not measured.

**What is left.** It needs release 3 to be active. While a gateway cannot reach the managers, its new clients do not stop a forced delete, and its restart forgets them.
A client that was connected when the request was sent does not make it late by writing on and leaving. The commands send an unforced one only when there is no client.

The tests are `a_new_client_stops_an_earlier_job_whether_or_not_that_has_begun`, `a_new_client_is_recorded_before_it_is_greeted_and_a_redial_is_not` and `a_client_that_came_without_the_managers_is_recorded_before_the_volume_is_given_up`.
The planted bugs are `late-destruction-overlooks-a-client` and `client-goes-unrecorded`.
