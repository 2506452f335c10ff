# A restore resumed over lost blocks

A separate model run that tested backups found this. After `accept-loss`, a repeated restore said "Restored", and thousands of blocks gave errors.

- **Cause.** It trusted its mark, whatever had happened since.
- **Fix.** The managers call such a volume `damaged`, and refuse to [finish](../unfinished-volumes.md) it. Restores and imports then begin again in a new volume.
- **Test.** `one_that_a_loss_has_touched_is_not_finished`.
- **Cost.** The part that was restored is restored again.
