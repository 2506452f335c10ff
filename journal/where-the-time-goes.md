# Where a fleet's time goes

One table for each large run. [The questions](questions-for-release-4.md) were written first.

## Release 4, as four pools on 60 machines

**60 servers carried 98% of their full share: 393,700 of 400,000 commits a second.** The p99 was 5.2 s. Offered a million, they slowed down and stayed whole. No promise was broken in any step.

The build was 1542fb84d, and the machines were like those below. Too little borrowed time was left for 300, so **the managers' remedy is still untried at full size.** Each figure is from one run, and triples are the median machine, the one at 90%, and the last.

| Phase | The limit, `bare_commits` | Holdfast |
|---|--:|--:|
| 7,680 groups founded and balanced, s | Not counted | 10 |
| 8,000 volumes created and attached, s | Not counted | 29 for the last |
| Clients opened, s | Under 1 | 0.17 / 0.24 / 0.38 |
| Offered 400,000: carried each second | 400,000 | 393,700 |
| p50, ms | 14 / 18 / 84 | 97 / 129 / 545 |
| p99, ms | 93 / 471 / 558 | 249 / 5,505 / 12,648 |
| Changes proposed | None needed | 2,090 |
| Offered 1,000,000: carried each second | 767,000 | **663,000** |
| Changes proposed | None needed | 132, with one takeover |

The overload came last, with dead drives and a fifth of the groups degraded. Its rate is the gateways' count of writes in those 12 s. The generators counted 745,000, which includes commits that ended later. Under it, guests made hardly any empty flushes.

| Each machine at 400,000, in cores | The limit | Holdfast |
|---|--:|--:|
| The server | 0.49 / 0.54 / 0.58, for everything | 1.97 / 2.07 / 2.15 |
| The gateway | | 0.57 / 0.61 / 0.67 |
| The generator | | 0.42 / 0.44 / 0.45 |
| All that was busy, with the tunnels | 2.1 / 2.3 / 2.8 | 4.4 / 4.6 / 4.7 |
| Taken by the host | 0.2 / 1.2 / 1.4 | 0.2 / 0.9 / 1.3 |
| On disk | None | None |
| Packets sent each second; MB | 36,900; 83 | 33,200; 92 |
| The busiest manager | | 0.49 |

- **The machines mostly waited.** The slowest commits spent 42% of their time in the network, 40% in the gateway's line, 14% at drives and 4% in failovers.
- **The last were one pool.** It had the eight worst machines, and 14 of the worst 20. Hosts took about a core from each of the worst two, which also ran two of its servers. So we suspect that a slow server still narrows its pool's gateways. That was not traced.
- **The tail has not fallen.** The median machine's p99 is 2.7 times the bare program's, and the p99 of all is above the 3 s that 30 machines had.
- **One manager took half a core for 60 servers,** where the aim is a quarter for 300. So we expect 300 still to saturate it.

The faults were staged at 280,000 a second. The cuts dropped 2,200 writes, tore 664 and left 648 unreadable, and 515,000 requests were judged.

| Commits that were due while | Each second | p50, ms | p99, s |
|---|--:|--:|--:|
| All was calm | 279,100 | 71 | 1.4 |
| A server limped | 278,500 | 72 | 2.0 |
| A rack was dark | 279,700 | 74 | 41, since some were still waiting when the site went dark |
| The site had returned, without 7 of 720 drives | 404,800 | 99 | 33 |

Commits flowed again within 2 s of the return. It took 20 s until 99% of the volumes had no request older than a second, and 53 s for all. Three groups had one drive left, and waited for `trust-survivor`, which the script gives after 35 s.
The longest request took 63 s, of which 22 were the site's darkness. After a second cut, of gateways and guests too, half of the gateways served within 11.3 s, and all within 17.6.

## Release 4, as 20 pools on 300 machines

**Offered 1,873,000 commits a second, it carried 1,306,000, which is 68% of the bare program's 1,915,000.** No answer was wrong. **A cut of the whole site was not over 50 s after the power's return,** because the managers were saturated.

The build was daaf57ee8. Each machine had 6 cores, one server of three shards, and one gateway. Each pool had a server in each of 15 racks. Drives were simulated, in memory. This is one run, and triples are the median machine, the one at 90%, and the last.

**Our own mistake spoiled the start.** We gave the creating of volumes 300 s, and at that limit the processes of 80 servers and one manager were killed. We started them again 100 s before the load.
So 6,699 groups were degraded and 327 not serving, that manager was not ready, and 19 gateways lacked some volumes and made no load. The limp and the rack's cut were left out, for want of time.

