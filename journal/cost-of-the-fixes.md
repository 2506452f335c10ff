# What the fixes cost in speed

Each [bug's entry](bugs/README.md) says what its fix costs in availability. This one times them together: `79b26d2`, before any of them,
against `90088fe`. The two ran alternately, three times each, on a quiet 32-core virtual machine. The cluster was a local one, with fresh 4 GiB
drives in memory, so these figures say nothing about aged drives.

| | `79b26d2` | `90088fe` |
|---|--:|--:|
| Commit p50, µs | 363, 377, 399 | 347, 403, 401 |
| Commit p99, ms | 2.19, 1.58, 1.54 | 1.51, 1.60, 1.59 |
| Commit p99.9, ms | 5.4, 4.0, 3.2 | 7.5, 4.9, 9.9 |
| Longest commit, ms | 9.0, 8.1, 7.0 | 17.7, 20.0, 23.8 |
| Writing 1 GiB, s | 0.83, 0.80, 0.87 | 0.91, 1.16, 1.07 |
| Writing it again, s | 0.79, 0.76, 0.82 | 0.85, 1.04, 0.91 |

The commits are from `holdfast bench --shape database --volumes 16 --span 128M --rate 5000 --duration 15s`. The gibibyte is from
`qemu-img bench -w -c 1024 -s 1M -d 16`.

p99 has not changed. The longest commit has more than doubled, and we have not traced that. Large writes take 15 to 30% longer at the median,
probably because they are now [staged](bugs/snapshot-holds-half-a-write.md).

## With promise 5 made strict

`79b26d2` again, against `10ca680`, by the same method. That adds [the strict rule for flushes](bugs/flush-succeeds-without-copies.md), a witness's delta before every
failover, the probes of idle drives and the owner's mark.

| | `79b26d2` | `10ca680` |
|---|--:|--:|
| Commit p50, µs | 343, 383, 385 | 555, 615, 579 |
| Commit p99, ms | 1.68, 1.54, 1.62 | 2.08, 2.35, 2.03 |
| Commit p99.9, ms | 4.7, 3.7, 5.7 | 7.8, 8.6, 5.2 |
| Longest commit, ms | 8.2, 7.0, 12.5 | 18.2, 21.6, 19.6 |
| Flush with nothing to save, p50, µs | 91, 103, 104 | 247, 269, 257 |
| The same, p99, µs | 413, 397, 431 | 823, 967, 859 |
| Writing 1 GiB, s | 0.82, 0.96, 0.87 | 1.01, 1.22, 0.85 |
| Writing it again, s | 1.03, 0.95, 0.86 | 1.02, 1.05, 0.89 |
| Stall when a server is killed, ms | 19, 19, 18 | 17, 21, 18 |
| Stall when a server goes silent, ms | 258, 325, 306 | 322, 370, 212 |
| CPU time of the whole run, s | 534, 495, 497 | 560, 566, 562 |

The stalls are from `holdfast-lab stall --rate 2000 --tries 3 --servers-per-rack 2`, on simulated drives.

The median commit takes half as long again, and p99 about 30% longer. Both builds miss the budget of 1 ms. We put that down to the
flush's extra round trips, but did not time the fixes one by one. Failovers are no slower, within this noise, in groups that hold little.

Not timed: commands and `status` at 3,600 drives, the return from a power cut, a clone's reads, and the flattening of a sparse clone. One run of the
last, on an overloaded machine, took 8.5 s for 8 GiB of holes, against 0.6 s before.

## With the undo log

`79b26d2` against `f762518`, by the same method. That adds [the blocks kept beneath unsettled writes](bugs/block-beneath-a-cut-off-write.md) and [the write probes](bugs/idle-drive-hangs-on-writes.md).

| | `79b26d2` | `f762518` |
|---|--:|--:|
| Commit p50, µs | 377, 343, 405 | 571, 531, 509 |
| Commit p99, ms | 1.80, 1.38, 1.82 | 2.19, 2.24, 1.94 |
| Commit p99.9, ms | 4.4, 3.5, 7.0 | 6.1, 6.9, 6.9 |
| Longest commit, ms | 9.5, 6.0, 18.6 | 15.8, 18.6, 15.6 |
| Flush with nothing to save, p50, µs | 101, 93, 104 | 252, 232, 227 |
| Writing 1 GiB, s | 0.87, 0.76, 0.90 | 0.90, 0.89, 0.94 |
| Writing it again, s | 1.01, 0.75, 0.84 | 0.88, 1.00, 0.89 |
| Servers' CPU for each write, µs | 601, 548, 769 | 971, 962, 963 |

Commits are no slower than in the table above, within this noise. The servers use about 60% more CPU than before the fixes, at a load where much of it is polling.
Not timed: failovers, floods of small writes, and the reading that [precedes an erasure](bugs/copy-is-erased-before-the-rot-is-seen.md).

## With endorsed failovers

`79b26d2` against `f1ab9fa`, by the same method. That adds [the endorsing of each drop](bugs/survivor-waits-for-every-manager.md) and [witnesses' tails](bugs/block-beneath-a-witnesss-write.md).

| | `79b26d2` | `f1ab9fa` |
|---|--:|--:|
| Commit p50, µs | 405, 491, 385 | 551, 583, 591 |
| Commit p99, ms | 1.94, 1.78, 1.74 | 2.29, 2.16, 2.19 |
| Commit p99.9, ms | 5.0, 4.5, 3.9 | 11.6, 5.3, 4.7 |
| Longest commit, ms | 8.3, 6.3, 6.8 | 24.3, 10.4, 13.1 |
| Flush with nothing to save, p50, µs | 108, 125, 104 | 240, 257, 259 |
| Writing 1 GiB, s | 0.88, 1.00, 0.90 | 0.85, 1.04, 0.95 |
| Writing it again, s | 0.95, 0.98, 0.88 | 0.86, 0.94, 1.00 |
| Servers' CPU for each write, µs | 841, 940, 664 | 969, 972, 974 |
| Longest of three stalls when a server goes silent, ms | 109, 106, not reached | 156, 116, 117 |
| Longest stall when a rack goes silent, ms | 111, 157, not reached | 121, 124, 159 |

We stopped each run of `holdfast-lab stall` after 200 s, so the rack's figures are from one or two tries each, and one run reached neither fault.
A failover may be some 10 ms slower. Not timed: one with a manager down, and a drive that is all but full.

## With all the fixes

`79b26d2` against `20fa78c`, by the same method.

| | `79b26d2` | `20fa78c` |
|---|--:|--:|
| Commit p50, µs | 381, 375, 445 | 567, 567, 619 |
| Commit p99, ms | 1.81, 1.64, 1.61 | 2.21, 2.10, 2.16 |
| Commit p99.9, ms | 3.4, 5.4, 3.8 | 7.5, 6.7, 4.7 |
| Longest commit, ms | 7.4, 8.0, 8.2 | 18.2, 21.1, 7.0 |
| Flush with nothing to save, p50, µs | 103, 101, 119 | 250, 249, 271 |
| Writing 1 GiB, s | 0.86, 0.81, 0.89 | 1.06, 1.20, 1.06 |
| Writing it again, s | 0.77, 0.79, 0.88 | 1.07, 1.02, 1.11 |
| Servers' CPU for each write, µs | 655, 642, 882 | 970, 969, 977 |

Commits cost what they did in the table above. Large writes now take a quarter to a third longer than before the fixes, which that table did not show. A copy now
[saves what is settled every 1,024 blocks](bugs/full-drive-keeps-nothing.md#the-last-writes-are-held-twice), which may be why; we did not time it alone. Failovers were not timed again.

## After the testing models' finds

`79b26d2` against `af4dcf1`, by the same method.

| | `79b26d2` | `af4dcf1` |
|---|--:|--:|
| Commit p50, µs | 387, 413, 391 | 587, 567, 587 |
| Commit p99, ms | 1.98, 1.60, 1.60 | 2.66, 2.19, 2.21 |
| Commit p99.9, ms | 5.8, 4.8, 4.8 | 7.0, 9.3, 7.6 |
| Longest commit, ms | 15.6, 8.3, 10.8 | 16.6, 18.2, 21.1 |
| Flush with nothing to save, p50, µs | 104, 107, 103 | 255, 249, 259 |
| Writing 1 GiB, s | 0.93, 1.16, 0.81 | 1.03, 1.05, 0.95 |
| Writing it again, s | 0.89, 1.02, 0.76 | 0.98, 1.05, 0.87 |

That is as in the table above. The new cost is in availability: [drives wait 10 s after a boot](bugs/mark-is-not-proved-ones-own.md), so guests were served 10.6 to 10.8 s after a site's restart.

## From release 1 to recorded attachments

`scripts/bench-commits --only harrowgate --rounds 1 --no-floor`, three alternating runs of each build on a quiet 32-core virtual machine. The later build has recorded attachments,
one interface for the front ends, the format crate, drives' owners, and the new rules for tails and for the managers.

| Median (range) | `51c2451f` | `9331f521` |
|---|--:|--:|
| Commit p50, ms | 1.23 (1.15–1.24) | 1.25 (1.12–1.27) |
| Commit p99, ms | 4.06 (3.81–4.16) | 4.32 (4.06–4.51) |
| Commit p99.9, ms | 6.02 (5.66–6.27) | 6.34 (6.24–7.01) |
| Cores | 16.0 | 16.0 |
| Of those, busy | Not reported | 11.9 (11.7–12.1) |

The median p99 is 6% higher, and the ranges overlap. Three runs cannot tell that from noise, and no fix was timed by itself.
