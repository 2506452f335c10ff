# A packaged gateway could read the keys of a manager or server beside it

Promise T3. Found by [a review of the package](../review-package.md), which took it for a design.

**The cause.** All services ran as the user `holdfast`, which owned every key and all state.

| Option | Result |
|---|---|
| A new user for the gateway | By systemd's rules, a reload under the new unit gives its directories to that user while the old process runs. Its unflushed writes would need a new owner too, also at a rollback. |
| New users for the others | The old guide's `chown -R holdfast:` would take etcd's key from every member at once. |
| **Keys belong to root and the group `holdfast`** | The gateway has never had that group, and the others always have. So either release's units work with either ownership. |

Only the last was built.

**The fix.** `holdfast-hide-keys` gives the files that ownership, and the gateway's unit runs it at each start. That unit also hides the rest of `/var/lib/holdfast`.
The kernel lets no process trace one of another group, or look through its `/proc/PID/root`.

**The test.** `scripts/check-package` starts a gateway on a manager's machine, and looks for files with that process's mounts, user and groups.
It also lacked `ca-certificates`, on which the package has come to depend, and so could not install it.

**The cost.** One more command after copying keys. A gateway that shares a machine needs a restart, since a reload keeps its old mounts.

**What is left.** A gateway can still signal the services beside it. Keys that are copied without that command are open to it until it next starts.
