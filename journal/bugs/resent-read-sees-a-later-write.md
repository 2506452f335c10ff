# A read that was sent again saw a later write

Promise G5. A separate model run that checked a record of requests found it.

**The cause.** A write took effect while the answer to an earlier read of its blocks could still die with the gateway.

**The fix.** A read's answer has a receipt, as a write's does. The same connection's overlapping writes wait for it. Other connections do not, so a tool that reads no answers stalls no guest. The cost was not measured.

**The test** is `a_write_waits_until_its_client_has_the_answer_to_an_earlier_read`, and the planted bug `write-follows-undelivered-read`.
