# The journal

One file for each key decision: the problem, what was tried, what was chosen, and what we got wrong.
Models did all of this work. Where an entry speaks of a review, a test from outside or an attack, a separate run of a model made it.

Older entries run experiments as `holdfast simulate`, `holdfast campaign` and so on, which is right for the commits that they name.
Those commands are now in `holdfast-lab`.

## The decisions in force

These shape today's system. An entry tells of its own time, so [the design pages](../docs/README.md#design) have the present rules.
[The main job](main-job.md) says what they are for, and [where a fleet's time goes](where-the-time-goes.md) what stands in the way.

### One drive

- [Live data is never overwritten, and the journal has only records](store-layout.md)
- [The index is a tree that pages](store-index.md)
- [Compaction needs no reverse map](store-compaction.md)
- [A drive commits with FUA if it can](fua.md)
- [A write is reported only behind a seal](sealing-the-last-write.md)
- [Each barrier has one frame](one-frame-for-each-barrier.md)
- [A drive that tears cleanly can save a flush, by a shadow](shadows.md)
- [A drive names its owner](whose-drive-it-is.md)

### Replication

- [The commit path is a core of its own](the-commit-core.md)
- [Copies peer and catch up without a log](peering-without-a-log.md)
- [Planned changes of members do not peer](changing-members-in-an-epoch.md)
- [A witness stands in for a missing copy](witnesses.md)
- [An old copy and a delta make a whole copy](losing-a-lone-survivor.md)
- [Managers keep a mark of each group's progress](marking-a-groups-progress.md)
- [An earlier start of a drive has no voice](an-earlier-start-has-no-voice.md)
- [Room is granted ahead of writes](room-as-allowances.md)
- [After an accepted loss, lost blocks read as errors](accepted-losses.md)

### Failure and overload

- [Peers are pinged only on demand](heartbeats-on-demand.md)
- [Silence is judged by recent delays](noticing-silence.md)
- [Congestion is not failure](congestion-is-not-failure.md)
- [Nobody is judged in an overload](judging-in-an-overload.md)
- [A limping machine is left out](limping.md)
- [Each lane has one scheduler](one-scheduler.md)
- [A full network is shared at one funnel](sharing-a-full-network.md)
- [Background work keeps up a rate](background-gates.md)

### The gateway

- [A write is retained from its answer until it is durable](retain-when-acknowledged.md)
- [Each volume has one table of requests](one-table-of-requests.md)
- [One check serves many volumes' flushes](one-check-for-many-volumes.md)
- [Unaligned writes are merged at the primary](unaligned-writes.md)
- [A guest's right to its disk is recorded, and not guessed](attachments.md)
- [The front ends share one interface](front-ends.md)
- [A vhost-user ring records its own unanswered requests](vhost-user.md)

### The map

- [Managers have no leader](managers-without-a-leader.md)
- [The drives hold enough to rebuild the map](drives-describe-themselves.md)
- [Drives and gateways notice an old map](noticing-an-old-map.md)
- [A quorum of drives confirms the map](quorums-for-the-map.md)
- [Whatever could be stale needs most managers](most-managers-or-nothing.md)
- [A manager's work follows what has changed](a-managers-work.md)
- [Managers hold every guard, and not their clients](guards-in-the-managers.md)
- [Managers finish long commands as jobs](jobs.md)

### Volumes

- [A volume has few groups, and there are no cells](cells.md)
- [Groups keep to copysets](copysets.md)
- [Drives form pools](pools.md)
- [A reader names a set of layers](layers-as-sets.md)
- [Snapshots pause nobody](snapshots-without-a-pause.md)
- [Deleted volumes are gaps between ids](deleted-volumes-as-gaps.md)
- [Backups leave the cluster](backups.md)

### Processes

- [Each pair of event loops has one connection](epoll-and-one-connection-per-pair.md)
- [A busy thread polls](polling.md)
- [Threads follow the load](sharing-threads.md)
- [A very busy loop gets a courier](couriers.md)
- [No hypervisor is trusted](trusting-no-hypervisor.md)
- [Each release has one shape for its bytes](formats.md)
- [A connection speaks the older release](agreeing-a-release.md)

## Smaller decisions, and earlier designs

Later work has changed or replaced some of these.

### One drive

- [How real drives behave, and what follows](how-drives-behave.md)
- [Three ways to reach a drive](drive-engines.md)
- [Why commits waited for the paged index](checkpoint-steps.md)
- [Looking for the last quarter of commit p99](remaining-commit-wait.md)
- [Where writes go on an aged drive](store-placement.md)
- [Placement on a drive that never pauses](store-ageing.md)
- [Telling the drive what is free](store-discards.md)
- [A lone commit's barrier, on the caller's own core](barriers-on-the-callers-core.md)

### Replication

- [When the copy with the longest history is damaged](damaged-authority.md)
- [A rebuild leaves room for guests](room-for-rebuilds.md)
- [Failure detection and failover](failure-detection.md)
- [Recovering from a lost packet](lost-packets.md)
- [An overload waits in the gateway](overload.md)
- [A rebuild fetches one small piece at a time](pacing-background-work.md)
- [Syncing beside a merge](syncing-beside-a-merge.md)
- [Waiting for dark racks, so that a slow power cut strands no group](waiting-for-dark-racks.md)
- [Why one failover in eleven was late](late-failovers.md)
- [Machines that are always late](late-machines.md)
- [Background work is steered by commits' delay](steering-background-work.md)

### The gateway

- [A write that is sent twice](resent-writes.md)
- [Keeping a running guest's disk](keeping-a-guests-disk.md)
- [When a flush that needs no message must stall](doubting-a-flush.md)
- [Live migration: read through the owner, hand over through etcd](live-migration.md)
- [A flood makes way, when someone is there to make way for](fair-shares.md)
- [A stand-in stays until the path is mended](paths-that-only-a-gateway-sees.md)

### Managers and processes

- [Watching without being in the way](watching.md)
- [Restoring the map from backups, which were then removed](restoring-the-map.md)
- [Planned restarts, and the package](planned-restarts.md)
- [A group with two histories](two-histories.md)
- [Placing groups and volumes](placing-groups-and-volumes.md)
- [A rack's failover on one machine](a-racks-failover.md)
- [Moving copies: drains, the balancer and maintenance](moving-copies.md)
- [A cluster on one machine](local-clusters.md)
- [Three lies that a hypervisor could tell](a-hypervisors-lies.md)
- [Attachments in the managers](attachments-in-the-managers.md)
- [Reconciling groups with the map after a loss or a rebuild](reconciling-after-a-loss.md)
- [Erasing waits until every rebuild would find the delete](posting-deletes.md)
- [Metrics named volumes to anyone, and missed a guest's first error](metrics-for-strangers.md)
- [The API did something other than it was asked](requests-mean-what-they-say.md)
- [What commands cost a fleet](commands-at-fleet-size.md)
- [Groups that changed all the time on uneven machines](uneven-machines.md)
- [Founding a large fleet, and what else we profiled](founding-a-large-fleet.md)
- [Projects, the trash, and counting space](projects-and-the-trash.md)
- [Faults that hide for years](years-of-running.md)
- [What managers cost while nothing changes](managers-at-rest.md)
- [Opening release 3](opening-release-3.md)
- [Rotating the keys that machines share](rotating-the-shared-keys.md)

### Volumes, snapshots and backups

- [Snapshots in pages, and a map that nothing outgrows](snapshots-in-pages.md)
- [Trims over nothing](trims-over-nothing.md)
- [One snapshot across several disks](joint-snapshots.md)
- [OpenStack, and encrypted volumes](openstack.md)
- [Importing from anything](importing.md)
- [Backups of several disks at one instant](backups-of-several-disks.md)
- [Not believing a store](not-believing-a-store.md)
- [The managers know that a volume is being filled](unfinished-volumes.md)
- [Moving a volume while it is in use](moving-a-volume.md)

### Speed

- [A first profile of the whole commit path](commit-path-profile.md)
- [Fewer packets, requests and copies](fewer-packets-and-requests.md)
- [What a write costs above the store](cost-of-a-write.md)
- [Four choices on the commit path, built both ways](commit-trade-offs.md)
- [Where a database's commit waits](database-commits.md)
- [One report, and the system calls of a lone commit](lone-commit.md)
- [The messages of a commit, and of an empty flush](messages-of-a-commit.md)
- [The runtime's part of a commit](runtime-of-a-commit.md)
- [Losing a rack at a host's peak](a-rack-at-peak.md)
- [Sharing when answers are slow](sharing-under-delay.md)
- [Saying why a commit was slow](slow-commits.md)
- [One volume's reads, and streams](reads-and-streams.md)
- [Empty flushes take turns](empty-flushes-take-turns.md)
- [Why a busy commit costs twice the floor's](cold-state.md)
- [Listings, not messages, were what neighbours felt](background-in-batches.md)
- [Commit waits before release 1: under load, beside other work, and through a failure](release-1-waits.md)
- [Release 4's speed, beside release 3 and the first working commit](release-4-speed.md)
- [Speed on the way to release 1](release-1-speed.md)
- [Sharing packets](sharing-packets.md)
- [A reload keeps its connections, and is no shorter](connections-across-a-reload.md)
- [Why a real manager took a whole core](a-managers-whole-core.md)
- [Cheaper bytes](cheaper-bytes.md)

## Evidence

### Tests

- [Judging a history without searching](judging-histories.md)
- [What the store's torture tests found](torturing-the-store.md)
- [Planted bugs outside the product](planted-bugs-as-patches.md)
- [Sectors that a power cut leaves unreadable](unreadable-sectors.md)
- [Tests that can see a lost write](barriers-and-mutants.md)
- [Modelling the protocol](modelling-the-protocol.md)
- [Bugs found by simulation](bugs-found-by-simulation.md)
- [Judging snapshots, and what that found](judging-snapshots.md)
- [Making the simulator more like a real site](simulating-a-real-site.md)
- [Plots against the map](plots-against-the-map.md)
- [Which test plays which of a hypervisor's attacks](hostile-hypervisor-tests.md)
- [The three disasters](three-disasters.md)
- [PostgreSQL in a real guest, through power cuts](real-guests.md)
- [MariaDB through the same cuts](mariadb.md)
- [The independent check](independent-check.md)
- [The long runs](long-runs.md)
- [Fuzzing, and clients that starve others](fuzzing.md)
- [Modelling and simulating attachments](modelling-attachments.md)
- [Checks that failed by chance](chance-failures.md)
- [The random tenants keep backups](random-tenants-keep-backups.md)
- [Two random operators](two-random-operators.md)
- [Counting every excuse](counting-every-excuse.md)
- [Two queues for the full test](two-queues-for-the-tests.md)

### Measurements

- [The baseline: `first-working` beside Ceph](baseline.md)
- [On many machines](many-machines.md)
- [On 6, 24 and 95 machines, before release 1](release-1-scale.md)
- [Three questions that need many machines](questions-for-the-whole-fleet.md)
- [The details of the runs at scale](runs-at-scale.md)
- [A fleet that is short of processor time](a-fleet-short-of-time.md)
- [What only many machines can say about release 4](questions-for-release-4.md)
- [What the fixes cost in speed](cost-of-the-fixes.md)

### Reviews

- [A hostile review](review.md)
- [A hostile review of the gateway's fixes](review-gateway.md)
- [A hostile review of announcements, rivals and quorums](review-quorums.md)
- [A second review of endorsements, embargoes and noted deletes](review-failovers.md)
- [A hostile review of the map and its rebuild](review-map.md)
- [A hostile review of copies, markers and erasure](review-copies.md)
- [A hostile review of what keeps tenants apart](review-tenants.md)
- [A hostile review of the store and of drives](review-store.md)
- [A hostile review of witnesses, succession and unsaved tails](review-witnesses.md)
- [A hostile review of placement, drains, maintenance, status and limps](review-operations.md)
- [A second review of tails, full drives and the gate](review-tails.md)
- [A hostile review of the package](review-package.md)
- [A hostile review of the last fixes](review-last-fixes.md)
- [Testing models on the real system, and the last checks](review-by-testers.md)
- [A verdict on each limit of security](review-of-security-limits.md)
- [Verdicts on what the journal admitted about drives and copies](verdicts-on-drives-and-copies.md)
- [A verdict on each known loss, wrong answer and leaked key](verdicts-on-the-known-losses.md)
- [What became of the leads about commands and the map](leads-about-commands-and-the-map.md)
- [What became of the leads about backups and images](leads-of-backups-and-images.md)
- [Auditing claims](auditing-claims.md)

### Changed tests

- [Tests that changed, and a second reader's verdict on each](changed-tests.md)
- [Tests that changed with the fixes for copies](changed-tests-copies.md)
- [Tests of guests that changed](changed-tests-guests.md)
- [Changed tests: commands and the map](changed-tests-names.md)
- [A second reading of the tests that release 4 changed](changed-tests-release-4.md)
- [Changed tests: seals and the store](changed-tests-seals.md)
- [Tests that changed with the fixes of backups, images and OpenStack](changed-tests-stack.md)

## Bugs

[Each bug has an entry](bugs/README.md). [The known issues](../docs/known-issues.md) list those that are open.
