# Noticing an old map

## The problem

Each drive used to remember the highest revision of etcd that it had heard of, and a manager refused an etcd that was behind it. Two
stories on real processes showed that this was not enough. In both, etcd came back with old data, and the gateways started before the
servers. Each lane's start is a write to etcd, so sixteen lanes raised the old map's revision past the drives'. Status said "Healthy", a
flushed volume had vanished, and the next new volume was given its id and read all of its blocks. Running drives' reports were not
compared with the map at all.

There were three faults: evidence that could be overtaken, managers that acted before they had heard any evidence, and ids that were
unique only as long as the map remembered them. [docs/design/old-maps.md](../docs/design/old-maps.md) describes what replaced them.

## The evidence

Only the last of these was built. The others were rejected on paper.

| | Why not |
|---|---|
| Count only Holdfast's own changes | Other programs could not overtake it, but a manager that had wrongly accepted the old map would, and two sides of a fork count alike. |
| etcd's cluster id or Raft term | A copied data directory keeps both, and `--force-new-cluster` keeps the id. |
| A chain of hashes, with every transaction swapping its head | Exact, but only one transaction could be under way in the whole cluster. A rack's failure needs thousands of changes within half a second, from three managers with eight transactions each. |
| A new timeline at each manager's start, as in PostgreSQL | It misses etcd being swapped beneath managers that keep running: both sides of that fork are on one timeline. |
| A digest of the map's contents | Equal digests prove equal maps, but a drive is nearly always a few changes behind, and nobody can check an older digest without keeping every one. |
| **A version vector** | Transactions stay independent. A drive keeps 16 bytes, and can check a manager's map for itself. It costs each transaction one more key and a few comparisons. |

A writer is one slot for transactions, not one manager. With one writer for each manager, two transactions under way at once could land
on different sides of a fork, and each side would seem to have the other's.

## How many drives must confirm

The strict answer would be a quorum: tell a majority of the drives about each change before anyone acts on it, and ask a majority at each
start. At 3,600 drives that is over a thousand messages and a barrier on every drive before each snapshot or migration. Asking nearly all
drives at the start would instead make a site's return wait for its slowest server.

So there are two layers. Half of the drives, which hear of everything within a second in any case, stop a map that is plainly old before it can
do anything. For the last second there are the copies that saved the change, which get the version with the write itself. Drives count by
their copies, because racks can be very uneven in drives but never hold more than a third of the copies.

We considered letting a new manager take another manager's fresh change as its confirmation. It would save up to a second at a restart,
but one manager's mistake would then spread to the others. We also considered going on after a timeout when most drives stay silent. That
is the very case in which an old map is most likely, so it takes an operator's command.

## Ids

The first idea was to keep the 32-bit id and add a random salt to the volume's record, for the checksums. But stores verify checksums
knowing only an object's key, and a copy that is catching up can hold objects before it has anything else of their volume. Widening the id
put the random bits into objects, fences, permits, credentials and checksums at once, with no new rule anywhere. It costs four bytes in
each row of a drive's directory, 94 in place of 90. Ids must still rise, for the sake of [gaps](deleted-volumes-as-gaps.md), so they are
not wholly random. JSON shows them as text, because JavaScript and older versions of `jq` round numbers above 2^53.

## What went wrong on the way

- Writers were first derived by hashing a counter with the manager's entropy as the seed. XXH3 combines the two by XOR, so the tests'
  managers, whose entropy differs in a few bits, drew the same writers and cancelled each other's transactions. It showed as 3,013 missing
  groups in a fleet of 38,400. Now a manager counts up from one random number.
- A manager could have signed a transaction with a writer that the same transaction forgot, which etcd rejects. Only recent writers are
  used again.
- Gateways ordered their lists of volumes by etcd's revision, which other programs' keys raise too. After a harmless restore that lost only
  such keys, they would have ignored every new list. They now go by the revision of the map's last change.
- A manager on an emptied etcd, before any drive had reported, answered "there is no such volume", and reported a delete as done. It now
  answers nothing about volumes until there are groups.
- The confirmation first needed more than half of the copies. With one of three servers dark and another's drive blank, that kept the
  managers from doing anything, just when an operator needs them. Exactly half is now enough.
- `holdfast map confirm` overruled drives that were running, if it reached a manager in the second before their reports did. A test on real
  processes found this by chance.

## A majority was not enough

We assumed that drives holding most copies could not all be out of date, as in a quorum system. But nothing requires a majority in order
to *serve*: two racks of four, or of five, go on well enough. The independent check darkened two racks of four, restored an old etcd, and
started only those two. They held just over half of the copies, confirmed the map, and a guest read 801 blocks that were older than its flushes.

| Option | |
|---|---|
| Serve only while most copies run | Two dark racks of three would stop a lone survivor, which we had just made to work. |
| Wait for every drive | A power cut always leaves some drives dead. |
| **Wait until the silent drives could not have served alone** | Chosen. They may be one rack, plus one drive or a tenth of all copies. |

The price is that a site which returns with three of fifteen racks dark waits for an operator. By calculation, 8% of its groups would lack
two copies then, and so three volumes in four would be stalled anyway.
