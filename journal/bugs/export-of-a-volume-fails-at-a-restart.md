# A volume's export failed when its gateway restarted, or was of release 2

**Found.** The first was what [an earlier fix](export-fails-at-a-reload.md) had left. A separate model run that tested upgrades found the second, and so did our check of release 2's backups.

**Causes.** A restarted gateway counted the command's own process as a user, and so refused it. And [the connection that keeps clients out](export-lets-go-between-its-steps.md) kept the readings out too at release 2, which admits one such client.

**Fix.** A gateway admits a copy that is the volume's only user. A writer may have come and gone, so the command begins a file again. For a pipe it reads again what it has sent, and compares digests.
A pipe needs one connection, and has only that. For a file, the command gives up its own if a second is refused.

To keep writers out across the restart would have needed a new version of the guests' notes, and a rule for when a dead copy stops counting.

**Tests.** `an_export_of_a_volume_outlasts_a_reload_too` and `a_piped_export_fails_if_what_it_has_sent_was_written_in_a_reload`. The second bug needs a build of release 2, and has no test in the suite.

**Cost.** A restart repeats the reading. An export whose gateway is gone for good takes `--timeout` to fail.
