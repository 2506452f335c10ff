# Stalls and limps that outlasted their budgets

Reproductions: seeds of the simulator's `stall` and `limp` profiles at 79b26d2, which any change to a core reshuffles. Nearly all needed the fault to come
just as a group's record changed. The new `untimely` profile strikes at that moment on purpose, against the same budgets.

| How it showed | The cause | The fix | The planted bug |
|---|---|---|---|
| A server was killed just after a change, and guests waited 50 ms more than they should. | A copy withholds its vote until its last activation is durable, and voted only when it was asked again. | It keeps the question, and answers as soon as it may, unless its promise has ended. | `withheld-vote-awaits-a-repeat`, `withheld-vote-outlives-promise` |
| A drive turned slow, and guests waited 0.9 s. | The proposal to drop it lost to a manager's change, and the next peering gave it 450 ms afresh. | A shard remembers who has just been overdue, and gives that drive 100 ms to sync. | `slow-drive-awaited-afresh` |
| A gateway was cut off from a server, and waited 550 ms for one group and then for another (30031002799). | It timed the silence of each link, and dropped a link with its last group. | It times the server, and remembers that for 2 s. | `silence-ends-with-its-link` |
| A slow drive made a group change its members five times (30023011387). | Two drops within 450 ms counted as one fault, and earned no rest. Here one group dropped it, counted it and dropped it again in 440 ms. | A second drop by the same group is always a second fault. | `quick-second-drop-is-free` |

`testing/plant/bugs.txt` names the test of each.

Of 2,200 `untimely` seeds, 4 failed before these changes and 1 after. That one is the first of the two below.

**The cost.** A drive that one group drops twice within half a second now rests for 3.6 s.

**The review** could not break the withheld vote, which is answered exactly as a delayed repeat of the question would be. It found that a missing link would now have been a
panic in the gateway, where it had been tolerated. It is tolerated again.

Two more were fixed later: [a drive that hangs while its group peers](drive-hangs-while-its-group-peers.md) (30020027304, 30069007843), and
[a server that leads all its busy groups](limping-leader-is-timed-by-nobody.md) (30072010015).

Seed 30039011574 is no bug: etcd took up to 18 ms for each of several changes that had to follow one another.
