# Sharing a full network

## The problem

[The funnel](congestion-is-not-failure.md) kept an overloaded fleet whole, but shared it badly. On real processes, 3 of 12 `verify` guests had no write succeed. On 24 machines, of which two or three were starved by their hosts,
a load of 40% of the most had a p99 of over 10 s, nearly all of it waiting for a share.

The fleet simulator gained distance, stolen cores, a cost for each message, slow drives, and a site's return. Each gateway has a **visitor**, which like `verify` first reads 4 MiB and then mixes sizes.
It reports the longest **stall**: the time for which a volume had requests and got no answer. Unless a row says otherwise, each figure is one run of this, where a volume's share is about one write a second:

```sh
holdfast-lab simulate-overload --servers 12 --drives-per-server 2 --megabits 190 --rate 12500 --duration 4s
```

## Why volumes starved

We had guessed that large requests starve in the funnel's line. They do not. There were four other causes, and each hid the next.

| Change, added to those above it | Longest stall, s |
|---|--:|
| Before | 7.1 |
| Lines go by age among equals, and not by the volume's id | 7.4 |
| The funnel holds an overload's queue short, and not each link's gate | 11.1 |
| A lane knows of a queue from all its answers, and not only from one link's | 9.0 |
| Prompt work pays the full price in the line | 7.9 |
| Every funnel is allowed the same delay, and a hold that does not shorten the queue ends after 0.7 s. Prompt work has its discount only during a hold. | 5.1 |
| Nobody has an unearned prompt rate beside a queue. Visitors, which wait in proportion to their larger requests, no longer count. We did not try these two apart. | 1.6 |

- **Links shared the network, and not volumes.** In an overload each link's gate fell to one request and a rest, about six writes a second, however many volumes were behind it. One slow server's link could begin that for the whole lane.
  Now only the funnel answers a delay that all share. A link always lets out one to four requests, and ignores answers that a later one overtook, or that lay unread while the lane was stopped.
- **Five small requests a second were prompt for anybody.** For 133 volumes that was five times a lane's share, at a quarter of the price.
- **Lanes measured their distance in the queue.** One that had first seen 20 ms allowed 70, and got five times the share of one that had seen 1. The funnel now allows nothing for distance.
- **Reads of holes were slow.** They were cut into 64 pieces, sent one at a time, and each was followed by a rest as if it had been data. Holes now cause no rest, and the pieces after one are four times as large.

A server that goes dark in this overload serves again after 0.88 s, and not 1.02, since the common delay fell from about 70 ms to 57.

**The starved machines did not show in the simulator.** With 3 of 24 at half speed and stopped for a third of the time, p99 was about 0.5 s with the old gates, the new ones, and none.
Its guests drop what finds them full, which the real generator does not. So the changes to the links' gates are reasoned, and not measured there.

## Real processes

Twelve servers and gateways ran on one crowded machine, behind 375 Mbit/s, and were offered 25,000 commits a second. Each row is one run, and no guest read anything wrong. The 48 servers were not run.

| | `verify` guests with no write | Proposals | Commits a second |
|---|--:|--:|--:|
| 10 s, before losses steered | 12 of 12 | 0 | 2,334 |
| 10 s, with all the above | 12 of 12 | 153 | 2,115 |
| 30 s, and a volume that has had no turn for 750 ms goes first | 0 of 12 | 430 | 2,946 |

**We blamed the wrong thing twice:** first large requests, and then the scan, which a probe finished in under a second. Before it scans, `verify` zeroes its span with 16 writes, one after another.
Even a fair share makes that 9 s, so a load of 10 s is too short. But the probe's writes waited 3 to 4 s each, where a fair turn comes every 0.6 s. We suspect the volumes with earned rates, and the simulator does not show it.
The last row changed both the load's length and the line, so it does not say which helped.

**The proposals are moves,** with their countings and handovers. No copy was dropped as silent or slow. They began about 30 s after the fleet was ready, once volumes were being placed by hypervisor.
We suspect that balancing evens out the load's data, and that the managers see no overload, since the funnel keeps a round trip just under their 32 ms. The next section has what we found.

