# A detach succeeded because somebody else had forced one

Promise O3. A testing model of the operator's tools found it by reading, and it was then reproduced on real processes.

**How it showed.** A plain `volume detach` waited for a gateway that was frozen. Somebody else detached the volume with `--force`. The first command printed "Detached" and succeeded, although no gateway had made the last writes durable.

**The cause.** The command waited until the attachment had ended, and the map did not say how it had ended.

**The fix.** A volume's record has `released`, the last generation that its gateway let go of. Nothing but that gateway's word sets it. A plain detach succeeds only if that is the generation which it asked to end.
So it also fails after a forced attach, and so do a plain delete and rollback, which begin with a detach.

Failing whenever the generation has risen would have needed no new field. But it would miss a forced detach, and would fail a sound detach that an attach follows at once.

**The test** is `overtaken_commands::a_detach_succeeds_only_if_the_gateway_has_let_go`, and it catches the planted bug `forced-detach-passes-for-clean`.

**The cost.** The map's format is now 13. If the volume is attached and detached once more between two of the command's looks, it cannot tell how its own detach ended, and fails.
