# Plots against the map

Six bugs of the map were found on real processes, by reading, or in a rare seed. The simulator should find their like by itself. So we took each fix out, as a planted bug, and ran the `lostmap` stories.

## What the stories lacked

The harsher losses of etcd at the end of a story could hardly fail. A gateway's receipt exposed the old map before the drives had to, so gateways are now frozen meanwhile. And no storm puts a new group
wholly in the dark, or spoils just the block that has a volume's record. So one `lostmap` story in eight is now a scripted plot (`story/map_plots.rs`), and the suite runs that many more seeds.

Every story of every profile now ends with a rebuild of the map, where one in four did. That whole ending is a tenth of the events of `mixed`, and two fifths of those of `witness`, whose stories are short.

## With each fix taken out

There are 43 plots among seeds 0..344, five or six of each kind. None fails with no bug planted. `plots_against_the_map` runs the first 16, and is a test of each of these planted bugs.

| The bug | Planted bug | Plot | Seeds that fail |
|---|---|---|---|
| [A rebuild after growth served old data](bugs/rebuild-after-growth-serves-old-data.md) | `rebuild-overlooks-growth` | A new group is dark | 6 |
| | `rebuild-knows-only-what-it-finds` | That, and two old servers return | 10 |
| [A restored etcd lost a volume](bugs/restored-etcd-loses-a-volume.md) | `change-saved-unnoted` | One group is lit | 7 |
| | `rebuild-has-no-second-choice` | An old map is changed | 5 |
| [An empty etcd confirmed the restored one](bugs/empty-etcd-confirms-the-restored-one.md) | `empty-map-confirms-the-next` | Empty, then old | 5 |
| [A lost catalog block was overwritten](bugs/lost-catalog-block-is-overwritten.md) | `lost-catalog-block-is-ignored` | A catalog rots | 5 |
| [A hypervisor poisoned the rebuild](bugs/hypervisor-poisons-rebuild.md) | `gateway-numbers-the-rebuilt-map` | A gateway lies | 4 |
| [An old image was believed beside a witness](bugs/rebuild-believes-an-old-image-beside-a-witness.md) | `rebuild-overlooks-the-witness` | A voter is an old image | 5 |

The fix for a lost catalog block has two halves, and either is enough for that plot. So `lost-catalog-block-reused` and `catalog-block-given-up-unsaved` each pass it, and only their own tests catch them.

## What they found

[A hole among the groups' numbers](bugs/founding-leaves-a-hole.md), in the first 500 fresh seeds.

One `disaster` seed of 500 lost etcd while `status` still said that a block of a catalog was being made good, and the rebuild rightly refused. The ending now waits for that, and fails if it does not come.
