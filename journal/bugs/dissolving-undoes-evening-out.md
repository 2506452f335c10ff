# Dissolving copysets and evening out data undid each other

**How it showed.** 15 servers that were balanced by copysets got 20 more, and were left with about a tenth more copysets than they may have. Some six groups then went round three of them without end, two at a time. No group lacked a copy,
but `status` never said balanced.

**The cause.** [The order of measures](balancer-moves-in-circles.md) let a dissolving strain a drive, and forbade evening out to feed a copyset that was being dissolved. But which those are is worked out afresh in each round, from where
the data is. A copyset gave a group away, had nowhere to put the next, and so was no longer being dissolved. Evening out then gave the group back.

**The fix.** The measure no longer depends on that choice. While there are too many, a copyset is **spare** if each of its drives has more than its share. That changes only when a copyset is made or ended. A spare copyset takes groups only from spare ones
that are no larger, or from an overfull drive. So a dissolving either lowers the number of groups in spare copysets, or raises the sum of the squares of their sizes, and no evening out takes either back.

**An attempt that failed.** While there were too many, no copyset that could be dissolved next was filled from a larger one. That brought the count down to within four of the limit, but one or two groups went on moving.

**Tests.** `evening_out_does_not_undo_the_dissolving_of_a_copyset` lays out twelve drives that stand at the start of such a circle, and catches the planted bug `spare-copyset-is-fed`. The known bug's test became
`a_fleet_that_more_than_doubles_comes_to_rest`, which now ends with exactly as many copysets as it may have.
We also drew fleets of 6 to 16 drives, with heavy groups on too many random copysets. Before the fix, 19 of 3,669 went in circles. With it none of those did, and the drives ended as even.

At Harrowgate's size, `harrowgates_last_three_eventful_months` gathered a drained rack's copies into 4,500 copysets, and copied 19,951 groups' worth for that, where [it had been](../copysets.md#a-year) 4,493 and 20,200. The fullest drive was at 1.05 of the mean, as before.
Growth by a fifth ended with 5,100 copysets, as before, and the fullest drive at 1.06. We stopped the run there, so the loss of a rack has been run with this fix only on 24 servers.

**The cost.** While there are too many copysets, a drive that is short may stay so, if it could only be filled by feeding a spare one. Copysets whose groups fit nowhere else stay, as they did.

**The review**, by reading, found no flaw, and judged the changed test stricter.
