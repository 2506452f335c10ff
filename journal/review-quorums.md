# A hostile review of announcements, rivals and quorums

**What was read.** The manager's announcements, testimonies, doubts, noting, saves and elections, `rivals.rs`, `drops.rs`, the session with etcd, and the model of splits. At each rule we asked what the other side of a fork
could have done meanwhile, and what a restart or a late message would change. Each suspicion was then played at the managers, by a scripted test.

**What broke.**
- [Three ways to two histories](bugs/a-group-goes-on-in-both-parts-of-a-split.md) in a split network, which are fixed: a witness that only one side has made a member, a group that has never served, and the reports that end the split.
- [Stale reads from a survivor](bugs/a-survivor-beyond-a-split-answers-reads.md) after a takeover by force in the other part. That has [since been fixed](most-managers-or-nothing.md).
- The journal's claim that a failover could not ask a second manager cheaply. [It can](bugs/survivor-waits-for-every-manager.md).

**What held,** by reading alone.
- The electorate. A change is noted under the old one and the new, a casting vote needs most managers, and a copy of etcd from before either cannot be confirmed.
- A drive cannot lose the evidence of what it has noted by hearing a fork's higher version, since it answers only just after obeying, and keeps that version apart.
- Keeping a proposal for 100 ms after its announcement. It only saves the primary a repeat: the same rule decides either way, and a later answer is met by the repeat.
- A group's `served_in` can be raised by a report from a fork, but that report also puts the map in doubt.
- The changes to the tests of a full witness and of copysets that cannot be emptied only add a condition and a test. The fixes for limpers that cannot be timed or are called back cannot swap two probations back and forth.

**What was assumed.** A rival counted as heard when its report arrived, and a manager's route counted when it arrived. A message that is held up for longer than a manager takes to restart and testify, during a live
fork and a split, could deceive either. Both were [shown and fixed later](bugs/late-message-passes-for-an-endorsement.md). The model has one change on each side, so it has neither promoted witnesses nor new groups.
