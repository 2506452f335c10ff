# A group forgot that it had lost saved writes

Reproduction: `group-forgets-that-it-is-behind`.

**How it showed.** Every drive went back in time, and a gateway's receipt proved it. Status said so, but the group went on serving its other
volume. Two restarts later the first guest was given the older data, and status said "Healthy".

**The cause.** The proof refused one stream, and lasted for one epoch. The other volume's writes made new epochs, and a lineage gives the benefit
of the doubt to any version that is older than its last four.

**The fix.** The proof ends the epoch for all volumes, and the primary starts no other. A manager then marks the group's record as `behind`, which
stops every later primary too. No copy is synced or erased under the mark. Only an accepted loss clears it, which an assertion checks at every
change of the record.

**What the review found.** Two drives went back while the third, intact, was off. It returned with every saved block. But status advised `accept-loss`,
and that went on from the two images, since they had activated a later epoch. So the mark now names the write that was lost. Status says when a member has
it, and that member wins the open vote.

**What was left.** The gateway had to show its receipt before the group has taken writes in four more epochs. It does so whenever a stream opens,
idle or not, so only a gateway that is cut off from the group for all that time is too late. That has [since been fixed](old-receipt-proves-nothing.md).
An intact copy that returns before the gateway does has [its own fix](intact-copy-is-overwritten-by-two-images.md).

**Tests.** `a_receipt_for_writes_that_are_gone_stops_every_volume_in_every_later_epoch`, `a_group_stays_behind_until_its_loss_is_accepted` and
`no_primary_starts_an_epoch_while_the_record_says_that_the_group_is_behind` catch the planted bugs `proof-of-loss-stops-one-stream`,
`proof-of-loss-not-recorded` and `mark-of-loss-ignored`. `an_accepted_loss_goes_on_from_the_copy_that_has_the_write_which_the_others_lost` catches
`old-images-outvote-the-intact-copy`, and `a_group_that_is_behind_waits_and_goes_on_from_the_copy_that_was_away` tells the reviewing model's story with real processes.

**The cost.** One more field in the record. All of the group's volumes now stall until an operator decides, where only one did.

**The original script** said kept in 1 run of 1.
