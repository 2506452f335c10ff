# A client that redialled repeated its write over another's

Promises B1 and G5. A separate model run that tested clients found it.

**How it showed.** A tool's write took effect, and the gateway died before the answer left. Another process read that block and overwrote it. The tool then redialled, and wrote its old data again.

**The cause.** The order of overlapping requests is kept only within one process of the gateway.

**The fix** is the rule that clients over TCP already had: [nobody writes beside a client that may repeat a write](../../docs/design/gateway.md#sharing-a-volume). The notes already said whose connection had been cut. A tool's loss of the right to write is a bar, so no format changes.

| Option | Why not |
|---|---|
| Hold other writers until it is back. | An idle QEMU never redials, and the repeat comes some time after the handshake. |
| Hold only writes to its unanswered blocks. | That needs a store for each write, and waits for ever if the answer did leave. |

**The cost.** After a restart or a resize, tools cannot write beside a running guest, and only one of two writing tools of QEMU's goes on, even if their blocks differ. That is B1 over G11.
A program that is not QEMU's counts as starting a new job when it connects again, so one that resends is not covered.

**Tests.** `a_tool_that_redials_does_not_repeat_its_write_over_anothers` and `no_tool_writes_beside_a_guest_that_may_repeat_a_write`. The planted bugs are `tool-repeats-its-write` and `tool-writes-beside-a-redialling-guest`.
