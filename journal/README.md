# The journal

One file for each key decision: the problem, what was tried, what was chosen, and what we got wrong.

Older entries run experiments as `holdfast simulate`, `holdfast campaign` and so on, which is right for the commits that they name.
Those commands are now in `holdfast-lab`.

## The job

- [The main job, and how it is measured](main-job.md)
- [The baseline: `first-working` beside Ceph](baseline.md)

## One drive

- [How real drives behave, and what follows](how-drives-behave.md)
- [Three ways to reach a drive](drive-engines.md)
- [The store's layout](store-layout.md)
- [An index that pages](store-index.md)
- [Why commits waited for the paged index](checkpoint-steps.md)
- [Looking for the last quarter of commit p99](remaining-commit-wait.md)
- [Compaction without a reverse map](store-compaction.md)
- [Where writes go on an aged drive](store-placement.md)
- [Placement on a drive that never pauses](store-ageing.md)
- [Telling the drive what is free](store-discards.md)
- [A lone commit's barrier, on the caller's own core](barriers-on-the-callers-core.md)

## Replication

- [Peering and catch-up without a log](peering-without-a-log.md)
- [When the copy with the longest history is damaged](damaged-authority.md)
- [What an accepted loss leaves readable](accepted-losses.md)
- [A rebuild leaves room for guests](room-for-rebuilds.md)
- [Failure detection and failover](failure-detection.md)
- [Heartbeats on demand](heartbeats-on-demand.md)
- [Noticing silence sooner](noticing-silence.md)
- [Recovering from a lost packet](lost-packets.md)
- [An overload waits in the gateway](overload.md)
- [Room as allowances](room-as-allowances.md)
- [A rebuild fetches one small piece at a time](pacing-background-work.md)
- [Deleted volumes as gaps between ids](deleted-volumes-as-gaps.md)

## The gateway

- [Retain a write when it is acknowledged, and replay in order](retain-when-acknowledged.md)
- [A write that is sent twice](resent-writes.md)
- [Keeping a running guest's disk](keeping-a-guests-disk.md)
- [When a flush that needs no message must stall](doubting-a-flush.md)
- [vhost-user-blk, and where unanswered requests are recorded](vhost-user.md)
- [Live migration: read through the owner, hand over through etcd](live-migration.md)
- [A flood makes way, when someone is there to make way for](fair-shares.md)

## Managers and processes

- [Watching without being in the way](watching.md)
- [Restoring the map](restoring-the-map.md), which was replaced when [the drives came to describe themselves](drives-describe-themselves.md)
- [Planned restarts, and the package](planned-restarts.md)
- [Noticing an old map](noticing-an-old-map.md), [a group with two histories](two-histories.md), and [quorums for the map](quorums-for-the-map.md)
- [Managers without a leader](managers-without-a-leader.md)
- [Placing groups and volumes](placing-groups-and-volumes.md)
- [Fewer groups for each volume, and no cells](cells.md)
- [Copysets: fewer ways to lose data](copysets.md)
- [A rack's failover on one machine](a-racks-failover.md)
- [Moving copies: drains, the balancer and maintenance](moving-copies.md)
- [The event loop and the transport](epoll-and-one-connection-per-pair.md)
- [A cluster on one machine](local-clusters.md)
- [Three lies that a hypervisor could tell](a-hypervisors-lies.md)
- [Trusting no hypervisor, and what TLS costs](trusting-no-hypervisor.md)

## Snapshots

- [Layers as sets, and who may read a parent](layers-as-sets.md)
- [Snapshots without a pause](snapshots-without-a-pause.md)
- [What managers cost while nothing changes](managers-at-rest.md)
- [Snapshots in pages, and a map that nothing outgrows](snapshots-in-pages.md)
- [Trims over nothing](trims-over-nothing.md)

## Speed

- [A first profile of the whole commit path](commit-path-profile.md)
- [Polling while busy](polling.md)
- [Threads that follow the load](sharing-threads.md)
- [Fewer packets, requests and copies](fewer-packets-and-requests.md)
- [What a write costs above the store](cost-of-a-write.md)
- [Four choices on the commit path, built both ways](commit-trade-offs.md)
- [Where a database's commit waits](database-commits.md)
- [Committing with FUA](fua.md)
- [One report, and the system calls of a lone commit](lone-commit.md)
- [Unaligned writes are merged at the primary](unaligned-writes.md)

## Evidence

- [Judging a history without searching](judging-histories.md)
- [What the store's torture tests found](torturing-the-store.md)
- [Planted bugs as patches](planted-bugs-as-patches.md)
- [Sectors that a power cut leaves unreadable](unreadable-sectors.md)
- [Tests that can see a lost write](barriers-and-mutants.md)
- [Modelling the protocol](modelling-the-protocol.md)
- [Bugs found by simulation](bugs-found-by-simulation.md)
- [Judging snapshots, and what that found](judging-snapshots.md)
- [The three disasters](three-disasters.md)
- [PostgreSQL in a real guest, through power cuts](real-guests.md)
- [A hostile review](review.md)
- [The independent check](independent-check.md)
- [On many machines](many-machines.md)
- [The long runs](long-runs.md)
- [Witnesses: a staggered power cut, and a lone survivor](witnesses.md)
- [One limping machine slows nobody](limping.md)
- [Waiting for dark racks, so that a slow power cut strands no group](waiting-for-dark-racks.md)
- [Losing a lone survivor: an old copy and a delta make a whole copy](losing-a-lone-survivor.md)
- [Auditing claims](auditing-claims.md)
- [Fuzzing, and clients that starve others](fuzzing.md)
