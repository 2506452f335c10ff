# A displaced TCP client repeated its write over a flushed one

Promises B1, G2 and G5. The manual admitted it, and a separate model run that tested hosts showed it.

**The cause.** A local write closed the TCP client's connection, in case it was dead. A live one connected again, and sent its unanswered write.

**The fix.** Nothing displaces a TCP client. Until it says goodbye or is released, local tools can only read. [Other guests are refused](second-guest-over-tcp.md).

**The cost.** After a TCP client is killed, a local writer needs `volume release`.

**Tests.** `a_tool_only_reads_while_a_tcp_client_may_send_a_write_again` and `over_tcp_an_earlier_client_cannot_write_over_its_successor`. The planted bug is `tcp-client-outlives-a-local-write`.
