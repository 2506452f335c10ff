# The long runs

## Three million power cuts

`holdfast simulate --seeds N000000..N006000 --every-path`, for N from 1 to 16, on the code of 9287544. Each range takes two to
three minutes on eight cores.

96,000 seeds made **3,374,859 whole-cluster power cuts under load, and broke no promise**. Every rare path ran in every range. Two
seeds (12004118 and 15003818) are reported as failed because their disaster never reached its dangerous state; both were the
simulator's own fault. It chose the drive to wipe blindly, and the first seed drew an empty one ten times running. In the second, five
of the ten held data, but the disks were slow and the grace period 220 ms, so each rebuild went to the rack's other server, where the
tripwire was not looking. It now wipes a drive that holds data, and follows the rebuild wherever it goes.

It was the fourth such run, and the first three are why it was worth making:

| Code | Seeds | Cuts | Failed | Of which |
|---|--:|--:|--:|---|
| d894e1e | 160,000 | 5.6 million | 74 | Three broke promise 5. Two lost data after the simulator had wrongly destroyed every copy. Most were deletes that starved. |
| 78b6285, nearly | 45,000 | 1.5 million | 3 | All about ENOSPC on 4 MiB drives. |
| 4c5e0d0 | 96,000 | 3.4 million | 4 | One wrong read after a rollback, and one needless stall. |

[bugs-found-by-simulation.md](bugs-found-by-simulation.md) has the causes. The worst came once in 96,000 seeds, and the test suite
runs about 5,000, so make a long run after any change to a protocol. A clean one is not a proof either: a trial design that the
model showed to be unsafe passed 3,000 seeds ([commit-trade-offs.md](commit-trade-offs.md)), until the simulator began to
[audit claims](auditing-claims.md).

## Seven machines

Six virtual machines of two cores were servers in three racks, each with two 1 GiB drive files on the real drive path. Three of them
also ran etcd and a manager, installed as in [docs/operating/install.md](../docs/operating/install.md). A seventh ran the gateway and

```
holdfast verify URI1 ... URI6 --duration 235s --rate 1500
```

Every five seconds or so came a fault from outside: power loss of a server, a rack or all six; a two-second freeze; a rack cut off,
alone or with the gateway; a one-way cut; 10% packet loss with reordering and duplicates; or `kill -9` of the gateway.

| Code | Faults | Reads | Writes | Flushes | Failed requests | Promises |
|---|--:|--:|--:|--:|--:|---|
| d894e1e | 46 | 882,762 | 865,913 | 165,506 | 0 | kept |
| 4c5e0d0 | 46 | 915,525 | 856,164 | 164,415 | 0 | kept |
| 9287544, for 195 s | 39 | 728,756 | 702,059 | 140,222 | 0 | kept |

Each ended healthy, with no action but starting the processes. A first attempt kept its promises but hardly ran, because our start
script took dead processes for live ones.

These machines' power loss drops the page cache but keeps O_DIRECT writes, so it tests etcd's durability and ours only in part.
Barriers are tested on simulated drives and beneath a cache that is not ours. `verify` was not told of outages, so promise 5 was not
put to the test here.

**Noticed and left:** the same twelve drives were given between 32 and 64 groups, and more were founded during the faults. It does no
harm to the promises, but the number should not depend on timing.

## After migration, reshaping, permits and the second round of speed work

Twelve 8-core virtual machines each ran `holdfast simulate --seeds N.. --duration 130s`, two with every profile and ten with one each.

| Code | Seeds | Whole-cluster cuts | Failed |
|---|--:|--:|--:|
| 5eb394b, for 120 s | 91,550 | 870,405 | 8 |
| 0f1c4de | 91,266 | 953,729 | 2 |

