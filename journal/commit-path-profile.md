# A first profile of the whole commit path

Three servers with two drives each on tmpfs, 16 small volumes (48 or 128 MiB), driven by fio through NBD with the
workloads of [the comparison](../scripts/README.md). The 32-core virtual machine was **overloaded by other work**
nearly throughout (load average 30 to 95). Rates from it mean little; shares and counts are what to take away.

## Where the time goes

`perf record` on the three servers and the gateway:

- **A lone commit is wake-ups.** 41% of the samples were in `finish_task_switch` and `_raw_spin_unlock_irqrestore`, and
  no function of ours had more than 1%. At 590 commits/s, heartbeats included, each cost 10 sends, 10 receives, 16
  `epoll_wait`s, 2 `timerfd_settime`s, 6 writes and 3 barriers. Six sends is the least possible; followers report "held"
  and "durable" apart.
- **Deep queues are the kernel's copies.** In 1 MiB streaming, `pwrite` had 22% and sockets 30%. The transport's own
  copies had 8% and its frame checksums 6%; with 4 KiB writes, about 4% together. That bounds what a zero-copy codec
  could gain, so we did not build one then ([later we did](fewer-packets-and-requests.md)).
- **Idle**, a server used 1.0% of a core, the gateway 0.5% and a manager 0.4%.

## What we tried

Running variants one after another was useless: the same build gave 57,000 and 134,000 writes/s minutes apart. So we ran
four clusters **at the same time**, one for each build, which gives them the same noise. Each row includes those above it.
Three runs of 4 s; CPU is the servers' and the gateway's.

| | flood, 1,000 writes/s | µs of CPU per write | stream, MiB/s |
|---|--:|--:|--:|
| As first written | 48, 55, 56 | 54, 51, 55 | 486, 508, 511 |
| mimalloc | 46, 59, 57 | 53, 49, 55 | 459, 495, 505 |
| Write a connection as soon as 128 KiB is queued | 52, 64, 56 | 53, 48, 56 | 476, 525, 548 |
| Thin LTO, one codegen unit | 51, 58, 52 | 52, 48, 55 | 477, 518, 531 |

- **mimalloc: a wrong guess.** glibc's allocator had about 6% of the flood profile, yet replacing it gained nothing that we
  could see, and each process held tens of MB more. Dropped.
- **Early writes** were ahead of the row above in five runs of six, by 4 to 11%. Kept.
- **LTO** saved at most 3% of CPU and slows every build. Not now.

## Polling: a first trial

If wake-ups are the cost, a thread can avoid them by polling. In a trial, `Reactor::wait` polled for up to a limit before it
slept, but only while most of its recent waits had been shorter than that limit, so an idle thread never polls. We got one
round of 1 s runs on a half-idle machine, where the bare commit path (sockets and flushes only) made 3,051 commits/s:

| Limit | Lone commits/s | µs of CPU each | 64 committers, commits/s | µs of CPU each | Their write p99 |
|---|--:|--:|--:|--:|--:|
| None | 2,126 | 449 | 52,323 | 138 | 2.7 ms |
| 50 µs | 2,343 | 407 | 71,087 | 117 | 2.8 ms |
| 300 µs | 4,552 | 1,056 | 88,496 | 112 | 1.2 ms |

One second each was not evidence enough to spend a hypervisor's cores on. [polling.md](polling.md) has the repeats and the
decision.
