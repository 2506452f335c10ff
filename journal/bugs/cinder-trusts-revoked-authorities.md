# Cinder believed revoked managers and authorities

Promise T12. A separate model run that tested OpenStack and tenants saw it by reading.

**How it showed.** A stand-in with a manager's old credential was still believed after `credential revoke --superseded`, also when the authority had been replaced.

**The cause.** The driver trusted every authority in its credential's file, and a project could not ask what was revoked.

**The fix.** A project may `GET /v1/revocations`. The driver asks with each report of capacity, at each manager in turn, and `trust.py` keeps the serials on disk.
Trusting only the newest authority was not chosen: the manual lets new files be copied in any order, and it would not stop a revoked manager.

**The test.** `test_a_revoked_manager_or_authority_is_not_believed_even_after_a_restart`.

**The cost.** One call a minute. Projects learn the revoked serials, though not whose they were.

**What is left.** A Cinder that reaches no honest manager after a revocation does not learn of it, nor does one whose managers run release 2.
