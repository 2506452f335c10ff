# One stalled group stopped a drive's other rebuilds, and its scrub

Reproduction: `stalled-group-stops-other-rebuilds`.

**How it showed.** A drive was catching up in several groups when one of them lost both its counted copies. For as long as those were
away, the drive copied nothing for the others, lone survivors among them.

**The cause.** A drive has eight slots for pulls, and a pull kept its slot until it ended. One whose source is gone never ends, nor does one that
is paused for room. Likewise the drive's scrub waited for every repair, and one repair could wait for ever.

**The fix.** A pull whose question has led nowhere for one silence gives its slot back, whatever the reason. Its sync starts no other pull
meanwhile, or it would take each slot in turn. A repair that is stuck is no longer waited for, and its blocks are reported like those of a copy
that cannot repair yet.

**Tests.** `a_sync_whose_source_is_silent_leaves_the_slots_to_other_groups` and `a_repair_whose_source_is_silent_holds_up_no_scrub` catch the
planted bugs `stuck-pull-keeps-its-slot` and `stuck-repair-stops-the-scrub`.

**The cost.** None that we could see. When a source returns, up to eight pulls of each of its groups go on without a slot.

**The original script** said kept in 1 run of 1.
