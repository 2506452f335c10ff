# A volume was overwritten after `volume protect`

A separate model run that tested clients found this. The import held the volume and waited for its pipe, and `protect` succeeded.

- **Cause.** Only the command checked, once.
- **Fix.** The managers refuse protection while [a filler](../unfinished-volumes.md) has the volume.
- **Test.** `protection_is_refused_while_it_could_not_stop_a_filler`.
- **Cost.** None.
