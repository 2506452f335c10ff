# An emulated guest misses an interrupt

**How we knew.** Three guests of the tests hung, and nobody could say why: [after a power cut](../real-guests.md#one-hang-that-we-could-not-repeat), [after a migration](../changed-tests.md#one-hang),
and before the first check in `libvirt_takes_a_guest_round_three_hosts_over_vhost_user…`. Two used NBD. No gateway had logged a request that waited.

**A wrong lead.** The third gateway's last line was "a client waits for the managers". But every new client logs that, and QEMU had got past it, since `virsh create` had returned.
We booted that guest 99 times, half of them while managers, etcd members or the gateway were stopped for up to 4 s. None hung.

**The cause is QEMU's.** A virtio driver writes the index at which it wants an interrupt, makes a memory barrier, and looks for answers once more. Linux's barrier is a locked addition.
If an emulated machine can have only one processor, QEMU translates that into a plain addition. But the disk runs on another thread or process. So each can miss the other's write:
the guest sleeps beside an answer, and is never interrupted again. All three guests had one processor. Our other vhost-user guests have two, and none of them has hung.

QEMU 10.0.2 with Debian 12's kernel, on a busy machine:

| | `-smp 1` | `-smp 1,maxcpus=2` |
|---|--:|--:|
| A process in the guest and one on the host each write a word, make that barrier and read the other's. Rounds in which neither saw the other, of 2,000,000 | 25,534 | 0 |
| Three threads read through a gateway, over vhost-user | 1 hang in 1.6 million reads | 0 in 1.0 million |
| They read from a minimal backend in C, which aims each second answer at the moment when the guest writes that index | 4 hangs in 48,000 tries | 0 in 646,000 |

In the hang with a gateway, the ring showed 23,900 requests offered and answered, and the guest halted, wanting an interrupt after 23,897. The minimal backend left the same picture.
That backend did not hang in 500,000 answers at random moments, so the window is a few nanoseconds. Slowing the guest's write, by fighting over its cache line, did not widen it.

The three old hangs left no rings to look at. So we have shown a cause that fits them all, and not that it was theirs.

**The fix.** Every emulated guest of the tests has room for a second processor. Under KVM the barrier is real, so Holdfast is unchanged, and the manual warns those who emulate.

**The next hang** will say more. A test that gives up on a guest, under libvirt too, prints QEMU's status and log, the processor's state, the four indexes of each disk's first ring, and the kernel's blocked tasks.
Every failed cluster test prints each gateway's counts for its volumes.

## A fourth hang, which was the test's

With [random pauses](../chance-failures.md), `a_guest_keeps_what_it_read_though_its_gateway_goes_late_in_a_migration` waited for a command's answer until we killed it. The volume had moved meanwhile.
The test slows a migration near the end of its first pass, and allows no downtime, so that it cannot end. But with a limit of 0, QEMU ends it as soon as that pass is over, and the guest then answered on the other machine.
By itself such a migration ended after 24 s. With a limit of 5 ms it was still going after 56 passes. All crawling migrations of that test now have this limit.

The full suite met the same hang once, with no pauses. It looked endless, because a guest's command may take 15 minutes, and the question to its stopped kernel took three more.
The harness now asks QEMU every 30 s whether the guest has migrated away, and fails at once if it has.
