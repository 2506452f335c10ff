# New servers can stay empty in a cluster that is called balanced

This is still open. `known_bug_harrowgates_last_three_eventful_months` shows it, in one run of one, and takes half an hour.

**How it shows.** 300 servers have had a rack drained, and get a fifth more. The balancer copies 324 groups' worth of data where some 22,000 are due, new groups are founded, and `status` says balanced. The fullest drive
then has 1.275 times the mean. No group lacks a copy. The same story with 60 servers ends even.

**The cause is not known.** We suspect the balancer's shortlists. A new drive looks first at the copies that rebuilds have scattered, and goes no further if there are any, even if none of them can move. With nothing to
move, groups are founded, and they use up the copysets that the data would have needed.

**An attempt.** We had such a drive go on to the fullest copysets that can spare a group. But a small fleet that was built to have such scattered copies ended even without that change too, so nothing showed that it mends anything, and
we left it out.
