# The last good copy of a block was erased

Reproductions: `returning-copies-erased-despite-lost-block` and `replaced-witness-erases-the-third-copy`. The same change ends the second
half of `late-survivor-is-erased-with-the-only-copy`.

**How it showed.** A group was rebuilt from a copy with one bad block. Its two intact copies came back, and were erased unasked. And a
witness that paused for a second was replaced, and erased the third copy of all that it had saved. In both cases a block then read as an
error for good, although an unharmed drive had held it.

**The cause.** Each place that destroyed something had a guard of its own, and none looked at damage. "Three copies are counted" allowed
all three to have a marker of loss. A repair asked only the drives that writes wait for. The list of lost blocks was in memory. And a delta
or a roll-forward did not use the copy's own `settled` to prove its block, so a marker replaced it.

**The fix.** [Four rules](../../crates/core/replica/README.md#markers-and-erasure): one test of proof, a repair that asks every drive, a saved span
that covers all known damage, and one gate. The gate is `decide/erasure.rs`. It asserts that no member goes past it, and puts back any standby.

**What would not do.**

- "A marker never replaces a block" gives a wrong answer: a returning copy would keep a stale block, and repairs would spread it.
- "Erase nothing while there are markers" would let one block that is really lost hold up every drain. So a drive may go once it has been asked.
- Writing a marker over a block that fails to read would make the damage easy to find again, but a read error can pass.
- A row of metadata for each damaged object would compete with volumes for rows. One span costs one row, and some reading after a restart.
- A drain cannot count as the operator's word, because a rack that is being drained can lose power. `holdfast remove` does.

**Tests.** `testing/model/src/erasure.rs` fails without any one of six rules. `marker_tests.rs`, the standby's tests and the manager's `erasure.rs`
catch the planted bugs `marker-replaces-a-proven-block`, `repair-asks-only-the-awaited`, `replaced-witness-erases`, `old-copy-erased-unasked` and
`old-witness-is-unlisted`. `old_copies_are_kept_until_they_have_been_asked_for_a_lost_block` tells the first story with real processes.

**The cost.**

- A replaced witness keeps its blocks until the group has three copies again, unless its drive is 92% full.
- A group with a lost block keeps its absent members, and is not healthy, until they return, an operator removes them or the block is rewritten. With six
  members it gets no further one until an operator drains one of them.
- A read of a lost block waits up to 1.4 s for each drive that is silent and not yet suspected.
- The wire protocol and the copies' metadata changed.

**The review** found one way in which the gate never opened. A group with six members, most of them dead, could neither evict one nor be given another, and
`remove` waits for three copies. A drain now counts as the operator's word there.

**What was left.** The proof rested on `settled` alone, which a power cut leaves up to a second behind. That has [its own fix](marker-replaces-a-block-that-a-head-vouches-for.md).

**The original scripts** each said kept in 3 runs of 3.
