//! Finds the drives and servers that **flap**: they keep dropping out, and guests pause each time.
//!
//! Invariant: only a server's own word counts against it, and only if most other servers are steady.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_wire::lateness::DROPS_COUNT_FOR;

use super::WINDOW;
use super::evidence::Finding;
use crate::mirror::{Evidence, Limper, Mirror};

/// So many drops convict. As many again are needed for each that the median server has had.
const DROPS: u8 = 4;

/// A drive can learn of its drop this long before the lateness of all is reported.
const NOTICED_WITHIN: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub struct Flaps {
    /// When each drive last said that it had been dropped, and how often, without those that are excused.
    drops: BTreeMap<DriveId, (Time, u8)>,
    /// When it said so while most machines were late.
    excused: BTreeSet<(DriveId, Time)>,
}

impl Flaps {
    pub fn hear(&mut self, now: Time, drive: DriveId, drops: u8) {
        let excused = self.excused.range((drive, Time(0))..=(drive, now)).count();
        self.drops.insert(drive, (now, drops.saturating_sub(excused.min(255) as u8)));
    }

    /// Most machines are late, so the latest drops show nothing.
    pub fn excuse(&mut self, now: Time) {
        self.forget_old(now);
        for (&drive, (at, drops)) in &mut self.drops {
            if now - *at < NOTICED_WITHIN && self.excused.insert((drive, *at)) {
                *drops = drops.saturating_sub(1);
            }
        }
    }

    fn forget_old(&mut self, now: Time) {
        self.drops.retain(|_, it| now - it.0 < DROPS_COUNT_FOR);
        self.excused.retain(|it| now - it.1 < DROPS_COUNT_FOR);
    }

    pub fn end_round(&mut self, now: Time, map: &Mirror) -> Vec<Finding> {
        self.forget_old(now);
        let suspects = self.drops.iter().filter(|(_, it)| now - it.0 < WINDOW && it.1 >= DROPS);
        let (mut usual, mut found) = (None, BTreeMap::new());
        for (&drive, &(_, drops)) in suspects {
            if drops / DROPS > *usual.get_or_insert_with(|| self.median_of_servers(map)) {
                found.insert(self.culprit(map, drive, drops), drops);
            }
        }
        let findings = found.into_iter().map(|(limper, drops)| Finding {
            limper,
            evidence: Evidence { drops: drops.into(), ..Evidence::default() },
            is_lasting: true,
        });
        findings.collect()
    }

    fn drops_of(&self, drive: DriveId) -> u8 {
        self.drops.get(&drive).map_or(0, |it| it.1)
    }

    fn median_of_servers(&self, map: &Mirror) -> u8 {
        let mut servers = BTreeMap::new();
        for (&drive, record) in map.drives.iter() {
            let most = servers.entry(record.shard.server).or_default();
            *most = self.drops_of(drive).max(*most);
        }
        let mut drops = Vec::from_iter(servers.into_values());
        drops.sort_unstable();
        drops.get(drops.len() / 2).copied().unwrap_or(0)
    }

    /// Its server, if most of that one's drives have been dropped at least half as often.
    fn culprit(&self, map: &Mirror, drive: DriveId, drops: u8) -> Limper {
        let is_shared = |&server: &Limper| {
            let used = Vec::from_iter(map.drives_of(server).filter(|&it| map.load(it) > 0));
            used.iter().filter(|&&it| self.drops_of(it) >= drops / 2).count() * 2 > used.len()
        };
        map.server_of(drive).map(Limper::Server).filter(is_shared).unwrap_or(Limper::Drive(drive))
    }
}
