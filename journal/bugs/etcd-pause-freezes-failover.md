# A pause of etcd froze a cluster that was serving

Reproductions: `etcd-pause-freezes-failover` and `etcd-pause-holds-lone-survivors`.

**How it showed.** Some servers were dark, and guests were served. etcd paused for seven seconds and went on as it was. With three servers of six
dark, the managers never changed anything again, so the next restart of a server stalled every guest. With two of five dark, the groups that had
one running copy answered neither reads nor writes. Both needed an operator.

**The cause.** After five seconds of silence a manager threw its confirmation away, and started as if it were new. It then needed a read quorum of
drives, which a serving cluster need not have. And it forgot that it had heard the dark drives, which is what lets it help a lone survivor.
The rule has a reason: during the silence another manager may have changed the map, with drives that this one cannot hear, and etcd may have been restored since.

**The fix.** Ask those who would know. Nothing is done on a change's word unless a manager has acted on it, and each manager already remembered the
newest version that it had acted on. They now give each other that version, and the identity of their process, along with the probe that they send anyway
(`GET /v1/testimony`). A silence was harmless if every other manager was heard as the same process before it began, has answered since it ended, and has acted
on nothing that the map lacks. The manager then goes on, and remembers which drives it had heard. A map that was not confirmed before the silence, or that is
not plainly a later state of the same etcd, gains nothing from this.

**What is left.** If a manager is down or restarts during the silence, the drives must confirm the map, as before. The others cannot tell that
from a manager that made a change with the dark drives, and died with them before etcd was restored. The tests `a_testimony_from_before_the_silence_ended_does_not_count` and
`a_manager_that_restarted_during_the_silence_cannot_testify` play exactly that story. To do better, every change would have to wait for a second
manager, and one manager alone could then no longer run the cluster.

**Rejected.** A connection to etcd that stayed open shows only that one member kept running. The other two can have been emptied meanwhile.

**Tests.** `silences::`, with the planted bugs `silence-needs-the-drives`, `silence-forgets-who-was-heard`, `restarted-manager-testifies`,
`old-testimony-counts` and `testimony-not-compared`. The simulator's managers hear each other's testimonies at once, so they rely on them whenever they may.

**The cost.** One more small request between each two managers every 1.5 s. Without a read quorum, a manager resumes up to that long after etcd does.
A manager must be in the others' cluster files before it is started.

**The scripts** were each kept in 3 runs of 3. **The review** tried restarts, two silences, a transaction whose sender never saw it, and a rebuild into another etcd, and found nothing.
