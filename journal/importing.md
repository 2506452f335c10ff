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
