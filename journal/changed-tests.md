# Tests that changed, and a second reader's verdict on each

A model run that wrote none of these changes gave the verdicts. *Restored* means that the old demand is made again. *As strict* means that the change stays. *Open* means that it is weaker, and has not been mended.
The readings were of the code and its history, unless a row says that something was run.

## Limits and promises that changed before release 2

| Change | Verdict |
|---|---|
| A woken original's proposal could be accepted. | [Fixed](an-earlier-start-has-no-voice.md), with the profile `clones`. What is left is a known issue. |
| A lost and a rotten last write gave older data. | [Fixed](bugs/lost-and-rotten-last-write.md). Two drives that both lie about a flush remain a limit. |
| Two rolled-back drives overruled a late third. | [Fixed](bugs/two-rolled-back-drives-overrule-the-late-third.md), with the tests in `gone_back::`. What is left is a known issue. |
| A last write that rots everywhere was taken back. | [Fixed](bugs/last-write-rotten-everywhere.md), unless its seals rot too. That is expected to fail. |
| L3 gained an exception for torn writes. | Restored, [by seals](sealing-the-last-write.md). A directed test demands no wait in 40 cuts under load. |
| "No row may be weakened" was narrowed, and so were L4, L6 and C11. | The rule is restored. Those three still need most managers, which the promises list as a cost of safety. |
| `deaf-client` connected first, to avoid a hang. | Restored, and [the hang is fixed](bugs/handshake-behind-unread-replies.md). |
| A replaced drive did not end a doubt. | [Fixed](bugs/doubt-outlasts-a-replaced-drive.md). |
| Two seeds were filed as failing by chance. | [Both were traced](chance-failures.md). One was [a bug](bugs/manager-is-slow-to-notice-etcd.md), and one a mistake of the simulated operator. |
| Tests run `remove --give-up-blocks`. | As strict, since going on unaided lost data. It is now the excuse `blocks-given-up`. |
| An unplugged disk, or a killed TCP client's, stays in use. | As strict: the gateway cannot know that its writes were saved. Both are listed as waits. |
| No third copy is made while four old ones are away. | It stays, since any of them may have a block's last copy. `a_group_that_needs_four_old_copies` now tests it. |
| Two copies with a damaged tail wait, and so does a lone copy without most managers. | As strict about data. Both are listed again, as waits. |
| A deleted volume can return after an accepted loss. | It stays, since the other choice erases live volumes. `a_delete_that_is_not_listed_may_be_undone` tests it. |
| The invitation at the owner lost its expected failure. | As strict. [That bug ended](bugs/invitation-at-the-owner.md), and an ordinary test has its story. |

## Tests that changed before release 2

