# A schedule built on rot for ever

**Found.** A separate model run that tested backups saw `status` stay healthy while every backup was damaged. The first fix found only files that were missing or cut.

**Cause.** Nothing that runs unattended read a full backup's large parts again. A prune passes over them, since damage there leaves no sound backup to lose.

**Fix.** Before `backup run` records a backup, it reads that period's share of the chain, and makes a full backup if it meets damage. A store that cannot give a file, as when that has been archived, fails the run, so `status` names the volume.

| For a daily backup of 100 GiB | Read each day | Rot is found within |
|---|--:|---|
| Read nothing | 0 | Never |
| **A week's round** | 14 GiB | Eight days |
| Read it all | 100 GiB | A day |

No choice closes the gap, since a file can rot just after it was read. Those figures are arithmetic.

**Test.** `a_schedule_finds_rot_in_a_large_part_of_a_full_backup` and `a_weeks_scrubs_read_every_part_once`.

**Cost.** Those reads, which a provider may charge for. Time was not measured.