## Guests without a backlog, and moves

Each row is one run of the same real overload for 10 s, on four cores of a crowded machine. They carried 2,250 to 2,850 commits a second. The last row's 2,817 are 74% of the wire. Its backlog took about a minute to drain, with the wire full throughout.

| Change, added to those above it | `verify` guests with no write | Proposals | A probe's 16 writes in turn, s |
|---|--:|--:|--:|
| Before | 11 of 12 | 209, all for moves | |
| Lanes report their backlogs, and a request without one pays a quarter | 4, and 11 in a second run | 0 | 16, 16 |
| A newcomer passes those that are level with it, and seven of eight such requests are free | 0 | 0 | 4.4, 4.1 |
| With [the changes for late machines](late-machines.md) too, and nothing free among eight volumes or fewer | 0 | 0 | |

- **The managers saw no overload,** since its queue stands in the gateways. A lane now says whether its funnel's line has stood for 100 ms. While most busy gateways say so, no balancing begins.
  Their word alone excuses no limper, since with three racks one slow server holds every gateway back. It only lowers what servers must find, from 32 ms to 8.
- **A lower price did little,** although the simulator's visitors gained enough by it. Volumes of equal costs advance in step, so a newcomer was level with all of them, and went last. And the line's clock then leapt past any small charge.
  We did not try the two changes of the third row apart.
