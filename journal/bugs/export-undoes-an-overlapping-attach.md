# An export undid an attach that overlapped its own

**Found.** It was what [an earlier fix](export-lets-go-between-its-steps.md) had left. The URI that the other command printed was dead once the export had ended.

**Cause.** The export's detach was as of a revision that it asked for after its gateway had answered.

**Fix.** The answer to an attach gives the revision at which the volume was attached, and the detach is as of that. Whichever of two attaches comes second raises the bar that stops it.

**Test.** `an_export_undoes_no_attach_that_overlaps_its_own`.

**Cost.** None measured. Managers of release 2 do not give it, and one that has just started may give a later one.
