# A dirty bitmap changed its baseline

Promises S4 and S6.

**How it showed.** A backup asked what had changed since `db@last`. Meanwhile a rotation deleted that snapshot and took a new one of the same
name. On the same connection, 4,096 rewritten blocks were then reported clean, with no error.

**The cause.** The connection kept its metadata context as a name, and the gateway looked the name up again for each request.

**The fix.** A baseline now has an id, its top layer, which no later snapshot of the volume can have. An NBD session keeps the id that the
name had when it was selected, and the lane's `Request::Changes` has no name in it at all. A deleted baseline gives `EINVAL`.

**What no gateway can mend.** NBD selects a context by name, so a client that reconnects is given whichever snapshot has the name by then.

**The cost.** A grant has up to five bytes more for each baseline, so the wire protocol's version rose.

**Tests.** `snapshots::a_backup_that_outlasts_its_baseline_fails_though_the_name_is_used_again` on real processes, and
`layers::a_snapshot_that_takes_a_baselines_name_does_not_take_its_place` in the lane. The planted bug is `baseline-known-by-name`.

**Review.** A reviewing model read the fix, and found no fault in it.
