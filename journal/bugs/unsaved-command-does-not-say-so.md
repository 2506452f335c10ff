# A command that a rebuild could undo did not say so

**How it showed.** With two servers of three dark, `volume detach --force` printed only that it had succeeded. etcd was then lost, and the rebuilt map had the volume attached again.
Q17 allows that only if the command says so. The independent check's story is `unsaved-detach`. Drains, maintenance, scrubs and pauses of the balancer were the same.

**The cause.** These commands must work while no group serves, so they wait only two seconds to be saved. The answer was the same either way.

**The fix.** If the record still has an intent when the answer leaves, the answer has the header `holdfast-unsaved`, and the command prints a warning. It still succeeds.

**What was rejected,** on paper.
- Failing the command. A forced detach comes before the delete that lets a full group serve again.
- The status 202, which a caller that expects 200 would take for a failure.

**The cost.** None. The change itself can still be lost, since nothing but etcd is there to hold it.

**Tests.** `map_rebuild::a_command_that_a_rebuild_could_undo_says_so`. The planted bug is `unsaved-change-is-not-mentioned`.

**The review** read the case of a forced detach that rides on a stuck change, and found nothing.
