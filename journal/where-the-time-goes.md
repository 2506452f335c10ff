# Where a fleet's time goes

One table for each run at full size. A separate model run measured this one.

## Release 3 (75f44bde)

**Offered 2 million commits a second, 300 servers stopped serving, with no fault injected.** Every load generator had a request unanswered for 120 s. None saw wrong data.

The questions were what holds Holdfast back on many machines, how much of it is empty flushes, and whether fewer peers would help.

Each figure is from one run of `scripts/many-machines`. Triples are the median machine, the one at 90%, and the last. The machines were virtual, with 6 or 8 cores, of which their hosts took back up to four.
Traffic went through tunnels with round trips of 2 ms or more. Drives were simulated, in memory, with 20 µs flushes.

### 300 servers, 3,600 drives and 40,000 volumes, on 150 machines

The limit is `bare_commits`, which sends a commit's six packets between the same machines. It has no TLS, drives or empty flushes.

| Phase | The limit | Holdfast |
|---|--:|--:|
| 38,400 groups founded and balanced, s | | 27 |
| Volumes created and attached, s | Not counted | 232 / 237 / 259 |
| Clients opened, 133 in turn on each gateway, s | About 1, at three round trips each | 146 / 150 / 162 |
| 100,000 commits a second for 15 s: p50, ms | 6.4 | 326 / 518 / 1,933 |
| p99, ms | 511 | 6,652 / 9,372 / 14,550 |
| Empty flushes answered each second | | 4.2 million |
| Changes of groups proposed during that step | None needed | 86,526 |
| 2 million offered for 30 s: carried each second | 420,000 | No generator finished |
| Changes of groups proposed during that step | None needed | 123,630, of which 37,418 were takeovers |

| Each machine during the last step, in cores | The limit | Holdfast |
|---|--:|--:|
| Computing and sending: two servers | 0.36 / 0.43 / 0.50, for everything | 1.20 / 1.34 / 1.47 |
| Two gateways | | 0.54 / 0.64 / 0.84 |
| The generators | | 0.56 / 0.62 / 0.73 |
| The rest of the kernel, and the tunnels (by subtraction) | 1.8 | 1.5 |
| Taken by the host | 0.5 / 2.4 / 4.1 | 0.4 / 2.1 / 3.9 |
| On disk | None | None |
| Packets sent each second; MB | 25,600; 37 | 39,300; 30 |

**The machines mostly waited: for the network, and then for the managers.** Small packets filled the network. Late answers passed for failures, and each failover added traffic and work for the managers.
A manager's core is one thread, and the two that were looked at had been over 94% busy since they started. At one moment 3,347 groups were stalled. Two healthy servers had been emptied as limping, and barred for a day.
With the managers that busy, opening a client took about a second, which would also hold up every guest that boots after a site's cut.

**What the run lacks.** The last step followed the one before and an attempt that was cut off, so the fleet was not fresh. The `verify` guests ended before the load began, although the generators checked their own reads.
No faults were staged, and what was carried before the stall was not recorded.

### 24 machines with a server each, and 3,200 volumes

| Commits a second for each server | p50, ms | p99, ms | Packets a second | The server's cores | Proposals |
|---|--:|--:|--:|--:|--:|
| 200, bare | 4.3 / 5.9 / 12 | 29 / 32 / 41 | 1,840 | | |
| 200, no empty flushes | 15 / 22 / 25 | 61 / 76 / 83 | 5,440 | 0.36 | 1,038 |
| 2,000, bare | 6.7 / 12 / 23 | 61 / 72 / 85 | 13,200 | | |
| 2,000, no empty flushes | 38 / 52 / 67 | 383 / 469 / 565 | 27,500 | 0.78 | 1,284 |
| 2,000 | 52 / 104 / 154 | 688 / 4,555 / 8,585 | 26,600 | 0.77 | 2,144 |
| 2,000, four shards | 82 / 138 / 206 | 1,401 / 5,571 / 6,652 | 42,300 | 1.42 | 1,031 |
| 6,667, bare: all carried | 23 / 40 / 187 | 419 / 463 / 858 | 37,700 | | |
| 6,667: 62% carried | 1,049 / 3,506 / 3,785 | Over 10,000 | 26,700 | 0.87 | 1,116 |
| 6,667, four shards: 60% carried | 1,483 / 2,736 / 4,227 | Over 10,000 | 67,400 | 2.04 | 809 |

- **A commit takes twice the bare packets, even without empty flushes.** Beyond a round trip of 2 ms, its flush needs a second round. Four shards add 60 to 150% more, and gain nothing.
- **The slowest commits waited for their share.** By `volume slow`, at 2,000 a second that was 57% of their time, failovers 27% and the network 13%. At 6,667 it was 96%.
- **Why the last were last.** At 2,000 they were the slower machines: their hosts took 4.0 cores, against a median of 1.1. At 6,667 they were not.
- **Fewer peers carry more.** The bare program's most for each machine was 16,900 among 6, 9,400 among 24, and 2,800 among 150, in separate runs. Harrowgate needs 6,667 for each server.

### Pushed past its limit on one machine

48 servers shared one queue of 1.5 Gbit/s, which etcd passed. 100,000 commits a second for 30 s is about seven times what that carries.

| One run each | Proposals | Outcome |
|---|--:|---|
| 5,000 a second | None | Healthy. Every commit was carried. |
| 100,000 | 100,000 | The queue was still full 110 s after the load had ended, and all 48 generators gave up. |
| 100,000, release 2 | 140,000 | The same. |

`holdfast-lab fleet --attached 40000 --gateways 16` attached 63 volumes a second, and was stopped at 32,000. A profiler ran for a sixth of that time.

### What follows

Machines that mostly wait need another way to coordinate, and faster code would not help them. So the order of work is: congestion must not pass for failure, a manager's work must follow what changed, and then a commit must take fewer packets.
