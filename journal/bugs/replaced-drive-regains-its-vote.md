# A replaced drive regained its vote

**Who found it.** The simulator, in [seed 404309550796](../chance-failures.md).

**How it showed.** A drive that had been taken out was elected again, with half of its server's vote. Two running servers of three were then no majority.

**The cause.** A late report made a manager suspect a twin, so the slot no longer showed that the drive had been replaced.

**The fix.** A drive without a vote gets one only if it is up and no twin is suspected, or if its server has no other voter.

**Our wrong guess** was that being up would do. The late report itself shows the drive as up, until the next one comes.

**The test.** `a_replaced_drive_regains_no_vote_by_a_late_report`. The seed itself has since been dealt anew.

**The cost.** None known.
