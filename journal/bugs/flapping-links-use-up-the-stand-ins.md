# Flapping links used up a gateway's stand-ins

Promise L2. A separate model run that tested stalls found it.

**How it showed.** A gateway's paths to three servers failed in turn, for two seconds each. After about 18 such outages, the next stopped its guest for all of 100 s, although it reached two servers.

**The cause.** Each copy takes over for one gateway four times, and earns one takeover back in 14 minutes. The last takeover was meant to serve the gateway meanwhile. That is no help if the path to that copy fails next.

**The fix.** Beyond its budget, a gateway still gets a takeover, once the primary has led for 13 s. Its debt never exceeds the budget, so a long bad spell does not keep the lead away for longer.

**What would not do.** No copy can tell such a gateway from one that lies, so one interval must serve both. We count it from the last change of primary, and not from the first complaint.
So a lone outage costs no extra wait, and a liar gains nothing by complaining to both followers.

**Tests.** `a_gateway_whose_paths_flap_is_slowed_and_never_refused`. `endless_false_complaints_move_a_primary_only_a_few_times` demanded the refusal, and now checks the new rate.

**The cost.** A hostile gateway can move the primary of each of its groups every 13 s, where it was three times in 14 minutes. Each move is one write to etcd and one peering.
