# A former clone's host could go on reading the parent

Reproduction: `known_bug_a_former_clones_host_reads_the_parents_snapshot_until_that_is_deleted`.

**How it showed.** A clone was detached from a hypervisor, which kept its permit and read the parent's snapshot for as long as that existed.

**The cause.** The permit is judged by the parent's groups, and the end of the grant is known only to the clone's.

**The fix.** The parent's shard sets a challenge, and wants it countersigned by one of the clone's groups (`map/src/pass.rs`). That pass lasts ten
seconds by the shard's own clock. The clone's group signs only under its lease, and while its fence lets that attachment or export in. The pass
also carries the clone's `least_shape`, so a flattening ends the permit too.

[The earlier entry](hypervisor-keeps-old-permits.md) weighed ending all of a parent's permits at each detach. That would make every clone of a
popular image wait for a manager whenever any other is detached, so we took the option that it had turned down for its signatures.

**A bug found beside it.** A clone that had grown asked its parent about blocks beyond the parent's end. If the parent had suffered an accepted loss,
those read as errors. The permit now has the snapshot's size, and there is nothing beyond it.

**Tests.** `old_permits::a_former_clones_host_cannot…` catches the planted bugs `pass-never-runs-out` and `former-clone-countersigns`.
`flattening::a_flattened_clones_host…` catches `flattened-clone-reads-on`, and `a_clone_of_a_volume_that_has_lost_data…` catches `parent-has-no-end`.
The older tests of a parent's permit are given a forged pass, so that they still test what they did.

**The cost.** Once in ten seconds, for each clone and each of its parents' groups that it reads, a read takes two round trips more. Each read of a parent
costs the shard two more HMACs of a few bytes. The countersigning group is the one that the read has just passed through, so it needs no other.
The permit outlasts the grant by up to ten seconds.
