# A deleted snapshot's URI read the next snapshot of that name

A tester of the clients found it.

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

**The cost.** A snapshot's URI is longer. One that ends in `.0` opens only the very export that it was printed for. A bare name, as in libvirt's XML, still
means whichever snapshot has it when a new process connects.
