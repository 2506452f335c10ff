# Woken originals served older data

**Who found it.** A separate model run that tested the control plane.

**How it showed.** Three servers were suspended, and their clones saved 2,048 blocks and died. The originals woke, `status` said "Healthy", and every block read as older data.

**The cause.** Neither reports nor gateways' requests were checked against the count of starts.

**The fix, and its cost.** [An earlier start has no voice](../an-earlier-start-has-no-voice.md).

**The tests.** `the_report_of_an_earlier_start_shows_no_drive`, and the simulator's profile `clones`. Without the check of gateways' requests, 31 of its first 117 seeds fail.
