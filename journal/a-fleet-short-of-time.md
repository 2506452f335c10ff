# A fleet that is short of processor time

Unless a figure says otherwise, it is one run on a busy machine, with `scripts/bench-operations`.

## A site's return

360 drives that returned on two cores served after 55 s, and on four after 14. The logs showed no proposal for two seconds, and then hundreds a second: every drive's patience had ended.
Each dropped copy needs a witness, a catch-up and up to three more epochs, so the drops fed themselves.

Patience now grows with the peers' delays. Two cores then took 25 and 10 s, and four took 6.1 and 4.6. The second run made about 40 drops and takeovers, where the old code made about 3,900.

**A mistake.** At first the longer patience always ran to its end. `holdfast-lab fleet` then failed at its second rack, whose last 21 changes came seconds after the rest. Its heartbeat is ten times the usual one, so the first rack's drives could stay
patient for 144 s. We take that for the cause, though we did not keep the logs. The extra patience now ends when all of a drive's groups have an epoch. The figures above are from before that.

## A rack's failover

Two things wasted etcd's time. Each swap had three guards, of which two were the same in the whole transaction. And a transaction that had queued for 60 ms was sent again, up to seven times, just when the queue was longest.
Shared guards are now checked once, and nothing is repeated while earlier writes are being answered. **We have not measured what either gains.** The simulator still assumes 50 µs for a swap, so its figure is as it was.

We did not put many groups in one swap. That would lower the simulated figure, which counts swaps, and spare a real etcd no write.

## A reload with 2,000 volumes

It stalled guests for 4.1 s. A profile by half seconds showed three parts.

| Seconds | What | Done |
|--:|---|---|
| 1.5 | 32,000 streams open, each with a fence on three drives. Their timers rang all the while, and repeated the requests. | A new stream is late only once its turn in line has passed. |
| 1 | The gateway reads each client's command line, and ours held 2,000 URIs. | The benchmark gives one. |
| 1.5 | The backlog, in memory that is touched for the first time. | Nothing. |

On ten quiet cores it then took 2.0 and 2.3 s. We did not time the two changes apart. To stall nobody, the old process would have to hand its volumes over a few at a time while both run. A lane has one start, so that needs another protocol.

## Fifty snapshots a second

With 500 volumes on one gateway and 6,667 commits a second, 49.5 were taken each second. Commit p99 went from 2 to 11 ms to 22 and 33 ms. The cluster, its load and fifty commands a second shared twelve quiet cores, so that is an upper bound.
The script now gives the control plane its own cores, and the gateway 133 volumes. One cost is certain: a lane reports all its volumes whenever one has news.

## A rebuild beside commits

Three drives took in 5,242 MiB in 13.8 s beside 6,667 commits a second, on ten quiet cores. That is 126 MiB/s each, where the fleet needs 55. Commit p99 rose from 1.4 to 32 ms.

## The fullest drive

New volumes go to the emptiest groups. At full size a group has only four volumes, so groups differ by a quarter, and the unluckiest drive had 1.065 of the mean. Commit 13c9dfc9 passed over groups while one of their drives was 2% above it.
Those gather at the head of the line, and every creation then walked past thousands. Placing 40,000 volumes had not finished after seven minutes, so we took it out without learning what it gains. It needs an index that leaves such groups out.

## A thousand servers

Every batch of a hundred new groups looks at all the others, so founding is quadratic. With 12,000 drives, the simulator had not finished it after fifteen minutes of processor time.

## One tiny group

A copy reports its blocks only after a checkpoint. A group that had been moved for its data therefore seemed empty, and was moved back as a free way to even out groups.
A manager now remembers for ten minutes what a moving copy held. Counting the journal's blocks in the store would be exact, but would add work to every write.
