# A volume that once had a snapshot never gave its space back

Reproductions: `trim-refused-on-full-drive`, `deleted-snapshot-doubles-volume`.

**How it showed.** A snapshot was taken and deleted. Overwrites then failed with guests' data at 68% of the drives. On a full drive, the trim that
`status` advises failed with ENOSPC, and one that succeeded freed nothing.

**The cause.** The volume goes on in a layer above the one that the snapshot left, and what it hid there stayed until an operator ran
`volume flatten`. A trim that added an object to the upper layer counted as a new write.

**The fix.** Such trims may use [a share of the reserve](small-trims-use-up-the-reserve.md). And the managers merge the two layers by themselves
(`manager/src/manager/absorptions.rs`): when a drive is more than 85% full and has lost a quarter of its room, when it becomes full, and when it
reports trims of that volume which freed nothing. Only what guests do sets it off, so an idle cluster merges nothing. It waits until the volume's
groups have all their copies.

**What was not enough.** With the reserve alone the trim succeeds, and the drives stay full.

**What was weighed.** A write could free the same block in the layer beneath at once. That doubles the operations of every such write, and the
primary would have to know which layers no snapshot reads.

**Tests.** `trimming_a_volume_that_once_had_a_snapshot_empties_a_full_drive` uses real processes.
`a_filling_drive_has_its_volumes_layers_merged_but_an_idle_one_does_not` catches the planted bugs `hidden-blocks-keep-their-room` and
`layers-merge-while-a-copy-is-away`.

**The cost.** One more field in a drive's report. A merge copies the whole upper layer down, even if the lower holds next to nothing, and one filling
drive sets that off for every such volume on it. That was not measured on a large cluster.

**What remains.** A guest that overwrites faster than layers merge [gets ENOSPC for a while](overwrites-outrun-a-merge.md). A manager remembers a drive's growth only while it
runs, so after a restart it waits for the next step of growth, or for the drive to be full. The reviewing model noticed that, and the cost.

**The original scripts** each said kept in 2 runs of 2.
