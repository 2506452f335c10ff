# A deposed QEMU aborted when it redialled into a smaller volume

A testing model of the clients found it.

**How it showed.** A volume was deleted by force under a guest, and a smaller one was given its name. After the gateway's restart QEMU reconnected, and died
of a failed assertion at its second read beyond the new size. It should have got `EIO` (promise O2).

**The cause.** The handshake told every client the size of the volume that has the name now. Only afterwards did the lane decide that the client gets nothing but errors.

**The fix.** The handshake asks first. A local client that is about to be shut out is told the size that already stood in for a volume that has left, 4 EiB. That
covers bare names too, which libvirt uses. So is a client over TCP whose name means another volume.

**Tests.** `a_client_of_a_deleted_volume_is_not_told_the_size_of_a_smaller_namesake` catches the planted bug `deposed-client-told-a-smaller-size`.

**The cost.** A tool that is shut out shows that size before it shows its first error. A local handshake by a bare name looks through the host's notes once more.

**What is left.** Over TCP a bare name says nothing of the client's past once the gateway's shared memory is lost, or if its certificate holds both volumes. Such a
client is told the true size. That is one more reason to give full names there.

**The review.** A second testing model tried six variants with a smaller namesake, and the fix held in all. It also showed that what is left is real. With a bare name over plain TCP, QEMU aborted in 2 runs of 2 after the
shared memory had been lost. `known_bug_a_bare_name_over_plain_tcp_meets_a_smaller_namesake` shows the size that it is told.
