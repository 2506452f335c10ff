# Planned restarts, and the package

## The problem

A rolling restart may stall no guest for more than 250 ms. Servers get there by [maintenance](moving-copies.md). A gateway's guests
have nowhere else to go. It restarts in about 30 ms, but QEMU redials once at once and, if that is refused, sleeps for a second.

## Options, on paper

| | |
|---|---|
| Start the new process before stopping the old | Two processes would share the retained writes, and a service manager knows one. |
| Let systemd keep the sockets | It works only under systemd, and sockets come and go with volumes. |
| Pass the guests' connections too | Half-read requests would have to cross between releases. |
| **Execute the new program in place, and pass only the listening sockets** | Chosen. The first redial waits in the backlog, and everything else is the restart that is tested already. |

The sockets cross as messages on standard input, which needs no `unsafe`. With their passing turned off (`reload-closes-sockets`), a
caller is refused. The stall was timed with our own client and not with QEMU.

## Figures

`holdfast stall --rate 5000 --tries 1 --failure rolling-restart` at `5eb394b`, once on each of six quiet 8-core virtual machines. The
longest wait of any request, in ms:

| Restarting | Drive files | Simulated drives |
|---|--:|--:|
| An etcd member or a manager | 7, 18, 9 | 31, 39, 24 |
| A server | 8, 10, 10 | 24, 28, 25 |
| The gateway | 26, 30, 31 | 27, 29, 30 |

Both sides of each restart were the same release, since there has been no other.

## Under load, the pauses join up

Under load a planned restart costs more than a killed server. In the simulator, with few groups and a light load, the longest waits were 20 ms for a rolling restart and
115 ms for a frozen server. Of 32 kills, five took over 30 ms; the worst, 47 ms, had an etcd that takes up to 17 ms.

With real processes on busy cores, a change of epoch took a group 5 to 15 ms, yet `volume slow` showed commits that waited 129 ms for failovers. We found two causes.

- Maintenance gives each of a rack's groups two new epochs as it begins, and two or three as it ends. They all come at once, at about 1.5 ms of the servers' time each.
- A flush needs all of its volume's streams to be open *at one instant*. So it also waits for pauses that began after it had arrived, and overlapping pauses add up.

2507d759 has a switch against each. One has managers excuse a single group of each shard in a round. The other lets each stream vouch for a flush once, at any time since its arrival. These are
the longest waits as maintenance began or ended, with 48 groups and 1,200 commits a second. Two clusters ran at a time, on four cores of a machine whose load was twice its cores. In the calm, the longest was about 25 ms.

| | Times | Median, ms | Range |
|---|--:|--:|--:|
| Neither | 30 | 162 | 84–475 |
| One group at a time | 12 | 146 | 52–287 |
| Vouching once | 14 | 164 | 67–336 |
| Both | 24 | 91 | 41–375 |

Neither gains by itself, and together they nearly halve the wait. **We kept neither.** The second changes when a flush succeeds, and nobody has checked it against
the fifth promise. The first alone only makes maintenance slower to begin. The target of 30 ms at 70% of saturation has not been timed on a quiet machine.

## The package

It never restarts anything, because restarts must go one rack at a time. The server's unit has the group `disk` and a closed device
policy, so it opens only the drives that are named, with no udev rule to get wrong.

Guides rot, so `scripts/check-package` boots five clean containers and runs the guides' own command blocks. It needs root and takes
some minutes, so it is not in `scripts/test`. It does not show that the device policy is enforced outside a container.

On a quiet machine at `69c9581d`, one run of `scripts/bench-tails --only faults` at 70,000 commits a second had these longest waits: 25 ms for a kill, 126 for a freeze, 14 and 34 for the returns, and 65 for a planned restart.
Only the last misses its budget, of 30 ms. `volume slow` listed one failover of 152 ms, which we did not explain.
