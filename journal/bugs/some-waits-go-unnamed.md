# Some waits were not named by status

**How it showed.** We listed every place where a guest or a command waits, to see whether [an earlier fix](status-is-silent-about-waits.md) covered them all. It missed the rows in bold.

| Who waits | For | What `status` says |
|---|---|---|
| A guest's request | A group, a handover, room, shared memory, a rate limit, or the way to a primary | The guests get no answers, and why. After ten seconds. |
| **One request, while others are answered** | The same: say, one primary of eight, or room for a resend | The same |
| **A backup that reads an export** | A group, or the way to it | The same, with the snapshot's name |
| **A guest that is migrating** | The way from the gateway that it visits | The same. It used to blame the owner's gateway. |
| Any guest | A gateway that is down | The gateway is not reporting, and what it holds |
| Any change | A manager, etcd or a quorum of drives | Why the map is not current, or what the drives must confirm |
| Any change to a volume | The catalogs | Waiting for enough drives to save a change |
| `volume attach`, `uri`, `resize`, `detach`, `delete`, `snapshot rollback` | The gateway, or its guests | Waiting for that gateway, and what it has yet to do |
| `snapshot create` | The gateway, and then the groups | Waiting for them, with the snapshot's name |
| `volume flatten`, and the space of a deleted snapshot | A known fault | It has paused, and why |
| **The same** | Anything else | Waiting for the gateway to copy, or for named groups to free the space |
| **The space of a deleted volume**, and the delete of a snapshot that it was a clone of | Its groups | Waiting for named groups to erase the data |
| **`scrub --wait`** | The drives | Waiting for the scrub to finish on named drives |
| `drain`, `maintenance start`, `wait balanced` | Moves, room, a witness or a stand-in primary | How many copies or groups are left, and what holds them up |
| `wait healthy`, `wait control-plane` | Anything | A problem; `status` asserts that an unhealthy cluster has one |
| `volume uri` of a snapshot, or for a migration | The gateway that is to serve it | Nothing but that the gateway is down. The command gives up after its timeout, and names it. |
| `map rebuild` | The drives | Nothing, since there is no map. The command names them. |

**The cause.** A gateway called a volume stalled only if none of its requests was answered. The managers looked an export's id up among the volumes. And a flattening or a merge was named only if it met one of a list of faults.

**The fix.** A gateway also reports the age of its oldest request, from five seconds on. It counts requests in two cohorts for that, so it keeps no list. The other rows needed only a sentence each in `diagnosis/waits.rs`.

**Tests.** `a_request_that_is_left_behind_is_a_stall_although_others_are_answered`, `a_backup_that_gets_no_answers_is_named_with_the_gateway_of_its_export` and `a_flattening_a_merge_a_scrub_and_a_delete_are_named_until_they_end`, with the planted
bugs `request-is-left-behind-unseen` and `stalled-export-goes-unnamed`. In every profile, the simulator now fails if a guest or one of six commands has waited 13 s with no fault in force, and a manager with a current
map does not name it (`story/waits.rs`). That catches `gateway-reports-no-stall`. Guests often wait that long there. Commands seldom do, so
`a_snapshot_that_waits_for_a_dark_gateway…` makes one wait, and there the same check catches `pending-snapshot-goes-unnamed`.

**The review** asked whether a deep queue behind a volume's own rate limit would now be a critical problem. It is only a note while the volume runs at over half of that limit, and its groups
serve (`a_long_wait_behind_a_volumes_own_limit_is_only_a_note`).

**The cost.** A few more notes in `status` while merges, deletes and scrubs are under way.

**What is left.** Each lane names only its ten longest stalls. A gateway does not say which primary it cannot reach; its log does.

## The stalls among the known issues

We then asked `status` about each of those. It named every wait, but gave two of them a wrong cause.

| Stall | It said | It now says |
|---|---|---|
| A copy that its group needs has no room to catch up | The copies are agreeing on a new epoch; read the logs | That they may be waiting for room, on which drive, and what to do |
| A gateway has missed two dozen restarts of a group | Check that hypervisor's network | That the group refuses that gateway, why, and to restart it |

For the second, a gateway reports that a group has refused its receipt. A group that really lacks those writes refuses it too, and a restart would then hide the loss. But such a group stops serving, and `status` then gives no such advice.

The tests are `a_group_that_cannot_begin_to_serve_beside_a_full_drive…`, `a_gateway_that_a_group_refuses…` and `a_volume_whose_receipt_is_refused…`, with the planted bugs `full-drive-passes-for-peering` and `doubted-gateway-goes-unnamed`.
The cost is one more state in a gateway's report, in wire protocol 17. A review by reading found one thing: that state lasts until the stream opens, even if the gateway has since been cut off from the group.

## An operator who does what status says

The simulator's eager operator used to run only in the storms of five profiles, and knew two commands. It now also reads `status` in the calm, and in a quarter of the seeds of every other profile.

| `status` says | The operator |
|---|---|
| `trust-survivor`, `map confirm`, `accept-loss --discard-newer` | Runs it at once, unless the nemesis has restored an image of a drive or of etcd. Those are the cases that each warns of. |
| Restart the server of a drive | Does so at once |
| Nothing is left on a place, and `remove` retires it | Runs it at once |
| `map rebuild`; replace a failed drive | The stories did those already: the first as soon as a manager refuses its map, the second when the storm is over |
| `accept-loss` if the data is gone for good; write there again | Fails the run if every drive that it says to bring back is destroyed, and some other drive still holds the data |
| Add drives, delete volumes, check the network, bring a drive back | Nothing. The nemesis ends its own faults. |
