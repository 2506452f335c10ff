# vhost-user-blk, and where unanswered requests are recorded

## The problem

Over NBD each request crosses QEMU and a socket. vhost-user-blk lets the gateway read the guest's ring itself, but it moves three of
QEMU's jobs to us: resending after a restart, flushing before a migration, and distrusting the guest.

## Whose threads

`vhost-user-backend`, the usual framework, gives each device threads of its own, which would put a hop on either side of every request.
The `vhost` crate's message handler waits for the rest of a message, cannot put off a reply, and cannot announce growth. On a lane that
serves many guests each of those rules it out. So we frame the messages ourselves, and use the crates for their layouts, for the ring's
indices and for checked access to memory. Our test client speaks through the `vhost` crate, so the framing is checked by code that is not ours.

## Unanswered requests

After a crash QEMU tells the next gateway only how many requests were answered. That is enough if they were answered in order, but then a
write would wait behind an earlier flush, and a read behind both.

| Tried | |
|---|---|
| The protocol's in-flight region, a file that QEMU keeps for the next gateway | Worked for restarts: 96 cuts of a long run were clean before we replaced it. But QEMU 10.0 does not migrate that file. |
| The same, and answers in order while a migration is under way | Covers a gateway that dies during a migration, but not one that died before. |
| Markers in the used ring | Chosen. |

**We built the first two, and then saw the hole.** An operator whose gateway is down may well migrate its guests away, and QEMU allows it.
With requests 0 and 1 unanswered and 2 answered, a gateway without the region took up 1 and 2. So one request would hang, and another would be
carried out again from buffers that the guest may have reused.

Only the guest's memory goes everywhere that the guest does. The used ring has one entry that the guest does not read yet for each unanswered
request, so those entries can hold the list. It needs writing only when an answer is out of turn, and then one store does it. A kill in the
middle of an answer would still lose a head, so the head is first noted in the index at which the guest should kick. Any value is legal there,
and one that far ahead turns kicks off, which we want after an answer anyway. This replaced both earlier mechanisms, and is less code.

A test gives 70,000 answers in random order, kills about one in twenty at a random one of its four stores, and gives the successor nothing but
the memory. Once, outside the suite, we also ran a real guest with four verifying writers on two queues through 20 restarts of its gateway and 18
migrations between two QEMUs on one host: six plain, six with the gateway killed first, and six with it killed up to 0.3 s in. No writer saw an
error or a wrong byte.

## The write cache

virtio lets a guest turn the cache off, after which Linux sends no flushes. QEMU passes that on once, to the gateway of the moment, and not
again after a reconnection. The next gateway would cache that guest's writes and never be asked to save them. We could have kept the
setting beside the retained writes, but it would not migrate. So the switch is not offered. Whether the driver can flush at all is repeated on
every connection, and if it cannot, each write is made durable.

## Smaller choices

- **A stop flushes.** Over NBD, QEMU flushes before a guest leaves. Here it does not, and the guest would outlive the memory that retains its writes.
- **A write that finds no space waits.** Over NBD we have QEMU pause the guest. Here the only other answer is `EIO`, and a read-only file system.
- **SIGBUS is caught, rather than sealed memory required.** QEMU seals a memfd by default, but a file on hugetlbfs or tmpfs cannot be sealed.
- **A starting gateway does not listen early**, as it does for NBD. QEMU redials by itself, and would hold its main lock until we replied.

## PostgreSQL through power cuts

This is [the test of real guests](real-guests.md), with two processors and so two queues.

```
kinds=storage,everything,storage,everything,gateway,server
for seed in 1 2 3 4 5; do holdfast guests --vhost-user --seed $seed --cuts 30 --kinds $kinds & done; wait
```

At ba40125, with QEMU 10.0.2, Linux 6.1, PostgreSQL 15 and simulated drives, on 32 cores that were very busy with other work.

