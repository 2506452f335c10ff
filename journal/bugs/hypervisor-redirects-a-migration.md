# A migration's source chose the destination's disk and its QEMU options

**How it showed.** On a destination with the common cluster file, `volume uri` and `volume qemu-args` printed the URI that the *source* had
registered. That named another tenant's socket, and then put `-drive file=/etc/shadow` on the command line.

**The cause.** A gateway registered a free template. A command that did not know which gateway was its own used the owner's. One that did
know always asked for an invitation, which a hypervisor's credential may not.

**The fix.** A gateway registers only a short directory of plain characters, and managers build the URI from that and the volume's name. So
even an administrator's command, on a host with no gateway, cannot be sent to another volume's socket. A hypervisor's credential names the
gateway that is "here". The command never prints another's URI then, and uses the invitation that an administrator has given.

**What it cost.** A change to the protocol and the map's format. A hypervisor cannot renew an invitation, which lapses after ten idle minutes.

**Tests.** `security::hostile::a_migrations_destination_uses_its_own_gateway_and_needs_no_administrator` on real processes, and
`hostile::a_gateway_registers_only_a_plain_name_and_a_plain_directory`. The planted bugs are `destination-uses-sources-uri` and
`any-socket-dir-registered`.

**The original script**, `hypervisor-redirects-a-migration`: kept in the last 3 runs of 3, and in none broken. The script encodes the protocol by hand, so it was run from a copy whose encoding had been brought up to date. Runs in which that copy could not yet decode a later change to the protocol were "not reached", and are not counted. Both
commands printed the destination's own socket.
