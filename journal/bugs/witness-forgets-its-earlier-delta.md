# A witness that was named again forgot its earlier delta

**How it showed.** By reading, and then in a unit test and in the model. One witness is replaced by another, and is named again before either has widened its delta. Both counted copies
are then destroyed. The old copy and the two witnesses hold every saved write, but only `accept-loss` restarted the group.

**The cause.** A drive had [one record of its delta](both-copies-are-lost-before-the-delta.md). The new one replaced the old, and with it the only proof that the drive held the writes of its first term.

**The fix.** Before it takes a delta with a later base, a witness records the saved writes of its last one as a **stretch**. A successor takes stretches in turn, just as it takes
the deltas of earlier witnesses. A stretch goes once the drive's delta reaches back over it. A witness that already has four makes no further gap: the epoch waits while it fetches what it has missed.

**What would not do.** Any fixed number of records only puts the loss off, and always filling the gap would stall guests at each change of witness. Together they bound the metadata and forget nothing.

**Tests.** The model of witnesses holds when two take turns, and fails without `WitnessKeepsItsStretches` or `StretchEndsAtTheGap`. The planted bugs are `witness-forgets-its-stretch`,
`stretch-covers-the-gap` and `last-stretch-is-forgotten`.

A wider search of the model, too slow for the suite, failed on the model's own rule for erasing a standby. It took a witness's unsaved write as proof that the witness had served. The code
asks for a settled one.

**The cost.** Up to four rows of metadata on a witness. If one is named a sixth time without ever having widened its delta, guests wait for all that it has missed, or until it is replaced for being late.
The wire protocol and the copies' metadata changed.

**Its limit.** A lone survivor's delta has a fixed base, so it cannot fill a gap. Such a witness keeps eight stretches.

**The review** ran 30 seeds of a plot in which witnesses take 2 to 12 turns before both copies are lost. None failed.
