# A hypervisor read snapshots that it was never granted

**How it showed.** A volume was rolled back to a blank snapshot, and attached to a new host. An ordinary read that named another snapshot's
layer as `below` returned that snapshot's data.

**The cause.** A stream's permit bounded only the top layer of its writes. Reads, and the reads of an unaligned write's ends, named any layers.

**The fix.** The permit lists the layers that the volume shows. They only grow during an attachment, since a rollback needs a detach. The
primary holds every layer of every read and write to them. An export may still ask *where* other snapshots have blocks, for its
dirty bitmaps, but the answer no longer has their checksums, against which it could test guesses.

**What it cost.** A permit is up to 1.3 KB longer for a volume with many rollbacks, and each read makes two binary searches more. It was not timed.

**Tests.** `old_permits::a_stream_reads_no_layer_that_its_volume_does_not_show` and `old_permits::an_export_shows_no_checksum…`. The planted
bugs are `stream-reads-any-layer` and `patch-reads-any-layer`.

**The original script**, `hypervisor-reads-snapshots`: kept in the last 3 runs of 3, and in none broken. The script encodes the protocol by hand, so it was run from a copy whose encoding had been brought up to date. Runs in which that copy could not yet decode a later change to the protocol were "not reached", and are not counted.