| Phase | The limit, `bare_commits` | Holdfast |
|---|--:|--:|
| Groups founded, and volumes created and attached, s | Not counted | 76 for the first machine. After 290, a quarter had not finished. |
| Clients opened, s | Under 1 | 3.0 / 3.1 / 3.3 |
| Carried each second | 1,915,000 | **1,306,000** |
| p50, ms | 49 / 1,507 / 5,458 | 283 / 5,210 / 7,930 |
| p99, ms | 643 / 2,957 / 7,723 | 23,069 / 27,525 / 28,443 |
| The longest request, s | | 32 |
| Changes proposed | None needed | 9,142, of which 6,623 counted a copy again or handed a lead back |
| `verify` guests with no write | | 32 |

| Each machine, in cores | The limit | Holdfast |
|---|--:|--:|
| The server | 0.45 / 0.53 / 0.59, for everything | 1.75 / 2.02 / 2.25 |
| Its waits for a core | 0.20 / 0.27 / 0.34 | 0.67 / 0.76 / 0.82 |
| The gateway | | 0.49 / 0.59 / 0.74 |
| The generator | | 0.36 / 0.42 / 0.48 |
| All that was busy, with the tunnels | 1.9 / 2.1 / 2.5 | 3.6 / 4.2 / 4.5 |
| Taken by the host | 1.5 / 3.0 / 4.2 | 0.7 / 2.9 / 4.4 |
| On disk | None | None |
| Packets sent each second; MB | 28,100; 82 | 27,500; 71 |
| A manager | | **1.0**, and as much without load |

- **The machines mostly waited.** The slowest commits spent 53% of their time in the gateway's line, and 36% in failovers.
- **The last were whole pools.** Four carried over 90% of their share, and three under 30%. Hosts took hardly more cores from those three on average, so we suspect single starved servers, which the saturated managers were slow to leave out.
- **The managers' deciding thread was full throughout,** and its profile is flat. After the site's cut two of them did not answer, the third had not caught up with etcd, and 15,000 groups waited for one.
  Only 27 machines had written their records when we stopped, so nothing was read back after that cut.

### Two such pools, on 30 machines

This was the rehearsal, with a build from before [the gates allowed for late machines](late-machines.md). Its managers took a quarter of a core.

| | The bare program | Holdfast |
|---|--:|--:|
| Carried of 200,000 a second, which is each server's full share | All | **198,700** |
| The median machine's p50; p99, ms | 16; 150 | 96; 377 |
| p99 of all commits, ms | | 2,998 |
| The most in any second, after an outage | | 421,000 |

The faults were staged at 140,000 a second. No promise was broken in 293,000 judged requests, while the cuts dropped 715 writes, tore 284 and left 363 unreadable.

| | Commits a second | p50, ms | p99, s |
|---|--:|--:|--:|
| Calm | 137,900 | 104 | 12.5 |
| A server limps | 139,400 | 92 | 13.6 |
| A rack is dark | 140,500 | 64 | 5.3 |
| The site has returned, without 3 of 360 drives | 198,100 | 89 | 32.5 |

Commits flowed again 1 s after the return. It took 31 s until 99% of the volumes had no request older than a second, and 43 s for all. Two groups had lost two drives, and needed `trust-survivor`.
After a second cut, of gateways and guests too, half of the gateways served within 5.5 s, and all within 12.9. One of the 30 `verify` guests ended early in that step, and the script lost its message. It now keeps it.

## Release 4, with the funnel, shared packets, shared word and pools

