# The independent check

A model run that had written none of the system listed what it promises, recorded what clients sent and got back while its
parts failed, and judged the records. [testing/README.md](../testing/README.md) says how to repeat each check. Everything
below ran on one 32-core machine that was heavily shared (load average 40 to 200), mostly with the drive files in tmpfs.

## The promises, and what checks them

Tests are in `crates/holdfast/tests/cluster`. Those that run under load judge all of promises 1 to 5.

| Promise | Tests |
|---|---|
| 1. Saved means saved, even if every cache is lost at once | `power`, `flushes::a_flush_reaches_the_media` |
| 2. Whole blocks | `power`, `tools::ext4_*` |
| 3. Fresh reads; a guest that survives keeps its unflushed writes; no block changes without a write | `power`, `failover` |
| 4. No silent corruption: repair on read, by scrub, or an error for that block alone | `corruption` |
| 5. No false success, beyond the delay allowed to a clean flush | `flushes::nothing_succeeds_*` |
| A clean flush costs no drive I/O | `flushes::clean_flushes_*` |
| A failed drive, server or rack costs time and never an error | `failover`, `campaign` |
| Volumes work without etcd and managers; processes start in any order | `failover::volumes_work_*`, `power::everything_*` |
| An old or empty drive, etcd member or map is not believed; only an operator accepts a loss | `lost_disks` |
| Catch-up ships at most twice what changed | `failover::a_server_away_*`: 6,291,456 bytes changed, 6,346,814 received |
| A deposed gateway neither writes nor reads stale data | `takeover` |
| Full drives wedge nothing, and a delete brings service back | `space` |
| Bad input gets a clear error, and other volumes do not notice | `bad_input` |
| Standard tools work unmodified | `tools` |

At `20f2bc8` all 54 tests that the folder then held passed on two cores (`taskset -c 30,31`), in 809 s.

The check was repeated at `4c5e0d0`, after the fixes below: the 45 tests of the modules named above (but for `campaign`)
passed, and so did the last two campaigns in the next table.

## Campaigns

No promise was broken, no guest got an error and no process crashed in these runs of `holdfast campaign`.

| Commit | Arguments | Rounds | Reads | Writes | Flushes |
|---|---|--:|--:|--:|--:|
| about `eb8ea48` | `--seed 11 --duration 8m --rate 1000` | 138 | 858,896 | 501,274 | 99,738 |
| about `eb8ea48` | `--seed 12 --duration 8m --rate 1000 --servers-per-rack 2 -- --rebuild-grace 2s --sim-latency 2ms` | 132 | 983,405 | 642,265 | 121,349 |
| about `eb8ea48` | `--seed 13 --duration 8m --rate 1000 --drive-kind cached --drives-per-server 1` | 107 | 927,045 | 526,689 | 100,428 |
| `9320c43` | `--seed 21 --duration 10m --rate 1000 --drive-size 256M` | 151 | 1,294,022 | 673,894 | 133,343 |
| `9320c43` | `--seed 23 --duration 10m --rate 1000 --drive-size 256M --racks 4 -- --rebuild-grace 1s` | 116 | 2,623,294 | 678,118 | 136,570 |
| `20f2bc8` | `--seed 32 --duration 8m --rate 8000 --drive-size 200M --drives-per-server 1` | 170 | 2,209,188 | 2,741,440 | 542,991 |
| `20f2bc8` | `--seed 35 --duration 8m --rate 1500 --drive-kind cached --drive-size 256M` | 150 | 813,667 | 757,007 | 153,023 |
| `4e0c800` | `--seed 34 --duration 7m --rate 1000 --no-snapshots --drive-size 256M --racks 5 --drives-per-server 1 --volumes 6 -- --rebuild-grace 500ms` | 54 | 1,636,091 | 261,607 | 55,364 |
| `4e0c800` | `--seed 36 --duration 7m --rate 1500` | 79 | 1,330,526 | 286,287 | 58,304 |
| `4e0c800` | `--seed 37 --duration 7m --rate 1500 --drive-kind cached` | 61 | 1,292,062 | 392,509 | 79,148 |
| `bb55c2c` | `--seed 38 --duration 5m --rate 1500` | 23 | 761,745 | 68,249 | 13,083 |
| `bb55c2c` | `--seed 39 --duration 5m --rate 1500 --drive-kind cached` | 14 | 625,121 | 50,420 | 11,546 |
| `4c5e0d0` | `--seed 40 --duration 3m` | 60 | 443,179 | 402,739 | 78,991 |
| `4c5e0d0` | `--seed 41 --duration 3m --drive-kind cached` | 48 | 433,753 | 355,948 | 69,632 |
| | | **1,303** | **16,231,994** | **8,338,446** | **1,653,510** |

Three more runs ended early, with clean histories. One hit a race in the campaign's own wait for a killed process. In
two, guests got ENOSPC, because 256M drives were too small once the campaign also took snapshots: the fullest held 215M
and 206M of 225M. Both seeds are in the table, one without snapshots and one with the default 512M.

## Stalls

`holdfast stall --rate 26000` at `20f2bc8`, on simulated drives with 0.5 ms flushes. That is half of the 52,671 commits/s
at which `holdfast bench` saturated the same cluster, during which no copy was evicted. Worst of ten tries, in ms:

| Failure | On failure | On return | Budget |
|---|--:|--:|--:|
| Nothing | 38 | 58 | |
| Server killed | 157 | 217 | 250 |
| Drive silent | 578 | 40 | 1,000 |
| Drive slow | 566 | 92 | 1,000 |
| Server silent | 540 | 105 | 1,000 |
| Rack silent | 534 | 135 | 1,000 |
| Rack of etcd's leader silent | 521 | 127 | 1,000 |

Silent here means frozen by SIGSTOP. Partitions are checked for right answers, but not timed.

## What was found in the system

- **With etcd restored from an old backup, `status` advised `accept-loss`.** The two newest copies rightly refused the
  old map, but reported that under no route, so managers ignored them and heard only the stale copy say "too few votes".
  Taking the advice would have put the stale copy in the lead. Fixed in `20f2bc8`.
- **Guests got ENOSPC while `status` said that all was well.** Idle groups had begun to hand back unused room, which
  lifted a full drive just above its reserve between two refused writes. Fixed in `bb55c2c`.
- **Slow recovery under overload.** At a load average of 200, seed 39 often took 20 to 66 s to regain health and service.
  In seeds 40 and 41, at a load average under 60, no step took more than 10 s.
- **Not explained:** after many rebuilds with a 500 ms grace, five equal drives held between 49M and 215M.

## What was found in the tests

The first version of the power-cut tests passed at once, and was nearly worthless. With planted bugs switched on, it
missed `no-barrier-before-ack`, `held-taken-for-durable`, `fua-ignored`, `flush-on-primary-barrier-alone` and
`follower-acks-without-flush`. With flushes of 0.5 to 2 ms, a promise made too early is false for only a write or two,
and some copy nearly always keeps those. The tests now use 40 ms flushes, and one makes two servers slow and leaves the
fast one off after the cut. All five are caught, and so is `shared-dirty-flag`.

The takeover tests likewise missed `old-claim-accepted` and `reads-without-lease`, because the old gateway was always
told in time. Now it is frozen while its servers restart, or cut off together with its primaries, and both are caught.

These were tried and not caught by real processes, and rest on the simulator: `takeover-skips-lease`,
`primary-is-always-authority`, `incomplete-copy-votes` and `old-drive-not-noticed`.

Two tests were wrong. The background scrub's corrupted a stopped server's newest writes, which the restart put right
before the scrub could. The restored map's expected the gateway to be given its volume, which managers rightly refuse
if they notice first.