Of the first eight, two were [a guest refused for a dead one's sake](bugs-found-by-simulation.md), one was a removed drive that an
undrain brought back, and four were [a fault in the plot](damaged-authority.md). Those are mended.

At 0f1c4de the same machines then ran `holdfast campaign --duration 150s --no-partitions --no-snapshots`, four of them with
encryption forced on: 531 rounds of faults, with every promise kept and no failed request.

`discards --seed 111601235`, at 5eb394b, got ENOSPC for a small zeroing from a directory that a neighbour's trims had filled. That went
with the directory itself: see [an index that pages](store-index.md).

**The two seeds of `migrations`, both at 0f1c4de, are mended**

- 211100067 broke promise 3. A guest was killed with a write in flight, a new guest on the same host read that write, and a power cut
  then undid it. A read now waits for durability unless the write is its own guest's. The test is
  `a_new_guest_is_shown_no_unsaved_write_of_a_dead_one`.
- 211102570 gave a healthy guest I/O errors, because its volume was handed to a host that had died after asking for it. A visitor must
  now [take the volume itself](keeping-a-guests-disk.md#a-handover-to-the-dead).

**`ambush --seed 110909734`, at 6ce5b28, is mended.** `accept-loss` was refused once for a stalled group. A group whose last writes are
damaged reads them again now and then, and did not report its stall in that instant. It now does, and the ambush checks that.

## After catalogs, witnesses, the paged index and limps

While these were being built, eight-core virtual machines ran `holdfast simulate --seeds N.. --duration 240s`, or about that long, on
one build after another. Each run of about 50,000 seeds found something that the suite's few thousand had not:

- When only the way from a gateway to a server was cut, each group that moved away closed its streams. The gateway took that for an answer,
  and began the wait of all the server's other groups again.
- A dead drive kept its server's old address in its routes. Peers looked for the whole server there, and never invited its live drives back.
- A standby that had been a member for a moment kept that group's fences for ever.
- A returning copy waited for headroom that could not come, once its primary's drive had filled up too.
- A rebuilt map could put a volume and its snapshots in different transactions, after which the volume could never be changed.

The last run was on d023cb1: thirty machines, for ten minutes each. **353,090 seeds made 9,259,894 whole-cluster power cuts, and 20 seeds
failed.** None returned wrong data. The aim is a million seeds with no failure, so these are open. Replay one with
`holdfast simulate --seed N --trace` on that commit.

| Seeds | What happens |
|---|---|
| 3090003790 | A guest got I/O errors, because an etcd that had been taken back gave a gateway's start a lower number than the groups' fences held. [Mended](quorums-for-the-map.md). |
| 3114009599, 3117004381, 3095004663, 3091012512 | Mistakes of the auditor and of the simulated operator, [since traced](quorums-for-the-map.md#the-seeds-that-had-not-been-traced). |
| 3099004571 | `accept-loss` is refused for want of drives in two racks. The only drive in another rack was full, and nothing could be deleted until the group served. Mended: a stalled group now takes a full drive if there is no other. |
| 3102009377, 3112002714 | A server that only gateways cannot reach stalls a guest for 1.1 and 1.4 s, against a budget of 1 s. The group's copies were being moved, and each new config made its followers forget the gateway's complaints. Mended: they now remember them for as long as the primary's server is the same. |
| 3103001206, and seven like it | Something is still on probation for limping when the story's 60 s run out. A third probation is longer than that by design. We ended such probations in the story, and took that back because it also forgave false convictions. Mended: [probations no longer double](limping.md#probations-no-longer-double). |
| 3103007532, 3092006388, 3094005012 | When one server loses packets, a healthy server or path is blamed as well. [Mended](limping.md#what-real-processes-showed). |
| 3100005087 | The story never reaches its dangerous state. In six such seeds of an earlier build, compaction on the smallest drives copied almost nothing while guests never paused. We made the guests pause, and took that back because it hid the starvation. It has [since been mended](store-ageing.md#compaction-on-the-smallest-drives). |

## Seeds that lose the map

Few seeds draw the `lostmap` profile, so after [the quorums](quorums-for-the-map.md) it was run by itself, with
`holdfast-lab simulate --profile lostmap --seeds FROM..TO`. About 65,000 seeds on one build after another failed at first once in 750. Most of
those were the simulated operator's or the auditor's mistakes. The system's own, which are mended, were these:

- A blank drive that had enrolled in an emptied etcd stayed unknown to the real map, and was never used.
- A rebuilt map could keep the drain of a drive that it did not know, which nobody could then end.
- Managers sent orders to the placeholder that stands for an unknown group's server.

The last run was on the changes of 3d6e9f36, just before they were rebased, so its seeds may not replay. **25,000 seeds ran, and 3 failed.** No guest was given wrong data.

| Seeds | What happens |
|---|---|
| 9433052, 9438359 | A manager that has just restarted on an old etcd denies a snapshot that was taken. The nemesis had replayed old reports to it, and those confirmed the map. A real connection does not outlive its manager, but confirmation should still count only reports that were written after the map was read. |
| 9428084 | The rebuild never ends. Only a standby had heard of a group's founding, and a standby saves no route. So each rebuilt map lacks that group, and the standby's reports make the managers refuse it. Restarting its server should end that. |

These were seen once each on earlier builds, and nothing was done about them: a server dials that placeholder after a loss is accepted in such a
group, which is harmless but fails the seed; a rebuild with `--accept-missing` loses a change that it had warned of; a `remove` is refused
because the server has a copy again, which was not traced; and a backup runs out of time although its reads go on.

## 1.6 million seeds, after successors, quorums and FUA

On 3c8791ca, 57 eight-core machines each ran `holdfast-lab simulate --seeds N.. --duration 1000s`, or a little less. **1,645,988 seeds made 42,157,238
whole-cluster power cuts, and 42 seeds failed.** That is one in 39,000, where it had been one in 18,000, and the aim is none. Three of them break a promise.
Only the first has been traced and mended, and no long run has followed that. Replay one with `holdfast-lab simulate --seed N --trace` on that commit.

| Seeds | What happens |
|---|---|
| 30051017057 | **A wrong answer, since mended.** A backup read zeros from a snapshot. One of its blocks was rotten, so the read waited for a repair. The other copy had applied the volume's delete meanwhile, and answered that the block was absent, which was pasted into the read. We first blamed a slow node of the index, and added a check for a delete that only hid this trigger. [bugs/late-survivor-reads-zeros.md](bugs/late-survivor-reads-zeros.md) has the true cause and its fix. |
| 30021020190, 30072003338 | **A flush succeeds although too few copies are reachable**, 68 and 98 ms after they were lost. Both are in the `migrations` profile. Both are within the time for which a gateway may answer an empty flush by itself. The checker objects because the same guest had an unanswered write, which we suspect was waiting for a handover. **Since explained:** [the checker took two QEMUs for one guest](bugs/flush-succeeds-without-copies.md). |
| 30073002778 | A volume or snapshot comes or goes, in a run that loses the map. |
| 30020005184, 30032023782, 30035025754, and nine like them | An operator's command is refused. |
| 30048003759, 30055007582, 30061024348 | The managers do not answer. |
| 30040011678, 30057001200 | The cluster does not become balanced. |
| 30054007262, and three like it | A volume that was refused harms its groups. |
| 30023011387, and four like it | A limp makes a group change its members too often. |
| 30072010015 | A limp slows the guests too much. |
| 30020027304, 30031002799, 30039011574, 30069007843, and seven like them | A stall is over its budget: five when a drive turns slow, three when only gateways cannot reach a server, two when a server is killed, and one when a drive hangs. |

On the same commit, three runs of `holdfast-lab campaign --duration 11m --rate 1000`, with partitions and snapshots, kept every promise through 341 rounds of faults. They
were seed 717 on simulated drives, seed 719 with `--drive-kind cached`, and seed 716 with `--racks 4 --servers-per-rack 2 --drives-per-server 1`.

## Seeds from 9100000, while the last fixes were made

Every profile was run in turn, on ten builds from `73cc1422` to `037050e3`, and 20 of 30,233 seeds failed. None of the last 1,892 did, which are all that had [the block beneath a write](bugs/survivors-rotten-tail.md) kept.
Another 478 seeds from 9200000 were limps, most of them thin links, and two of those failed. A seed means the same only on the same build, so one that passes later proves little.

| Profile and seeds | What failed | Cause |
|---|---|---|
| `disaster` 9100008, 9100089, 9100114, 9100288, 9100304, 9100487, 9100544, 9100833 | A surplus copy is never erased. | Two causes in the rules for erasure, mended by `120bc9e5` and `2fdad9ea`. We did not trace each seed. |
| `migrations` 9100164, 9100288, 9100407, 9100487 | A migrating guest is not answered. | The destination had [an old receipt](bugs/old-receipt-proves-nothing.md) for a group in which it served nothing. We traced the first two. |
| `snapshots` 9100054, `mixed` 9100832 | The drives never confirm the map. | By reading, [replaced drives kept their votes](bugs/failed-drives-confirm-an-old-map.md) until one more was lost. `23125c88` votes them out at once, and `aa008bfb` has the operator confirm the map in more cases. |
| `mixed` 9100875, 9101185 | A group waits for an operator. | [The survivor of two drives was held back](bugs/survivor-of-two-is-held.md). |
| `attrition` 9100031 | A group peers for ever. | [Its recruit was never counted](bugs/recruit-waits-for-the-dead.md). |
| `strained` 9100078, 9100090 | A limp slows the guests. | The new story of [a thin link beside a probation](bugs/thin-link-is-waited-for.md), before its fix. |
| `strained` 9100022 | Primaries moved for slow gateways. | The check was wrong: the balancer had moved one. |
| `limp` 9200816, 9201400 | A server with a thin link is not convicted. | [It passed for a path](bugs/thin-link-is-waited-for.md#a-thin-link-that-passed-for-a-path-for-ever). |

We also read the replica's rules for leases, takeovers and checks under partitions, and found no fault. 150 runs each held one of ten kinds of partial partition for 30 s, in one direction or both. Guests were always served.
The first pause was at most 1 s. A gateway that cannot reach a group's first member then waits about 0.5 s again every 13 s, when the lead is handed back.

## Seeds from 310000000

On `9cd4036a`, none of 5,930 seeds of all profiles failed. The reviews in this journal list the seeds that were run on later builds, each for a few profiles.

| Profile and seed | What failed | Cause |
|---|---|---|
| `attrition` 8300424 | The rebuilt map differs. | The check was wrong: its own operator removed a drained drive between the two listings. It now allows for that. We did not replay the seed on that build. |
| `reshape` 4 | The managers do not answer. | A server was removed while it still had a vote. [The review of operations](review-operations.md) has the fix. |
| `migrations` 8800494 | A destination is refused. | [A known issue](bugs/stale-source-outranks-its-destination.md), which a fix brought in. |

## Seeds from 410000000

Fresh seeds of all profiles, on three builds:

| Code | Seeds | Failed | Which |
|---|--:|--:|---|
| `bee96b77` | 8,013 from 410000000 | 1 | 410000230: [a rebuild was called needless too soon](bugs/rebuild-is-called-needless-too-soon.md), which has since been fixed. |
| `7f9f0a43` | 7,704 | 0 | |
| `20fa78c7` | 10,118 from 430000000 | 1 | 430003824: a migrated guest got `EIO`. |

**Seed 430003824 was the simulator's mistake, but tracing it found a real bug.** The owner reported its writer, and lost power before that was recorded. A guest at the destination flushed, and the restarted owner named an earlier
writer. The report was then recorded, and passed for a new writer's. A real gateway would have [held that guest's handshake](bugs/unheard-writer-overtakes-nobody.md) until the owner had heard of it, by when such a report is either
recorded or out of date. The simulator held nobody. It now asks the lane, as the gateway's process does, and no excuse was added or widened. The hold changes every seed that migrates, so we also switched it on only just before
that power cut. The guest then waited for 93 ms, and the seed passed. But the real gateway [did not hold a destination that started during a handover](bugs/destination-greeted-during-a-handover.md), which has been fixed.

With both changes, none of 3,000 seeds of `migrations` from 450000000 failed, and `migrations_under_faults` still catches its five planted bugs.

**Seed 64 of `migrations_under_faults`**, in the suite, failed on `20fa78c7`. The simulator forgot across a second power cut that a guest had booted uninvited (`boots_uninvited`). `f265bbb2` mended that, so the excuse `uninvited`
also covered the replaced guest's successors, and the flag was never cleared. A second model run checked it. A successor is as uninvited as the guest before it, but the excuse was wider than it had to be in two ways:

- The flag is now cleared once a read or write of that guest has succeeded, so neither it nor a successor is excused afterwards.
- The excuse asked only for a later generation than the guest had started with, which is also true of a host that has the volume. Now the host must be a visitor without an invitation when the error comes.

Such a guest is now a QEMU that boots. The simulator had taken it for a destination, which would wait for an invitation. The excuse was used in 3 of those 3,000 seeds.

## Seeds from 470000000

On `af4dcf1b`, 4 of 16,734 seeds of all profiles failed, with 409,874 whole-cluster power cuts. None broke one of the five promises.

| Seed | What failed | Cause |
|---|---|---|
| 470006818 | A copy is left alone without cause. | It passes since [a fix for that very failure](bugs/trusted-drive-is-overruled.md). We did not trace this seed. |
| 470009267 | The cluster does not become healthy. | [A discarded copy is left alone again](bugs/discarded-copy-is-left-alone-again.md), which is open. |
| 470012145 | A sound drive fails. | By reading, the simulator's mistake: that drive had been misdirecting half of its writes, and no longer had a superblock. Not mended. |
| 470009823 | The simulator panics. | Its plot `old-map-is-changed` needs a volume of two groups, and this one had one. Not mended. |

## Seeds from 20270110000

On release 4 (`384817030`), 3 of 9,237 seeds of all profiles failed in 20 minutes, with 223,399 whole-cluster power cuts. No guest saw wrong data. We read each trace, and tried no fix.

| Seed | What failed | Cause |
|---|---|---|
| 20270114958 | Copies differ. | One block of one copy was unreadable, and the other two copies had it. Its drive had been made to rot while it was out of the group. The last scrub ended on that drive while the copy was still let go, and the copy was then counted again by its versions. So we infer that a scrub passes over a copy that has been let go, and only the next one finds its rot. |
| 20270111129 | A surplus copy is never erased. | Three drives were lost, and the fourth kept failing its reads. A spare drive answered every repair, and stayed listed as unasked. The probe that clears that waits until no block is suspect (`copy/member/search.rs`), which we infer never comes. `status` wrongly blames the network. |
| 20270115743 | The cluster does not become healthy. | Two of three drives were wiped 0.5 s apart, with `status` healthy in between. The first one's replacement had no vote yet, so two groups waited for `map confirm`, which `status` advises. The simulated operator never gives it. |
