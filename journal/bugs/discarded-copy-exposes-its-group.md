# A copy whose writes an operator had given up could stall its group

**How it showed.** By reading. No cluster has shown it.

**The cause.** After `accept-loss --discard-newer`, a copy that [was left alone](overruled-drive-is-overwritten.md) rejoins its group. Until it had caught up, it still
called a write settled that the trusted survivor never had. That is how a drive exposes an old image. So any peering that it answered in time would have found no voter, and status
would have advised `accept-loss`.

**The fix.** The copy forgets its `settled` when it rejoins. If it has restarted meanwhile and forgotten that it was left alone, it [finds itself ahead](intact-copy-is-overwritten-by-two-images.md)
again, and the operator must repeat the command.

**Test.** `a_copy_whose_writes_are_given_up_no_longer_calls_them_settled` catches the planted bug `discarded-copy-exposes-its-group`.

**The cost.** None. Such a copy always compared every object.
