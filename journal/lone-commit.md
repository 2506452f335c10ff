# One report, and the system calls of a lone commit

## The problem

On a drive that saves a write in microseconds, a lone commit cost nine messages and 75 system calls in the gateway and the three servers.
The aim was six and 30. [FUA](fua.md) took the calls to 46. This entry is about the rest. All figures are from the stand-in for a fast drive that
that entry describes, on an 8-core virtual machine, with TLS. `scripts/bench-lone-commit` does the counting.

## One report

Each follower reported a write as held, and then again as durable, and so did the primary. Three of the nine messages thus say something that
is out of date a moment later.

We could have delayed the first report by a timer, but setting a timer is a system call, as dear as the one that it would save. Instead each
drive keeps a running mean of how long it takes to save a write. While that is under a limit, a copy leaves the first report out. If the drive then
stalls, the next write or the shard's next tick sends it.

**We first set the limit at 100 µs (`a8d9fa6b`, changed in `2b928660`), and that was a loss.** The first report is not wasted: it lets the guest send its flush while the drives are
still working. With one report those two happen one after the other. A trial build changed the limit every second in a running cluster, so that noise fell
on all limits alike. The stand-in takes between 50 and 100 µs. These are medians of ten turns, and of five at the steady load.

| Limit | Messages | Lone commits a second | The same, not polling | p99 at 6,000 commits a second, µs | The same, not polling |
|---|--:|--:|--:|--:|--:|
| None: always two reports | 9.0 | 5,468 | 2,433 | 647 | 1,031 |
| **50 µs** | 8.5 | 5,476 | 2,653 | 667 | 963 |
| 100 µs | 6.0 | 5,100 | 2,220 | 603 | 1,111 |
| 200 µs | 6.0 | 5,023 | 2,204 | 507 | 1,143 |

Messages are those of the lone commit, with polling. On a drive of this speed one report makes a lone commit 7 to 9% slower, and we could see
no saving of CPU. At a steady load it helped the p99 with polling and hurt it without. So we ship 50 µs, which leaves this drive much as it was. Datacenter NVMe drives are
reported to take 15 to 40 µs, where there is less to overlap and the same three messages to save. **We had no such drive, so the gain there is not measured.**

## System calls

Of 46 calls, 8 reads, 8 writes and 3 submissions to drives are the work itself. We tried three ways to cut the rest, in a trial build with a
switch for each and the limit above at 100 µs. Medians and ranges are of three alternating runs of 4 s, on a noisy machine.

| | System calls | CPU, µs |
|---|--:|--:|
| None | 50 (45–50) | 838 (564–970) |
| Wake for a sweep by epoll's timeout | 43 (41–44) | 753 (606–836) |
| Take an interrupted wait for a drive's completion | 46 (41–49) | 642 (471–864) |
| **Both** | 38 (36–40) | 574 (483–644) |
| Both, and wait up to 100 µs for the drive in the call that submits to it | 33 (33–33) | 575 (562–627) |

- **The timeout.** Nearly every message asks for a [sweep for lost packets](lost-packets.md) a millisecond later, and each set a timer that then woke the thread
  for nothing. A timeout is part of the wait, and ends with it. It is rounded up to a millisecond, so only sweeps use it.
- **The interruption.** io_uring interrupts `epoll_wait` to post a completion, and we called it again only to be told so. We still do after a long
  wait, because that is also how a stopped process resumes.
- **Waiting in the submission was dropped.** It lowered the count but not the CPU, and it would stop a thread that serves other commits.

## Why 30 is missed

Nineteen calls do the work, and a thread that sleeps needs one more each time that it wakes, which is eleven times. That makes 30 before
the sweeps, which acknowledge packets and look for lost ones with three or four calls more. We could turn them off until a packet has been lost, but on
a real network some always are, so only a benchmark would gain. Going well below 30 needs sockets in the io_uring, so that one call both waits and reads.
