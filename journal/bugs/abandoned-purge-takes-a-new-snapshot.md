# An interrupted purge took later writes and snapshots

Found by a separate model run that tested the commands.

**How it showed.** `volume delete --purge` hung in the network, and was interrupted. The volume was used again. The request then arrived, and purged it.

**The cause.** The client sent `holdfast-seen` with no purge, and with no snapshot's delete. A rollback or a rename of a detached volume named a revision from after its look.

**The fix.** All go through `Client::change`, with the revision from before the command's first look. [The managers' half](late-delete-erases-later-writes.md) judges them.

**The cost.** One more request for a snapshot's delete. Not measured.

**The test** is `trash::every_command_that_destroys_names_the_revision_that_it_saw`.
