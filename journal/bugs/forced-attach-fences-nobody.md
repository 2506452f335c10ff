# A forced attach on the holder's gateway fenced nobody

A separate model run that tested clients found this. `attach --force` printed a stalled import's own URI, and the import later overwrote the guest's data. It also left a migration's destination free to take the volume.

- **Cause.** It inherited any holder's name, and then passed for a repeat, which changes nothing.
- **Fix.** It inherits the name only of a successor that force has promoted, and it ends every other attachment. A late one spares later invitations.
- **Test.** `forced_attaches::`. `a_late_forced_attach_does_not_undo_a_handover` began with a forced attach that changed nothing, and now leaves that step out.
- **Cost.** None.
