# A stand-in stays until the path is mended

When one gateway could not reach one server, a follower took the lead for 13 s and then handed it back untested. The guest paused for
0.6 s every 15 s until the gateway's budget ran out, and `status` said "Healthy".

The lane already remembered which servers were silent. Now it pings those once a second, and repeats its complaint to each stand-in, which
stays for 4 s more. So the gateway keeps no new state, and one that dies or detaches releases the lead by falling silent.

We considered a notice in the map, as for a slow path between servers. That would let a gateway's bare word change the map, and would not work while
the managers are away. It was not built.

## A path that loses packets

We first meant to time pings. But [probes](lost-packets.md) repair a loss in a few milliseconds: with a fifth of all packets lost, p99 went only from 5.7 to 9.5 ms on
busy cores. No timer could tell that from a busy server. The kernel knows exactly, so each end now reports its resent packets, less those that turned out to have arrived.
The lane then complains as it does of a silence. With the same loss the lead moved within 20 s, no commit waited over 52 ms, and `status` named both ends.

The threshold of 3% is a judgement. The simulator has no packets, so it never takes this path.

## A server that flaps

A server that was cut off for 2 s in every 8 rested for 14 s after each drop, and was then counted again. Counting drops at the primaries would also convict a server that is
restarted a few times, or whose rack loses power. So a drive reports only the drops that it lived through, and the fourth begins an ordinary probation.

That was not enough: the server passed its probation while it still flapped. Word that a copy keeps up holds good for 3 s, which bridged each outage. Primaries now report a silence too.

## Slight lateness convicts nobody

A healthy server was once put on probation because 0.5% of its writes were 2 ms late. One share, 0.4%, served for every threshold. It is now 2% at
2 ms and 1% at 4 ms. Those figures are a judgement, and were not fitted to real hardware.

With all of these rules, we offered six servers behind 100 Mbit/s links twice what they could carry, for 20 s. In that one run no copy was dropped, no lead moved and nobody went on probation.
