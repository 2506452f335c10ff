# A wrong time of day stopped every guest

**How it showed.** The servers' and managers' clocks jumped three years ahead. Every credential seemed to have expired, and every connection was cut.
After a real expiry, `credential rotate --all` skipped the expired credentials and reported success.

**The cause.** Expiry was judged by the time of day alone.

**The fix.** A process judges it by the time at which it started, plus what the monotonic clock has counted, unless the time of day is earlier
(`trust/src/clock.rs`). Sparing only live connections would not do, since a failover makes new ones. A jump that lasts a week is believed,
because the clock may have been behind at the start. `rotate --all` renews expired credentials too.

**What it cost.** A process that started with its clock behind accepts expired credentials for up to a week after the clock is put right.
If it is a manager, the tokens that it signs meanwhile may seem expired to the others. The review pointed that out.

**A process that started while its clock was ahead** still believed it, and refused its peers. That is the likely case, since a power cut both resets
clocks and restarts everything. Each process now notes the date in `state/`, and at a start takes whatever lies more than a month beyond that for a jump.
It also notes since when it has doubted its clock, so that restarts do not put off the week. A month is how long `status` warns of a credential's end.
`a_process_that_starts_while_its_clock_is_ahead_does_not_refuse_its_peers` catches the planted bug `start-believes-any-clock`, and
`a_start_goes_by_the_date…` is for the file. The original script also said kept when it was changed to restart the servers and managers during the jump.

The price is that a process which really was stopped for over a month accepts, for up to a week, a credential that ran out after that month. Revocation
is not affected, and a date that is behind refuses nobody, since every credential is valid from 1975. No fix is possible for the very first start, at which a true date and a false one look alike.

**Tests.** `a_jump_forward_is_believed_only_once_it_has_lasted`, with the planted bug `expiry-follows-a-clocks-jump`; and the end of
`security::credentials::the_api…` for the rotation.

**The original script**, `clock-ahead-stops-the-cluster`: kept in 4 runs of 4.
