# More threads without more connections

## The problem

A shard or a lane was three things at once: a share of the state, a thread's worth of work, and an endpoint with its own connections. Floods need threads, so a server
had four shards, and two servers sixteen connections. That multiplies hails, packets and acknowledgements. It also left one volume with one thread, however busy.

## Options

| | For | Against |
|---|---|---|
| A. Fewer shards, and nothing else | No new code. The least CPU. | Each loop is nearly full, and floods halve. Measured below. |
| B. One connection for all of a process's loops | The fewest connections. | On a calm network, two loops' messages seldom leave in the same instant, so few packets are shared. Each crosses threads even at a light load. Hails are between shards, and stay. It changes the handshake and every budget. Not built. |
| C. Drives and volumes move between loops | One loop at a light load. | A route names its shard, so each move is a failover of all the drive's groups, made just when the load rises. Not built. |
| **D. Few loops, and a busy one lends its transport to a second thread** | Nothing outside the process can tell, so nothing changes for older releases. It helps a single volume too. | Two threads for a loop at most. |

## What was built

A loop that has been over 70% busy for 100 ms gives its whole transport to a **courier**, and exchanges messages with it in batches.

- **Neither sleeps during a loan.** A loop that is about to sleep takes its transport back, so there is no wake-up to lose. A courier that is kept waiting for its core gives up, and rests as a worker does.
- **Every socket is in two epolls from the start.** Moving thousands between epolls would stop a loop for milliseconds. Letting either thread collect all events was unsafe: a lane must see that a client has hung up before it reads another.
- **The courier reads at most 512 KiB ahead,** so a slow loop still pushes back on its peers.
- **A loop whose courier has not read the sockets for 5 ms takes them back before its turn.** Otherwise a pause could pass for a peer's silence.

## Measured

A quiet 32-core virtual machine (AMD EPYC): three servers with twelve aged drives on tmpfs, TLS, NBD, no link-time optimisation. Harrowgate's load ran twice for 3 s in each row, and each flood of fio
once for 1.5 s. Couriers were switched on and off in one cluster. The commit "Try couriers with several numbers of shards and lanes" has the script.

| Shards; lanes | Couriers | Commit p50, µs | p99 | Busy cores | With polling | 1,000 reads a second: one volume; eight | 1,000 writes: one; sixteen | 1 MiB writes, MiB/s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 4; 4, as before | No | 699, 615 | 2,687, 1,951 | 9.0 | 16 | 101; 270 | 81; 111 | 701 |
| **4; 4** | **From 70%** | 477, 503 | 1,663, 1,671 | 9.5 | 22 | 91; 299 | 91; 166 | 722 |
| 4; 4 | From 20% | 539, 587 | 3,375, 3,391 | 9.8 | 24 | | | |
| 2; 4 | No | 815, 939 | 4,383, 4,959 | 7.2 | 10 | 98; 313 | 75; 117 | 673 |
| 2; 4 | From 70% | 455, 519 | 1,495, 1,687 | 8.0 | 20 | 127; 382 | 119; 165 | 689 |
| 2; 2 | No | 1,279, 1,255 | 5,119, 5,631 | 6.2 | 8 | 97; 189 | 77; 53 | 600 |
| 2; 2 | From 50% | 567, 631 | 3,359, 2,255 | 7.5 | 16 | 127; 226 | 108; 170 | 617 |
| 1; 2 | No | 1,751, 1,471 | 9,151, 6,431 | 4.4 | 5 | 134; 184 | 69; 52 | 430 |
| 1; 2 | From 50% | 671, 699 | 4,415, 3,983 | 5.7 | 10 | 118; 228 | 78; 98 | 448 |
| 1; 1 | No | 6,527, 3,199 | 18,303, 9,983 | 3.3 | 4 | 122; 94 | 53; 22 | 334 |
| 1; 1 | From 50% | 1,719, 2,751 | 6,975, 6,751 | 4.1 | 8 | 119; 153 | 63; 55 | 359 |

The floods with couriers always ran just after those without, on drives that those had changed.

Two shards with couriers looked best, and would need a quarter of the connections between servers. So we timed that against `529e93bd`, in three alternating pairs of fresh clusters.
These are medians, with the worst. Harrowgate's load ran twice for 4 s in each cluster, and `holdfast-roofline` drove one volume for 1.2 s.

| | The floor | Before | Two shards, with couriers |
|---|--:|--:|--:|
| Harrowgate's load: p50, µs | 244 (253) | 547 (571) | 499 (575) |
| p99 | 493 (515) | 1,771 (1,927) | 1,999 (3,231) |
| Busy cores | 4.4 (4.5) | 8.4 (8.6) | 8.0 (8.4) |
| One volume's reads, 1,000 a second: vhost-user; NBD | | 154 (134); 147 (142) | 204 (155); 196 (162) |
| Its 4 KiB writes, 1,000 a second | | 102 (86) | 129 (119) |
| Its 1 MiB writes a second | | 790 (762) | **650 (574)** |
| Twenty volumes at a time write 4.7 GiB at random, s | | 11.7 (11.8) | **13.0 (13.5)** |
| A server catches up on 960 MiB, s | | 2.3 (5.2) | 3.1 (5.6) |

Streams and floods were slower, and p99 no better. **So a server keeps its four shards, and gains couriers.** That pairing has only the one cluster of the first table behind it, and no alternating series.

## What we got wrong

**Few loops do not save CPU for nothing.** They save it by batching, and batches form only because requests wait. The table has no row with both few busy cores and a short tail.

**We took one cluster's two short runs for a verdict,** and made two shards the default, until the longer series showed what that cost.

## What is left

The aim was a p99 of 1.5 times the floor's on four busy cores, and both are far off. The floor itself keeps 4.4 cores busy here.

- A courier takes no work from the store, and two thirds of a server's profile is our own code. Fewer shards need drives that run on threads of their own.
- Couriers poll, so Harrowgate's load takes more cores than before, and not fewer. A process with `--poll 0s`, dedicated cores or under two cores for each loop gets none.
- Two processes still have a connection for each pair of loops.
- No test makes a real cluster lend its transports, since a crowded machine rightly refuses. `holdfast verify` passed twice beside a flood on the quiet one.