## After the last two fixes

The model run that made those fixes ran the same campaign at `c09b1fc`, on a quiet machine. `--seed 51 --duration 2m --rate 1500` made 277,635
writes, and `--seed 52` with `--drive-kind cached` 223,805. No promise was broken and no request failed. Runs on separate machines are in
[long-runs.md](long-runs.md).

## The second check

After vhost-user-blk, migration, drains, TLS and the work on speed, the check was made again by a model run that read only the documents.
It used none of the project's checkers or load: its NBD client, vhost-user-blk client and judge were written for it in Python. They
are not in the repository. The load average was 50 to 190, so answers were judged and no timing was.

Four guests (write-back over three connections, write-through, vhost-user-blk with two queues, and one that nearly only flushes) sent
log records under 4 KiB, overlapping page writes, writes of up to 2 MiB, FUA, trims and flushes, about 1,000 requests a second in all.
Every sector named its place and its write. The judge required each sector to be linearizable for as long as its guest lived, across
migrations too, and to hold what was saved after its host died. Every volume was read in full after each round of faults.

There were six kinds of `holdfast local` cluster: simulated drives with 15 ms flushes; four racks with a 2 s rebuild grace; six servers with
`--encryption always`; racks and gateways in network namespaces; real drive files; and real drive files on nbdfuse over nbdkit's cache.

| Promised | Faults, or how it was checked |
|---|---|
| 1 and 2. Saved writes survive, in whole blocks | Power cuts of a server, a rack, all servers, the hypervisor and everything; again in recovery; under a flood; one rack returning late |
| 3. Fresh reads, in order of arrival; a guest that lives keeps unflushed writes and gets no error | The same, and kills, SIGSTOP, partitions and one-way links |
| 4. Damage is repaired, or is an error for that block until it is rewritten | Up to 1,500 blocks of a drive flipped, zeroed or misplaced; one block on all copies; drives that hang, fail, rot or lie |
| 5. No write succeeds with one rack left, and no flush after 1 s | Racks frozen, killed or cut off; also after 12 s of idleness. No slack was allowed. |
| Guests are served without one rack, or without managers and etcd | Requests had to finish while those were away |
| A blank or old drive or etcd member catches up unaided | Wipes and old images, also in a power cut after which only one other rack returns at first |
| A gateway's restart or reload loses nothing | SIGKILL, SIGTERM and SIGHUP, also while the servers have no power |
| A migration's destination reads fresh data and takes over | Both kinds of client, with a fault during the handover, or cancelled |
| A deposed gateway neither reads nor writes | `attach --force` while it is frozen, or cut off with a rack |
| A snapshot is one instant, has whole requests and never changes; clones, rollbacks and dirty bitmaps agree with it | Faults during create, delete, flatten and rollback |
| Drains, maintenance and rebuilds cost no answer | Faults during each |
| A full cluster gives ENOSPC, a refused write does not land later, and a delete brings service back | Filled under load, then cut |
| A current backup of the map restores under load, and an old one is refused | All of etcd wiped |
| Rotation disturbs nobody; read-only, hypervisor and server credentials change nothing, and refusals are logged | Rotation with a fault; five commands for each role |

Also promised, and **not checked**: every budget for time and memory; NBD over TCP; permits against a hostile hypervisor; expiry;
hostile guests; rate limits and fair shares; resizing; the balancer's evenness; `accept-loss`; import and export; mixed versions.

| Commit | Runs | Rounds | Reads | Writes and trims | Flushes | Found |
|---|--:|--:|--:|--:|--:|---|
| `f795a44` | 14 | 643 | 893,805 | 1,245,255 | 560,618 | The first, in all three runs that filled the drives |
| `cec8f75` | 2 | 36 | 83,467 | 142,768 | 63,653 | |
| `5eb394b` | 8 | 206 | 430,315 | 574,894 | 269,694 | The third, once |
| `0f1c4de`, after the fixes | 8 | 463 | 601,053 | 825,438 | 374,778 | Nothing |

Five of the last eight ran for six minutes. A sixth stopped after 212 s, with a clean record, because the check itself gave `credential rotate`
both `--all` and `--authority`. With that corrected its seed ran for 170 s more, beside a run of 20 rotations.

1. **Over vhost-user-blk, a write to a full cluster could take effect twice.** Part of it landed and was read, later writes covered that
   part, and then the retry wrote it all again. Fixed in `5eb394b`: only the refused parts are retried. They may still land after
   later overlapping writes, which [was fixed later](resent-writes.md).
2. **The same can happen when a gateway restarts** while a write is half done, because one of its groups is stalled. Random load did not
   show it in 36 such rounds; a directed test did, in all 7 blocks that reached that state. It needs a guest that overlaps its own unanswered
   write. [It was fixed later](resent-writes.md).
3. **A SIGHUP during a reload ended the gateway**, silently. The campaign saw it with three reloads a second apart, and bursts of signals
   did it five times in five. Nothing was lost. Fixed in `0f1c4de`, where it survived all five bursts.

