# New servers stayed empty in a cluster that was called balanced

**How it showed.** In `harrowgates_last_three_eventful_months`, 300 servers have had a rack drained, and get a fifth more. The balancer copied 324 groups' worth of data where some 22,000 were due, new groups were
founded, and `status` said balanced. The fullest drive then had 1.275 times the mean. No group lacked a copy.

**The cause** was found by saving that fleet's groups, loading them into another, and printing what the planner saw. A drive that needs a copyset looks first at the copies that a rebuild has scattered, and it looked no further if it
could take a place among any. Exactly one such family was left: three groups on the same two drives, each with a different third. One new drive took a place in it, which closed its other places to the rest.
But that drive's own place then looked open, and nothing could move from it, since the drive was nearly empty. So the others all saw one way to go, and it was barred. The first drive would have opened
it again by filling up. But a round tries only the 200 most uneven drives, and 719 were emptier.

**The fix.** No shortlist ends the search unless it yields a move. A drive goes on from the scattered copies to a copyset with other new drives, then to a place in a full copyset, and then to the copysets that it has.
The list of full copysets passes over those that have no group to spare. Each of these moves was allowed before, and must still lower [the same measures](balancer-moves-in-circles.md).

**An earlier attempt** had the same idea, and was left out because its test passed without it. It takes more than 200 new drives, which no small fleet had.

**The test** is `new_servers_are_filled_although_the_scattered_copies_cannot_move`, which builds such a family on 15 servers and adds 576 drives, with the planted bug `scattered-copies-end-the-search`.

The long test's story was run again with the fix. The new servers were given 23,113 groups' worth, and the fullest drive ended at 1.05 times the mean. It then lost a rack and settled at 1.07. Every step was within the test's limits, in one run of one.

**The cost.** A drive that finds nothing to gather in one round may make a copyset elsewhere instead of waiting. A survey tries up to four lists for each needy drive.

**What is left.** `balanced` means that the balancer has no move to make, and not that every drive is within its tolerance. If 200 drives can take no group at all, as when they are smaller than any, they still hide those that are less uneven.
