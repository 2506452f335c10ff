# A deleted snapshot's URI read the next snapshot of that name

A testing model of the clients found it.

**How it showed.** A backup kept the URI of `db@nightly`, and connected again after that snapshot had been deleted and taken anew. It read the new
one with no error. It did so even when `db` had become another tenant's volume. That broke promise S4.

**The cause.** For a client on the gateway's host, an export's full name was not checked. That was left to the guest's note, and a new process, or
one that has hung up, has none.

**The fix.** The last part of an export's full name was always 0. It now stands for the snapshot: it is made of the volume's id and the snapshot's highest layer.
A local client gets only errors unless that number is the export's own.

**What would not do.** Comparing the exports' ids is simpler. But each host's export has its own, so a guest that migrates with its
command line would lose its disk, and so would a reader whose snapshot is exported a second time.

**Tests.** `an_exports_full_name_opens_only_exports_of_its_own_snapshot` catches the planted bug `old-uri-opens-another-snapshot`.
`an_old_uri_reads_its_own_snapshot_or_nothing` tells the story with real processes.

**The cost.** A snapshot's URI is longer. One that ends in `.0` opens only the very export that it was printed for. A bare name still
means whichever snapshot has it when a new process connects.

## The review

A second testing model attacked the fix. Snapshots' URIs held across a second export, a restart, a second host, a flattening, a merge, a rollback and a rebuilt map.

**It found a hole.** A Linux guest had `db@nightly` by libvirt's XML. The snapshot was deleted and taken anew, and the guest rightly got `EIO`. Then it migrated, and read the new snapshot with no error, in 2 runs of 2.
The XML had the bare name, and a migration's destination is a new process.

**The fix.** `volume libvirt-xml` now prints a snapshot's full name. `a_domain_that_migrates_reads_its_own_snapshot_or_nothing` catches the planted bug `domain-names-any-snapshot`.

**The cost.** A domain means one snapshot, and its XML must be printed again to give it the next of that name. XML that was printed before this fix has the hole until it is printed again.

**What is left.** vhost-user carries no name, and had the same hole. [The mark that migrates with a guest's memory](migration-lifts-a-bar.md) has since closed it, with the exception that is described there:
a guest that is paused, or whose gateway is down, from before the deletion until it has left. Naming every export's socket after its snapshot's id would close that too. We did not try it, because it would rename every export.
