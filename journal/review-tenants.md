# A hostile review of what keeps tenants apart

The reviewing model took the part of a hypervisor, a former holder, a clone's host and a thief with a revoked credential, and read the fixes in
this area: permits and their ends, passes, attestations, both doors, the budgets and quotas, relays, tokens, the steady clock and the API's guard.

**What broke.** [A manager that had missed a revocation](bugs/manager-misses-a-revocation.md), in two ways.

**What held, by reading alone.**

| Suspicion | Why not |
|---|---|
| An old permit of the same attachment names layers that are now a snapshot's. | The fence's seal is checked when a write is numbered, and not when it is queued. |
| A clone's host gives a false `shape`, to read a parent's layers after a merge. | The shape in its permit is checked too, before the read and again after it. |
| An export's permit has a pass countersigned for another clone. | A pass names the gateway and the volume whose group signed it. |
| A former holder's `Open` displaces the present holder's while the group is peering. | Only the highest claim is kept. |
| A refusal that a gateway reports puts control characters on an operator's terminal. | The audit log replaces them. |
| A renewal swaps a connection's identity. | It must name the same one, and is bound to the connection. |

**Not read again:** vhost-user's rings and NBD's handshake. Their fuzzers and the `starvation` tests cover them.
