# Verdicts on what the journal admitted about drives and copies

A separate model run listed every loss and doubt that the journal and the manual admitted at release 2. These are the rows about drives and copies, and the leads that testers had only read.
**Impossible** means that two histories need different answers, and leave the same behind. **Open** means none of the three: it is possible to fix, or was not tested.

## Fixed

| Admission | Fix |
|---|---|
| A manager that missed a clone's start accepts the original's proposal | [The swap compares the drive](bugs/proposal-outlives-its-start.md) |
| `trust-survivor` takes back intact writes | [It keeps the longer history](bugs/trust-takes-back-saved-writes.md), once release 3 is active |
| A plain drain gives a drive up, even one that has only just gone dark | [It takes `--give-up-blocks`](bugs/plain-drain-gives-blocks-up.md) |
| A move's source, or a former witness, is erased unverified | [Moves](bugs/move-erases-its-source-unverified.md), [witnesses](bugs/witness-erases-itself-unverified.md) |
| One drive drops the last write, a second damages it, and the third is late | [Seals](bugs/lost-and-rotten-last-write.md) |
| A last write that is damaged everywhere passes for torn | [Seals](bugs/last-write-rotten-everywhere.md) |
| Drives that are rolled back serve older data, even after the third returns | [Marks](bugs/two-rolled-back-drives-overrule-the-late-third.md), but for the window below |
| A displaced namesake votes, ties with its clone, or is believed by a rebuild | [An earlier start has no voice](an-earlier-start-has-no-voice.md) |
| An original recruits and wins the vote | [The same](bugs/woken-original-overwrites-the-good-copy.md) |
| Adoption or a format writes beneath a running server | [They trip its alarm first](bugs/adopt-writes-under-a-running-server.md) |
| A running store never checks a page's second copy | [The scrub does](bugs/scrub-leaves-damaged-pages.md) |
| `scrub --wait` and `drain --wait` pass over witnesses | [They ask the gate](bugs/remove-erases-a-former-witness.md) |
| A write was once found in only two racks | Probably [this](bugs/moved-servers-save-writes-in-one-rack.md). `drives-change-racks` passed in one further run. |
| A large discard passes over markers | [Listings have them](bugs/discard-passes-over-markers.md) |
| The models have no torn writes | `testing/model/src/seals.rs` has |
| A rebuild records the medium of a duplicate that stands aside | `take_drives` keeps the last start's, or none. This was only read. |

## Impossible

| Admission | One history | The other | Why nothing tells them apart |
|---|---|---|---|
| Every drive lies about flushes | The write was saved, and all dropped it. | It never came. | The drives hold the same, and its gateway has gone. |
| Every drive goes back within the marks' window | The same | The same | No mark has left the drives. To wait for one would put the managers into each commit, against L6. |
| A false `adopt --newest` | The originals ran on, and are away. | They did not. | The duplicates are the same, and the operator has vouched for them. |
| A block rots on three drives once a verification has passed it | It rots just after its last reading. | It does not. | Some reading is the last before any erasure. The same rot just after the erasure loses it too. |
| A merge goes on while a drive that was let go is away | The same | The same | The merge has just read each block that it moves, and three copies take it. |
| An unsaved write that a group went on with is damaged everywhere | A guest has read it. | None has. | Reads leave no trace, so the older block beneath may be a wrong answer. |
| Dark drives are overruled under a restored etcd | They went on. | They did not. | All who could know are dark. |
| A woken original, once the map has lost its clone's start | A clone saved writes. | There was none. | Nobody who answers has heard of it (`known_bug_a_woken_original…`). |
| Originals wake together with their gateway | Clones have run meanwhile. | The managers are only down. | Nothing reaches them, and L6 demands service. |
| A paused server writes to a device that has been taken | It was paused between reading the mark and writing. | It was not. | A device has no write that depends on what it holds. |
| Every copy of `cluster.toml` is lost | | | It has the checksums' key, which is kept off the drives so that guests cannot forge blocks. |

The wait after [a staggered cut's last two racks](bugs/last-two-racks-need-an-operator.md) is of this kind too, and loses nothing.

## Open

| Admission | What we know |
|---|---|
| A clone that was made under release 2 is upgraded before its original | Its store has recorded nothing that differs. The map's address would show most, but also stop any cluster that is readdressed in its upgrade. It has an expected failure. |
| A manager that was off has old marks | [It lets drives that have gone back serve](bugs/stale-manager-lets-gone-back-drives-serve.md), if it starts first. |
| A merge goes on while the old copy runs, has no room to catch up, and there is no witness | Each would otherwise wait for the other. Rot on both counted copies then loses a block. Only read. |
| With no room for a rebuild, a merge forfeits a drive that cannot be opened | It is [a choice](bugs/late-drive-passes-for-replaced.md) between that and a rebuild that waits for an operator. The loss takes two more drives. |
| Voters pulled a tail in an abandoned attempt, and its source is gone | The block beneath reads as an error. No test was written. |
| A successor's suppliers do not cover its gap | It takes an old image, a cut-off write and two more losses. No test was written. |
| After 24 more breaks, another history can prove a block again | No test was written. |
| An unforced format only samples a large device | Reading 15 TB takes hours. It was not changed. |
| Some file systems hide their sectors | The check cannot see beneath NFS, FUSE or ZFS. |
| Dropping an excused drive asks for no further witness | Managers replace silent standbys within seconds, and only a cut in between needs an operator. Only read. |
| A changed WWID everywhere makes every drive a duplicate | That stalls, and `adopt --newest` ends it. We have no such hardware. |
| A server restarts between the end of its scrub and the command's last look | Its count of objects that were not compared is forgotten. They were read all the same. Only read. |
| A shard may take a peer's address from a stale route | That lasts until the drive's next report, which brings it the route. Only read. |
| Compaction may not start on the smallest drives under constant load | Its seed has been dealt anew, and was not sought again. |

Release 4 has [later verdicts](verdicts-on-the-known-losses.md) on some of what is left here.
