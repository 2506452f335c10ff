# The test guest's shell ran only the end of a command

A separate model run found it, while it looked into a flushed write that seemed lost. It is a fault of the tests, not of the product.

**How it showed.** `yes newer | dd ... conv=fsync` had status 0, and the block was unchanged. The guest had run only the line's last words: 25 times in 489 cycles.

**The cause.** Commands were read by the guest's first process, which adopts every background job. When one ends, BusyBox's `read` drops what it has read so far.

**The fix.** The loop runs in a subshell, which adopts nobody. It costs nothing.

**The test.** `the_guests_shell_runs_a_whole_command_though_a_job_ends_as_it_arrives`.
