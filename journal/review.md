# A hostile review

A model run that wrote none of it read all of `replica`, `volume`, `manager/src/decide` and `store/src/recovery`, looking where
the simulator and the model cannot: at large sizes, at several faults at once, and at what operators do to drive files. It
was a reading with three experiments on real processes, not a proof. It found no way to lose saved data or give a wrong
answer with fewer than three faults in one group.

## Found and fixed

**One guest's trim could stop every volume of its groups.** Over a snapshot or a parent, a trim leaves a marker object for
each mebibyte, and markers were charged to no allowance. Once the directory was full, each copy refused an operation that
already had its number and left the epoch. The gateway resent it, and ended the next epoch too. On a default local cluster,
snapshotting an empty 100 GiB volume and discarding it hung after 63 GiB, and a read of *another* volume then hung too.
`mkfs` on a large clone does the same. The simulator's guests touch a few objects, so it could not get there.

Now the primary asks its store what the markers would take, and charges that (`leader/need.rs`). A trim that can only add
objects gets ENOSPC from a full drive, and one that may free something uses the reserve. A merge's step is charged for two
maps even if it moves only markers. Charging every trim was rejected, since trims are how a full drive is emptied.
`space::trims_that_fill_a_drive_stop_no_other_volume` is the test.

**An old image could stand in for a damaged authority.** The only evidence against an understudy was the others' `settled`,
which is saved lazily. But a version in any copy's head proves that its epoch served, and so that every counted copy had
activated it. A voter that has not is now taken for an old image, as understudy or as authority (`votes::exposes`). This
came from reading, and has a unit test only.

**Two drives with one identity.** A drive's image was restored to the wrong server while the original ran. The later start
took the identity, and the data stayed right. But the original showed as "starting" for ever, logged that its groups could
not serve, and kept running its copies' roles. It now fails, with a message that says what happened.

## Left by the review, and fixed since

- **Markers over nothing** filled the directory, and took writes from every volume: [trims over nothing](trims-over-nothing.md).
- **Deleted volumes' fences** were never collected, and only the primary's notes were counted: [gaps](deleted-volumes-as-gaps.md).
- **Two drives with one identity on one thread** were not told apart. Now both fail, as soon as the second's superblock is read and
  before it is written to. Keeping the one with more starts was rejected: an image from the present start has as many, and the two
  may be one device by two paths.
- **A cut in a first format** could leave garbage in a superblock's place, which looks like somebody else's data. A format now
  begins with a mark, just beyond the blocks that a blank drive must have zero. Trusting "only one odd block" was rejected, since
  that is what a RAID member or a partition table looks like. [The format](../docs/design/on-disk-format.md) has the order.

## Limits that remained

- A drive that is counted at once, to give a lone survivor its second copy, may use up its last notes while it catches up. Its
  group then waits until the other copy returns or the drive has room. These notes are now called rows of metadata, and the bug is open:
  `known_bug_a_counted_recruit_runs_out_of_rows_of_metadata` shows such a copy take the last row and never finish. That its group waits is by reading, and a recruit that
  takes long may now become a witness instead. A fix must know how many fences are to come before it chooses the recruit, which changes the protocol. We have not built one.
- Two paths to one device, on *different* threads or servers, both write to it until the later displaces the earlier. This has since been fixed for [threads](bugs/two-paths-to-one-drive.md) and for [servers](bugs/two-servers-share-a-device.md).
- When a gateway shows that a group lacks saved writes, only that lane is refused. Other gateways' volumes are served. This has [since been fixed](bugs/group-forgets-that-it-is-behind.md).

## Suspicions that were unfounded

| Suspicion | Why not |
|---|---|
| An empty page with `more` set ends a listing early, so a sync or a merge skips objects | The store filters before it counts, so such a page is always full. |
| `lost_versions[&index]` panics after a silent source | Only blocks that the first source reported lost are asked of others. |
| A stale or repeated chore merges layers again | Its upper layers are empty by then, and numbers are never reused. |
| A kill in the middle of releasing a write replays it over a later one | Later writes are released, or answered, only afterwards. |
| The remembered block of a patch outlives a snapshot or a refusal | Its key includes the layer, and a refusal forgets it. |
| With all of etcd wiped, new groups erase the old ones' copies | `local up` refuses to start such an etcd, and managers doubt a map that is behind a report. Only the first was tried. |

## Fault tests that were changed

| Change | Verdict |
|---|---|
| Damage: `HistoryLost` for an unreadable seal or the block after it | Sound. Either could hold an acknowledged commit. It is capped at two blocks, must name the block, and salvage must find everything. |
| Lying drive: `Foreign` | Sound. It is accepted only after a misdirected write, with both front superblocks really gone. |
| Managers' rebuilds compare members, not their number | Stricter. |
| Simulator: a copy that was never activated is no second voter | The old excuse was wrong, since such a copy has no vote. The new one allows errors and stalls, never wrong data. |
| Simulator: ENOSPC after a delete | **Weaker**, and widened once more for the allowances: it applied to drives of any size, and to any number of seeds. It is now confined to the smallest drives and to 5 seeds in 100. One seed in 300 used it. |
| Waiting until killed processes are no longer listed | As strict. It waits before the next step, and no verdict changed. |
| Eight kinds of stall, not seven | Stricter. The eighth has the same budget. |
| Simulator: cut the power even if a flush storm does not build up | As strict. The seed still fails. |
| Simulator: ENOSPC from a drive that ordinary volumes fill | The same excuse in more places, and now confined to the smallest drives too. |
| Simulator: 150 seeds of whole-cluster cuts, not 120 | As strict. The old seeds still run, and the count to reach is the same. |
| Simulator: snapshots' seeds must do named deeds | The old check was wrong: it demanded deeds that this profile never does. |
| Simulator: one harmed drive between two calms; a replaced drive stops lying | Narrower, but it is the fault model that the excuses assume. `disaster` still harms several. |
| Simulator: a delete may wait for a purge | Sound. It is allowed only while some group may need an operator. |
| `disaster`'s rack cut rests its guests once they are served again | **Weaker**, to spare the host's disk. The cuts still fall under load, but the rest of that rebuild does not. Undone since: the guests work until the rebuild has finished. |
| Rebuilds are cut only on the wiped drive, and once well under way | Stricter. |
| The test of a stray gateway start was dropped | Its mechanism is gone, and the two-step release has a test of its own. |
| `9320c43`: power cuts and gateway kills over 40 ms flushes, on smaller drives | Stricter against early promises. But no test killed a gateway over fast drives any more, so one does again. `a_flush_reaches_the_media` asks for two copies, not three, which is all that is promised. |
| `9320c43`: the takeover tests | The new ones are sharper, but **two cases were lost**: a frozen gateway whose connections survive, and any frozen primary when the tests do not run as root. Both are back, beside the new ones. |
| `7b255a1`: background scrub, and a map that goes backwards | Additions only. The second accepted any problem in status as the explanation; it has since been made to demand the right one. |
| `f13ab6c`: `fstrim` must go from over 165 MiB to under 85 | Stricter: that is still 80 MiB, with both ends fixed. The old test was wrong. It took the first reading over 100 MiB as full, and 73 MiB can never be freed, so an early reading could not pass. |
| `8d1f89f`: the simulator's first excuses | It changed no older test. But one was **too wide**: a group that was ever exposed could need `accept-loss`, or hold up a delete, in any later storm. That now ends at the next calm. |
| `d6c769a`: copies are compared with their bad sectors | Stricter. |
| `cb7c6fa`: that comparison opens a drive with bad sectors by salvage | Sound. The running drive must be healthy first, and what salvage finds must still equal the other copies. Bad sectors are forgotten at a calm, which is the fault model above. It also spared `full` its smallest drives, which was weaker and has been undone. |
| `ea7b41b`: ENOSPC is excused once drives were filled | The same for `full`. In the new ambush it was **too wide**, since nothing asked for the space back; now guests write again with no excuse. All ambushes have had one drive size since, which is narrower; `mixed` has the others. |
| `old-image-beside-damage` spares a drive's last batch | Sound. Damage there is a torn tail, and leaves no trace of the write on any copy. |

