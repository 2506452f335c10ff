//! Holding the map against what drives and gateways have seen of it.
//!
//! Invariant: a manager does nothing on a map's word until enough drives have confirmed it, and stops
//! as soon as a single drive or gateway proves that it lacks a change. The mirror may merely be
//! behind, so the map is accused only after etcd has been asked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::{GroupRecord, KnownVersions, LaneId, MapReceipt, MapVersion, ShardId};
use holdfast_wire::catalog::Saved;
use holdfast_wire::control::{DriveState, Enrolment, Report};

use super::tasks::TASK_LIFE;
use super::{Job, Manager};
use crate::api::{Error, ErrorKind, Problem};
use crate::decide::quorum::Tally;
use crate::diagnosis;
use crate::etcd::Revision;
use crate::mirror::Refusal;

/// A drive that still wants to enrol asks again long before this.
const ENROLMENT_LIFE: Duration = Duration::from_secs(2);
/// Long enough for every server that is running to have connected and reported.
const LISTENING_BEFORE_OVERRULING: Duration = Duration::from_secs(5);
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
    /// They count towards the confirmation, and are answered the moment that it is complete.
    enrolments: BTreeMap<DriveId, (Time, ShardId, Box<Enrolment>)>,
    count_at: Time,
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
    /// restarted, it takes itself for a lone survivor, and must not be helped to act as one.
    pub(super) fn may_have_gone_on_unheard(&self, now: Time, group: &GroupRecord) -> bool {
        let (view, unheard) = (self.view(now), &self.confirmation.unheard);
        let is_operators_choice = group.open_vote || group.trusted.is_some();
        !is_operators_choice
            && group.awaited().filter(|drive| !unheard.contains(drive)).count() < 2
            && group.awaited().any(|drive| unheard.contains(&drive) && !view.is_gone(drive))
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
            && (self.was_silence_harmless() || self.tally(now).is_read_quorum())
            && !self.is_disputed(now)
        {
            self.confirm(now);
        }
    }

    /// For when too many drives are gone for good. It overrules silence, but never a drive's word.
    pub(super) fn confirm_for_operator(&mut self, now: Time) -> Result<(), Error> {
        if self.session.awaits_confirmation(now) && !self.is_disputed(now) {
            let awaited_for = self.confirmation.awaited_since.map_or(Duration::ZERO, |it| now - it);
            if awaited_for < LISTENING_BEFORE_OVERRULING {
                return Err(ErrorKind::Unavailable.because(
                    "the manager has not yet had time to hear from the drives; try again in a few seconds",
                ));
            }
            tracing::warn!("an operator has confirmed the map in the place of the drives");
            self.confirm(now);
            self.fleet.given_up.extend(&self.confirmation.unheard);
        }
        if let Some(why) = self.hindrance(now) {
            return Err(ErrorKind::Unavailable.because(why));
        }
        let view = self.view(now);
        let drives = self.map.drives.keys().copied();
        let silent = drives.filter(|&it| view.absent_for(it) >= LISTENING_BEFORE_OVERRULING);
        self.fleet.given_up.extend(Vec::from_iter(silent));
        Ok(())
    }

    fn confirm(&mut self, now: Time) {
        self.session.confirm(&self.map);
        let heard = self.heard(now);
        let unheard = self.map.drives.keys().copied().filter(|it| !heard.contains_key(it));
        let unheard = BTreeSet::from_iter(unheard);
        self.confirmation.heard_before = &unheard - &self.confirmation.unheard;
        (self.confirmation.revision, self.confirmation.unheard) = (self.map.revision, unheard);
        // What was learned under another map says nothing about this one.
        self.fleet.served_in.clear();
        self.announcements.forget();
        (self.noting, self.catalog_losses) = Default::default();
        for (_, shard, enrolment) in std::mem::take(&mut self.confirmation.enrolments).into_values()
        {
            self.begin(now, Job::Enrol(shard, enrolment));
        }
    }

    /// The drives that are reporting, and those that have asked to enrol and may not have reported.
    fn heard(&self, now: Time) -> BTreeMap<DriveId, KnownVersions> {
        let enrolments = self.confirmation.enrolments.values();
        let enrolling = enrolments.map(|(.., it)| (it.drive, it.map_versions));
        let bays = self.view(now).reports().flat_map(|(_, report)| &report.drives);
        let open = bays.filter(|bay| !matches!(bay.state, DriveState::Failed(_)));
        enrolling.chain(open.filter_map(|bay| Some((bay.drive?, bay.map_versions)))).collect()
    }

    /// Whether some drive has seen a version that the mirror lacks, if only for the moment.
    fn is_disputed(&self, now: Time) -> bool {
        !self.heard(now).into_values().all(|known| self.contains(known))
    }

    fn tally(&self, now: Time) -> Tally {
        let heard = self.heard(now);
        Tally::of(self.view(now), |drive| heard.contains_key(&drive))
    }

    /// Why the mirror is not known to be current, when it is not.
    pub(super) fn why_not_current(&self, now: Time) -> Problem {
        match self.session.refusal() {
            Some(refusal) => diagnosis::refused(refusal),
            None if self.session.awaits_confirmation(now) => {
                diagnosis::unconfirmed(&self.tally(now))
            }
            None => diagnosis::why_not_current(self.view(now), self.session.loaded_bytes()),
        }
    }
}

pub fn drive_name(server: &str, slot: &str) -> String {
    format!("drive {server}:{slot}")
}
