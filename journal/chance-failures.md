# Checks that failed by chance

A separate model run listed the checks that could fail by chance. We traced each on `efef992c`. Three were bugs in Holdfast:
[a replaced drive that regains its vote](bugs/replaced-drive-regains-its-vote.md), [a late manager](bugs/manager-is-slow-to-notice-etcd.md) and [an early SIGHUP](bugs/early-sighup-ends-a-gateway.md).
In the others that we could trace, the check asked for more than is promised.

## Three seeds

Any change deals the seeds anew, so each is now a directed test in `testing/sim/src/story`. Without its fix, each test fails with the same words as its seed.

| Seed | What happened | What the simulator does now |
|---|---|---|
| 404309531568 | The operator asked to finish an upgrade, expecting a refusal. A power cut during that call brought the last old machine back with the new build, so the call rightly succeeded. The simulator still forbade the new release. | It allows that release once the operator is asking and no old build is left. |
| 404309541994 | `status` called a drained drive empty. The power then failed, and racks returned seconds apart. That drive was the last resort for three groups' third copies, so `remove` was rightly refused. | If the map was lost since the place was found empty, the operator waits and asks again. That counts as `advice-overtaken`. |
| 52000005522 | A survivor's drive failed between two `trust-survivor`s. The operator noticed, replaced it with a blank one, and then went on down the old `status` to trust it for the next group. | Once a `status` is known to be out of date, the operator takes no more advice from it. |

The refusal of `remove` said "drain it first" of a place that was being drained. It now says to wait.

## The first flush after two copies freeze

The test forbids any such flush to succeed. But word of the copies counts for 2 ms, [even if it came just before they froze](bugs/repeated-flush-reuses-word.md).
We played the case 2,245 times. The flush followed the last commit within 2 ms in 1,170 of them, and none succeeded. So it is rare, but allowed.

- We tried having every empty flush wait for word from after its arrival. The fleet then missed its budget of 3.6 messages for an empty flush.
- Waiting 2 ms before the flush would no longer try that moment at all.
- Letting one flush in three rounds succeed, but never a second, would also be less strict.

