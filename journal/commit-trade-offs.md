# Four choices on the commit path, built both ways

| Chosen | Not taken | Built in |
|---|---|---|
| Write-back by default | Write-through by default | Both ship: `volume create --cache` |
| Barriers as soon as a drive is idle | Barriers when a flush asks | `f480fa1` |
| Wait for every counted copy | Count the fastest two | `f480fa1`, and `b2cd47b` for the model |
| Payloads written once, to free blocks | Up to 8 KiB in the journal, moved later | `4726041` |

`21ec2f0` removed them. `112ace7` added the measurement; check it out and run, for example:

```sh
HOLDFAST_TRIAL=fastest-two HOLDFAST_COMMITS=2ms,1,4,write-back holdfast simulate --profile stall --seed 1
```

## In virtual time

The first comparison ran the shipped cores in the simulator, with no model of CPU or bandwidth. 64 guests commit 5,000 times a second at random, on six drives, for 2 s. A
commit is one 4 KiB write, or four in turn, and then a flush. One write of 20 KiB gave much the same as one of 4 KiB. The
figures are with the fix `cac826b` (see the end) applied to that commit.

| p50 / p99, ms | Flush of 1-12 µs: one write | four | 2 ms: one write | four | 0.5-4 ms: one write | four |
|---|--:|--:|--:|--:|--:|--:|
| **As shipped** | 0.107 / 0.154 | 0.34 / 0.41 | 3.4 / 4.06 | 3.8 / 4.29 | 4.9 / 7.3 | 5.5 / 7.6 |
| Write-through | 0.111 / 0.158 | 0.48 / 0.59 | 3.6 / 4.06 | 14.9 / 16.1 * | 4.9 / 7.4 | 20.6 / 25.5 * |
| Barriers on demand | 0.144 / 0.196 | 0.39 / 0.47 | 3.6 / 4.06 | 3.9 / 4.29 | 4.9 / 7.3 | 5.6 / 7.6 |
| Fastest two | 0.093 / 0.132 | 0.28 / 0.36 | 3.1 / 3.96 | 3.6 / 4.18 | 3.7 / 5.9 | 4.3 / 6.3 |
| Payloads in the journal | 0.102 / 0.146 | 0.33 / 0.41 | 3.6 / 4.06 | 3.7 / 4.28 | 4.9 / 7.3 | 5.6 / 7.6 |

\* The guests could not keep up, and made only 80% and 60% of the commits.

## As real processes

The same commit and fix, as `HOLDFAST_TRIAL=NAME holdfast local up --drive-size 512M` on a quiet 8-core virtual machine, with 16
volumes of 32 MiB. Each figure is the median of three alternating runs. The first two in a cell are p99 in ms of `holdfast bench`
at 3,000 commits a second, skewed and database. The last two are one fio writer's commits a second, of one write and of four.

| | Disk | 2 ms flushes | 0.5-4 ms flushes |
|---|--:|--:|--:|
| **As shipped** | 1.6, 2.2; 2,231, 896 | 5.2, 11.1; 381, 198 | 8.0, 14.4; 255, 141 |
| Write-through | 2.3, 2.4; 1,908, **533** | 5.6, 10.9; 367, **92** | 8.2, 14.6; 249, **61** |
| Barriers on demand | 1.8, 2.9; **1,715, 669** | 5.3, 10.8; **329, 167** | 8.3, 14.6; **229, 120** |
| Fastest two | 1.4, 2.0; 2,444, 983 | 4.5, 9.2; 387, 213 | 6.7, 12.0; 320, 172 |
| Payloads in the journal | 2.0, **3.5**; 2,074, 802 | 5.9, **15.5**; 380, 192 | 8.4, **17.2**; 252, 137 |

Bold marks a clear loss. The disk's figures moved by up to a third between runs, and those of the varying drive by a few percent.
**No choice changes**, but two beliefs do. Payloads in the journal, which looked harmless, raise a database's p99 by 19 to 58%. And
barriers on demand lose even for a lone tenant on slow drives, which we had thought their best case.

## Write-back stays the default

For one write and a flush the two are the same, because barriers are eager. For several writes in turn, write-through pays
for flushes at every one, and is nearly four times slower on slow drives. Write-back costs the retention machinery, and
write-through remains for whoever would rather not depend on it.

## Barriers stay eager

Asking costs a further round trip: 42 µs, or 27% of p99, on fast drives. We expected it to win on slow drives, where an eager
barrier can be in the way of the one that matters. It did not, because with many tenants the drives flush back to back either
way (0.6 barriers for each commit in both). It does save barriers on fast drives, 6.3 against 10.9 for a commit of four
writes, but there they are nearly free.

## Every counted copy is waited for

The fastest two would take 14% off p99 on fast drives, 3% when flushes are steady and 19% when they vary; real processes gained 9 to 17%. It is the only
variant that was faster everywhere. But a copy could then lack a saved write without having restarted, and peering lets
such a copy vote alone. The model checker loses a saved write in twelve steps, with no crash at all: two copies flush it,
and the third takes over and syncs one of them back.

**The simulator passed 3,000 seeds with this unsafe design**, which says something about what seeds can show
(it now [catches it at once](auditing-claims.md)). Making it safe
would mean giving up the lone vote, and a saved write would still rest on two drives, not three. We keep the margin. A copy
that is slow for long is dropped anyway.

## Payloads are written once

One drive write instead of two gains 5% on fast drives in virtual time, and nothing on slow ones. The cost is in blocks written, which
`holdfast drive bench /dev/shm --size 512M --depth 1,16 --rate 1670` counts on the real store (the machine was too busy for
its times to mean anything):

| Blocks written / requests, for each guest block | Depth 1 | Depth 16 | 1,670 a second |
|---|--:|--:|--:|
| Written once | 4.2 / 2.11 | 2.9 / 0.35 | 5.1 / 1.57 |
| In the journal | 6.2 / 1.65 | 5.3 / 0.60 | 5.9 / 1.26 |

Our journal repeats each block's contents in the next, so a payload there costs two blocks, and the ring fills sooner, which
brings more checkpoints. A format made for payloads would cost about one block less than this trial did.

Under 400 simulator seeds, barriers on demand broke nothing. Payloads in the journal failed one: a flush passed because an
answered read had cleared the doubt about a stuck write. That fault was the gateway's, and `aab7a14` addresses it.

## What the comparison turned up

With 2 ms flushes, p99 should be two flushes. For commits of 20 KiB, or of four writes, it was 5.4 ms. A trace showed why. A
small batch gathers until the running barrier ends, and is then written. If a checkpoint had asked for a barrier, that one
started in the same instant, just too early to cover the batch; and a checkpoint asks twice. Now a requested barrier waits
for a batch that is landing. p99 fell to 4.06 and 4.29 ms.
