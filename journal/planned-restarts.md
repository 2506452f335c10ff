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

## The package

It never restarts anything, because restarts must go one rack at a time. The server's unit has the group `disk` and a closed device
policy, so it opens only the drives that are named, with no udev rule to get wrong.

Guides rot, so `scripts/check-package` boots five clean containers and runs the guides' own command blocks. It needs root and takes
some minutes, so it is not in `scripts/test`. It does not show that the device policy is enforced outside a container.
