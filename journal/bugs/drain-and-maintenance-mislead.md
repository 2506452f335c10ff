# Drains and maintenance misled

Reproduction: `drain-and-maintenance-mislead`, which has three cases. A fourth was found in the simulator.

| How it showed | The cause | The fix |
|---|---|---|
| `remove` of a server that had died in maintenance waited until the window ended, for up to a week. | A drive has one duty, and maintenance came before draining. | Draining comes first. A drain of a server that still runs does wait for the maintenance, and `status` now says so. |
| `maintenance end` and `drain --cancel` printed "Back in service" for one server of a rack, and did nothing. | They remove only the notices that lie within their place. | They refuse if a wider notice would remain. They now print only what they have ended, since the other kind of notice may still stand. |
| With two racks of four dark, `status` advised a drain, which was refused. So it was in a larger cluster that was nearly full. | The check for room took the dead for working drives that must go somewhere. | What is dead is rebuilt anyway, so its drain needs no room. It needs only three other racks, and dark ones count. `status` advises it only if it can help. |
| `status` said "nowhere to go. Add drives" while a drain only waited for a stand-in primary. | Any drain that could begin no move was taken to lack room. | It looks for the other two causes first, and names them. |

The loop in [reshaping.md](../../docs/operating/reshaping.md#maintenance) went on to reboot a server although `maintenance start` had failed. It now stops, and waits for the
control plane too.

**Rejected.** Never refusing the drain of something dead. In a cluster of three servers, `remove` would then wait without end, where it now says "add drives first".

**Tests,** all in `balance::`, each with its planted bug:

- `a_server_that_died_in_maintenance_is_drained_without_waiting_for_the_window`: `maintenance-outranks-a-drain`
- `a_racks_maintenance_or_drain_cannot_seem_to_end_for_one_of_its_servers`: `part-of-a-notice-seems-to-end`
- `the_drain_that_status_advises_for_dark_racks_is_accepted`: `dead-racks-need-room`
- `status_does_not_ask_for_drives_while_a_drain_waits_for_a_stand_in`: `every-stuck-drain-lacks-room`

**The cost.** A server that is being drained, and is rebooted in maintenance meanwhile, has its copies rebuilt after 10 s instead of moved. If the drain of a dark rack
is accepted and the rack returns, its copies may have nowhere to go. `status` then says so, and `drain --cancel` ends it.

**The review** found that a manager took a drive for dead after one second, when not every running server need have reported. It now waits for three.

**A fifth case**, found later by reading. `status` said "nowhere to go. Add drives" while a drain's own moves were under way, if the balancer had work too, and for as long as that was paused. It now says so only when nothing
is moving. And a move whose new drive could not be reached waited without a named cause, so `status` now names the drives that are making new copies. The test is
`status_says_what_a_drain_waits_for_while_its_copies_are_being_made`, with the planted bug `moving-drain-has-nowhere-to-go`.

**The script** was kept in 3 runs of 3.
