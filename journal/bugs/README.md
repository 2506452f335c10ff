# The bugs

Each says how the bug showed, what caused it, how it was fixed and what that cost. [The known issues](../../docs/known-issues.md) list those that are open.
A name that begins `known_bug_` is that of a test while its bug was open. A reproduction or an original script is what first showed the bug, and is not kept here: the entry names the test that has replaced it.

- [A forced detach cancelled a change that had succeeded](a-forced-detach-cancels-a-finished-change.md)
- [A group went on in both parts of a split cluster](a-group-goes-on-in-both-parts-of-a-split.md)
- [A survivor beyond a split answers reads](a-survivor-beyond-a-split-answers-reads.md)
- [An interrupted purge took later writes and snapshots](abandoned-purge-takes-a-new-snapshot.md)
- [A deposed gateway wrote after an accepted loss](accept-loss-forgets-fences.md)
- [`accept-loss` did not name what was in the trash](accept-loss-omits-the-trash.md)
- [`adopt --newest` wrote beneath a running server](adopt-writes-under-a-running-server.md)
- [`status` advised a `trust-survivor` that shut out the only intact copy](advice-shuts-out-the-intact-copy.md)
- [The advice for a volume that Cinder calls busy did not work](advised-detach-is-refused.md)
- [With two racks left, merges waited for ever](advised-drain-is-refused.md)
- [A repair took an older block from another history](another-history-proves-a-block.md)
- [A volume that came while a gateway had no descriptors stayed unusable](attach-without-descriptors.md)
- [A returning copy grew before it freed](away-during-a-merge.md)
- [A backup deleted the last one's snapshot under its reader](backup-deletes-a-snapshot-under-its-reader.md)
- [A backup deleted snapshots whose names looked like its own](backup-deletes-a-users-snapshot.md)
- [A backup succeeded with parts beneath its mount point](backup-lands-beneath-its-mount.md)
- [A backup that met a lost block was resumed for ever](backup-of-a-lost-block-is-resumed-for-ever.md)
- [A backup panicked when its gateway was reloaded](backup-panics-when-its-gateway-restarts.md)
- [`backup run` found nothing due with a hypervisor's credential](backup-run-is-blind-on-a-hypervisor.md)
- [Backups passed to a later project of the name](backups-pass-to-a-later-project.md)
- [One bad edit would have crashed every manager](bad-edit-crashes-every-manager.md)
- [One bad sector made a drive limp](bad-sector-makes-a-drive-limp.md)
- [The balancer of a large cluster moved groups in circles](balancer-moves-in-circles.md)
- [A bare name over TCP entered the next volume of that name](bare-name-enters-the-next-volume.md)
- [`bench` overwrote a volume's data without `--force`](bench-overwrites-data-unforced.md)
- [A dirty bitmap changed its baseline](bitmap-changes-its-baseline.md)
- [Block status with many bitmaps made a gateway take gigabytes](bitmaps-swell-a-gateway.md)
- [The block beneath a cut-off write died with the other copies](block-beneath-a-cut-off-write.md)
- [The block beneath a witness's cut-off write died with the counted copies](block-beneath-a-witnesss-write.md)
- [Both counted copies were lost before their witness had its delta](both-copies-are-lost-before-the-delta.md)
- [Both sides of a live fork changed one volume](both-sides-of-a-live-fork-change-one-volume.md)
- [Both standbys hung before a cut, and one dead server then needed an operator](both-standbys-hang-before-a-cut.md)
- [A log that could not be written stopped the guests](broken-log-stops-the-guests.md)
- [A cancelled flattening dropped its copies on an old reading](cancel-drops-copies-on-an-old-reading.md)
- [Before `upgrade finish`, a cancelled flattening freed nothing](cancel-keeps-the-room-during-an-upgrade.md)
- [A delete went ahead after its cancel had succeeded](cancelled-delete-purges-anyway.md)
- [A cancelled flattening erased the last good copy](cancelled-flattening-erases-the-last-copy.md)
- [A flattening that was called off kept its room](cancelled-flattening-keeps-its-room.md)
- [A lost reply left a catalog without its copy](catalog-lacks-its-copy.md)
- [A catch-up skipped a saved block](catch-up-skips-a-saved-block.md)
- [An import missed a changing source](changing-source-is-imported.md)
- [`drive check` passed damage that it had mended in memory](check-passes-what-it-mends.md)
- [Cinder believed revoked managers and authorities](cinder-trusts-revoked-authorities.md)
- [Clients guessed whether a holder had saved its writes, or had clients](clients-guess-at-a-holders-end.md)
- [A wrong time of day stopped every guest](clock-ahead-stops-the-cluster.md)
- [A name that was copied with the disk passed for the medium's](cloned-servers-with-drive-files-are-believed.md)
- [Clones from before the upgrade outdated their originals](clones-from-before-the-upgrade-outdate-the-originals.md)
- [Closing a drive froze the figures of space](closed-drive-freezes-the-space-figures.md)
- [A command that "has done nothing" rolled back for good](command-that-did-nothing-purges.md)
- [Compaction made a wrong read last](compaction-copies-unchecked.md)
- [The comparison of a large, empty qcow2 file took half a minute](comparison-of-a-large-qcow2-is-slow.md)
- [A copy of a Btrfs passed for the original](copied-btrfs-drive-is-believed.md)
- [A copy through `--via` could not be repeated](copy-by-via-never-resumes.md)
- [A copy in maintenance never caught up beside a lone survivor](copy-in-maintenance-is-not-called-back.md)
- [A surplus copy was erased before anybody had seen that the others had rotted](copy-is-erased-before-the-rot-is-seen.md)
- [A restored etcd denied a volume that had been created](creation-is-answered-unnoted.md)
- [A power cut just as a merge moves a marker leaves its group waiting for an operator](cut-during-a-merge-stalls.md)
- [A guest whose connection the gateway had closed passed for one that had hung up](cut-off-guest-passes-for-gone.md)
- [A dead gateway's start undid its successor's](dead-gateways-start-outlives-successor.md)
- [A dead client's write landed on its successor's](dead-tcp-connection-overwrites-saved-data.md)
- [Each forced detach could add 256 MiB to a gateway](deaf-clients-outlive-their-allowance.md)
- [Cinder's delete erased an operator's snapshot whose name began `upload-`](delete-erases-an-operators-upload-snapshot.md)
- [Cinder purged a running guest's disk while its gateway restarted](delete-purges-under-a-running-guest.md)
- [A delete destroyed a snapshot that was taken while it waited](delete-takes-a-new-snapshot.md)
- [A snapshot's delete succeeded, and deleted nothing](deleted-snapshot-is-still-there.md)
- [After an accepted loss, a rebuild of the map brings a deleted volume back](deleted-volume-returns-after-a-loss.md)
- [A guest waited if its disk was taken while it had no connection](deposed-guest-finds-no-socket.md)
- [A deposed guest's writes reached the disk after the command had succeeded](deposed-guest-writes-after-a-forced-detach.md)
- [A destination that started during a handover was not held](destination-greeted-during-a-handover.md)
- [A guest could reach a destination that nothing could overtake](destination-is-not-announced.md)
- [A destination that starts before its source is refused](destination-starts-before-its-source.md)
- [A detach succeeded because somebody else had forced one](detach-overtaken-by-force.md)
- [Giving up a drive's newer writes erased the last good copy of an older block](discard-erases-the-last-copy.md)
- [A large discard passed over an object of markers](discard-passes-over-markers.md)
- [A copy whose writes an operator had given up could stall its group](discarded-copy-exposes-its-group.md)
- [A copy that was discarded is left alone again](discarded-copy-is-left-alone-again.md)
- [A destination that had been dismissed went on with a changed disk](dismissed-destination-goes-on.md)
- [A displaced TCP client repeated its write over a flushed one](displaced-tcp-client-writes-again.md)
- [Dissolving copysets and evening out data undid each other](dissolving-undoes-evening-out.md)
- [A domain beside a named holder got errors, and no reason](domain-beside-a-holder-is-not-told-why.md)
- [A doubt outlasts a replaced drive, and the simulator blamed the doubt](doubt-outlasts-a-replaced-drive.md)
- [Drains and maintenance misled](drain-and-maintenance-mislead.md)
- [A drive that went dark during its drain was given up](drain-gives-up-a-drive-that-goes-dark.md)
- [A drained drive was never a witness](drained-drive-is-no-witness.md)
- [A drive that hung while its group peered was waited for 450 ms](drive-hangs-while-its-group-peers.md)
- [A drive that was busy was never opened](drive-that-was-busy-is-never-opened.md)
- [A drive without free rows kept nothing beneath its unsaved writes](drive-without-free-rows.md)
- [A move left a group without a witness](drop-in-a-move-seeks-no-witness.md)
- [SIGHUP ended a gateway that was still starting](early-sighup-ends-a-gateway.md)
- [Another etcd could get round a rebuild's embargo](embargo-is-evaded.md)
- [Confirming an empty etcd also confirmed the copy that replaced it](empty-etcd-confirms-the-restored-one.md)
- [An emulated guest misses an interrupt](emulated-guest-misses-an-interrupt.md)
- [A survivor on full drives served without its delta, and took its group with it](epoch-serves-without-a-delta.md)
- [One erratic drive held up reads](erratic-drive-holds-up-reads.md)
- [A copy ignored its routes, and nothing said so](estranged-copy-goes-unnamed.md)
- [etcd elected nobody on a slow disk](etcd-elects-nobody-on-a-slow-disk.md)
- [A pause of etcd froze a cluster that was serving](etcd-pause-freezes-failover.md)
- [An evacuation gave a guest a half-overwritten volume](evacuation-frees-a-mixture.md)
- [A rebuild undid an evacuation that had given no warning](evacuation-is-undone-without-a-warning.md)
- [An evacuation missed an attach that waited to be saved](evacuation-misses-a-pending-attach.md)
- [An export took a snapshot from a guest](export-ends-a-guests-snapshot.md)
- [An export failed when its gateway was reloaded](export-fails-at-a-reload.md)
- [An export admitted a client, and undid a later attach](export-lets-go-between-its-steps.md)
- [An export succeeded with an empty image](export-loses-its-tables.md)
- [A volume's export failed when its gateway restarted, or was of release 2](export-of-a-volume-fails-at-a-restart.md)
- [An export copied a volume that a guest was writing](export-of-a-volume-in-use.md)
- [A copy ended the export that libvirt's hook had promised](export-takes-a-libvirt-guests-snapshot.md)
- [An export took a volume from its host](export-takes-a-volume.md)
- [An export undid an attach that overlapped its own](export-undoes-an-overlapping-attach.md)
- [An attach that Cinder saw fail landed later, and kept the volume](failed-attach-keeps-the-volume.md)
- [Failed backups used up the snapshots](failed-backups-pile-up-snapshots.md)
- [Drives that had failed came back and confirmed an old map](failed-drives-confirm-an-old-map.md)
- [Deleting a failed `cinder manage` purged the volume](failed-manage-purges-the-volume.md)
- [Failovers that fed themselves](failovers-feed-themselves.md)
- [A false route in a rebuild never settles](false-route-never-settles.md)
- [A job that was done was called cancelled](finished-job-is-called-cancelled.md)
- [The first groups took every review](first-groups-take-every-review.md)
- [A first `remove` gave up the last copy of a block, unasked](first-removal-gives-blocks-up.md)
- [Flapping links used up a gateway's stand-ins](flapping-links-use-up-the-stand-ins.md)
- [After an accepted loss, a clone whose flattening was once called off cannot be flattened](flatten-hangs-after-a-loss.md)
- [One lost block kept a flattening from ending, and nothing could call it off](flatten-never-ends.md)
- [A flatten that did not fit took all the room](flatten-takes-guests-room.md)
- [A flattened clone was detached after `volume uri`](flattened-clone-loses-its-uri.md)
- [A flattening took back an attachment that a hypervisor had been given](flattening-detaches-a-hypervisors-clone.md)
- [A flattening forfeited the absent copy](flattening-forfeits-the-absent-copy.md)
- [The host that flattened a clone could change that clone's snapshots](flattening-host-changes-snapshots.md)
- [The flattening of a deleted clone could not be cancelled](flattening-in-the-trash-cannot-be-cancelled.md)
- [The flush storm did not build up on a busy machine](flush-storm-never-builds-up.md)
- [A flush succeeded although its copies had gone](flush-succeeds-without-copies.md)
- [A forced attach on the holder's gateway fenced nobody](forced-attach-fences-nobody.md)
- [A forced attach spared a holder that force had once promoted](forced-attach-still-shares-the-disk.md)
- [Forced deletes and rollbacks failed early in an upgrade](forced-delete-fails-during-an-upgrade.md)
- [After a forced takeover the old guest hung](forced-takeover-hangs-the-guest.md)
- [A drive whose metadata had another format was read as empty](foreign-metadata-read-as-empty.md)
- [A format changed, and its version did not](format-changes-under-its-version.md)
- [`drive format --size` destroyed the file beside it](format-truncates-a-neighbour.md)
- [A former clone's host could go on reading the parent](former-clones-host-reads-on.md)
- [A founding that failed made every rebuild doubtful](founding-leaves-a-hole.md)
- [A new cluster shut out a gateway of release 2 that was already running](founding-shuts-out-a-running-old-gateway.md)
- [Status often named no full drive while guests were refused](full-drive-is-reported-by-chance.md)
- [A full drive kept nothing beneath its unsaved writes](full-drive-keeps-nothing.md)
- [The trash made no room during an upgrade](full-drive-spares-the-trash-during-an-upgrade.md)
- [Status did not say that a hypervisor's shared memory was full](full-shared-memory-is-not-reported.md)
- [A full folder could not be pruned](full-store-cannot-be-pruned.md)
- [A successor that was short of room gave up its own last writes](full-successor-drops-its-writes.md)
- [The rack with the fullest link passed for two limping servers](fullest-link-passes-for-a-limp.md)
- [A gateway without descriptors took a live guest for dead](gateway-out-of-descriptors-forgets-a-bar.md)
- [The gateway panicked when a flattening clone migrated](gateway-panics-migrating-a-flattening-clone.md)
- [A packaged gateway could read the keys of a manager or server beside it](gateway-reads-its-neighbours-keys.md)
- [A write that was given up left its half in a snapshot](given-up-write-leaves-its-half.md)
- [A group forgot that it had lost saved writes](group-forgets-that-it-is-behind.md)
- [A group went on with unsaved writes that nobody had read back](group-goes-on-with-an-unread-tail.md)
- [A grown drive lost its spare superblocks](grown-drive-loses-its-spare-superblocks.md)
- [A guest hung in a healthy cluster after a rebuild in doubt](guest-hangs-after-a-rebuild-in-doubt.md)
- [The test guest's shell ran only the end of a command](guest-shell-runs-half-a-command.md)
- [Guests that a gateway cannot tell apart, or cannot stop](guests-that-cannot-be-told-apart.md)
- [The guide to adding a manager revoked a running one](guide-revokes-a-running-manager.md)
- [Cinder called an empty volume bootable](half-an-image-passes-for-a-clone.md)
- [A killed gateway's write stopped reads on full drives](half-done-write-stops-reads.md)
- [Half of the servers needed an operator after a power cut](half-of-the-servers-need-an-operator.md)
- [A handshake waited behind unread replies](handshake-behind-unread-replies.md)
- [Hiccups passed for a limp, and a probation did not end](hiccups-pass-for-a-limp.md)
- [A gateway let go of a full network at a dip, and copies were dropped](hold-ends-at-a-dip.md)
- [The libvirt hook failed for a snapshot with a long name](hook-long-snapshot-name.md)
- [Removing the package kept libvirt from starting any guest](hook-outlives-its-package.md)
- [libvirt's hook refused a hypervisor its snapshot](hook-refuses-a-hypervisor-its-snapshot.md)
- [A hung drive kept its server from restarting](hung-drive-keeps-its-server-from-restarting.md)
- [A hypervisor's huge name made `status` panic](hypervisor-gives-a-huge-name.md)
- [A hypervisor kept its permits for ever](hypervisor-keeps-old-permits.md)
- [A hypervisor could learn which projects exist](hypervisor-learns-of-projects.md)
- [A hypervisor chose the rebuilt map's revision](hypervisor-poisons-rebuild.md)
- [A hypervisor read snapshots that it was never granted](hypervisor-reads-snapshots.md)
- [A migration's source chose the destination's disk and its QEMU options](hypervisor-redirects-a-migration.md)
- [One hypervisor stalled every guest, or exhausted a server's memory](hypervisor-stalls-or-exhausts-servers.md)
- [A hypervisor without volumes kept other gateways from starting](hypervisor-starves-managers.md)
- [An idle drive that hung only on writes passed for a sound one](idle-drive-hangs-on-writes.md)
- [A tenant that wrote nothing lost its trash](idle-tenant-loses-its-trash.md)
- [Imports and backups that looked right](images-that-look-whole.md)
- [A failed import deleted the next volume of its name](import-deletes-another-volume.md)
- [A streamed import resumed the wrong volumes](import-resumes-the-wrong-volume.md)
- [A schedule built on rot for ever](increments-build-on-rot.md)
- [An intact copy was overwritten by two old images](intact-copy-is-overwritten-by-two-images.md)
- [A destination waits if its arguments were printed just before the volume left its host](invitation-at-the-owner.md)
- [A joint snapshot succeeded without its partner](joint-snapshot-succeeds-without-its-partner.md)
- [The guide lost the remedy for a retype that was killed](killed-retype-keeps-the-source.md)
- [The last two racks of a staggered cut need an operator](last-two-racks-need-an-operator.md)
- [The last saved write rots on two copies, and the third is late](last-write-rots-on-two.md)
- [A last write that rots on every drive reads as older data](last-write-rotten-everywhere.md)
- [A late delete erased later writes](late-delete-erases-later-writes.md)
- [A drive that appeared after its server had started was never opened](late-drive-is-never-opened.md)
- [A drive was given up although nobody had replaced it](late-drive-passes-for-replaced.md)
- [A late forced detach undid an attach that had found nothing to change](late-forced-detach-undoes-an-attach.md)
- [A late forced detach took the next guest's disk](late-forced-detach.md)
- [A late message passed for an endorsement, or for a sign of life](late-message-passes-for-an-endorsement.md)
- [A late purge erased later writes to a volume that had stayed attached](late-purge-of-an-attached-volume.md)
- [A program that redialled late entered the next volume of its name](late-redial-enters-the-next-volume.md)
- [A late rollback undid a later one](late-rollback-undoes-a-later-one.md)
- [A copy that was catching up lost the saved block beneath an unsaved write](late-survivor-loses-saved-blocks.md)
- [An old image blocked its own succession](late-survivor-old-image-blocks-succession.md)
- [A read took a repair's "absent" for zeros](late-survivor-reads-zeros.md)
- [Two maps could share a version](late-transaction-repeats-a-version.md)
- [A lengthened drive did not open on a full file system](lengthened-drive-does-not-open.md)
- [A drive that was let go while dark erased the last good copy of a block](let-go-drive-erases-the-last-copy.md)
- [Under libvirt, a guest got errors on the host that its volume had last left](libvirt-start-on-last-host.md)
- [A visitor's reads ignored the volume's limit, and the owner's guest paid](limit-at-visitor.md)
- [A limping server that led all its busy groups was not found](limping-leader-is-timed-by-nobody.md)
- [Slow drives left a group without a witness](limping-witnesses.md)
- [`local remove` blamed a server when etcd was slow](local-remove-blames-a-silent-etcd.md)
- [A lone copy overwrote a returning original](lone-copy-overwrites-an-original.md)
- [A long vhost-user request stopped its queue for ever](long-request-stops-its-queue.md)
- [A loss was advised as an earlier witness returned](loss-advised-as-an-earlier-witness-returns.md)
- [A lost and a rotten last write overrule the late third](lost-and-rotten-last-write.md)
- [One bad block silently erased a volume's record](lost-catalog-block-is-overwritten.md)
- [A gateway's restart during a migration undid a guest's reads](lost-dirty-log.md)
- [The loss of one volume's retained writes was not noticed](lost-retained-file-is-not-noticed.md)
- [A guest was not told that its unflushed writes were gone](lost-shared-memory-is-not-noticed.md)
- [Of two changes at once, both succeeded and one had no effect](lost-updates.md)
- [A manager beyond a split shows volumes as they were](manager-beyond-a-split-shows-old-volumes.md)
- [A manager noticed etcd's return 25 s late, and then named no waiting guest](manager-is-slow-to-notice-etcd.md)
- [A manager that had missed a revocation obeyed that credential](manager-misses-a-revocation.md)
- [A manager overlooked a revocation after a rebuild of the map](manager-overlooks-a-revocation.md)
- [`map confirm` was forgotten, and confirmations named nothing](map-confirm-is-forgotten.md)
- [`map confirm` took one manager's word, and gave up more than was meant](map-confirm.md)
- [A server took a namesake's mark, or a ruined one, for its own](mark-is-not-proved-ones-own.md)
- [A marker replaced a block that only its copy's head vouched for](marker-replaces-a-block-that-a-head-vouches-for.md)
- [Without a witness, a merge did not wait for the absent copy](merge-forfeits-the-absent-copy.md)
- [A merge or a flattening turned a read error into lost data](merge-makes-read-errors-final.md)
- [A merge made a block lost for good while a drive that had been let go still had it](merge-moves-a-marker-too-soon.md)
- [A merge goes on waiting for a block that has been rewritten](merge-waits-for-a-rewritten-block.md)
- [Merges on a full drive stopped half way](merges-stop-half-way.md)
- [A migrated guest read another snapshot of the same name](migrated-guest-reads-a-namesake-snapshot.md)
- [A guest that got EIO was let in again by a live migration](migration-lifts-a-bar.md)
- [A history that a rebuild had missed was erased unnoticed](missed-history-is-overtaken.md)
- [A mistyped serial was reported as revoked](mistyped-serial-is-reported-revoked.md)
- [A move's source was erased unverified](move-erases-its-source-unverified.md)
- [A disk that moved in from another back end got another serial](moved-disk-gets-another-serial.md)
- [Moving the retained writes on leaving release 1 failed every guest](moved-retain-dir-fails-every-guest.md)
- [Writes were saved in one rack after servers had moved](moved-servers-save-writes-in-one-rack.md)
- [A repeated request made a second clone](moved-source-is-cloned-twice.md)
- [A whole copy was erased as an unfinished one](moving-copy-is-erased-as-unfinished.md)
- [A name was taken for another than the one that was meant](names-pass-for-others.md)
- [One new backup locked release 2 out](new-backups-lock-release-2-out.md)
- [A manager refused its new credential once the old authority was revoked](new-credential-is-ignored.md)
- [New servers stayed empty in a cluster that was called balanced](new-servers-stay-empty.md)
- [Drives with no free row could take no delete](no-row-for-posted-deletes.md)
- [Release 2's backups still passed to a later project](old-backups-pass-to-a-later-project.md)
- [A deleted volume's client entered the next volume of that name](old-client-enters-new-volume.md)
- [A receipt that was four epochs old proved nothing](old-receipt-proves-nothing.md)
- [A gateway came back after a twin, and replayed old writes](old-retained-writes-land-on-saved-data.md)
- [A guest that was saved with release 2's settings could take a namesake](old-settings-take-an-offer.md)
- [A deleted snapshot's URI read the next snapshot of that name](old-uri-reads-another-snapshot.md)
- [One guest could take gibibytes of its gateway's memory](one-guest-exhausts-gateway-memory.md)
- [One server had to supply too much of another's rebuild](one-server-supplies-too-much.md)
- [One wrong read ended the journal](one-wrong-read-ends-the-journal.md)
- [A drive that was still opening passed for absent](opening-drive-passes-for-absent.md)
- [Guesses about a drive that has not yet spoken](opening-drives-hold-up-strangers.md)
- [Any OpenStack detach turned to force after five seconds](openstack-detach-turns-to-force.md)
- [A reload or a pause reversed overlapping writes on two vhost-user queues](order-across-queues.md)
- [Other formats' signatures were left, and overlooked](other-formats-signatures.md)
- [Another project's purges held off the purge for room](others-purges-hold-off-the-purge-for-room.md)
- [Overlapping rotations revoked the new credential](overlapping-rotations-revoke-the-new-credential.md)
- [Overlays and loop devices hid their sectors](overlays-and-loops-hide-their-sectors.md)
- [An overruled drive was forgotten, and erased its newer copy](overruled-drive-is-forgotten.md)
- [A drive that returned after an operator's decision was overwritten in silence](overruled-drive-is-overwritten.md)
- [A failover waited 250 ms for a standby that had just been named](overtaken-routes-stall-a-failover.md)
- [An overwrite could not pass a lost block](overwrite-stops-at-a-lost-block.md)
- [Overwrites that outrun a merge are refused, and a fix that was undone](overwrites-outrun-a-merge.md)
- [The package's check failed now and then](package-check-shares-a-control-group.md)
- [A piped VHD, VHDX, VDI or QED file passed for a raw disk](packed-image-in-a-pipe.md)
- [A tenant could hide its change from the audit log](padded-request-hides-from-the-audit.md)
- [Read errors at a start made whole drives outdated](passing-read-errors-outdate-drives.md)
- [Read errors that passed reached the guest](passing-read-errors-reach-the-guest.md)
- [Read errors that passed took drives offline](passing-read-errors-take-drives-offline.md)
- [A guest that was saved while paused, after its gateway's restart, could not be loaded](paused-guest-cannot-be-loaded.md)
- [A guest that grew while paused, and then migrated, never saw its new size](paused-guest-misses-growth.md)
- [A backup through a pipe deleted an operator's snapshot](piped-backup-deletes-a-users-snapshot.md)
- [A plain drain gave blocks up](plain-drain-gives-blocks-up.md)
- [A project's refused reads were not audited](projects-refusals-are-not-audited.md)
- [A displaced drive's proposal could still be accepted](proposal-outlives-its-start.md)
- [A volume was overwritten after `volume protect`](protection-does-not-stop-an-overwrite.md)
- [A prune that was shown an empty store deleted every backup](prune-believes-an-empty-listing.md)
- [A prune kept a damaged backup, and removed a sound one](prune-keeps-a-damaged-backup.md)
- [`pull-test check` stopped at a garbled receipt](pull-test-stops-at-a-garbled-receipt.md)
- [A purge for room took more than it needed](purge-for-room-overshoots-on-old-data.md)
- [A purged parent outlasted its last clone](purged-parent-outlasts-its-last-clone.md)
- [A qcow2 file that had lost a table was imported](qcow2-with-a-lost-table.md)
- [Questions about late answers kept a network full](questions-keep-a-network-full.md)
- [A quota starved a project's schedules](quota-starves-the-schedules.md)
- [A drive whose read errors pass is erased with the last copy](read-errors-pass-too-late.md)
- [A read-only credential could wipe the audit log](read-only-credential-wipes-audit-log.md)
- [Over vhost-user, a read overtook a write that waited for space](read-overtakes-a-write-that-waits.md)
- [A shard with many drive records could not change its address](readdress-exceeds-etcd.md)
- [After growth, a rebuild of the map served old data](rebuild-after-growth-serves-old-data.md)
- [A rebuild of the map believed an old image beside its witness](rebuild-believes-an-old-image-beside-a-witness.md)
- [A dead drive emptied the trash of a half-empty cluster](rebuild-empties-the-trash.md)
- [A rebuild could put a part of the map to use](rebuild-finishes-a-part.md)
- [A rebuild was called needless before a running drive had reported](rebuild-is-called-needless-too-soon.md)
- [A rebuild was called needless although drives had returned with newer records](rebuild-is-called-needless.md)
- [Status promised a rebuild that no drive could take](rebuild-is-promised-beside-copies-left-alone.md)
- [A rebuilt map had part of a joint snapshot](rebuild-keeps-half-a-joint-snapshot.md)
- [Managers refused every map that they rebuilt](rebuild-never-ends.md)
- [A rebuild of the map was refused after a group had moved](rebuild-refused-after-a-group-moved.md)
- [A rebuild trusted a record that had never served](rebuild-trusts-a-drop-that-never-served.md)
- [A rebuild without the old pool undid a cancelled move](rebuild-undoes-a-cancelled-move.md)
- [A rebuild undid commands that succeeded meanwhile under another etcd](rebuild-undoes-the-other-etcds-commands.md)
- [Deleting snapshots made no room for a rebuild](rebuild-waits-for-merges.md)
- [Rebuilds were given more room than a drive had](rebuilds-are-given-the-same-room.md)
- [Volumes vanished in a rebuild of the map after an accepted loss](records-are-not-saved-again-after-a-loss.md)
- [A survivor's recruit was never counted](recruit-waits-for-the-dead.md)
- [A client that redialled repeated its write over another's](redial-repeats-a-write.md)
- [A refused extension raised the volume's limits](refused-extension-raises-the-limits.md)
- [A group's snapshot that Holdfast refused stayed `creating`](refused-group-snapshot-never-ends.md)
- [An overwrite that wrote nothing kept the volume](refused-pipe-holds-the-volume.md)
- [A snapshot held half of a write whose pieces had all been refused](refused-resend-leaves-its-half.md)
- [A refused rollback had already deposed the guest](refused-rollback-deposes-the-guest.md)
- [A reload missed a swapped drive that had no name](reload-misses-a-swapped-nameless-drive.md)
- [A reloaded gateway forgot its receipts](reloaded-gateway-forgets-its-receipts.md)
- [A place that looked remote became a local folder](remote-place-becomes-a-local-folder.md)
- [A removal left another drain with nowhere to go](removal-strands-a-drain.md)
- [A drain and a removal by slot retired the new drive](remove-by-slot-takes-the-new-drive.md)
- [Removals, moves and merges each had their own idea of which drives hold blocks](remove-erases-a-former-witness.md)
- [A retired rack counted as dark for ever](removed-rack-counts-as-dark.md)
- [A removed server was switched off with its vote](removed-server-keeps-its-vote.md)
- [A repeated restore was told to choose another name](repeat-meets-its-killed-try.md)
- [A repeated backup turned a lost block into zeros](repeated-backup-zeroes-a-lost-block.md)
- [A flush succeeded on the word that had answered the last one](repeated-flush-reuses-word.md)
- [A repeated forced attach deposed the guest that it had kept](repeated-forced-attach-deposes-its-own-guest.md)
- [A read of a lost block was never answered](repeated-read-repairs-for-ever.md)
- [A repeated transaction landed in two etcds](repeated-transaction-lands-in-two-etcds.md)
- [A replaced drive regained its vote](replaced-drive-regains-its-vote.md)
- [A resend that had no room held back its volume's trims](resend-holds-back-trims.md)
- [A read that was sent again saw a later write](resent-read-sees-a-later-write.md)
- [A resize during a migration left the guest with its old size](resize-during-a-migration.md)
- [A resize passed a project's first quota](resize-passes-a-first-quota.md)
- [A snapshot held half of a write that could not be staged, or had lost its pin](restart-forgets-a-write-that-waits-for-space.md)
- [A restore resumed over lost blocks](restore-resumes-over-a-loss.md)
- [A restored etcd lost a volume, or undid a command](restored-etcd-loses-a-volume.md)
- [A restored guest deposed a later guest of its volume](restored-guest-deposes-a-later-one.md)
- [A restored guest took another guest's disk](restored-guest-takes-a-namesake.md)
- [A repeated restore deleted its own or a running one's volume](restores-delete-each-other.md)
- [A resumed backup had a hole, and verified](resumed-backup-has-a-hole.md)
- [Retired originals made the current drives old images](retired-originals-disqualify-the-moved-drives.md)
- [Cinder's clean-up after a failed create purged the next try's volume](retried-create-is-purged.md)
- [The last good copy of a block was erased](returning-copies-erased-despite-lost-block.md)
- [A returning drive did not notice an image that was under a second old](returning-drive-misses-a-young-image.md)
- [A record that returned lost to the rebuilt one](returning-record-loses-to-the-rebuilt-one.md)
- [A retype cut off what a late extension had added](retype-cuts-off-a-late-extension.md)
- [A retype purged the snapshots that an operator had taken](retype-purges-snapshots.md)
- [Revoking a name without the authority left its other credentials valid](revoke-by-name-leaves-one.md)
- [A stolen authority kept its connections and tokens](revoked-authority-keeps-its-connections.md)
- [A revoked server's file could forge tokens for ever](revoked-server-forges-tokens.md)
- [A lost block was still called lost once it had been rewritten](rewritten-block-stays-lost.md)
- [A routine rotation hung a guest that uses NBD over TCP](rotation-hangs-a-tcp-guest.md)
- [A rotation renewed a name that had been revoked](rotation-renews-a-revoked-name.md)
- [A rotation revoked the new credential](rotation-revokes-the-new-credential.md)
- [Settings for S3 that ended in a CR gave an error that named none](s3-settings-with-a-cr.md)
- [A schedule went on building on a chain that lacked a file](schedule-builds-on-a-broken-chain.md)
- [A schedule deleted a snapshot that Cinder had taken over](schedule-deletes-a-cinder-snapshot.md)
- [A schedule pruned another volume's backups](schedule-prunes-another-volumes-backups.md)
- [Schedules replaced good copies with a half-overwritten volume](schedules-copy-a-mixture.md)
- [A scrub did not say what it had not compared, and a restart forgot what it had found](scrub-is-silent-about-what-it-skipped.md)
- [A scrub passed pages and superblocks that it had not read](scrub-leaves-damaged-pages.md)
- [A scrub passed copies that held different writes](scrub-passes-copies-that-differ.md)
- [A scrub that met a hand-over compared nothing, and succeeded](scrub-skips-a-hand-over.md)
- [A damaged seal's doubt was given up too easily](sealed-doubts-are-given-up.md)
- [Seals doubled the wait for a hung drive](seals-double-the-wait-for-a-hung-drive.md)
- [A second guest shared the disk, over TCP or beside a container](second-guest-over-tcp.md)
- [A second retype left a copy of the volume behind](second-migration-leaves-the-data-behind.md)
- [A second start took an old cut for damage](second-start-takes-a-cut-for-damage.md)
- [After a reload, a second guest over TCP passed for an idle first one](second-tcp-guest-after-a-reload.md)
- [Secrets were written in place](secrets-are-written-in-place.md)
- [A device with large sectors was taken](sectors-larger-than-a-block.md)
- [Serial numbers followed the names of the trash and of imports](serials-follow-temporary-names.md)
- [A device's shared memory passed for a running guest](shared-memory-passes-for-a-running-guest.md)
- [One guest's trims used up a full drive's reserve](small-trims-use-up-the-reserve.md)
- [A deposed QEMU aborted when it redialled into a smaller volume](smaller-namesake-aborts-qemu.md)
- [A smaller replacement drive left groups on two copies](smaller-replacement-drive.md)
- [Deleting a spare record erased a snapshot that Cinder had taken over twice](snapshot-adopted-twice-is-erased.md)
- [A snapshot held half a write](snapshot-holds-half-a-write.md)
- [A snapshot held writes beyond its end](snapshot-holds-writes-beyond-its-end.md)
- [Some waits were not named by status](some-waits-go-unnamed.md)
- [A hostile source took back a volume that had not been written, and a restart renewed an invitation](source-takes-an-unwritten-volume-back.md)
- [A sparse copy was begun and given up for ever](sparse-copy-is-begun-for-ever.md)
- [A group that was moving a copy named no witness](staggered-cut-in-a-move.md)
- [Two dead drives lost a group, although running drives held every saved write](staggered-cut-two-dead-drives-lose-group.md)
- [A guest's stale memory was judged for each disk alone](stale-guest-has-several-disks.md)
- [A guest that arrived without its last pages ran on](stale-guest-runs-on.md)
- [A manager that was off lets gone-back drives serve older data](stale-manager-lets-gone-back-drives-serve.md)
- [Deleting a stale record took the disk from a running guest](stale-record-detaches-a-guest.md)
- [A stale source wrote, because it had been started after its destination](stale-source-outranks-its-destination.md)
- [A migration's stale source took the volume back](stale-source-takes-the-volume-back.md)
- [One stalled group stopped a drive's other rebuilds, and its scrub](stalled-group-stops-other-rebuilds.md)
- [Stalls and limps that outlasted their budgets](stalls-outlast-their-budgets.md)
- [Status advised a loss while an old copy and a witness still had everything](status-advises-a-loss-before-hearing-every-drive.md)
- [Status called a good block lost](status-calls-a-good-block-lost.md)
- [`status` called running servers dark](status-calls-running-originals-dark.md)
- [Status said to overwrite good data when a snapshot had lost a block](status-confuses-layers.md)
- [Status was silent about waits, and about two servers under one name](status-is-silent-about-waits.md)
- [Status said to overwrite a block whose read errors had passed](status-keeps-a-passed-read-error.md)
- [`status` advised trusting a survivor that a witness proved old](status-offers-a-survivor-that-is-old.md)
- [`status` did not name the clones that read a lost block](status-omits-the-clones-of-a-lost-block.md)
- [Status said to overwrite a block that a drive still held](status-says-to-overwrite-before-asking.md)
- [`/dev/stdin` was another file to qemu-img](stdin-is-another-file.md)
- [A stopped QEMU's old write landed on a flushed one](stopped-qemu-writes.md)
- [A stopped source deposed its migrated guest](stopped-source-keeps-the-volume.md)
- [A store could splice an encrypted backup](store-splices-an-encrypted-backup.md)
- [Strangers grew a gateway by a gigabyte](strangers-swell-a-gateway.md)
- [A stuck clone blocked the forced detach of its parent](stuck-clone-blocks-forced-detach.md)
- [A successor waited for ever for the blocks of a deleted volume](successor-asks-for-a-deleted-volume.md)
- [A survivor dies just as a second copy is counted](survivor-dies-as-a-copy-is-counted.md)
- [The survivor of two drives waited for an operator](survivor-of-two-is-held.md)
- [A survivor waited for every manager](survivor-waits-for-every-manager.md)
- [A survivor's rotten tail destroyed the saved blocks beneath](survivors-rotten-tail.md)
- [A QEMU that had been taken over could stall its lane](taken-over-qemu-stalls-its-lane.md)
- [After a tool had looked at a volume over TCP, it could be deleted under its guest](tcp-guest-passes-for-gone.md)
- [A reader over TCP gave a running local writer errors](tcp-reader-fails-a-local-writer.md)
- [The guide's restore of one project took another's volume](tenant-restore-takes-anothers-volume.md)
- [One tenant could fill a list, or take a name, that another needed](tenants-share-lists-and-names.md)
- [Whoever had stolen the authority's key could put off its revocation](thief-delays-revocation.md)
- [Commits stayed slow behind a thin link that had been found](thin-link-is-waited-for.md)
- [A ticket overtook the end of an upgrade](ticket-overtakes-the-upgrade.md)
- [An attach succeeded after Nova had given up, and kept the volume](timed-out-attach-keeps-the-volume.md)
- [A tiny scrub period hung the server](tiny-scrub-period-hangs-the-server.md)
- [One token made two volumes](token-creates-a-second-volume.md)
- [An empty clone shielded the oldest trash, and newer trash went](trashed-clone-shields-the-oldest-trash.md)
- [Trimming a whole volume could leave its drives full for good](trim-on-full-drives.md)
- [A volume that once had a snapshot never gave its space back](trim-refused-on-full-drive.md)
- [`trust-survivor` passed a group over, and a left-alone drive was given a role](trust-survivor-passes-over-a-group.md)
- [`trust-survivor` took back saved writes](trust-takes-back-saved-writes.md)
- [A drive was trusted and overruled by one command](trusted-drive-is-overruled.md)
- [A twin server's first report passed for a replacement](twin-server-passes-for-a-replacement.md)
- [Two disks got one serial number](two-disks-get-one-serial.md)
- [Two managers added at once make a second majority](two-majorities-of-managers.md)
- [Two dead servers of six stopped all writes](two-of-six-servers-stop-all-writes.md)
- [Two paths to one device were served as two drives](two-paths-to-one-drive.md)
- [Two drives that had gone back overruled the third](two-rolled-back-drives-overrule-the-late-third.md)
- [Two servers that were given one device both wrote to it](two-servers-share-a-device.md)
- [An unaligned trim failed on full drives](unaligned-trim-on-full-drives.md)
- [An unaligned trim purged the trash](unaligned-trim-purges-the-trash.md)
- [Cinder could not take over a volume that was back from the trash](undeleted-volume-cannot-be-managed.md)
- [An undone upgrade left old receipts for the next](undone-reload-leaves-old-receipts.md)
- [Whole volumes were locked as unfinished during an upgrade](unfinished-among-mixed-builds.md)
- [An unfinished volume could be renamed, and protection had gaps](unfinished-volume-is-renamed.md)
- [Three bugs that the mark of unfinished volumes brought](unfinished-volumes-beside-release-2.md)
- [A guest that wrote unknown to the managers overtook nobody](unheard-writer-overtakes-nobody.md)
- [A deposed client that had left no note waited](unknown-deposed-client-waits.md)
- [A folder that was not mounted looked like a new place](unmounted-folder-looks-new.md)
- [A delete that had failed took another volume with it](unnoted-delete-takes-another-volume.md)
- [An unreadable catalog was passed over](unreadable-catalog-gives-an-older-backup.md)
- [A command that a rebuild could undo did not say so](unsaved-command-does-not-say-so.md)
- [A guest that the gateway could not see went on after a rollback](unseen-guest-survives-a-rollback.md)
- [A destination that never ran overwrote a flushed write](unstarted-destination-writes.md)
- [The upgrade forgot a guest that release 1 had barred](upgrade-forgets-a-barred-guest.md)
- [Our vhost-user client could not open QEMU's storage daemon](vhost-client-demands-an-in-flight-region.md)
- [A gateway's restart reversed a vhost-user guest's overlapping writes](vhost-restart-reorders-writes.md)
- [A visitor stayed for as long as it liked](visitor-stays-until-dismissed.md)
- [Space that was added after an accepted loss read as errors](volume-grows-after-an-accepted-loss.md)
- [A volume stayed behind its guest, if the source ended while its gateway was down](volume-stays-behind-its-guest.md)
- [A guest that had once arrived at an early destination got EIO after its next migration](waiting-destination-overtakes-the-next.md)
- [Writes that waited for room stopped every read](waiting-writes-stop-every-read.md)
- [A witness's catalog was taken for a damaged one](witness-catalog-taken-for-erased.md)
- [A former witness erased itself unverified](witness-erases-itself-unverified.md)
- [A witness that was named again forgot its earlier delta](witness-forgets-its-earlier-delta.md)
- [A witness was let go before there was another](witness-is-let-go-before-there-is-another.md)
- [A witness that had missed four epochs misjudged its last writes](witness-misses-four-epochs.md)
- [A witness that had limped stayed on probation for ever](witness-never-ends-its-probation.md)
- [A witness shared a copy's server, so one dead server needed an operator](witness-on-a-copys-server.md)
- [A woken original overwrote the good copy](woken-original-overwrites-the-good-copy.md)
- [Woken originals served older data](woken-originals-serve-older-data.md)
- [A group stalled for good beside an intact copy, and `status` advised giving the write up](write-before-the-last-is-not-repaired.md)
- [A write overtook a refused one](write-overtakes-a-refused-one.md)
- [A wrong clock pruned every old backup](wrong-clock-prunes-every-old-backup.md)
- [A restarted manager's wrong date purged the trash](wrong-date-purges-the-trash.md)
- [A process with the wrong checksum key was let in](wrong-key.md)
- [Zeros in shared memory passed for emptiness, and a missing note for a new guest](zeros-pass-for-an-empty-memory.md)
