# A manager that had missed a revocation obeyed that credential

**How it showed.** By reading, and then in two ways. Both break T5.

- A manager is cut off from etcd while an administrator's credential is revoked. The thief sends it `volume delete`, again and again. When the
  manager catches up, the call that is waiting runs on the very map that lists the revocation.
- A manager is down during a revocation, and starts when etcd is down, lost or restored from before. It lets the thief in for as long as that lasts,
  and that is just when `map confirm` and `map rebuild` have an effect. Both other managers know better all along.

**The cause.** A caller was judged once, at the door, by what the process had heard. And a manager heard of revocations from etcd alone.

**The fix.** A call carries the serials of its credential and its authority, and the core checks them against a current map before it decides anything.
Managers also merge each other's lists, which they fetch with each probe (`GET /v1/revocations`). One that starts lets no caller in until it has a current map, or has asked
each of the others once.

We thought of letting servers tell managers too. But then a revoked server could have a manager that had missed that revoke everybody else, for ever.

**The review** broke it with the story `held-requests`. A thief sent `map rebuild` but for its last byte, and that after the revocation had returned. Such a call needs
no map, so only the door had judged it. The door now judges again once it has the whole request, which covers a credential that has run out too.
A second review, by reading, found no way past that. The only other call with a body is the one for a token, and a token is refused together with the credential that asked for it.

**What is left.** A manager that reaches neither an etcd nor a manager that knows of it cannot learn of it, until a rebuild of the map has read the drives.

**The cost.** Each probe between managers is one request longer, and carries the whole list, at 19 bytes for a serial. A batch of new volumes waits for one more read of etcd.
A manager that starts without a current map, while another manager's machine is dark, serves its API two seconds later.

**Tests.** `map_rebuild::a_manager_that_catches_up_refuses_the_waiting_calls_of_a_revoked_credential` catches the planted bugs `waiting-call-outlives-its-credential`
and `revoked-caller-creates`. `security::credentials::a_manager_that_was_down_during_a_revocation_learns_of_it_without_etcd`, on real processes, catches
`managers-share-no-revocations` and `starting-manager-asks-nobody`. Beside it, `a_request_whose_body_is_held_back…` catches `held-request-outlives-its-credential`.
