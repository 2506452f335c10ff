# Placing groups and volumes

**The problem.** Three choices decide how evenly a fleet works: which drives form a group, which of them leads, and which
groups a volume uses. The fullest drive sets the usable capacity, the busiest primary sets the tail, and the number of
drives that share a group with a dead one sets how fast it is rebuilt. Three managers make these choices at once, with no
lock.

**What we chose.** Placement is written down in etcd, not computed from a hash. A hash needs no table, but it moves data
whenever the set of drives changes, and it cannot say "this copy is still catching up". The table has 38,400 small rows.

- A new group takes the drive with the fewest groups for its size, then the same in two other racks.
- Ties are broken by a hash of the drive **and its current load**, so the order is drawn afresh in each round.
- Of the three, the drive that is preferred by the fewest groups leads.
- A volume takes the 16 groups with the fewest provisioned bytes.

All of it is a function of the map and of which drives are up. So managers that found groups at the same moment plan the
same groups under the same numbers, and it does not matter whose swap wins.

**What the alternatives gave.** 300 servers × 12 drives in 15 racks, then 40,000 volumes of 50–500G. Each row changes
only the named rule. These are counts from the real planning code, not timings:
`cargo test --release -p holdfast-manager a_large_fleet -- --nocapture`.

| Ties between drives | Partners of a drive, of a possible 64 |
|---|--:|
| By id | 2 |
| By a hash of the id | 2–4 |
| **By a hash of id and load** | **60–64** |

A fixed order looks random and balances perfectly, but every round then pairs the same three drives, so a 9 TB rebuild
would have two sources. Only counting partners shows it, and the test now asserts on them.

| Primary | Groups that a drive leads (mean 10.7) |
|---|--:|
| The first drive chosen | 3–19 |
| **The least preferred so far** | **10–12** |

| A volume's groups | Fullest drive / mean |
|---|--:|
| 16 at random | 1.163 |
| **The 16 least provisioned** | **1.017** |

The price of many partners is that more triples of drives share a group, so three simultaneous deaths are likelier to
lose something, though less of it. We took the faster rebuild. Large clusters have since been given
[copysets](copysets.md), and [fewer groups for each volume](cells.md).

**When to found.** Founding begins once no drive has enrolled for a second. A drive's share is 32 copies, or the number of drives
if that is smaller, so six drives get 12 groups. A drive that replaces another in its slot is left out, or it would be given new groups
just before it inherits the old ones. At first founding went on until every drive had its share, which made the count depend on
timing; [moving-copies.md](moving-copies.md) has what replaced that, and how drives of different sizes are evened out.

**Known gaps.** Provisioned bytes stand in for used ones when a volume is placed, and after growth the new groups take all new
volumes for a while.
