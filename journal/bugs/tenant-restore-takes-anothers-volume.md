# The guide's restore of one project took another's volume

**Found.** A separate model run that tested the guides found it. A volume had moved from acme to rival. Restoring acme made it from rival's backup.

**Cause.** The guide picked names by any backup's project, and a restore takes the newest.

**Fix.** It picks by the newest.

**Test.** `the_guide_restores_only_the_projects_own_volumes` runs the guide's commands.

**Cost.** None.
