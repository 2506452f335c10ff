# Compaction made a wrong read last

A separate model run that tested the store saw it by reading, and `compaction_does_not_make_a_wrong_read_last` then showed it on the simulated drive.

**The cause.** Compaction copies a segment's blocks without knowing whose they are, so it has no checksums for them. One wrong read became lasting damage. That was detected, but a lone survivor cannot repair it.

| Option | Cost | |
|---|---|---|
| Read the segment twice, and use the copies only if both readings agree | One more read of 256 KiB for each segment | Built |
| Keep each block's hash, and compare it with the index in the sweep | 8 bytes a block, or up to 436 MB for a full round | Too much memory |
| Read each copy back in the sweep | A scattered read for each block, inside a checkpoint | Too slow |

The second read first came after the copies had been written. Segments then took so much longer that a stream cost 0.171 requests a block, against a budget of 0.15. It now runs beside those writes.

**What is left.** A drive that gives the same wrong bytes twice, and right ones later. Its block is then damaged like one that has rotted.
