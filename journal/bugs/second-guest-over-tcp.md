# A second guest shared the disk, over TCP or beside a container

Promise O5. The manual admitted it, and a separate model run that tested hosts showed it.

**How it showed.** Two guests booted with the same settings. Both wrote with no error, and the first read the second's data.

**The cause.** A gateway cannot know such a client again, so it took each for a redial.

**The fix.** Such a client passes for a redial only while no other is connected, and no virtual machine has the disk (`has_lookalike`). A local virtual machine is refused beside one.
A new TCP connection turns on keepalives each second for the old one, so that a dead one ends. A program with QEMU's options for disks counts as a QEMU, whatever its name.

**The cost.** Such a client has one connection, so its guest cannot migrate within one attachment. A proxy that keeps a dead client's connection open keeps its redial out.
A connection that has been probed ends after 30 seconds of silence. While the first guest is disconnected, a second can still pass for it.

**The test** is `a_second_guest_is_refused_though_one_of_the_two_cannot_be_known_again`. The planted bugs are `unseen-guests-share-a-disk` and `tcp-client-outlives-its-successor`.

Stories that migrate a guest within one host beside a container now end at the destination's refusal.
