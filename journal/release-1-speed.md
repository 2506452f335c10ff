# Speed on the way to release 1

This was the performance page at the time. [The present one](../docs/performance.md) replaces it.

**Holdfast is 3.7 to 6.7 times as fast as Ceph on small writes, slower at streaming to disk, and misses most of its own targets.**
On eight cores, at 5,000 commits a second on aged drives, commit p99 is 0.4 ms on tmpfs, 1.4 ms on a virtual disk and 4.3 ms on drives that take
2 ms to flush. [Release 1's waits](release-1-waits.md) has the plots,
the command that draws them, and waits beside floods, background work and failures.

Those figures, and the comparison with Ceph, are from before the catalogs, the witnesses and the paged index.
**Since those changes, commit p99 on tmpfs is about a quarter higher.** For a database load on a quiet 32-core machine, it is 1.64 ms at commit `3c8791c`,
and was 1.33 ms at `e33b3c0`. Those are the medians of three runs, and the worst runs were 1.74 and 1.45 ms. The median commit is as fast as it was, and
the servers and the gateway use a quarter less CPU. A flood of small writes is a tenth slower. The next section has the runs.

The fixes for correctness came later still, and [have a cost of their own](cost-of-the-fixes.md): about 40% at the median, and a quarter at p99.

## After the paged index

The aim was that commits become no slower. **It is still missed, by about a quarter.** Commit `e33b3c0` is from before the catalogs, version vectors,
witnesses and paged index. `b12eaca` has them all, and `7ab1124` also has the detection of limping servers and the faster recovery from lost packets.
Those two were 2.6 times as slow at p99, [for two reasons](checkpoint-steps.md): checkpoints took their steps in the turns of commits, and the
managers kept making TLS connections to each other. `3d6e9f3` has both mended. It also has shared threads, the new placement, discards and FUA writes.
`3c8791c` is the newest commit that we have measured on aged drives.

The load was the database shape at 5,000 commits a second for 20 s, on a quiet 32-core machine (AMD EPYC). The drives were 89 to 92% full,
as `status` counts it, and had been aged by writing twice their capacity at random. Each pair of rows is three alternating runs, each on a
new cluster. Figures are medians, with ranges in brackets. CPU is that of the servers and the gateway, and at this load much of it is polling.

| Drives | Commit | p50, ms | p99, ms | p99.9, ms | CPU, µs per write | Writes a second while ageing |
|---|---|--:|--:|--:|--:|--:|
| tmpfs | `e33b3c0` | 0.36 (0.33–0.37) | 1.24 (1.18–1.29) | 6.1 (6.0–7.1) | 1,377 (1,366–1,381) | 146,000 (136,000–156,000) |
| | `b12eaca` | 0.45 (0.45–0.46) | **3.38** (3.12–3.49) | 6.4 (6.1–6.7) | 1,420 (1,415–1,423) | 127,000 (124,000–131,000) |
| tmpfs | `e33b3c0` | 0.37 (0.35–0.38) | 1.28 (1.17–1.28) | 6.0 (5.0–6.4) | 1,381 (1,373–1,386) | 151,000 (150,000–152,000) |
| | `7ab1124` | 0.42 (0.40–0.47) | **3.28** (2.86–3.34) | 6.6 (6.1–7.0) | 1,606 (1,599–1,612) | 127,000 (122,000–131,000) |
| tmpfs | `e33b3c0` | 0.38 (0.37–0.40) | 1.28 (1.20–1.46) | 6.1 (5.3–6.4) | 1,386 (1,382–1,397) | 140,000 (140,000–144,000) |
| | `3d6e9f3` | 0.40 (0.37–0.42) | **1.62** (1.50–1.70) | 5.3 (4.7–5.6) | 1,142 (1,054–1,171) | 112,000 (111,000–113,000) |
| tmpfs | `e33b3c0` | 0.39 (0.38–0.40) | 1.33 (1.22–1.45) | 5.6 (5.4–7.1) | 1,388 (1,382–1,391) | 136,000 (128,000–148,000) |
| | `3c8791c` | 0.39 (0.38–0.42) | **1.64** (1.45–1.74) | 5.0 (4.4–5.7) | 1,056 (1,002–1,114) | 123,000 (103,000–125,000) |
| Disk | `e33b3c0` | 2.7 (2.5–2.8) | 21.9 (21.6–22.4) | 36 (34–39) | 2,046 (2,017–2,050) | 31,400 (31,000–32,000) |
| | `b12eaca` | 3.3 (2.2–3.6) | 30.3 (16.9–36.6) | 47 (29–63) | 2,141 (1,942–2,163) | 32,700 (31,200–33,200) |

On disk two runs were slower than before and one was faster, so three runs do not settle it. All six drives share one virtual disk, and
neither commit carries this load on it with ease.

The longest single wait in those last runs on tmpfs was 16.8 ms at `3c8791c`, and 17.2 ms at `e33b3c0`.

We have not proved what the remaining difference on tmpfs is due to. We [switched the suspects off one at a time](remaining-commit-wait.md).
Freezing the managers removed the difference in all three clusters, so their periodic work is the likeliest cause. Shared threads may add to it,
but sharing them less readily did not help.

**Our virtual machines of 8 cores are too noisy to show a difference of this size.** On one, three alternating runs of 15 s gave a p99 of 1.11, 3.79
and 4.13 ms at `e4281cf`, against 1.26, 1.27 and 1.24 ms at `e33b3c0`. Later, in runs of 8 s on two such machines, p99 ranged from 0.9 to 2.1 ms
at `6087597`, and from 0.7 to 10.6 ms at `e33b3c0`. The median was 1.2 ms for both.

To repeat a run, build the commit and put its `holdfast` on the path. For the disk rows, choose a folder on a disk.

```sh
dir=/dev/shm/c; export HOLDFAST_CLUSTER=$dir/cluster.toml
holdfast local up --detach --dir $dir
uris=(); jobs=()
for n in $(seq 16); do
  holdfast volume create db$n --size 200M
  uri=$(holdfast volume uri db$n); uris+=("$uri"); jobs+=(--name=job "--uri=$uri")
done
fio --ioengine=nbd --rw=write --bs=1m --iodepth=8 "${jobs[@]}"
fio --ioengine=nbd --group_reporting --rw=randwrite --bs=4k --iodepth=32 \
    --norandommap --randrepeat=0 --io_size=512M "${jobs[@]}"
pids=$(holdfast local ps --json | jq -r '.[] | "--pid \(.role)=\(.pid)"')
sleep 3
holdfast bench "${uris[@]}" $pids --force --no-fill --shape database --rate 5000 --duration 20s
holdfast local down --discard-retained
```

## A lone commit, and unaligned ones

`scripts/bench-lone-commit` counts what one commit costs, and times 8 KiB commits with and without a shift of 512 bytes. The journal says what
[FUA](fua.md), [single reports and fewer system calls](lone-commit.md) and
[merging at the primary](unaligned-writes.md) each brought.

| Target | Result | |
|---|---|---|
| One device wait for a lone commit on fast drives | One, and no barrier | met |
| Six messages | 6.0 on tmpfs; 8.6 on a device that takes over 50 µs for a write | met only on the fastest drives |
| At most 30 system calls | 35 on tmpfs and 40 on that device, where it was 75 | **missed** |
| Shifted 8 KiB commits at 85% of the aligned rate | 84% on tmpfs and 77% on that device, where it was 67% and 58% | **missed** |

We had no drive with native FUA. "The device" is ext4 on a loop device over tmpfs, which has no volatile cache. The machines had 8 virtual cores and
noisy neighbours, so trust the counts and the shares more than the rates. Drives were aged and TLS was on. Figures are medians (ranges) of three
alternating runs. "Before" is `9d7d065`, and "now" is this work with all else that had been done by `1b662b06`, such as shared threads.

| For each commit, not polling | | Messages | System calls | Barriers | CPU, µs | Commits a second |
|---|---|--:|--:|--:|--:|--:|
| The device, 20 s | Before | 9.0 | 74.7 (73.5–75.1) | 3 | 727 (605–736) | 2,108 (2,051–2,560) |
| | With FUA alone | 8.7 | 45.7 (45.7–46.4) | 0 | 499 (491–540) | 2,574 (2,393–2,611) |
| | Now, in later runs | 8.6 | 39.5 (39.1–40.1) | 0 | 476 (430–540) | 2,712 (2,402–2,973) |
| tmpfs, 10 s | Before | 6.0 | 42.9 (42.2–43.3) | 3 | 476 (433–520) | 2,253 (2,060–2,435) |
| | Now | 6.0 | 34.9 (34.0–35.0) | 0 | 452 (345–460) | 2,343 (2,316–2,977) |

Of the device's 40 calls, 20 read and write sockets, 3 submit to drives, 12 wait, and 3 or 4 look after lost packets and timers.

| Commits a second, polling | | 4 KiB | 8 KiB | 8 KiB, shifted | Shifted over aligned |
|---|---|--:|--:|--:|--:|
| tmpfs, 20 s | Before | 4,022 (3,605–4,842) | 3,996 (3,645–4,510) | 2,555 (2,502–3,036) | 0.67 (0.64–0.69) |
| | Now | 7,644 (5,972–8,059) | 7,165 (5,738–7,406) | 6,031 (4,955–6,044) | 0.84 (0.81–0.86) |
| The device, 6 s | `e33b3c0` | 3,429 (2,369–3,639) | 3,362 (2,127–3,369) | 1,889 (1,330–1,939) | 0.58 (0.56–0.63) |
| | Now | 2,777 (2,104–3,832) | 2,746 (2,168–3,708) | 1,966 (1,736–2,857) | 0.77 (0.72–0.80) |
| A disk with barriers, 6 s | `e33b3c0` | 2,127 (2,084–2,379) | 2,227 (2,038–2,370) | 1,278 (1,200–1,380) | 0.58 (0.57–0.59) |
| | Now | 1,890 (1,788–2,182) | 1,813 (1,762–2,178) | 1,487 (1,406–1,717) | 0.79 (0.78–0.84) |

**With polling, aligned commits were slower than at `e33b3c0` in four rounds of six, and part of the rise in those shares is owed to that.** For 4 KiB the
ratios were 1.12, 0.76 and 0.89 on the device, and 0.79, 1.05 and 0.84 on the disk. The disk uses neither FUA nor single reports. We have not found the cause.

A shifted commit must still read two blocks before it can write, and it then writes three blocks where an aligned one writes two.

## A full-size drive

These are the targets for a drive of 15 TB that is years old, and what was measured at `ef360a9`. The store is the real one, and the drive is
[modelled](../scripts/README.md#scriptsbench-full-size). Counts are in virtual time. Turns, starts and memory are from one run on a virtual machine of 8 cores
that ran nothing else.

```sh
scripts/bench-capacity     # the first row
scripts/bench-full-size    # the next three
```

| Load | Target | Measured | |
|---|---|---|---|
| Any pattern of writes, with 1,000 snapshots | No ENOSPC until guests' data fills 85% of the drive, or 70% if every block is alone in its object and layer. RAM within 128 MB per TB and 256 MB. | On 64 GB: streams 88.2%, databases 88.1%, two blocks in each object 87.8%, writes alternating with trims 86.1%, lone blocks 87.6%. At most 139 MB of the 264 allowed. On 15 TB, without snapshots: 1,525 MB of 2,176. | met |
| 15 TB, 80% full, 1,670 lone writes a second, over ten checkpoints, uniform and skewed | At most 3.5 blocks in 2.5 write requests for each write. No second with over three times the mean of background requests. No turn over 250 µs at p99.9. | Uniform: 2.79 blocks in 2.30 requests, with 1.00 barriers and 0.22 reads; the busiest second 1.53 times the mean; turns 92 µs. Skewed: 2.63 blocks in 2.24 requests, with 1.00 barriers and 0.16 reads; 1.55 times; 141 µs. | met |
| A cold read on that drive | At most three device reads, and one when its index is cached | At most three, and one | met |
| Twelve full drives after a power cut | Serving in 5 s, on six cores | 3.2 s | met |

- The drive that is filled has 64 GB, because 15 TB would take days. It keeps back a larger share of itself than a large one does.
- A turn here is the store's part of it. The longest were 0.9 ms and 7 ms, and fewer than one a second took over 250 µs.
- The start is that of twelve stores on six threads, with the longest journal that this load leaves. It took 3.4 and 3.7 s in two earlier runs. A real
  server gives each drive's recovery a thread, and then has to enrol and peer. We have not timed a real server with drives of this size.

## Drives that never pause

These two targets are for real processes with drive files on a disk. [The journal](store-ageing.md) has the design, and counts in virtual time.

```sh
scripts/bench-steady
scripts/compare-peers --only rested-stream fleet deep flood stream --seconds 4 --rest 20
```

| Load | Target | Measured | |
|---|---|---|---|
| Database traffic of 80 MiB a second for 15 minutes, 85% full | The last minute's p99 within 1.5 times the first's | 1.58, 2.42 and 18 times in three runs, on a host that others shared. It was 23 times before. | **missed** |
| A stream on rested drives | At least Ceph's rate in the same run | 597 MiB/s (210–606) against 260 (187–305): 2.3 times, and 1.1 in the worst round | met |
| A stream straight after a flood | The same | 224 MiB/s (171–401) against 353 (273–486): 0.63 times, and from 0.35 to 1.47 by round. It was 0.40. | **missed** |

**The work that a commit costs no longer grows after the second minute, but these machines were too noisy to show that its wait does not.** The 15-minute
runs were on a virtual machine of 8 cores, one after another. "Before" is `05f7c75`. The others are of `5256c02a`, or of builds just before it with the same placement.

| Run | p99 in minute 1, ms | The median minute | Minute 15 | Write requests for each commit, minutes 1, 2, 7 and 15 | Most KiB moved for each commit |
|---|--:|--:|--:|--:|--:|
| Before | 4.5 | 33.3 | 102.4 | 5.8, 7.1, 9.9, 9.4 | 3.38 |
| Now, first run | 8.9 | 8.7 | 162.8 | 5.5, 6.7, 6.9, 6.4 | 0 |
| Now, second run | 4.9 | 4.8 | 7.8 | 5.6, 6.8, 7.1, 6.9 | 0 |
| Now, third run | 3.8 | 5.4 | 9.3 | 5.9, 6.7, 7.0, 6.8 | 0.04 |

In the first run's last minute the p99.9 was 725 ms, while the drives were asked for no more than in any other. We did not find the cause, and suspect the
host. In the second run p99 stayed between 3.8 and 5.4 ms for 13 minutes. It rose in the last two, in one of which the host took ten times as much processor time from the
machine as it usually did. The third run also rose in its last four minutes, just as compaction began to move a little. Since all three were worst at the end, the
host may not be the whole cause, and a longer run is the next thing to try.

The streams are three alternating rounds at `5256c02a`, on 32 cores whose host was busy too: Ceph's flood made a sixth of its usual rate. On the 8-core machine, with
no Ceph beside it, a stream after the same loads made 178 and 212 MiB/s before, and 697 and 642 with an early build of this placement. It took 0.07 requests for each
block, where it had taken 0.22 to 0.27. We have not found why the larger machine's figure is so much lower.

## Beside the floor

The floor is a server that pays for a commit's messages, TLS and drive flushes and for nothing else; [the benchmarks' page](../scripts/README.md#scriptsbench-commits)
describes it and each load. **Most of the targets in this section are missed.**

```sh
scripts/bench-commits --set gateway.lanes=4 --holdfast OLDER_HOLDFAST target/release/holdfast \
    --only harrowgate harrowgate-no-polling empty-flushes databases vhost-user knee
```

"Now" is commit `549336a7` with the changes `d892c21e` and `d3e844cc`. That is before placement by size and before the path for drives with FUA. The machines
had **8 virtual cores**, which also ran the load, and their hosts were busy at times: even the floor's p99 varied fourfold. Eight cores leave none to spare at these
loads, so Holdfast seldom polled. Drives were aged and TLS was on. Figures are medians of three alternating runs of 20 s, with the worst run in brackets.
Cores are those of the three servers and the gateway.

| Load | System | p50, ms | p99, ms | p99.9, ms | Cores |
|---|---|--:|--:|--:|--:|
| Harrowgate's, on tmpfs | Floor | 0.40 | 1.2 (4.4) | 5.1 (7.4) | 3.2 (3.3) |
| | `e33b3c0` | 1.6 | 5.0 (10.4) | 8.4 (50) | 4.8 (4.9) |
| | Now | 1.5 | 6.8 (10.7) | 10.9 (19) | 4.9 (5.3) |
| The same with `--poll 0s` | `e33b3c0` | 1.2 | 3.3 (6.4) | 6.6 (10.0) | 4.8 (4.8) |
| | Now | 1.9 | 8.1 (9.2) | 11.8 (16) | 5.2 (5.3) |
| 16 databases at 5,000 commits a second, on disk | Floor | 0.92 | 2.6 (3.3) | 5.9 (24) | 2.2 (2.5) |
| | `e33b3c0` | 1.3 | 6.1 (6.6) | 10.4 (70) | 4.2 (4.2) |
| | Now | 1.9 | 8.3 (11.8) | 12.2 (17) | 4.3 (4.3) |
| The same over vhost-user-blk | `e33b3c0` | 1.1 | 4.3 (5.0) | 7.5 (9.0) | 4.2 (4.2) |
| | Now | 1.7 | 6.9 (7.3) | 10.9 (45) | 4.3 (4.4) |

**On these machines, commit p99 is still worse than that of `e33b3c0`**, by 1.4 times in the rows with default settings over NBD. Harrowgate's load overwhelms eight
cores: the generator itself ran up to 1.7 ms late, and offered only 42,000 to 54,000 of its 60,000 empty flushes a second.

| Target | Figure | |
|---|---|---|
| Harrowgate's load: p99 within 2 times the floor's | 5.6 times. In one short run on 32 cores, 2.1 | **missed** |
| p99.9 within 4 times the floor's | 2.2 times, and 2.1 on 32 cores | met |
| At most 1.25 times the floor's CPU without polling | 1.6 times, and 2.2 on 32 cores | **missed** |
| At most two cores for each server with polling | 3.0 on 32 cores, against 5.5 with a thread for each shard | **missed** |
| Databases: p99 within 3 times the floor's | 3.2 times | **missed** |
| At most 4.5 cores | 4.3 here, with hardly any polling. On 32 cores 7.9, against 9.4 with a thread for each shard and lane | **missed** |
| p99 under 5 ms at 60% of the load that saturates the cluster | 10%, 20% and 10% of about 25,000 a second. `e33b3c0` had 10%, 10% and 20% of about 28,000 | **missed**, and saturation fell by a tenth |
| Cheap empty flushes | At 80,000 a second, each costs the gateway 13 to 15 µs, and the floor 12 to 13 | close to the floor, as `e33b3c0` was |

The figures for 32 cores are from single runs of 5 s, with 12 shards in each server; [the journal](sharing-threads.md) has them all.
A profile of a server at such loads has no single cause. Over half of its time is in the kernel, a fifth or more in sleeping and waking, and no function of ours takes
1%. On disk, the six drives share one virtual disk, and a database's append to an aged drive takes several requests where the floor's takes one.

### Beside a flood

The target is that commits' p99 at most doubles, or grows by 1 ms, and that the flood keeps a third of its rate. The load is 16 databases at 2,000 commits a second on disk,
with the same kind of machine and three runs of 20 s. "Before" is `733f52c`, measured on the same machine a quarter of an hour earlier, and not alternating.

```sh
scripts/bench-commits --no-floor --rate 2000 --set gateway.lanes=4 --only databases small-writes large-writes small-reads large-reads flushing
```

| The flood | p99 before, ms | p99 now, ms | Times that of no flood | Its MiB/s, and alone | |
|---|--:|--:|--:|--:|---|
| None | 2.5 (3.3) | 3.7 (4.4) | | | |
| 128 writes of 4 KiB | 6.6 (19) | 6.0 (6.9) | 1.6 | 20 of 215 | p99 met; rate **missed** |
| 8 writes of 1 MiB | 4.2 (4.4) | 4.1 (4.5) | 1.1 | 58 of 691 | p99 met; rate **missed** |
| 128 reads of 4 KiB | 8.8 (11.9) | 6.7 (9.1) | 1.8 | 140 of 441 | p99 met; rate narrowly **missed** |
| 8 reads of 1 MiB | 30 (38) | **4.2** (4.5) | 1.1 | 208 of 1,267 | p99 met; rate **missed** |
| 32 writes of 16 KiB, with a flush after every fourth | 7.2 (8.3) | 8.1 (9.0) | 2.2 | 163 of 252 | p99 **missed**; rate met |

The p99 with no flood was higher in the later runs, which flatters the ratios. Against the earlier one, only the two floods of large requests would be within the target.
The flood that flushes keeps too little in flight to be restrained for long. [The journal](fair-shares.md#bursts-reads-and-a-volumes-own-log) shows what a larger share for floods would cost commits.

## Against Ceph and the limits

Commit `6ce5b28` and Ceph 16.2.15 on a quiet 32-core virtual machine (AMD EPYC), with the clusters and workloads of
[the benchmarks' page](../scripts/README.md). Checksums, authentication and barriers were on. Figures are medians (ranges) of three alternating
runs of 3 s. A result is the ratio of the medians; the worst round is the lowest of the rounds' own ratios. **5 of the 16 targets are met.**

```sh
loads="commit fleet deep flood read stream skewed database commit-floor"
scripts/compare-peers --seconds 3 --only $loads drive-limit --rest 25
scripts/compare-peers --seconds 3 --only $loads --medium tmpfs --rest 10
```

- **The `first-working` column comes from [another day's run](baseline.md)**, with shorter rests, so it is only a rough guide.
  [The next section](#the-present-code-against-first-working) has both versions in one run.
- **The host was not wholly quiet during the tmpfs run.** The virtual cores waited for it for 104 s in all, beside 2,573 s of work.
  In the disk run they waited for 14 s, beside 2,428 s.
- Drives on tmpfs use plain calls, not io_uring, and their barrier is free. They show the cost above the drive.
- Drives were 76% full and freshly filled, not overwritten twice.

### Disk

| Per second | Holdfast | Ceph, or the limit | Result | Worst round | Target | | `first-working` |
|---|--:|--:|--:|--:|--:|---|--:|
| commit | 1,843 (1,771–1,865) | 453 (449–554) | 4.07× | 3.37× | 5× | **missed** | 1,204 |
| against commit-floor | | 1,879 (1,855–1,918) | 98% | 95% | 85% | met | |
| fleet | 36,297 (34,959–37,999) | 9,836 (9,611–9,930) | 3.69× | 3.64× | 4× | **missed** | 19,455 |
| deep | 79,865 (64,324–81,527) | 14,919 (14,400–14,938) | 4.4× Ceph's flood | 3.6× | 5× | **missed** | 37,863 |
| flood | 111,846 (107,371–116,162) | 18,005 (17,874–18,118) | 6.21× | 6.01× | 5× | met | 29,973 |
| read | 109,871 (107,739–151,646) | 54,751 (51,874–58,148) | 2.01× | 1.89× | | | 96,471 |
| against drive-limit | | 151,439 (145,528–159,977) | 73% | 69% | 80% | **missed** | |
| stream, MiB | 228 (215–253) | 569 (560–586) | **0.40×** | 0.38× | | | 88 |
| three copies, against drive-limit | | 4,745 (4,188–4,910) | 14% | 14% | 80% | **missed** | |
| CPU µs per write in flood, client included | 103 (87–107) | 1,126 (1,109–1,132) | 1/11 | 1/10.6 | 1/20 | **missed** | 108 |

**Ceph streams to disk two and a half times as fast as we do.** Our median was higher at `1f2da3d`, in another run: 313 MiB/s (121–324).
We have not profiled stream on disk at this commit.

### tmpfs

| Per second | Holdfast | Ceph, or the limit | Result | Worst round | Target | | `first-working` |
|---|--:|--:|--:|--:|--:|---|--:|
| commit | 3,856 (3,853–4,311) | 574 (558–685) | 6.72× | **5.63×** | 6× | met, but not in every round | 2,617 |
| against commit-floor | | 2,732 (2,557–4,294) | 141% | 90% | 85% | met | |
| fleet | 56,028 (50,408–60,351) | 12,078 (9,780–14,478) | 4.64× | 4.17× | 6× | **missed** | 56,841 |
| deep | 89,283 (88,114–93,570) | 18,161 (15,720–18,523) | 3.3× Ceph's flood | 3.0× or more | 8× | **missed** | 113,070 |
| flood | 157,574 (157,527–165,951) | 26,750 (23,009–29,351) | 5.89× | 5.65× | 8× | **missed** | 148,284 |
| read | 359,091 (356,813–370,247) | 88,780 (81,485–92,160) | 4.04× | 4.02× | 4× | met, narrowly | 189,493 |
| stream, MiB | 947 (875–986) | 758 (725–883) | 1.25× | 1.12× | 1.5× | **missed** | 797 |
| CPU µs per write in flood, client included | 72 (69–73) | 951 (897–992) | 1/13.2 | 1/13.1 | 1/20 | **missed** | 83 |

The floor's threads sleep and ours poll, which is how we can pass it. Deep is 21% below `first-working`'s figure, and so is Ceph's deep
below its own of that day. All of Ceph's medians were 5 to 21% lower than then.

### Commit waits at the same offered load

In ms, from the same runs. Skewed offers 4,000 commits a second and database 1,000. Both systems kept up.

| | Disk: Holdfast | Ceph | tmpfs: Holdfast | Ceph |
|---|--:|--:|--:|--:|
| Skewed, p50 | 0.94 (0.84–0.95) | 9.2 (9.0–9.7) | 0.37 (0.37–0.38) | 4.4 (4.3–4.5) |
| p99 | 1.9 (1.7–2.1) | 117 (101–123) | 1.1 (1.1–1.3) | 25 (25–26) |
| p99.9 | 7.2 (5.5–8.4) | 150 (141–172) | 5.2 (4.5–6.3) | 39 (35–41) |
| Longest stall | 9.5 (6.7–10.7) | 117 (102–128) | 6.7 (5.6–8.4) | 41 (36–44) |
| Database, p50 | 0.92 (0.80–1.09) | 4.3 (4.1–4.5) | 0.56 (0.55–0.56) | 3.0 (2.9–3.3) |
| p99 | 2.4 (1.9–3.0) | 12.6 (11.8–12.8) | 1.5 (1.4–1.9) | 7.1 (6.8–9.2) |
| p99.9 | 7.6 (4.5–9.3) | 36 (34–38) | 6.6 (4.9–7.6) | 19 (18–24) |
| Longest stall | 7.4 (4.2–11.0) | 22 (21–23) | 8.0 (5.9–8.7) | 13 (12–17) |

The floor's p99 was 0.96 ms (0.89–0.97) on disk and 0.72 ms (0.50–0.77) on tmpfs. On disk, skewed's p99 is 1.9 times that, within the
target of 3; its p99.9 is 7.5 times, which **misses** the target of 6. At these light loads we poll, and use nearly as much CPU as Ceph or
more: on disk, 2,152 µs per write against its 2,666 in skewed, and 4,098 against 3,919 in database.

## The present code against `first-working`

Commit `f795a44` and `4e0c800` on a quiet 8-core virtual machine, with drives on tmpfs. Median (range) of three alternating runs of
2 s. To fit, the drives were cut to 1 GiB and the volumes to 96 MiB. At full size:

```sh
scripts/compare-peers --medium tmpfs --systems holdfast --baseline OLDER_HOLDFAST --seconds 2
```

| Per second | Now | `first-working` | Gain; worst round |
|---|--:|--:|--:|
| commit | 5,917 (5,277–6,678) | 3,378 (2,922–4,588) | 1.75×; 1.46× |
| fleet | 34,796 (27,332–39,724) | 33,210 (32,399–44,166) | 1.05×; **0.84×** |
| deep | 127,761 (127,311–134,886) | 130,989 (121,056–157,134) | **0.98×; 0.86×** |
| flood | 147,525 (146,430–199,857) | 127,721 (115,262–170,198) | 1.16×; 1.16× |
| read | 264,897 (253,113–267,478) | 205,819 (141,058–216,052) | 1.29×; 1.24× |
| stream, MiB | 1,393 (1,306–1,696) | 968 (964–1,013) | 1.44×; 1.35× |
| CPU µs per write in flood, client included | 40 (30–41) | 52 (38–58) | 1.30×; 1.25× |
| Commit p50 at 4,000 a second, µs | 235 (197–254) | 395 (327–407) | 1.68×; 1.39× |
| Its p99 | 535 (421–627) | 707 (543–787) | 1.32×; **0.87×** |

On disk we have only the two days' runs above.

## The open-loop targets

On eight cores unless stated. The floor was not measured in the same run: on that machine its p99 was 0.63 and 0.75 ms at other times.

| Target | Figure | |
|---|---|---|
| On disk, p99 within 3 times the floor's up to twice Ceph's fleet rate, about 20,000 a second | 1.4 ms at 5,000; 2.8 at 10,000; 5.1 at 20,000 | **missed** from 10,000 |
| p99.9 within 6 times the floor's p99 | 2.9 ms at 5,000; 21 ms in one short run at 18,000 | **missed** at the higher rate |
| 20,000 writes a second per core of gateway and servers | tmpfs: flood 33,300 (33,200–46,200), fleet 10,200 (8,400–11,200) | met in flood; **missed** when each write is a commit |
| The same on 32 cores, in the run against Ceph | tmpfs: flood 18,204 (18,182–19,163), fleet 5,590 (5,071–6,029); disk: 12,744 (12,290–15,021) and 3,638 (3,503–3,805) | **missed** |
| p99 of 4.5 ms with 2 ms flushes | 4.32 ms at 5,000; worst round 4.38 | met; 4.7 in one earlier round on 32 cores |
| A database does as well as uniform blocks | 1.7 to 2.1 times the p99 | **missed** |
| p99 at most doubles beside other work | [0.8 to 2.4 times](release-1-waits.md) | met on disk; **missed** beside small writes on tmpfs |
| Idle, under 2% of a core | At most 1.4%, at `1f2da3d` | met then |

At light loads [polling](polling.md) keeps several cores busy. `--poll 0s` on servers and gateways turns it off.

## Why the targets are missed

The journal has the profiles, and what was tried.

- **The disk's requests.** Six drives share one disk, and a commit costs each copy two writes and a barrier where the floor has one
  write. That queue is what raises p99 with load. See [placement](store-placement.md) and
  [barriers](barriers-on-the-callers-core.md).
- **Fleet** is bound by the gateway's lanes, which wake the client twice for each commit.
- **Deep** is bound by fio, which made only 109,000 writes a second against a server that stores nothing.
- **Flood** has no single cause: of a shard's time, writing to tmpfs is 20%, TCP 20% and the store 17%.
- **Stream** on tmpfs is bound by its one lane, nearly all of it in the kernel. [What a write costs](cost-of-a-write.md) covers these four.
- **A database** [waits for its own log](database-commits.md).
