# The baseline: `first-working` beside Ceph

first-working: 4e0c800ca8dad545f210515eeb9814e782b4b56d

At that commit real clients commit to a three-copy volume, and the tests of that pass. Three other tests failed there, and were fixed
later: one of a full cluster's status, and two in the simulator. Its drives and messages are not compatible with later commits';
`scripts/compare-peers --baseline BINARY` runs it as a cluster of its own.

The first version that worked, before any tuning, measured in one run with `1f2da3d`. [Release 1's figures](release-1-speed.md)
has a later run; its version at `4ffdf3a` describes this one. Median (range) of three alternating runs of 3 s on a quiet 32-core virtual machine; per second unless named.

| tmpfs | `first-working` | Ceph | Ratio |
|---|--:|--:|--:|
| commit | 2,617 (2,407–2,641) | 662 (650–741) | 4.0× |
| fleet | 56,841 (56,376–58,034) | 15,347 (14,413–15,907) | 3.7× |
| deep | 113,070 (109,293–115,226) | 23,043 (22,608–23,714) | 4.9× |
| flood | 148,284 (145,362–164,684) | 31,540 (31,050–33,795) | 4.7× |
| read | 189,493 (188,509–197,265) | 93,167 (88,596–94,096) | 2.0× |
| stream, MiB | 797 (751–802) | 827 (795–835) | 0.96× |
| CPU µs per write in flood | 83 (76–83) | 875 (796–901) | 1/10.5 |
| p99 at 4,000 commits/s, ms | 1.4 (1.2–1.4) | | |
| p99 at 20,000 commits/s, ms | 1.3 (1.2–1.4) | | |

| Disk | `first-working` | Ceph | Against Ceph's best here |
|---|--:|--:|--:|
| commit | 1,204 (1,203–1,262) | 163 (163–444) | 2.7× |
| fleet | 19,455 (18,106–26,903) | 883 (700–8,965) | 2.2× |
| deep | 37,863 (14,953–78,573) | 11,396 (2,687–13,440) | 2.8× |
| flood | 29,973 (23,429–126,806) | 4,214 (1,228–6,472) | 4.6× |
| read | 96,471 (61,058–113,417) | 31,920 (30,537–48,423) | 2.0× |
| stream, MiB | 88 (74–168) | 287 (257–329) | 0.27× |
| CPU µs per write in flood | 108 (88–112) | 1,448 (1,229–2,817) | 1/11 |
| p99 at 4,000 commits/s, ms | 16 (2.5–21) | | |
| p99 at 20,000 commits/s, ms | 889 (5.4–1,163) | | |

**What we got wrong.** We rested only 3 s between the systems. On disk, Ceph's commit and fleet collapsed in the two rounds
where it followed Holdfast, which was most likely still compacting on the same disk. Its medians would have shown us 22 times
ahead in fleet, so the last column uses its best round. A fair comparison waits until the disk is quiet.
