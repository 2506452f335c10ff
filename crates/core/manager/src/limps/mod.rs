//! What this manager has gathered about drives, servers and paths that work, but slowly.
//!
//! Invariant: this is evidence and time alone, and is lost with the process. What has been decided
//! is in the map's notices, so a manager that restarts only begins each probation afresh.

mod backlogs;
mod bottlenecks;
mod congestion;
mod evidence;
mod flaps;
mod series;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::{GatewayId, GroupRecord, PoolId, RackId, ServerId};
use holdfast_wire::control::{Backlog, Headroom};
use holdfast_wire::lateness::LatenessReport;

use self::backlogs::Backlogs;
use self::bottlenecks::Bottlenecks;
use self::congestion::Congestion;
pub use self::evidence::Finding;
use self::evidence::Host;
use self::evidence::Peers;
use self::flaps::Flaps;
use crate::fleet::View;
use crate::mirror::{Limper, Mirror};

/// Evidence is weighed this often.
const ROUND: Duration = Duration::from_secs(1);
/// How long evidence is kept.
pub const WINDOW: Duration = ROUND.saturating_mul(series::ROUNDS as u32);
/// How long one report that a copy is keeping up holds good.
const KEEPING_UP_FOR: Duration = Duration::from_secs(3);
/// A probation goes on although one copy in this many is behind: a flood can keep one back on a
/// sound server.
const ONE_BEHIND_IN: usize = 10;
/// Whoever limps again within this time of a return has relapsed.
const MEMORY: Duration = Duration::from_secs(600);
/// An overload may never end, and drives would fill unevenly meanwhile.
const LONGEST_DEFERRAL: Duration = Duration::from_secs(3600);

#[derive(Clone, Default)]
pub struct Limps {
    flaps: Flaps,
    slower_kinds: BTreeMap<PoolId, (Vec<DriveId>, Duration)>,
    /// Of the network or the servers' cores, and of the drives. Erratic drives must not hide a slow link, so
    /// the second keeps only drives from being blamed, and anybody from being emptied.
    congestion: Congestion,
    drives_congestion: Congestion,
    backlogs: Backlogs,
    bottlenecks: Bottlenecks,
    /// Since when the servers or the gateways have told of an overload.
    overloaded_since: Option<Time>,
    round_ends: Time,
    /// Of the last round, the gravest first.
    findings: Vec<Finding>,
    /// When each group's copy on probation was last said to be keeping up.
    keeping_up: BTreeMap<GroupId, Time>,
    /// The groups whose copy on probation has been silent in this round.
    out_of_touch: BTreeSet<GroupId>,
    /// For those in the notices, and those that have lately been.
    probations: BTreeMap<Limper, Probation>,
}

/// Only those of one pool are compared.
#[derive(Default)]
pub struct Timings(BTreeMap<PoolId, Peers>);

#[derive(Clone, Copy)]
pub struct Probation {
    /// When this manager first saw the notice, and when it last did.
    pub began: Time,
    last_seen: Time,
    /// Since then it has kept up, and has been no later than its peers.
    pub clean_since: Time,
    pub relapses: u32,
    /// When it was last found late, unless it has kept up since.
    gravity: Duration,
}

impl Limps {
    pub fn hear(
        &mut self,
        now: Time,
        map: &Mirror,
        timings: &mut Timings,
        (from, report): (ServerId, &LatenessReport),
    ) {
        let primary = Host { rack: report.rack, server: from };
        for &(drive, lateness) in &report.drives {
            let Some(record) = map.drives.get(&drive) else { continue };
            let follower = Host { rack: RackId::named(&record.rack), server: record.shard.server };
            eprintln!("{}", format!("TRH {:?} {:?} {} {} {:?} {:?}", from, follower.server, u8::from(primary.rack == follower.rack), lateness.operations, lateness.on_the_way.took, lateness.on_the_way.late));
            self.congestion.hear(primary, follower, lateness.operations, &lateness.on_the_way);
            self.drives_congestion.hear(primary, follower, lateness.operations, &lateness.in_drive);
            self.bottlenecks.hear(primary, follower, &lateness);
            if !self.is_congested() {
                timings.0.entry(*record.pool).or_default().add(primary, follower, drive, lateness);
            }
        }
        let own = report.dropped.iter().filter(|it| map.server_of(it.0) == Some(from));
        own.for_each(|&(drive, drops)| self.flaps.hear(now, drive, drops));
        let known = report.keeping_up.iter().filter(|id| map.groups.contains_key(id));
        self.keeping_up.extend(known.map(|&id| (id, now)));
        self.out_of_touch.extend(&report.out_of_touch);
    }

