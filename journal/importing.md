# Importing from anything

**The problem.** `volume import` took only a file, so leaving Ceph needed scratch space for each image, and could bring no snapshots.

**Resuming.** Only the last of these was built, and nothing was timed.

| Option | Why not |
|---|---|
| `qemu-img convert` from the NBD URI | It writes every block again, so each carried snapshot would take a whole image's space. |
| Record the offset reached | Neither NBD nor a pipe says whether the source is still the same, and a repeat with another would join two images in silence. |
| Compare with the volume, and write what differs | Chosen. It has no state, and serves later images too. It costs a second read of the source. |

**Keeping guests out of a volume that is being overwritten.** Renaming it, as for a new one, would free its name, hide it from its platform, and let
the next import purge it as a leftover. A named attachment already keeps everyone out until it is released, and outlives the command. So the managers
needed no change. Each try has its own name and takes the volume by force from the last, which leaves no moment between them.

**Sizes.** A pipe that breaks looks like one that has ended, so `--size` is required. Growing the volume to fit was dropped: a mistyped size or
a wrong image would be permanent.

**A wrong guess.** The copy first asked to be `~alone`, as an export does. A gateway counts a named attachment as in use, and refused the import's own connection.

**Typed input.** Of 35 forms of the command, one was misread in silence: a qcow2 file in a pipe, with its own length as `--size`. A stream that begins as a
packed image does is now refused without `--format raw`. Its contents still never choose how it is read.

**Tried for real.** An image with three snapshots, a discard and a growth was carried from Ceph 16.2 by the guide's commands, and a like volume from a cluster of
79b26d2. Every snapshot and the head compared equal. The four imports wrote 32 MiB, 12 KiB, 3 MiB and 1 MiB. `virsh blockcopy` moved an idle QEMU from Ceph.
The guide first said that a pivot leaves the saved definition alone, but libvirt 9.0 changed it too.

## Attacked by a separate model run

It stopped a command after each of its messages in turn, with `strace`, and ran a rival meanwhile.

| Found | Cause | Now |
|---|---|---|
| An import or a restore reported success for a mixture of two images, at 16 of 60 stops | A streamed import adopted any unfinished volume of its size, though another command could still name it | It always holds the volume by name, and adopts only what a try holds |
| An overwrite deposed a guest, at 1 of 8 stops | Its force was dated after its check | It is dated before |
| An overwrite took over a guest's own attachment, at 1 of 8 | Any wait for an attachment returned whichever was then on that gateway | The wait fails if that is another guest's |
| An overwrite replaced a protected volume | No check | Refused |

These held: holes over a clone's parent, and ten ways to open or change a half-overwritten volume. An encrypted import of an odd size read back the same.
