# A hostile review of the last fixes

Seven fixes had been reviewed only by reading, and the spill had never run on real processes. This review read them again, with the new fields on the wire, and ran the spill.

## What broke

Groups took any date that a gateway [named as a writer's](bugs/unheard-writer-overtakes-nobody.md), and kept it across attachments. So a hostile former owner could hide a later tenant's writer, or have
a later tenant's migrated guest refused. Both take a forced attach or an owner's restart in the middle of a migration, and both were reproduced with a lane and scripted groups. That entry says what became of them.

## The spill on real processes

No ordinary run fills a drive's rows. So the program was built with no free rows for tails, and with a line in the log for each spill that it wrote or loaded. The outside check then played one seed of each of these.

| Stories | Spills written | Loaded at a start | Violations |
|---|---|---|---|
| 27 rounds of `power-cuts`, `site-cut`, `staggered-cut`, `lone-survivor` and `rot`, with 357,676 requests | 2,767 | 164 | 0 |
| `cut-off-medley-on-full-drives` | 55 | 1 | 0 |
| `cut-offs-in-turn` | 93 | 16 | 0 |
| `cut-off-write-and-a-checkpoint`, `-on-a-witness`, `-and-many-epochs` and `-rots-on-two` | 90 | 4 | 0 |

None of these aims damage at the spill, or makes sure that compaction runs beside it. Damage to one block has its test in the store's torture.

## What held

All of this is by reading.

| Fix | Suspicion | Why it holds |
|---|---|---|
| [The spill](bugs/drive-without-free-rows.md) | Compaction moves or frees its blocks | They are held, and a segment with a held block is never taken. |
| | A cut finds the old one overwritten | It is freed only once both copies of the next superblock are durable. |
| | A pointer outgrows its 24 bytes, or the superblock, on a large drive | An address is always five bytes. |
| | A damaged chain loops | Each block is held as it is read, and none can be held twice. |
| | A full drive takes checkpoints for ever, to free the last one's spill | A spill calls for one only when no tail is left. |
| [Entries' sizes](bugs/sparse-copy-is-begun-for-ever.md) | A volume's sum drifts to zero as nodes split, and its row goes while it has entries | Whole nodes are added and subtracted by one function, and a volume's first key in a node is always written in full. |
| [The embargo](bugs/embargo-is-evaded.md) | A primary counts an acknowledgement, but fails to take its embargo | It takes that first, and a working store never refuses to rewrite a row. |
| | A late acknowledgement embargoes a rebuilt cluster | A drive keeps only the newer version. |
| [Dated reports](bugs/late-message-passes-for-an-endorsement.md) | A pong from a manager's earlier process counts for its later one | A broken connection takes both its pongs and its endorsements with it. |
| [More standbys](bugs/both-standbys-hang-before-a-cut.md) | The proposal always goes to a manager that has lost etcd | Each repeat goes to the next manager's turn. |
| | Offering and trimming undo each other | Standbys are trimmed only while the group serves. |
| [A successor's later deltas](bugs/witness-misses-four-epochs.md) | It proves its own old block, before it has the earlier deltas | A marker that reaches that test is newer than the later delta's base, so the base proves nothing. |
| [A repair's lineage](bugs/another-history-proves-a-block.md) | It lets a wrong block through | It can only lower what a drive vouches for. |
| [The tail of two voters](bugs/survivors-rotten-tail.md#a-write-that-rots-on-two-copies) | A hostile gateway writes markers of loss, so that any failover stalls its neighbours | It can write only those that a parent's servers have attested. |
