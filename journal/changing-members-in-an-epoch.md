# Changing members while a group goes on writing

[The protocol](../docs/design/protocol.md#changes-without-peering) has the rules as they are. This is how they were found: first modelled, and [then built](#what-was-built).

## The problem

Any change to a group's record raised `config`, which ended its epoch and closed its streams.
That held even for naming a standby. One maintenance or rebuild gave a group four or five epochs. One alone takes about 2 ms, but a rack's come together and take
13 to 28 ms each, and a volume has 16 groups. On 75f44bde, p99 went from 1.7 ms to 101 ms in a rack's maintenance, and to 45 ms in its return.

The difficulty is that recovery reads a drive's `activated` and `head` for their epoch's config, and looks that up in the record's terms. If an epoch outlives
a change of the drives that writes wait for, those answers are wrong.

## The design

| A change of | Raises | The group |
|---|---|---|
| Standbys, excuses, uncounted members, planned moves | `advice` | Takes note |
| Counted copies or witnesses, proposed by a serving primary | `config` | Numbers a **change**, and waits for nothing |
| The primary alone, proposed by a serving primary | `config` | Is **handed over**, which takes one durable round trip |
| Anything else, or any of those if a drive is not ready | `config` | Peers, as now |

The second and third mark their record as **planned**. A copy that hears of a planned record, with the very next config, keeps its promise.
That is no different from hearing of it later. Peering is always the way out: a change that is not saved in time ends the epoch.

### Advice

Routes are ordered by `(config, advice, sites_revision)`. Advice never alters who is counted, a witness or the primary. A proposal still names only a config, and is applied to
the present record, so it is refused if advice has taken its drive off. A copy that is taken off stops following at once, which a new config used to see to.

### A change

1. The newcomer follows the epoch first, as joiners do now. A member catches up. A standby takes a delta from the last saved write.
2. The primary proposes, and goes on writing under the old config until it hears that the swap is made.
3. It numbers an operation that carries the new route. **Earlier operations wait for the old drives, later ones for the new, and the change itself for both.**
   The newcomer is sent its whole backlog, saved or not.
4. Each drive saves the route by the usual path, embargo included, and then applies the change. A copy that it counts records `activated` with it, and votes from then on.
5. The dropped copy has every operation up to the change. It can stay on as a trailer with no catching up, which is what probation needs.

**A version names its config.** A change adds 2^48 to the sequence, so `version.config()` is `epoch.config + (sequence >> 48)`. Versions are stored with all 64 bits. So
heads, lineages, receipts, marks, roll-forwards and take-backs all carry the config, and no drive stores anything new. An epoch ends after 65,535 changes.

Recovery then changes in four ways:

| Rule | Now | Then |
|---|---|---|
| A copy votes, needs no second, or has the last saved write | By `activated.config` | By `head.config()`, if its head is in the epoch that it activated |
| A drive has served in a term, or a write waited for it | By `head.epoch.config` | By `head.config()` |
| A second can roll a voter forward | If it has the same epoch | And its delta's base is no later than the voter's head |
| A head in an activated epoch shows a whole copy | Unless a sync has begun since | The same, but some rules omit that test today, and may no longer |

A drop within an epoch needs no endorsement, since the dropped drive has saved the new route before anything is saved without it. A peering that follows an unsaved drop needs one, as now.

### A handover

1. Once the swap is made, the old primary stops numbering and reading. It sends every awaited drive the new route and its last version. The heir also gets
   each stream's id, scope and last *numbered* write, the unsaved fences, and when the epoch's lease began.
2. A drive that still follows, and has that very head, activates epoch `(config, 0)` and answers the heir. Peering never uses round 0. A witness moves its delta to that epoch.
3. When all have, the heir reports the inherited writes as saved, and serves. Each lane is told where its stream has gone, and sends what was queued again. Nothing is opened.

## What the models refuted

Each is a test in `testing/model/tests/{witnesses,planned}.rs`.

| Alternative | What goes wrong |
|---|---|
| Keep today's versions and rules, and just wait for other drives | The witness looks idle, so the dropped copy is believed, and a saved write is lost. **A release 3 drive would judge so,** even one that is not counted. So nothing is planned until release 4 is active. |
| Send a release 3 member the change as an empty operation | It is dropped without knowing, and serves old data under an old map. If it simply leaves the epoch, all is well. |
| Treat a drop as advice | The same. |
| Activate the joiner first, and let it vote from the swap | The swap can land after an epoch has gone on without it. It is unbroken, so it then wins alone. |
| Stop waiting for a limping copy's earlier writes too | It lacks a saved write of its own term, and can second an old image. |
| Let the change wait only for the new drives | The dropped copy seems to prove that nothing after its head was saved, which is how doubts are settled. Nor does it expose an old map. |
| Let a standby begin at the change, with no delta | Nothing joins it to the old copy if both counted copies are lost. |
| Take up whatever planned config comes next | A deposed primary that is named again gives itself a vote in its dead epoch. |
| Number the new epoch's writes behind the handover, without waiting | An honest copy that has yet to get the handover is taken for an old image. This is why a handover costs a round trip, and why a change keeps its epoch. |
| Hand over each stream's last *received* write | Those in the old primary's queue are reported saved, and are nowhere. |

Two mistakes were in my own first design, and the models found them:

- **I tested a late witness's base only if its delta was of the voter's epoch.** It can take a new delta in the next peering, keep its late base, and then roll an old image forward across the gap.
- **I let a second change, or a handover, follow a change that was not yet saved.** The handover then saved writes without the dropped copy, which had heard of nothing. It took three swaps and twenty steps.

One alternative is safe, and was not chosen: **make every planned change a handover,** to the same primary. It leaves the rules of recovery as they are. But it stops each group for a commit, and for two if a
newcomer's backlog must first be saved. With a limping copy, those are the slowest commits there are. It was reasoned about, and only its case without a newcomer is modelled. It remains the way to go if step 4 below proves too risky.

## The models

`witnesses` gained three steps, and keeps its seconds, deltas, successors, lone survivors and old images. `planned` is new, and is about races. Both judge every set of drives that could answer in
every state, which is a power cut at every step. Any message may be late or never come.

| Search | Writes, swaps, peerings | States |
|---|---|--:|
| A drop, with an old image | 1, 1, 1 | 290,136 |
| The same, with writes on both sides of it | 2, 1, 0 | 243,830 |
| A copy goes and returns, with an old image | 1, 2, 0 | 439,674 |
| A failed copy returns | 1, 2, 1 | 256,173 |
| Two standbys | 1, 2, 0 | 176,132 |
| A lone survivor, with an old image | 1, 2, 1 | 1,596,693 |
| `planned`: a copy goes and returns, with a restart | 1, 2, 1 | 37,470 |
| Four members | 1, 3, 1 | 369,055 |
| Advice twice, with a restart | 1, 2, 1 | 379,233 |
| Handovers, with a restart | 1, 2, 1 | 624,267 |
| The same, with two writes | 2, 1, 1 | 126,925 |
| Handovers through three swaps | 1, 3, 1 | 1,515,646 |
| A copy returns and is handed the lead | 1, 3, 0 | 59,348 |
| A rebuild of the map | 1, 2, 1 | 1,509,398 |
| A release 3 member, advice and a restart | 1, 2, 1 | 1,543,829 |

With the 21 searches that each lack a rule, that is about a minute and a half of one core. These larger ones were run once, and held too:

| Search | Writes, swaps, peerings | States |
|---|---|--:|
| A copy goes and returns, with an old image and a failure | 1, 2, 1 | 6,070,230 |
| Two standbys and an old image | 1, 2, 0 | 4,066,530 |
| Three swaps | 1, 3, 0 | 283,038 |
| A lone survivor and a standby | 1, 2, 1 | 1,755,781 |
| `planned`: three swaps and two peerings | 1, 3, 2 | 109,447 |
| Handovers and a restart, with two writes | 2, 2, 1 | 3,198,881 |
| The same, with two peerings | 1, 2, 2 | 3,196,993 |
| Handovers among four members | 1, 3, 1 | 20,900,909 |

Wider bounds also showed two gaps in the older model, which need no change within an epoch. It let a trusted copy succeed although another drive had a write of a later epoch, which the product refuses.
And it promised to restore a group that had dropped a copy with no witness at all. Both are mended.

**Not modelled:** leases, fences, room, damage and taking writes back. Doubts and tails are covered only by the property that they rest on. A handover is modelled without witnesses. Endorsements
and announcements are taken as given for any peering. The release of a copy that was let go is not ordered against advice.

## What was built

It differs from the design above in these ways. The model `planned` was changed to match the first. The others only choose among what the models allow.

| The design | What was built | Why |
|---|---|---|
| The heir inherits each stream's numbered writes, and reports them saved | The lane sends every unsaved write again, on the same stream | Queued writes wait for the handover and a commit anyway, so the longest wait is the same. No patch, refusal or copy-up is in flight across it. |
| A copy adopts a planned record at once, and keeps its promise | It saves the record, and adopts it with the primary's order | Some sixty places read the route. They now all see the one that the copy's last operation was numbered under. |
| A proposal says that it is planned | Managers tell that from the two records | No message changes, and a drive can check it too. |
| Routes and releases name the advice | `sites_revision` has it in its top half, and a release names `config + advice` | Reports and orders keep their shapes. That sum is what `config` used to be, so the model `erasure` stands as it is. |
| 65,535 changes in an epoch | 255 | A ninth byte in each of five versions could overflow a copy's row of state. |
| A dropped copy can stay on as a trailer | It leaves, and is invited again | One path fewer. It has only moments to catch up on. |
| Managers remove the source of a move while it is counted | Its primary drops it first, and the removal is advice | A drive that is no longer listed erases itself, and cannot save a change. |

A handover with a witness is not modelled, so it peers.

### What each step gained

The simulator's profile `upkeep` services two racks in turn, rebuilds a lost server and drains another. These are sums over eight seeds, as peerings / streams opened. The first row is of the even seeds
from 2 to 16, in which release 3 is active. The others are of the odd ones. Their groups and layouts differ slightly.

| | Maintenance | Return | Rebuild | Drain |
|---|--:|--:|--:|--:|
| Groups concerned | 162 | 162 | 41 or 42 | 43 |
| Every change peers | 324 / 592 | 377 / 758 | 195 / 356 | 209 / 382 |
| With advice | 162 / 309 | 217 / 494 | 64 / 123 | 100 / 188 |
| With changes and handovers too | 0 / 0 | 0 / 0 | 18 / 48 | 0 / 0 |

In the first two rows the rack lost its power, and in the last its servers were stopped. With a cut, the return still opened 74 streams, on connections that had died.
Handovers and changes were built together, and not measured apart. A third of the groups are handed over, once in each deed.

### What the models had left out

These came from reading the rest of recovery against the new rules. Each has a test and a planted bug, apart from the last two.

- **Voters with a damaged tail go back to a drive that lacks it.** A witness that has yet to get its backlog lacks saved writes too, and so does the dropped copy. Only a drive that the next operation waited for will do.
- **A copy that was counted in the last epoch seconds a fallback source.** One that was dropped within it must not.
- **A doubt counts operations, and not changes,** so it is compared by number alone.
- **A dropped copy still said that it had caught up in the epoch.** The next peering would have counted it at once.
- **An idle stream could be handed to an heir that never got the order.** Nobody would close it, and it would vouch for its group for ever. It now sends a check.
- **A delta kept any block of its own epoch,** which is stale if the witness has been relieved and invited again.
- **A lane learnt of new members only from a new epoch.** It is now sent the route with each change.

Lanes share word among the groups on the same shards, and knew a group's shards by its epoch. So a change ends the stints of the copies that take it.

One wrong guess showed in the counts. A primary with four counted copies was at rest, so a manager sometimes removed the source of a move before the primary's next tick, and the group peered.

## What is left

- A rebuild onto the group's own witness peers twice. That is a fifth of the groups among six servers, and should be rare in a fleet.
- The lead of a group that has a witness moves by peering, and so does that of a primary which limps.
- A lane whose connection to the heir died unnoticed, as after a silent cut, opens its streams again.
- A rebuild of the map cannot see that a change was saved, since drives do not describe `settled`. So it waits for the dropped copy in the few cases in which it would for a drop that had not served.
- The searches of every profile ran before lanes shared word, and before a return was paced by suggestions. They should be run again, and `endurance` was not among them.
- [Timed on real processes](steering-background-work.md), a return still has five times the calm p99.
