# A hostile review of placement, drains, maintenance, status and limps

A model run that had written none of this code asked whether advice can destroy data, whether anything is called safe that is not, and whether anything can loop or wait unnamed.

**What was read.** In the manager: the balancer, founding, placement, rebuilds, standbys, notices, erasure, the operator's decisions, all of `diagnosis`, and the limp statistics. The primary's roster, and the commands that drain and remove.

**What broke.** Each has a test that fails without its fix, but for the last, which is open.

| | Kind |
|---|---|
| [A planned drain gave a drive up as soon as it went dark](bugs/drain-gives-up-a-drive-that-goes-dark.md), and `remove` gave up blocks unasked | Lost data |
| [A copy in maintenance never caught up beside a lone survivor](bugs/copy-in-maintenance-is-not-called-back.md), and its server could be called safe to stop | Too few copies |
| [A removed server was switched off with its vote](bugs/removed-server-keeps-its-vote.md) | Stall |
| [A drain that was under way was told to add drives](bugs/drain-and-maintenance-mislead.md) | Wrong advice |
| [A cured server's drives were convicted on its old evidence](bugs/thin-link-is-waited-for.md#a-cured-servers-drives-were-convicted-on-its-old-evidence) | Churn |
| [New servers stayed empty](bugs/new-servers-stay-empty.md) | Stall |
| [Dissolving and evening out undo each other](bugs/dissolving-undoes-evening-out.md) | Loop |

**What held.** These were only read.

- The limp statistics cannot cost a group a copy. It leaves out one at most, beside two counted ones, and a member goes only once three others are counted. No more than a rack's worth of drives is out at once, and only what is far worse than nine tenths
  of its peers stands out. Drives that have been emptied no longer count towards that limit, so several servers can be emptied in turn, as far as there is room.
- A drain or a maintenance that is ended by somebody else, or runs out, fails the command that waits for it.
- A rebuild onto a draining drive, a move that is called off, and the changes of lead for slow paths make no loop.

**The tests of space and of copysets** were compared with those of 9a97a448, since lines had been removed. They are no looser. The known bug of a merge that stops half way became a test of the same story, which waits for the merge to end without first deleting
the other volume. The long test of copysets kept its checks, and changed only which failure it expected.

**The review of these fixes**, by reading, found one hole, which [is mended](bugs/drain-gives-up-a-drive-that-goes-dark.md). It came before the fix of the removed server's vote.