- **The price is paid by backlogs.** Beside many guests that wait for each answer, one that keeps many requests under way gets down to an eighth of their share. In the simulator its longest stall went from 1.8 to 2.5 s, with other changes too.
  Among eight volumes or fewer nothing is free, since a round is short. We added that after a seed with six volumes had failed, but its cause was [the funnel's](late-machines.md).
- A limit of 750 ms on any volume's wait (7b702eee8) was not taken up again. Sixteen such waits are still 12 s.

At 300 servers, 13,600 proposals are about what the managers' usual rate allows in a minute. So they probably saw no overload there either.

In the simulator, 8 s of this overload now have 80% of the wire, and drain in 1.2 times what the writes need. A server that goes dark in it is failed over in 0.98 s, and not 0.88. Neither that nor the 48 servers were run on real processes.

## Slow drives

With drives of 40 requests a second, the simulator's guests never finished reading back. Each drive got some 70 reads at once, and its write probe waited behind them for over 650 ms. So it counted as hung, and its reads went to other drives, which hung in turn.

Excusing the probe while earlier requests finish would have broken the promise that a drive which takes no writes is found within a second. So a drive that has lately taken 50 ms now gets 8 reads at once, plus what it finishes in 100 ms (`replica/src/drive/read_gate.rs`). Quick drives have no limit.

The funnel also took a drive's queue for the network's, and so kept one drive of three at work. `qemu-img convert` of 16 MiB that were written at random, from drives of 300 requests a second, took 13 to 19 s in a separate model run. It then took 7 and 8 s in two runs on a crowded machine. Release 3 took 5 to 6, and the drives need 4.5.

## A long path

With a round trip of 80 ms and no queue, the fleet carried 119 of 3,000 commits a second. One lane among hundreds cannot see its own part of a queue, but all narrow together.
So a delay that stays the same while the funnel narrows, with no stragglers, is taken for distance (`share/src/distance.rs`). It then carried 2,300, counting the first second.

At first any halving of the window was proof enough. Lanes that were only finding their share of a full network then took it for distance by turns. Now the window must be down to under three requests, or the lane must never have seen a quicker answer.

## Losses

The transport already told lanes of each connection's losses once a second. While most are heavy, the funnel's greatest width halves. Behind a queue of 5 ms, for 10 s:

| | Packets lost, for each 100 carried | Connections broken | Of the wire | Proposals |
|---|--:|--:|--:|--:|
| Before | 43 | 22 | 76% | 12 |
| After, with the last row of the first table too | 11 | 3 | 80% | 10 |

No copy is dropped any more. But until the first reports come, some paths are convicted as lossy, and their groups change primaries and back. An expected failure stands for those seconds.

## Other overloads

| 12 servers | Proposals | Commits a second |
|---|--:|--:|
| 2% of packets lost besides | 0 | 1,499 |
| 300 µs of a core for each message | 0 | 6,600 |
| Drives of 40 requests a second | 0 | 3,700 |
| 4,000 packets a second for each machine | 0 | 520 |
| 40 Mbit/s | 0 | 100 to 160 |
| One server behind 20 Mbit/s, and all behind 400 | 62 | 3,000 |

All but the first are from builds before the last changes. The slow server is rightly left out, but eight of its copies were counted again within the 4 s.

## A site returns

The power returns into five times what the network carries, for 8 s. With 1,000 servers it is 6.5 times. One server adds 10 ms to all that it sends, and 1% of the drives are dead. Each server has one drive. The first row is from before losses steered. The second has a quarter of the first's network for each server.

| Servers; volumes | The dead drives' groups | Changes of groups | Of the wire, under load | Drained ÷ needed | Longest stall, s |
|---|--:|--:|--:|--:|--:|
| 300; 39,900 | 96 | 140 | 34% | 1.4 | 17 |
| 1,000; 8,000 | 320 | 340 | 46% | 3.0 | 12 |

Every promise was kept, and all that was saved was read back. But 4 to 6% of the packets were lost, and 4,278 and 9,391 connections broke, as all were made at once. The visitors had not all made a commit when the load ended.

A roll call now asks 24 peers and those that are missing, where it asked all. We did not measure that by itself.

## What failed

| Tried | What showed |
|---|---|
| Links' gates always allowing twice the common delay | A network that shrank got a queue of 215 ms, since the funnel had grown ahead of the need. |
| Holding the funnel short from its present width | It took five round trips to bind, and steady volumes' p99 in a surge was 81 ms. It now falls at once to half of what is in use. |
| No discount for prompt work at all | That p99 was 51 ms, over its limit of 50. |
| Narrowing a link only if its quickest answer in 0.4 s was late | No gain in the simulator. Not kept. |
| Taking a gateway's complaints from `lag.rs` | That counts only answers. A lane whose servers were all silent complained of each, and a test failed. |
| Deleting the state of an overload (`scheduler/overload.rs`) | Not tried. Steady volumes need the short queue, and slow paths the long one. It now steers the funnel alone. |

## What is left

- **Nothing slows a gateway for one busy follower.** Its answers are overtaken, so they steer no gate. With 600 µs of a core for each message, four seeds of six dropped one or two copies as slow. The test of that overload passes on its own seed only by the deal.
- The turn that a guest without a backlog pays for took 2.5 to 3 s on real processes, where a round should take 0.6. That was not traced.
- A drive that has been quick for a minute, and is then throttled under a flood of reads, can still count as hung once.
- Moves that are under way when an overload begins go on.
- While the fleet was being set up on a crowded machine, with no load, each real run had 140 to 800 proposals. In the two whose logs we read, copies were dropped as absent and counted again.
- Seed 9 of the simulator's `congested` profile once had a wait of 101 ms, 5 s after its overload. Later builds pass, and it was not traced. A gate's longest rest is 100 ms.
- A connection that rests for longer than TCP's shortened timer still begins slowly again under CUBIC. On long paths that timer is now longer, which hides it at 50 ms.
- Resent writes, the opening of streams, and prods of late followers pass no gate. Catching up keeps its own rule. A rebuild beside an overload has not been run.
- When a site returns, handshakes, searches and grants take most of the wire for seconds.
- A path that is both long and very uneven is not taken for distance.
- The gateway still has three estimates of delay: of answered pings (`lag.rs`), of those that are owed too (`silences.rs`), and of writes with their drives (`lateness.rs`).
- Reads and writes have a funnel each, so one scan gets as much as all of its lane's writers.
