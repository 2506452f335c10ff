# Nobody is judged in an overload

## The problem

[At full size](where-the-time-goes.md), two healthy servers were emptied as limping, and barred for a day. We did not have their evidence, so we looked for ways in which overload can convict, and made up reports for each (`tests/manager/congestion.rs`).

- The thresholds end at 64 ms. Once peers take 32 ms with a good share of their writes, the server with the longest queue can stand out, although it does not double anything.
- Drops count against a server for ten minutes, whatever caused them.
- A copy on probation cannot keep up while the network is full, so its ten minutes run out and it is emptied.

Each conviction of a server is also about 900 changes of groups, made as fast as etcd takes them.

## What was built

**One judgement of the whole fleet** (`limps/congestion.rs`) comes before any of a suspect. A primary's server is waiting if most of its followers are late. The fleet is congested if most such servers are waiting, in two racks.
Counting late followers instead would not do: with three servers, one limping primary makes two of the three look late.

At first a follower was also late if its drive took 64 ms. The simulator's seed 9 of `strained` showed that to be wrong: erratic drives then hid a server's slow link for good. So only the way there counts.

While that holds, and for 5 s more, evidence is dropped, drops are excused for good, and probations' clocks stand still. The price is that a real limper is left in for as long as the overload lasts. Its groups still drop it if it falls silent.

**One rate** (`manager/pace.rs`) bounds changes that can wait. Managers have no leader, so a rate for each would depend on how many run. Instead each pays for every such change that the map shows, which it tells from the two records alone.
Paying for failovers too was tempting, since trouble would then hold everything else back. But a server that flaps would use up the rate that its own probation needs.

With a slow rack of 3,840 copies, all went on probation within 8 s without the rate. With it 1,667 did, and then 490 in the next 5 s. The figures of the rate are reasoned, and were not tuned on machines.

Counting a copy again and handing the lead back [came to share it later](a-managers-work.md#one-rate-and-a-stay).

**Drives that hide each other.** A suspect was compared with nearly the worst of its peers, which is another limper if three of twelve are slow. The median as the only norm would bring back [the false convictions](limping.md#when-everyone-is-slow).
So a drive is also compared with the best two thirds, by four times the margins, and only if a fifth of its writes are late. Three real drives that were 10 ms slower were all named within 15 s, where none was in 25.
The guest's p99 stayed at 79 ms, against 7 in the calm, probably because a group with two slow copies can leave out only one.

## What remains

- None of this has run in a real overload.
- An overload of the drives alone is told in the same way, by the time in drives. It suspends only the judging of drives, and emptying, and `status` does not mention it.
- Servers that limp together can still hide each other. Machines of uneven speed made us wary of the second norm there.
