# A witness shared a copy's server, so one dead server needed an operator

A separate model run that tested the replication core found it, in 3 runs of 3. After a staggered cut of four racks, one server stayed dead, and some groups waited for `trust-survivor`.

**The cause.** A primary took the first standby that answered, even on the server of a counted copy. Managers and `status` counted drives, and not servers.

**The fix.** A witness on a copy's server is the last resort.

- The primary waits for the other standbys' answers first, and changes to one of them once it has been there for 6.4 s. At first it changed at once, and `a_server_away_for_a_minute…` showed that a returning server then pulled every change twice.
- Managers treat such a proposal like one with no witness, and first offer drives on other servers. Those now include [drained ones](drained-drive-is-no-witness.md).
- `status` warns of such a witness, and notes beforehand that a cluster has only three servers.

With three servers, a witness on each of the two that are left would also do. We did not build that: every write would go to four drives, and the rules for seconds were modelled with three.

**The cost.** Where one standby is on a copy's server and the other has gone silent, a failover waits until that one is given up. It can take one more change of the record. Neither was timed, and no format changed.

**The tests** are `a_witness_shares_a_server_with_a_copy_only_if…` and `status_says_beforehand…`. The planted bug is `witness-shares-a-server`.
