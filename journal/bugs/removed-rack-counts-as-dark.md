# A retired rack counted as dark for ever

Reproduction: `removed-rack-counts-as-dark`.

**How it showed.** A rack was removed and switched off. When two others later lost power, groups that were left with one copy waited ten minutes
for a new member, and not one.

**The cause.** Managers wait longer the more racks are dark, since the whole site may be going. They counted every rack that had ever had a drive.

**The fix.** A rack counts only while some drive in it holds a copy. That also covers a rack that was lost and rebuilt, and never removed.

**Test.** `rebuild::a_rack_that_has_been_retired_does_not_count_as_dark` catches the planted bug `retired-rack-is-dark`.

**The cost.** None.

**The script** was kept in 3 runs of 3.
