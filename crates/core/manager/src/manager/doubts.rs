//! Holding the map against what drives and gateways have seen of it.
//!
//! Invariant: a manager does nothing on a map's word until enough drives have confirmed it, and stops
//! as soon as a single drive or gateway proves that it lacks a change. The mirror may merely be
//! behind, so the map is accused only after etcd has been asked.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::{Endpoint, GroupRecord, KnownVersions, LaneId, MapReceipt, MapVersion, ShardId};
use holdfast_wire::Message;
use holdfast_wire::catalog::Saved;
use holdfast_wire::control::{DriveState, Enrolment, Report};

use super::tasks::TASK_LIFE;
use super::{Job, Manager};
use crate::api::{DriveCondition, Error, ErrorKind, Problem};
use crate::decide::quorum::{self, Quorum, Tally};
use crate::decide::rivals;
use crate::diagnosis;
use crate::etcd::Revision;
use crate::fleet::View;
use crate::mirror::{Refusal, Topic};
use crate::openings::LONG_WAIT;

/// A drive that still wants to enrol asks again long before this.
const ENROLMENT_LIFE: Duration = Duration::from_secs(2);
/// Long enough for every server that is running to have connected and reported.
const LISTENING_BEFORE_OVERRULING: Duration = Duration::from_secs(5);
const PING_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A count looks at every drive, so a large cluster has one less often.
pub const COUNT_PERIOD_PER_DRIVE: Duration = Duration::from_micros(5);

/// What someone has seen, which the map must have too.
pub enum Evidence {
    /// A server has known the group in this config.
    Config(GroupId, u32),
    /// With who has seen it.
    Version(MapVersion, String),
}

#[derive(Default)]
pub struct Confirmation {
    /// They are answered the moment that the confirmation is complete.
    enrolments: BTreeMap<DriveId, (Time, ShardId, Box<Enrolment>)>,
    count_at: Time,
    /// When the map that is to be confirmed was read.
    read_at: Option<Time>,
    ping_at: Time,
    /// When each shard was last asked for a report.
    pinged: BTreeMap<ShardId, Time>,
    /// The map's, when it was last confirmed.
    pub revision: Revision,
    /// The drives that did not confirm it, and have not been heard since.
    unheard: BTreeSet<DriveId>,
    /// Those of them that had been heard before etcd's last silence.
    heard_before: BTreeSet<DriveId>,
    /// Since when nothing but the confirmation has been lacking.
    awaited_since: Option<Time>,
    /// Versions that the mirror lacked when they were lately shown to it, with when and by whom.
    doubted: VecDeque<(Time, MapVersion, String)>,
}

impl Manager {
    pub(super) fn handle_enrolment(
        &mut self,
        now: Time,
        shard: ShardId,
        enrolment: Box<Enrolment>,
    ) {
        if self.session.has_map() {
            self.note_agreement(enrolment.drive, enrolment.map_versions);
            return self.begin(now, Job::Enrol(shard, enrolment));
        }
        for seen in enrolment.map_versions.iter() {
            self.doubt_version(now, seen, |_| drive_name(&enrolment.server, &enrolment.slot));
        }
        self.confirmation.enrolments.insert(enrolment.drive, (now, shard, enrolment));
    }

    pub(super) fn check_versions(&mut self, now: Time, report: &Report) {
        // Drives of one shard mostly have the same version, and one doubt does for all of them.
        for bays in report.drives.chunk_by(|a, b| a.map_versions == b.map_versions) {
            for seen in bays[0].map_versions.iter() {
                self.doubt_version(now, seen, |_| drive_name(&report.server, &bays[0].slot));
            }
        }
    }

    /// These come sooner than reports do, and before the change is reported to its caller.
    pub(super) fn check_saved(&mut self, now: Time, saved: &[Saved]) {
        for alike in saved.chunk_by(|a, b| a.map_version == b.map_version) {
            let Saved { group, map_version: Some(seen), .. } = alike[0] else { continue };
            self.doubt_version(now, seen, |_| format!("the primary of {group}"));
        }
    }

