# SIGHUP ended a gateway that was still starting

**Who found it.** [The independent check](../independent-check.md#release-2), whose story `bulk-beside-commits` sent the signal 12 ms after a start. That breaks promise G11.

**The cause.** A gateway caught SIGHUP only after reading its settings and the cluster file. So did a server, whose systemd unit can be reloaded as soon as the program has been executed.

**The fix.** `holdfast` blocks the signal first of all, and keeps it blocked if it is to be a gateway or a server. The request then takes effect once the process has started.
That leaves the time before `main`, which only the parent can cover. So `holdfast local` starts those two with the signal blocked, as a gateway already did its own successor.

**The tests.** `gateway::sighup_does_not_end_a_gateway_or_a_server_that_is_still_starting` and `gateway::a_local_gateway_takes_sighup_as_soon_as_its_pid_is_known`. Both fail without the fix.

**What is left.** Under another parent, a SIGHUP that comes before `main` still ends the process, which has done nothing by then.

**The cost.** None known.

**Our mistake.** The first fix also kept the signal blocked in `gateway evacuate` and the other subcommands, so a hang-up did not end them. A separate model run showed that.
The test is `sighup_ends_a_gateways_subcommand`.
