# A verdict on each known loss, wrong answer and leaked key

Release 3 was frozen with 13 ways to lose data, 6 wrong answers, and 2 keys that outlived a revocation. Where data and availability conflict, data wins, so a refusal or a wait counts as a fix.
Of the 21, 9 are fixed, 7 cannot be told from a harmless history, and 5 are open. No cost here was measured.

## Fixed

| Bug | The rule | Its cost | Test |
|---|---|---|---|
| A misaligned partition beneath LVM | Every partition beneath a device is judged, at any depth. | Such a drive no longer opens, even if the volume's own offset makes up for the partition's. | `a_misaligned_partition_is_refused` |
| One backup beneath a mount point admits all | A volume that knows a folder must find its own backups there, under its name or a former one. | The first backup after a rename reads other catalogs until it finds the volume. | `one_backup_beneath_a_mount_point` |
| A new copy that was a witness is erased unverified | It goes as any former witness does, once a counted copy has been read in full. | Guests wait that long for its room. | `a_new_copy_that_was_a_witness` |
| A forgotten token acts again | Once tokens of its kind may have been forgotten, a call that has one and no `holdfast-seen` is refused, unless it is a known repeat. | A script that sends no such header stops creating volumes after about 16,000 purges in its cluster, and stops rolling a volume back after 256 times. | `relies_on_its_token_only` (two tests) |
| Blank drives take an emptied etcd for a new cluster | A manager that has any [mark](marking-a-groups-progress.md) confirms no map without groups. | To begin afresh on the same managers takes `map confirm`. If every manager's files are gone too, all that runs is what runs in a new cluster. | `blank_drives_found_a_cluster` |
| [A manager that had been off](bugs/stale-manager-lets-gone-back-drives-serve.md) lets gone-back drives serve | A manager that starts lets no drive start until it has merged the marks of most managers. | After a cut nothing serves until most managers run, which the guide already said. Each start fetches every other manager's marks once. | `a_manager_with_old_marks` |
| [`trust-survivor` takes back doubted writes](bugs/trust-takes-back-saved-writes.md) before `upgrade finish` | It needed release 2's messages, which no process speaks any more. | None | `trust_keeps_doubted_writes` |
| A revoked server's file keeps the permits' key | [A new authority brings a new key](rotating-the-shared-keys.md). | There | `a_new_authority_retires_the_key` |
| A revoked manager's files write to etcd | [Earlier certificates are retired](rotating-the-shared-keys.md#etcd). | There | `a_former_managers_files_stop_writing` |

For the stale manager we first meant to have each drive wait for most managers' answers to its claim. But a manager that has yet to read the map does not know that drive's groups, and answers with no marks.

The simulator's managers keep their marks, so they no longer confirm an empty map. The planted bug `empty-map-confirms-the-next` needs that, and is now caught only by its directed test, whose managers have none.

Promise K12 had been loosened, so that `backup run --label` took a whole set if one member had the label. The run now fails for such a set. To back up only the labelled member would mix instants.

## No design can tell

Each of these has a harmless twin that leaves the same behind. A refusal would have to refuse the twin too, so the last column says what that would take.

| Bug | Its twin | To refuse both |
|---|---|---|
| [A second guest over TCP passes for an idle first one](bugs/guests-that-cannot-be-told-apart.md#what-is-left) | The first one's redial, which sends the same bytes | Every guest over TCP loses its disk at each restart of its gateway and each broken connection, against G11. |
| The first then repeats a write over the second's | The same | The same |
| A restored guest deposes a later one that uses NBD or is paused | That later guest's own migration. Its source shows nothing when it leaves. | No such guest can migrate. To demand `--from` only moves the question to whoever types it. |
| [A guest runs with stale pages while both gateways are away](bugs/stale-guest-runs-on.md#what-is-left) | None is needed: no process of ours runs, and QEMU asks nobody. | Every read during a migration waits for a whole pass over the guest's memory. |
| Every drive goes back within the marks' window, and the gateway has gone | The write never came. | Each commit waits for the managers, against L6. They can go back too. |
| A woken original, once the map has lost its clone's start | There was no clone. Nobody who answers has heard of one. | No rebuilt map, and no group without managers, can ever serve. |
| A clone from release 2, on a disk with no name, starts before its original | The original itself, which may have a new address | Every drive of release 2 needs `adopt --newest`, which is then a guess too. Refusing only those at another address was tried (4b1a0f49a). Release 2's own stored cluster then did not open. |

For the clients over TCP we also weighed a process that holds their sockets across a gateway's kill. It would not cover a reboot or a broken connection.
And a bar on whoever follows a redial's goodbye would pass both tests, but not if the second client is killed, and it would keep every guest that has outlived a restart from booting again.

## Open

| Bug | Faults | What was tried, and why it stays |
|---|---|---|
| A merge does not wait for an old copy | Three: a copy is out and lacks room, and one block rots on both others. | A wait for a drive that cannot be opened was tried (4b1a0f49a), and taken out: a destroyed drive then stopped merges, and a rebuild that needed their room, until it was drained. The same wait for a running copy without room passed its test, and was taken out again. That copy needs the merge in order to catch up, and there is no witness, so every later write would stay on two drives until a volume was deleted. The same two rots would then lose more. |
| The last disk to stop cannot bear [the mark](bugs/stale-guest-has-several-disks.md) | Two, on a host with two gateways: a restart, and later a kill during the stops. It was one. | Each disk is now marked as soon as logging begins, and a lost disk has a mark that says both. So a kill now holds an idle guest's destination too. A disk that has been idle since it redialled is left out: its guest may be paused, its rings would then never stop, and every such migration would be held. Watching the guest's memory tells too late. |
| After `trust-survivor` a block [reads as older data](bugs/sealed-doubts-are-given-up.md#what-is-left) | Three or more: the write and its seals rot on each drive. | Not built. If its record has rotted too, nothing says which block it was. `accept-loss --distrust-survivors` already gives errors instead, for the whole group. |
| [An unlisted delete is undone](reconciling-after-a-loss.md) | Three or more: a copy misses the delete, the others are lost, and so is etcd. | Not built. To infer a delete from the lack of a record once erased a live volume. |
| A client that comes without the managers [does not stop a late forced delete](bugs/late-purge-of-an-attached-volume.md) | Two: the gateway is cut off, and a forced delete arrives after its caller has given up. | Not built. Either the client waits for the managers, and no guest or tool can start on an attached volume while they are away (L6), or force waits for the gateway, which is what force is there to avoid (C11). A time limit on the call does not bind a swap that is already on its way to etcd. |

## What is left

Nobody else has tried to break these fixes. The simulator does not make a manager wait for the others' marks, so only real clusters test that, and `status` does not name the wait.
For `trust-survivor`, a recovery could keep a frame whose record is whole, with markers for its data. That changes [the seals' fourth rule](sealing-the-last-write.md#the-rules), so it needs the model first.
