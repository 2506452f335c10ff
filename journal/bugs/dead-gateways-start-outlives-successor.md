# A dead gateway's start undid its successor's

Reproduction: `dead-gateways-start-outlives-successor`.

**How it showed.** A gateway with four lanes died while it waited for the drives, and started again with one. When the drives returned it served nobody.

**The cause.** Managers still held the dead process's requests, and granted them last. The map then had four lanes.

**The fix.** A request says how long after its machine's boot its process started, and managers ignore one that is older than the recorded process.
That matters more now, since such a request could also have begun a new [tenure](old-retained-writes-land-on-saved-data.md).

**What we decided against.** Dropping a request when its connection ends misses one that is still in a frozen manager's socket.

**What the review found.** A late request from an earlier *boot* could count its old wait as the present host's silence, and displace that host.
The wait now starts again with each tenure.

**Tests.** `tenures::a_dead_process_is_not_started_after_its_successor` catches `dead-process-started`, and
`a_late_request_from_an_earlier_boot_displaces_nobody` catches `old-wait-displaces-a-new-host`.

**The cost.** A hypervisor that is itself a virtual machine, and is put back to a snapshot of its memory, cannot restart its gateway until its
uptime has caught up, or it reboots.

**The original script.** It said kept in 2 runs of 2.
