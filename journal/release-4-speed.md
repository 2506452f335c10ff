# Release 4's speed, beside release 3 and the first working commit

## The problem

[The performance page](../docs/performance.md) had tables from many commits, so nobody could say what one build did, or what release 4 had gained. We ran `d76f28507` in turn with release 3 (`75f44bde`) and with `4e0c800c`.
Release 4's last fixes, up to `384817030`, came later and were not timed. Some touch the gateway's requests and its scheduler.

**Under Harrowgate's load, on slow drives and as a rack returns, release 4 waits less than release 3. At light loads in memory it waits a little longer, and a flood costs it more CPU.**

The machines were virtual, with 32 AMD EPYC cores and drives in memory. The commands are on the performance page, with `--holdfast OLD NEW` or `--baseline OLD` added. One client drove both builds.
A figure is the median of three runs, with the worst in brackets. Runs last 2 to 5 s, so a p99 moves by half from one to the next.

## Harrowgate's load

Every run, on two machines. The first column is how long the machine's cores waited for the host's, summed, in the 90 to 500 s that held the run.

| Waited, s | p50, µs: the floor | Release 3 | Release 4 | p99, µs: the floor | Release 3 | Release 4 | Cores at work: release 3 | Release 4 |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 3 | 226 | 427 | 439 | 479 | 1,863 | 1,623 | 7.4 | 7.2 |
| 4 | 283 | 539 | 487 | 1,855 | 2,335 | 2,511 | 8.4 | 7.8 |
| 11 | 273 | 707 | 591 | 1,111 | 3,231 | 2,127 | 9.5 | 8.1 |
| 78 | 329 | 879 | 607 | 3,743 | 4,447 | 2,399 | 9.5 | 8.7 |
| 325 | 13,951 | 607 | 647 | 61,439 | 2,879 | 2,399 | 9.0 | 8.5 |
| 795 | 259 | 2,815 | 1,391 | 1,087 | 25,215 | 9,983 | 9.7 | 9.3 |

Release 4's p99 was lower in five of six, and it worked less in all six. But **where the floor was least disturbed, its p99 was 3.4 times the floor's,** against release 3's 3.9.
The median of the quiet runs, 1.9, owes more to the floor's noise than to us. We added the last three runs after seeing how busy the first host was, and chose the quiet ones by the host's figure.

## The other commits

| | Release 3 | Release 4 |
|---|--:|--:|
| Harrowgate's load without polling: p99, ms | 5.0 (81) | 3.3 (3.4) |
| Cores at work on 80,000 empty flushes a second | 5.7 (5.7) | 5.7 (5.9) |
| Databases in memory: p50; p99, µs | 341 (535); 979 (1,631) | 389 (531); 1,151 (1,647) |
| The same over vhost-user | 313 (481); 1,007 (1,551) | 333 (455); 1,135 (1,519) |
| 2 ms flushes: a lone commit, ms | 5.0 (5.2) | 5.1 (5.2) |
| Peak p99 | 7.7 (7.7) | 6.6 (6.7) |
| Databases' p99 | 14.6 (16.4) | 14.0 (14.3) |
| Blocks for a write at the peak | 2.7 (3.2) | 3.0 (3.1) |
| 500 µs flushes: a lone commit, ms | 1.8 (2.1) | 1.9 (2.0) |
| Peak p99 | 2.4 (2.5) | 2.2 (2.3) |
| Databases' p99 | 4.4 (4.5) | 4.0 (4.3) |

Release 3 has no [shadows](shadows.md). With them, the databases' p99 at 2 ms is 9.4 ms.
FUA at 500 µs was slower than barriers in all three runs of the databases. It ran last in each, and we have not traced it.

## By `compare-peers`

Without TLS, on freshly filled drives. The two comparisons are separate runs. Ratios are release 4's figure over the other's, with their range over the three rounds.

| | Release 3 | Ratio | `4e0c800c` | Ratio |
|---|--:|--:|--:|--:|
| Commits of one writer, a second | 4,300 | 0.93 (0.88–0.99) | 2,051 | 2.03 (1.89–2.10) |
| Commits of 64 writers | 49,243 | 1.12 (1.00–1.25) | 55,011 | 1.04 (0.99–1.04) |
| A flood of 4 KiB writes | 114,238 | 1.12 (0.98–1.28) | 159,852 | 0.89 (0.88–1.06) |
| 4 KiB reads | 300,036 | 0.98 (0.87–0.99) | 201,387 | 1.54 (1.36–1.59) |
| MiB of one stream | 818 | 1.21 (0.85–1.25) | 708 | 1.35 (1.30–1.66) |
| Lower is better: CPU for a flooded write, µs | 121 | 1.35 (1.26–1.51) | 81 | 1.90 (1.68–1.93) |
| p50 at 4,000 skewed commits a second, µs | 325 | 1.13 (1.08–1.18) | 675 | 0.53 (0.47–0.56) |
| Its p99 | 2,079 | 1.40 (0.60–1.60) | 1,519 | 1.03 (0.67–1.84) |

