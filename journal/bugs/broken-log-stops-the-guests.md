# A log that could not be written stopped the guests

Reproduction: `broken-log-stops-the-guests`.

**How it showed.** When nobody read a gateway's stderr, its next line blocked a lane. When stderr was closed or full, gateways, servers and managers
aborted at their next line, and so at every start.

**The cause.** Lines were written by the threads that carry I/O, and the logging library reports a failure with `eprintln!`, which panics.

**The fix.** A daemon's lines go through a queue of 4 MiB to one thread, which ignores errors (`runtime/src/log.rs`). What does not fit is dropped and
counted. A process that is ending, even by a panic, waits at most a second for its last lines.

**Tests.** `gateway::a_log_that_is_blocked_closed_or_full_holds_up_no_guest` catches `log-written-in-place`.

**The cost.** One more thread. A process that is killed can lose its very last lines. If the log is blocked, a process that has panicked lives for up to
a second.

**The original script.** It said kept in 1 run of 1.
