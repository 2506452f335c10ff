# A hypervisor's huge name made `status` panic

**How it showed.** After one start under a name of 1.4 MB, `holdfast status` and `volume list` panicked, even once the hypervisor was revoked.

**The cause.** The name was checked only by its XXH3, for which a second text takes seconds to find. And Rust's `format!` panics at a width
above 65,535.

**The fix.** The transport demands the name in the sender's certificate. The manager demands a short and plain one as well, since its core
sees no certificates. Tables pad their cells without `format!`. It cost nothing.

**Tests.** `a_gateway_has_the_name_in_its_certificate_and_only_so_many_lanes`, `hostile::a_gateway_registers_only_a_plain_name…` and
`a_column_may_be_of_any_width`. The planted bugs are `name-not-held-to-certificate` and `any-gateway-name-registered`.

**The original script**, `hypervisor-gives-a-huge-name`: kept in the last 3 runs of 3, and in none broken. The script encodes the protocol by hand, so it was run from a copy whose encoding had been brought up to date.
