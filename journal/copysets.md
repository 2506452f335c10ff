# Copysets: fewer ways to lose data

## The problem

When a site's power returns, about 1% of drives do not. Data is lost if those include all three drives of some group, and for any one
set of three that has a chance of one in a million. We gave every group its own three drives, so that a rebuild would have as many sources as
possible. At 300 servers that made 38,400 such sets, and a 3.8% chance of losing something in each power cut.

A real cut is staggered, and makes it worse. Nearly every group drops a copy and goes on with a witness. Its last saved writes are then on two
copies and that witness, which is a second set of three. The aim was under 1% with those counted, so about 5,000 sets of copies at most, while still
rebuilding a server's 20 TB in 15 minutes.

## What we chose

A **copyset** is a distinct set of three drives that holds some group (Cidon and others, ATC '13). It is not a record in the map. Managers work
the copysets out from the groups, so `map rebuild` and the drives know nothing of them.

- A cluster is founded with 3,600 copysets, or one for each drive if that is more. At 300 servers each drive is in three, and each has 10 or 11 groups.
  A cluster of up to 337 drives has fewer groups than that, so nothing changes for it.
- The groups of a copyset have the same standbys.
- Two servers share at most two copysets, so that no server's link has to carry much of another's rebuild.
- **A rebuild or a drain ignores copysets.** It scatters the copies over as many drives as it can, as before, since speed matters most then.
- **The balancer moves a group from one copyset to another**, one copy after another, and makes a new one only for a drive that needs it.
  A replacement drive gathers the copies that the rebuild scattered, which costs nothing extra because it had to be filled anyway.
- If there are more than a quarter too many, the smallest are dissolved into others.

## How many for each drive

These are calculated for 3,600 drives. Each new copy must arrive at 58 MB/s for 15 minutes, and is pulled from a surviving drive of its copyset.

| Copysets of a drive | In all | Loss in an instant cut | In a staggered cut | Copies that a source supplies, on average | MB/s |
|--:|--:|--:|--:|--:|--:|
| 32, as it was | 38,400 | 3.8% | 7.4% | 1 | 58 |
| 8 | 9,600 | 0.96% | 1.9% | 2 | 116 |
| 4 | 4,800 | 0.48% | 0.96% | 4 | 230 |
| **3** | **3,600** | **0.36%** | **0.72%** | **5.3** | **310** |
| 1 | 1,200 | 0.12% | 0.24% | 16 | 930 |

Four would meet the aim only on the first day, with no room for a single rebuild. One asks too much of a source. The simulated fleet, with three,
counted 7,144 and 7,289 sets at the end of two staggered cuts, which is 0.73% at most.

## Other designs, which we reasoned about and did not build

- **Rebuilding within copysets**, as the paper does. A lost drive's 9 TB would go to three drives and not to 32, so it would take ten times as long and overfill them.
- **Closed blocks of six drives**, within which copies and witnesses move freely. They leave a lost drive only four sources, and cannot even out data between blocks.
- **Moving one copy at a time, as a small cluster does, and tidying up afterwards.** Nearly every such move makes a copyset, and growth by a tenth makes ten thousand.

## A year

The managers' tests can age a fleet of 300 servers, with stand-ins for the servers and the real planning code
(`cargo test --release -p holdfast-manager harrowgates -- --ignored --nocapture`, which takes hours). Drives are 60% full, and groups differ nearly sixfold in size.
Each month about ten drives fail and are replaced, and a tenth of the groups change size. These are counts once the fleet has settled. Copies are in units of the mean group.

| After | Drives | Copysets | At most, meanwhile | Fullest drive / mean | Copied | Copied without copysets |
|---|--:|--:|--:|--:|--:|--:|
| The drives are filled | 3,600 | 3,600 | 3,730 | 1.05 | 3,060 | 2,070 |
| Ten drives are replaced | 3,600 | 3,637 | 4,016 | 1.05 | 1,040 | 980 |
| The data shifts | 3,600 | 3,631 | 3,798 | 1.05 | 1,040 | 520 |
| A rack is added, in month 3 | 3,840 | 4,800 | 4,800 | 1.05 | 14,600 | 6,980 |
| Five months and that rack | 3,840 | 4,785 | 5,130 | 1.05 | | |
| A rack is drained | 3,360 | 4,493 | 10,546 | 1.05 | 20,200 | 7,700 |
| Ten more drives are replaced | 3,360 | 4,493 | 4,848 | 1.05 | 1,840 | 930 |
| 60 servers are added | 4,080 | 5,100 | 5,215 | 1.05 | 22,900 | 19,800 |
| Ten more drives are replaced | 4,080 | 5,100 | 5,415 | 1.05 | 2,000 | 700 |

In every row the groups of each copyset had the same standbys. **We have not run all twelve months at this size.** The first five rows are from one run, and the rest from a
second that had only the eventful months. **That run failed its check at the last row**, and so never got to the loss of a rack: one server would have had to supply 22
copies of another's rebuild, and a 10 Gbit link allows 21. Letting either surviving copy supply a rebuild, and not only the primary, would mend that. The suite runs all four large events, with drives failing in between, on 24 servers.

The balancer has since been forbidden to let two servers share more groups than two copysets usually hold. The second run then passed that row, with 21, and
went on to the loss of a rack. **It failed there, with 23.** Rebuilds and the dissolving of copysets are exempt from that limit. When dissolving obeyed it too, the suite's small
fleets kept more copysets than they may, which is the worse fault. The balancer now [changes who is next to lead](bugs/one-server-supplies-too-much.md) instead.

## What it costs, and what is left

- **A loss is rarer, and larger.** It takes 11 groups, which is a quarter of each of 45 volumes, where it used to take a sixteenth of each of 17.
- **Sources work harder in a rebuild.** The busiest drive supplies 8 copies at first and up to 16 later, against 4 to 6. That is 460 to 930 MB/s, which an
  NVMe drive allows. We have not measured it, nor what it does to that drive's guests.
- **After a rack is drained or lost, the chance is high until the scattered copies have been gathered.** It is about 2% in a staggered cut, for a day or so at real size. The limit on copysets also grows
  with the fleet, so the chance passes 1% at about 4,000 drives.
- **A group that has dropped a copy can still lose its two others.** That needs only two drives. Its old copy and its witness then hold nearly everything between them, but
  Holdfast cannot join the two, so an operator must accept a loss. In a staggered cut with 1% of drives lost, the chance that this befalls some group fell from
  97% to 30%. No placement can bring it under 11%, since every drive is in some pair. It needs a standby's witness to take a delta,
  as [a new member now does](../docs/design/current-copies.md#can-partial-copies-make-a-whole).
- **Drives that are added together become partners**, and drives of one batch fail together more often than we assume.

## What we got wrong

- The first founder gave each new group to the emptiest drive's existing copyset. Drives fell out of step, and ended with 31 to 36 groups. It now fills one copyset at a time, and all get 32.
- Once a cluster had all the copysets that it may, a drive could be left 11% over its share, because every copyset that it was in had two emptier drives. Such a drive may now always split one.
- Copysets were dissolved only in rounds in which no drive was uneven, and each such round made a few uneven. Gathering a drained rack's copies took over three times as long as it does now.
- Three servers that were added together made all their copysets among themselves. One of them would have been rebuilt from the other two alone.
