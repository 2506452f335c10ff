# An overwrite that wrote nothing kept the volume

This was a known issue. After a refused pipe, the intact volume could not be attached.

- **Cause.** Every failure kept the hold.
- **Fix.** If it sent no write, and the volume was whole in the generation before its own, it [finishes](../unfinished-volumes.md) the volume as it is.
- **Test.** `an_overwrite_that_has_written_nothing_leaves_the_volume_as_it_was`.
- **Cost.** None.
