# A guest that had once arrived at an early destination got EIO after its next migration

Promise O4. A testing model of the clients found it. It came with [the fix for a destination that starts before its source](destination-starts-before-its-source.md#the-fix-for-a-port-in-the-command-line).

**How it showed.** B was started before its source, with `-incoming tcp:`. The guest arrived and did not write. Later C was started, and the guest first wrote during its migration there. On C it got `EIO`.

**The cause.** A destination that has waited took the date of its first write, however late that came, because its guest might have passed through any other destination on the way. So B overtook C.

**The fix.** Whenever the date moves on, the gateway looks whether such a destination still waits. The first date at which it does not is the one that it takes when it writes. C cannot have opened the volume before that.

The date is not used until the write. Otherwise B could escape being overtaken by a destination that its guest had gone on to.

**Test.** `identity::a_destination_that_has_waited_does_not_overtake…` catches `arrival-not-dated`.

**The cost.** One look at the host's sockets for each change of the date, while a destination that started before its source still waits. If the gateway is in doubt, it takes the guest to have arrived. B is then like any destination that
started at that date, and [shares their bug](stale-source-outranks-its-destination.md#what-is-left).

## What is left

If B's gateway restarts after C has opened the volume, or hears nothing from the guest's arrival until then, it takes a later date, and C is refused as before. A note that kept the date would mend the restart alone. We left that out, so as not to
change the note's format further. `known_bug_a_destination_that_has_waited_overtakes_the_next_after_a_restart` shows it.
