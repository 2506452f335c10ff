# The managers know that a volume is being filled

"This volume holds part of an image" was a name, a holder's name or a label, and only some commands heeded each.
Now `VolumeRecord::is_unfinished` says it, every request passes `decide::unfinished::check_allows`, which has no wildcard, and the scheduler asks too.

## Where the mark is kept

| Option | Verdict |
|---|---|
| A field of release 3 | It cannot be written until `upgrade finish`, so a second mechanism would have to cover the days before. |
| Derive it from the holder's name | An evacuation ends the holder. |
| Refuse to end that holder | A dead host could not be evacuated. |
| **A label that only managers can write** | Chosen. Release 2 stores it, the catalogs save it, and no format changes. The API hides it, and refuses its key. |

A new volume keeps its name, `_importing.NAME`, as its mark, and a rename is refused. The label is written by every change of attachments that begins or ends with a filler as the holder, which also covers a volume that release 2 left held.

## What ends it

A rollback does, and the request `Finish`, which names the generation of the fill. The managers refuse it if anything has had the volume since, if the gateway did not save that generation's writes, or if an accepted loss has touched a new volume.
`volume accept-partial` is the operator's word, and waives the last two. `Finish` names and protects a volume in the same swap.

A plain release was considered, since release 2's command ends an overwrite so. But a refused attach used to advise that very release.

A rollback keeps the mixture in the trash, since it may be the only copy of what a guest wrote after the snapshot. Its name says what it is, and it comes back only under a new one.

## Cost

- Release 2's command line attaches and renames `_importing.NAME` as an operator would, so those two are refused only after `upgrade finish`. The upgrade guide installs the new program everywhere first. [Its overwrite](bugs/unfinished-among-mixed-builds.md) is treated likewise.
- An unfinished volume gets no snapshot or backup.
- An overwrite takes one more change of the map. Not measured.
- A mixture that release 2 had already freed, or copied into a snapshot, has no mark and cannot be known.
