# A woken original overwrote the good copy

**Who found it.** A separate model run that tested the control plane.

**How it showed.** A server was suspended, and its clone saved writes with a second server. Both died. The original woke, cut off from the managers, and recruited the third drive. Up to 8 of 8 flushed blocks then read as older data.

**The cause.** Recruiting takes no manager's word. It activated a later epoch on the original, which then outranked the intact copy.

**The fix, and its cost.** [An earlier start has no voice](../an-earlier-start-has-no-voice.md).

**The tests.** `starts::` in `replica/tests/shard`, and the simulator's profile `clones`.