    /// Says whether the lane's message is honest.
    #[must_use]
    pub(super) fn check_receipt(
        &mut self,
        now: Time,
        lane: LaneId,
        receipt: Option<MapReceipt>,
    ) -> bool {
        let Some(receipt) = receipt.filter(|it| !self.map.versions.contains(it.version)) else {
            return true;
        };
        if !self.key.has_given(receipt) {
            self.refuse(now, lane, "a report", "it names a map that never was");
            return false;
        }
        self.doubt_version(now, receipt.version, |manager| manager.gateway_of(lane));
        true
    }

    pub(super) fn note_agreement(&mut self, drive: DriveId, known: KnownVersions) {
        if self.confirmation.unheard.contains(&drive) && self.contains(known) {
            self.confirmation.unheard.remove(&drive);
        }
    }

    fn contains(&self, known: KnownVersions) -> bool {
        known.iter().all(|seen| self.map.versions.contains(seen))
    }

    /// Whether the drives that have not confirmed the map could have dropped the group's last one that
    /// has. That is a single drop, so nothing was announced. If the drive was cut off and has not
    /// restarted, it takes itself for a lone survivor, and must not be helped to act as one. It takes two,
    /// since one that went on without the other would have had that announced.
    pub(super) fn may_have_gone_on_unheard(&self, now: Time, group: &GroupRecord) -> bool {
        let (view, unheard) = (self.view(now), &self.confirmation.unheard);
        !rivals::has_operators_word(group)
            && group.awaited().filter(|drive| !unheard.contains(drive)).count() < 2
            && group.awaited().filter(|drive| unheard.contains(drive)).count() >= 2
            && group.awaited().any(|drive| unheard.contains(&drive) && !view.is_written_off(drive))
    }

    /// Whether this manager may have helped the others to drop the survivor, under a map that it has
    /// forgotten since, or an earlier council may have. Whichever of them led would know, but the other need not have heard yet.
    pub(super) fn may_have_endorsed_a_drop(
        &self,
        now: Time,
        group: &GroupRecord,
        survivor: DriveId,
    ) -> bool {
        let rivals = rivals::of(self.view(now), group, |it| it == survivor);
        let is_unheard_since = |at| !rivals::were_heard(self.view(now), &rivals, Some(at));
        rivals::could_fail_over(group, &rivals)
            && (rivals.iter().any(|it| self.confirmation.unheard.contains(it))
                || self.councils.changed_at().is_some_and(is_unheard_since))
    }

    pub(super) fn doubt_version(
        &mut self,
        now: Time,
        seen: MapVersion,
        who: impl FnOnce(&Self) -> String,
    ) {
        if self.map.versions.contains(seen) {
            return;
        }
        let by = who(self);
        self.confirmation.doubted.push_back((now, seen, by.clone()));
        self.begin(now, Job::Doubt(Evidence::Version(seen, by)));
    }

    pub(super) fn has_doubts(&self) -> bool {
        self.confirmation.doubted.iter().any(|&(_, seen, _)| !self.map.versions.contains(seen))
    }

    /// Any answer from etcd settles the doubts that were raised before it was asked. Otherwise a call
    /// could overtake a doubt whose own question to etcd was slow.
    pub(super) fn settle_doubts(&mut self, now: Time) {
        // Whoever still knows better will have said so again.
        let doubted = &mut self.confirmation.doubted;
        doubted.drain(..doubted.partition_point(|&(at, ..)| now - at >= TASK_LIFE * 2));
        while self.session.is_following()
            && let Some((_, seen, by)) =
                self.confirmation.doubted.pop_front_if(|it| self.session.has_checked_since(it.0))
        {
            self.insist_on(now, &Evidence::Version(seen, by));
        }
    }

    pub(super) fn gateway_of(&self, lane: LaneId) -> String {
        self.gateway_name(lane.gateway).map_or("a gateway".to_owned(), |it| format!("gateway {it}"))
    }

    /// Refuses the map, and gives `None`, if the evidence is against it. The mirror must be current.
    pub(super) fn insist_on(&mut self, now: Time, evidence: &Evidence) -> Option<()> {
        let refusal = match *evidence {
            Evidence::Config(group, seen) if self.map.config(group) < seen => {
                Refusal::Config { group, seen, found: self.map.config(group) }
            }
            Evidence::Version(seen, ref by) if !self.map.versions.contains(seen) => {
                Refusal::OldMap { seen, by: by.clone() }
            }
            _ => return Some(()),
        };
        self.session.refuse(now, refusal);
        None
    }