## A second look at the damaged authority

The [rule for understudies](damaged-authority.md) was read by another model run as it landed. No way to wrong data was found. But
`accept-loss` did not go back to the understudy, as status promised: it marked the intact block lost, in all eight stalled seeds
that were tried. Only copies that had activated the authority's epoch were taken for its peers, and a source activates at once, while a copy that
objects never does. The unit test gave both the same epoch, and the simulator allows lost blocks in such a group. After the fix, none of seven stalled seeds lost a block.

## A third reading: speed, heartbeats, moves, backup and permits

Again by a model run that wrote none of it, and again a reading, not a proof. It found no way to lose saved data or to
give a wrong answer. Most of its findings need a hostile hypervisor.

| Found | Now |
|---|---|
| etcd is lost with all managers, a gateway has restarted, and the operator starts an empty etcd as the guide says. If the gateway reached a new manager before any server did, it was told that it had no volumes, and discarded its guests' unflushed writes. | Fixed: a map without groups starts no lane. `map::an_empty_etcd_starts_no_gateway...` shows the manager's half. The same race with an *old copy* of etcd's data is **open**. |
| An owner's and a visitor's counts of clients were added as they came. Past 32 bits, every manager that described the volume panicked. A failure's text, of any length and with any escapes, went into every status. | Fixed. `visits::no_report_from_a_gateway_spoils_the_managers_answers`. |
| A permit bounded an object's index but not its group, so each of 16 groups would take the whole volume. | Fixed. `security::hostile` tries it. |
| A migration's source stays a visitor until it says otherwise. It can read on, and a claim that a guest has arrived is always yielded to. The threat model said that the next attach ends a former holder's rights. | `holdfast volume dismiss` ends it, but nothing does unasked. [The threat model](../docs/operating/security.md#the-threat-model) says so. |
| If one end of a move within a rack is written off and then returns, the two are no longer tied. Should the other two copies then go, the group serves from one rack. | Fixed. The record names each member's rack, and the counted copies must span two. That rule replaced the special case for moves. |
| Any write can call itself a resend, and so use the reserve. | Fixed since: [each volume gets a share](a-hypervisors-lies.md). |
| A gateway can name another's volume as stalled in `top` and the dashboard. Nothing is decided from that. | Left. |

| Suspicion | Why not |
|---|---|
| A payload that the frame no longer checks is used unverified | The primary verifies it before numbering it, a follower's store before admitting it, and the lane before answering. Relayed reads and repairs are still inside the frame's checksum. |
| A reused buffer shows another tenant's bytes | Only as much as the kernel has just written is ever exposed, and a buffer is reused only when no payload refers to it. |
| A batch that is written during a slow barrier is credited to it | A barrier's mark is fixed when it is issued. |
| Compaction's copies, which now go into holes, land in a segment that the same round then empties | They are held until the sweep, and a segment with held blocks is refused. |
| A voucher leaves out a follower that was given up, while its groups still serve | The tick that gives it up ends their epochs, and the streams' closure goes ahead of the next voucher on one connection. Leases still rest on each group's own echoes. |
| One silent follower ages the vouchers of unrelated groups | It does, but only until it is given up, 450 ms after the first ping. |
| The two ends of a move, rolled back with their one server, outvote the truth | They do not suffice to serve, and any other counted copy that answers exposes them. |
| An incremental backup misses a deletion that a creation hides | It compares the count after adding the new keys. |
| A guard from before a restore matches a record after it | It is made impossible to meet, and a manager that has not reloaded sees the revision fall. Read only. |
| A huge set of layers in a request keeps a server busy | The check stops at the first layer that the permit lacks. |
| A report finishes another gateway's detach, flattening or snapshot | Those are taken only from the volume's own lane. |

| Changed test | Verdict |
|---|---|
| `d5ca247`, `b46e06e`: the damage test makes room first | Sound. Only its preparation changed, and it still asserts that there is a journal to damage. |
| `73f82a1`: erasing objects in place of deleting a layer | Sound. That operation is gone, and the workloads do what replaced it. |
| `557acce`: trims that fill a drive | The old test could no longer fill one, since trims over nothing leave nothing. The new one is stricter: the neighbour must write, too. The simulator's new excuse covers one disk's trims. |
| `87a0df3`: churn compares members, not whole records | The old check was wrong, since a primary may hand back. A dropped copy still shows, and the comparison now starts earlier. |
| `c702aaa`: wipe a drive with data, and follow its rebuild | As strict. The cut still needs an uncounted copy that is pulling, on a drive that has gained objects. |
| `5681a73`: audits, aimed damage, two excuses end sooner | Stricter. |
| `d93fa27`: a fence is audited at a stream's first opening | The old check was wrong: a repeated answer says nothing of a later seal. |
| `714fa45`: freeze before the cut | Stricter. The drives have less time. |
| `4fb5340`: a move's new member is no eviction | **Slightly weaker**: it stayed excused after it had been counted. No longer. |
| `4fb5340`: shelved servers are not compared; the count of founded groups | Sound. A counted copy that was skipped would differ from the others, and the count is now exact. |
| `04f33df`: `old-map-restored` keeps etcd's revision | That was needed to reach the servers' refusal, but **the case of a revision that falls was lost** to the simulator. It now does both. |
| `385940d`: a forced-out source does not reconnect | Sound: it has no socket to return to. The excuse for its errors became narrower. |
| `1814152`: a later batch must exist before the damage | Sound. It makes true what the plot assumed. |
| `8a30a63`: a flush stalls after 901 ms of silence, not 401 | Sound. The followers' share now counts against the same 900 ms, and three splits are tried. |
| `871d5ad`: a manager's account of a failover may lack 5% of the changes | Looser, but it checks a figure and no promise. |
| `7d3bf26`, `dcc4645`: the store's write budgets, and a flood's window | Not fault tests. They follow new designs: 0.56 requests for a small write where 0.35 were allowed, and 1.5 blocks where 3.5 were. |
| `51935a9`: the disasters' sparse objects are piled in layers | The old ballast had become empty, since trims over nothing leave no rows. As strict: the rack cut still counts the objects, and the same sample is read back. |
| `fa884bd`: `vast_discards` may run 60 seeds to reach five refusals | Sound. Every seed must still pass. A coin decides which seeds try, and one that tries and is not refused fails. |
| `6c607ac`: a write whose order was never heard is not always a breach | The old check was wrong where orders did not cross the network. It is unchanged in any epoch whose first order was heard. |
| `d2040ad`: `old-map-restored` with both revisions; a move's new member, once counted | Stricter. The old checks remain, and it closes the two gaps noted above for `04f33df` and `4fb5340`. |
| `6ce5b28`: `old-image-beside-damage` spares reused places | Sound. The old plot could damage the last batch, a limit that the README already stated, and no check changed. A little narrower than needed: it spares what any later batch reused, and nothing counts the seeds that still do damage. Only the planted `understudy-needs-no-second` would show that none do. |
| `e8e4404`: churn with volumes that skip groups, until six refusals in a row | Stricter. The old workload was blind, not wrong. About half of twice as many seeds keep the old shape, both quotas doubled, and 1,200 fences are the old 400 volumes in three groups. Only "a delete found by a sync" still needs just one seed. |
| `dcc4645`, read again: `lane/sharing.rs` | **Weaker** in two places, and the old test was not wrong: the design changed. A deep queue that must never be held back now writes 4,000 blocks a second, not 8,000, because the assured rate for 4 KiB writes fell from 20,000 to 5,000. A flood may be squeezed to 4 blocks, not 16. Its ceiling is stricter, 24 for 32, and the committer's test is new. Not a fault test. |
| `10ff502`: the fuzz target `gateway` excuses a false claim of lost writes | **Weaker**, and since undone, with [the defect fixed](a-hypervisors-lies.md). The old check found a real defect, which was documented and not fixed. The excuse is also **too wide**: after one `Closure::Behind`, any group may be stalled for any reason. It should cover only that group, and only `Stall::BehindGateway`. The other tenant's reads and writes are still checked. |

## A fourth reading: witnesses, accepted losses and the order of writes

A model run that wrote none of it read the rules for witnesses and lone survivors beside their model, the code for accepted losses, and the
gateway's ordering of overlapping writes. The votes agree with the model. Every defect lay in something that the model leaves out: merges,
room, repair and the operator. Each one below has a test that failed before its fix.

**An old image was rolled forward past a merge, and saved writes were lost.** A merge copies an object's blocks into the layer beneath, and
then removes the object. A witness that has done so no longer has the object's last writes in that layer. An image from before those writes
took the merged blocks from the witness, but kept its own older object, which hid them. The guard against this looked only at merges that
had finished, and at real size a merge runs for hours. Each drive now notes what was settled whenever it removes an object, and such an
image stalls the group. The simulator's plot `old-image-in-a-merge` broke promise 1 or 3 in about half of its seeds.

**The end of a catch-up erased that note.** A lone survivor's witness follows the primary while it catches up. When it finished, it replaced
the note with one from the start of the epoch. It now keeps the later of the two.

**A manager removed the witness that a lone survivor needed.** A new copy on a nearly full drive gives way to guests. But a lone survivor's
witness is such a copy too. Without it the record waited for one drive alone, which servers refuse as unsound, so they could adopt no later
change to that group either. The witness now stays, and managers assert that every edit leaves two members for writes to wait for.

**An operator could overrule a witness that was only starting.** `trust-survivor` and `accept-loss --distrust-survivors` waited for counted
drives that might return, but not for the witness, which would have proven or repaired the survivor. They now wait for it too.

**A dropped layer hid a rewritten block after an accepted loss.** This took an outdated copy and 17 rollbacks, and a saved write then read as
an error. [Accepted losses](accepted-losses.md) has the fix. Its price is that such a volume can meet the limit of 128 rollbacks in a row.

**A witness never repaired its blocks.** The scrub found the damage and nothing acted on it, so those writes had two copies until the group
was whole again. It now repairs them from the counted copies.

These were only read, and are not fixed:

- While one copy is counted alone, losing that one drive loses the group, although an old copy and the witness hold every saved write
  between them. `accept-loss --keep-old-data` then takes the old copy and discards what the witness has. The ten seconds that are meant to
  keep a power cut from leading there do not apply if a new copy was already being made, as during a move or a rebuild.
- A witness's note of removals can prove that a survivor is an old image, yet status still offers to trust that survivor.
- The gateway takes an answer for delivered once TLS has accepted it, although it may still be in this process. The same goes for the
  kernel's buffer of any TCP socket. A client on another machine that sends overlapping writes on several connections could therefore see a
  resent write land over a later one after a gateway's restart.
- Managers choose standbys that are up to 90% full, and a standby refuses to be a witness from 85%. Status does not say that a group which
  has lost a copy has no witness.
- A volume that grows after an accepted loss reads errors in its new space until that is written.

| Suspicion | Why it was unfounded |
|---|---|
| A standby that has erased its data seems to show that nothing was saved | It erases only once every drive that writes wait for has served. The search for a second stops at any of those, and cannot pass a config without one. |
| A copy that joined in the middle of an epoch supplies only part of it | Its term does not cover that config, so it can expose a voter but is never asked to supply one. |
| A lone survivor serves a gateway whose volume has been taken over | Another primary needs a later config, which ends the lease, and the new claim waits for that. |
| A rotten block on a witness is reported as lost | Only members report losses. |
| `maintenance` calls a needed witness safe to stop | It looks at every drive that writes wait for. |
| A write of no bytes takes another write's receipt | Such a request gets none. |
| An unanswered resend that is refused for space leaves data that may still vanish | It is refused only once all that earlier streams sent is durable. |
| An honest volume's resends exceed its share of the reserve | Its unsaved writes are bounded by the group's allowance, which at real size is less than that share. |

## The tests that changed with witnesses, catalogs and the paged index

A model run that wrote none of this work read every change since `e33b3c0` to an existing test, simulator check, excuse, fuzzer
or planted bug. Changes that only follow a renaming are left out. A test can also become weaker without being edited,
because the code beneath it has changed, and the worst case below was of that kind.

These had become weaker, or no longer worked. `30bfc62` restored them unless another commit is named.

| Change | Verdict, and what was done |
|---|---|
| `9b93cee`: the store's two fuzzers were not edited | **Weaker.** Each listed a forged store's objects and read whatever had been listed at once. A listing now waits for the index to be read, so almost nothing had been listed yet: without the wait, the torture test reads 94 objects, and with it 227,000. They also forged only the root of the index. Both now wait for the listing, and fail if they read no object. The torture test's fuzzer also forges the nodes below the root, about 4,000 times in a run. The store survived that. |
| `9b93cee`: a store that rots while it runs had to survive in 990 of 1,000 runs, and under heavy rot in 270 of 300 | **Weaker.** It used to be every run. The loss of both copies of a node does now cost the drive, but that happened in none of the first runs and in one of the second, so the floors allowed far more than the design explains. They are now 1,000 of 1,000, and 300 of 303. |
| `9b93cee`, `488f5cd`: a lying drive may cost the store a node | **Weaker**, because a running store could fail for any reason, and any number of stores could give up. A running store may now fail only for a lost node, and 5,600 of 6,000 must answer. Part of the change is the design's own price, and remains: 328 stores give up where 173 did, since a lost map used to cost only its object. |
| `9b93cee`: a full drive may refuse a trim of data unless its whole index is cached | **Weaker**, because after any restart the tests accepted a refusal that might last for ever. A refusal is now accepted only while the store says that it is reclaiming room, which makes its caller wait and try again. |
| `9b93cee`: the simulator reads the drives' images to count layers and objects | **Weaker**, because it passed over a drive or a group that it could not list. That now fails the seed. |
| `9008819`, `582e222`, `bcf4344`, `0cf9784`, `1bc8a48`: two more ambushes and three more profiles, with the same number of seeds | **Weaker.** Each older ambush ran 81 times where it had run 93 times, and each older profile was drawn 7% less often. Both ranges have grown to make up for it. |
| `1ee701a`: the drive is freed before a write whose refusal went missing is sent again | **Weaker**, because the drive that stays full was no longer tried. Both cases now are, and in that one the guest must be refused. |
| `1bc8a48`: the fuzz target `backup` became `catalog` | **Weaker.** It called the managers as soon as the rebuild ended, before the drives had confirmed the map, so changes were turned away and never met the damaged records. Its one strict check, for the empty input, failed, but no test ran that input. `dcabbbf` makes it wait, and makes every target's test run the empty input. Its saved inputs, and those of `disk`, `frames` and `gateway`, were made for the old formats, and have been renewed. |
| `95eca71`: `every_rare_path_runs` was not given more ambushes when witnesses made one path rarer | It **failed** whenever seeds shifted, since only about one of its seeds deleted a volume to make room for a sync. It now runs 400 ambushes as well. |
| `scripts/fuzz`, older than this work | It started from only the last saved input of each target, because it wrote them all to one file. The same commit mends that. |
| `1bc8a48`: the rack cut disaster was not edited | It **failed**, since it demanded empty drives at the end and the groups' catalogs now stay. `759dcc8` allows exactly the blocks of copies that hold a catalog and no volume. |
| `9b93cee`: the simulator's three disasters were not edited | As strict, but nothing showed that their cuts met the new index. They now count that, and fail without it. In one run the cuts during compaction met 769 drives that were writing nodes and 31 that were reading them, the rack cuts met 12 and 9, and the flush storms met 36 checkpoints. |
| `de791d5`: three tests of peering let the copies answer a second time | Two are stricter. The third was **weaker**, because a round whose standby had answered no longer had to decide at once. `88005ee` asserts that again, and that the round waits otherwise. |
| `7ab1124`: the simulated operator ended a third probation, with the excuse `let-back` | **Weaker**, and taken back by `628eb9c`. The limit of 60 s is indeed wrong for a probation of 80 s. But the excuse also forgave a conviction during the calm and a probation that would never end, and it trusted the managers' own count of relapses. Seeds 2030001592, 2035000798 and 2057002181 fail again. A strict replacement would extend the limit by just the probations that the storm had caused, and demand that they end unaided. |
| `9ab0db2`: guests paused between bursts while a cut waited for compaction | **Weaker**, and taken back by `d023cb1`. It changed the workload of a failing test. On the smallest drives, compaction can fail to start for as long as guests never let up, and the pauses hid that. This is not mended, so seed 2033001987 and five others fail again. |

These were found sound.

| Change | Verdict |
|---|---|
| `9b93cee`: power cuts in the store | Stricter. They are also aimed at the reading and writing of nodes, with small nodes and caches. A tall tree is cut at 133 splits and 84 merges, and the tests fail if they meet none. |
| `9b93cee`: one bad block may cost one block, where it could cost an object | Stricter. |
| `9b93cee`: listings are judged from the call to the answer | As strict in what a listing must contain, since it can now take time. Stricter in that it must not name an empty object. |
| `9b93cee`: trims over many snapshots must not be refused, and `markers-fill-the-directory` is gone | Stricter. The old tests demanded the refusal that was the defect. A count of objects catches needless markers sooner than the refusal did. |
| `9b93cee`: the last promised block, the floods, a hundred sparse layers, and the highest group number | As strict. The limits on reads are the same, there is one more flood, and the group number that was refused is now used in the workloads. |
| `d4c9594`: cuts leave blocks unreadable; an unreadable trailer is no longer excused; the simulator no longer salvages | Stricter. The drive's own tests leave those cuts out of their lists of readable outcomes, but check that only unflushed blocks are ruined. |
| `1bd9fdd`, `337d8bc`: the excuses are gathered in one file, end at the next calm, and have caps | Stricter. An error is excused for the blocks that were lost, where it was excused for the whole volume. |
| `bcf4344`: histories are judged after an accepted loss too, with the excuse `error-after-accepted-loss` | Stricter, since nothing was judged there before. The excuse is wider than it need be: it also covers a block that the guest has written again since. The cluster tests in `accepted_loss` check that case. |
| `bcf4344`: a lone survivor is trusted with a command of its own; merges name layers that were merged away before | As strict. The same data must be read back, and the lists of layers are still exact. |
| `9008819`: a resent write is one write to the checker | Stricter. A write that takes effect twice was invisible before. A stale copy that lands after the answer is still caught. |
| `9008819`: a write waits for an unanswered write that it overlaps | The old test demanded the defect. The new one counts the same messages. |
| `3dc6fcb`, `0f290a1`, `c8ee015`: detaching under a running guest is refused | Stricter. The error for a volume that is being released lost its excuse. The new check that an unused volume is let go makes an exception for a TCP client whose gateway has stopped, which the gateway cannot know to have gone. |
| `1ee701a`: the fuzzer's excuse for false claims of loss, and its saved input for a write beyond an object, are gone | Stricter. A named test replaces that input, and catches the same planted bug. |
| `03b4732`, `582e222`, `09bf6f2`: the tests of old maps | As strict. Each hides the old map from the newer defences, so that the one that it is about is still reached. The hostile gateway still claims an impossible revision, now with a forged receipt. |
| `974b1ad`, `8eb874c`: volume ids are compared by their numbers | As strict. The rest of an id is random. |
| `1bc8a48`: the tests of backups became tests of rebuilds | As strict. The stories under load and after a whole cut remain, with more checks. |
| `1bc8a48`: 900 creations may take 40 transactions, not 20 | Looser, but it is no fault test. A creation now has two steps, and each has the old allowance. |
| `1bc8a48`: a delete with every server down is an error; servers only stop reporting while volumes are placed | The old tests were wrong, since a change must now be saved on the drives first. The later checks are the same. |
| `1bc8a48`, `488f5cd`: the simulator lets catalogs and routes stay on the drives | As strict. It allows exactly their blocks and notes, and lists each drive to see that nothing else is there. |
| `6f0122e`: the auditor expects no copy-up to be stored over an accepted loss | The old check was wrong, since such a write must be dropped. Only those writes are passed over. |
| `44ebb21`: the rule about the two ends of a move became the rule about racks | Stricter. It includes the old case, which a managers' test still tells. |
| `19de759`, `83a83a6`, `1b46e78`: planted bugs that newer rules had hidden | As strict. No check was removed, and each bug has a test that catches it again. |
| `4616fe2`: guests work until the rack cut's rebuild has finished | Stricter. |
| `9eaacef`: a thirteenth plot against witnesses | As strict. The range of seeds grew with it. |
| `97d9c83`: a lying drive's store may find a lost node only after it has been opened a second time | The old check was wrong for a node that no read needs. The new one demands that both blocks are as the lies left them, and allows it in about one store in 1,000. |
| `066a9bf`: a unit test, and not the simulator, catches `unread-index-taken-for-empty` | As strict. The simulator had stopped catching it, because its stores have read their index before any trim. |
| `9406cd5`, `7de687c`: two cluster tests share their steps with new ones | As strict. No step or check changed. |
| `168c0cf`: the fleet's staggered cut fails as soon as its budget has passed | As strict. The budget is the same, and timers that are rounded only fire later. |
| `9b23823`: every eighth round of the campaign begins with a limp | Stricter for the tests, which count rounds, since the old faults follow unchanged. A campaign of a fixed length now fits in fewer rounds. |
| `e44b2e9`: the budgets for stalls, and the test of a liveness proof's age | Stricter. No budget rose, and most fell. The proof must have the same ages as before. |
| `759dcc8`: the rack cut's drives may end with their catalogs | As strict. The old check was wrong, since catalogs stay. A copy with anything of a volume still fails, and the bytes must match exactly. Only the simulator limits the size of a catalog. |
| `a5fcae2`: 400 more ambushes in `every_rare_path_runs`, and renewed inputs for two fuzzers | As strict. Every path must still run, and more seeds are checked. The script that renews the inputs starts from the old ones. |
| `6585725`: blocks whose loss was accepted have a marker of their own | As strict. The simulator counts it as it counted a lost block, and the store's torture test now writes it too. |
| `04405ac`, `94bc81d`, `00e0acb`, `4471dd1`: old maps, limpers that are let back, and a rebuild's batches | Stricter. They only add tests. |
| `466f8bc`: the drives are overcrowded only after a storm's evidence of limps has lapsed | As strict. The old story blamed a refused volume for a drive that the storm had got left out. The members are compared as before, and the cluster must be healthy once more. |
| `7cda41f`: two tests of old maps share their steps | As strict. No step or check changed. |

The excuse `answer-from-a-fork` was reviewed with the map, and is not judged here. The tests of limps are new, so they weaken
nothing, but they run only twelve seeds of a profile in which some other seeds still fail.

Three gaps remain. The simulator's stores have the shipped sizes of node and cache, so on its small drives they page only
after a restart, and only the store's own tests evict nodes. The disasters on real processes do not report whether a cut met the index.
And the coverage-guided fuzzer still forges only the root, because its image has no other node.

### Bugs planted for this review

Eleven mistakes were then made on purpose in the new code, one at a time. Four were caught, and seven were not. For the eight
that their own crate's tests missed, `71cb77e` adds a short test, which was seen to fail with the mistake and to pass without it.

| The mistake | The crate's own tests | The simulator |
|---|---|---|
| A checkpoint writes its superblock without waiting for the barrier after its nodes and pages. | Caught. | Not tried. |
| A checkpoint frees blocks that a read may still refer to. | Caught. | Not tried. |
| A rebuild lets an old image vote. | Caught. | Not tried. |
| A record keeps the past terms of a drive that it no longer lists. | Missed. | Missed by `witnesses_and_lone_survivors`. |
| What a witness knows to be saved does not expose voters that are old images. | Missed. | Missed by `witnesses_and_lone_survivors`. |
| A late report about an earlier catalog entry counts for the present one. | Missed. | Missed by `lost_maps_are_rebuilt`. |
| A clone takes effect before its parent's groups have saved their part. | Missed. | Missed by `lost_maps_are_rebuilt`. |
| A rebuild overlooks that a copy has served in a later config than any route shows. | Missed. | Missed by `lost_maps_are_rebuilt`. |
| A rebuild does not turn to another copy of a damaged catalog. | Missed. | Missed by `lost_maps_are_rebuilt`. |
| A refusal for space reaches the writes that overlap the refused one, but not those that overlap them in turn. | Missed. | Caught by `full_drives`. |
| The unfinished writes of a client that has disconnected no longer hold others up. | Missed. | Missed by `ambushes` and `migrations_under_faults`. |

## A reading of the rebuilt map and of forks

This reading covered the catalogs, intents, `map rebuild`, version vectors and confirmation. Each defect below was reproduced on the real
manager core with the stand-in servers and etcd of `manager/tests`, not on real processes. Each has a planted bug that brings it back.

**Data that a rebuild promised to leave alone was erased by the next delete.** A volume whose record cannot be found is left out of the
map, and the operator is told that its data stays. But a delete's gap runs from one volume in the map to the next, and a drive erases all
that lies in a gap. A later rebuild would also have taken the gap for proof of a delete. The map now lists such volumes as unclaimed, and
gaps stop at them.

**New drives could displace the real groups.** If blank drives in three racks start before any old one, they found groups 0, 1, 2 and so
on in the emptied etcd. The rebuild took the route with the highest config for each number, and in a young cluster that was the empty
group. It reported success, and the real copies would have been told to erase themselves. It now refuses, and names both sets of servers.
An id for each group's founding would be exact, where this rule needs two voters of each side to be present. We chose the rule because it
needs no new field, and with fewer voters the group is nearly always in doubt anyway.

**Followers wiped out the evidence of a fork.** A drive kept one version, and replaced it with any higher one that a primary passed on.
So one side's version could spread over all drives, and restarted managers then accepted that side, without a volume that the other had
created. A drive now also keeps the version that it last obeyed.

**A fork counted the other side's saves as its own.** The word that an entry is saved goes to every manager, and named only a subject and
a revision. Two sides that change one volume just after they part use the same revision, so both reported success. That word now carries
the map's version.

**The losing side of a fork gave stale answers for a second**, and the simulator excused every listing and refusal of another manager
during a fork, in 20% of `lostmap` seeds. The version in the word of a save now tells every manager before the caller is answered, and no
call overtakes that doubt. What remains is a manager that none of those messages reached. It cannot know, unless reads wait for nearly
all drives or for the other managers, which would give up working while they are down. The excuse now needs a manager that really lacks
a finished change and really was not told. It was then used in 1 of 2,237 seeds, and its cap fell from 30% to 2%.

**A revoked credential could come back in two ways.** The rebuild used only the newest list, which need not contain the older ones after a
fork or after a rebuild without some drives. It now joins all that it finds. And after an accepted loss, managers worked out which records
the group had held from today's number of groups. In a cluster that had grown since, the list was not saved again. Now all such records are.

**`map rebuild` said that it was not needed** when it was run just after etcd went back or stopped, because it went by etcd's last
answer. The outside check found this, on real processes. It now waits for a new one.

**The half of a cluster that had been dark could confirm an old map.** An outside check found this on real processes. Exactly half of the
copies were enough, so the two halves need not share a drive. It now takes more than half, unless only one rack is silent. If more than
half were dark, they still can. Only stopping all changes in a minority would prevent that, and groups could then no longer follow a cut
that takes one rack after another.

### Read, and not fixed

These have since been dealt with: [the first](bugs/missed-history-is-overtaken.md), [the last](bugs/rebuild-is-called-needless.md), [forks](bugs/both-sides-of-a-live-fork-change-one-volume.md),
[horizons](bugs/late-transaction-repeats-a-version.md) and [the second survey](bugs/map-confirm-is-forgotten.md).

- A group that was rebuilt in doubt keeps its config, so that a later one is noticed when it turns up. But managers go on raising that
  config, for instance to add a member, and so can overtake the evidence. The guide promised a refusal, and now says what to do instead.
- On a live fork, two commands on one volume can both succeed. [old-maps.md](../docs/design/old-maps.md#what-is-left) states this limit. Routes
  between servers still carry no version.
- If an old map is confirmed after all, by a majority that was dark or by an operator, a group can serve under two histories. The rebuild
  takes the route with the highest config and does not notice the other. The outside check saw groups stall after that, and we have not
  found out why they stalled. The rebuild [now notices](two-histories.md).
- The simulator found one more, in 1 of 2,132 `lostmap` seeds, and it is not excused. etcd went back to a copy that had a snapshot's intent
  but not the transaction that ended it, and the power failed before any drive had noted that transaction. The map was rightly confirmed,
  since the intent takes effect again, but for a moment `snapshot show` denied a snapshot that had been reported as taken. Questions
  [now wait](two-histories.md#a-copy-from-the-middle-of-a-change) for such an intent.
- Two rebuilds into different etcds can have horizons that cover each other, if no drive ever heard of the first. Returning to that first
  etcd later might then go unnoticed.
- If the second survey finds less than the one that the operator agreed to, `--accept-missing` goes on, and shows it only afterwards.
- A delete whose only unpurged group is stalled can say that it is waiting to be saved, although the other groups' gaps already prove it.

### Suspicions that were unfounded

| Suspicion | Why not |
|---|---|
| An old etcd that returns after a rebuild is accepted | Its own horizon is the old one, and the drives have versions far above it. |
| The horizon lets an old map pass | It is part of the map, so an old map has an old horizon. It rises only past writers that this map contains. |
| `load` keeps a mirror that the new etcd does not follow | It updates the mirror in place only if the last four writers' records are there, and otherwise replaces it and has it confirmed again. |
| A rebuild bars a running QEMU, or has retained writes discarded | A volume's record is saved whole, with its visits, terms and generation, before any gateway hears of it. |
| One stalled group holds up other volumes' commands | Locks are for one subject, creations are not tied to each other, and a stuck intent gives way after eight rounds. |

## The tests of accepted losses

A model run that wrote none of them compared `manager/tests/manager/loss.rs` with its state at `79b26d2`. It is as strict as before. No test or assertion was removed, and three lines of old tests changed.

| Change | Verdict |
|---|---|
| Two assertions borrow or clone `group.lost` | As strict. The record is no longer `Copy`, and the same values are compared. |
| `a_clone_is_named_although_only_its_parent_is_in_the_group` gives `BehindGateway` its two new fields | As strict. With no holder it is the stall that the test had, and the same volumes must be named. |

The rest of the difference is new tests, and one helper that became public.

## The tests that changed with FUA, successors, quorums and copysets

Most changes to tests since `6291470` had a second reader before they landed. A model run that wrote none of them then read the rest: every
other commit up to `4c8d5c2` that removes a line of a test or adds to the simulator. It was a reading, and no test was run for it.
None was found to be weaker.

| Change | Verdict |
|---|---|
| `70899a5`: the hostile gateway keeps one permit for each right | As strict. Permits had begun to carry the map's version, so equal rights no longer compared equal. It holds the same permits as before, and must still have exactly two at the start. |
| `f920645`: the fuzzer waits for the honest lane to start | As strict. It adds an assertion, and comes before any hostile step. A real lane has not started until then either. |
| `70f2ae2`: the campaign's and the disasters' tests moved to `holdfast-lab` | As strict. Only the program's name changed, and the suite still runs them with the same share of the machine. |
| `6392456`: planted bugs became patches | As strict. All 309 rows are the same, and the patched code is the old code but for how it names `planted`. The search of the shipped program for bugs' names is gone, since no crate depends on the switch any more. A crate that listed it again would break the script, which adds that dependency itself. |
| `7f863c4`: a simulated discard changes at most 128 blocks | As strict, because the store sent no discards yet, and the torture tests' discards are no longer than that. The check for overlapping requests still covers the whole range. |
| `2b92866`: a quick drive takes 20 µs in the followers' tests, and not 30 | As strict. The rule's own limit fell from 100 to 50 µs, and the same reports are expected. |
| `f82291f`: a stand-in server proposes only for groups that count one of its drives | As strict. That is closer to what real servers do, and no assertion changed. |
| `9f384ea`, `9c56f07`: a new profile, and limps in the simulated fleet | As strict. The profile has no weight, so no seed draws anything new, and the fleet's checks only moved. |
| `5f9ab6c`: `scripts/test --quick` | As strict. Without that flag, every test still runs. |
| `3b3dfef`: the pull test runs with both sync methods | Stricter. |
| `05f7c75`, `54e8ac2`, `3fef726`: renamings | As strict. No number changed, and no assertion or planted bug was lost. |
| A test of the balancer that passed without its rule gives way to the test of a drain in `4c8d5c2` | As strict. The new one also demands that some moves begin, and that none leaves a primary that keeps the lead. |

Two gaps remain. The hostile gateway only ever shows the earliest version of each permit. And a long discard that wrongly covered a few
live blocks of a large simulated drive would probably spare them.

## The test of a copy that missed a merge

`a_copy_that_missed_a_merge_does_not_bring_old_layers_back` went from six drives to three, because merges now wait beside a witness. A model run that
did not make that change checked it.

**It is as strict about its subject.** No step or assertion changed. The frozen server still has a copy of every group, and still misses the whole merge.
With the code of `pruned-objects-return` switched on, it fails with wrong data.

**But the old test's failure was a warning.** It was also what showed that deleted snapshots give their space back while a server is away. That is no longer true
of a cluster with a standby, and the wait can be endless: [a rebuild can wait for merges that wait for it](bugs/rebuild-waits-for-merges.md). That now has a test
of its own, which stops failing if merges do not wait.

The same reviewing model read four more changes, and ran none of them.

| Change | Verdict |
|---|---|
| `362d32b`: a gateway without descriptors has a limit of six, not zero | As strict. It asserts that all six are taken, so nothing can be opened. |
| `362d32b`: each tenant hangs up before its volume is deleted | As strict about its subject. The same blocks are written, purged and reused. It no longer deletes a volume under a connected client. |
| `fd90f3e`: the fuzzer's input makes maps | An addition. Lists take the same bytes as before, so the corpus keeps its meaning, and maps share their bound. |
| `610b739`: a local power cut spares the identity of a gateway's memory | No assertion changed, and retained writes are still removed. But it is **gentler than a real cut**: the gateway sees a restart, where a rebooted one must wait for a new tenure. `a_hypervisor_that_has_really_rebooted_serves_all_that_was_saved` has since been added, and takes that path. A client that outlives such a cut, as no real one can, is not told of its loss. |

## A planted bug that a second guard hid

`surplus-removed-before-serving` was no longer caught, because [the gate for erasures](bugs/returning-copies-erased-despite-lost-block.md) also demands that
a group serves. The bug now switches off both checks. Its test is unchanged.

## Changes to tests that came with the owner's mark

A reviewing model who had written none of them read these, and ran nothing.

| Change | Verdict |
|---|---|
| The flush storm holds the drives until enough flushes are in flight, instead of doubling their delay | As strict: the same 4,000, the same storm before, and the same cut as a flush returns. |
| The managers' model of a server goes on reporting a copy that it has left alone | It only adds reports, as a real server sends them. |
| `a_filling_drive_has_its_volumes_layers_merged` also trims while there is room | Stricter. |
| `shared_device.rs` replaces the expected failure of two servers on one device | It covers that and more. |
## Tests that changed with the fixes for hostile hypervisors

A reviewing model who had not written them found each as strict as before.

| Test | Change |
|---|---|
| `the_right_to_write_beneath_a_seal_ends_with_the_flattening` | It replays a true copy, since a false one is now refused anyway. The refusal no longer ends the stream. |
| `flattening_spares_the_guests_writes…` | The groups save once more, because empty objects now need a receipt. |
| `a_parent_is_kept_until_no_gateway…` | Its gateway shows real receipts. |
| The tests of a parent's permit in `old_permits` and `security::hostile` | They show a pass. |
| The gateway's tests of migrations | Their visitors are invited. |
| The simulator | It no longer excuses a flattening that does not end. A clone's lost block is excused if an ancestor's same block has been. |

One change is looser. When a power cut makes the simulator boot a guest anew, that guest may now be refused if the one that it replaces might have been. A
second reviewing model found that a guest with no rival is judged as before, and that the change reflects [a real cost](bugs/visitor-stays-until-dismissed.md) of the fix.
## The tests that changed with the electorate

A reviewing model who wrote none of them read these, and found each as strict as before.

| Change | Why |
|---|---|
| The unit tests of `quorum.rs`, and `an_announcement_that_cannot_have_been_completed_leaves_no_doubt` | They state the thresholds, which are now majorities of servers. |
| `racks_that_were_dark_cannot_confirm_a_map_that_lacks_a_change` | It replaces a test in which two racks of five went on. It shows that they cannot, and that three leave the other two unable to confirm. |
| `groups_that_new_drives_founded_in_the_empty_etcd_do_not_displace_the_real_ones` | The stand-in kept both clusters' catalogs in one place. They are now apart. |
| `no_group_goes_on_from_one_copy_while_the_site_is_losing_power` | Its three dark racks are now among seven, since two of five are no write quorum. Its times and assertions are the same. |
| The fuzzer of catalogs | After damage, a rebuild whose map the manager refuses may now say so, where it used to report success. |
## The tests of full names, and of a flush's fresh word

The two model runs read each other's changes, and ran none of them.

| Change | Verdict |
|---|---|
| `a_program_that_a_detach_did_not_wait_for` must now give the full name | It demands more, since the old name and the bare one must fail. A detach that is called off has a test of its own. |
| Five expected failures in `identity` and `in_use` became tests | They keep their assertions, and add more. The loss of a volume's file no longer uses the host's own `remove`. |
| `descriptors_that_block` passes a socket over NBD on every kernel | Stricter. |
| `a_clean_flush_checks_one_group`, `clean_flushes_cause_no_drive_io` and the fleet's count of messages | As strict, for the new rule. Writes and barriers must still be none, and probes and checks are bounded. |
| The checker's promise 5, and the campaign's slack | Stricter for an outage of a whole volume. For a partial one it now compares only requests on one connection, but only its own tests make such outages. |
## The simulator's second narrowing

A model run that did not write [those changes](simulating-a-real-site.md#a-second-narrowing) read them, and ran nothing. The narrower excuses are sound.

| Change | Verdict |
|---|---|
| A drive that was let go while dark need not have kept a block | It counted harmed drives in the whole cluster, which was **too wide**. It now counts the group's own. |
| A forced detach's wait allows for a fast clock | Looser, but the old check demanded what no clock can promise. |
| `churn` overcrowds its drives under the shipped timers | The same check. The old one blamed a refused volume for a copy that was rightly dropped. |

## Checks of the simulator that had been loosened

Several checks had been made looser because seeds failed them. Each was put back as it had been, and the failures were traced. Where the old check demands what no system can do,
its replacement forgives only that one cause, as an excuse that is counted and capped.

| Check | How it had been loosened | Now |
|---|---|---|
| A migration's source | The operator waited until it had opened its disk, so the other order was never tried. | The wait is gone. In 9 of 1,200 seeds the destination starts first and is refused, which is [a known issue](bugs/destination-starts-before-its-source.md). `started-first` forgives that refusal, and all data is judged as ever. **This is still looser than the old check,** for as long as the bug is open. |
| A guest that is booted after its rival's host has lost power | It took over the excuse of the guest that it replaced. | It inherits nothing. It may be refused only if its host has really lost the volume (`uninvited`, 2 of 1,200 seeds). The old check forbade even that, but a host that has lost a volume [must not take it back uninvited](bugs/visitor-stays-until-dismissed.md). Once invited, a guest there has no excuse. |
| A copy that is left alone after `trust-survivor` | Allowed if the system's own record and report said that it had more. | The two drives' images must say so too (`left-alone`). The old check forbade it altogether, but such a copy [cannot know](bugs/returning-drive-misses-a-young-image.md) that its last writes were never saved. |
| A forced detach's wait | 2 s, less the most that any clock of the seed might gain. | A full 2 s by the clock of the manager that answered. For a true clock that is the old check, and for a slow one it is stricter. |
| `churn` overcrowds a drive | Always under the shipped timers. | Under the seed's own timers again. Only with erratic drives and timers that are ten times too short may a copy be dropped (`straggled`). The whole step is then repeated with the shipped timers, and no excuse. |
| A refused decision | Any decision, after any drive had failed. | Only `trust-survivor`, after a harmed drive of that very group has failed, and only if `status` then withdraws the advice (`advice-overtaken`). |
| An error during a storm | Any block of an exposed group. This had always been so. | Only a block that [no drive which writes wait for had](simulating-a-real-site.md#errors-during-a-storm). |

Since [a dark drive keeps its copy](bugs/let-go-drive-erases-the-last-copy.md) until it is released, the simulator caught `old-copy-erased-unasked` in only one seed of 360. That planted bug now switches off both
guards. The managers' own test still shows the first alone.

## A large fleet's volumes are created in batches

`a_large_fleet_is_filled_evenly` had gone from 67 s to over 180 s. It created 40,000 volumes one after another, and each creation now waits for a round in which
thousands of drives note it. Calls that are made together share a round, so the test now makes 20 at a time. A reviewing model found it as strict: the sizes and the assertions are the same,
and batches make placement harder if anything. The same reviewing model agreed that the planted bug `moves-overshoot` should lift both guards against such a move.
## Tests that changed with the deltas that an epoch waits for

| Change | Verdict of a reviewing model who did not write it |
|---|---|
| The `twolost` plots and `an_old_copy_and_a_witness_make_up_for_two_dead_drives` no longer wait for a delta | Stricter. |
| `delta/tests.rs`: the tests of the head and of an early seal now concern the widening of a delta | As strict. Their planted bugs are still caught. |
| The model of witnesses has no exception for a missing delta, and has lost the rule that a delta ends with its epoch | Stricter. That state can no longer arise in it. |
| The simulator lets a copy be left alone after `trust-survivor` if its head is beyond the trusted one | Looser by design. It tests exactly [the new rule](bugs/returning-drive-misses-a-young-image.md). |
## Writes that are half done, and resends that have no room

A model run that did not write [these](bugs/restart-forgets-a-write-that-waits-for-space.md) [fixes](bugs/resend-holds-back-trims.md) read them, and attacked them with
tests of the lane. That found a lost write and a panic in the first, both since mended, and nothing in the second.

| Changed test | Verdict |
|---|---|
| The two known bugs in `whole_writes.rs` | Stricter. They keep their assertions, and add cases. |
| `a_snapshot_does_not_wait_for_a_write_that_has_been_given_up`, and the rig's client that waits for space | As strict for NBD. A dropped pin must now have the opposite effect, which `a_write_that_waits_for_space_outlives_its_pin` demands. |
| `a_resend_that_has_no_room_makes_way_for_its_volumes_trims` | As strict. The same trim must become durable, and a write must then fit. |

## The independent check, when promise 5 lost its exception

A model run that did not write these changes read them.

| Change | Verdict |
|---|---|
| The judge allows a flush no second of grace. One that has writes to save is allowed 0.1 s for word in flight, and any other nothing | Stricter. |
| `flush-to-hung-drives` begins its outage 1.2 s after the hang, instead of 0.2 s and the judge's second | The same boundary. |
| `lost-file` detaches by force, as the failed volume advises, once its guest has tried a flush | As strict. |
| Guests over TCP use the full name half of the time | It adds a case. |
| `half-written-without-memory` frees the memory once its snapshot is taken, since such writes now wait for it | As strict. The snapshot is judged as before. |
| After `trust-survivor`, the operator runs `accept-loss --discard-newer` if `status` advises it, before health is demanded | **Looser** about health. It is accepted as a cost of [leaving such drives alone](bugs/returning-drive-misses-a-young-image.md), and excuses no read. |

One more change has had no second reader. `flush-after-a-freeze` no longer waits for health between its freezes while `--second-fault` keeps a drive slow, as
`discards` already did not. Its flushes are judged as before, and health is still demanded at the end of the round.

The simulator's scrub now looks for failed drives once more after the cluster is healthy. A harmed drive had gone offline just after its scrub had ended, and was blamed as a sound one in the next
storm. A reviewing model found the change as strict, since such a drive is judged as before.

## `flush-after-a-freeze` under a second fault

The story no longer waits for health half way while a drive is kept slow on purpose. A reviewing model read this: the flushes are judged as before, and health is
still demanded when the story ends.

## A test that looked for grants after the answer

`a_lane_with_many_exports_is_offered_the_nearest_baselines` threw away the lane's messages after each command, and then looked for a grant. A command now
answers only once its end is noted, so its grant comes first. The test throws them away before each command instead. A reviewing model confirmed that order, and that
the message which it checks still has all 126 grants.

## Another planted bug that a second guard hid

`written-volume-given-back` was no longer caught, because an owner now also keeps a written volume from any host that has not been invited. The bug now switches off both
checks, and its test is unchanged. So the simulator no longer shows the first check alone, which matters for a former owner that has been invited again.
