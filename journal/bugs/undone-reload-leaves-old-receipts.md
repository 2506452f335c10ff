# An undone upgrade left old receipts for the next

**Found.** A separate model run that tested upgrades found it. A gateway was reloaded back to release 2, and the site restarted 26 times. After the next upgrade, its guests hung until it was restarted.

**Cause.** Release 2 does not know [the file of receipts](reloaded-gateway-forgets-its-receipts.md), so that stayed until its receipts were too old to check.

**Fix.** The file names the program that the reload starts, and any other throws it away.

**Test.** `only_the_program_that_a_reload_starts_inherits`.

**Cost.** A program that is replaced in the middle of a reload starts without receipts, as after a restart.
