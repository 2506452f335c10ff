# A plain drain gave blocks up

A separate model run that listed the promises found it by reading. D12 says that no drain gives up a block without `--give-up-blocks`.

**How it showed.** A group waited for a missing drive that might have its last writes. A plain `drain` or `remove` of that drive ended the wait, even one that had been ordered earlier to hasten a rebuild.
Blocks then read as errors or as older data, although the drive could have returned with them.

**The cause.** The drain of a dead drive stood for consent, and the map kept it for as long as the drive was away. [Three guards](drain-gives-up-a-drive-that-goes-dark.md) tried to tell which drains were meant so.

**The fix.** Only `--give-up-blocks` is consent, on `drain` as on `remove`. It is written into the records of the groups that are waiting at that moment, and ends when they serve. The guards are gone.

| Not taken | Why |
|---|---|
| Only `remove --give-up-blocks` | A removal is refused with three racks, and would also pass the drive through the gate of every other group. |
| A second list of drives in the map | It would need release 3, and the wait is commonest before `upgrade finish`. |

**The cost.** A script that ended such a wait with a plain `drain` must add the option. No stored byte changed. A manager of release 2 still goes by the old rule, and refuses the option on a drain.
At first that made `remove --give-up-blocks` fail there, as a separate model run that tested upgrades found. It now passes over the refusal. Only that run's script checks this, since it takes release 2's program.

**What is left.** Formatting a new drive in the missing one's slot still ends a wait for doubted writes.

**The test** is `a_damaged_survivor_waits_until_an_operator_gives_the_other_copies_up`, whose earlier form showed the bug. Its planted bug is `planned-drain-gives-a-drive-up`.
