# A deleted volume's client entered the next volume of that name

Reproduction: `old-client-enters-new-volume`.

**How it showed.** A client that was not QEMU kept redialling while its volume was deleted by force, and another tenant's took the name. As
the gateway started, the client read and overwrote that tenant's data, and was barred a moment later.

**The cause.** There were two. The new volume's lane admitted it before the old volume's lane had looked at its retained writes. And a program that was
not QEMU was barred only for lost writes, so with none it would have been let in at any time.

**The fix.** A note that a process has a volume open now holds against every program, and any lane can read it. If the name has passed to
another volume, or the attachment was ended by force, the process is barred. A snapshot is known by its layers, so its reader may go on with a
later export of it, but not with another snapshot of that name. Besides, no lane admits anybody until all have started. That covers a client
which hung up with writes still retained, and it has no test of its own.

Looking for other ways in found three more, which are mended too. A guest that had migrated and had only read went on after a rollback. A
superseded guest got the volume by opening a second connection after a forced attach. And a client that hung up at its first error, before the
managers' news had come, counted as having left of its own accord.

**What failed.** At first the note also outlasted a detach that was not forced, and barred the process from later volumes of that name.
But a program that ends its job while the gateway is down looks exactly the same, and a tool that reuses a name would get errors although nobody had
forced anything. Such a program counts only until its connection ends, so a detach that the gateway agrees to forgets it.

**What was left.** That program, and any client over TCP, could still go on with another disk. [Full names](late-redial-enters-the-next-volume.md) mended both.

**Tests.** `identity::no_program_goes_on_with_a_disk_that_was_taken_by_force` catches `only-qemu-is-evicted`. See also
`a_guest_that_has_only_read_does_not_go_on_after_a_rollback`, `a_superseded_guest_gains_nothing_by_a_second_connection` and
`layers::a_reader_goes_on_with_another_export_only_of_the_same_snapshot`.

**The cost.** A long-lived tool that has a volume open when it is taken by force must be restarted before it can use that name. Two tests relied on
the opposite. One now reads from another process, and the campaign lets the gateway see its guest leave before a forced rollback. After a
gateway's restart, guests wait for its slowest lane.

**The original script.** It said kept in 2 runs of 2.
