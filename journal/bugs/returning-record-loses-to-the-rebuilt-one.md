# A record that returned lost to the rebuilt one

**How it showed.** A volume was resized, and etcd was lost with the drives that had saved that. After `map rebuild --accept-missing` those drives returned, and the
rebuild was run again. The volume kept its old size, and nothing said so.

**The cause.** A rebuild saves every record again, with a version above all that were before. So the old record outranked the one that returned. If none of the volume's groups had served
meanwhile it was no better, since the save was still waiting, and overwrote the later entry as soon as its group was back.

**The fix.** A volume whose unread groups could have saved a change is in doubt. Its record notes the range of versions that may have been missed, and a digest of what was found.
- Its entries go to no group that still waits for a missing drive, so the later entry is there for the next rebuild to read.
- That rebuild takes an entry from the range in place of the rebuilt record, if that has not changed since. It does not if a guest is attached and would lose its layer or its
  attachment, or if a clone would lose its snapshot, since both can be in use without any change to the record.
- Otherwise the volume has two histories, which the operator risked. It keeps the one in use, gets the larger size so that no saved data is out of reach, and is named.

The first fix overlooked a delete that no group had yet carried out. The independent check's story `newer-records-return` found that.

**What was rejected.**
- Not saving doubtful records again. A later `accept-loss` saves them all the same, and meanwhile they would have fewer copies.
- Refusing every change to a volume in doubt. The operator has said that the drives are dead, and the guests need attaching.

**The cost.** Between the drives' return and the second rebuild, a command on such a volume waits if too few of its other groups serve. The map's format rose to 10.

**Tests.** `map_rebuild::a_newer_record_that_returns_wins_over_the_rebuilt_one`, which is the known bug's test unchanged, and the nine in `returns.rs`. The planted bugs are
`returning-record-is-outranked`, `returning-record-is-overwritten`, `missed-change-undoes-a-later-one`, `missed-change-deposes-a-guest` and `missed-change-orphans-a-clone`.

**The review** found wrong data beside it, with a test. A *clone* that the first rebuild had missed came back although its snapshot had been deleted and merged since, so it read its parent's
later writes. Such a clone is now left out and named. The planted bug is `clone-outlives-its-snapshot`.

That test then showed that a missed volume which had no fence in any serving group was taken for deleted, once a neighbour's gap covered its id. While drives are missing, a gap now covers
no id from before the rebuild but its own volume's. That costs a fence for each such delete, until the drives return or are removed. The planted bug is `gap-covers-a-missed-volume`.
