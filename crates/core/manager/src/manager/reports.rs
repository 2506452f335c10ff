//! Compares each report with the map, and sends its author whatever it lacks.
//!
//! Invariant: every push can be lost, because the next report shows the gap. The work is in
//! proportion to the report and to what needs [attention](super::attention), never to the cluster.

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::{Endpoint, GroupRecord, LaneId, ShardId, Start};
use holdfast_wire::Message;
use holdfast_wire::control::{
    CopyReport, CopyState, DriveReport, DriveState, Headroom, Report, Stall, VolumeReport,
};

use super::attention::{self, Focus};
use super::doubts::Evidence;
use super::quotas::Topic;
use super::{Job, Manager, PendingOrders};
use crate::COPIES;
use crate::decide::{attachments, clones, erasure, layers};
use crate::door::{self, Vetted};

const PURGES_AT_ONCE: usize = 16;
const EARLIER_START: &str = "a copy of this drive has started while no manager could hear this one, \
    and has taken its place. This one may have newer data, so take it out and keep it";

impl Manager {
    /// An earlier start of a drive has no voice. It is told to enrol again, from which it learns that.
    pub(super) fn heeds(&mut self, shard: ShardId, drive: DriveId, start: Start) -> bool {
        let is_earlier = self.map.has_later_start(drive, start);
        if is_earlier && self.session.has_map() {
            self.orders.entry(shard).or_default().unknown_drives.insert(drive);
        }
        !is_earlier
    }

    /// For a report whose successor has already arrived. Its copies are checked with that one's, so the further a
    /// manager falls behind, the less each report costs it.
    pub fn handle_superseded_report(&mut self, now: Time, shard: ShardId, report: Report) {
        if !self.turns_away(Endpoint::Shard(shard)) {
            self.take_report(now, shard, report, true);
        }
    }

    pub(super) fn handle_report(&mut self, now: Time, shard: ShardId, report: Report) {
        self.take_report(now, shard, report, false);
    }

    fn take_report(&mut self, now: Time, shard: ShardId, mut report: Report, is_superseded: bool) {
        for bay in &mut report.drives {
            bay.copies.sort_unstable_by_key(|copy| copy.group);
        }
        self.check_versions(now, &report);
        for bay in &mut report.drives {
            if bay.drive.is_some_and(|drive| !self.heeds(shard, drive, bay.start)) {
                let state = DriveState::Unopened(EARLIER_START.into());
                *bay = DriveReport::of_slot(bay.slot.clone(), state);
            }
        }
        report.drives.iter().for_each(|bay| self.handle_marks(&bay.marks));
        let was_hearing = self.fleet.is_hearing(now, shard);
        let told = |bay: &DriveReport| Vec::from_iter(bay.copies.iter().map(|it| it.group));
        let changed = report.sequel.follows.map(|_| Vec::from_iter(report.drives.iter().map(told)));
        let Some(report) = self.fleet.hear_shard(now, shard, report) else {
            return self.send(Endpoint::Shard(shard), Message::ping(now));
        };
        if is_superseded {
            for (position, bay) in report.drives.iter().enumerate() {
                let changed = changed.as_ref().map(|it| &it[position][..]);
                bay.drive.into_iter().for_each(|drive| self.attention.put_off(drive, changed));
            }
        } else if self.session.has_map() {
            let mut orders = PendingOrders::default();
            let mut is_behind = false;
            for (position, bay) in report.drives.iter().enumerate() {
                let Some(drive) = bay.drive else { continue };
                let changed = changed.as_ref().map(|it| &it[position][..]);
                self.check_bay(now, (shard, drive, bay), changed, &mut orders);
                self.check_catalogs(shard, drive, bay);
                if bay.state == DriveState::Up && !self.map.drives.contains_key(&drive) {
                    self.orders.entry(shard).or_default().unknown_drives.insert(drive);
                }
                is_behind |= bay.scrubbed_round < self.map.scrub_round
                    || (bay.headroom != Headroom::Enough && self.map.has_trash())
                    || self.map.release_is_news_to(bay.map_versions.obeyed)
                    || bay.map_versions.newest < self.map.version();
            }
            if is_behind
                || !orders.routes.is_empty()
                || !orders.releases.is_empty()
                || !orders.announcements.is_empty()
                || !orders.purges.is_empty()
                || !orders.layer_tasks.is_empty()
            {
                let pending = self.orders.entry(shard).or_default();
                pending.routes.append(&mut orders.routes);
                pending.releases.append(&mut orders.releases);
                pending.announcements.append(&mut orders.announcements);
                pending.purges.append(&mut orders.purges);
                pending.layer_tasks.append(&mut orders.layer_tasks);
            }
        }
        if !was_hearing {
            self.ping_for_parked(now, Endpoint::Shard(shard));
        }
        for news in self.fleet.sightings.hear(now, &report) {
            self.send(Endpoint::Shard(shard), Message::FromManager(news));
        }
        self.date_reports(now, shard);
    }

