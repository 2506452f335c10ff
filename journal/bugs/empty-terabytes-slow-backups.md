# Empty terabytes slowed every backup and export

Found by a separate model run that tried other systems' bug reports.

**How it showed.** A backup of 8 TiB that held 1 MiB took 15 s, and an export 39 s.

**The cause.** Each request for block status looked up 32 objects, and then forgot what the groups had said lay beyond its end. A backup made 8,192 such requests, of over a millisecond each.
An export is mapped by `qemu-img`, once to copy it and again to compare.

**The fix.** A snapshot cannot change, so its gateway keeps the last 16 empty stretches that reached past a request's end, and answers from them (`gateway/src/stream/requests/voids.rs`).
A stretch answers only the question that found it, and every new grant drops them all. A backup also asks about 4 GiB at a time, and not one.

Larger or parallel requests alone would have left the gateway as it was. But they save a backup only a fixed factor, and we do not choose `qemu-img`'s.

| Seconds, before → after | Backup | Empty increment | Export to qcow2 |
|---|---|---|---|
| 16 GiB, with 1 MiB | 0.47 → 0.38 | 0.70 → 0.62 | 0.39 → 0.23 |
| 8 TiB, with 1 MiB | 14.7 → 0.61 | 14.0 → 0.61 | 38.8 → 0.79 |
| 3,000 GiB, with 40 MiB at random places | 6.1 → 0.71 | 6.3 → 0.65 | 24.7 → 2.5 |

These are medians of three alternating runs of `backup create` and `volume export`, on a local cluster in memory that had five cores of a busy machine. The worst export of 8 TiB took 46 s before, and 1.5 after.
The two changes were not timed apart, but exports gain only from the first.

**What is left.** A volume that can be written is asked about anew, so an export of one, and not of its snapshot, still costs by its size.

**Tests.** `a_thin_export_asks_once_about_an_empty_stretch_however_many_requests_it_spans`, and the three after it, which check that no data is passed over.
