# A limping server that led all its busy groups was not found

**How it showed.** In a nearly idle simulated cluster, a server with a slow link kept commits slow, and `status` named nobody.

**The cause.** Only primaries time writes. Nobody timed this server, since it followed in no busy group. Its own timings showed both followers slow, but
a primary's own word convicts nobody, because that has blamed the innocent before.

**The fix.** Its own word is now enough for the mildest verdict, a slow path. That drops no copy, and has its groups led from another rack. Others then
time the server, and it is convicted on their word and its own, as any other is.

**The test** is `a_limping_server_that_leads_all_its_busy_groups_is_led_from_elsewhere_and_then_found`, with the planted bug `untimed-primary-goes-on-leading`.

**The cost.** `status` names a path for a few seconds before it names the server. If both followers were the slow ones, a primary has moved for nothing.

**What is left.** Every verdict is by comparison. If no other server leads a busy group, nothing says what is usual, and nothing is found.
