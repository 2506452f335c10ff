# A purge for room took more than it needed

Found by a separate model run that tested upgrades.

**How it showed.** An entry that release 1 had written was said to free nothing, although it freed 60 MiB. So a newer entry was purged with it.

**The cause.** Such blocks are all counted in layer 0, and the sweeper added up figures that were too low.

**The fix.** [The sweeper](idle-tenant-loses-its-trash.md) takes an entry to free all that its volume has on the drive, and looks again. For a volume of release 1, each snapshot's `freeable_bytes` allows for all of layer 0, and so is an upper bound again.

The new test found a second cause. While one manager's purge of a snapshot waited to be saved, another passed over that entry and took the next. It now waits.

**The cost.** Those figures are looser.

**The test** is `trash::an_entry_that_may_free_enough_is_purged_alone`. The finder's script said broken until the second cause was fixed, and then kept.