So since the first working commit, a lone writer has become twice as fast, and 64 writers hardly faster.

## What got slower

Each of these was worse than release 3 in all three rounds. None has been traced.

- A flooded write takes 26 to 51% more CPU, where the aim was half as much. We guess at [the couriers](couriers.md), which poll.
- One writer makes 1 to 12% fewer commits, and p50 at 4,000 a second is 8 to 18% higher.
- The databases' p99 in memory is 1 to 22% higher.
- Reads are 1 to 13% slower.

## Through a rack's failure

Release 4's first three runs of `bench-changes --only rack` had a calm p99 of 4.4 to 5.3 ms, where [an earlier build](steering-background-work.md) had 1.3 to 1.9 on another day. We suspected a regression, and ran it in turn with release 3 on a second machine.
Release 3 was about as slow when calm, so most of that gap is probably the machine. [The manual](../docs/performance.md#through-a-racks-failure) has all six runs of release 4.

| In ms | Release 3: p99 | Release 4 | Release 3: longest | Release 4 |
|---|--:|--:|--:|--:|
| Calm | 3.3 (3.9) | 3.6 (4.1) | 7 (11) | 9 (11) |
| Maintenance begins | 24 (24) | 7.0 (7.6) | 34 (35) | 15 (16) |
| It ends | 65 (74) | 5.0 (6.4) | 116 (162) | 14 (16) |
| A rack is cut off | 134 (186) | 104 (186) | 174 (225) | 143 (224) |
| It returns | 29 (30) | 14 (18) | 60 (76) | 32 (34) |

Maintenance and a return stall guests far less than they did. A cut's two ranges are alike.

## 300 servers on one machine

[The scale page](../docs/scale.md#on-a-quiet-machine) has the run. We allowed it 800 s, since it had taken eight minutes at `7c9a74d9`. **That was a wrong guess, and it was stopped as it read the samples back.**
Each rack's rest, failure and return took 109 to 131 s. The likely cause is [the rate at which groups now change](a-managers-work.md#one-rate-and-a-stay).

| | `7c9a74d9` | `d76f28507` |
|---|--:|--:|
| 40,000 volumes created; attached, s | 48; 101 | 36; 118 |
| A rack's failover, ms | 628, 671, 711, 1,715 | 613, 626, 702, 987 |

These are single runs on different days. A build between the two, from before the managers' work was cut, needed over 550 s to create and attach.

## Earlier figures that left the manual

Three servers' CPU for an empty flush was 0.21 of release 1's, from separate runs, against a target of 0.35. A large fleet gains far less.
With 100 volumes on 300 servers, a rack's failover took 515, 519 and 1,509 ms at `d4600bdd`. At `7c9a74d9` the map was rebuilt in 11 s, and the whole run took about 36 GiB.

Three runs of `9c49c100`, with release 1 (`51c2451f`) as the `--baseline`. The drives were freshly filled.

| Each second | Holdfast | ÷ release 1 | ÷ Ceph | Target | |
|---|--:|--:|--:|--:|---|
| Commits of one writer | 4,748 (4,015) | 1.39 (1.15) | 6.6 (5.4) | 10 | missed |
| Commits of 64 writers | 57,933 (56,886) | 1.38 (1.35) | 3.9 (3.7) | 6 | missed |
| A flood of 4 KiB writes | 134,230 (127,122) | 0.97 (0.92) | 3.8 (3.6) | 6 | missed |
| 4 KiB reads | 320,959 (312,593) | 0.98 (0.95) | 3.3 (3.2) | 4 | missed |
| MiB of one stream | 968 (933) | 1.10 (1.05) | 1.06 (1.04) | 2 | missed |

With `--medium disk` and the rows `deep` and `drive-limit` too, all six drives are files on one virtual disk. These are only two runs, of `94fee0f5`.
Ceph was two to three times as fast in one as in the other, so **trust only the worst ratios**. The target is twice Ceph's rate, or 80% of the disk's.

| Each second | Holdfast | ÷ Ceph | ÷ the bare disk | |
|---|--:|--:|--:|---|
| 4 KiB reads | 96,247 (89,128) | 2.7 (1.6) | 0.65 (0.58) | missed |
| MiB of a stream, after four seconds of floods | 714 (698) | 2.9 (2.1) | 0.56 (0.44), counting three copies | met |
