# Commit waits before release 1: under load, beside other work, and through a failure

```sh
cargo build --release && scripts/bench-latency --rounds 3 --seconds 3 --plots docs    # 25 minutes; needs fio and 15 GB of /dev/shm
```

It starts three servers with two 2 GiB drives each, fills them to 78%, and writes twice their capacity at random. Then it offers
5,000 commits a second to 16 volumes with `holdfast bench` ([the method](../scripts/README.md)). A flood is fio on a seventeenth volume.

These figures are of commit `f795a44` on a quiet **8-core** virtual machine, which also ran the load. They are medians of three
clusters for each medium, and the worst p99 is in brackets. After a semicolon comes the other work's rate in MiB/s.

| Commit p50 / p99 / p99.9, ms | Disk | Simulated 2 ms flushes | tmpfs |
|---|--:|--:|--:|
| Skewed, before the overwrites | 0.80 / 1.66 (1.91) / 3.5 | 3.87 / 4.38 (4.61) / 5.3 | 0.21 / 0.48 (0.52) / 0.7 |
| Uniform | 0.67 / 1.63 (1.74) / 3.2 | 3.84 / 4.38 (4.38) / 4.9 | 0.19 / 0.40 (0.56) / 1.0 |
| Database | 0.86 / 3.39 (3.49) / 6.1 | 5.25 / 8.10 (8.26) / 8.5 | 0.24 / 0.67 (0.80) / 1.3 |
| **Skewed**, as in all rows below | 0.63 / **1.42** (2.22) / 2.9 | 3.84 / **4.32** (4.38) / 4.9 | 0.20 / **0.42** (0.52) / 1.2 |
| Beside 128 writes of 4 KiB in flight | 0.82 / 2.11 (2.16) / 3.3; 70 | 4.99 / 7.71 (8.64) / 9.2; 402 | 0.36 / 1.00 (1.03) / 1.8; 153 |
| Beside 8 writes of 1 MiB in flight | 0.62 / 1.20 (1.74) / 3.2; 184 | 5.02 / 8.64 (9.60) / 10.6; 731 | 0.26 / 0.55 (0.64) / 1.5; 406 |
| During `holdfast scrub` | 0.98 / 2.61 (2.78) / 3.5; 229 | 3.92 / 4.58 (4.77) / 5.4; 311 | 0.21 / 0.56 (0.63) / 0.9; 334 |
| During a whole server's rebuild | 1.04 / 2.45 (2.51) / 5.7; 208 | 3.66 / 4.83 (5.57) / 11.1; 222 | 0.24 / 0.74 (0.92) / 4.3; 1,035 |
| Beside large writes that earn compaction | 0.64 / 1.53 (3.02) / 2.4; 48 | 3.94 / 4.64 (5.18) / 6.2; 0 | 0.21 / 0.58 (0.59) / 1.1; 0 |

Two of the three rebuilds on tmpfs ended before the measurement did.

| Our target | Verdict |
|---|---|
| p99 of 4.5 ms with 2 ms flushes | Met at 5,000 commits a second, in all three rounds. Missed from about 10,000. |
| p99 at most doubles beside a flood | Met on disk (1.5 and 0.8 times). With 2 ms flushes 1.8 and **2.0**, and the worst rounds are beyond. On tmpfs **2.4** and 1.3. |
| ...during a scrub or a rebuild | Met by the medians: 1.8 and 1.7 on disk, 1.1 with 2 ms flushes, 1.3 and 1.8 on tmpfs. |
| ...during heavy compaction | 1.1 times on disk, but **only light compaction was seen**. A busy drive now [compacts only for writes that it has had to divide](store-ageing.md). |
| A database does as well as uniform blocks | **Missed**: 2.1, 1.8 and 1.7 times. A transaction waits for the append ahead of it and then for its own. [The trace](database-commits.md) shows little else. |

**Others pay for this.** Alone on disk, those floods make 381 and 1,071 MiB/s, so [beside commits](fair-shares.md) they
keep under a fifth; on tmpfs, a quarter. A rebuild on disk is [about three times slower](pacing-background-work.md)
than it was.

**Other runs were worse.** One round on 32 cores, at `33e7526` and so before the allocator's hiccups were fixed, had a skewed p99 of
1.8 ms on disk, 4.7 ms with 2 ms flushes and 2.1 ms on tmpfs. On disk the database's was 6.2 ms and the scrub's 4.3. And a run of one
second on 1 GiB drives, 80% full and just overwritten, gave the database 15 ms. We have not found why.

![Commit p99 against offered load](latency-against-load.svg)

The plots are of the last round. Over all three, p99 on disk was 2.1–3.5 ms at 10,000 commits a second, 3.2–5.4 ms at 20,000 and
5.0–7.6 ms at 40,000. The disk cannot carry 80,000.

![The longest commit in each 100 ms, through a server's death and return](latency-through-failure.svg)

In nine runs, SIGKILL to one of the three servers stalled commits for 48 to 61 ms, and its return for at most 20 ms. A server that
falls silent instead takes longer to notice.
