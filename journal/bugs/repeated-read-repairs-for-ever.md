# A read of a lost block was never answered

Found by seed 120 of the simulator's `disaster`, once a lane's requests shared [one funnel](../congestion-is-not-failure.md). Two of a group's drives were dead, and the third had bad sectors.

**The cause.** A read that meets a lost block waits for one attempt at a repair, and then gets its error. With drives that are gone or fail their reads, that attempt outlasted the gateway's patience, and the gateway opened a new stream.
A repeat that is sent at once joins the same attempt. But here two volumes' reads took turns, so each repeat came just after its attempt had ended, and began another. Both guests waited for ever.

**The fix.** For a few seconds the primary remembers what was tried for a read whose stream has ended. The next read of that extent counts it as tried, unless another repair is under way.
We did not try making the gateway more patient, since that would slow real failovers.

**The test** is `a_repeated_read_does_not_begin_again_the_repair_that_it_waited_for`, with the planted bug `repeated-read-repairs-for-ever`.

**The cost.** A different read of the same extent can get its error from an attempt that ended a few seconds before. Reads of sealed layers have no stream, and are not remembered.
A second model run read the fix, and found no wrong data. It adds that the read for an unaligned write inherits an attempt too, and that read errors which pass within those seconds can then reach the guest.

## An object that is always under repair

Seed 1373 of `disaster` at 529e93bd still left a read unanswered. We first took it for a gap in the fix above, but the stream was open throughout. There were two older causes.

- **A read waited until nothing in its object was under repair.** A scrub suspected the object's other lost blocks again during each attempt, so two sets of blocks took turns for ever. A read now waits only for the blocks that it met.
- **Each repeat of a pull was read again.** The drive with bad sectors needed longer for one read than the 45 ms between repeats. It fell seconds behind, so every attempt lasted until its patience ran out, and that drive was never heard.
  A source now ignores a repeat while it is reading for the same question.

The tests are `a_read_does_not_wait_for_the_repair_of_its_objects_other_blocks`, with the planted bug `read-waits-for-other-blocks`, and `a_pull_that_is_repeated_while_its_blocks_are_being_read_is_read_once`.

## A former witness kept its delta

That seed then failed a later check, "a surplus copy is never erased". So did seed 62 on a later build, where the first no longer showed it. Nothing was lost.

**The cause.** When a drive that had been silent answers, a copy asks again for all its lost blocks, and needs every drive until it has. One flag said so, and only having no suspect at all cleared it.
Each attempt at a repair takes the bad drive half a second, and the simulator's scrubs follow each other without a pause. So there was always a suspect, although every drive had long since been asked for each.
We first took that for a limit of endless scrubbing, and not for a bug.

**The fix.** The copy lists the blocks that it must ask for again, and each repair strikes its own off.

**The test** is `a_drive_that_has_been_asked_again_is_not_needed_although_repairs_never_end`. **The cost** is a second list, no longer than that of the suspects.
