# Two dead drives lost a group, although running drives held every saved write

The same fix ends `two-dead-drives-while-a-copy-is-off` and `two-dead-drives-while-a-copy-is-on-probation`.

## How it showed

One copy was out, and a witness took the group's writes in its place. Then both counted copies were destroyed. The old copy had everything
from before it left, and the witness everything since: a scan found all 12,288 saved blocks on running drives. Yet status offered only
`accept-loss`, which turns the whole group into errors. In a staggered power cut nearly every group is in that state when the site goes dark.

## The cause

Only the new member of a lone survivor took a delta, only a member could be the drive with the last writes, and no uncounted member kept watch.
So nobody even looked for a successor. A second hole had been written down as a limit: a lone survivor's witness on a full drive took no delta,
and did not take one when room came back.

## The fix

[The replica's README](../../docs/design/current-copies.md#can-partial-copies-make-a-whole) has the rules. Every witness takes a delta in the background, from a
second base that stands still while fewer than three copies count. The search for a successor accepts a standby's delta, but only after an operator has
trusted it, or a manager has written both copies off. A lone survivor's delta may use half of the reserve, and is taken as soon as room returns.

The rules went into `testing/model/src/witnesses` first. Four new sets of bounds hold, and each of five new rules has a search that fails without it.

| A careless version | Would | Its planted bug |
|---|---|---|
| Seals a standby as whole | Serve zeros once it is made a member | `standby-is-sealed-as-whole` |
| Sets the head when it records the delta | Second an old image | `delta-takes-the-head-back` |
| Records the delta before a skipped write has come, or believes it in a later epoch | Give the successor stale blocks | `delta-is-sealed-early`, `delta-outlives-its-epoch` |
| Lets the standby be its own old copy | Propose to count a drive that is no member | `standby-succeeds-itself` |
| Goes on as soon as the copies are silent | Give up blocks in every staggered return of power | `old-copy-waits-for-nobody`, `copies-are-written-off-early` |

Each has a scripted test, in `copy/member/delta/tests.rs`, `copy/successor/tests.rs` or the manager's `loss.rs`. The whole story is
`an_old_copy_and_a_witness_make_up_for_two_dead_drives` on real processes, and the simulator's `twolost` profile, in which no lost block and no accepted loss
is excused. `standby-takes-no-delta` undoes the fix.

Each of the three original scripts now says kept in 3 runs of 3. The profile passed 2,271 fresh seeds. A simulated fleet of 45 servers restored both groups
that lost their two counted copies, and lost none. [The fleet of 300](../../docs/scale.md) has since restored all ten of its own, in one run.

## What we had not foreseen

- The old copy can itself be the second. If the copies are lost in turn, it was the last one's witness beside the standby, and may be ahead of it. Taking
  the delta would have undone its last writes, which are saved ones if the standby is an old image. It now keeps them.
- That copy's own delta is from a later base, and hid that it holds the earlier one. It now records that first.
- A recruit pulls a lone voter's unsaved writes. As a successor it would have marked those blocks lost, although no epoch had gone on without them.
- For as long as a rack's changes take, the record names a witness that has had no operation. An operator may now trust the old copy beside it. Our first
  version would have let a copy that is known to be an old image pass for that idle witness.

## What the review found

- A wrong answer, by reading. An epoch served before its witness had an operation, so a new guest whose claim was among the unsaved writes could read them.
  Had both copies died then, the witness would have seemed idle, and the block would have gone back. Such a claim now waits for the first operation
  (`tail-is-shown-beside-idle-witness`).
- The base could rise after the old copy had recorded its proof, because one counted copy had saved a later value than the other. Peering now gives all the latest.
- A large delta could fill a drive until it stopped being a witness for all its groups. It now pauses. That has no test of its own.
- Two drives that fail while open are written off at once, although a restart might cure them. We kept that: their return repairs whatever the successor marked.

Two older tests needed a merge beside a witness. The cluster test of a copy that missed a merge now runs on three drives, and in the simulator's
`old-image-in-a-merge` the dropped copy is the second.

## What it costs

- Layer merges wait while a group has a witness, so deleted snapshots keep their space through an outage or a maintenance.
- Each epoch with a witness costs that drive a listing and a flush, and a row for each fence. Nobody waits for them.
- A witness that replaces another fetches all that was written since the copy left, four objects at a time and outside the turns of rebuilds. After an accepted
  loss with fewer than three survivors, that is the whole group. Neither has been timed at real size.
- Beside a witness, a volume whose claim or seal is newer than the base waits for one flush at the start of each epoch.
- A copy in maintenance polls its group every 3.6 s.
- The wire protocol, the map's records and the copies' metadata all changed.

## What was left

Writes did not wait for the delta, so both copies could be lost before it was recorded. That has [its own fix](both-copies-are-lost-before-the-delta.md),
and so has [the wait of merges](rebuild-waits-for-merges.md).
