# The balancer of a large cluster moved groups in circles

Reproductions: the simulator's seeds 2000282 and 2000262, with a large cluster's balancer switched on.

**How it showed.** In a cluster whose data did not change, the same groups went round the same copysets without end.

**The cause.** Each kind of move improved something, but they shared no measure. A move for data had only to narrow the gap between its givers and its takers. A move for
groups could widen such gaps, as long as its drives stayed within their tolerance. So while one drive was out of tolerance for good, as beside a very large group,
the first kind kept finding gaps that the second had made.

**The fix.** One order of measures, which `balance/regroup.rs` lists. Every move lowers one, and raises none before it. The new one is **strain**: the square of how far each
drive's data lies outside its tolerance, summed over the drives. A move for data must lower it, and a move for groups never raised it. Small clusters follow the same rule.

Writing the order down showed two more ways round, which we did not see happen. A move could end a copyset that a drive needed for its share, which would then be
made again. And a move that meant to make a copyset could land on one that was being dissolved. Both are now ruled out.

**Tests.** `copysets::the_balancer_of_a_large_cluster_moves_no_group_in_circles`, and `a_calm_cluster_stops_moving_whatever_its_groups_hold`, which settles 60 lumpy
clusters, and settled 1,200 when it was written. Both catch the planted bug `any-narrower-gap-is-progress`.

**The cost.** A drive that is out of tolerance stays so if every move that would help it pushes others further out.

**The review** found nothing. Strain is a second guard against moves that overshoot, so the planted bug `moves-overshoot` now switches off both. Its test is unchanged.