    pub(super) fn seek_confirmation(&mut self, now: Time) {
        let since = self.confirmation.awaited_since.or(Some(now));
        self.confirmation.awaited_since = since.filter(|_| self.session.awaits_confirmation(now));
        // A map without groups is confirmed by nobody, so its reading holds for whatever grows out of it.
        let is_empty = self.session.is_usable(now) && self.map.groups.is_empty();
        let read_at = self.confirmation.read_at.or(Some(now));
        self.confirmation.read_at =
            read_at.filter(|_| is_empty || self.session.awaits_confirmation(now));
        if self.confirmation.read_at.is_some() && now >= self.confirmation.ping_at {
            self.confirmation.ping_at = now + self.count_period();
            self.ask_for_reports(now);
        }
        if self.session.has_map() && self.was_silence_harmless() {
            self.session.forget_silence();
            let Confirmation { unheard, heard_before, .. } = &mut self.confirmation;
            unheard.retain(|drive| !heard_before.contains(drive));
        }
        if self.session.has_map() || now < self.confirmation.count_at {
            return;
        }
        let drives = self.map.drives.len().max(self.confirmation.enrolments.len());
        self.confirmation.count_at = now + COUNT_PERIOD_PER_DRIVE * drives as u32;
        self.confirmation.enrolments.retain(|_, (at, ..)| now - *at < ENROLMENT_LIFE);
        if self.session.awaits_confirmation(now)
            && (self.was_silence_harmless() || self.has_heard_a_read_quorum(now))
            && !self.is_disputed(now)
            && self.unfinished_upgrade(now).is_none()
        {
            self.confirm(now);
        }
    }

    /// For when too many drives are gone for good. It overrules silence, but never a drive's word.
    /// `seen` is the revision that the operator was shown. Gives the drives that are to be given up.
    pub(super) fn confirm_for_operator(
        &mut self,
        now: Time,
        seen: Option<Revision>,
    ) -> Result<BTreeSet<DriveId>, Error> {
        let mut silent = BTreeSet::new();
        if self.session.awaits_confirmation(now) && !self.is_disputed(now) {
            let is_of_another_map =
                |seen| !(self.map.last_change(&Topic::Return)..=self.map.revision).contains(&seen);
            if seen.is_some_and(is_of_another_map) {
                return Err(ErrorKind::Outdated.because(
                    "this is not the map that the command was given for. Look again, and repeat it if it is still wanted",
                ));
            }
            let awaited_for = self.confirmation.awaited_since.map_or(Duration::ZERO, |it| now - it);
            if awaited_for < LISTENING_BEFORE_OVERRULING {
                return Err(ErrorKind::Unavailable.because(
                    "the manager has not yet had time to hear from the drives; try again in a few seconds",
                ));
            }
            self.check_none_is_opening(now)?;
            tracing::warn!("an operator has confirmed the map in the place of the drives");
            self.confirm(now);
            silent = self.confirmation.unheard.clone();
        }
        if let Some(why) = self.hindrance(now) {
            return Err(ErrorKind::Unavailable.because(why));
        }
        self.check_none_is_opening(now)?;
        let view = self.view(now);
        // After a power cut, those that run have been waiting for this very confirmation in order to start.
        let is_starting = |it: &DriveId| view.condition(*it) == DriveCondition::Starting;
        let heard = self.heard(now);
        let drives = self
            .map
            .drives
            .keys()
            .copied()
            .filter(|it| !(heard.contains_key(it) && is_starting(it)));
        silent.extend(drives.filter(|&it| view.absent_for(it) >= LISTENING_BEFORE_OVERRULING));
        Ok(silent)
    }

    /// A drive that is still opening is not silent: it has yet to give its word.
    fn check_none_is_opening(&self, now: Time) -> Result<(), Error> {
        self.fleet.openings.unknown(now, LONG_WAIT).map_or(Ok(()), |opening| {
            let why =
                format!("not every drive has said which map it has seen. {}", opening.advice());
            Err(ErrorKind::Unavailable.because(why))
        })
    }

