# A drive that was still opening passed for absent

A testing model of [the fix that makes drives wait 10 s after a boot](mark-is-not-proved-ones-own.md) found four regressions, by giving real servers a new boot id at each start.

**How it showed.**

| | What happened | Runs |
|---|---|---|
| 1 | etcd came back old, and `map confirm` was run 2 s after the current servers had started. It overruled them. **Guests read data from before a flushed write**, and groups forked. That broke promise C6. | 3 of 3 |
| 2 | `maintenance end`, after a reboot that outlasted the rebuild grace, had all of the server's copies rebuilt elsewhere. | 2 of 2 |
| 3 | `map rebuild` gave up after 8 s, and asked for servers to be started that were running. | 3 of 3 |
| 4 | One lost or failed write of the claim failed the drive, with the words that another server had been given it. | 2 of 2 if lost, 2 of 4 if failed |

**The cause.** A drive that is opening reports neither its id nor the maps that it has seen, so managers counted it as away. That had always been so for the length of a recovery,
and the wait made it common. In the fourth case the claimant read back its own mark from the last boot, which names another place.

**The fix.** A manager keeps track of the slots that are opening (`manager/src/openings.rs`). One whose drive is unknown may hold any drive that is missing.
[The operator's guide](../../docs/operating/operations.md#drives-that-are-still-opening) says what waits for it, and for how long. Reading every place that gives a drive up showed more of the kind, and they wait too:

- `trust-survivor` and `accept-loss` waited only for a drive in its own slot. They overruled one that had been moved, a stand-in, and some old copies.
- A drain took an opening drive for dead, and gave up its last writes.
- A drive whose slot held another counted as replaced while it was opening elsewhere, and so lost its vote and its old copy.
- An overdue standby was replaced, and an overdue group's copies were written off.

A claimant that reads back the mark that it meant to overwrite claims again. So does one whose `held` was lost. After three claims it fails the drive, and names the likely cause.

**What was weighed.**

| Option | Why not |
|---|---|
| Report the id from the superblock during the wait | The maps that the drive has seen are known only after its recovery, and the device may be another server's. |
| Wait without end | One drive that hangs would block every rebuild of the map, and every `accept-loss` in the cluster. |
| Let every rebuild wait for a slot on any server | A rolling reboot would hold up all rebuilds. |
| Let a group whose writes are stalled wait too | Guests would wait longer. Its new member costs only work. |
| Claim again without end | Two servers could overwrite each other's claims for ever. |

**Tests.** All but the last are in the manager's `openings::`. The independent check has the testing model's four stories, in `boot_stories.py`.

| Test | Planted bug |
|---|---|
| `an_old_map_is_not_confirmed_over_drives_that_are_opening` | `confirm-overrules-opening-drives` |
| `a_confirmation_gives_up_no_drive_that_is_opening_unless_it_never_ends` | `opening-is-awaited-for-ever` |
| `nothing_is_decided_while_a_drive_that_may_have_been_moved_is_opening` | `loss-overrules-opening-drives` |
| `a_drive_that_returns_as_its_grace_ends_is_rebuilt_only_if_it_never_opens` | `opening-drive-is-overdue` |
| `a_drain_does_not_give_up_the_last_writes_of_a_drive_that_is_opening` | `opening-drive-gives-a-tail-up` |
| `a_survey_waits_for_drives_that_are_opening`, `a_survey_ends_although_a_drive_never_opens` | `survey-skips-opening-drives` |
| `shared_device::a_claim_that_is_not_written_after_a_boot_blames_no_other_server` | `lost-claim-blames-another` |

The waits before a vote, a standby or an old copy is given up have no test of their own.

**The cost.** No format or message changes.

- While any drive in the cluster is opening, `map confirm` is refused and `map rebuild` waits, as do `trust-survivor` and `accept-loss` for a group that lacks a drive.
  One that hangs holds them up for ten minutes, unless its server is restarted without it.
- A rebuild can start a minute late. A lost claim costs another 10 s.

**What remains.** A drive that has been opening for over ten minutes can be overruled like a silent one. A manager that restarts begins to count anew.

**A testing model of the fix** found that one drive which hung while opening, anywhere in the cluster, kept old copies from succeeding for ten minutes (3 runs of 3; promise L5). Guests are stalled meanwhile, so that now waits only
for the copies' own servers. The test is `loss::a_drive_that_hangs_while_it_opens…`, and the planted bug is `any-opening-stalls-a-succession`. Old maps, restart loops, a site cut with a hung drive and a lost claim all held, in 12 runs.
It left two suspicions from reading: a drain that is given in a drive's first minute of opening may have to be repeated, and a server that keeps crashing between opening and enrolment may be awaited without limit.
