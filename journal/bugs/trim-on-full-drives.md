# Trimming a whole volume could leave its drives full for good

Reproduction: the story `trim-on-full-drives` of the independent check, which failed 4 times in 9. It is a hole in
[an earlier fix](trim-refused-on-full-drive.md).

**How it showed.** A volume that once had a snapshot was trimmed from end to end on full drives. Every trim succeeded, no layers were merged,
and everybody's writes went on failing.

**The cause.** Managers merge a volume's layers when a drive reports trims that freed nothing. It reported only those that had taken from its
reserve, and forgot them as soon as it had room for a moment. On a drive that is all but full, room comes and goes many times a second.
Becoming full sets off a merge too, but only once, and that had been before the trims.

**The fix.** A primary reports every volume that has had such a trim in the last 10 s, whatever its room. The managers decide: they merge if
any of the volume's drives lacks headroom. If none does, the volume is due when one next fills up.

**Tests.** `a_trim_is_reported_even_if_it_found_room_or_room_came_back_before_the_report` catches the planted bug `only-short-trims-are-reported`.

**The cost.** A few bytes in a report for each volume that is being trimmed. Trims set off merges from 92% full, and not only from full.
