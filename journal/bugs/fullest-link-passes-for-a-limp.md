# The rack with the fullest link passed for two limping servers

**How it showed.** `scripts/bench-overload --offer 2 --seconds 3` failed in one full test. Two of its six servers were on probation, late by 2 and 4 ms with about half of their writes, and their copies were dropped.

**The cause.** We logged every report that the managers got in 80 runs on 32 cores, 4 to 16 at a time. One failed in that way. Its two late servers shared a rack.
Each write crosses into each of three racks, so their links are about equally busy. But a queue stands only at the fullest, and that one paces the others. Its servers had over 80% of their writes 16 ms on the way, while the way between the other racks was often quick.
Congestion takes most servers finding most followers late, and these found half of them late. The one gateway said that it held work back, but that took two gateways, and only lowered a threshold.

**A wrong guess.** Peers' shares are averaged over 12 s, so the calm before a surge makes them look quicker than they are. Comparing round by round would not have been enough, since in the worst rounds the peers were quick indeed. We did not build it.

**The fix** (`limps/bottlenecks.rs`). By its timings alone such a rack is a slow rack. It is taken for a full link if all of this holds in one round, and then neither its servers nor its paths are convicted while that round's evidence is kept:

- All of its timed servers, and two at least, are the last with most of their writes. One slow server cannot do that.
- The fleet carries at least half of the most that it has. A link that has shrunk carries less.
- Most busy gateways hold work back, even if only one is busy. Or, since guests that wait for each answer fill a network without that, a tenth of the writes between other racks take 2 ms.

Nothing else is suspended, so drives and other racks' servers are judged as before.

**After.** No server or path was convicted in 364 runs. In 6 of the first 156, the evidence would have convicted one before. A few runs failed [in another way](hold-ends-at-a-dip.md).

**Tests.** `the_rack_with_the_fullest_link_is_not_blamed` has the logged figures, and a planted bug. Three tests beside it have a slow rack, a shrunken link and a slow server, which are still convicted.

**What is left.** A rack that has always been thin, or is slow among racks that are 2 ms apart, is found only when the load is under half of its peak. A rack of one server can still be convicted for having the fullest link.
