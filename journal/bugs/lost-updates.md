# Of two changes at once, both succeeded and one had no effect

Promise C1. A testing model of the operator's tools found it. It needs no fault.

**How it showed.** Of 100 pairs of `volume limit` commands that ran at once, one for requests and one for bandwidth, 15 to 21 lost a limit. Of 100 pairs of `volume resize --size +N`, 58 to 80 lost a growth.

**The cause.** Each command looked at the volume, and only then took [the revision that its change names](late-forced-detach.md). A resize did not depend on the size either.

**The fix.** They take the revision first, and a resize depends on the size.

**The cost.** Of two such commands at once, one now fails and must be repeated. At first that also befell a size that was given outright, as a testing model of the fix found. Such a command now asks anew.

**Tests.** `overtaken_commands::of_two_changes_at_once…` on real processes, and `late_calls::a_resize_does_not_build…`, which catches the planted bug `resize-overlooks-the-size`. The testing model's script then lost no update in 100 pairs of each kind.

## Two equal growths

Two commands that added the same amount asked for the same size. The second found the volume as it wanted it, exactly as a repeat of the first would, and succeeded.

**The fix.** Such a command brings a token, and the volume's record keeps that of its last growth. A request that finds its size under another token fails. A size that is given outright is not affected.

**Rejected on paper:** failing a call that finds its size and has made no edit itself, which needs no new field. Two managers can plan the same edit, and etcd does not say whose swap landed. And a repeat after a lost answer would fail although it had succeeded.

**Test.** `of_two_equal_growths_at_once…`, with the planted bug `equal-growth-passes-for-a-repeat`.
