# A receipt that was four epochs old proved nothing

**How it showed.** By reading, and then with real processes. Every drive of a group goes back in time, and the group takes writes in four more epochs while one gateway is cut off. That gateway's
[receipt](group-forgets-that-it-is-behind.md) was then believed to be in the history, and its guest read old data. An intact copy that had been off for as long was overwritten.

**The cause.** A lineage remembered where its last four epochs had ended, and gave anything older the benefit of the doubt.

**The fix.** A history can lose a saved write only where it goes on with no copy that has kept running. Such a place is a **break**, and a lineage keeps its breaks however many epochs follow.
It has room for 24. Beyond those it no longer guesses:

- A gateway with an older receipt is refused, and the refusal is logged with its remedy. The group serves its other gateways. A lane that is connected is given a new receipt whenever it opens a stream after
  a break, so only one that opened none during all 24 is affected.
- An older copy compares all its blocks. It is left alone if its source has an older block in the place of one that it knows to be saved, and no merge explains that.

**A second hole** turned up on the way. A primary that had gone back in time used its forgotten rounds again, so a new write could get the version in a receipt. Rounds now begin at a multiple of the drive's count of starts, which etcd keeps.

**What would not do.** A longer list of epochs, with a refusal beyond it. A group can go through dozens of epochs in a bad minute, so that would stop guests after an ordinary partition. Breaks take a restart of all of a group's copies,
with writes between them. We first left every older copy alone, and the simulator, which cuts the power hundreds of times while one drive is away, raised that false alarm at once.

**Tests.** The planted bugs are `break-is-not-recorded`, `unchecked-receipt-is-believed`, `idle-receipt-is-not-renewed`, `forgotten-copy-is-overwritten` and `rounds-are-used-again`.
The models have no receipts, so the rule is in none of them.

**The cost.** One row of metadata for each copy, and up to eight after many power cuts. A drive that is out of rows keeps as few as three breaks. An epoch takes two more bytes in a message.
A gateway that was cut off for 24 breaks must be restarted, even if nothing was lost. A member that was off for as many compares every object. The wire protocol and the copies' metadata changed.

**The review** stalled a gateway that was not cut off, in 3 of 40 seeds. Every server restarted once a second for half a minute, and its streams never opened in the moments between. That is the cost above, and we kept it,
since the alternative is to guess. The gateway's log now gives the remedy too, and [the README](../../docs/known-issues.md) has it. A lane that only
reads a group's snapshots no longer keeps a receipt that nothing would renew. The simulator's count of a copy's rows now leaves out those of breaks and stretches, and the reviewing model found it as strict about fences.

**Still open.** That stall is a known issue, with the test `known_bug_a_gateway_that_misses_two_dozen_restarts_of_a_group_is_refused`. No list of a fixed length can end it, since any one break may be
the one that matters. Each volume's fence could keep the first break after its gateway's last stream. That takes a receipt for each volume, and a saved write for each stream that reopens after a power cut. We have not built it.

A receipt that outlived its streams was found by seed 185 of `migrations`: a gateway that a guest had migrated away from, and later back to, was refused for ever (`receipt-outlives-its-streams`).

Two smaller designs would not end it either. Forgetting first those breaks that no fence points to still fails once 24 gateways have each died after another break. And looking for the receipt's write among the volume's
blocks fails once a merge has moved it. The full design adds a write to every stream's return from a power cut, to save one restart of a gateway that has been cut off through 24 of them, so we have again left it.
