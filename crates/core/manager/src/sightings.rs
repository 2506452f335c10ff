//! Where each drive has lately been in use, so that a copy of it, or a second path to it, can be refused.
//!
//! Invariant: a claim alone displaces nobody. A sighting outlasts its connection, since a namesake's
//! connections cut it off.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_map::ProgressMarks;
use holdfast_wire::control::{Claim, DriveReport, DriveState, FromManager, Holder, Report};

use crate::mirror::Mirror;

/// A namesake can cut off the holder's connection, so it is told again and again.
const HOLDER_IS_TOLD_FOR: Duration = Duration::from_secs(10);
const OPERATOR_IS_TOLD_FOR: Duration = Duration::from_secs(600);

#[derive(Clone, Default)]
pub struct Sightings(BTreeMap<DriveId, Sighting>);

#[derive(Clone)]
pub struct Sighting {
    at: Time,
    place: u64,
    pub server: String,
    pub slot: String,
    /// The latest claim from another place, and when it was first made.
    rival: Option<(Claim, Time)>,
}

impl Sightings {
    /// Gives what the report's author must be told.
    pub fn hear(&mut self, now: Time, report: &Report) -> Vec<FromManager> {
        let mut news = Vec::new();
        for (drive, bay) in report.drives.iter().filter_map(|bay| Some((in_use(bay)?, bay))) {
            let is_there = |it: &Sighting| {
                (it.place, &it.server, &it.slot) == (report.place, &report.server, &bay.slot)
            };
            if !self.0.get(&drive).is_some_and(is_there) {
                let known = self.0.remove(&drive).filter(|it| it.place == report.place);
                let (server, slot) = (report.server.clone(), bay.slot.clone());
                let rival = known.and_then(|it| it.rival);
                self.0
                    .insert(drive, Sighting { at: now, place: report.place, server, slot, rival });
            }
            let sighting = self.0.get_mut(&drive).expect("it has just been seen");
            sighting.at = now;
            let rival = sighting.rival_within(now, HOLDER_IS_TOLD_FOR);
            news.extend(rival.map(|claim| FromManager::Claimed { nonce: claim.nonce, drive }));
        }
        news
    }

    pub fn answer(
        &mut self,
        now: Time,
        map: &Mirror,
        marks: &ProgressMarks,
        claim: Claim,
    ) -> FromManager {
        let Claim { nonce, drive, .. } = claim;
        let holder = self.0.get_mut(&drive).filter(|it| it.place != claim.place).map(|it| {
            if it.rival.as_ref().is_none_or(|(rival, _)| rival.nonce != nonce) {
                it.rival = Some((claim, now));
            }
            let record = map.drives.get(&drive).filter(|record| record.server == it.server);
            Holder {
                server: it.server.clone(),
                slot: it.slot.clone(),
                address: record.map(|record| record.address),
                silent_for: now - it.at,
            }
        });
        let marks = marks.only_of(map.groups_listing(drive).map(|id| &map.groups[&id])).into();
        FromManager::Holder { nonce, drive, holder, marks }
    }

    /// The claims that have lately been made to drives in use.
    pub fn contested(&self, now: Time) -> impl Iterator<Item = (&Sighting, &Claim)> {
        self.0
            .values()
            .filter_map(move |it| Some((it, it.rival_within(now, OPERATOR_IS_TOLD_FOR)?)))
    }
}

impl Sighting {
    /// Unless the holder has fallen silent, as it does before its machine boots.
    fn rival_within(&self, now: Time, span: Duration) -> Option<&Claim> {
        let (claim, since) = self.rival.as_ref()?;
        (self.at - *since > Holder::ALIVE_AFTER && now - *since < span).then_some(claim)
    }
}

fn in_use(bay: &DriveReport) -> Option<DriveId> {
    let arriving = bay.arrival.filter(|it| it.is_admitted).map(|it| it.drive);
    bay.drive.or(arriving).filter(|_| !matches!(bay.state, DriveState::Failed(_)))
}
