# What became of the leads about commands and the map

Separate model runs listed these, from reading release 2 and its journal. "Read" means that we checked the code and ran nothing new.

## Fixed

| Lead | Where |
|---|---|
| A token is forgotten after a purge, a move or 16 rollbacks | [Tokens](bugs/token-creates-a-second-volume.md) |
| `map confirm` succeeds on one manager's word, and gives up drives with lost managers | [`map confirm`](bugs/map-confirm.md) |
| A clone that is attached to be flattened is detached after `volume uri` | [Flattening](bugs/flattening-detaches-a-hypervisors-clone.md) |
| Racks' names with look-alike letters count as two | [Names](bugs/names-pass-for-others.md) |
| A restarted manager's wrong date purges the trash | [Dates](bugs/wrong-date-purges-the-trash.md) |
| A finished delete is called cancelled after an undelete | [Jobs](bugs/finished-job-is-called-cancelled.md) |
| `gateway remove` races with an attach | `of_an_attach_and_the_removal_of_its_gateway_only_one_succeeds` |
| Losing etcd amid an edit of several records rebuilds only some | A joint snapshot was the one that mattered: `a_rebuild_keeps_all_of_a_joint_snapshot_or_none`. The rebuild mends a clone's parent (read). |
| An original ties with its clone, and a rebuild never hears of a clone or records a duplicate's medium | [Starts](an-earlier-start-has-no-voice.md), and `take_drives` (read) |
| A parent that was purged before a rebuild keeps its space | `a_parent_purged_before_a_rebuild_goes_with_its_last_clone` |
| A drive with no free row takes no posted delete | [Rows](bugs/no-row-for-posted-deletes.md) |

## Open, with an expected failure

| Lead | Why it stays | Test |
|---|---|---|
| A deleted volume returns after an accepted loss and a rebuild, if release 1 deleted it or it has left the list | Nothing that survives records the delete. To infer it from the lack of a record [erased a live volume](reconciling-after-a-loss.md). It destroys nothing. | `an_unlisted_delete_is_undone` |
| Blank drives take an emptied etcd for a new cluster | Every old server must be off, and every manager restarted. What runs then is just what runs in a new cluster. A manager's own files could tell, unless they were lost with etcd. Not built. | `blank_drives_take_an_emptied_etcd` |
| A token is forgotten in the end | No record can keep them all. `holdfast-seen` has no such bound. | `a_token_is_forgotten_in_the_end` |

## Left as they are (read)

| Lead | Why |
|---|---|
| A rebuild of the map, or a rollback job, leaves a flattened clone attached | It is an attachment too many, which `volume detach` ends. The rebuilt map may lack the attach that asked to keep it, so to detach would be the worse mistake. |
| A rename job stalls a flattening | A rename is documented to leave its volume detached, and the flattening's job says that it waits to be attached. |
| A manager that missed a clone's start accepts a proposal | [It needs a peer that has missed the clone too](an-earlier-start-has-no-voice.md#the-doubts-that-were-left). Not run. |
| In `map confirm`, each manager gives up the drives that it alone cannot hear | Any manager that hears such a drive strikes it from that list, and it gets its vote back as a new drive does. |
| `watch_peers` compares `sites_revision` between groups | That only picks between two addresses of one shard. A move makes every route that names the shard fresher, so they differ only until those have arrived. |
| A clone that one rebuild missed is lost with its snapshot, and so can be changes that release 1's rebuild missed | Both follow `--accept-missing`, which says so (Q12). The next rebuild lists them. |
| A rebuild undoes a forced detach or a drain that warned of it | The command must work while no group can save it, and its answer says so (Q17). |
| A 65th unsaved delete frees nothing | The first 64 free their space, after which groups can save again. |
| `balanced` is said of uneven drives | It is documented to mean that the balancer has no move to make. |
| A process that is rolled back just as `upgrade finish` commits is refused | It loses nothing, and runs once it is upgraded again. |
| A manager that has acted on a fork's lost side must be restarted | Its memory is the evidence against that fork, and `status` says to restart it. |
| A drive that opens for over ten minutes can be overruled | Only by an operator. Without a bound, a hung drive would bar every remedy. |
