# A manager beyond a split shows volumes as they were

**Fixed since,** by [most managers or nothing](../most-managers-or-nothing.md). What follows was written while it was open.

The promises have always allowed it (Q16), but a design could avoid it, so it is listed with the known issues.

**How it shows.** Two etcds run at once, and a manager hears nobody who has heard of the other side's change. `volume show` and `volume list` there give the old size, snapshots or attachment.
That manager can finish no change to the volume, so nothing is lost.

**The cause.** A manager answers from its own etcd, and asks nobody else. To it, the split looks the same as an outage of most servers and of the other managers.

**The attempt.** We had `show` and `list` fail unless a read quorum of drives was reporting, or most managers had testified since the call. That ended the test below, and the manager's other tests that we ran passed. We did not keep it.
- A delete and the libvirt hook each begin with a `show`. Both would fail in that outage, although a delete [must work while no group serves](../../docs/design/map.md#how-a-change-is-made).
- A report counts for three seconds, so the first seconds of a split still gave old answers. To end those, each `show` would have to ping more than half of the servers.

A complete fix would be a second kind of `show`, which waits for such a round, for callers that must be sure.

**Test.** `forks::known_bug_a_manager_beyond_a_split_shows_a_volume_as_it_was`.