    fn confirm(&mut self, now: Time) {
        self.release_answers(now);
        self.session.confirm(&self.map);
        let heard = self.heard(now);
        let unheard = self.map.drives.keys().copied().filter(|it| !heard.contains_key(it));
        let unheard = BTreeSet::from_iter(unheard);
        self.confirmation.heard_before = &unheard - &self.confirmation.unheard;
        (self.confirmation.revision, self.confirmation.unheard) = (self.map.revision, unheard);
        // What was learned under another map says nothing about this one.
        self.fleet.served_in.clear();
        self.announcements.forget();
        self.attention = Default::default();
        (self.noting, self.catalog_losses, self.reconciliations) = Default::default();
        for (_, shard, enrolment) in std::mem::take(&mut self.confirmation.enrolments).into_values()
        {
            self.begin(now, Job::Enrol(shard, enrolment));
        }
    }

    /// The drives that are reporting, and those that have asked to enrol and may not have reported.
    fn heard(&self, now: Time) -> BTreeMap<DriveId, KnownVersions> {
        let enrolments = self.confirmation.enrolments.values();
        let enrolling = enrolments.map(|(.., it)| (it.drive, it.map_versions));
        enrolling.chain(open_drives(self.view(now))).collect()
    }

    /// Whether some drive has seen a version that the mirror lacks, if only for the moment.
    fn is_disputed(&self, now: Time) -> bool {
        !self.heard(now).into_values().all(|known| self.contains(known))
    }

    /// Only reports that were written after the map was read can confirm it. An earlier one may have lain
    /// in a socket while its drives noted a change, and etcd lost that.
    fn view_since_reading(&self, now: Time) -> View<'_> {
        View { since: self.confirmation.read_at.or(Some(now)), ..self.view(now) }
    }

    /// A shard reports soon after it has answered a ping.
    fn ask_for_reports(&mut self, now: Time) {
        let pinged = &mut self.confirmation.pinged;
        pinged.retain(|_, at| now - *at < PING_AGAIN_AFTER);
        for shard in Vec::from_iter(self.view_since_reading(now).awaited_shards()) {
            if let Entry::Vacant(entry) = self.confirmation.pinged.entry(shard) {
                entry.insert(now);
                self.send(Endpoint::Shard(shard), Message::ping(now));
            }
        }
    }

    fn tallies(&self, now: Time) -> Vec<Tally> {
        let confirming = BTreeMap::from_iter(open_drives(self.view_since_reading(now)));
        quorum::tallies(self.view(now), |drive| confirming.contains_key(&drive)).collect()
    }

    /// A map without groups needs none, or no blank drive could enrol in it. But a mark shows that the cluster
    /// has had groups, whose drives are then the ones to ask.
    fn has_heard_a_read_quorum(&self, now: Time) -> bool {
        match self.map.groups.is_empty() {
            true => self.fleet.marks.is_empty(),
            false => self.tallies(now).iter().all(|it| it.is(Quorum::Read)),
        }
    }

    /// Why the mirror is not known to be current, when it is not.
    pub(super) fn why_not_current(&self, now: Time) -> Problem {
        match self.session.refusal() {
            Some(refusal) => diagnosis::refused(refusal),
            None if self.session.awaits_confirmation(now) => {
                if let Some(problem) = self.unfinished_upgrade(now) {
                    return problem;
                }
                let least = self.tallies(now).iter().map(Tally::percent_present).min();
                let mut problem = diagnosis::unconfirmed(least.unwrap_or(0));
                if let Some(opening) = self.fleet.openings.unknown(now, LONG_WAIT) {
                    problem.remedy = format!("{}. Start any server that is off.", opening.advice());
                }
                problem
            }
            None => diagnosis::why_not_current(self.view(now), self.session.loaded_bytes()),
        }
    }
}

fn open_drives(view: View) -> impl Iterator<Item = (DriveId, KnownVersions)> {
    let bays = view.reports().flat_map(|(_, report)| &report.drives);
    let open = bays.filter(|bay| !matches!(bay.state, DriveState::Failed(_)));
    open.filter_map(|bay| Some((bay.drive?, bay.map_versions)))
}

pub fn drive_name(server: &str, slot: &str) -> String {
    format!("drive {server}:{slot}")
}
