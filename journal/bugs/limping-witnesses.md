# Slow drives left a group without a witness

The same fix ends the stories `wandering-limps` and `hung-witnesses` of the independent check.

**How it showed.** One copy limped and was left out. Both standbys turned slow too. The power went, one of the two counted copies did not return,
and the group needed `trust-survivor`. Nothing was lost, but one drive that does not return is promised to need no operator.

**The cause.** Whoever dropped a slow drive looked for a witness, and went on without one if none was fit. So slowness alone took a group from three drives to two.
There were three ways to that: a slow copy or witness was dropped, a copy was put on probation, or a witness that other groups had dropped twice said that it was resting.

**The fix.** All proposals choose their witnesses in one function, and the rule is there: a drive that is merely slow is let go only for a witness.
It is no longer merely slow once its server is silent, its server has withdrawn it, or it has held up one write for 1.8 s. Beside that:

- A rest keeps a drive from new duties, and no longer ends that of a witness.
- Managers keep naming a limping standby if there is no other. A group with no standby at all still drops a slow copy, since a cluster of three drives could never do so otherwise.
- Drives that hang together are withdrawn up to 200 ms apart. Meanwhile they answered questions, which needs no I/O, and so were dropped one by one, for configs that
  never served. A drive that has ignored its probes for 400 ms now does not answer.

**What the reviews found.** Both were made on real processes.

- When two standbys' servers froze in turn, each earned a rest, and the group went on with no witness although one was running again (the story `witness-named-again`).
  When a server is lost, a standby that merely rests is now taken if there is no other. Its answer says whether it also lacks room, which changed the wire format.
  The rest still holds while the group serves. Otherwise a standby that never finishes its delta would be named again and again, and each try stalls the group.
- `status` said that a limping copy was left out while writes still waited for it. It now says that they wait, and why. Such a copy could not pass its probation either, since only
  one that is left out was said to keep up.

The reviewing model then tried the choice of witnesses on 4,956 combinations of answers, and found no fault.

**Tests.** `a_slow_drive_is_let_go_without_a_witness_only_once_it_is_gone_or_stuck`, `a_limping_copy_is_waited_for_until_a_witness_can_take_its_place_or_it_is_stuck`,
`a_rest_does_not_end_the_duty_of_a_witness`, `a_drive_that_seems_to_have_hung_does_not_vote` and `a_standby_that_limps_stays_if_there_is_no_other`. Two more are
`a_standby_that_rests_is_better_than_no_witness_when_a_server_is_lost` and `a_limping_copy_that_no_witness_relieves_...`. Each has a planted bug.
Three older tests dropped a copy with no witness although nothing said that it was gone. Two now say so, and the third has a standby. The reviewing model found them as strict.

**The cost.** While no standby is fit, commits are as slow as the slowest of the three drives, for as long as that lasts. With one drive that took 1.2 s over each request, the median
commit took 3.1 s and the longest 6.5 s, because a commit is several writes in turn. A drive that hangs then stalls its guests until its server withdraws it, which
takes up to 850 ms (930 in one run), where it was about 100.

With fit standbys nothing changed. `scripts/bench-limps` ran `9a97a448` and `469c3dd5` alternately, three times each, on a quiet machine. This is commit p99 in ms, calm and then limping.

| | Before | After |
|---|---|---|
| A slow drive | 10.0 and 9.2; 8.9 and 8.3; 7.1 and 7.6 | 7.8 and 9.0; 6.9 and 7.4; 7.2 and 8.2 |
| A thin link | 9.2 and 10.9; 7.6 and 7.6; 8.7 and 8.9 | 7.7 and 7.8; 8.9 and 9.5; 7.8 and 8.2 |

In the first of the new build's runs with a slow drive, a sound server and a sound path were blamed too. We kept no logs, and do not know why.
