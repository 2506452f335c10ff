# Status said to overwrite good data when a snapshot had lost a block

**How it showed.** By reading, while tracing the seed below. A block is lost in a snapshot's layer, and the volume has since written a newer one there. `status` said that reading there gives an error,
and to write there again from a backup. That would have put old data into a live database, and would not have ended the report.

**The cause.** A loss is reported by its volume and offset, whatever its layer.

**The fix.** For a volume with more than one layer, `status` now says to read there first, and to leave the data alone unless that gives an error. A copy could find out which block shows, but a guest
can write at any moment, so only a read is sure.

**Tests.** `nobody_is_told_to_overwrite_a_block_that_may_be_lost_only_in_a_snapshot` catches the planted bug `snapshots-loss-is-the-volumes`.

**The simulator** had the same fault in its judge of that advice. In a seed of `loss`, a block was lost on every drive, and the one beneath it had rotted on some. It took the advice to be about the lower one, and failed the run.
It now passes over a block only if the one above it is intact on no drive.

**The cost.** None. `status` does not say which snapshots read the block.
