# Revoking a name without the authority left its other credentials valid

Promises T5 and C1. A testing model of the operator's tools found it.

**How it showed.** A second administrator, whose machine has no `authority/`, revoked a hypervisor by name, and the command succeeded. The hypervisor put an earlier file back, and read its volume.

**The cause.** Only the authority's folder lists what has been issued. Without it, the command knew only the credentials that were connected.

**The fix.** It still revokes those, since that may be urgent. It then fails, and says where to repeat it. So a name can be revoked in full only on the machine that has the authority.

**The test** is `credentials::without_the_authority…`, and it catches the planted bug `partial-revocation-succeeds`. The testing model's script was then kept.
