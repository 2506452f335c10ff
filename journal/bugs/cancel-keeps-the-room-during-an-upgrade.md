# Before `upgrade finish`, a cancelled flattening freed nothing

A separate model run that tested the core's fixes found it. The cancel succeeded, and other guests still got `ENOSPC`. The check of the parents was a state that release 2 cannot store, so the copies were kept instead.
Now that [each order to drop waits for its own verification](cancel-drops-copies-on-an-old-reading.md), such a cluster goes straight to the drop. A manager that still runs release 2 gives that order unverified, as it always did.
The test is `a_cancelled_flattening_gives_its_room_back_before_the_upgrade_is_finished`.
