# A rotation renewed a name that had been revoked

Promise T5. A testing model of the operator's tools found it by reading, and it was then reproduced on real processes.

**How it showed.** A hypervisor was revoked while one manager was down. Later only that manager was up, without etcd. `credential rotate --all` wrote a new, valid credential for the revoked name, and said to copy it to its machine.

**The cause.** The command leaves out what the managers say is revoked, and was content with any one answer.

**The fix.** Unless every manager answers, it asks one for the current revision, which needs etcd, and then asks that same one what is revoked. If it cannot, it renews nothing.
To demand every manager would have been simpler, but one dead manager must not hold up the replacement of a stolen authority.

**The test** is `credentials::a_manager_that_has_missed_a_revocation…`, and it catches the planted bug `rotation-believes-a-stale-manager`.

**The cost.** While etcd and a manager are both away, credentials can be rotated only by name.
