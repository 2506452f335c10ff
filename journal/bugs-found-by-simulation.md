# Bugs found by simulation

A seed replays only on the code it was found on, so each entry names what guards the fix now. One bug, in
snapshots, returned wrong data. The others were needless errors, wedges, and one way to destroy good
copies. The model's two findings are [in its own entry](modelling-the-protocol.md).

## Damage

**A damaged authority destroyed the healthy copies** (seed 783; a guest got an I/O error with one bad drive). After a cut,
the copy with the longest history had a rotten block map, so 128 blocks were lost with only an upper bound on their versions.
The other two voters were one write behind and could not prove that theirs were right. Each asked the other, which was
syncing and could not answer, and both marked all 128 lost. One bad sector cost half an object on every copy.
We weighed merging the voters' blocks one by one, and dropped it: every copy must reach the same result, and the cases
multiplied. Now a puller objects, and the primary peers again from another voter, which also holds all that was durable.
Guarded by `damaged-authority-spreads-loss`.

**A failing primary gave guests errors while two good copies stood by** (seed 892, and 37 more of the first 1,500). A read
that met damage had the block repaired and read it again, from the same drive, which lost it again. The second failure was
taken to mean that no copy had it. The read now takes the block from the repair itself, and is an error only if the other
copies said that they lack it. Guarded by `mixed_faults`.

**Blocks behind a lost map were never freed** (seeds 823 and 1263). Each lost map stranded up to 128 blocks, and the repair
wrote new ones. Two seconds of read errors filled a drive (1,496 of 1,543 blocks, against 160 on its peers) and its groups
gave ENOSPC. The store now finds and frees them, and a spell of read errors takes the drive offline instead. Guarded by the
store's `damage` tests.

## Space

**Peering waited for room, room for a delete, and the delete for peering** (seeds 11304 and 11567; `full` 286, 407, 532 and
815). A group's only possible second copy was too full to finish its sync, and managers sent deletes only to groups that
served. We had this very bug on our list from another system, and had a reserve against it, but a reserve cannot cover a whole
catch-up. A copy that holds up its group now carries out deletes alone. The first fix missed the case in which that copy is itself the primary (seed
17007067). Guarded by `sync-waits-for-a-delete`.

**Nearly empty drives called themselves full** (seeds 2 and 1447), and **idle groups sat on the last room** (`full` 260,
`ambush` 1078). Both are told in [room as allowances](room-as-allowances.md). Guarded by `full_drives`.

**Sixteen unconfirmed deletes held up all later ones** (seed 110331). Managers ordered a group's first sixteen, and a delete
is confirmed only once an epoch has outlived the read lease. With a cut every 0.4 s none was, so the seventeenth volume and
all after it kept their space until the drives filled. Managers now go round the list. No test is aimed at this; the `cuts`
profile meets it in one of several thousand seeds.

## Failure detection

**A drive that vanished behind a healthy server was never missed** if its groups were idle (seeds 51, 180, 307 and 1423; the
cluster never became healthy). Heartbeats are between servers. Now a broken link makes followers poll the primary, and idle
groups confirm every 3.6 s. Guarded by `mixed_faults`.

**A recruit vouched for a primary whose drive was gone** (seed 160), so the lone voter never took over. Vouching now needs
recent contact. Guarded by `mixed_faults`.

**A slow drive stalled reads for 1.8 s** (seed 373). Drives are compared by how fast they make writes durable, and only reads
were waiting. A slow read now appends an empty operation. Guarded by `stalls_stay_within_their_budgets`.

**A follower said for ever that it needed a manager** (seeds 8001799, 9010646, 12003631 and 21009029), so a serving cluster was
never called healthy. It had asked to lead for a gateway's sake, the request was lost, and the gateway stopped complaining. A
proposal that is no longer repeated now lapses. No test is aimed at this.

**A scrub order was dropped for ever** (seed 1283). It was ignored while the background scrub had a read out, and the two were
locked in phase. Guarded by `mixed_faults`.

## Found only by 160,000 seeds

