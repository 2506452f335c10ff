# A smaller replacement drive left groups on two copies

Reproduction: `smaller-replacement-drive`.

**How it showed.** A drive was swapped for one too small for its data. All its groups were sent there and paused for ever, beside drives
that were a quarter full.

**The cause.** The drive in a lost one's slot was always chosen for its copies, without asking for room. And such a copy never gave way, because
it would only have been chosen again.

**The fix.** A replacement is passed over if the copy does not fit there but does fit elsewhere. A copy on a replacement that fills up is given
up on the same condition. If there is room nowhere, the replacement is still used, since the old drive may have been over 90% full.

**Tests.** `a_replacement_drive_is_given_no_copy_that_fits_only_elsewhere` and `a_replacement_drive_that_fills_up_gives_way_if_there_is_room_elsewhere`
catch the planted bugs `replacement-needs-no-room` and `replacement-never-gives-way`.

**The cost, found in review.** Room is judged by blocks, and very sparse data fills a drive sooner. A copy that seems to fit and does not can then be begun
and given up on the same drive again and again. That was already so for drives that replace none, and has [since been fixed](sparse-copy-is-begun-for-ever.md).

**The original script** said kept in 1 run of 1, and later broken in 1 of 3. It waits for health, and then asks once more. Asked ten times a second instead, `status` was unhealthy for a moment in
3 runs of 10. We followed one in the logs: groups with all their copies were changing their primary. A lead was handed back just after the rebuild, or moved by the balancer ten seconds later.
That is what `status` said, so the fault is the script's.