    /// `changed` are the copies that the report has told of, unless it was whole.
    fn check_bay(
        &mut self,
        now: Time,
        (shard, drive, bay): (ShardId, DriveId, &DriveReport),
        changed: Option<&[GroupId]>,
        orders: &mut PendingOrders,
    ) {
        // An announcement is offered on the strength of all the drive's routes.
        let is_ordinary = attention::is_ordinary(&self.map, drive, bay)
            && self.session.is_usable(now)
            && self.announcement_owed_to(drive).is_none();
        let focus = self.attention.take(drive, changed).filter(|_| is_ordinary);
        let copies = copies_within(bay, focus.as_ref());
        self.copies_checked += copies.len() as u64;
        let lacking = self.routes_lacking(drive, bay, focus.as_ref());
        orders.routes.extend(&lacking);
        self.check_drive(now, drive, (bay, &copies), orders);
        self.offer_covers(now, shard, bay, &copies);
        if is_ordinary {
            let owed = lacking.into_iter().chain(self.reconciliations.unanswered_among(&copies));
            self.attention.keep(&self.map, drive, &copies, owed);
        }
        for group in self.unsettled_among(&copies) {
            self.verify_for_surplus(now, drive, group);
            if let Some(group) = self.map.groups.get(&group)
                && erasure::may_release_delta(self.view(now), group, drive)
            {
                self.orders.entry(shard).or_default().releases.insert((
                    drive,
                    group.id,
                    group.edition(),
                ));
            }
        }
    }

    fn check_drive(
        &mut self,
        now: Time,
        drive: DriveId,
        (report, copies): (&DriveReport, &[&CopyReport]),
        orders: &mut PendingOrders,
    ) {
        if !matches!(report.state, DriveState::Failed(_)) {
            self.note_agreement(drive, report.map_versions);
        }
        self.offer_announcement(drive, orders);
        let is_noted = self.map.is_noted(drive);
        for &copy in copies {
            // Such a copy has been in a later config than its route's, and any copy in a first.
            let beyond = copy.state == CopyState::Stalled(Stall::MapWentBackwards);
            let known = copy.route.0.saturating_add(beyond.into()).max(1);
            let summary = self.map.summary(copy.group);
            if summary.freshness.0 < known {
                self.begin(now, Job::Doubt(Evidence::Config(copy.group, known)));
                continue;
            }
            let is_moving =
                || self.map.groups[&copy.group].moving.is_some_and(|it| it.from == drive);
            if !summary.is_regular && copy.blocks > 0 && is_moving() {
                self.fleet.moved_sizes.insert(copy.group, (now, copy.blocks));
            }
            if let Some(let_go) = erasure::as_let_go(copy) {
                let group = self.map.groups.get(&copy.group);
                match group.filter(|it| erasure::may_release(self.view(now), it, drive, let_go)) {
                    Some(group) => orders.releases.extend([(drive, group.id, group.edition())]),
                    None => self.upkeep.agenda.add(copy.group, summary.freshness.0, false),
                }
                continue;
            }
            // A group may be unable to serve until a delete has made room for its sync.
            if copy.state == CopyState::Serving
                || (copy.state != CopyState::Following
                    && (report.full || report.headroom != Headroom::Enough))
            {
                // From a different place each time, so that unconfirmed deletes hold up no others.
                let purges = || self.map.purges_in(copy.group);
                let start = (now.0 / 1_000_000) as usize % purges().count().max(1);
                orders.purges.extend(purges().skip(start).chain(purges()).take(PURGES_AT_ONCE));
            }
            if copy.state == CopyState::Serving {
                self.fleet.served_in.insert(copy.group, copy.route.0);
                orders.layer_tasks.extend(self.layer_tasks_for(copy.group));
                self.reconcile(now, copy.group, copy.route.0, orders);
            }
            let stalled = matches!(copy.state, CopyState::Stalled(_));
            let has_let_go = |group: &GroupRecord| !group.let_go.is_empty();
            let may_wait =
                copy.is_damaged && self.map.groups.get(&copy.group).is_some_and(has_let_go);
            if stalled || is_noted || may_wait || !summary.is_regular {
                self.upkeep.agenda.add(copy.group, summary.freshness.0, stalled);
            }
        }
    }

    /// Those that are surplus, or whose groups may have one that is.
    fn unsettled_among(&self, copies: &[&CopyReport]) -> Vec<GroupId> {
        let is_unsettled = |it: &&&CopyReport| {
            !self.map.summary(it.group).is_regular
                || erasure::as_let_go(it).is_some()
                || erasure::tells_of_a_delta(it)
        };
        copies.iter().filter(is_unsettled).map(|copy| copy.group).collect()
    }

    /// Any copy's report may be the last that a surplus one was waiting for.
    fn verify_for_surplus(&mut self, now: Time, reporter: DriveId, group: GroupId) {
        let Some(group) = self.map.groups.get(&group) else { return };
        // When a rack is out, a fifth of all reports are of groups that can spare no member.
        let can_spare_one = group.counted().count() >= COPIES;
        let members = group.members.iter().map(|it| it.drive).filter(|&it| {
            can_spare_one || erasure::is_new_copy_with_a_delta(self.view(now), group, it)
        });
        let mut drives = members.chain(group.member(reporter).is_none().then_some(reporter));
        if drives.any(|drive| erasure::awaits_verification(self.view(now), group, drive)) {
            self.order_verification(group.id);
        }
    }

