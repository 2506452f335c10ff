# A limping server that led all its busy groups was not found

**How it showed.** In a nearly idle simulated cluster, a server with a slow link kept commits slow, and `status` named nobody.

**The cause.** Only primaries time writes. Nobody timed this server, since it followed in no busy group. Its own timings showed both followers slow, but
a primary's own word convicts nobody, because that has blamed the innocent before.

**The fix.** Its own word is now enough for the mildest verdict, a slow path. That drops no copy, and has its groups led from another rack. Others then
time the server, and it is convicted on their word and its own, as any other is.

**The test** is `a_limping_server_that_leads_all_its_busy_groups_is_led_from_elsewhere_and_then_found`, with the planted bug `untimed-primary-goes-on-leading`.

**A bug that the fix caused.** One fresh seed in 4,765 then blamed a sound path (330002971). A primary takes the way to a copy to be the whole wait less the drive's time, and those come
from two clocks. With flushes of 22 ms and clocks 18% apart, that left 4 ms. It now allows for the 20% by which clocks may differ. The test is
`a_slow_drive_on_a_slow_clock_does_not_make_the_way_to_it_slow`, and the planted bug `clock-rate-passes-for-a-slow-path`.

**The cost.** `status` names a path for a few seconds before it names the server. If both followers were the slow ones, a primary has moved for nothing.

**What is left.** Every verdict is by comparison. If no other server leads a busy group, nothing says what is usual, and nothing is found.