**Offered 2 million commits a second, 300 servers in one pool went on serving.** All 300 generators finished, and carried 240,000 a second, which is 69% of the bare program's most. No answer was wrong.
But 13,600 changes of groups were proposed, where the aim is under 384, and 69 of 300 `verify` guests got no write in 25 s. The best run so far is still [an older build's](runs-at-scale.md) 270,000, with 380,000 offered on machines whose bare program carried 468,000.

The build was c4d366c6c. Each figure is from one run of `scripts/many-machines`, on 150 virtual machines of 6 cores, each with two servers of one shard and two gateways. Their hosts took back up to four cores,
and round trips took 2 ms or more. Drives were simulated, in memory. Triples are the median machine, the one at 90%, and the last. The overload on one machine [had not passed yet](sharing-a-full-network.md#what-is-left).

| Phase | The limit, `bare_commits` | Holdfast | Release 3 |
|---|--:|--:|--:|
| 38,400 groups founded and balanced, s | | 27 | 27 |
| Volumes created and attached, s | Not counted | 98 / 100 / 102 | 232 / 237 / 259 |
| Clients opened, s | Under 1 | 3.0 / 3.1 / 3.2, with 64 at once | 146 / 150 / 162, in turn |
| 100,000 commits a second: p50, ms | 6.0 / 9.9 / 82 | 160 / 336 / 14,090 | 326 / 518 / 1,933 |
| p99, ms | 165 / 186 / 587 | 2,638 / 10,093 / 24,379 | 6,652 / 9,372 / 14,550 |
| Changes proposed | None needed | 9,580 | 86,526 |
| 2 million offered for 25 s: carried each second | 347,000 | **240,000** | No generator finished |
| Changes proposed | None needed | 13,600, with 2,295 takeovers | 123,630, with 37,418 |
| The longest request, s | | 81 | Over 120 |
| From the load's end until all was read back, s | | 29 / 37 / 57 | |

| Each machine with 2 million offered, in cores | The limit | Holdfast |
|---|--:|--:|
| Two servers | 0.36 / 0.43 / 0.49, for everything | 1.15 / 1.30 / 1.50 |
| Two gateways | | 0.51 / 0.66 / 0.89 |
| The generators | | 0.53 / 0.60 / 0.68 |
| All that was busy, with the tunnels | 2.0 / 2.2 / 2.7 | 3.6 / 4.0 / 4.3 |
| Taken by the host | 0.7 / 1.9 / 3.3 | 0.6 / 2.1 / 3.7 |
| On disk | None | None |
| Packets sent each second; MB | 21,400; 30 | 22,300; 24 |
| A manager | | **0.9** |

- **The machines waited for the network,** which carried as many packets as it did for the bare program. Of the slowest commits' time, 97% was spent in the gateway's line. At 100,000 that was 64%, and 29% was the network.
- **The last were the slower machines.** The tenth with the worst p99 lost 1.5 cores to their hosts, against a median of 0.6. One manager logged 39 convictions for limping, and each moves hundreds of groups.
- **The managers are still saturated,** where a scripted benchmark had shown a fifth of a core. They were not profiled. Over 3,000 groups were being given new members.
- Opening took almost exactly 3 s everywhere, which is three rounds of a lane's patience. On 24 machines it takes 0.3 s. So the managers probably did not answer in time.
- The first step began up to 9 s late on some machines, and the second followed it on a fleet that was not healthy. No faults were staged.

### The same machines as 25 pools of 12 servers

**The bare program carried 1,635,000 a second,** which is 4.7 times as many as in one pool. So pools are the layout in which to seek 2 million.

**Holdfast's run is incomplete.** Creating and attaching took 176 / 286 / 318 s, with the managers saturated, and we did not wait for it. So only 203 of 300 generators ran, and some began 42 s late.
Offered 1,354,000 between them, they carried 836,000, each in its own 20 s. In the common 20 s, the gateways counted 589,000 writes a second. There were 6,747 proposals, and no wrong answer.
A planner now runs once for each pool, which is the first suspect for the managers' time.

### 24 machines with a server each, and 3,200 volumes

The two clusters had different machines. In the first, two or three were starved by their hosts, so compare each column only with its bare program.

| | 529e93bd | With shared packets and word | The same, three shards |
|---|--:|--:|--:|
| The bare program at 2,000 a second for each server: p50; p99, ms | 14; 1,075, and later 43; 2,460 | 5.5; 20 | |
| Holdfast | 133; 9,437, and later 96; 9,699 | 52; 252, and later 47; 165 | 54; 191 |
| Packets a second for each machine, where the bare program sends 13,000 | 16,900 to 21,100 | 15,700 to 18,300 | 29,700 |
| A server's cores | 0.75 | 0.84 | 1.36 |
| The most carried; the bare program's | 120,000; 121,000 | 148,000; 235,000 | 188,000; 235,000 |
| Proposals in that overload | 206 | 448 | 346 |

So p50 is 9 times the bare program's, and p99 8 to 13 times, against aims of 2.5 and 2. With three shards no thread was full, and p50 did not fall. Without empty flushes it was 41 ms. We have not found where that time goes.
With one shard, the server's thread limits the most, at 0.97 of a core. Four pools of six let the bare program carry 277,000, against 121,000 just before.

## Release 3 (75f44bde)

A separate model run measured this one.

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