    pub fn hear_lane(&mut self, gateway: GatewayId, backlog: Backlog) {
        eprintln!("{}", format!("TRB {}", if backlog == Backlog::Standing { 1 } else { 0 }));
        self.backlogs.hear(gateway, backlog);
    }

    /// Guests want all that the network and the servers can carry, so no moves begin.
    pub fn defers_balancing(&self, now: Time) -> bool {
        self.overloaded_since.is_some_and(|since| now - since < LONGEST_DEFERRAL)
    }

    /// Whether most machines are late together, or have just been. Nobody is judged meanwhile.
    pub fn is_congested(&self) -> bool {
        self.congestion.is_on()
    }

    /// The pool's drives that are much slower than its fastest, and how long most of their writes take at least.
    pub fn slower_kind(&self, pool: PoolId) -> Option<(Vec<DriveId>, Duration)> {
        self.slower_kinds.get(&pool).cloned()
    }

    pub fn is_round_over(&self, now: Time) -> bool {
        now >= self.round_ends
    }

    /// Weighs the evidence. Nothing is read from the view's own `limps`.
    pub fn end_round(&mut self, view: View, timings: &mut Timings) {
        let View { now, map, .. } = view;
        let lasted = now - std::mem::replace(&mut self.round_ends, now + ROUND) + ROUND;
        self.bottlenecks.end_round(now, lasted, self.backlogs.most_hold_back());
        self.backlogs.end_round(now);
        self.congestion.end_round(now, self.backlogs.are_standing());
        self.drives_congestion.end_round(now, false);
        let is_overloaded = self.is_congested() || self.backlogs.are_standing();
        self.overloaded_since = self.overloaded_since.or(Some(now)).filter(|_| is_overloaded);
        eprintln!("{}", format!("TRR {} {} {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64(), u8::from(self.is_congested()), u8::from(self.backlogs.are_standing())));
        if self.is_congested() {
            timings.0.clear();
            return self.strike_round(now, lasted, map);
        }
        let slower = |(&pool, peers): (_, &Peers)| Some((pool, peers.slower_kind()?));
        self.slower_kinds = timings.0.iter().filter_map(slower).collect();
        self.findings = Vec::from_iter(timings.0.values_mut().flat_map(Peers::end_round));
        self.findings.sort_by_key(Finding::rank);
        for it in &self.findings { eprintln!("{}", format!("TRF {} {} {:?}", u8::from(it.is_lasting), it.evidence.late_by.as_millis(), it.limper)); }
        self.findings.extend(self.flaps.end_round(now, map));
        let are_drives_full = self.drives_congestion.is_on();
        self.findings.retain(|it| !(are_drives_full && matches!(it.limper, Limper::Drive(_))));
        self.keeping_up.retain(|_, at| now - *at < KEEPING_UP_FOR);
        self.probations.retain(|_, probation| now - probation.last_seen < MEMORY);
        for (&limper, notice) in &map.notices.limps {
            let found = self.gravity(map, limper);
            let is_clean = found.is_none() && self.is_keeping_up(view, limper);
            let (relapses, gravity) = (notice.relapses, notice.evidence.gravity());
            let fresh =
                Probation { began: now, last_seen: now, clean_since: now, relapses, gravity };
            let probation = self.probations.entry(limper).or_insert(fresh);
            // Either it is a new notice, or this manager has not been watching.
            if probation.relapses != relapses || now - probation.last_seen > WINDOW {
                *probation = fresh;
            }
            probation.last_seen = now;
            if are_drives_full {
                probation.began = now.min(probation.began + lasted);
            }
            if is_clean {
                probation.gravity = Duration::ZERO;
            } else {
                probation.clean_since = now;
                probation.gravity = found.unwrap_or(probation.gravity);
            }
        }
        self.out_of_touch.clear();
    }

    /// What was gathered until now is dropped, and the time counts neither for a probation nor against it.
    fn strike_round(&mut self, now: Time, lasted: Duration, map: &Mirror) {
        (self.findings, self.out_of_touch) = Default::default();
        self.flaps.excuse(now);
        let running = self.probations.iter_mut().filter(|it| map.notices.limps.contains_key(it.0));
        for (_, it) in running {
            for time in [&mut it.began, &mut it.clean_since, &mut it.last_seen] {
                *time = now.min(*time + lasted);
            }
        }
    }

    /// A drive that has no room to catch up in is behind for that reason, which is no limp.
    fn is_keeping_up(&self, view: View, limper: Limper) -> bool {
        let map = view.map;
        let has_room = |&drive: &DriveId| view.headroom(drive) == Headroom::Enough;
        // Where no witness could take its place, writes wait for it, and it is timed like any other.
        let is_out = |drive, it: &GroupRecord| it.on_probation == Some(drive) && !it.awaits(drive);
        let on_probation =
            |drive| map.groups_on(drive).filter(move |id| is_out(drive, &map.groups[id]));
        let groups: Vec<_> =
            map.drives_of(limper).filter(has_room).flat_map(on_probation).collect();
        let is_behind = |id| !self.keeping_up.contains_key(id) || self.out_of_touch.contains(id);
        let behind = groups.iter().filter(|&id| is_behind(id)).count();
        behind * ONE_BEHIND_IN <= groups.len()
    }

    /// Those that have been late for long enough to act on, the gravest first.
    pub fn convicted(&self, map: &Mirror) -> impl Iterator<Item = &Finding> {
        let lasting = self.findings.iter().filter(|it| it.is_lasting);
        lasting.filter(|it| !self.has_old_evidence(map, it.limper) && !self.was_queued(map, it))
    }

    /// Whether it was late behind a rack's link that was full.
    fn was_queued(&self, map: &Mirror, finding: &Finding) -> bool {
        let (server, from) = match finding.limper {
            Limper::Server(server) if *finding.evidence.drops == 0 => (server, None),
            Limper::Path { from, server } => (server, Some(from)),
            _ => return false,
        };
        let own = map.drives_of(Limper::Server(server)).next().map(|it| map.rack_id(it));
        own.into_iter().chain(from).any(|rack| self.bottlenecks.includes(rack))
    }

    /// Whether evidence is still kept that has already been held against it, or against its server,
    /// in a probation. If that has been cut short, the same evidence must not begin another.
    fn has_old_evidence(&self, map: &Mirror, limper: Limper) -> bool {
        let is_recent = |it: &Probation| self.round_ends <= it.clean_since + WINDOW + ROUND;
        self.probations.iter().any(|(noted, it)| is_recent(it) && noted.explains(map, limper))
    }

    /// By the last round's findings, which tell more than the notice does of a limp that has gone on.
    pub fn gravity(&self, map: &Mirror, limper: Limper) -> Option<Duration> {
        let own = self.findings.iter().filter(|it| limper.explains(map, it.limper));
        own.map(|it| it.evidence.gravity()).max()
    }

    /// Whether it has been late in the last few rounds too, and not only in older evidence.
    pub fn is_still_late(&self, map: &Mirror, limper: Limper) -> bool {
        self.findings.iter().any(|it| it.is_lasting && limper.explains(map, it.limper))
    }

    /// The gravest limpers are sent nothing for long spells, so a lack of findings shows no cure.
    pub fn last_known_gravity(&self, map: &Mirror, limper: Limper) -> Duration {
        let remembered = self.probation(limper).map(|it| it.gravity);
        self.gravity(map, limper).or(remembered).unwrap_or_default()
    }

    /// The present probation, or else the last.
    pub fn probation(&self, limper: Limper) -> Option<Probation> {
        self.probations.get(&limper).copied()
    }
}
