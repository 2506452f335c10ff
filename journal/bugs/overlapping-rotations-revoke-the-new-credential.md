# Overlapping rotations revoked the new credential

Promises T6 and T12. Found by a separate model run that tested [the serials without a clock](rotation-revokes-the-new-credential.md), which had caused it. No release has it.

**How it showed.** `rotate --all` waited for paused managers while another command rotated by name. It then wrote a file with a lower serial, which `revoke --superseded` revoked.

**The cause.** Each command read the highest serial once, as it began.

**The fix.** An open authority locks its folder, so commands take turns. `rotate` asks the managers before it takes its turn.

**Test.** `commands_that_overlap_give_out_rising_serials`.

**The cost.** A command that uses the authority waits for any other that has it open.
