# A drive that was busy was never opened

**Who found it.** A separate model run that looked for stalls.

**How it showed.** A new drive was locked at a reload. It was then freed, as `status` advised, but no later reload opened it.

**The cause.** A server gives up on a locked drive, so as not to take it from under its user. A reload left every known path alone.

**The fix.** A reload tries again each drive that the server has given up opening.

**The test.** `swaps::a_reload_adds_swaps_and_closes_drives`.

**The cost.** None known.
