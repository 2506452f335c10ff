# An overruled drive was forgotten, and erased its newer copy

**How it showed.** By reading, and then in the managers' tests. A drive that [returns with newer writes](overruled-drive-is-overwritten.md) is left alone only if the group's record names it. There were three ways not to be named.

- The record had room for eight names, and the ninth pushed one out. A drive takes the absence of its name for an operator's word.
- A witness was never named. If the trusted survivor was an old image and the other copy is dead, it is the only drive that can show the loss.
- Nor was a drive that had been let go while dark, after `trust-survivor`.

**The fix.** A decision names all of those, and no name makes way unless an operator has removed its drive. A record has room for 64. Beyond that the decision is refused, and says which drives to remove. If a copy
finds by itself that it is ahead and there is no room for its name, it stays a member.

**What would not do.** A mark that says "some name from before this config has been forgotten", so that every older copy leaves itself alone. A new copy of an idle group has an old head too, and would raise that alarm.

**Tests.** `no_overruled_drive_is_forgotten_until_an_operator_removes_it`, `a_witness_that_is_away_is_overruled_like_a_copy` and `such_a_copy_stays_a_member_if_the_record_has_no_room_for_its_name` catch the planted bugs
`oldest-name-makes-way`, `witness-is-not-overruled` and `unnamed-copy-is-unlisted`. The drive that was let go has no test of its own. `later_decisions_push_out_no_name` replaces a test that only the names of
copies which were left alone are kept.

**The cost.** A group that has had some twenty decisions, and whose dead drives were never removed, needs one more command before the next. A witness that returns with an unsaved last write now needs
`accept-loss --discard-newer`, as a copy does. No format changed.

**The review**, by reading, found that the refusal could advise removing a drive that is back with newer writes, which is mended. One group's refusal also ends a command for many, which must then name the others.
