# A delete destroyed a snapshot that was taken while it waited

Promises C1 and S3. A testing model of the operator's tools found it. It needs no fault.

**How it showed.** `volume delete` waited for a guest that was shutting down. Meanwhile a `snapshot create` succeeded. The delete then succeeded too, without `--with-snapshots`, and the snapshot was gone. That happened in 3 runs of 3.

**The cause.** The command looked for snapshots once, before its wait. The API's delete takes all snapshots with it.

**The fix.** The command takes the map's revision after the wait, looks again, and names that revision. A delete now [depends on](late-forced-detach.md) the taking of each snapshot that the volume has, so a manager refuses it
if one was taken since.

**The cost.** Two more requests. A delete that is refused in this way leaves its volume detached. A program that uses the API is protected only if it sends `holdfast-seen`.

**Tests.** `overtaken_commands::a_delete_spares…` on real processes, and `late_calls::a_delete_takes_no_snapshot…`, which catches the planted bug `delete-overlooks-snapshots`. The testing model's script was then kept.
