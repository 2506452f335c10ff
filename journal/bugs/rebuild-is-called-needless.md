# A rebuild was called needless although drives had returned with newer records

**How it showed.** After `map rebuild --accept-missing`, the missing drives came back with a later record of a volume. The managers noticed nothing, and another rebuild said
that the map was current. The guide told the operator to empty etcd by hand.

**The cause.** A rebuilt map contains every earlier version, and did not remember that it had been made in doubt.

**The fix.** The map lists the drives that its rebuild needed and did not get. When one of them runs, `status` asks for another rebuild, and that is carried out.

**What was rejected.** Refusing the map at once. One drive that comes back to life would stop every failover in the cluster.

**The cost.** None until such a drive returns. A group that has gone on without it still treats its copy as an old one, as the operator had agreed.

**Tests.** `map_rebuild::a_rebuild_that_went_on_without_drives_is_done_again_when_they_return`, and the planted bug `rebuild-forgets-its-doubts`.

**A smaller fix beside it.** A delete said that it was waiting to be saved, when all its groups but a stalled one had erased the volume. Those groups now count as
having saved it: `intents::a_delete_that_enough_gaps_prove_does_not_wait_for_a_stalled_group`, with the planted bug `gaps-save-no-delete`.

**The command also said too much.** The independent check once saw it call a map current, just before silent drives returned with changes that had never been saved,
and the managers refused that map. No drive that was running could have known (Q14). It now claims only that the map has every saved change.

**The review** found that the warning had no way out, so it now names the drives and ends with their removal. It also found that the first
rebuild's record outranked the one that returned, which has [since been fixed](returning-record-loses-to-the-rebuilt-one.md).
