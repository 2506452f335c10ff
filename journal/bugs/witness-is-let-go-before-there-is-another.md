# A witness was let go before there was another

Reproduction: `witness-is-let-go-before-there-is-another`.

**How it showed.** A rack was dark, and a witness's server was put in maintenance. Its groups dropped it with nobody in its place, named it
again, and so on fourteen times a second. After a power cut, one lost server needed `trust-survivor`.

**The cause.** Three rules, each wrong in a small way. A primary dropped an excused witness whether or not another was fit. A manager
excused a standby only while the group had a witness, so dropping it lifted the excuse. And a manager named fresh standbys only if none was up,
which the excused one was.

**The fix.** An excused witness stays until another can take its place. A standby that is out of service is excused for as long as fewer than
three copies are counted. And a manager names fresh standbys if none is both up and in service, as soon as any drive that writes wait for is
to be taken out.

**Tests.** One for each rule: `an_excused_witness_stays_until_another_can_take_its_place`, `a_witness_that_has_been_let_go_stays_excused` and
`a_witness_in_maintenance_gets_a_standby_that_can_relieve_it`. They catch the planted bugs `excused-witness-goes-at-once`,
`excuse-ends-with-the-witness` and `excused-witness-gets-no-relief`.

**The cost.** If no other drive at all can be the witness, `maintenance start` and a drain now wait, as they do for a copy. A witness that limps
also stays then, unless it is slow enough to be dropped for that.

**The original script** said kept in 1 run of 1.
