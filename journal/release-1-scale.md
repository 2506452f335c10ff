# On 6, 24 and 95 machines, before release 1


Each machine was a 6-core virtual one with a server and a gateway. The server had one shard and 12 simulated drives of 512M in
memory. The gateway had 133 volumes of 50G to 500G, as at full size, each trying to flush every 5 ms and using its first 16M.
Commits were skewed 4 KiB writes, each with its flush, and everything was read back. Three more machines ran the managers and etcd.
Connections were authenticated but **not encrypted**. The code was that of `5f53891`, or a few minutes older.

All traffic went through a tunnel in user space, which took half a core or more on each machine and is far slower than a real
network. Processors differed by up to a factor of two. **Each figure is one run of 10 s**, so small differences mean nothing.

## The machines, bare

`crates/process/runtime/examples/bare_commits.rs` sends a commit's six packets between the same machines, and does nothing else.

| Commits offered for each server | 6 machines | 24 | 95 |
|--:|--:|--:|--:|
| 2,000: p50, ms | 2.4 | 2.7 | 3.0, and p99 15 |
| 4,000: p50, ms | | | 15, and p99 66 |
| 6,667: p50, ms | 4.3 | 15 | 94, and p99 716 |
| The most carried | 19,100 | 13,400 | **6,200** |

So the network slows as the cluster grows, probably because the tunnel has fewer packets for each peer to send together. On 6 and 24
machines the bare p99 was 70 to 230 ms even at the lowest rate, far worse than Holdfast's. We did not find out why.

## Holdfast

With drives that flush in 20 µs, a commit is nine packets: copies say that they hold a write, and then that it is durable.

| Offered for each server: p50 / p99, ms | 6 servers | 24 | 95 |
|--:|--:|--:|--:|
| 2,000 | 3.7 / 8.1 | 5.3 / 11 | 12 / 142 |
| 4,000 | 5.7 / 15 | 13 / 24 | overloaded: 3,080 carried |
| 6,667 | 8.1 / 25 | 22 / 100 | overloaded: 3,320 carried |

![Commit p99 against load, on 6, 24 and 95 servers](scale-against-load.svg)

With drives that take no time (`--flush instant`) the two reports share a packet, as in the bare program.

| Offered for each server: p50 / p99, ms | 6 servers | 24 | 94 or 95 |
|--:|--:|--:|--:|
| 500 | 2.5 / 20 † | 2.6 / 7.4 | 2.8 / 15 |
| 1,000 | 2.3 / 11 † | 2.6 / 7.7 | 3.0 / 16 and 3.2 / 18 |
| 2,000 | 2.5 / 5.8 | 3.3 / 12 | 5.1 / 31 |
| 3,000 | | | 14 / 156 |

† Taken as they stand, these put the larger clusters within about 1.5 times. We do not count that: seventy other machines were being
shut down meanwhile, and as soon as that ended p99 fell to 5 to 7 ms. An earlier try had p99 near 400 ms, with repeated silences between two machines.

At 2,000 a second on 95 machines, Holdfast's p50 is 1.7 times the bare one and its p99 twice. **Once the network is overloaded,
Holdfast makes it worse**: lost packets look like silent servers, so copies are dropped and then have to catch up. No answer was wrong
in those runs, but requests waited up to 14 s. [The journal](many-machines.md) has what we did about it.

## Power cuts on 95 machines

`mm load --rate 1500 --seconds 75 --cut 10..20 --cut 35..40`, with 12,762 volumes attached and drives that take no time. A cut
freezes the processes, so that they fall silent, then kills them and drops or tears what is in the simulated drives' caches. The first
took a rack of 8 servers, with a manager and an etcd member. The second took all servers, managers and etcd. Gateways and guests lived on.

![Commit waits through both cuts](scale-through-cuts.svg)

| Commits due | A second | p50 | p99 | p99.9 | Longest |
|---|--:|--:|--:|--:|--:|
| Before, and up to the instant of the cut | 142,300 | 3.7 ms | 21 ms | 692 ms | 1.04 s |
| With the rack dark: 3,072 of 12,160 groups changed | 142,200 | 3.6 ms | 500 ms | 717 ms | 0.98 s |
| From 20 s after all had returned | 141,200 | 4.0 ms | 26 ms | 222 ms | 1.4 s |

A commit is two requests, so these do not say whether one request passed its second. The longest request of the run took 9.3 s, of
which 5 were dark, so **all volumes served again about 4.3 s after the power returned**. The drives were nearly empty; a full one
takes [6 to 9 s](store-layout.md) more to start. The cuts took only 94 writes from caches, since these drives flush at once.

No time includes the boot itself.

Every read of the load was checked, and 21 GB read back. Beside it `holdfast verify` recorded one more volume on each gateway:
248,054 reads, 139,572 writes and 22,094 flushes, and **no promise broken**. It was not told of the outage, so it did not judge promise 5.

## A lost server's rebuild

With no guests, from the last look at `status` before copying began until 99% had arrived. Those looks are 0.15 s apart or less.

| Servers | Copied | Took | MiB/s |
|--:|--:|--:|--:|
| 6 | 3,103 MiB | 3.6 s | 860 |
| 24 | 3,101 MiB | 0.7 s | 4,400 |
| 94 | 3,080 MiB | 0.7 s | about the same |
| 4, with one drive each | 2,567 MiB | 5.5 s | 156 for each drive |

With 8 MiB in a copy, the larger two are too short to tell apart.
