# What the fixes cost in speed

Each [bug's entry](README.md#bugs) says what its fix costs in availability. This one times them together: `79b26d2`, before any of them,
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
probably because they are now [staged](bug-snapshot-holds-half-a-write.md).
