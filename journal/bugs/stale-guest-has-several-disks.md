# A guest's stale memory was judged for each disk alone

Promises B2, B3, B4, G11, G12, O4 and O5. A separate model run found three bugs in [the fix for a lost dirty log](lost-dirty-log.md), with QEMU 10.0.2.

| How it showed | The cause, in QEMU's source and ours |
|---|---|
| After one reload during a migration, a guest ran on with 7,936 of 7,936 blocks stale, and saved them. | All vhost-user disks share one log, and `vhost_log_put` reads it only for the last, and only if that is still connected. The busy disk dropped its mark as it stopped. The reload had waited for just that, and cut off the idle disk. |
| A destination that was held as stale wrote 1,024 blocks from that memory to its other disk, and took that volume from the source. | QEMU had started the unmarked disk first, and a start passed for life. |
| A reload as a migration began aborted QEMU. | A socket that is closed with a request unread gives `ECONNRESET`. `tcp_chr_sync_read` takes only a plain end for a disconnection, and `vhost_log_global_start` aborts on any other failure. |

## The rule

The mark is the guest's: every disk that has the log bears it, until that disk stops. So the last to stop has it, and QEMU starts disks in the reverse order of their stops.

| Option | |
|---|---|
| Mark every ring when logging begins | Needs nothing shared. But a kill would hold an idle guest for nothing. |
| Have stopped disks keep their marks, and the last to stop clear them all | A disk also stops when the guest resets it or it is unplugged. Its ring's memory is then the guest's again, so the mark can be lost, and clearing it can damage anything. |
| Ask the other lanes to mark their rings, and wait | The first answer of a migration would wait for other threads, and so would each stop. |
| Mark the other disks' rings through our own mapping | Chosen. They are the same memory. The flags are changed by compare-and-swap, and a lock for each guest is taken only while it logs. |

Only the last was built. Disks are known to be one guest's by the log's inode. That is just the set that QEMU counts, it works in a container and for snapshots, and no tenant can claim another's. NBD disks have no part in the log.

The rule needed four details, each found by reading:

- A disk that is cut off before there is any mark may still be the last in QEMU's count. The others then keep their marks, unless it redials.
- An idle disk may never have seen its guest alive, and would take the mark for another QEMU's, and hold the source. So whoever marks it also writes its memo.
- A paused guest's marks go when the log is found empty, but taking one away sets a bit in the log. So the disks share one search.
- A reload that has stopped waiting must not let a migration begin. The count and the decision are now one step, after which the gateway hangs up instead.

## Beside the rule

**A destination waits for all its disks.** A source of release 3, or one with two gateways, marks only some. So the requests that came with the guest wait until QEMU reads the disk's size. We ask for that at the start, and QEMU does it from its main loop, which a held QEMU never reaches.
It works across gateways, and costs those requests one exchange with QEMU.

**A connection is shut down and drained** before it is closed.

**The last byte of a stop stays unread** until the stop has been answered. The mark must go before that answer, and a kill between the two lost the log unnoticed. Now that kill gives QEMU `ECONNRESET`, after which it counts the disk as connected, and reads the log.

## Tried with QEMU 10.0.2

Each was one run, with a Linux guest that had read 31 MiB.

| Fault | Release 3 | Now |
|---|---|---|
| A kill between two disks' stops | 7,936 blocks stale | The destination is held. |
| A kill, from a debugger, between the mark's going and the stop's answer | 7,936 blocks stale | All are right. |
| Both gateways are upgraded from release 3 under the guest, and the source's is reloaded again as it migrates | | All are right. |

**The cost.** A reload also waits for an idle guest's migration, and for a held QEMU, which would run if its connection ended. A kill during the stops now holds the destination even if the kill falls between two disks of an idle guest.

## What is left

- [Both gateways are away](stale-guest-runs-on.md#what-is-left), or the destination's is killed or stopped while it holds QEMU. The guest then runs until it redials, and can write its NBD disks meanwhile. That last was only read.
- The last disk to stop cannot bear the mark, and its back end is **killed** after the others have stopped and before it is asked to. That is so for an idle disk at a second gateway, a disk that the guest has lost, and another program's vhost-user device. `known_bug_a_last_disk_that_cannot_bear_the_mark...` shows the first two.
- A **kill** in the instant between QEMU's request to begin logging and our reading it still aborts QEMU. The kernel then closes the socket, and no code of ours runs. Of 26 kills that were aimed within 3 ms of the start, with eight disks, one did that.

| Against that abort | Why not |
|---|---|
| Answer that request before it is made | Only QEMU is known to make it next. Any other client would take the answer for another's. |
| Hang up at the start of every migration, since a redial's failures are handled | Each guest would wait a second, and have its memory sent twice. |
| Have another process hold the socket, and drain it | It would have to outlive the gateway, which its service manager kills with it. |

**Tests.** `tests/disks.rs` in the `vhost` crate, and with Linux `a_stale_guest_writes_nothing_to_its_other_disk`. The planted bugs are `vhost-marks-one-disk-alone`, `vhost-late-disk-unmarked`, `vhost-cut-off-disk-forgotten`, `vhost-idle-disk-disowns-its-mark`,
`vhost-reload-overlooks-an-idle-disk`, `vhost-reload-frees-a-stale-guest`, `vhost-first-start-passes-for-life`, `vhost-closes-with-a-request-unread` and `vhost-stop-is-read-whole`.

Release 4 has [later verdicts](../verdicts-on-the-known-losses.md) on some of what is left here.
