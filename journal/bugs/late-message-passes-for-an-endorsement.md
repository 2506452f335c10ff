# A late message passed for an endorsement, or for a sign of life

Promise C4. It needs two etcds that run at once, a split network, and a manager that restarts on the other side.

**How it showed.** [A review](../review-quorums.md) suspected it, and two scripted tests then showed it. A lone survivor [goes on](../../docs/design/old-maps.md#a-fork-in-a-split-network) if half of the managers have run since its rivals were last heard,
since those would remember having endorsed a failover. Two late messages could deceive that rule, and the group would then have two histories.

1. The rivals report, and fail over with a manager's endorsement. That manager restarts. The reports arrive only then, and seem to show that the rivals had not failed over by the time of the restart.
2. A manager sends its endorsement, and restarts. The rivals report, and truly have not failed over. The endorsement arrives only then, and they do.

**The cause.** Both sides took the moment at which a message arrived for the moment at which it was written.

**The fix** uses no clock but the receiver's own, and assumes no limit on a delay.

1. A rival has been heard since a restart only if its report followed the answer to a ping that was sent after it. A manager pings every server when it first hears another manager's process.
2. Servers already ping the managers with each report. A primary counts a manager's word only if that manager has answered the ping of the last report from before the peering began, and it forgets both when the
   connection breaks. So that process outlived every report that does not show the drop.

**The cost.** One ping and one early report from each shard when a manager starts. A failover that begins just after a report waits for that report's answer. If a manager dies between its endorsement and the activation,
the primary needs the third manager's, or the drives'. No format changed.

**Tests.** `reports_that_arrive_after_a_managers_restart_do_not_release_a_survivor` and `the_word_of_a_manager_counts_only_if_it_has_outlived_the_last_report`. The planted bugs are `late-report-counts-as-fresh`,
`reports-are-never-dated`, `late-endorsement-counts` and `endorsement-outlives-its-connection`. The model of splits has no delays, so the rule is not in it. We have not played this on real processes.

The new rule hid the planted bug `doubted-reports-release-a-survivor`, so the rivals in its test now answer a ping first.

**The review** read it for a word that outlives its connection, a peering that begins before the drive has the fork's version, and a report from before the receiver's own start. All three held.
