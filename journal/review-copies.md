# A hostile review of copies, markers and erasure

We read the replica's primary and member, the scrub, and the managers' `erasure.rs`, `loss.rs`, `rebuild.rs` and `elections.rs` as an adversary. The main question was who can still destroy a good block without passing
[the gate](../crates/core/replica/README.md#markers-and-erasure).

## What broke

| Suspicion | Shown by | Fix |
|---|---|---|
| `accept-loss --discard-newer` goes round the gate | Real processes | [The copy is let go instead](bugs/discard-erases-the-last-copy.md) |
| A merge moves a marker while a drive that was let go has the block | Real processes | [It waits](bugs/merge-moves-a-marker-too-soon.md) |
| An overruled drive is forgotten, or was a witness and never named | The managers' tests | [No name makes way](bugs/overruled-drive-is-forgotten.md) |

## What held

All of this is by reading.

| Suspicion | Why it holds |
|---|---|
| A copy that writes do not wait for pulls an unsaved write | It takes no block of an operation that it has yet to be sent, and its sync does not end before that operation. |
| A verification spans a change of config, or ends with damage that is not yet reported | One report carries both, and a copy that was synced meanwhile has noted its markers. |
| A release is late or repeated | It names its config, and a drive that has heard a later one ignores it. |
| A crash comes between a marker and the note of damage | The sync has not been sealed, so the next one meets the marker again. |
| A deposed primary answers a gateway that has restarted | The new claim needs a fence that is durable on every copy which that primary waits for. |
| It answers the old owner after a forced takeover and then a handover | The claim waits out the lease unless the fence shows the very generation that yielded. |
| It answers a reader that has heard of a merge or a flattening | A merge takes no layer from a reader, and a changed grant comes with its groups' routes. |
| A lone survivor reads on after the other two have gone on | Its lease runs from before the manager looked at the config. |
| A late `Prepare`, `Follow`, `Checked` or answer to a pull is believed | Each names an incarnation or a nonce. A pulled block that an operation has touched is dropped. |
| A receipt for an epoch's first state raises a false alarm | Every counted copy has activated that state, and every witness has taken it with its delta. |
| A paused gateway dates a flush too early | The clock is read after the request, and a relayed flush always sends a check. |

A drive that fails one read while it is asked for a block counts as asked. We did not pursue that.

## Seeds

With the first two commits of fixes, seeds from 8300000 failed in 0 of 1,641 runs of `twolost`, 0 of 422 of `loss`, 0 of 321 of `erasures`, 0 of 145 of `tails`, 0 of 143 of `full` and 1 of 612 of `attrition`. That one was the
simulator's mistake. Its eager operator removed a drained drive, as `status` advised, between two listings that a rebuild of the map must leave the same.

## Changes to tests that nobody had reviewed

- **The simulator's excuses.** Every line that was removed made it stricter: a lost write is no longer forgiven, nor is any error in an exposed group, and one cap went from 20% to 12%. Five excuses are new. Each is
  tied to its own cause and capped, and one of them stands for a known issue.
- **`clean_flushes_cause_no_drive_io`** now allows as many written blocks as there are probes, since idle drives are [probed with writes](bugs/idle-drive-hangs-on-writes.md). It still allows no barrier and no FUA.
- **The judge of the advice to overwrite** [passes over a block](bugs/status-confuses-layers.md) if one above it is intact nowhere. That could be a stale drive's marker, but a volume with such a layer
  gets only the advice to read first, and the block above is judged for itself.
- **`vhost-drops-its-pin`** also switches a second guard off. With only that guard off its test passes, so the test does fail for the pin.
