# An export took a snapshot from a guest

A separate model run that tested clients found this. A QEMU was given a snapshot while `volume export` read it. After a reload of the gateway, the command ended the export, and the QEMU got errors.

- **Cause.** The command took "no client now" for "nobody wants it".
- **Fix.** The managers record that a second request was given the export. `volume export` and `backup create` then leave it.
- **Test.** `a_snapshot_that_is_asked_for_during_its_export_stays_readable`.
- **Cost.** A field of release 3, so it needs `upgrade finish`. Two copies at once, or a request that is sent twice, leave the export until `volume detach`.

**What is left.** Of two backups of one snapshot that begin together, one sometimes fails because the other has ended their export. A repeat works.
We guessed that its request came after the other's last look, and had the export ended as of that look. It failed as often, so that was undone, and the cause is not known.
