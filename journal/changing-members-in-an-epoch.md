# Changing members while a group goes on writing

**This is modelled, and not built.** The product still peers for every change of a record.

## The problem

Any change to a group's record raises `config`, which ends its epoch and closes its streams (`adopt` in `replica/src/drive/copies/routes.rs`).
That holds even for naming a standby. One maintenance or rebuild gives a group four or five epochs. One alone takes about 2 ms, but a rack's come together and take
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

## How to build it

Each step can land by itself, behind `release() >= Release::FOUR`, and each rule above needs a planted bug.

| Step | Files | What to do |
|---|---|---|
| 1. Advice | `map/src/group.rs` | Add `advice: Since<4, u32>`, and put it in `Route::freshness`. Write one function that compares two records, and raises `advice` only if nothing differs but `standbys`, `excused`, `on_probation`, `moving`, `onward`, `let_go` and members that are neither counted nor witnesses. |
| | `manager/src/decide/{rebuild,standbys,balance/*}.rs`, `manager/upkeep.rs` | Call that in the place of each `config + 1`. A release, a verification and "serves in this very config" (`decide/erasure.rs`) must name the advice too. Extend the model `erasure` first. |
| | `replica/src/drive/copies/routes.rs`, `copy/mod.rs`, `primary/roster.rs` | On advice, keep the roles. Work out the roster's joiners and `Damage::note_members` again, and dismiss a trailer that has gone. A standby that becomes a member changes its role. |
| 2. Planned records | `map/src/group.rs`, `replica/src/copy/config_proposal.rs` | Add `is_planned` to the record and the proposal. Every other writer clears it, and so does `succeeding` if the record is unannounced. |
| | `replica/src/drive/{open,copies/routes}.rs`, `copy/watch.rs` | Keep the promise through the next planned config. Accept orders whose epoch has an older config, which are now answered with `News`. A member must remember whom it promised, and not ask the record. |
| 3. Handover | `wire/src/{peer,stream}.rs`, a new `replica/src/copy/primary/handover.rs` | The order, and a reply that moves a stream. Build `Activated` from the acks. `Reporter` has most of a stream's state. Trailers are dismissed, and invited again. The heir peers if the order has not come within a retry. |
| | `gateway/src/stream/mod.rs` | Change the channel, and keep the stream and its evidence. |
| 4. Versions | `block/src/version.rs` | Add `Version::config`. `Position`, `Applier`, `Sequencer::version` and `Fences` then count operations apart from their versions. |
| | `replica/src/copy/{votes,second,successor,tail,doubt,standby}.rs`, `drive/copies/routes.rs` | The four rules. `git grep -E '(epoch\|activated)\.config'` finds the places. `votes::holds` must look at `intact_through`. `doubt::await_missing` takes later configs for later epochs, and must try both. |
| | `manager/src/map_rebuild/{groups,histories}.rs`, `fleet.rs`, `map/src/overruled.rs` | The same. **But `served_in` must come from a settled version:** a head that has a change does not show that it was saved. |
| 5. Count and drop | `replica/src/commit/{sequencer,stopwatch,checks}.rs` | Move followers between `awaited` and `trailers`: in when the change is numbered, and out when it is saved. Give each the range of operations that wait for it. |
| | `replica/src/copy/member/following/{care,catch_up}.rs` | Apply the change. `Following` copies three facts from the record when it starts, and they must follow the change and not the route. So must `may_merge`, and `CopyHost::is_awaited`. |
| | `replica/src/copy/primary/roster.rs`, `member/delta.rs` | Invite a standby, and let it take a delta before it is named. It must not erase that as an idle standby would. `awaits_a_verdict` and `rightful_primary` count from the epoch's start, and need the change's. |
| 6. Tests | `testing/sim` | Count the epochs and closed streams of a maintenance, a rebuild and a return. The audit of durable writes must go by `version.config()`. |

Steps 1 to 3 leave recovery alone. They remove every pause of a maintenance or a move but the count and the drop.
