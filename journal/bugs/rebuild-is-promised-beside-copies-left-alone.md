# Status promised a rebuild that no drive could take

**How it showed.** `trust-survivor` had [left a group's copy alone](overruled-drive-is-overwritten.md) on every drive of the third rack. The group stayed on two copies, and status said that the copy is rebuilt.

**The cause.** That advice was given without asking the placer.

**The fix.** It asks. If no drive can take the copy, status says so, and names both remedies: another drive, or `accept-loss --discard-newer`.

**Why the copy is still left alone.** Under load, most of these copies hold only writes that were never saved. We looked for a way to tell, and there is none that is sound. Take two runs in which a
write is durable on two drives, and the power goes before they hear that it is settled. In the first, the survivor still had it in its cache, and no flush returned. In the second, the survivor had saved it, a flush returned,
and the survivor is an image from just before. Every drive holds the same bytes in both. Only the gateway knows the difference, and it may have died. So whatever overwrites the copy in the first run destroys a saved block in the second.
To tell them apart, each flush would have to wait for a second round of flushes.

**Tests.** `no_rebuild_is_promised_if_the_whole_rack_is_left_alone` catches `rebuild-is-promised-without-a-drive`, and follows the advice.

**The cost.** None.