| Seed | 1 | 2 | 3 | 4 | 5 | All |
|---|--:|--:|--:|--:|--:|--:|
| Cuts of all storage, the guest surviving | 10 | 10 | 10 | 10 | 10 | 50 |
| Cuts of everything | 10 | 10 | 10 | 10 | 10 | 50 |
| Cuts of one server | 5 | 5 | 5 | 5 | 5 | 25 |
| Kills of the gateway | 5 | 5 | 5 | 5 | 5 | 25 |
| Confirmed transactions | 4,657 | 4,121 | 4,010 | 4,187 | 4,417 | 21,392 |

None was lost, no guest saw an error, and `e2fsck -fn` and `pg_amcheck` were clean all 150 times. With the planted bug
`vhost-flush-dropped`, the suite's test fails: in one run, at its first cut, where a client had been told of 19 transactions and the
database had 17.

## Speed

`scripts/bench-frontends --rounds 3` at `6ce5b28`, on a quiet 32-core virtual machine with drives on tmpfs. Times are medians in µs.
A ratio is vhost-user's over NBD's: the median, and range, of the three rounds' own ratios. Each run lasts 2 s.

| Load | | NBD | vhost-user | Ratio |
|---|---|--:|--:|--:|
| One volume, 1,000 commits/s | Commit p50 | 467 | 415 | 0.89 (0.89–0.95) |
| | Commit p99 | 1,031 | 863 | 0.83 (0.74–0.89) |
| | Gateway's CPU per write | 290 | 251 | 0.90 (0.86–0.96) |
| | Client's CPU per write | 95 | 77 | 0.81 (0.79–0.85) |
| 16 volumes, skewed, 20,000/s | Commit p50 | 277 | 257 | 0.83 (0.80–0.94) |
| | Commit p99 | 655 | 587 | 0.90 (0.82–**2.49**) |
| | Gateway's CPU per write | 194 | 193 | 1.00 (0.99–1.00) |
| | Client's CPU per write | 54 | 45 | 0.80 (0.80–0.84) |
| 16 volumes, database, 5,000/s | Commit p50 | 353 | 297 | 0.87 (0.84–0.91) |
| | Commit p99 | 1,183 | 1,479 | **1.39** (1.16–1.99) |
| | Gateway's CPU per write | 423 | 397 | 0.95 (0.94–0.97) |
| | Client's CPU per write | 82 | 67 | 0.81 (0.80–0.83) |

The median commit is 11 to 17% shorter, and the client uses a fifth less CPU. **The database's p99 was worse in all three rounds**; the
next section looks into that. The gateway's CPU includes its polling. A real guest's NBD requests also cross QEMU, which the benchmark's do not;
that saving is unmeasured.

Our first measurement, five rounds at `ba40125`, was on crowded cores (load average 70 to 81), where polling turns itself off. We expected a
clear gain, and it showed none in p50 (ratios of 1.02, 0.90 and 0.99) and a clear one only in the database's p99 (0.78). A lane that sleeps must
be woken, by an event descriptor just as by a socket, and a profile of the gateway was led by scheduling and by sends, with either kind of client.

### The database's p99, again

We could not make it happen again. With `e33b3c0` on 8 cores and tmpfs, six pairs of 2 s runs gave ratios from 0.09 to 1.08. One pair on 32 cores, at a
later commit, gave 1.05. Longer runs on disk are in [Release 1's figures](release-1-speed.md#beside-the-floor).

We did find one cost that only vhost-user has, and that falls mostly in a short run. The gateway takes a page fault the first time that it touches
each page of a guest's memory, and a checkpoint's deep queue touches many new pages at once. In the second and third seconds of a run the gateway took
about 500 faults a second, against under 40 over NBD. Five seconds later it took about 200. That may be what the runs of 2 s saw, but we have not shown it.

## What we got wrong in the tests

Two tests let drives lag 400 ms and then cut the power, to show that a stop, or a guest that cannot flush, leaves nothing unsaved. On a busy
machine each was seen to pass with its planted bug, we think because the command that cuts the power took longer than that to start. They now
freeze every process first.
