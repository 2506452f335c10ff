# Of two changes at once, both succeeded and one had no effect

Promise C1. A tester of the operator's tools found it. It needs no fault.

**How it showed.** Of 100 pairs of `volume limit` commands that ran at once, one for requests and one for bandwidth, 15 to 21 lost a limit. Of 100 pairs of `volume resize --size +N`, 58 to 80 lost a growth.

**The cause.** Each command looked at the volume, and only then took [the revision that its change names](bug-late-forced-detach.md). A resize did not depend on the size either.

**The fix.** They take the revision first, and a resize depends on the size.

**The cost.** Of two such commands at once, one now fails and must be repeated. At first that also befell a size that was given outright, as a tester of the fix found. Such a command now asks anew.

**Tests.** `overtaken_commands::of_two_changes_at_once…` on real processes, and `late_calls::a_resize_does_not_build…`, which catches the planted bug `resize-overlooks-the-size`. The tester's script then lost no update in 100 pairs of each kind.

## Two equal growths

**This is still open.** Two commands that add the same amount ask for the same size. The second finds the volume as it wants it, exactly as a repeat of the first would, and succeeds. Each prints the volume's true size.
No rule over today's requests and records can tell the two apart, which the test `known_bug_two_equal_growths…` shows by sending the same request twice. A fix needs a token in the request and in the volume's record, and so a new format of the map.
That was not built. A size that is given outright is not affected.
