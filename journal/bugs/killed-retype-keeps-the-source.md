# The guide lost the remedy for a retype that was killed

Promise U1. Found by a separate model run that tested [the fix for failed adoptions](failed-manage-purges-the-volume.md), which had caused it. No release has it.

**How it showed, and the cause.** That fix cut `holdfast volume release` from the guide, since deleting the new volume now tidies up. But a retype also attaches its source, which then stayed attached.

**The fix.** The guide has the step again. No code changed, so there is no test. The finder's control ran that step, and it freed the source.
