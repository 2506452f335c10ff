# A hypervisor chose the rebuilt map's revision

The same fix ends `hypervisor-chooses-the-rebuilt-revision.patch`.

**How it showed.** A hypervisor with no volume put a huge revision in its reports. When the map was next rebuilt, all three managers aborted, or no later
rebuild was possible.

**The cause.** A rebuild numbers the map from above everything that anyone has seen, and took that number from the lane's report, which nobody signs.

**The fix.** It takes the revision in the lane's receipt, which a manager has signed, or else is one that the map itself has reached. And a rebuild is refused, before
anything is written, if the number is absurd all the same. It costs nothing.

**Tests.** `map_rebuild::a_gateways_bare_word_does_not_number_the_rebuilt_map` tries the patch's three numbers. The planted bug is
`gateway-numbers-the-rebuilt-map`. The review found nothing here.

**The script** writes wire protocol 12 by hand, so as it stands it cannot connect, and shows nothing. With its messages brought up to protocol 13 it was kept in 1 run of 1,
and broken with the planted bug switched on, which shows that its lie was heard. The patch's four tests pass.
