# A delete went ahead after its cancel had succeeded

Found by a separate model run that tested the commands.

**How it showed.** The request that begins a purging job reached a frozen manager. `job cancel` said "Cancelled". The manager woke, and purged the volume. Likewise a late unprotect undid a `volume protect`.

**The cause.** Lateness is judged by changes, and a command that found nothing to change made none. Also, a waiting job looked at protection only at its last step.

**The fix.** Such a command raises a *bar* (`decide/bars.rs`): it rewrites an empty key, which the requests that it stops both read and guard. A protect ends a waiting delete or rollback at once.

| Where the mark could go | Why not |
|---|---|
| A counter in the volume's record | It needs release 3, waits for the drives, and does nothing for drains or projects. |
| Rewriting the record unchanged | Each clone does that to its parent, so cloning would stop changes of the parent. |
| 4,096 spare tallies (chosen) | Two subjects can share one, and a request is then refused needlessly. |

**The cost.** One write to etcd for such a command, which therefore fails while etcd is full. No format has changed, but a manager of release 2 heeds no bar. Not measured.

**Tests.** `late_calls::destruction`, and the planted bugs `idle-cancel-leaves-no-mark`, `edit-slips-under-a-bar` and `errand-outlasts-a-protect`.
