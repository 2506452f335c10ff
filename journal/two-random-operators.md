# Two random operators

`late_calls/operators.rs` runs the managers' cores against an etcd in memory. Two operators at once draw from an exhaustive match on `Request`, over three names and two projects.
Their calls are late, repeated and unanswered. Managers crash, lose etcd's answers and have their transactions held up, and one has a wrong date. It has seeds of its own, so the simulator's are not dealt anew.

- **After every commit,** names are unique, quotas hold, every volume has its project, and no token has made two volumes. Each delete, purge and rollback is explained by an order that still stands.
- **At the end of each seed,** every create, delete and undelete that succeeded has been true at some time, and no change is left unsaved. Then etcd is lost, and the rebuilt map must be the same.

**It is not the whole simulator.** Its servers only pretend, and no guest writes, so requests about drives are left out. A seed of 300 s takes about two seconds, which is why it reaches races that need three or four calls in one order.

## What it finds

We switched on nine planted bugs, one at a time, and it caught seven.

| Planted bug | First seed that failed |
|---|--:|
| `late-call-obeyed`, `late-destruction-overlooks-use` | 0 |
| `idle-cancel-leaves-no-mark`, `edit-slips-under-a-bar` | 0 |
| `trash-purged-by-a-wrong-clock`, `purge-forgets-a-token` | 0 |
| `quota-swaps-no-tally` | 2 |
| `errand-outlasts-a-protect`, `errand-deletes-a-later-snapshot` | None of the 24. Directed tests catch them. |

With nothing planted, the suite's 24 seeds and 144 others found no bug.
