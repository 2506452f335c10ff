# A volume that came while a gateway had no descriptors stayed unusable

A separate model run that read the gateway found it.

**The cause.** The gateway tried once to make a volume's sockets, and then advised a restart.

**The fix.** It tries again about once a second, and reports the fault until it succeeds. That costs nothing.

**The test** is `a_volume_that_came_while_descriptors_were_short_gets_its_sockets_later`.