    pub(super) fn order_verification(&mut self, group: GroupId) {
        if let Some(group) = self.map.groups.get(&group)
            && let Some(primary) = self.map.drives.get(&group.primary)
        {
            let pending = self.orders.entry(primary.shard).or_default();
            pending.verifications.insert((group.primary, group.id));
        }
    }

    /// The groups whose routes the drive should have and has not, or has only older ones of.
    pub(super) fn routes_lacking(
        &self,
        drive: DriveId,
        report: &DriveReport,
        focus: Option<&Focus>,
    ) -> Vec<GroupId> {
        let is_unknown =
            |group: &GroupId| report.copies.binary_search_by_key(group, |it| it.group).is_err();
        let is_named =
            move |group: &GroupRecord| group.lists(drive) || group.names_as_overruled(drive);
        let is_stranger = |it: &CopyReport| {
            matches!(it.state, CopyState::LetGo { .. })
                && self.map.groups.get(&it.group).is_none_or(|group| !is_named(group))
        };
        let copies = copies_within(report, focus).into_iter();
        let old = copies.filter(|it| it.route < self.map.summary(it.group).freshness);
        let old = old.filter(|it| !is_stranger(it)).map(|it| it.group);
        let is_listed = |id: &GroupId| self.map.groups.get(id).is_some_and(|it| it.lists(drive));
        match focus {
            None => self.map.groups_listing(drive).filter(is_unknown).chain(old).collect(),
            Some(it) => {
                it.iter().copied().filter(is_unknown).filter(is_listed).chain(old).collect()
            }
        }
    }

    pub(super) fn handle_lane_report(
        &mut self,
        now: Time,
        lane: LaneId,
        report: Vetted<door::Report>,
    ) {
        if !self.check_receipt(now, lane, report.receipt) {
            return;
        }
        let lost = self.searches.unanswered(now, &self.map, lane, &report.lost_groups);
        let proposal = |volume: &VolumeReport| {
            let (start, revision, serial) = (report.start, report.revision, volume.serial);
            Some(attachments::Proposal { lane, start, revision, serial, step: volume.step? })
        };
        // Fresh grants let a lane show that it is still running.
        let is_doubted =
            report.volumes.values().filter_map(proposal).any(|it| it.may_be_outlived(&self.map));
        let changed_at = self.map.grants_changed(lane).max(self.rekeyed_at());
        if (report.revision < changed_at || !lost.is_empty() || is_doubted)
            && self.quotas.may_ask_for_grants(now, lane.gateway, lost.len())
        {
            self.grant(now, lane, lost);
        }
        for (&id, volume) in &report.volumes {
            let step = proposal(volume).filter(|_| self.map.is_granted(lane, id));
            let step = step.map(|it| Job::Move(id, it));
            for job in step.into_iter().chain(self.job_for(lane, volume)) {
                self.begin_for(now, lane.gateway, Topic::Volume(id), job);
            }
        }
        for &id in &report.forgotten {
            self.begin_for(
                now,
                lane.gateway,
                Topic::Volume(id.volume),
                Job::Forget(lane.gateway, id),
            );
        }
        self.newcomers.hear(now, lane.gateway);
        self.slow_commits.hear(now, &report.traffic.slow_commits);
        if self.fleet.hear_lane(now, &self.map, lane, report).is_none() {
            self.send(Endpoint::Lane(lane), Message::ping(now));
        }
    }

    /// What the lane has done that the volume's record does not yet say.
    fn job_for(&self, lane: LaneId, report: &VolumeReport) -> Option<Job> {
        let VolumeReport { volume: id, generation, vacated_below, .. } = *report;
        let volume = self.map.volumes.get(&id).filter(|it| self.map.lane_of(it) == Some(lane))?;
        if clones::is_news(volume, report.parents)
            && clones::is_proven(&self.key, volume, report.parents)
        {
            Some(Job::Flattened(id, report.parents))
        } else {
            layers::awaits_gateway(volume, generation, vacated_below).then_some(Job::Vacated(
                id,
                generation,
                (vacated_below, report.left_jointly),
            ))
        }
    }

    /// Goes by way of etcd: an old list could tell a restarted lane that it has lost a volume.
    pub(super) fn grant(&mut self, now: Time, lane: LaneId, lost_groups: Vec<GroupId>) {
        let under_way = self.granting.contains_key(&lane);
        self.granting.entry(lane).or_default().extend(lost_groups);
        if !under_way {
            self.begin(now, Job::Grant(lane));
        }
    }
}

fn copies_within<'a>(bay: &'a DriveReport, focus: Option<&Focus>) -> Vec<&'a CopyReport> {
    let Some(focus) = focus else { return bay.copies.iter().collect() };
    let find = |group| bay.copies.binary_search_by_key(group, |it| it.group).ok();
    focus.iter().filter_map(find).map(|position| &bay.copies[position]).collect()
}
