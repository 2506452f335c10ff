# Clones from before the upgrade outdated their originals

**Who found it.** A separate model run that tested upgrades.

**How it showed.** Copies of release 1's drives started first after a stop. They served nothing, but then neither did their originals.

**The cause.** Such a drive has recorded no medium, so it was no duplicate, and counted a start.

**The fix, its test and its cost** are those for [retired originals](retired-originals-disqualify-the-moved-drives.md).
Release 2's `--newest` leaves no medium either. So such a drive stands aside only if its count is lower than the map's.