**The judge can fail.** It caught 11 of 16 planted bugs: `no-barrier-before-ack`, `held-taken-for-durable`, `fua-ignored`,
`vhost-flush-dropped`, `retained-writes-not-resent`, `retained-writes-not-recovered`, `flush-ignores-doubt`, `merge-drops-data`,
`lost-block-reads-as-zeros`, `vhost-out-of-turn-unmarked`, and `barrier-not-sent` (on nbdkit's cache only, as a cluster that never came back).
It also caught a torn and a garbled block forged in a record. In runs of 15 to 90 s it missed `voucher-age-ignored`,
`reads-without-lease`, `old-drive-not-noticed`, `yielded-before-durable` and `read-not-verified`, so it says little about those defences.

## The third check

After witnesses, the map's rebuild and the paged index, a third model run made the check, again from the documents alone. This time the
clients and the judge are in the repository, as [testing/independent](../testing/independent/README.md), whose README lists the promises.
It aimed at what was new: racks that go dark one by one, lone survivors, old images, an etcd that is empty or old while tenants take
snapshots and delete volumes, full drives, and the guides with a mistake in them. Clusters had three to five racks of two servers, and
simulated drives in memory. The machines were overloaded, so no timing was judged.

Between `1bc8a48` and `63c2c71` it played about 400 rounds and judged about five million requests. No read or snapshot that it
recorded had wrong data, and no process panicked. It found these:

1. **`map rebuild` called an old map current.** For some seconds after etcd had been replaced beneath running managers, and even while
   etcd was down, the command said that there was nothing to rebuild and succeeded. The managers then refused the map, so a script that
   followed the guide left the cluster stalled. The story is `etcd-old`.
2. **A stale half of the drives confirmed an old map.** Half of the servers lose power, and guests go on without them. Then the site loses
   power, etcd is restored from a copy, and only the stale half returns. It holds half of all copies, which was enough, so managers acted on
   the old map. Once the other half was back and the map was rebuilt, half of the groups stalled for good although no drive had failed,
   and `status` advised `accept-loss`. It happened in 3 of 15 rounds of `other-half`, with three racks and with four.
3. **A staggered cut and one dead server could need an operator.** With five racks, a group can lose two copies and both standbys to
   the first two racks that go dark. The survivor then recruited a new copy and served from two with no witness, although other drives were
   running. If either of the two did not return, the group stalled. It happened in 2 of 12 rounds of `staggered-cut --racks 5`.
4. **Two documents promised too much.** A snapshot can hold half of a write that spans two objects, if the gateway's process was killed
   before it answered and the guest has not yet resent the write. And a rebuild of the map cannot do without a dark rack if a server of
   another rack had failed just before, because that rack can hold both a copy and the witness.

The check was then repeated on the fixes.

| Finding | Afterwards |
|---|---|
| 1 | Fixed in `bb50803`. It did not come back in 12 rounds of `etcd-old`. |
| 2 | **Narrowed, but still there.** Since `bb50803`, exactly half of the copies is not enough. But two racks of four can hold 34 of 66. In 1 of 7 rounds of `other-half --racks 4` they confirmed a restored etcd, and a guest read 801 blocks that were older than flushed ones, with no error. That breaks promise 1. The groups stalled afterwards as before. The guide now says never to restore etcd from a copy. |
| 3 | Fixed in `48fda6f`. It did not come back in 35 rounds with five racks. |
| 4 | Both documents were corrected. |

**The judge can fail.** `test_judge.py` has it reject doctored histories for every rule, and `planted-bugs` runs the check on 20 real bugs.

| | Planted bugs |
|---|---|
| Caught by a wrong answer | `no-barrier-before-ack`, `retained-writes-not-resent`, `retained-writes-not-recovered`, `held-taken-for-durable`, `fua-ignored`, `flush-ignores-doubt`, `lone-survivor-answers-flushes`, `write-follows-unanswered-write`, `restarted-copy-votes-alone`, `primary-is-always-authority`, `merge-drops-data`, `trim-uncovers-ancestor`, `trim-uncovers-parent`, `vacated-before-durable` |
| Caught by a stall | `no-witness-is-named`, `divergent-tail-kept` |
| Missed, in runs of 45 s and of two minutes | `read-overtakes-write`, `store-trusts-payload`, `witness-not-awaited`, `map-may-go-backwards` |

The first version missed five more, mostly because random load hid them. A flush in an outage stalled anyway, behind some other
write, so now an idle volume sends it. Writes seldom spanned two groups just as the gateway died, so now that story sends some that do.
A guest read its disk in order and stopped at the first stalled group, so now it asks for all of it at once and a stale answer is heard.

One story was wrong: it left any rack dark during a rebuild of the map, which is the second half of finding 4. It now leaves the rack of the
server that had failed.

## Not checked by any of the three

Separate machines, real power loss and real drives. Delayed or reordered packets between real processes. An etcd member
losing its own disk cache. The 30 s budget for serving after a whole cluster's power returns.

### On d023cb1

The check was repeated on d023cb1, for 110 rounds and 1,172,391 requests. It saw promises 2 to 5 kept, and **promise 1 broken**.

- **A rebuild of the map trusted a stale half of the drives.** Three of six servers were cut, and guests went on with the rest. Then
  everything was cut, etcd was emptied, and only the first three were started. `map rebuild --yes` succeeded, and a guest read data older than
  its flushes. The rebuild had taken "no drive says that these voters were away" for proof that they were not. It now refuses if drives in
  two racks are absent and they are over a third of all that it knows of, or more than a few beside one dark rack. That has a unit test,
  but the whole check has not been repeated since, and the rule is evidence and not proof.
- **Open:** a drive that was 99% full stayed on probation for limping for over two minutes, while its neighbour in the rack was empty.
- **Open:** on overloaded cores, healthy servers were left out as limping. Twice a later cut of three others left groups with no counted copy.

### After the quorums

[Quorums for the map](quorums-for-the-map.md) replaced the rule that was evidence and not proof. The model run that wrote them, which is not independent, then ran
`check.py --seed 202 --rebuild-grace 2s --flush-time 20ms other-half` for 11 rounds with three racks and 11 with four, and 28 rounds of the
other stories about the map, lone survivors and staggered cuts. None broke a promise. An earlier run had found
[a stall](quorums-for-the-map.md#what-went-wrong), which was mended first.

## The fourth check

A fourth model run extended the check, again without reading the implementation. Servers now start with FUA or with barriers at random, and
a fifth of the requests begin and end inside blocks. New stories cover discards, the loss of a lone survivor, the map's quorums and
partitions. `--second-fault` keeps something else wrong throughout each story. All drives were simulated.

| Commit | Runs | Rounds | Requests | Reads that broke promises 1 to 4, or successes that broke 5 |
|---|--:|--:|--:|--:|
| `63924566` | 30 | 493 | 7,368,083 | 0 |
| `3c8791ca` | 19 | 423 | 5,488,250 | 0 |

No process panicked. `check.py --seed 202 --rebuild-grace 2s --flush-time 20ms other-half`, which once broke promise 1, passed on
`3c8791ca` for 20 rounds with three racks and 20 with four. But 11 of the 19 runs on that commit failed. The first finding was fixed before
them, and the others are open.

1. **Fixed: no old copy succeeded a lost survivor.** A group stalled with one dead drive, and `status` advised `accept-loss`. That happened in
   3 of 247 rounds of `survivor-lost`. After `e37f8acc` and `3c8791ca` it did not happen in 126.
2. **Open: a volume and its snapshots were lost, after etcd was restored from a copy.** It happened once, in `stale-first`, with
   `--seed 31 --drives 2 --drive-size 160M --sync-method fua --flush-time datacenter-nvme --rebuild-grace 2s`.
   Two of six servers were cut. Then one snapshot of the volume was deleted, and the creation of another hung. The site lost power, etcd was restored,
   and only those two servers were started. They confirmed the old map, and `map rebuild` called it current. When a third server returned, the
   managers refused the map. The next rebuild that succeeded left the volume out, as "changed since the newest record of it that was found". No drive was lost, and
   nobody used `--accept-missing` or `map confirm`. A rebuild from all twelve drives into an emptied etcd did not bring the volume back.
   The cause is not known. This breaks the promise that every command which succeeded keeps its effect, and the volume's saved writes cannot be read.
3. **Open: the loss of two servers of six can stop all writes.** After rebuilds, a healthy cluster can have nearly all the copies of a rack on
   one of its two servers. If two such servers die, the other four are no write quorum. No group then gets a new member until they return or an operator runs
   `map confirm`, as `status` says. It ended seven runs, all with `--rebuild-grace 2s`. One is `--seed 43 --rebuild-grace 2s survivor-lost`.
4. **Open: a group had no counted copy left after two servers were cut,** once, with `--seed 64 --rebuild-grace 2s --second-fault survivor-lost`.
   It was not examined. The third copy may have been left out as limping, as was seen on `d023cb1`.
5. **A snapshot held half of an unaligned write,** once. The gateway had been killed before it answered, so the documents allow it, but the judge does not.
6. **`other-half` asks too much of five racks.** It then cuts servers in three racks at once, which took every copy of two groups. The story is wrong
   there, and has not been changed.

The new stories have not been tried against planted bugs. The judge's new rules have doctored histories in `test_judge.py`.

## The fifth check

A fifth model run, which wrote none of the fixes, checked against [the frozen list](../docs/promises.md). Beside the documents and the reports of bugs, they read
one function of the implementation: the one that tells a QEMU by its command line. The check now has 82 stories where it had 24, beside the three
for partitions. Each guest is a process of its own, and guests use vhost-user-blk, NBD over TCP and cold blocks in every story that has tenants.
Every node was its own process, all drives were simulated, and everything ran on four cores of a machine with a load average of up to 100.

### Before the fixes, on `79b26d2`

| What was run | Runs | Failed |
|---|--:|--:|
| The check as it was, with stories at random | 2 | 0 |
| A rougher, wider check, and a model of snapshots, which are not in the project | 3 | 0 |
| 52 of the 58 new stories, each on a cluster of its own | 52 stories | 33 stories |

So random faults found nothing, as before. Each of the 33 failures was a bug that had already been reported. Those runs waited 40 s where the check
normally waits 120. `interrupted-catch-up` failed with three seeds of four, and `flush-to-hung-drives` only once its other guest had been stopped.
**`witness-in-maintenance` did not fail**, so it is no evidence that its bug is mended.

### While the fixes landed

Of 18 runs with random stories on commits between, 4 failed.

| Commit | Run | Cause |
|---|---|---|
| `7d4e183` | `--seed 101`, and `--seed 102 --racks 4 --partitions` | Stories about reported bugs that had not been mended yet. |
| `f2ca11c` | `--seed 221 --racks 5`, in `double-migration` | **New, and mended in `939ef1b`.** A migration's overtaken source was refused its writes, but for under 0.3 s it could still read what its destination had written (O5). That came back in 3 of 3 tries, and in 0 of 31 after the fix. |
| `4a6a2c6` | `--seed 223 --drives 2 --drive-size 160M --second-fault`, in `other-half` | **Open.** One server had 34 of its rack's 48 copies. When it and another rack went dark, the rest were no quorum, and writes waited (L4, Q2). `lopsided-racks` shows the same. The rebuild grace was the default. |

### After the fixes

`e6d2b60` has all the fixes that were merged together. `90088fe` changes one more line of the product, for a successor that is short of room.

| Commit | What was run | Runs | Failed | Rounds | Requests |
|---|---|--:|--:|--:|--:|
| `e6d2b60` | `each.py --seed 9001`: every story but the three for partitions | 82 | **4** | 82 | not counted |
| `e6d2b60` | Stories at random, seeds 911 to 914: three to five racks, a grace of 2 s, a second fault | 4 | 0 | 34 | 695,368 |
| `90088fe` | Seeds 921 to 924: two runs of lost survivors, dead drives and full ones, and two at random that end in `accept-loss` | 4 | 0 | 25 | 575,096 |
| `90088fe` | The three stories for partitions, seed 930 | 3 | 0 | 3 | not counted |
| `90088fe` | `short`, on two cores | 2 | 0 | 14 | not counted |

No run on those two commits lost a saved write, read stale or torn data, or had a process panic. 29 of the 33 stories that failed on `79b26d2` passed.
The other four are the four failures. All are the system's, and `open_bugs.py` lists them.

| Story | Row | What happens |
|---|---|---|
| `flush-after-a-freeze` | B5 | A flush that is sent 20 ms after two racks' servers have frozen succeeds. The gateway relies on word from before the flush. |
| `flush-to-hung-drives` | B5, G10 | While every drive hangs, flushes with nothing to save succeed for over a second. Idle servers go on vouching for their drives. |
| `etcd-pauses` | L4 | Two servers of five die, and etcd pauses for seven seconds. Guests were still not served two minutes later. |
| `lopsided-racks` | L4 | Four servers of six run, in three racks, but they hold too few copies to be a quorum, so writes wait. |

`short` passed 19 times of 19 over all these commits, in 55 to 106 s on two shared cores.

### What this does not show

Eight random runs on the last two commits are few. Each directed story ran only once on `e6d2b60`, and some need luck to reach their state. The stories were
written from the same reports as the fixes, so they show that those cases are mended, and say little about their neighbours.

The list has 83 rows, of which ten were added. Beside each it says what is checked.

| | Rows |
|---|---|
| Not checked from outside (8) | O7, C10, C12, D10, L13, L14, T3, T8 |
| Checked in part (32) | B6, B7, B8, O3, O5, S2, S5, S7, S8, S9, C1, C2, C4, C6, C7, C8, C9, C11, D4, D6, D7, L6, L7, L9, L11, L12, T1, T2, T4, T5, T6, T7 |
| Checked, and found broken (3) | B5, G10, L4 |
| Checked, and not found broken (40) | The rest. The README's known issues break some of them, in ways that no story reaches. |

## The sixth check

A sixth model run, which wrote none of the fixes, checked against the same list. They read the documents, the tests of the known bugs, and a few lines of the
implementation while tracing failures. The check now has 135 stories where it had 85. The new ones cover most of the README's known issues, etcds that have
forked, revocations while servers are dark, limps, partitions that keep shifting, wrong clocks, the advice of `status`, usable space and a tap on the wire. The
judge no longer allows a flush a second of grace, and bounds each process's memory. Every node was its own process, on a 32-core machine with a load average
of 40 to 140. All drives were simulated, but for one loop device.

### Before the fixes, on `a0cbbb66`

| What was run | Runs | Failed |
|---|--:|--:|
| The check as it was: each story but the three for partitions | 82 | 5 |
| Stories at random, or a few repeated for minutes: three to five racks (once six), second faults, partitions | 23 | 3 |
| The new stories, some with several seeds | 50 stories | 27 stories |

Four of the first five failures were those of the fifth check. Of the 27 new stories, 25 showed known issues from outside, and two were written for the second
and the fourth finding below. Two of the three random failures were the check's: `partitions-and-death` asked for service with no operator from groups that a partition had
kept from every witness. It now lets the operator trust their survivors, and still allows no loss.

### What was new

1. **Trimming a volume that once had a snapshot could free nothing, for good** (L8). `trim-on-full-drives` failed, and then did in 3 of 8 runs that watched for
   40 s. Mended.
2. **A staggered cut and one dead server needed `trust-survivor`** (L3), in 1 of 9 rounds with two drives in each server. A group that was moving a copy counted four,
   of which two were on one server. When another rack went dark it still counted three, so it named no witness. `staggered-cut-in-a-move` showed it in 2 runs of 2.
   Mended: a witness is now wanted by racks. A reviewing model had once seen such a stall and not explained it. This may be its cause, but we could not compare the two.
3. **A fix made the map impossible to rebuild** (C3), on `67d4c6e2`, in `commands-then-old-etcd`. With five servers of nine dark, groups on the other four were given new members.
   The five then served under a restored etcd, and `map rebuild` was refused although every drive answered. Mended in `e53f7ad7`.
4. **Open: three limps and one dead server need `trust-survivor`** (L3). A group had left out a limping copy, and then dropped each of its two standbys as its witness,
   because they were slow too. It saved to two drives, one of which did not return from a cut. Nothing was lost. `wandering-limps` met this in 1 of 6 runs.
   `limping-witnesses` aims at it, and failed in 2 of 3 runs on the last commit and in 1 of 3 on the first. It was found after the last fix, and no fix has been tried.
5. **A cost of a fix.** After `trust-survivor`, a drive that returns with writes that were never saved is now left alone until an operator gives them up. In one run a
   group then stayed on two racks for a minute, with a free drive in the third. The stories now follow that advice, which [is looser](review.md).

### While the fixes landed

| Commit | What was run | Runs | Failed |
|---|---|--:|---|
| `67d4c6e2` | Stories, each on its own cluster | 86 | 2: the third finding, and `managers-restart-in-the-dark` |
| `67d4c6e2` | At random | 4 | 1: the check's own cleaning up, after a clean record |
| `7fb336da`, about | The other stories, and those for the latest fixes | 51 | 1: the same cleaning up |
| `7fb336da`, about | Stories with `trust-survivor`, repeated | 2 | 1: the fifth finding |
| `a83f8a96` | A few stories repeated, with partitions and second faults | 5 | 1: `flush-after-a-freeze` asked for health while a drive was kept slow |

Both faults of the check were mended. `shared-device` damaged four objects on `a0cbbb66`, and passed 4 runs of 4 on `67d4c6e2`.

### After the last fix, on `b7d80085`

| What was run | Runs | Failed | Rounds | Requests |
|---|--:|--:|--:|--:|
| Every story but `limping-witnesses`, seed 13001 | 134 | **3** | 134 | 1,853,724 |
| Stories at random for 90 s, seeds 13101 to 13132 | 32 | 0 | 143 | 3,563,487 |
| `limping-witnesses`, seeds 14001 to 14003, waiting 30 s | 3 | **2** | 3 | not counted |

The random runs had three, four or five racks. Half had `--partitions`, half `--second-fault` and half a grace of 2 s, and two ended in `accept-loss`.

No run lost a saved write, read stale or torn data, got a false success or had a process panic. All the failures are the system's, and `open_bugs.py` and the
README list them.

| Story | Row | What happens |
|---|---|---|
| `early-destination` | G8, O4 | A migration's destination that opened the disk before its source did gets `EIO`. |
| `managers-restart-in-the-dark` | Q9 | Three servers of six serve every group. They alone return from a cut, and nothing is served until `map confirm`. |
| `wandering-limps`, `limping-witnesses` | L3 | The fourth finding. |

In `live-fork` only one side carried out commands, and in `split-fork` neither did. On `a0cbbb66` both sides of `split-fork` had, and eight of the sixteen were undone.

### What this does not show

- Each directed story ran once on the last commit, and the random runs were short: about four rounds each. The fourth finding hid through five runs of its story.
- `split-fork` keeps lone survivors from going on. When it did not, on `a0cbbb66`, groups got two histories. That is still a known issue.
- No story reaches the README's known issues under "Lost data", nor those that need a large cluster or forged messages. The bare name over TCP is tried only with a
  credential that names the volume.
- `etcd-lost-at-a-founding`, `two-dead-drives-at-once` and `start-with-a-wrong-clock` passed before the fixes too, so they are no evidence for them.
- The new stories have not been tried against planted bugs.
- Of the list's 83 rows, only D10 has no check from outside. About thirty are checked in part, and the list says which part.

## The seventh check

A seventh model run, which wrote none of the fixes, checked against the same list. They read the documents, the journal, the tests of the known bugs, and a few lines of the
implementation while tracing failures. The check now has 183 stories. Thirteen are this check's: they cover the casting vote, room for rebuilds, merges and flattenings under
cuts, a twin server, and blocks with one good copy. Every node was its own process, on a 32-core machine with a load average of 30 to 365.

### While the fixes landed

| Commit | What was run | Runs | Failed |
|---|---|--:|---|
| `f382b6a5` | Every story | 171 | 5: four known issues, and the first finding below |
| `f382b6a5` | Stories at random for 90 s | 24 | 0 |
| `f382b6a5` | `witness-named-again`, with more seeds | 8 | 0 |
| `f382b6a5` | `short`, at a load average of 120 to 240, in 59 to 74 s | 10 | 0 |
| `e71b363b` | Stories about last copies, with several seeds | 51 | 0 |
| `9b25fa9d` | Most stories | 148 | 7: four known issues, the first two findings, and `cut-merges`, which led to the third |
| `93bcbf3b` | About half of the stories, and those for the latest fixes | 111 | 2: known issues |
| `93bcbf3b` | At random | 13 | 1: the check's |
| `38b747bc` | Stories for the latest fixes, and at random | 23 | 2: [slow flattenings](#slow-flattenings) |

Three bugs were new, and all are mended.

1. **A returning drive erased the last good copy of a block that a guest had just failed to read** (D8). It was released a tenth of a second after the read, before the managers
   had heard of the damage. `let-go-at-once` failed in 2 runs of 2, and in 0 of 4 after [the fix](bugs/copy-is-erased-before-the-rot-is-seen.md).
2. **A forced detach succeeded without a word, and a rebuild of the map undid it** (C1). Q17 allows that only if the command says so. The story is `unsaved-detach`.
3. **`status` named a full drive only about half of the time,** while a guest was refused dozens of times a second (C10). `full-drives-are-named` failed in 2 runs of 2 before
   [the fix](bugs/full-drive-is-reported-by-chance.md).

The check had three faults of its own. `--second-fault` kept a drive limping while `bad-drive` waited for health, which L11 rightly denies. `rotten-tail` often let its group go on
before the rot; it still fails on `f382b6a5`. A reviewing model found both changes as strict. And `cut-merges` left a volume behind when `status` named no full drive. It now goes by refused writes, which nobody has reviewed.

The documents were also compared with the list. No row's words had changed. [The list](../docs/promises.md#what-safety-costs) now says what the fixes have narrowed.

### After the last fix, on `f7625180`

| What was run | Runs | Failed | Rounds | Requests |
|---|--:|--:|--:|--:|
| Every story, seed 25001 | 183 | **2** | 183 | 2,426,179 |
| Stories at random for 90 s, seeds 25101 to 25136 and 25201 to 25216 | 52 | **1** | 164 | 4,264,290 |

The random runs had three, four or five racks. Half had `--partitions`, half `--second-fault`, 24 a grace of 2 s, and three were to end in `accept-loss`.

No run lost a saved write, read stale or torn data, got a false success or had a process panic. No story said that it had missed its state.

| Run | Whose fault | What happened |
|---|---|---|
| `early-destination` | The system's (G8, O4) | A destination with `-incoming defer` that opened the disk before its source did gets `EIO`. It is a known issue. |
| `shared-device` | The check's | It removed a server as soon as `status` listed the new drive, which had not yet enrolled, and was rightly refused. When it waits until four drives are up, it passed 3 runs of 3, the failing seed among them. It now does. |
| `--seed 25112 --racks 5 --partitions --second-fault` | Overload, as far as we can tell | A flattening took over 120 s. |

### Slow flattenings

Three runs ended because a tenant's flattening of a sparse 4 GiB clone had not finished 120 s after the cluster was healthy. The load average was 170 to 250, and guests' requests took
30 to 80 ms. A flattening visits all 4,084 objects, two at a time, so at that pace it needs three to five minutes. The drives showed that each had copied everything up to a point, at 45%, 68% and 64%
of the clone, which fits that pace. So we take them for slow and not stuck, though we did not see them end. Without guests, flattening an almost empty 4 GiB clone took 8.4 s on `f382b6a5` and 8.8 to 8.9 s on `f7625180`, twice each.
The check's patience was left as it is.

### What this does not show

- Each story ran once on the last commit, and the busy machine left the random runs about three rounds each.
- Of the README's known issues, only `early-destination` has a story. So the others were not reached, and that includes the one that breaks L4 and L6.
- Of the new stories, only `rotten-tail`, `flatten-called-off`, `unsaved-detach` and `full-drives-are-named` have been seen to fail on a bug. None has been tried against planted bugs.
- D10 still has no check from outside.

## The eighth check

An eighth model run, which wrote none of the fixes, checked against the same list. They read the documents, the check itself, the package, and the code that starts a server or judges a caller.
Every node was its own process, on a 32-core machine with a load average of 65 to 150.

### Before the fixes, on `9cd4036a`

| What was run | Runs | Failed |
|---|--:|---|
| Every story, seed 31001 | 183 | 1: `early-destination`, a known issue |
| Stories at random for 90 s, seeds 31101 to 31116, with 1,730,096 requests | 16 | 0 |

So the check as it was found nothing new. It had always started each process with the right settings and with all its drives in place. Three of the new stories do not, or cheat in another way, and each found a bug.

| Story | Row | What happened |
|---|---|---|
| `late-drives` | L1 | A drive that appeared after its server had started [was never opened](bugs/late-drive-is-never-opened.md). With every drive late, no group served until the servers were restarted. |
| `wrong-key` | G8, C10 | A process with a mistyped checksum key [was let in](bugs/wrong-key.md). |
| `held-requests` | T5 | After [the fix for revocations](bugs/manager-misses-a-revocation.md), a thief who held back a request's last byte could still order a rebuild of the map. |

All three are mended. [The review of the package](review-package.md) found a fourth. These new stories found nothing, on commits up to `117ce642`:

| Story | What it tries | Runs |
|---|---|--:|
| `cut-off-medley`, and the same on full drives | Writes are cut off among snapshots, merges, rollbacks, clones and drains, and then two drives are destroyed | 40 |
| `cut-offs-in-turn` | Writes are cut off up to five times, on any drives, and then two racks are destroyed | 21 |
| `failovers-without-managers` | Managers die or freeze together with servers | 9 |
| `racks-die-in-a-move` | Two racks are destroyed during drains and growth, which checks L9 as it is worded | 8 |
| `drives-change-racks`, `servers-change-places` | Drives, addresses and racks are shuffled while the power is off | 18 |
| `every-operation` | Six weak credentials try every operation of the API, in eight spellings | 1 |
| `snapshots-of-large-trims` | A snapshot has all of a trim or none, which the judge cannot tell | 2 |
| `largest-volume` | Blocks all over 256 TiB | 1 |
| `straddled-sectors` | D10. The partition is real, but the size of sector is feigned. | 1 |
| `sparse-flattening` | [A slow flattening](#slow-flattenings) does end. It took 127 s, with 30 ms for each request to a drive. | 1 |
| `--drive-kind file` | Seven stories on real files, by io_uring, with kills for cuts | 1 |

The medley's first version passed 44 runs, and was nearly worthless: it missed the planted bug `write-replaces-what-lies-beneath` in 3 runs of 3. It now destroys the very drives that share a group with the dark
one, and caught that bug in 2 runs of 6. Only runs of that version are counted above. The first version also missed `checkpoint-forgets-tails`, which was not tried again, and `cut-offs-in-turn` missed
`stale-block-is-kept-beneath`, each in 3 runs of 3. So these stories say little about those two rules.

### While the fixes landed

| Commit | What was run | Runs | Failed |
|---|---|--:|---|
| `117ce642` | Stories about the map, servers and copies | 111 | 0 |
| `02a42484` | The other stories, and those about the map again | 130 | 3: `early-destination`, and the first two below |
| `7b9f2a79` | The longest stories | 66 | 1: the third below |
| The same three | Stories at random for 90 s | 31 | 0 |

1. **`map rebuild` called an old map current** (C5), in `failed-drives-return`. The map lacked only changes that had not been saved, which Q14 allows, and the command ran just before the returning drives had reported.
   Its answer now claims less. The story was left as strict as it was, so it can fail like this again.
2. **A fix had a bug.** A destroyed drive of no size was waited for like a late one, in `deleted-snapshots-make-room`. Mended in `34da5cd1`.
3. **[Both standbys hang before a cut](bugs/both-standbys-hang-before-a-cut.md)** (L3), which was fixed afterwards. It is older than these fixes.

### After the last fix, on `f1ab9fa8`

| What was run | Runs | Failed | Requests |
|---|--:|--:|--:|
| Every story but the next, seed 35001 | 200 | **1** | 2,253,242 |
| `standbys-hang-before-a-cut`, waiting 30 s | 2 | **2** | not counted |
| Stories at random: seeds 35101 to 35130 for 60 s, and 35201 to 35207 for 90 s | 37 | **3** | 3,662,850 |

The random runs played 154 rounds on three, four or five racks. About half had `--partitions`, half `--second-fault` and half a grace of 2 s, and three were to end in `accept-loss`.

No run lost a saved write, got a false success or had a process panic. No story said that it had missed its state.

| Run | Whose fault | What happened |
|---|---|---|
| `early-destination`, `standbys-hang-before-a-cut` | The system's | Known issues. |
| Seeds 35114, 35123 and 35129 | The check's | A tenant took a refused delete for done, because a new refusal says "there is nothing", and it looked for "there is no". So what it had not deleted was listed. In 35123 it then took that volume for a new clone, whose data was wrong. |

The check now looks for whole phrases, which is stricter. With that, `short`, seed 35114 and the seven later seeds passed. Seeds 35123 and 35129 were traced in their diaries, and not played again.

### What this does not show

- Each story ran once on the last commit, and the random runs had about four rounds each.
- Of the README's known issues, only those two have stories.
- No real drive lost power, and no real QEMU took part.

## The ninth check

A ninth model run, which wrote none of the fixes, checked against the same list. They read the documents, the check itself, and the code around three planted bugs. Every node was its own process.

### Stories about cut-off writes that reach their state

The medley draws its steps, and many of them rightly make the block beneath a cut-off write needless: a snapshot, a rewrite, a drain, a short return of the dark copy. It now has a volume that
nothing else touches, and caught `write-replaces-what-lies-beneath` in 3 runs of 6. So three new stories draw next to nothing. Each looks on the drives for its state: that the cut-off writes are on one drive alone,
that the superblock's generation has risen, that the next witness still lacks the blocks.

| Story | Planted bug | Caught |
|---|---|--:|
| `cut-off-write-and-a-checkpoint` | `write-replaces-what-lies-beneath` | 4 of 4 |
| | `checkpoint-forgets-tails` | 4 of 4 |
| `cut-off-write-on-a-witness` | `witness-keeps-nothing-beneath` | 3 of 3 |
| | `earlier-witness-hides-a-saved-block` | 3 of 3 |
| `cut-off-write-in-a-catch-up` | `joiner-is-sent-unsaved-writes` | 4 of 4 |
| | `stale-block-is-kept-beneath` | **0 of 3** |

The last is still missed, and we found no way to show it from outside. It needs an unsaved write on a copy that is catching up, and another rule [sends such a copy only saved ones](../docs/design/protocol.md#sync-catch-up-and-repair).
Its unit test covers it.

### `failed-drives-return` asked too much

It ran `map rebuild` as the dark servers were starting, and failed if the map was called current and later refused. But until a drive has reported, nobody can know of a change that only it has heard of (Q14).
So the check was wrong. The story now asks three times. While those servers are dark, which it never tried before, and as they start, the map may be called current only if no write was answered without the failed drives.
Once every manager has heard every drive, the old rule applies. It catches `failed-drives-are-not-waited-for` (1 run of 1). A reviewing model found a gap in each of the two changed stories, and both were closed as proposed.

### Stories for the latest fixes

| Story | On `bee96b77` | After the fix |
|---|---|---|
| `cut-off-write-rots-on-two` | Lost a block in 3 runs of 3 | Failed in 0 of 3 |
| `deaf-clients-lose-their-disks` | Used 1,328 MiB, in 1 run of 1 | Failed in 0 of 3 |
| `copy-dies-with-both-standbys` | Passed its one run, so it is no evidence for the fix | Failed in 0 of 4 |
| `cut-off-write-and-many-epochs` | Not run | Failed in 0 of 4 |

### Before and while the fixes landed

| Commit | What was run | Runs | Failed |
|---|---|--:|---|
| `bee96b77` | Every story, seed 41001 | 201 | 3: two known issues, and `cut-offs-in-turn`, which met one of them |
| `9323d3b5` | Every story, seed 42001, and `cut-offs-in-turn` with ten seeds | 217 | 1: `early-destination` |
| `81a080d5`, `fd5279e1` | Stories about ownership, rot, cut-off writes and the map | 88 | 1: `early-destination` |
| `836ae8e3` | Every story, seed 45001 | 208 | 2: `early-destination`, and `cut-offs-in-turn`, which found the first bug below |
| `bee96b77`, `9323d3b5`, `836ae8e3` | Stories at random for 90 s, with 6,340,133 requests | 49 | 0 |

Two bugs were new. Both are stalls that `trust-survivor` is the way out of, both are on `bee96b77` too, and **both are open**.

1. [A group that has left out a limping copy goes on without a witness](bugs/both-standbys-hang-before-a-cut.md#beside-a-limping-copy) (L3).
2. [A survivor dies just as a second copy is counted](bugs/survivor-dies-as-a-copy-is-counted.md) (L5).

### After the last fix, on `20fa78c7`

| What was run | Runs | Failed | Rounds | Requests |
|---|--:|--:|--:|--:|
| Every story but the next, seed 46001 | 209 | **3** | 209 | not counted |
| `survivor-dies-as-a-copy-is-counted`, which was written for the third failure, waiting 30 s | 3 | **3** | 3 | not counted |
| Stories at random for 90 s, seeds 46101 to 46132 | 32 | 0 | 164 | 3,787,900 |

The random runs had three, four or five racks. Half had `--partitions`, half `--second-fault` and half a grace of 2 s, and three ended in `accept-loss`. The load average was 50 to 230 on 32 cores.

No run lost a saved write, read stale or torn data, got a false success or had a process panic. No story said that it had missed its state. All the failures are the system's.

| Story | Row | What happened |
|---|---|---|
| `early-destination` | G8, O4 | A destination gets `EIO`. It is a known issue. |
| `standbys-hang-beside-a-limp` | L3 | The first bug above. |
| `draining-a-full-drive` | L5 | It met the second by chance, and can do so again. |

### What this does not show

- Each story ran once on the last commit, and the random runs had about five rounds each. Both new bugs had hidden through earlier runs of the very stories that found them.
- Of the README's known issues, only those three have stories. None of those under "Lost data" has one.
- No story was written for the fixes that need a very large or full drive, a full table of metadata, a late message or a rebuild's embargo, nor for those that were merged last.
- No real drive lost power, and no real QEMU took part.

## After the testing models' finds

[The testing models' review](review-by-testers.md#the-last-checks) has the runs on `9b12225d` and on `af4dcf1b`. A second judge, which shares no code with this one, read every record of those too.

## Release 2

A model that had written none of the code brought the list of promises up to date. It added 14 stories for what is new, and two rules to the judge.

| Build | What was run | Runs | Failed |
|---|---|--:|--:|
| `99a67847` | The 222 old stories | 244 | 6 |
| `99a67847` | The new ones, as they were written | 69 | 4 |
| `8ad36188` | Every story once | 236 | 2 |
| `8ad36188` | `bulk-beside-commits`, seed 2 | 18 | 0 |
| `615ac9cf`, the release's product | Every story once | 236 | 1 |

Only the last row had the machine to itself. Otherwise its load was 115 to 290 on 32 cores. No failure that we read had wrong data.

- `survivor-dies-as-a-copy-is-counted` failed on every build. It is a known issue.
- Three stories were out of date, and one timed out. Two runs failed from mistakes in the new `evacuation`.
- `drives-change-racks` found a write in only two racks. It scans the drives one by one, and a copy was probably moving: the third rack alone then gave everything back.
- `two-releases` left its unoptimised next build out as limping. It passed on the quiet machine.
- One failure's logs were deleted unread, so we do not know what broke. By elimination it was `bulk-beside-commits`. That story failed again in the last pass:
  it sent SIGHUP to a gateway 12 ms after starting it, which ended the gateway before it had logged anything. The first failure may have been the same.

**What this does not show.** The new stories caught four of nine planted bugs, and `bulk-beside-commits` none of its three. L17 and T10 have no story.

**A seed.** One of 19,035 fresh seeds failed before the last changes. Both answering copies doubted their last write and the third was gone, so the group's wait follows the rule.
The simulator also demanded a torn write of witnesses that were named later. [Tracing another such seed](bugs/doubt-outlasts-a-replaced-drive.md) confirmed that, and found a stall.

Seed 51000012383 asked for `status` 0.26 s after the manager had regained etcd. A guest had waited for 30 s, and was not named. We did not find out whether the next answer would have named it.
That manager had started behind a partition, and its pause between loads had grown so long that it noticed the end only 25 s later.
In seed 52000005522, managers refused a `trust-survivor` just as a drive regained power. Those two are the failures among 27,673 seeds, from 32 minutes on 24 cores around the fix for namesakes. Both fail without it too.

**QEMU.** Its assertion was `section_index < d->map.sections_nb`, in `iotlb_to_section`, before the guest had printed anything.

## Shadows, planned changes and shared word

A separate model run tested these on the builds that followed 529e93bd, on four cores of a machine with a load of 70 to 560. No run returned older or wrong data.

| What | Runs | Failed |
|---|--:|--:|
| `last-writes-and-their-proofs-rot`: 137 cuts, with harm to two drives | 12 | 4 |
| `last-write-and-its-proofs-rot-on-three` | 22 | 0 |
| `faults-amid-upkeep`: 64 faults, 58 of them with changes and handovers built in | 7 | 1 |
| `two-releases`, from release 3 | 3 | 0 |
| Stories at random: three with shadows, and one behind a queue of 150 Mbit/s | 4 | 1 |
| Other stories, mostly of flushes, order and migrations | 20 | 1 |
| Fresh seeds of 32 profiles, at 529e93bd | 2,174 | 0 |
| Fresh seeds of 13 profiles, on two later builds | 811 | 4 |

- One failure was [a stall beside an intact copy](bugs/write-before-the-last-is-not-repaired.md), which is older than shadows and is fixed. One was the export that a killed backup leaves, which is a known issue.
- In two, a block that both running drives had lost gave errors until the third returned, and then read as saved. B4 allows that, and the story now does too. No later run has reached that case.
- Two were mistakes in the new stories. In another, `fewer-lanes` ran out of time at a load of 560, when a start of the cluster took 15 s. It passed on a later build.
- The four seeds could not create their first pool, which was the simulator's mistake.

As a control, all three drives lost the last write without a trace. The judge then reported older data, as it should.
The guide to pools worked on a local cluster, through a cut, a rebuild of the map and a pool's delete. So did a new cluster with no `default` drives.

**What this does not show.** Faults amid upkeep come at random within a step, and no run counted how many fell inside a change or a handover. Nothing aimed at prune lists or at an overload with faults, or tried `scrub --wait` on copies that differ.
The stories with shadows and partitions did not run on the last build, and no story has two pools.

## Overloads, pools, new keys and moves

A separate model run tested these on 7744b099c and the builds that followed, on eight cores of a machine with a load of 50 to 490. No run returned older or wrong data.

| What | Runs | Failed |
|---|--:|--:|
| `scripts/check-upgrade`, from release 3's real build, at 7744b099c | 2 | 1 |
| `two-releases`, from release 3, once to a build with moves | 2 | 0 |
| `faults-on-a-full-network`: six faults, at five times what it carries | 1 | 0 |
| `faults-on-busy-drives` | 2 | 1 |
| `pools-apart`, `pool-is-retired`, and `faults-amid-upkeep` with two pools | 3 | 0 |
| Stories at random with two pools, and `full-drives` alone | 4 | 1 |
| `keys-amid-faults`: eight new keys to the permits | 2 | 0 |
| Stories with `--moves`: 112 moves, 17 of them called off | 5 | 2 |
| `spread-amid-faults`: 15 faults during a move | 2 | 0 |
| Scripts that show earlier bugs, without those that need release 1 | 133 | 3 |

- The upgrade's failure kept every promise, but a request waited 3.7 s at a load of 430.
- **A server's loss on busy drives made the cluster thrash.** Each drive did 300 requests a second. Reads queued until sound drives counted as hung, 218 times, and one stall lasted 63 s. That run was stopped.
  With the gate on a slow drive's reads (`read_gate.rs`), only the drive that had hung was called so in `status`. But stalls in a failure still lasted 5 to 16 s, against 0.6 s without one, and five probations began. That was at a load of 270 to 430, and has not been traced.
- **On such drives, one reader of a scattered volume is slower than under release 3.** `qemu-img convert` took 13 to 19 s for 16 MiB, and not 5 or 6, in eight runs each at 7744b099c. The drives need 4.5 s.
- **The trash keeps a full drive's writes waiting,** for up to 124 s in the random run. The eight seconds for a purge begin again whenever the drive has had any room. Release 3 does the same. It has been [fixed](bugs/trash-keeps-writes-waiting.md).
- Of the runs with moves, one had a staggered cut in a pool without a fourth server, and rightly needed an operator. In the other the keeper took "still exists", in a refusal about etcd, for its export's end.
  A sixth run, with second faults, was stopped before its record had been judged.
- Two of the scripts are open bugs of release 3: small trims, and empty terabytes that slow a backup. One was not reached, as before.

Following the guide to pools showed two ways to lift a quota by a slip: renaming a tier, and spelling it in a second way. Both are now refused.

The quick pool's commits, from one run of `pools-apart` at 500 a second. The machine's load sets the p99, so this could show only a large effect.

| The slow pool | p50, ms | p99, ms |
|---|--:|--:|
| Has one light guest, three times | 0.9 to 1.1 | 6.1 to 8.7 |
| Is full | 1.2 | 8.3 |
| Rebuilds a server | 1.1 | 6.5 |
| Is dark | 0.9 | 5.7 |
| Is flooded through the same gateway | 2.2 | 12.0 |
| Is flooded, and dark or frozen | 0.7 to 1.1 | 5.4 to 6.2 |

**What is left.**

- The flooded row doubled. Whether that is the shared lane or the shared cores was not traced.
- No move met a full pool, an accepted loss or a real QEMU. No reload had enough volumes to spread its openings.
- A folder's guard goes by the path as it is spelt, so a link or `..` leads beneath a bare mount point. By reading, so does a namesake's backup that lies there.
- `volume create` in a tier without drives waits 15 s, and then says that it may have acted. `--hypervisor` takes a mistyped name without a word.

## Release 4: reloads, scrubs, marks and a real guest

A separate model run, which wrote none of the product, checked against [the list](../docs/promises.md) and the changelog's release 4. It had five cores of a machine with a load of 40 to 1,400.
**No run lost a saved write, read stale or torn data, got a false success or had a process panic.**

### Twelve new stories

| What had not been tried from outside | Stories | On release 3 |
|---|---|---|
| Reloads keep deep and trickling connections (U5) | `reloads-keep-connections`, `reloads-keep-a-plain-tcp-connection` | The first fails, in 24 reloads of 24 |
| Faults during a reload, a disk that is taken in one, and a second client with TLS (G11, O1, O5) | `faults-amid-reloads`, `taken-in-a-reload`, `second-client-after-reloads` | Not run |
| What a scrub proves (D4) | `scrub-repairs-all`, `scrub-fails-for-a-snapshot` | Not run |
| A stale manager beside drives that have gone back (B1, D2) | `stale-manager-and-old-drives` | Fails, with older data |
| Blank drives and an empty etcd (C4) | `blank-drives-and-an-empty-etcd`, `blank-drives-and-one-managers-files` | The first fails: a second cluster begins |
| A backup to a bare mount point (K1) | `backups-to-a-bare-mount-point` | Fails: backups that succeeded are not on the disk |
| A Linux guest migrates with three vhost-user disks, while a gateway is killed or reloaded (O4, G12) | `linux-migrates-with-three-disks` | **Passes,** so it is no evidence for release 4's fixes |

The last story's first version could not have failed. Debian's kernel clears each new page, which marks it as changed whatever the gateway logs. We saw that only because a control, with both gateways dead,
gave no stale page. With `init_on_alloc=0` the control had stale data from all three disks. The story of the mount point also passed on release 3, until it put one volume's backup beneath it.

### The runs

| Commit | What was run | Runs | Failed |
|---|---|--:|--:|
| `dea9ca6bf` | The old stories, seed 71001, until the next build was ready | 227 | 2 |
| `dea9ca6bf` | The new ones as they were written. Also reloads and changes of members amid moves, and faults in an overload, all with shadows. | 21 | 4 |
| `f7b00a3e7` | All that the first pass had not reached or had failed, the limps and the overloads, and some more, seed 72001 | 69 | 3 |
| `f7b00a3e7` | `two-releases`, from release 3's real build | 1 | 0 |
| `384817030`, the release's product | The stories that the last fixes bear on, the shortest and a few long ones, seed 73001 | 96 | 4 |
| `384817030` | Those four again, on a quieter machine | 4 | 0 |
| `384817030` | Sparse volumes of up to 3,000 GiB against a model of their blocks, amid growth, clones, flattenings, moves, merges and cuts: 9,408 maps, and 180 backups and exports | 6 | 2 |

| Failure | Whose fault | What happened |
|---|---|---|
| `reloads-keep-a-plain-tcp-connection`, on `f7b00a3e7` | The system's | [A reload closed a connection that had overlapping writes](bugs/reload-closes-a-connection-with-overlapping-writes.md). It is fixed. Earlier seeds had drawn a slow client, which seldom has any. |
| The same, as it was written | The documents' | After a reload, a TCP client's goodbye does not free its volume. That is by design, and as in release 3, but the manual said otherwise. |
| `two-servers-die`, `two-racks-with-a-manager` | The machine's | Both ran out of time in the same minutes, at a load of over 1,000. etcd's heartbeats were up to 16 s late. Both passed on the next build. |
| `keepers`, `keys-amid-faults`, `full-drives`, `survivor-lost`, on `384817030` | Ours and the machine's | We ran 16 stories at once at low priority, and the host took 56% of the cores' time. All four ran out of time while guests were still being answered, after up to 41 s. Nine others were stopped unjudged. |
| `every-operation` | The check's | It had no name for a pool, so it had tried nothing since the API gained them. Mended, it got 3,832 refusals and nothing else. |
| `revocation-in-the-dark` | The check's | Its TCP client asked for a volume that had a local guest, which is rightly refused. It now has a volume of its own. |
| Three runs of the Linux story, and two of the sparse volumes | The check's | Mistakes in setting the scene, and in asking a snapshot about bytes beyond its size. |

### A failure in an overload of the drives

`faults-on-busy-drives` kept every promise, but missed the budget for a stall by far. This is one run on `dea9ca6bf`, with shadows, 300 requests a second for each drive, and a load of 40 to 170.

| Fault | A guest's longest wait, s |
|---|--:|
| None, before and after the others | 0.5 and 3.1 |
| A killed or a reloaded gateway | 1.6 and 1.8 |
| A cut of one server, or of all | 3.8 and 4.6 |
| A hung drive, or a killed server | 7.0 and 7.9 |
| A frozen server | 12.9 |

In the last, the groups proposed to go on without that server within 0.1 s of each other. Four of them then dropped their witness as late after 1 to 4 s, named another, and dropped that too. Those drives were only busy. We did not try a remedy, or a quiet machine.

### What this does not show

- **Every story passed on one of these three commits, but only 96 of the 265 ran on the last.** No stories were played at random.
- No story makes copies differ, so that part of D4 is unchecked. No blank drives started while the only manager that had marks was off.
- `roles` also expects refusals over TCP for a volume that has a local guest. By reading, that step would pass whatever the credentials allowed. The cluster tests in `security/nbd.rs` cover it.
- The story of the sparse volumes came too late for the release, and is not in this folder's check.
- No real drive lost power, and the kernel's NBD client took no part.
