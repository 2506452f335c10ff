# A store could splice an encrypted backup

**Found.** A separate model run that tested backups found it. Another project's parts were copied into an unfinished backup's folder. It verified, and restored that project's data.

**Cause.** An index did not name its backup. Resuming read only indexes, so it also took rotten data.

**Fix.** An index's span is XORed with its writer's random id, under the encryption. A part is resumed only if it is the backup's own, and all of it reads back.

**Test.** `a_backup_resumes_from_no_part_that_is_anothers_or_rotten`.

**Cost.** A resumed backup downloads what it had stored. Speed was not measured.
