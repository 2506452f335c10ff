# A gateway's restart reversed a vhost-user guest's overlapping writes

Promises G5 and G12.

**How it showed.** A guest offered two writes to one block, and then a request that was answered first. The gateway was killed, and its
successor did the two writes in the opposite order.

**The cause.** Unanswered requests are [recorded in the ring itself](../vhost-user.md). An answer out of turn swapped places with the oldest,
which kept the set of unanswered requests but not their order. The test of kills compared only the sets.

**The fix.** An answer out of turn moves every earlier request up by one position, the last of them first. A kill part of the way leaves one
head in two adjacent positions, from which the successor completes the move. The markers mean what they did, so running guests are unaffected.

A request whose answer had begun loses its place, and is done again first. That is harmless, because it had been carried out already: every
earlier write that overlaps it had been answered, and nothing later that overlaps a write starts before its answer is in the ring.

**The cost.** One store to the guest's memory for each request that an answer overtakes, where there was one in all. It was not timed.

**Tests.** `overlapping_writes_keep_their_order_when_a_later_request_is_answered_first`. And
`after_a_kill_at_any_store_exactly_the_unanswered_are_taken_up` now demands the order too, with a kill between any two markers.
The planted bug is `vhost-out-of-turn-swaps`.

**Review.** A reviewing model read the fix, and found no fault in it.
