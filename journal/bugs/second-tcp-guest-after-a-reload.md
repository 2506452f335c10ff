# After a reload, a second guest over TCP passed for an idle first one

Promise O5. A separate model run that tested clients found it, with real QEMUs.

**How it showed.** Both guests wrote with no error, and the first read the second's data.

**The cause.** The reload closed the first guest's connection. An idle QEMU does not notice that, so the next caller was taken for its redial, however much later it came.

**The fix.** A reload passes idle connections to the next program, which never serves them. Each counts as a connected client until it becomes readable. It is then closed, and its client redials.
Serving it would need the state of its TLS session.

Its certificates go with it. At first they did not, and a separate model run that tested this fix found that a revoked client then kept its successor out. `it_needs_a_certificate_that_names_the_volume` now has a reload before its revocation.

**The cost.** A descriptor for each, until its guest next uses the disk. Release 2 closes what it is passed.

**What is left.** A caller can still slip in between that close and the redial, or [after a kill](guests-that-cannot-be-told-apart.md#what-is-left).

**The test** is `over_tcp_no_second_client_passes_for_an_idle_one_after_a_reload`.
