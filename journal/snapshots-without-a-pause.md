# Snapshots without a pause

**The problem.** A snapshot must be one instant of a volume that is spread over 16 groups, and the
budget for stopping its guest was 20 ms. The plan was the usual one: hold new writes, wait until the
older ones are durable, switch layers, let go.

**What was wrong with that.** The wait is as long as the slowest group takes. That is one flush on a
good day, but the whole stall budget when a server has just died, and it spreads one group's stall to
all of the volume. No tuning could make 20 ms a promise.

**What we do.** Nothing is held. A request is given its layer when it is submitted, and keeps it
through patches, resends and a gateway's restart. The snapshot is then exactly the requests submitted
before the switch. That is a consistent cut, because a write that depends on another is submitted
after that one's answer. Overlapping requests already take effect in order of arrival whatever their
layer, so reads stay right. Only the *snapshot* waits for the old layer to drain. We never built the
pausing version, so there is no number for it.

The seal in each group is still needed. A gateway that was detached by force does not know it, and
would go on writing into the snapshot. Reads had to be refused too: after a rollback drops its layer,
such a gateway would have been shown older data.

**Measured** with `scripts/bench-snapshots`, [below](#what-they-cost).
It loads a volume with snapshots and one without at the same time, because on a shared machine the
noise between two runs was far larger than the effect. The snapshots are taken after the fill and
under load. Filling afterwards would put every block in the top layer, and flatter the reads.

## What they cost

`scripts/bench-snapshots --drive-dir /dev/shm` loads two 1 TiB volumes side by side, each with 2,000 commits and 2,000 reads a second, and snapshots one of them.
This is one run at 1f2da3d, with nine drives in memory on a quiet 8-core virtual machine. Ratios under 1 are noise.

| | Without | With | |
|---|--:|--:|--:|
| Longest wait of any request, during 100 snapshots in 20 s | 17.9 ms | 5.5 ms | |
| Commit p99, meanwhile | 1,287 µs | 959 µs | 0.75× |
| Commit p50, after 100 snapshots | 279 µs | 287 µs | 1.03× |
| Commit p99 | 827 µs | 635 µs | 0.77× |
| Read p50 | 135 µs | 141 µs | 1.04× |
| Read p99 | 429 µs | 355 µs | 0.83× |

`snapshot create` took 27 ms at the median. The first 4 KiB write after it took 4,096 bytes on each
copy. 200 clones of one image lay 118 to 120 in each of 27 groups. When each wrote its first mebibyte,
the fullest drive took 1.16 times the mean. With everything deleted, the space in use was back at 0.
