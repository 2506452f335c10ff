# A gateway let go of a full network at a dip, and copies were dropped

**How it showed.** In [many runs](fullest-link-passes-for-a-limp.md) of `scripts/bench-overload --offer 2 --seconds 3`, a few dropped copies as slow: 2 of 248 on 32 cores, and 6 of 98 on two to four. In the seven whose logs we read, most writes had suddenly begun to take over 64 ms.

**The cause.** A lane holds the queue short only while that carries a third of what it did. After 0.4 s of less, it takes the hold for futile, and allows 50 ms of queue for 5 s. These links queue 20 ms, so they overflowed.
But the hold was not why it carried less. On few cores, the steady load's read-back had taken the wire. The two runs on 32 cores had moves under way, on a host that stole time, and we did not find which of those made the dip.
Reports of losses cannot be relied on to stop it, since the transport withholds them behind a queue of 20 ms.

**The fix** (`scheduler/overload.rs`). A hold that has carried enough for a second has shown that the wire is full. It outlasts a dip of up to 3 s, unless a long queue has stood for 0.7 s. A new hold is given up as soon as before.

| On three cores, ten runs at a time | Runs that ended with most writes over 64 ms | The simulator's ten overloads |
|---|--:|---|
| Before | 30 of 30 | |
| No hold is ever futile, to prove the cause | 0 of 20 | Not run |
| A proven hold outlasts any dip of 3 s | Not run | Two changed, and the overload of cores dropped a copy, as it does with most seeds |
| The same, unless a long queue stands. Kept. | 0 of 20 | The same commits and proposals as before |

With the fix, none of those 20 runs failed, nor any of 48 on 32 cores. That is too few to show a rate of 1% gone, so the middle column is the evidence.

**The cost.** A path that turns slow in the middle of an overload can be held back for 3 s, and not 0.4.

**Tests.** `a_hold_that_has_proved_itself_outlasts_a_flood_of_other_traffic_and_a_stall`, and the one beside it for holds that must end.
