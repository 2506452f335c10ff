# Tests that release 3's fixes changed

Separate model runs read the changes to existing tests. Most were as strict, or followed a rule that had changed. They judged these weaker, and these are still to be mended.

| Test | What it can now miss | The mend |
|---|---|---|
| The simulator's releases | Only even seeds mix two releases. | Add as many even seeds. |
| The simulator's `grow_volume` | A resize that is refused as migrating when nothing migrates | Check that a migration exists. |
| The simulator's `remove` | Any loss of the map excuses a refusal. | Count only losses after the place was found empty. |
| Migrations over vhost-user, in the lab and under libvirt | They wait for QEMU's redial, and no cluster test has a running guest's migration end first. | Run the moment `Ending` in the suite. |
| `a_destination_that_has_redialled` | A redial before the migration | Run both orders. |
| `status_names_a_merge_that_waits` | A merge that waits for a damaged block | Give that its own test. |
| The manager's tests of erasure | A move back to a drive that was let go | Restore that case. |
| `an_image_that_is_cut_or_changes_is_refused` | A second attach after a forced detach | Attach with a filler's name. |
| `drives-change-racks` | Writes that degrade the cluster need only two racks. | Search again once it is healthy. |
| The tests of TCP clients | A successor that never gets past a silently dead connection | Demand that again. |
| [The fleet's jitter](uneven-machines.md) | Other draws of the stops | Draw more, below the threshold. |

Three later changes have had no second reader.

- The fleet's jitter has one stop cut from 100 to 70 ms.
- `strained` seed 46 [became an expected failure](bug-thin-link-is-waited-for.md).
- In `releases::`, the volume that a TCP client left without a goodbye must now refuse a local write, and is released before it is written.

## With seals, marks and stand-ins

Separate model runs judged these weaker.

| Test | Before | Now | Why |
|---|---|---|---|
| `compaction_goes_on` | Each of ten windows did 5% of the work. | Each does some, and the mean is 10%. | With seals, one window did 4.4%. |
| The store's budgets of requests | Counted every request | Leave seals out. `a_lone_commit` counts them. | A seal is the second write that the design asks for. |
| `endless_false_complaints_move_a_primary_only_a_few_times` | No move after the budget | At most ten in two minutes | Refusing a stand-in for ever was the bug. |
| The simulator's auditor | No excuse | Owes no data for the end of a trim in a block that reads as zeros already | Such a trim now takes no room. |

`volume_slow` injects 15 ms for 30, since a commit now meets the delay twice. `commits_and_empty_flushes` allows three more system calls for the seal.
Five tests and two stories that need an image which nobody notices first destroy the managers' marks.
`originals_that_return_one_at_a_time` adopts the two originals that stand aside, as `status` says. `originals_that_return_together` copies its drives at rest, and expects a refusal while they stand aside.

Two scripts were changed along with their fixes, and would still say broken as they were.
`deposed-guest-writes-after-a-forced-detach` now accepts that the command fails, although the writes can still land. `old-overwrite` accepts a refusal of the old command after `upgrade finish`.

## One hang

`libvirt_migrates_a_guest_with_no_word_to_holdfast` failed once, at a load of about 200 on 32 cores. The guest's first write moved the volume, and its console then showed no two more checks in 180 s.
The gateways logged nothing amiss, and the console was not kept. Six further runs of that build passed. We do not know whether Holdfast held a request or the emulated guest hung.
Writes had just been made to wait for their client's overlapping reads, so suspect that first. The test now prints the console.

## Planted bugs that the fixes hid

| Bug | Why it was missed | Now |
|---|---|---|
| `held-back-piece-overtaken`, `write-overtakes-read` | The lane now orders one client's reads and writes itself. | New tests use two clients. |
| `flatten-zeroes-lost-blocks` | The seeds were dealt anew. | A directed cluster test catches it. |
| `purge-for-room-trusts-the-layers` | Managers now believe only a group's primary about its space, so the test's figures never arrived. | Every server sends them, and the bug takes a snapshot to free nothing. |
