# A resumed backup had a hole, and verified

**Found.** A separate model run that tested the cluster under faults found it. The servers lost power for longer than `--timeout`. The repeated backup succeeded and verified, but restored up to 3.5 MiB of zeros, or older data. Each increment inherited that.

**Cause.** On a failed read, `batches` dropped the pieces that it had gathered, but did not end. The upload works eight parts ahead, so it read on, and gave the next part a span that began where the last stored one ended. The repeat found no gap.

**Fix.** Everything that works ahead goes through `parallel::and_then`, which takes nothing from a source after its first error, and gives nothing after its own. That covers restores, prunes and streams too. Only `batches` makes a span.

A hole looks like an unchanged range, so old backups cannot be checked without their snapshots. New backups are marked as they commit, and nothing builds on an unmarked one. Release 2's parts are never resumed. [The first try at that](new-backups-lock-release-2-out.md) raised the format.

**Test.** `a_read_that_fails_once_leaves_no_hole`, `each_read_of_the_source_fails_in_turn`, and `what_release_2_stored_is_pruned_but_neither_resumed_nor_built_on`.

**Cost.** One full backup of each volume. Speed was not measured.