So it was left as it was, until [the replacement below](#replaced-tests).

## `space_comes_back`

It wanted four snapshots' size on top of what the new cluster used. A new cluster has written its catalogs several times, and overwritten blocks count until a checkpoint notices them.
Each drive of a new cluster with three groups reported 9 blocks, and 3 within two seconds. With the snapshots it settled at 16,387, which is those 3 and exactly 64 MiB.
So nothing was under-reported. The test now waits for a settled figure, and has its lower bound back.

## `drives-change-racks`

It once found a write in only two racks. We did not have that run's logs, and plain runs did not repeat it. But we could provoke the same finding in two ways, with 48 writes.

| | Writes in under three racks |
|---|--:|
| A drive is drained while the drives are searched one by one, so copies move to one that has been searched | 4 |
| Straight after that, with all servers frozen during the search | 0 |
| One server is paused during the writes, after the story has seen the cluster healthy | 21 |
| Once that cluster is healthy again | 0 |

Neither breaks a promise: a move keeps three copies, and a degraded group needs only two racks. The story searched once for each write, which took over half a minute on a busy machine.
It now asks about health after the writes, and searches for them all at once, with the servers frozen.

## Ports

Tests asked the kernel for a free port, released it, and handed it to a process that started later. They now claim one as local clusters do, outside the range from which the kernel picks.
The runtime's tests of etcd use a loopback address of their own. No such failure had been seen.

## Left as they were

- `owners::clones_that_start_before…` needs its three originals to start within about 3 s of each other. They are launched together. It passed 16 runs of 16, two at a time,
  on four cores that the simulator kept full.
- A real guest's console and QEMU's own messages are among a cluster's logs, whose ends a failed test prints. We did not try to repeat QEMU's assertion or the one hang.
- `two-releases` failed once with a next release that had been built without optimisation. `scripts/check-upgrade --build-only`, which the story names, has always built with `--release`.
- Seed 404309550796: a late report makes a manager suspect a twin, and it elects a replaced drive again, with half of its server's vote. Electing only drives that run ends that, but deals the seeds anew.
  In that deal, `lostmap` seed 353 failed with "the trash keeps what no clone needs". A volume had been purged while it had clones, and the map was then rebuilt without some drives.
  By our reading, that puts it in doubt, and the sweeper never erases such a volume. [That](bugs/purged-parent-outlasts-its-last-clone.md) and the vote have since been fixed.

## Tests that assumed that no server is ever late

The whole suite later failed three times in four on one tree, each time in another test. Holdfast drops a server that is silent for 75 ms, and a busy machine
silences one now and then. Repeating a test seldom shows that. So the harness now provokes it: `HOLDFAST_TEST_PAUSES` stops a random process for 100 to 300 ms at a time.
The fourth failure was [a slow disk under etcd](bugs/etcd-elects-nobody-on-a-slow-disk.md).

### What the pauses found

These ran on `75f44bde` with the first four replacements below, about ten at a time, on 32 cores at a load of 100 to 400.

| Run | Tests | Failed | Why |
|---|--:|--:|---|
| Servers only, every 700 ms | 286 | 2 | A migration that ended by itself. And the switch itself, which kept a paused server from its SIGTERM. |
| Any process, every 200 ms: the other cluster tests, and those two | 143 | 3 | A copy was dropped just before a cut. And twice the switch itself: a process that is stopped when `local start` ends gets SIGHUP from the kernel. |
| The same, for the first run's tests without guests | 238 | 3 | Twice, a copy was dropped between an image and a cut. Once, a server was rightly found to limp. |
| `testing/independent/short`, with a server paused every 700 ms | 7 stories | 0 | |
| The lab's campaigns and disasters, every 700 ms, on three crowded cores | 5 | 1 | The flush storm did not reach its 4,000 flushes in flight. |

None lost data or gave a wrong answer. We traced all but the last, and none of those was Holdfast's fault. One pass meets only some of each test's moments, so it cannot show that no such test is left.

The limp is worth a second look. All three servers were paused alike, but by chance one had held up 3.4% of its writes against its peers' 0.7%. It then never kept up for the 20 s that end a probation.
A machine that is that busy for three minutes would fail any test in this way.

The flush storm gives itself 30 s to reach its state, and had 2,333 flushes in flight by then. Its guests had taken two minutes to start, and some waited 10 s with no group silent. Without pauses it did not
make its first cut in 150 s on those cores either, so we suspect the lack of processor time. It is unchanged. The known bugs' scripts, the benchmarks and the OpenStack tests were not run with pauses.

By reading, these still depend on the machine's speed, though none failed: `a_site_serves_within_five_seconds_of_its_boot`, the 20 s that `snapshots::` allows a rebuild, and the tests that give a command `--timeout 1s` and expect particular words.

### Replaced tests

| Test | Its old check, and why that was wrong | Its new check |
|---|---|---|
| `a_witness_repairs_its_blocks…` | Exactly 48 blocks are found to damage, and the counters show 48 repairs. A replaced witness keeps its blocks for a while, and nobody repairs those. | At least 48 are damaged, on every drive that has any. Then three drives must again hold each object's good bytes, read from their files. No block is lost, even once every drive has finished the scrub. With no pause, only the same 48 repairs satisfy it. |
| `a_small_fleet_keeps_its_samples` | At the first healthy moment the fullest drive has under 1.1 of the mean. Former witnesses still hold blocks then. | The same limit, which it waits for. |
| `the_first_flush_after_two_copies_freeze_waits` | No flush succeeds after the freeze. The design allows one on word from the last 2 ms. | One may, if it was sent within 2 ms of the freeze. A second follows it at once and must wait. [The bug that the old test found](bugs/repeated-flush-reuses-word.md) would answer that one too. A second reader, a separate model run, found that this nearly always excuses the first flush. So each pair is frozen once more, and a first flush that is sent 3 ms later must wait. |
| All in `corruption::` | They searched and damaged one drive after another, so a verification could repair one copy before the next was damaged. They also took each drive to have every write. | They wait until the drives have the blocks, find them all, and flip the bits while the servers are frozen. What they then expect is unchanged. |
| `releases::` (the last cut), `…the_fastest_server_stays_off`, `everything_comes_back_after_all_of_etcd…`, `a_site_is_renumbered…`, `only_an_operator_trusts_a_lone_survivor`, and the images and cuts of `trust_without_the_third` and `gone_back::` | They cut the power or take images, and then need particular drives to vote. If one had just been dropped, its groups rightly stall. We saw that in `releases::`, and found the rest by reading. | The servers are frozen at the same instant as before. Only if the cluster is not healthy then are they thawed, and frozen again once it is. Their checks are unchanged. |
| `migration::` (all that use `guests::migrations`) | They took a slowed migration never to end. [It could](bugs/emulated-guest-misses-an-interrupt.md#a-fourth-hang-which-was-the-tests). | It cannot. Their checks are unchanged. |
| Every emulated guest | With one possible processor, QEMU [left out its memory barriers](bugs/emulated-guest-misses-an-interrupt.md). | It has room for a second, which stays absent. |
| `gone_back::`, the two `a_drive_that_returns_with…`, and `a_drive_whose_newer_writes_are_given_up…` | Their images must pass for current copies. If a group drops a copy between the image and the cut, the image is rightly found outdated, and the stall that they wait for is another. | If the servers' logs show such a change, the scene is set anew on a fresh cluster, before anything is checked. A longer `--heartbeat` would also do, but would change what is tested. Their checks are unchanged. |

## A demand that was met by luck

`garbled_data_is_noticed_on_every_hop` demanded 20 garbled messages on each hop in 60 seeds, and the hop to the gateway gets about 26. So about one new deal of the seeds in ten failed it, with no promise broken.
Release 3 gives 28, 19 and 29 in seeds 0..60, 60..120 and 120..180, and the build that failed 18, 25 and 38. The test now runs all 180, and demands 40.

The planted bug `hiccups-prolong-a-probation` was caught by luck too. A new deal of `a_probation_ends_among_erratic_drives` passed with it, so it now names the directed test of its rule, `a_drives_hiccup_is_one_late_write…`.
The seeds still run without it.

## The test runner crashed as it left

One full run reported a planted bug as missed, although its log showed the test failing. The log lacked nextest's last line, and the kernel's had a segmentation fault of nextest, in `pthread_detach`.
glibc 2.36 marks a thread as detached, and then reads its record, which lies on its stack. If the caller is preempted between the two, the thread can end and free that stack. Up to 40 MiB of stacks stay mapped,
but on 32 cores nextest has 64. Idle priority makes such a preemption likely, and a full run starts nextest about 1,800 times.

`scripts/built-tests` now tells glibc to keep them all. We could not provoke the crash in 4,000 runs. A small program that makes the same late read crashes without that setting, and does not with it.

## Three more, from one full run

- `owners::originals_that_return_one_at_a_time` slept 5 s where the first original can take 6 s to get in. It lost nothing, but led to [a real loss](bugs/lone-copy-overwrites-an-original.md).
- `vhost-drops-its-pin` was missed in one run of seven. Managers look every 5 s for a volume to spread, which `balancer pause` did not stop, and spread the test's hog. In 22 of 24 rounds the writes had finished before the hog was deleted, and in one it wrote 94 MiB to drives of 64. Our first guesses, moved copies and returning credits, were wrong. The hog is now too wide to be spread, and the test fails unless a write has stayed half done.
- `a_map_of_many_pages…` failed at a load of 375, before its cut. Managers kept losing touch with etcd after 40 MiB of made-up snapshots, and an attach ran out of the client's 15 s, with the right error. That step is not timed, and is now asked again. We did not repeat the failure. The calls after the cut still have 15 s.
- `a_cut_in_a_flush_storm` began its first round behind 12,000 queued requests, which the slowed drives had to finish inside the storm's 30 s. On five crowded cores, 2 of 3 runs missed 4,000 flushes. It now drains them first, and all 12 rounds of 6 runs had over 11,000.

## The overload's benchmark

It refused one commit in CI, alone on a quiet machine, and no other job did. Both causes were the product's: [the fullest link passed for a limp](bugs/fullest-link-passes-for-a-limp.md), in 1 run of 80, and [a hold ended at a dip](bugs/hold-ends-at-a-dip.md), in 2 of 248.
With both fixes none of 68 runs failed, which is too few to rule out one in a hundred.

## A starved machine

One full run shared its 32 cores with five builds and several other clusters, and the load passed 1,400. The kernel reported tasks that were blocked for two minutes, and etcd's heartbeats came 16 s late.
Five jobs that were running then failed: `api`, `openstack` and three with PostgreSQL. In each, a command or QEMU's start had run out of time, or a manager was unavailable. No test was changed for them.

The next full run, on `384817030`, passed all its jobs. Seven more runs of the overload's benchmark, each alone, passed too.