| Change | Verdict |
|---|---|
| The independent check, the fleet and `releases::` drained a drive after a cut. | Restored. None drains. |
| The check of doubts took any lost write for a cause. | Restored: a drive must have been harmed, and a cut is no cause. Seeds 5030900029 and 7400001 failed the old check, and were never traced. |
| The count of waits went. | Restored, with a bound of zero. |
| A revived copy on a drive that is being removed may be erased. | As strict as D8, since the group had rightly erased that copy before. It is now the excuse `revived-copy`. |
| The operator restarts a manager after a fork. | As strict: that manager cannot know which side was given up, and [the guide](../docs/guides/losing-etcd.md) says to restart it. It is now the excuse `restart-after-fork`. |
| Migrations allow more refusals, and an overlapping write. | They are now the excuses `guest-refused`, `offer-refused` and `overlapping-write`. |
| A slow machine's copies may be let back. | **Open.** It is a known issue with no expected failure, since whether one is let back depends on the draw. |
| The fleet's dead servers share no group. | As strict. Its one test already demanded that no group had lost two copies. The profile `twolost` has groups that do. |
| `interrupted-catch-up` strikes at the first batch. | Restored. Half of its runs strike after 100 blocks of 240. |
| `joint` went from 200 seeds to 80. | As strict for each seed. Runs of fresh seeds have the rest. |
| The encrypted guest lost two kinds of cut. | Restored |
| The model of councils shrank. | Restored for replacing one of three managers, which takes 4.4 million states. **Open:** five managers, and the demand that an endorsement is reached. |
| `space_comes_back` lost its lower bound. | Restored. [A new cluster's catalogs](chance-failures.md#space_comes_back) had raised the baseline. |
| `the_first_flush`, `clones_that_start` and `a_scrub_finds` | As strict. Only the system changed. |

## Tests that release 3's fixes changed

| Test | What it could miss | Verdict |
|---|---|---|
| The simulator's releases | Only even seeds mix two releases. | As strict for each seed. Odd ones run the new release alone, which needs as many. Twice the seeds would not fit in CI. |
| The simulator's `grow_volume` | A resize that is refused as migrating when nothing migrates | Restored. The excuse `resize-refused` needs a migration that has not been settled. |
| The simulator's `remove` | Any loss of the map excuses a refusal. | Restored. Only a loss since the `status` that showed balance counts. |
| Migrations over vhost-user, in the lab and under libvirt | They wait for QEMU's redial, and no cluster test has a running guest's migration end first. | **Open.** Only the lab has the moment `Ending`. In the suite, `a_guest_that_leaves_without_its_dirty_log` ends one for a guest that has just been stopped. |
| `a_destination_that_has_redialled` | A redial before the migration | Restored. Both orders run. |
| `status_names_a_merge_that_waits` | A merge that waits for a damaged block | Restored, as `status_names_a_merge_that_waits_at_a_damaged_block`. |
| The manager's tests of erasure | A move back to a drive that was let go | Restored, as `a_move_back_to_a_drive_that_was_let_go`. |
| `an_image_that_is_cut_or_changes_is_refused` | A second attach after a forced detach | Restored, with a filler's name. |
| `drives-change-racks` | Writes that degrade the cluster need only two racks. | Restored. It searches again once the cluster is healthy, and demands three. [Why it once found two](chance-failures.md#drives-change-racks). |
| The tests of TCP clients | A successor that never gets past a silently dead connection | Restored, as the story `tcp-client-vanishes`. |
| [The fleet's jitter](uneven-machines.md) | Other draws of the stops. One stop was also cut from 100 to 70 ms. | The cut is right, since the design drops a server after 75 ms. **Open:** there is still only one draw. |
| `strained` seed 46 | It [became an expected failure](bugs/thin-link-is-waited-for.md). | Restored. It must pass again. |
| `releases::` | The volume that a TCP client left must refuse a local write until it is released. | As strict. It gained a demand, and lost none. |

## With seals, marks and stand-ins

| Test | Before | Now | Verdict |
|---|---|---|---|
| `compaction_goes_on` | Each of ten windows did 5% of the work. | Each does some, and the mean is 10%. With seals, one did 4.4%. | **Open.** It still notices a stall, but not a slow window. No promise names a rate. |
| The store's budgets of requests | Counted every request | Leave seals out. `a_lone_commit` counts them. | As strict. A seal is the second write that the design asks for. |
| `endless_false_complaints_move_a_primary_only_a_few_times` | No move after the budget | At most ten in two minutes | As strict as the new rule. Refusing a stand-in for ever was the bug. |
| The simulator's auditor | No excuse | Owes no data for the end of a trim in a block that reads as zeros already | As strict. Such a trim takes no room, and reads are judged as before. |

`volume_slow` injects 15 ms for 30, since a commit now meets the delay twice. `commits_and_empty_flushes` allows three more system calls for the seal.
Five tests and two stories that need an image which nobody notices first destroy the managers' marks.
`originals_that_return_one_at_a_time` adopts the two originals that stand aside, as `status` says. `originals_that_return_together` copies its drives at rest, and expects a refusal while they stand aside.
Those changes, and the two below, have had no verdict from this reader.

Two scripts were changed along with their fixes, and would still say broken as they were.
`deposed-guest-writes-after-a-forced-detach` now accepts that the command fails, although the writes can still land. `old-overwrite` accepts a refusal of the old command after `upgrade finish`.

## With the last day's fixes

Their authors' accounts are in the files named `changed-tests-*.md`. We read the changed and deleted lines of the tests that have files of their own, and the changes to the simulator. We did not read tests within source files, or the planted bugs.

| Test | Verdict |
|---|---|
| `a_new_drive_in_the_dead_ones_slot_ends_the_wait` | Stricter about data, and weaker about service: the group now waits for `trust-survivor`. The old check demanded a silent loss. |
| The operator in `lostmap` may run `map confirm`. | As strict about data. It takes two destroyed drives or an earlier confirmation, and the advice of `status`. Like that command in other profiles, it is tallied and has no cap. |
| The simulator's operator, and the manager's tests of losses, give a drive up by `drain --give-up-blocks`. | Stricter. A plain drain must now give nothing up, and a late repeat must fail. |
| `sharedtails`, `refilled_place`, `rack_cuts_during_recovery`, and the two random operators | Stricter, or with more seeds |
| `strained` seed 46 must pass again. | As strict. Its bug keeps two scripted expected failures. |
| `what_a_flattening_had_copied_is_dropped` waits 20 s for 10. | As strict, since a slow reading is now made twice. A new test demands that. |
| `a_flattening_waits_for_the_drive_that_has_a_block` has four drives. | As strict. Another test has three. |
| A second forced attach is refused, where it deposed the guest. | As strict, for a rule that changed |
| `originals_that_return_one_at_a_time` adopts two drives, and not one. | As strict about data. It needs one more step of the operator. |
| The replica's tests of duplicates no longer answer claims twice. `releases::` shares its reboot. | As strict. No assertion changed. |
| Three tests in `whole_writes.rs` use one process for two. | As strict. Two can no longer both write there. |
| Guests without their last pages, in the rig, the suite and the campaign | Stricter: such a guest must not run at all. |
| A paused guest that is saved | The first is stricter. The second sleeps for a second where it awaited the write, so a slow machine can make it miss its moment, but not fail. |
| An export's or a copy's return after a restart | As strict. A write in between must fail it. |
| Cinder's records get their new size. | As strict |
| Expected failures that became tests or were narrowed: lost managers, old settings, a deleted volume's guest, a redialling client | As strict |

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
