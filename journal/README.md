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
- [Speed on the way to release 1](release-1-speed.md)
- [Sharing packets](sharing-packets.md)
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

Each says how the bug showed, what caused it, how it was fixed and what that cost. [The known issues](../docs/known-issues.md) list those that are open.
A name that begins `known_bug_` is that of a test while its bug was open. A reproduction or an original script is what first showed the bug, and is not kept here: the entry names the test that has replaced it.

- [A forced detach cancelled a change that had succeeded](bug-a-forced-detach-cancels-a-finished-change.md)
- [A group stalled for good beside an intact copy, and `status` advised giving the write up](bug-write-before-the-last-is-not-repaired.md)
- [A group went on in both parts of a split cluster](bug-a-group-goes-on-in-both-parts-of-a-split.md)
- [A survivor beyond a split answers reads](bug-a-survivor-beyond-a-split-answers-reads.md)
- [An interrupted purge took later writes and snapshots](bug-abandoned-purge-takes-a-new-snapshot.md)
- [A deposed gateway wrote after an accepted loss](bug-accept-loss-forgets-fences.md)
- [`accept-loss` did not name what was in the trash](bug-accept-loss-omits-the-trash.md)
- [`adopt --newest` wrote beneath a running server](bug-adopt-writes-under-a-running-server.md)
- [`status` advised a `trust-survivor` that shut out the only intact copy](bug-advice-shuts-out-the-intact-copy.md)
- [The advice for a volume that Cinder calls busy did not work](bug-advised-detach-is-refused.md)
- [With two racks left, merges waited for ever](bug-advised-drain-is-refused.md)
- [A repair took an older block from another history](bug-another-history-proves-a-block.md)
- [A volume that came while a gateway had no descriptors stayed unusable](bug-attach-without-descriptors.md)
- [A returning copy grew before it freed](bug-away-during-a-merge.md)
- [A backup deleted the last one's snapshot under its reader](bug-backup-deletes-a-snapshot-under-its-reader.md)
- [A backup deleted snapshots whose names looked like its own](bug-backup-deletes-a-users-snapshot.md)
- [A backup succeeded with parts beneath its mount point](bug-backup-lands-beneath-its-mount.md)
- [A backup that met a lost block was resumed for ever](bug-backup-of-a-lost-block-is-resumed-for-ever.md)
- [A backup panicked when its gateway was reloaded](bug-backup-panics-when-its-gateway-restarts.md)
- [`backup run` found nothing due with a hypervisor's credential](bug-backup-run-is-blind-on-a-hypervisor.md)
- [Backups passed to a later project of the name](bug-backups-pass-to-a-later-project.md)
- [One bad edit would have crashed every manager](bug-bad-edit-crashes-every-manager.md)
- [The balancer of a large cluster moved groups in circles](bug-balancer-moves-in-circles.md)
- [A bare name over TCP entered the next volume of that name](bug-bare-name-enters-the-next-volume.md)
- [`bench` overwrote a volume's data without `--force`](bug-bench-overwrites-data-unforced.md)
- [A dirty bitmap changed its baseline](bug-bitmap-changes-its-baseline.md)
- [Block status with many bitmaps made a gateway take gigabytes](bug-bitmaps-swell-a-gateway.md)
- [The block beneath a cut-off write died with the other copies](bug-block-beneath-a-cut-off-write.md)
- [The block beneath a witness's cut-off write died with the counted copies](bug-block-beneath-a-witnesss-write.md)
- [Both counted copies were lost before their witness had its delta](bug-both-copies-are-lost-before-the-delta.md)
- [Both sides of a live fork changed one volume](bug-both-sides-of-a-live-fork-change-one-volume.md)
- [Both standbys hung before a cut, and one dead server then needed an operator](bug-both-standbys-hang-before-a-cut.md)
- [A log that could not be written stopped the guests](bug-broken-log-stops-the-guests.md)
- [A cancelled flattening dropped its copies on an old reading](bug-cancel-drops-copies-on-an-old-reading.md)
- [Before `upgrade finish`, a cancelled flattening freed nothing](bug-cancel-keeps-the-room-during-an-upgrade.md)
- [A delete went ahead after its cancel had succeeded](bug-cancelled-delete-purges-anyway.md)
- [A cancelled flattening erased the last good copy](bug-cancelled-flattening-erases-the-last-copy.md)
- [A flattening that was called off kept its room](bug-cancelled-flattening-keeps-its-room.md)
- [A lost reply left a catalog without its copy](bug-catalog-lacks-its-copy.md)
- [A catch-up skipped a saved block](bug-catch-up-skips-a-saved-block.md)
- [An import missed a changing source](bug-changing-source-is-imported.md)
- [`drive check` passed damage that it had mended in memory](bug-check-passes-what-it-mends.md)
- [Cinder believed revoked managers and authorities](bug-cinder-trusts-revoked-authorities.md)
- [Clients guessed whether a holder had saved its writes, or had clients](bug-clients-guess-at-a-holders-end.md)
- [A wrong time of day stopped every guest](bug-clock-ahead-stops-the-cluster.md)
- [A name that was copied with the disk passed for the medium's](bug-cloned-servers-with-drive-files-are-believed.md)
- [Clones from before the upgrade outdated their originals](bug-clones-from-before-the-upgrade-outdate-the-originals.md)
- [Closing a drive froze the figures of space](bug-closed-drive-freezes-the-space-figures.md)
- [A command that "has done nothing" rolled back for good](bug-command-that-did-nothing-purges.md)
- [Compaction made a wrong read last](bug-compaction-copies-unchecked.md)
- [The comparison of a large, empty qcow2 file took half a minute](bug-comparison-of-a-large-qcow2-is-slow.md)
- [A copy of a Btrfs passed for the original](bug-copied-btrfs-drive-is-believed.md)
- [A copy through `--via` could not be repeated](bug-copy-by-via-never-resumes.md)
- [A copy in maintenance never caught up beside a lone survivor](bug-copy-in-maintenance-is-not-called-back.md)
- [A surplus copy was erased before anybody had seen that the others had rotted](bug-copy-is-erased-before-the-rot-is-seen.md)
- [A restored etcd denied a volume that had been created](bug-creation-is-answered-unnoted.md)
- [A power cut just as a merge moves a marker leaves its group waiting for an operator](bug-cut-during-a-merge-stalls.md)
- [A guest whose connection the gateway had closed passed for one that had hung up](bug-cut-off-guest-passes-for-gone.md)
- [A dead gateway's start undid its successor's](bug-dead-gateways-start-outlives-successor.md)
- [A dead client's write landed on its successor's](bug-dead-tcp-connection-overwrites-saved-data.md)
- [Each forced detach could add 256 MiB to a gateway](bug-deaf-clients-outlive-their-allowance.md)
- [Cinder's delete erased an operator's snapshot whose name began `upload-`](bug-delete-erases-an-operators-upload-snapshot.md)
- [Cinder purged a running guest's disk while its gateway restarted](bug-delete-purges-under-a-running-guest.md)
- [A delete destroyed a snapshot that was taken while it waited](bug-delete-takes-a-new-snapshot.md)
- [A snapshot's delete succeeded, and deleted nothing](bug-deleted-snapshot-is-still-there.md)
- [After an accepted loss, a rebuild of the map brings a deleted volume back](bug-deleted-volume-returns-after-a-loss.md)
- [A guest waited if its disk was taken while it had no connection](bug-deposed-guest-finds-no-socket.md)
- [A deposed guest's writes reached the disk after the command had succeeded](bug-deposed-guest-writes-after-a-forced-detach.md)
- [A destination that started during a handover was not held](bug-destination-greeted-during-a-handover.md)
- [A guest could reach a destination that nothing could overtake](bug-destination-is-not-announced.md)
- [A destination that starts before its source is refused](bug-destination-starts-before-its-source.md)
- [A detach succeeded because somebody else had forced one](bug-detach-overtaken-by-force.md)
- [Giving up a drive's newer writes erased the last good copy of an older block](bug-discard-erases-the-last-copy.md)
- [A large discard passed over an object of markers](bug-discard-passes-over-markers.md)
- [A copy whose writes an operator had given up could stall its group](bug-discarded-copy-exposes-its-group.md)
- [A copy that was discarded is left alone again](bug-discarded-copy-is-left-alone-again.md)
- [A destination that had been dismissed went on with a changed disk](bug-dismissed-destination-goes-on.md)
- [A displaced TCP client repeated its write over a flushed one](bug-displaced-tcp-client-writes-again.md)
- [Dissolving copysets and evening out data undid each other](bug-dissolving-undoes-evening-out.md)
- [A domain beside a named holder got errors, and no reason](bug-domain-beside-a-holder-is-not-told-why.md)
- [A doubt outlasts a replaced drive, and the simulator blamed the doubt](bug-doubt-outlasts-a-replaced-drive.md)
- [Drains and maintenance misled](bug-drain-and-maintenance-mislead.md)
- [A drive that went dark during its drain was given up](bug-drain-gives-up-a-drive-that-goes-dark.md)
- [A drained drive was never a witness](bug-drained-drive-is-no-witness.md)
- [A drive that hung while its group peered was waited for 450 ms](bug-drive-hangs-while-its-group-peers.md)
- [A drive that was busy was never opened](bug-drive-that-was-busy-is-never-opened.md)
- [A drive without free rows kept nothing beneath its unsaved writes](bug-drive-without-free-rows.md)
- [A move left a group without a witness](bug-drop-in-a-move-seeks-no-witness.md)
- [SIGHUP ended a gateway that was still starting](bug-early-sighup-ends-a-gateway.md)
- [Another etcd could get round a rebuild's embargo](bug-embargo-is-evaded.md)
- [Confirming an empty etcd also confirmed the copy that replaced it](bug-empty-etcd-confirms-the-restored-one.md)
- [An emulated guest misses an interrupt](bug-emulated-guest-misses-an-interrupt.md)
- [A survivor on full drives served without its delta, and took its group with it](bug-epoch-serves-without-a-delta.md)
- [One erratic drive held up reads](bug-erratic-drive-holds-up-reads.md)
- [A copy ignored its routes, and nothing said so](bug-estranged-copy-goes-unnamed.md)
- [etcd elected nobody on a slow disk](bug-etcd-elects-nobody-on-a-slow-disk.md)
- [A pause of etcd froze a cluster that was serving](bug-etcd-pause-freezes-failover.md)
- [An evacuation gave a guest a half-overwritten volume](bug-evacuation-frees-a-mixture.md)
- [A rebuild undid an evacuation that had given no warning](bug-evacuation-is-undone-without-a-warning.md)
- [An evacuation missed an attach that waited to be saved](bug-evacuation-misses-a-pending-attach.md)
- [An export took a snapshot from a guest](bug-export-ends-a-guests-snapshot.md)
- [An export failed when its gateway was reloaded](bug-export-fails-at-a-reload.md)
- [An export admitted a client, and undid a later attach](bug-export-lets-go-between-its-steps.md)
- [An export succeeded with an empty image](bug-export-loses-its-tables.md)
- [A volume's export failed when its gateway restarted, or was of release 2](bug-export-of-a-volume-fails-at-a-restart.md)
- [An export copied a volume that a guest was writing](bug-export-of-a-volume-in-use.md)
- [A copy ended the export that libvirt's hook had promised](bug-export-takes-a-libvirt-guests-snapshot.md)
- [An export took a volume from its host](bug-export-takes-a-volume.md)
- [An export undid an attach that overlapped its own](bug-export-undoes-an-overlapping-attach.md)
- [An attach that Cinder saw fail landed later, and kept the volume](bug-failed-attach-keeps-the-volume.md)
- [Failed backups used up the snapshots](bug-failed-backups-pile-up-snapshots.md)
- [Drives that had failed came back and confirmed an old map](bug-failed-drives-confirm-an-old-map.md)
- [Deleting a failed `cinder manage` purged the volume](bug-failed-manage-purges-the-volume.md)
- [Failovers that fed themselves](bug-failovers-feed-themselves.md)
- [A false route in a rebuild never settles](bug-false-route-never-settles.md)
- [A job that was done was called cancelled](bug-finished-job-is-called-cancelled.md)
- [The first groups took every review](bug-first-groups-take-every-review.md)
- [A first `remove` gave up the last copy of a block, unasked](bug-first-removal-gives-blocks-up.md)
- [Flapping links used up a gateway's stand-ins](bug-flapping-links-use-up-the-stand-ins.md)
- [After an accepted loss, a clone whose flattening was once called off cannot be flattened](bug-flatten-hangs-after-a-loss.md)
- [One lost block kept a flattening from ending, and nothing could call it off](bug-flatten-never-ends.md)
- [A flatten that did not fit took all the room](bug-flatten-takes-guests-room.md)
- [A flattened clone was detached after `volume uri`](bug-flattened-clone-loses-its-uri.md)
- [A flattening took back an attachment that a hypervisor had been given](bug-flattening-detaches-a-hypervisors-clone.md)
- [A flattening forfeited the absent copy](bug-flattening-forfeits-the-absent-copy.md)
- [The host that flattened a clone could change that clone's snapshots](bug-flattening-host-changes-snapshots.md)
- [The flattening of a deleted clone could not be cancelled](bug-flattening-in-the-trash-cannot-be-cancelled.md)
- [The flush storm did not build up on a busy machine](bug-flush-storm-never-builds-up.md)
- [A flush succeeded although its copies had gone](bug-flush-succeeds-without-copies.md)
- [A forced attach on the holder's gateway fenced nobody](bug-forced-attach-fences-nobody.md)
- [A forced attach spared a holder that force had once promoted](bug-forced-attach-still-shares-the-disk.md)
- [Forced deletes and rollbacks failed early in an upgrade](bug-forced-delete-fails-during-an-upgrade.md)
- [After a forced takeover the old guest hung](bug-forced-takeover-hangs-the-guest.md)
- [A drive whose metadata had another format was read as empty](bug-foreign-metadata-read-as-empty.md)
- [A format changed, and its version did not](bug-format-changes-under-its-version.md)
- [`drive format --size` destroyed the file beside it](bug-format-truncates-a-neighbour.md)
- [A former clone's host could go on reading the parent](bug-former-clones-host-reads-on.md)
- [A founding that failed made every rebuild doubtful](bug-founding-leaves-a-hole.md)
- [A new cluster shut out a gateway of release 2 that was already running](bug-founding-shuts-out-a-running-old-gateway.md)
- [Status often named no full drive while guests were refused](bug-full-drive-is-reported-by-chance.md)
- [A full drive kept nothing beneath its unsaved writes](bug-full-drive-keeps-nothing.md)
- [The trash made no room during an upgrade](bug-full-drive-spares-the-trash-during-an-upgrade.md)
- [Status did not say that a hypervisor's shared memory was full](bug-full-shared-memory-is-not-reported.md)
- [A full folder could not be pruned](bug-full-store-cannot-be-pruned.md)
- [A successor that was short of room gave up its own last writes](bug-full-successor-drops-its-writes.md)
- [A gateway without descriptors took a live guest for dead](bug-gateway-out-of-descriptors-forgets-a-bar.md)
- [The gateway panicked when a flattening clone migrated](bug-gateway-panics-migrating-a-flattening-clone.md)
- [A packaged gateway could read the keys of a manager or server beside it](bug-gateway-reads-its-neighbours-keys.md)
- [A write that was given up left its half in a snapshot](bug-given-up-write-leaves-its-half.md)
- [A group forgot that it had lost saved writes](bug-group-forgets-that-it-is-behind.md)
- [A group went on with unsaved writes that nobody had read back](bug-group-goes-on-with-an-unread-tail.md)
- [A grown drive lost its spare superblocks](bug-grown-drive-loses-its-spare-superblocks.md)
- [A guest hung in a healthy cluster after a rebuild in doubt](bug-guest-hangs-after-a-rebuild-in-doubt.md)
- [The test guest's shell ran only the end of a command](bug-guest-shell-runs-half-a-command.md)
- [Guests that a gateway cannot tell apart, or cannot stop](bug-guests-that-cannot-be-told-apart.md)
- [The guide to adding a manager revoked a running one](bug-guide-revokes-a-running-manager.md)
- [Cinder called an empty volume bootable](bug-half-an-image-passes-for-a-clone.md)
- [A killed gateway's write stopped reads on full drives](bug-half-done-write-stops-reads.md)
- [Half of the servers needed an operator after a power cut](bug-half-of-the-servers-need-an-operator.md)
- [A handshake waited behind unread replies](bug-handshake-behind-unread-replies.md)
- [Hiccups passed for a limp, and a probation did not end](bug-hiccups-pass-for-a-limp.md)
- [The libvirt hook failed for a snapshot with a long name](bug-hook-long-snapshot-name.md)
- [Removing the package kept libvirt from starting any guest](bug-hook-outlives-its-package.md)
- [libvirt's hook refused a hypervisor its snapshot](bug-hook-refuses-a-hypervisor-its-snapshot.md)
- [A hung drive kept its server from restarting](bug-hung-drive-keeps-its-server-from-restarting.md)
- [A hypervisor's huge name made `status` panic](bug-hypervisor-gives-a-huge-name.md)
- [A hypervisor kept its permits for ever](bug-hypervisor-keeps-old-permits.md)
- [A hypervisor could learn which projects exist](bug-hypervisor-learns-of-projects.md)
- [A hypervisor chose the rebuilt map's revision](bug-hypervisor-poisons-rebuild.md)
- [A hypervisor read snapshots that it was never granted](bug-hypervisor-reads-snapshots.md)
- [A migration's source chose the destination's disk and its QEMU options](bug-hypervisor-redirects-a-migration.md)
- [One hypervisor stalled every guest, or exhausted a server's memory](bug-hypervisor-stalls-or-exhausts-servers.md)
- [A hypervisor without volumes kept other gateways from starting](bug-hypervisor-starves-managers.md)
- [An idle drive that hung only on writes passed for a sound one](bug-idle-drive-hangs-on-writes.md)
- [A tenant that wrote nothing lost its trash](bug-idle-tenant-loses-its-trash.md)
- [Imports and backups that looked right](bug-images-that-look-whole.md)
- [A failed import deleted the next volume of its name](bug-import-deletes-another-volume.md)
- [A streamed import resumed the wrong volumes](bug-import-resumes-the-wrong-volume.md)
- [A schedule built on rot for ever](bug-increments-build-on-rot.md)
- [An intact copy was overwritten by two old images](bug-intact-copy-is-overwritten-by-two-images.md)
- [A destination waits if its arguments were printed just before the volume left its host](bug-invitation-at-the-owner.md)
- [A joint snapshot succeeded without its partner](bug-joint-snapshot-succeeds-without-its-partner.md)
- [The guide lost the remedy for a retype that was killed](bug-killed-retype-keeps-the-source.md)
- [The last two racks of a staggered cut need an operator](bug-last-two-racks-need-an-operator.md)
- [The last saved write rots on two copies, and the third is late](bug-last-write-rots-on-two.md)
- [A last write that rots on every drive reads as older data](bug-last-write-rotten-everywhere.md)
- [A late delete erased later writes](bug-late-delete-erases-later-writes.md)
- [A drive that appeared after its server had started was never opened](bug-late-drive-is-never-opened.md)
- [A drive was given up although nobody had replaced it](bug-late-drive-passes-for-replaced.md)
- [A late forced detach undid an attach that had found nothing to change](bug-late-forced-detach-undoes-an-attach.md)
- [A late forced detach took the next guest's disk](bug-late-forced-detach.md)
- [A late message passed for an endorsement, or for a sign of life](bug-late-message-passes-for-an-endorsement.md)
- [A late purge erased later writes to a volume that had stayed attached](bug-late-purge-of-an-attached-volume.md)
- [A program that redialled late entered the next volume of its name](bug-late-redial-enters-the-next-volume.md)
- [A late rollback undid a later one](bug-late-rollback-undoes-a-later-one.md)
- [A copy that was catching up lost the saved block beneath an unsaved write](bug-late-survivor-loses-saved-blocks.md)
- [An old image blocked its own succession](bug-late-survivor-old-image-blocks-succession.md)
- [A read took a repair's "absent" for zeros](bug-late-survivor-reads-zeros.md)
- [Two maps could share a version](bug-late-transaction-repeats-a-version.md)
- [A lengthened drive did not open on a full file system](bug-lengthened-drive-does-not-open.md)
- [A drive that was let go while dark erased the last good copy of a block](bug-let-go-drive-erases-the-last-copy.md)
- [Under libvirt, a guest got errors on the host that its volume had last left](bug-libvirt-start-on-last-host.md)
- [A visitor's reads ignored the volume's limit, and the owner's guest paid](bug-limit-at-visitor.md)
- [A limping server that led all its busy groups was not found](bug-limping-leader-is-timed-by-nobody.md)
- [Slow drives left a group without a witness](bug-limping-witnesses.md)
- [`local remove` blamed a server when etcd was slow](bug-local-remove-blames-a-silent-etcd.md)
- [A long vhost-user request stopped its queue for ever](bug-long-request-stops-its-queue.md)
- [A loss was advised as an earlier witness returned](bug-loss-advised-as-an-earlier-witness-returns.md)
- [A lost and a rotten last write overrule the late third](bug-lost-and-rotten-last-write.md)
- [One bad block silently erased a volume's record](bug-lost-catalog-block-is-overwritten.md)
- [A gateway's restart during a migration undid a guest's reads](bug-lost-dirty-log.md)
- [The loss of one volume's retained writes was not noticed](bug-lost-retained-file-is-not-noticed.md)
- [A guest was not told that its unflushed writes were gone](bug-lost-shared-memory-is-not-noticed.md)
- [Of two changes at once, both succeeded and one had no effect](bug-lost-updates.md)
- [A manager beyond a split shows volumes as they were](bug-manager-beyond-a-split-shows-old-volumes.md)
- [A manager noticed etcd's return 25 s late, and then named no waiting guest](bug-manager-is-slow-to-notice-etcd.md)
- [A manager that had missed a revocation obeyed that credential](bug-manager-misses-a-revocation.md)
- [A manager overlooked a revocation after a rebuild of the map](bug-manager-overlooks-a-revocation.md)
- [`map confirm` was forgotten, and confirmations named nothing](bug-map-confirm-is-forgotten.md)
- [`map confirm` took one manager's word, and gave up more than was meant](bug-map-confirm.md)
- [A server took a namesake's mark, or a ruined one, for its own](bug-mark-is-not-proved-ones-own.md)
- [A marker replaced a block that only its copy's head vouched for](bug-marker-replaces-a-block-that-a-head-vouches-for.md)
- [Without a witness, a merge did not wait for the absent copy](bug-merge-forfeits-the-absent-copy.md)
- [A merge or a flattening turned a read error into lost data](bug-merge-makes-read-errors-final.md)
- [A merge made a block lost for good while a drive that had been let go still had it](bug-merge-moves-a-marker-too-soon.md)
- [A merge goes on waiting for a block that has been rewritten](bug-merge-waits-for-a-rewritten-block.md)
- [Merges on a full drive stopped half way](bug-merges-stop-half-way.md)
- [A migrated guest read another snapshot of the same name](bug-migrated-guest-reads-a-namesake-snapshot.md)
- [A guest that got EIO was let in again by a live migration](bug-migration-lifts-a-bar.md)
- [A history that a rebuild had missed was erased unnoticed](bug-missed-history-is-overtaken.md)
- [A mistyped serial was reported as revoked](bug-mistyped-serial-is-reported-revoked.md)
- [A move's source was erased unverified](bug-move-erases-its-source-unverified.md)
- [A disk that moved in from another back end got another serial](bug-moved-disk-gets-another-serial.md)
- [Moving the retained writes on leaving release 1 failed every guest](bug-moved-retain-dir-fails-every-guest.md)
- [Writes were saved in one rack after servers had moved](bug-moved-servers-save-writes-in-one-rack.md)
- [A repeated request made a second clone](bug-moved-source-is-cloned-twice.md)
- [A whole copy was erased as an unfinished one](bug-moving-copy-is-erased-as-unfinished.md)
- [A name was taken for another than the one that was meant](bug-names-pass-for-others.md)
- [One new backup locked release 2 out](bug-new-backups-lock-release-2-out.md)
- [A manager refused its new credential once the old authority was revoked](bug-new-credential-is-ignored.md)
- [New servers stayed empty in a cluster that was called balanced](bug-new-servers-stay-empty.md)
- [Drives with no free row could take no delete](bug-no-row-for-posted-deletes.md)
- [Release 2's backups still passed to a later project](bug-old-backups-pass-to-a-later-project.md)
- [A deleted volume's client entered the next volume of that name](bug-old-client-enters-new-volume.md)
- [A receipt that was four epochs old proved nothing](bug-old-receipt-proves-nothing.md)
- [A gateway came back after a twin, and replayed old writes](bug-old-retained-writes-land-on-saved-data.md)
- [A guest that was saved with release 2's settings could take a namesake](bug-old-settings-take-an-offer.md)
- [A deleted snapshot's URI read the next snapshot of that name](bug-old-uri-reads-another-snapshot.md)
- [One guest could take gibibytes of its gateway's memory](bug-one-guest-exhausts-gateway-memory.md)
- [One server had to supply too much of another's rebuild](bug-one-server-supplies-too-much.md)
- [One wrong read ended the journal](bug-one-wrong-read-ends-the-journal.md)
- [A drive that was still opening passed for absent](bug-opening-drive-passes-for-absent.md)
- [Guesses about a drive that has not yet spoken](bug-opening-drives-hold-up-strangers.md)
- [Any OpenStack detach turned to force after five seconds](bug-openstack-detach-turns-to-force.md)
- [A reload or a pause reversed overlapping writes on two vhost-user queues](bug-order-across-queues.md)
- [Other formats' signatures were left, and overlooked](bug-other-formats-signatures.md)
- [Another project's purges held off the purge for room](bug-others-purges-hold-off-the-purge-for-room.md)
- [Overlapping rotations revoked the new credential](bug-overlapping-rotations-revoke-the-new-credential.md)
- [Overlays and loop devices hid their sectors](bug-overlays-and-loops-hide-their-sectors.md)
- [An overruled drive was forgotten, and erased its newer copy](bug-overruled-drive-is-forgotten.md)
- [A drive that returned after an operator's decision was overwritten in silence](bug-overruled-drive-is-overwritten.md)
- [A failover waited 250 ms for a standby that had just been named](bug-overtaken-routes-stall-a-failover.md)
- [An overwrite could not pass a lost block](bug-overwrite-stops-at-a-lost-block.md)
- [Overwrites that outrun a merge are refused, and a fix that was undone](bug-overwrites-outrun-a-merge.md)
- [The package's check failed now and then](bug-package-check-shares-a-control-group.md)
- [A piped VHD, VHDX, VDI or QED file passed for a raw disk](bug-packed-image-in-a-pipe.md)
- [A tenant could hide its change from the audit log](bug-padded-request-hides-from-the-audit.md)
- [Read errors at a start made whole drives outdated](bug-passing-read-errors-outdate-drives.md)
- [Read errors that passed reached the guest](bug-passing-read-errors-reach-the-guest.md)
- [Read errors that passed took drives offline](bug-passing-read-errors-take-drives-offline.md)
- [A guest that was saved while paused, after its gateway's restart, could not be loaded](bug-paused-guest-cannot-be-loaded.md)
- [A guest that grew while paused, and then migrated, never saw its new size](bug-paused-guest-misses-growth.md)
- [A backup through a pipe deleted an operator's snapshot](bug-piped-backup-deletes-a-users-snapshot.md)
- [A plain drain gave blocks up](bug-plain-drain-gives-blocks-up.md)
- [A project's refused reads were not audited](bug-projects-refusals-are-not-audited.md)
- [A displaced drive's proposal could still be accepted](bug-proposal-outlives-its-start.md)
- [A volume was overwritten after `volume protect`](bug-protection-does-not-stop-an-overwrite.md)
- [A prune that was shown an empty store deleted every backup](bug-prune-believes-an-empty-listing.md)
- [A prune kept a damaged backup, and removed a sound one](bug-prune-keeps-a-damaged-backup.md)
- [`pull-test check` stopped at a garbled receipt](bug-pull-test-stops-at-a-garbled-receipt.md)
- [A purge for room took more than it needed](bug-purge-for-room-overshoots-on-old-data.md)
- [A purged parent outlasted its last clone](bug-purged-parent-outlasts-its-last-clone.md)
- [A qcow2 file that had lost a table was imported](bug-qcow2-with-a-lost-table.md)
- [Questions about late answers kept a network full](bug-questions-keep-a-network-full.md)
- [A quota starved a project's schedules](bug-quota-starves-the-schedules.md)
- [A drive whose read errors pass is erased with the last copy](bug-read-errors-pass-too-late.md)
- [A read-only credential could wipe the audit log](bug-read-only-credential-wipes-audit-log.md)
- [Over vhost-user, a read overtook a write that waited for space](bug-read-overtakes-a-write-that-waits.md)
- [A shard with many drive records could not change its address](bug-readdress-exceeds-etcd.md)
- [After growth, a rebuild of the map served old data](bug-rebuild-after-growth-serves-old-data.md)
- [A rebuild of the map believed an old image beside its witness](bug-rebuild-believes-an-old-image-beside-a-witness.md)
- [A dead drive emptied the trash of a half-empty cluster](bug-rebuild-empties-the-trash.md)
- [A rebuild could put a part of the map to use](bug-rebuild-finishes-a-part.md)
- [A rebuild was called needless before a running drive had reported](bug-rebuild-is-called-needless-too-soon.md)
- [A rebuild was called needless although drives had returned with newer records](bug-rebuild-is-called-needless.md)
- [Status promised a rebuild that no drive could take](bug-rebuild-is-promised-beside-copies-left-alone.md)
- [A rebuilt map had part of a joint snapshot](bug-rebuild-keeps-half-a-joint-snapshot.md)
- [Managers refused every map that they rebuilt](bug-rebuild-never-ends.md)
- [A rebuild of the map was refused after a group had moved](bug-rebuild-refused-after-a-group-moved.md)
- [A rebuild trusted a record that had never served](bug-rebuild-trusts-a-drop-that-never-served.md)
- [A rebuild undid commands that succeeded meanwhile under another etcd](bug-rebuild-undoes-the-other-etcds-commands.md)
- [Deleting snapshots made no room for a rebuild](bug-rebuild-waits-for-merges.md)
- [Rebuilds were given more room than a drive had](bug-rebuilds-are-given-the-same-room.md)
- [Volumes vanished in a rebuild of the map after an accepted loss](bug-records-are-not-saved-again-after-a-loss.md)
- [A survivor's recruit was never counted](bug-recruit-waits-for-the-dead.md)
- [A client that redialled repeated its write over another's](bug-redial-repeats-a-write.md)
- [A refused extension raised the volume's limits](bug-refused-extension-raises-the-limits.md)
- [A group's snapshot that Holdfast refused stayed `creating`](bug-refused-group-snapshot-never-ends.md)
- [An overwrite that wrote nothing kept the volume](bug-refused-pipe-holds-the-volume.md)
- [A snapshot held half of a write whose pieces had all been refused](bug-refused-resend-leaves-its-half.md)
- [A refused rollback had already deposed the guest](bug-refused-rollback-deposes-the-guest.md)
- [A reload missed a swapped drive that had no name](bug-reload-misses-a-swapped-nameless-drive.md)
- [A reloaded gateway forgot its receipts](bug-reloaded-gateway-forgets-its-receipts.md)
- [A place that looked remote became a local folder](bug-remote-place-becomes-a-local-folder.md)
- [A removal left another drain with nowhere to go](bug-removal-strands-a-drain.md)
- [A drain and a removal by slot retired the new drive](bug-remove-by-slot-takes-the-new-drive.md)
- [Removals, moves and merges each had their own idea of which drives hold blocks](bug-remove-erases-a-former-witness.md)
- [A retired rack counted as dark for ever](bug-removed-rack-counts-as-dark.md)
- [A removed server was switched off with its vote](bug-removed-server-keeps-its-vote.md)
- [A repeated restore was told to choose another name](bug-repeat-meets-its-killed-try.md)
- [A repeated backup turned a lost block into zeros](bug-repeated-backup-zeroes-a-lost-block.md)
- [A flush succeeded on the word that had answered the last one](bug-repeated-flush-reuses-word.md)
- [A repeated forced attach deposed the guest that it had kept](bug-repeated-forced-attach-deposes-its-own-guest.md)
- [A read of a lost block was never answered](bug-repeated-read-repairs-for-ever.md)
- [A repeated transaction landed in two etcds](bug-repeated-transaction-lands-in-two-etcds.md)
- [A replaced drive regained its vote](bug-replaced-drive-regains-its-vote.md)
- [A resend that had no room held back its volume's trims](bug-resend-holds-back-trims.md)
- [A read that was sent again saw a later write](bug-resent-read-sees-a-later-write.md)
- [A resize during a migration left the guest with its old size](bug-resize-during-a-migration.md)
- [A resize passed a project's first quota](bug-resize-passes-a-first-quota.md)
- [A snapshot held half of a write that could not be staged, or had lost its pin](bug-restart-forgets-a-write-that-waits-for-space.md)
- [A restore resumed over lost blocks](bug-restore-resumes-over-a-loss.md)
- [A restored etcd lost a volume, or undid a command](bug-restored-etcd-loses-a-volume.md)
- [A restored guest deposed a later guest of its volume](bug-restored-guest-deposes-a-later-one.md)
- [A restored guest took another guest's disk](bug-restored-guest-takes-a-namesake.md)
- [A repeated restore deleted its own or a running one's volume](bug-restores-delete-each-other.md)
- [A resumed backup had a hole, and verified](bug-resumed-backup-has-a-hole.md)
- [Retired originals made the current drives old images](bug-retired-originals-disqualify-the-moved-drives.md)
- [Cinder's clean-up after a failed create purged the next try's volume](bug-retried-create-is-purged.md)
- [The last good copy of a block was erased](bug-returning-copies-erased-despite-lost-block.md)
- [A returning drive did not notice an image that was under a second old](bug-returning-drive-misses-a-young-image.md)
- [A record that returned lost to the rebuilt one](bug-returning-record-loses-to-the-rebuilt-one.md)
- [A retype cut off what a late extension had added](bug-retype-cuts-off-a-late-extension.md)
- [A retype purged the snapshots that an operator had taken](bug-retype-purges-snapshots.md)
- [Revoking a name without the authority left its other credentials valid](bug-revoke-by-name-leaves-one.md)
- [A stolen authority kept its connections and tokens](bug-revoked-authority-keeps-its-connections.md)
- [A revoked server's file could forge tokens for ever](bug-revoked-server-forges-tokens.md)
- [A lost block was still called lost once it had been rewritten](bug-rewritten-block-stays-lost.md)
- [A routine rotation hung a guest that uses NBD over TCP](bug-rotation-hangs-a-tcp-guest.md)
- [A rotation renewed a name that had been revoked](bug-rotation-renews-a-revoked-name.md)
- [A rotation revoked the new credential](bug-rotation-revokes-the-new-credential.md)
- [Settings for S3 that ended in a CR gave an error that named none](bug-s3-settings-with-a-cr.md)
- [A schedule went on building on a chain that lacked a file](bug-schedule-builds-on-a-broken-chain.md)
- [A schedule deleted a snapshot that Cinder had taken over](bug-schedule-deletes-a-cinder-snapshot.md)
- [A schedule pruned another volume's backups](bug-schedule-prunes-another-volumes-backups.md)
- [Schedules replaced good copies with a half-overwritten volume](bug-schedules-copy-a-mixture.md)
- [A scrub did not say what it had not compared, and a restart forgot what it had found](bug-scrub-is-silent-about-what-it-skipped.md)
- [A scrub passed pages and superblocks that it had not read](bug-scrub-leaves-damaged-pages.md)
- [A scrub passed copies that held different writes](bug-scrub-passes-copies-that-differ.md)
- [A scrub that met a hand-over compared nothing, and succeeded](bug-scrub-skips-a-hand-over.md)
- [A damaged seal's doubt was given up too easily](bug-sealed-doubts-are-given-up.md)
- [Seals doubled the wait for a hung drive](bug-seals-double-the-wait-for-a-hung-drive.md)
- [A second guest shared the disk, over TCP or beside a container](bug-second-guest-over-tcp.md)
- [A second retype left a copy of the volume behind](bug-second-migration-leaves-the-data-behind.md)
- [A second start took an old cut for damage](bug-second-start-takes-a-cut-for-damage.md)
- [After a reload, a second guest over TCP passed for an idle first one](bug-second-tcp-guest-after-a-reload.md)
- [Secrets were written in place](bug-secrets-are-written-in-place.md)
- [A device with large sectors was taken](bug-sectors-larger-than-a-block.md)
- [Serial numbers followed the names of the trash and of imports](bug-serials-follow-temporary-names.md)
- [A device's shared memory passed for a running guest](bug-shared-memory-passes-for-a-running-guest.md)
- [One guest's trims used up a full drive's reserve](bug-small-trims-use-up-the-reserve.md)
- [A deposed QEMU aborted when it redialled into a smaller volume](bug-smaller-namesake-aborts-qemu.md)
- [A smaller replacement drive left groups on two copies](bug-smaller-replacement-drive.md)
- [Deleting a spare record erased a snapshot that Cinder had taken over twice](bug-snapshot-adopted-twice-is-erased.md)
- [A snapshot held half a write](bug-snapshot-holds-half-a-write.md)
- [A snapshot held writes beyond its end](bug-snapshot-holds-writes-beyond-its-end.md)
- [Some waits were not named by status](bug-some-waits-go-unnamed.md)
- [A hostile source took back a volume that had not been written, and a restart renewed an invitation](bug-source-takes-an-unwritten-volume-back.md)
- [A sparse copy was begun and given up for ever](bug-sparse-copy-is-begun-for-ever.md)
- [A group that was moving a copy named no witness](bug-staggered-cut-in-a-move.md)
- [Two dead drives lost a group, although running drives held every saved write](bug-staggered-cut-two-dead-drives-lose-group.md)
- [A guest's stale memory was judged for each disk alone](bug-stale-guest-has-several-disks.md)
- [A guest that arrived without its last pages ran on](bug-stale-guest-runs-on.md)
- [A manager that was off lets gone-back drives serve older data](bug-stale-manager-lets-gone-back-drives-serve.md)
- [Deleting a stale record took the disk from a running guest](bug-stale-record-detaches-a-guest.md)
- [A stale source wrote, because it had been started after its destination](bug-stale-source-outranks-its-destination.md)
- [A migration's stale source took the volume back](bug-stale-source-takes-the-volume-back.md)
- [One stalled group stopped a drive's other rebuilds, and its scrub](bug-stalled-group-stops-other-rebuilds.md)
- [Stalls and limps that outlasted their budgets](bug-stalls-outlast-their-budgets.md)
- [Status advised a loss while an old copy and a witness still had everything](bug-status-advises-a-loss-before-hearing-every-drive.md)
- [Status called a good block lost](bug-status-calls-a-good-block-lost.md)
- [`status` called running servers dark](bug-status-calls-running-originals-dark.md)
- [Status said to overwrite good data when a snapshot had lost a block](bug-status-confuses-layers.md)
- [Status was silent about waits, and about two servers under one name](bug-status-is-silent-about-waits.md)
- [Status said to overwrite a block whose read errors had passed](bug-status-keeps-a-passed-read-error.md)
- [`status` advised trusting a survivor that a witness proved old](bug-status-offers-a-survivor-that-is-old.md)
- [`status` did not name the clones that read a lost block](bug-status-omits-the-clones-of-a-lost-block.md)
- [Status said to overwrite a block that a drive still held](bug-status-says-to-overwrite-before-asking.md)
- [`/dev/stdin` was another file to qemu-img](bug-stdin-is-another-file.md)
- [A stopped QEMU's old write landed on a flushed one](bug-stopped-qemu-writes.md)
- [A stopped source deposed its migrated guest](bug-stopped-source-keeps-the-volume.md)
- [A store could splice an encrypted backup](bug-store-splices-an-encrypted-backup.md)
- [Strangers grew a gateway by a gigabyte](bug-strangers-swell-a-gateway.md)
- [A stuck clone blocked the forced detach of its parent](bug-stuck-clone-blocks-forced-detach.md)
- [A successor waited for ever for the blocks of a deleted volume](bug-successor-asks-for-a-deleted-volume.md)
- [A survivor dies just as a second copy is counted](bug-survivor-dies-as-a-copy-is-counted.md)
- [The survivor of two drives waited for an operator](bug-survivor-of-two-is-held.md)
- [A survivor waited for every manager](bug-survivor-waits-for-every-manager.md)
- [A survivor's rotten tail destroyed the saved blocks beneath](bug-survivors-rotten-tail.md)
- [A QEMU that had been taken over could stall its lane](bug-taken-over-qemu-stalls-its-lane.md)
- [After a tool had looked at a volume over TCP, it could be deleted under its guest](bug-tcp-guest-passes-for-gone.md)
- [A reader over TCP gave a running local writer errors](bug-tcp-reader-fails-a-local-writer.md)
- [The guide's restore of one project took another's volume](bug-tenant-restore-takes-anothers-volume.md)
- [One tenant could fill a list, or take a name, that another needed](bug-tenants-share-lists-and-names.md)
- [Whoever had stolen the authority's key could put off its revocation](bug-thief-delays-revocation.md)
- [Commits stayed slow behind a thin link that had been found](bug-thin-link-is-waited-for.md)
- [A ticket overtook the end of an upgrade](bug-ticket-overtakes-the-upgrade.md)
- [An attach succeeded after Nova had given up, and kept the volume](bug-timed-out-attach-keeps-the-volume.md)
- [A tiny scrub period hung the server](bug-tiny-scrub-period-hangs-the-server.md)
- [One token made two volumes](bug-token-creates-a-second-volume.md)
- [An empty clone shielded the oldest trash, and newer trash went](bug-trashed-clone-shields-the-oldest-trash.md)
- [Trimming a whole volume could leave its drives full for good](bug-trim-on-full-drives.md)
- [A volume that once had a snapshot never gave its space back](bug-trim-refused-on-full-drive.md)
- [`trust-survivor` passed a group over, and a left-alone drive was given a role](bug-trust-survivor-passes-over-a-group.md)
- [`trust-survivor` took back saved writes](bug-trust-takes-back-saved-writes.md)
- [A drive was trusted and overruled by one command](bug-trusted-drive-is-overruled.md)
- [A twin server's first report passed for a replacement](bug-twin-server-passes-for-a-replacement.md)
- [Two disks got one serial number](bug-two-disks-get-one-serial.md)
- [Two managers added at once make a second majority](bug-two-majorities-of-managers.md)
- [Two dead servers of six stopped all writes](bug-two-of-six-servers-stop-all-writes.md)
- [Two paths to one device were served as two drives](bug-two-paths-to-one-drive.md)
- [Two drives that had gone back overruled the third](bug-two-rolled-back-drives-overrule-the-late-third.md)
- [Two servers that were given one device both wrote to it](bug-two-servers-share-a-device.md)
- [An unaligned trim failed on full drives](bug-unaligned-trim-on-full-drives.md)
- [An unaligned trim purged the trash](bug-unaligned-trim-purges-the-trash.md)
- [Cinder could not take over a volume that was back from the trash](bug-undeleted-volume-cannot-be-managed.md)
- [An undone upgrade left old receipts for the next](bug-undone-reload-leaves-old-receipts.md)
- [Whole volumes were locked as unfinished during an upgrade](bug-unfinished-among-mixed-builds.md)
- [An unfinished volume could be renamed, and protection had gaps](bug-unfinished-volume-is-renamed.md)
- [Three bugs that the mark of unfinished volumes brought](bug-unfinished-volumes-beside-release-2.md)
- [A guest that wrote unknown to the managers overtook nobody](bug-unheard-writer-overtakes-nobody.md)
- [A deposed client that had left no note waited](bug-unknown-deposed-client-waits.md)
- [A folder that was not mounted looked like a new place](bug-unmounted-folder-looks-new.md)
- [A delete that had failed took another volume with it](bug-unnoted-delete-takes-another-volume.md)
- [An unreadable catalog was passed over](bug-unreadable-catalog-gives-an-older-backup.md)
- [A command that a rebuild could undo did not say so](bug-unsaved-command-does-not-say-so.md)
- [A guest that the gateway could not see went on after a rollback](bug-unseen-guest-survives-a-rollback.md)
- [A destination that never ran overwrote a flushed write](bug-unstarted-destination-writes.md)
- [The upgrade forgot a guest that release 1 had barred](bug-upgrade-forgets-a-barred-guest.md)
- [Our vhost-user client could not open QEMU's storage daemon](bug-vhost-client-demands-an-in-flight-region.md)
- [A gateway's restart reversed a vhost-user guest's overlapping writes](bug-vhost-restart-reorders-writes.md)
- [A visitor stayed for as long as it liked](bug-visitor-stays-until-dismissed.md)
- [Space that was added after an accepted loss read as errors](bug-volume-grows-after-an-accepted-loss.md)
- [A volume stayed behind its guest, if the source ended while its gateway was down](bug-volume-stays-behind-its-guest.md)
- [A guest that had once arrived at an early destination got EIO after its next migration](bug-waiting-destination-overtakes-the-next.md)
- [Writes that waited for room stopped every read](bug-waiting-writes-stop-every-read.md)
- [A witness's catalog was taken for a damaged one](bug-witness-catalog-taken-for-erased.md)
- [A former witness erased itself unverified](bug-witness-erases-itself-unverified.md)
- [A witness that was named again forgot its earlier delta](bug-witness-forgets-its-earlier-delta.md)
- [A witness was let go before there was another](bug-witness-is-let-go-before-there-is-another.md)
- [A witness that had missed four epochs misjudged its last writes](bug-witness-misses-four-epochs.md)
- [A witness that had limped stayed on probation for ever](bug-witness-never-ends-its-probation.md)
- [A witness shared a copy's server, so one dead server needed an operator](bug-witness-on-a-copys-server.md)
- [A woken original overwrote the good copy](bug-woken-original-overwrites-the-good-copy.md)
- [Woken originals served older data](bug-woken-originals-serve-older-data.md)
- [A write overtook a refused one](bug-write-overtakes-a-refused-one.md)
- [A wrong clock pruned every old backup](bug-wrong-clock-prunes-every-old-backup.md)
- [A restarted manager's wrong date purged the trash](bug-wrong-date-purges-the-trash.md)
- [A process with the wrong checksum key was let in](bug-wrong-key.md)
- [Zeros in shared memory passed for emptiness, and a missing note for a new guest](bug-zeros-pass-for-an-empty-memory.md)
