# Seals doubled the wait for a hung drive

Found by `stalls_stay_within_their_budgets`: 12 of its 100 seeds missed their targets, where 10 may.

**The cause.** A drive counts as silent after 8 times the longest recent delay. A write's delay used to be one flush and the wait for it. With [a seal](../sealing-the-last-write.md) it is two in turn, so on drives whose flushes take up to 4 ms the limit rose from 75 ms to about 125.

**The fix.** A write counts as two delays. The test is unchanged.

| Seeds 0..1000 of `stall` | Over their targets | Longest for a hung drive | For a killed server |
|---|--:|--:|--:|
| Before seals | 35 | 204 ms | 54 ms |
| With seals | 127 | 272 ms | 69 ms |
| Now | 82 | 193 ms | 69 ms |

**The cost.** A lone hiccup in a write now raises the limit by four times its length, and not eight.

**What is left** is the price of seals. A failover is several commits in turn, and each takes one more flush. Eleven of the twelve late seeds had flushes of 0.5 to 4 ms. That guess was half right: [most late seeds had other causes](../late-failovers.md).
