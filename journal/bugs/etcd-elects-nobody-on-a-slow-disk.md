# etcd elected nobody on a slow disk

**How we knew.** `local up` once failed in the OpenStack tests, beside a build on the same disk, and the fixture kept no logs. A separate model run then delayed etcd's flushes.
It started at 200 ms, and failed twice in two at 400 ms, with the advice "Start etcd". We cannot prove that the first failure had this cause.

**The cause.** Our election timeout is 150 ms, so that an election fits in a guest's stall. A member saves its vote before it gives it. So with slow flushes each candidate gives up before its votes arrive.
A new member does not answer on its client port until there is a leader, so to the managers it looked stopped.

| Option | Verdict |
|---|---|
| etcd's default of 1 s everywhere | A rack that takes etcd's leader would stall guests for 1 to 2 s instead of 150 to 300 ms, on every cluster, for the sake of a few. |
| One member with a long timeout | By our reading the others' candidacies keep resetting its timer. Not tried. |
| Time a flush before each member starts | It misses a disk that turns slow a moment later. In the package, one slow moment at boot would lengthen every later election unseen. |
| Ask the running members | Chosen for `local up`. Their metrics, on a socket of their own, give the mean time of a flush even with no leader. |

**The fix.** While `local up` waits, it reads that figure. If two flushes do not fit in the timeout, it names the folder and the time, and restarts all members with a timeout of five flushes, until the next `local down`.

The package keeps 150 ms. Its members are on different machines, so none can change the others, and a disk that slow misses the stall budget with any timeout, because each failover waits for a flush of etcd's.
The timeout can now be set in `etcd.env`, and the managers' advice names a slow disk as a cause. They do not yet measure it.

**The test.** `local::it_starts_on_a_slow_disk_and_says_so` has strace delay each of etcd's flushes by 400 ms. Under the same delay `75f44bde` gives up after two minutes. Other test clusters keep etcd's data in memory.

**The cost.** Three requests for metrics each second while `local up` waits. A disk that turns slow after `local up` has returned is not noticed until that is run again.
