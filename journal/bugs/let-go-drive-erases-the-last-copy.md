# A drive that was let go while dark erased the last good copy of a block

**How it showed.** In the simulator, which had an exemption for it. A drive goes dark, its copy is rebuilt elsewhere, and the record stops listing it. The three
new copies then lose a block. The drive returns with that block, and erases it.

**The cause.** [The gate](returning-copies-erased-despite-lost-block.md) was asked when the record changed. The drive acted on that answer whenever it heard of it.

**The fix.** A route that leaves a drive out only ends its roles. It erases the copy when a manager [releases](../../crates/core/replica/README.md#markers-and-erasure) it, which
takes three serving copies that lack no block. If one lacks a block, the drive is made an uncounted member again. Repairs, catch-up and the gate then treat it as any old copy.

**What would not do.**

- Keeping every dark drive in the record. Most never return, and a record holds six members.
- Letting the drive judge by the route. It shows how many copies are counted, but not their damage.
- Asking the late question of every drive. If a block is really lost, the drive would be taken back and let go for ever. So a drive that was keeping up with the group is released with the change itself.

**Tests.** The model of erasure fails without `AskAgainOnReturn`. `a_drive_that_was_let_go_while_dark_brings_back_a_block_that_was_lost_meanwhile` tells the story with real
processes. The planted bugs are `dark-drive-erases-unreleased`, `release-ignores-the-copies`, `let-go-drive-is-not-asked` and `returned-drive-is-not-needed`. The simulator's exemption is gone.

**The cost.** A returning drive keeps its old copies for one more report, or for as long as their groups are short of a copy. One that was never whole gives way if the drive is short of room.
The wire protocol and the map's records changed.

**Its limits.** The gate knew only of damage that some read or scrub had met, which has [its own fix](copy-is-erased-before-the-rot-is-seen.md). Status remembers six dark drives for each group.

**The review** wrote the simulator's plot `drive-that-was-let-go-returns`, and 26 of 100 seeds failed. All four findings are mended.

- The returning drive was often named a standby before it had said what it holds, and then erased that by a standby's rules. A standby that holds something and has no term now waits for a
  release too (`let-go-standby-erases`). It can still be a witness, and then proves its blocks like any old copy.
- Until the drive had been taken back, status advised overwriting the block. The record now notes such a drive while it is dark, for that advice alone (`let-go-drive-is-passed-over`).
- After `accept-loss` the three new copies were sound, so what may have been the last copy of all the old data was released. It is now left alone until an operator gives it up (`old-copy-is-released-after-a-loss`).
- By reading: a copy that is kept could fill the only drive that can take the third copy. That drive is now taken back. This has no test of its own.

In a second review that plot passed 100 of 100 seeds. One of 400 others caught status advising to overwrite a block in the instant after its drive had been taken back, which is mended. The reviewing model found the
changed tests as strict as before.

**A copy that was never erased.** After an accepted loss, 5 of 500 seeds of `disaster` ended with a let-go copy that managers would not release, and that status did not name. In four, the drive
did not take the news that it was to leave the copy alone (`let-go-copy-is-not-left-alone`). In the fifth, 8100334, the copy had never taken a write, so it had nothing to be left alone for. Such a copy no longer
counts as whole (`empty-copy-is-kept-for-ever`).
