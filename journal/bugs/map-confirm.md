# `map confirm` took one manager's word, and gave up more than was meant

Both were found by reading, in the reviews of [the council](two-majorities-of-managers.md).

**It succeeded if any manager accepted,** even one with an old cluster file, or one that could not hear the drive that knew better. Each judges by what it hears itself.
The command now sends nothing if any manager knows of a later map, and succeeds only if most of those that answer accept. One manager that runs alone is still enough, as [the limits](../../docs/limits.md) say.
A program that calls one manager's API still gets only that one's verdict.

**It could not give up lost managers without the silent drives,** which then lost their votes although they were only off. `map confirm --managers` gives up no drive, and waits for the drives to confirm the map. `status` and the guide advise that.

| Considered | |
|---|---|
| Have the plain command spare the drives whenever managers are lost | It reaches every manager, and the second finds none lost. And it would be no use when both are gone. |
| Replace the managers before the drives have confirmed the map | No edit is ever made to an unconfirmed map. |

**The cost** is one more route. **The tests** are `a_confirmation_fails_if_most_of_the_managers_that_answer_refuse_it`, `an_old_copy_is_refused_whether_or_not_the_servers_restart` and `giving_up_lost_managers_gives_up_no_silent_drive`.
No test has only one manager hear the drive that knows better.
