# Whole volumes were locked as unfinished during an upgrade

A separate model run that tested the operator's tools found the first three. The last was a known cost of [the mark](../unfinished-volumes.md).

| How it showed | Cause | Fix |
|---|---|---|
| Release 2 had rolled a volume back, and a guest used it. A later forced detach locked it. | The mark was void only after a saved release. | It is void in any later generation, which an attach and a rollback both begin. |
| An overwrite began at a new manager and ended at an old one. It succeeded, and the volume was locked. | The command left the mark. | It removes the mark there, where that is a plain label. |
| A restore never resumed at old managers. | They do not say whether a volume is unfinished or damaged. | The command asks their status for accepted losses. An import compares every block, so it need not ask. |
| Release 2's overwrite succeeded, and the volume was locked. | Its only word of success is a release. | See below. |

Release 2 names its hold by the time alone, and today's command no longer does. The managers cannot tell that command's release from an operator's.

| Option for such a hold | |
|---|---|
| Its release always finishes | An operator could free a mixture by mistake for ever. |
| It is always refused | Neighbouring releases would not run together. |
| **Its saved release finishes until `upgrade finish`, and then it is refused before it writes** | Chosen. Force still leaves the mark. |

**Tests.** `a_mark_is_void_once_release_2_has_given_the_volume_to_a_guest`, `release_2s_command_finishes_by_a_release_and_is_refused_once_the_upgrade_is_over`, and the planted bug `any-fillers-release-finishes`.
The second and third rows need release 2's managers, which the suite lacks. Only their finder's scripts check them.

**Cost.** Until `upgrade finish`, releasing the hold of a failed overwrite by release 2's command frees the mixture, as it did in that release. One that runs across `upgrade finish` still ends unfinished.
A project's credential cannot read the status, so its restore begins again at old managers.
