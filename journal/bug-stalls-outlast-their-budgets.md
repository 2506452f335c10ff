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

Of 2,200 `untimely` seeds, 4 failed before these changes and 1 after. That one is the first of the open bugs below.

**The cost.** A drive that one group drops twice within half a second now rests for 3.6 s.

**The review** could not break the withheld vote, which is answered exactly as a delayed repeat of the question would be. It found that a missing link would now have been a
panic in the gateway, where it had been tolerated. It is tolerated again.

## Still open

- **A drive that hangs or slows while its group is peering gets 450 ms** (30020027304, 30069007843), because nothing shows whether it has hung or has much to sync.
  What one shard has found, another does not know, so a guest can wait for two groups in turn. A shorter wait would drop sound copies after every power cut. The cure is
  for a copy to report progress as it syncs. The test is `known_bug_a_drive_that_hangs_while_its_group_peers_is_waited_for_too_long`.
- **A server that leads all its busy groups is timed by nobody** (30072010015). Its own timings show it, but once it was left out they would stop, so it would return and relapse
  until it was rebuilt. And a primary's own word has convicted the innocent before. The test is `known_bug_a_limping_server_that_leads_all_its_busy_groups_is_not_found`.

Seed 30039011574 is no bug: etcd took up to 18 ms for each of several changes that had to follow one another.
