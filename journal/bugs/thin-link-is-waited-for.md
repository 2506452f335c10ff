# Commits stayed slow behind a thin link that had been found

**How it showed.** In [one run](failovers-feed-themselves.md#a-thin-link), `status` named the server behind a thin link, but commit p99 was still 490 ms from 10 to 30 s later. No logs were kept.

**What did not reproduce it.** 84 simulated runs with a thin link, in which the link also overflowed, a drain or a restart was under way, or the catch-ups were large.

**What did.** Another server that is still on probation. Other runs with a thin link had seen a sound drive or server blamed as well, which [hiccups can explain](hiccups-pass-for-a-limp.md).
With that, p99 was 0.6 to 4.9 s in 3 seeds of 6, against under 9 ms in the calm. We cannot prove that this is what happened in the first run.

**The cause.** A group can spare only one copy, and kept out whichever had come first. So it waited for a server that was seconds late, until one that had long been cured had served its 32 s.

**The fix.** A probation is cut short if one of its groups waits for a limper that is four times as grave, by the latest evidence. If the first still limps, it is convicted again, and left out wherever the other is not.

**The attempts that failed.** The evidence in the notices cannot rank them, since it is from the moment of the verdict, when a thin link may show only 4% of late writes. And at first nothing kept the same evidence from
beginning another probation at once, so a group changed members 13 times in three seconds.

**Tests.** `a_thin_link_is_left_out_although_another_server_is_on_probation` in the simulator, `a_probation_is_cut_short_for_a_far_graver_limp_in_the_same_groups` and `no_probation_begins_in_the_way_of_a_graver_limp`. The planted bugs are
`first-limper-keeps-its-place` and `limper-returns-to-the-way`.

**The cost.** The milder limper is counted again in all its groups for up to 13 s, and that counts as one of its four relapses. A group with two limpers of about the same gravity still waits for one.

## The fix let the gravest limpers off

**How it showed.** A reviewing model made one drive of a real cluster take 3 s over each request, and two drives of another rack 5 ms. The first one's probation was cut short for their sake three times in two minutes, although it could not be counted.
Each time `status` stopped naming it, its ten minutes began again, and it was charged with a relapse. No data was at risk.

**The cause.** Primaries send nothing to so slow a copy for up to 14 s, and evidence is kept for 12. A limper without evidence was taken to be cured, so any other was graver.

**The fix.** Until a limper keeps up, it is as grave as it was last found to be. A manager that has restarted takes that from the notice. The test is `a_limper_that_is_too_slow_to_be_timed_does_not_make_way_for_a_milder_one`,
with the planted bug `untimed-limper-makes-way`. On the real cluster, the probation then went on for all of two minutes.

**The cost.** A limper that has been cured, but has not caught up, makes way only for one that is four times as grave as the last of its own evidence.

## A copy that was called back was dropped again

**How it showed.** In seed 22 of `strained`, two groups changed members four times, where three are allowed. Server s5 was on probation when the link of s4 turned thin. The groups took the lead from s4 and counted s5 again.
Under a second later they dropped s5 for its probation, although s4 had been convicted by then. So they waited for s4 once more, had to count s5 a second time, and only then dropped s4.

**The cause.** A group's probation stayed with its copy even after that copy had been called back, and another had been convicted.

**The fix.** If the copy on probation is counted, and so is another limper that has been counted for longer, the probation passes to that one. It does not if the first is over four times as grave.
The scripted test is `a_copy_that_was_called_back_is_not_dropped_again_beside_another_limper`, with the planted bug `recalled-copy-is-dropped-again`. The simulator's test is unchanged.

**The cost.** Of two limpers that are less than four times apart, such a group may keep the graver.

**The review** of this fix and the one before was by reading only. It looked for a probation that passes to and fro, and found none.

## It was dropped again before the other was convicted

**How it showed.** In seed 34 of `strained`, once other fixes had reshuffled it, and in 6 of 59 fresh seeds of that story. A group changed members four times, where three are allowed.

**The cause.** A follower took the lead from the server behind the thin link, and called back the copy on probation. Under a second later it dropped that copy again, since managers had yet to convict the other. They did so two seconds later, and both changes had to be repeated.

**The fix.** A primary does not undo the change that called such a copy back, by dropping it for its probation or by handing the lead back, until managers could have judged the other. That is 6.4 s, or until the record changes for any other reason.
A copy that holds writes up is still dropped as any slow one is. The test is `a_copy_that_was_called_back_stays_until_managers_could_have_judged_the_other`, with the planted bug `recall-is-undone-at-once`. The simulator's test is unchanged.

**The cost.** After a needless takeover, a group waits for a mild limper for up to 6.4 s longer. So does one whose witness was on probation and has just been counted. Each peering begins that time again. No format changed.

**The review**, by reading, found no fault.

One of those 59 seeds, 1366, still failed, [in another way](#what-is-left).

## A cured server's drives were convicted on its old evidence

**How it showed.** In seeds 10 and 46 of `strained`, a cured server's probation was cut short, and one of its drives was at once put on probation in its turn. That cost its groups two more changes of members, and
left the test no slack. `drain --cancel` on a server did the same.

**The cause.** A server that pauses is late in its drives too. Its notice covers them. Once that had gone, old evidence was kept from convicting the server again, but not its drives or the paths to it.

**The fix.** Evidence that was held against a server is old for whatever that server's limp would explain. The test is `the_drives_of_a_server_that_is_let_back_are_not_convicted_on_its_old_evidence`, with the planted bug
`old-evidence-convicts-a-drive`. The simulator's test is unchanged.

**The cost.** A drive that really limps, in a server whose probation was cut short, is counted for up to 13 s.

## A thin link that passed for a path for ever

**How it showed.** In seed 9200816 of `limp`, a server was dropped from all its groups within a second, and every one was then led from the same rack. Guests were served, but those groups stayed on two copies and a witness, and were never rebuilt.

**The cause.** One rack's word convicts only a path. That should move the primaries, so that a second rack can time the server. But only groups with three counted copies were moved. A copy that had been dropped for a real slow path could not catch up either.

**The fix.** A group that has dropped a copy is led from its third rack too. The test is `a_group_that_has_dropped_a_copy_for_a_slow_path_is_led_from_its_third_rack_too`, with the planted bug `short-group-keeps-its-slow-path`.
It costs such a group one handover.

**The review**, by reading, found no flaw.

## A probation barred the way round a slow path

**How it showed.** In seed 58 of `strained`, once other changes had dealt it anew, commit p99 was 700 ms from 10 to 30 s after a link turned thin.

**The wrong guess** was that lanes' backlogs made managers see an overload. No lane reported one.

**The cause.** Only one rack timed the thin server, so after 3 s only a path was convicted. Two groups still waited over it. Their copy in the third rack could not lead, since it was on probation, although cured.
A path cut no probation short. The third rack's primaries had dropped the thin copy, and first timed it 11 s after the fault. Only then was the server convicted.

**The fix.** A probation is also cut short if its copy could lead a group around a path that is four times as grave. It is not if the limper has been late in the last three rounds, so that a real limper beside a real slow path is not let back over and over.

**The cost.** If it limps again, that counts as a relapse. The simulator's test is unchanged. There is no directed test or planted bug yet.

## What is left

**This is still open.** A group that has both a copy on probation and one behind a thin link can change its members four times before the link is convicted. Two would do, and the story allows three.
Each change is a pause for guests. No data is at risk. Seed 1366 no longer shows it, so we ran the 150 seeds of that plot from 1006 to 2794. Eight failed, in three ways.

| Seeds | What happened | Test |
|---|---|---|
| 1138, 1690, 1990, 2458 | The copy on probation was called back, and dropped at once as if it were behind. In 1690, the one that we followed in full, it had only missed an epoch without writes. | That is [fixed](both-standbys-hang-before-a-cut.md#beside-a-limping-copy). |
| 2122, and earlier 1366 | The copy behind the thin link is dropped for being late. That empties the link, so it catches up, is counted, and is dropped again. | `known_bug_a_thin_link_beside_a_probation_is_counted_again_before_it_is_convicted` |
| 1390, 1738, 2614 | The record changes again, as by a second takeover. That ends the 6.4 s for which the copy that was called back stays. | `known_bug_a_thin_link_beside_a_probation_has_the_wrong_copy_dropped_again` |

With that fix the four seeds of the first row pass, and the other four fail as before. We did not run all 150 again.

We built no fix for the other two. A rest after the first drop would keep every group on two copies for 3.6 s after any hiccup, and would not ensure a conviction, since a link that has emptied gives little evidence.
And the record cannot tell a copy that was called back two configs ago from one that returned and was then convicted, so holding both would make guests wait longer for real limpers.

Release 3's fixes dealt the seeds anew, and the suite's `strained` seed 46 now shows the second row: the copy is dropped, counted, and dropped again for being late. It is an expected failure, and the next seed of that plot, 58, has its place.
