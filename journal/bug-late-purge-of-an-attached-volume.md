# A late purge erased later writes to a volume that had stayed attached

Found by a separate model run that tested the first fixes for late requests.

The purge was held up in a frozen manager. The owner ran `volume uri`, wrote, flushed and left. That command sent no change if the attachment was there already, so nothing [barred](bug-cancelled-delete-purges-anyway.md) the purge.

It now asks for the attachment again, once, and goes on if that fails. That costs two requests and a write to etcd. Not measured.

**What is left.** A local client that reuses a URI, or has only a hypervisor's credential, still leaves no trace in the map. Having managers raise the bar when a gateway reports a client was rejected:
the report comes up to a second late, so it would refuse many deletes that follow a short visit, and still miss some. A full fix needs the gateway to record a client in the map before serving its first write.

The test is `trash::asking_for_an_attached_volumes_uri_stops_an_earlier_purge`.
