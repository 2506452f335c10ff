# The advice for a volume that Cinder calls busy did not work

Promise U1. Found by a separate model run that tested [the fix for a delete under a guest](delete-purges-under-a-running-guest.md), which had caused it. No release has it.

**How it showed, and the cause.** The log advised `holdfast volume detach`, which refuses a named attachment. Nobody had run the advice.

**The fix.** It advises `volume release` with the attachment's id, at no cost.

**Test.** `test_a_stopped_instances_volume_is_not_deleted` runs the command that the refusal gives.