**A clean flush succeeded beside a write that had been stuck for 90 ms** (promise 5; three seeds, such as 18007370 at d894e1e).
The gateway took any answer from the primary as a sign of health, but a primary answers reads and ENOSPC without its followers.
Only a write's progress counts now. No data was at risk. Guarded by `reads-dispel-doubt`.

**A scrub passed a copy that was damaged on its drive** (two seeds, such as 21008770 at d894e1e; both drives had been losing
writes). The running store read the blocks, and a fresh opening of the same drive could not, which points at a map that was
intact in the cache and lost on the drive. The scrub now takes maps from the drive. We did not confirm the cause on those seeds,
since the change shifts them.

**After a rollback, a deposed gateway read older data instead of an error** (promise 1; seed 4000139 at 4c5e0d0, one in 96,000).
Managers dropped the layers that the rollback had given up while the old writing layer was still being sealed, and a read that had
been waiting since before the forced detach saw through the hole. Nothing is tidied now while a seal is due. Guarded by
`tidied-before-sealed`.

**A group needed an operator though no data was lost** (seed 15001478 at 4c5e0d0). A joiner voted with an activation that was not
yet durable, a third copy was dropped on the strength of it, and a power cut took the activation back. We had seen this while
writing it and judged it too unlikely. A copy now answers only once its activation is durable. That second
defence hid the planted `serves-before-activation-is-durable` from 3,600 ambushes, so the plant now removes both. Nothing tests
the first one alone.

## Snapshots

**A pruned layer survived on one copy and served old data** (`snapshots` profile). The store went on listing an object that a
sync had emptied, until its next checkpoint, so another copy kept what it should have dropped. Guarded by
`emptied-object-listed`.

**A flattened clone's bottom layer was never merged**, so overwritten blocks were never freed. Guarded by
`snapshots_under_faults`.

## Live migration

**A dead guest kept the volume from a live one** (`migrations` 111106724 and 111109514 at 5eb394b; two seeds in 9,653). A
destination's gateway restarted, and its guest ended without having reconnected, so there was no hang-up to notice. The
guest's note stayed until the next tidying, up to a second later. Meanwhile the volume moved there for it, and a guest that
booted on the other host was refused, which is for good. No data was lost. An owner now asks its host whether an unconnected
guest still runs at the moment that it decides. The visitor may still fetch the volume for such a guest, which costs a handover.

## Not fixed

**A cut during a blank drive's first format** can garble all four superblocks (seed 203877; once in about 200,000 seeds). The
drive holds nothing, but stays offline until an operator formats it, as `holdfast status` says.

## Where the simulator itself was wrong

**Random storms were not enough.** Of the replica's 24 planted bugs, 170 random seeds missed eleven, among them "a restarted
copy votes alone" and "reads need no lease". Each needs four or five things to happen in order, and defences overlap: a gateway
that remembers what was saved hides a bad vote, and a link that times out tells a deposed primary what the lease should have.
We did not add seeds. We wrote the ambushes, short scripts with random details that take the other defences away, and ten of
the eleven were then caught within 200 seeds. The last needed an ambush of its own.

These failures were the checks' own, and each check was corrected:

- Comparing copies on private images ignored bad sectors (seeds 272 and 441). The images now carry them.
- A bad sector just past the journal's end rightly makes a start suspect a loss, which the comparison took for a broken drive
  (seed 1796). It now opens such an image as a server would, and a calm clears bad sectors that nothing has overwritten.
- A copy that was counted but not yet activated was taken for a second voter (seed 1737), so a stall that the protocol demands
  was called needless.
- A drive that replaced a lying one went on lying, and was not known to be harmed (seed 13002743). And a storm during the
  founding could harm another drive than the next storm did, with no scrub between them.
- The operator did not replace a drive that failed before the cluster was founded (seed 2683).
- ENOSPC after a delete was always a failure, but on a 4 MiB drive the volumes that stay can fill it alone (`full` 330). It is
  now excused only if they do. Our first answer was to make the drives larger, which would have hidden the two bugs in the
  allowances; that was taken back.
