# An export took a volume from its host

A separate model run that tested backups found this. The guest's socket was gone when it next started.

- **Cause.** The export connected to an offer, which takes an idle volume.
- **Fix.** It is refused, and advises that host or a snapshot.
- **Test.** `an_export_leaves_a_volume_on_its_host`.
- **Cost.** Such an export no longer runs.
