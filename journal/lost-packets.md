# Recovering from a lost packet

## The problem

At full size, a connection between two shards carries about three writes a second. TCP resends a lost packet at once only when a
later packet is acknowledged. Here nothing comes later, so it waits for its timer, which is at least 200 ms. One server that lost
2% of its packets took commit p99 from 0.8 ms to 187.

Linux 6.15 lets a program shorten that timer (`TCP_RTO_MIN_US`). Debian 12 ships 6.1.

## Options

| | Needs | |
|---|---|---|
| `TCP_RTO_MIN_US` | Linux 6.15 | The timer counts scheduler ticks, so 8 ms is the least on Debian. |
| The route metric `rto_min` | Root, on every machine | The same timer, on any kernel, for all traffic on that route. |
| A sockops BPF program | Privileges and a loader | The same timer again. It was [built later](#the-short-timer-on-debian-12). |
| `TCP_THIN_LINEAR_TIMEOUTS` | Nothing | It changes only the second and later timeouts. In one run, p99 was 57 ms against 59 without. |
| A probe of our own | Nothing | When the last thing sent is still unacknowledged after 3 ms, send a tiny message after it. The receiver's acknowledgement of that shows the gap, and the kernel resends at once. |
| QUIC | A new transport | Not built, since TCP came close enough. |

A probe needs to know that an acknowledgement is overdue, and Linux holds acknowledgements back for 40 ms in the hope that an answer
will carry them. So a receiver that has written nothing for 1 ms after a read tells the kernel to acknowledge now.

The cores could have done the probing, by pinging sooner. But they cannot tell a lost packet from a slow drive, and they do not time
every kind of message. The kernel knows exactly which bytes have arrived.

## Measured

`scripts/bench-loss 30 --rate 300 --shape database --volumes 8 --duration 45s` loses 0.3% of all packets, with TLS and 18 shards. Each
figure is the median of four 2-core virtual machines, which each ran the whole cluster and every row. They were noisy: look at the
first row. The kernel was 7.3, and "Debian 12" means only that the socket option was not used. The commit "Try the rival ways to
recover from a lost packet, each behind a switch" has all of these, and the next one removes the losers.

| | Commit p99, ms | p99.9, ms |
|---|--:|--:|
| No loss | 12 | 26 |
| No loss, with probes | 14 | 27 |
| Plain TCP | 53 | 106 |
| The 8 ms timer alone, by socket option | 20 | 35 |
| The 8 ms timer alone, by route | 21 | 50 |
| Probes alone: Debian 12 as installed | 20 | 89 |
| Two probes at a time | 29 | 154 |
| **Probes and the socket option: Linux 6.15 and later** | 15 | 36 |
| **Probes and the route metric: Debian 12 with one command** | 12 | 26 |

We ship probes, and use the socket option where there is one. With either short timer, the loss is hard to tell from the noise.

## What probes cannot do

We expected probes alone to be enough. They repair a single loss, but not the loss of the retransmission. `ss -ti` showed why: by then
the congestion window is one packet, so the kernel will not send our next probe, and the connection stands still for 200 ms. Sending
probes in pairs, to open the window, did not help. No unprivileged call that we know of gets past the window. So p99.9 under loss needs
the short timer.

A lost SYN is repeated only after a second, whatever the timer. So a dial starts a second attempt after 20 ms.

## What it costs

A quiet thread wakes once or twice more for each message. At this very light load, servers used 7 to 14% more CPU for each write. A
thread looks at its connections at most once a millisecond, so the share should fall with load; that was not measured.

## The short timer on Debian 12

At first we told operators to put `rto_min` on their routes. Nobody would have, and at 1,000 commits a second with 0.3% loss, p99.9 is 226 ms without it.
Changing a machine's routes for its operator would affect other programs, and giving the daemons the capabilities to load BPF would undo their sandbox.

Linux has long had the setting for each socket, but only BPF may change it. So `holdfast tune-tcp`, which the services run as root before they start, attaches
eighteen instructions to the service's cgroup. They act only when a process asks for that setting, which in effect adds the newer socket option. A loader library would
have been far larger than the program.

On Debian's 6.1.0-61 kernel in QEMU, an unprivileged socket's timeout went from 204 ms to 12. With the socket option refused on a newer kernel, p99.9 under loss was 16 ms
(`scripts/bench-limps run DIR --cases loss-everywhere --old-kernel tuned`). The units' `ExecStartPre` lines have not been run under systemd.
