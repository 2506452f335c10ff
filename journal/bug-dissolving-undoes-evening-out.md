# Dissolving copysets and evening out data undo each other

This is still open. `known_bug_dissolving_and_evening_out_undo_each_other` shows it, on 15 servers that get 20 more and are balanced by copysets as a large cluster is.

**How it shows.** The cluster is left with about a tenth more copysets than it may have. Some six groups then go round three of them without end, two at a time. No group lacks a copy, and the drives are even to within a group or two. It costs
those copies' traffic, and `status` never says balanced. `holdfast balancer pause` stops it. Harrowgate's growth by a fifth has not shown it.

**The cause.** [The order of measures](bug-balancer-moves-in-circles.md) lets a dissolving strain a drive, and forbids evening out to feed a copyset that is being dissolved. But which those are is worked out afresh in each round. Two copysets of one
drive take turns: each is fed while the other is dissolved.

**An attempt.** While there were too many, no copyset that could be dissolved next was filled from a larger one. That brought the count down to within four of the limit, but one or two groups went on moving, so we left it out.

**What might do.** To count only the groups in copysets whose drives all have one to spare. Evening out would never feed such a copyset while there are too many, and a dissolving would feed one only if it is the larger.
That has a measure which always falls. But it changes how a drained rack's copies are gathered, and so needs a run at full size.
