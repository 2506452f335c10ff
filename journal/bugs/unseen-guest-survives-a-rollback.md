# A guest that the gateway could not see went on after a rollback

Reproduction: `unseen-guest-survives-a-rollback`.

**How it showed.** The gateway ran in a pid namespace of its own. Its volume was detached by force and rolled back under an idle QEMU, which
reconnected, read zeros where it had saved data, and wrote.

**The cause.** Only a process that was seen to be QEMU kept its note when its attachment ended.

**The fix.** [Every program keeps it now](old-client-enters-new-volume.md). All the processes that a gateway cannot see share one id, which never
ends, so the note would bar them for ever. It is therefore turned into a bar at the next connection, and the log names that one file for the
operator to remove.

**What was left.** After such a gateway's restart, a tool that connected and hung up was taken for the idle guest that had yet to reconnect. That was
[mended later](late-redial-enters-the-next-volume.md).

**Tests.** `identity::no_program_goes_on_with_a_disk_that_was_taken_by_force` catches `only-qemu-is-evicted`.

**The cost.** With such a gateway, the restarted guest is barred too until the file is removed, as the documents already said.

**The original script.** It said kept in 2 runs of 2.
