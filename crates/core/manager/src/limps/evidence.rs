//! Adds up the primaries' timings across groups, and tells a drive, a server and a path apart.
//!
//! Invariant: one rack's word never convicts a server, because a primary with a bad link finds all
//! its followers late. It takes a second rack, or the server's own timings towards a second rack.
//! What one rack alone says is held against the path from it. Gateways have no say at all.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::DriveId;
use holdfast_map::{RackId, ServerId};
use holdfast_wire::lateness::{Lateness, Stage, THRESHOLDS};
use rustc_hash::FxHashMap;

use super::series::{Bar, Counts, Norm, Norms, Series};
use crate::mirror::{Evidence, Limper};

/// In thousandths of its writes. Anything less may be the trace of a server in the accusing rack
/// whose own limp is too slight to stand out.
const LEAST_FOR_A_PATH: u16 = 20;
/// Two measurements of one limp differ by less than this factor.
const ROUGHLY: u16 = 4;

#[derive(Clone, Copy)]
pub struct Finding {
    pub limper: Limper,
    pub evidence: Evidence,
    pub is_lasting: bool,
}

/// A server, and the rack that it stands in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Host {
    pub rack: RackId,
    pub server: ServerId,
}

/// One server's timings, by the rack at their other end.
type Paths = BTreeMap<RackId, Series>;

/// Each suspect is listed under its own rack. Its peers are the suspects of the other racks, so that
/// a whole rack can stand out too.
#[derive(Default)]
pub struct Peers {
    drives: FxHashMap<(RackId, DriveId), Series>,
    /// The way to each server, as the primaries of other racks have timed it.
    as_follower: BTreeMap<Host, Paths>,
    /// The way from each server, as its own primaries have timed it.
    as_primary: BTreeMap<Host, Paths>,
}

impl Finding {
    /// Servers come first, then drives, then paths, and of each the gravest.
    pub fn rank(&self) -> (u8, Reverse<Duration>) {
        let kind = match self.limper {
            Limper::Server(_) => 0,
            Limper::Drive(_) => 1,
            Limper::Path { .. } => 2,
        };
        (kind, Reverse(self.evidence.gravity()))
    }
}

impl Peers {
    pub fn add(&mut self, primary: Host, follower: Host, drive: DriveId, lateness: Lateness) {
        let Lateness { operations, blocks, in_drive, on_the_way } = lateness;
        self.drives.entry((follower.rack, drive)).or_default().note(operations, blocks, in_drive);
        if follower.rack == primary.rack {
            return;
        }
        let inward = self.as_follower.entry(follower).or_default().entry(primary.rack);
        inward.or_default().note(operations, blocks, on_the_way);
        // A primary's slow link delays both followers alike, so neither is later than the other.
        let delays = Stage { late: on_the_way.took, ..on_the_way };
        let outward = self.as_primary.entry(primary).or_default().entry(follower.rack);
        outward.or_default().note(operations, blocks, delays);
    }

    /// Returns those that stand out.
    pub fn end_round(&mut self) -> Vec<Finding> {
        let mut findings = self.judge_servers_and_paths();
        let mut suspects = Vec::from_iter(self.drives.iter().filter(|(_, it)| it.is_often_late()));
        suspects.sort_unstable_by_key(|&(&drive, _)| drive);
        let peers = self.drives.iter().take_while(|_| !suspects.is_empty());
        let totals = Vec::from_iter(peers.map(|(&(rack, _), it)| (rack, it.total())));
        let mut norms =
            [Bar::TwoThirds, Bar::NearlyWorst].map(|it| Norms::new(it, totals.iter().copied()));
        for (&(rack, drive), series) in suspects {
            let found = norms
                .iter_mut()
                .filter_map(|it| judge(Limper::Drive(drive), series, it.outside(rack)));
            findings.extend(found.max_by_key(|it| it.is_lasting));
        }
        self.drives.retain(|_, series| series.begin_round());
        for servers in [&mut self.as_follower, &mut self.as_primary] {
            servers.values_mut().for_each(|paths| paths.retain(|_, series| series.begin_round()));
            servers.retain(|_, paths| !paths.is_empty());
        }
        findings
    }

    /// The drives most of whose writes take a time that the fastest third need for fewer than one in ten. They
    /// are no limpers if they are so many that they are each other's norm.
    pub fn slower_kind(&self) -> Option<(Vec<DriveId>, Duration)> {
        let all =
            self.drives.iter().filter(|it| it.1.is_steady()).map(|(key, it)| (key.1, it.total()));
        let mut all = Vec::from_iter(all);
        all.sort_by(|a, b| a.1.slowness().total_cmp(&b.1.slowness()));
        let (_, usual) = all.get(all.len().checked_sub(1)? / 3)?;
        // Beyond the first threshold, one more apart makes it about fourfold.
        let clear = (0..THRESHOLDS.len()).find(|&it| usual.took_share(it) < 0.1)?;
        let level = clear + usize::from(clear > 0);
        let least = *THRESHOLDS.get(level)?;
        let slow =
            Vec::from_iter(all.iter().filter(|it| it.1.took_share(level) > 0.5).map(|it| it.0));
        (!slow.is_empty()).then_some((slow, least))
    }

    fn judge_servers_and_paths(&self) -> Vec<Finding> {
        let mut inward = norms(&self.as_follower);
        let mut accused = judge_servers(&self.as_follower, &mut inward);
        let slow_primaries = judge_servers(&self.as_primary, &mut norms(&self.as_primary));
        let racks_in_doubt: Vec<_> = accused.keys().map(|host| host.rack).collect();
        let mut slow_paths = Vec::new();
        for (&host, paths) in &self.as_follower {
            let server = host.server;
            for (&from, series) in paths.iter().filter(|(_, series)| series.is_often_late()) {
                let path = judge(Limper::Path { from, server }, series, inward.outside(host.rack));
                let Some(path) = path.filter(|_| !racks_in_doubt.contains(&from)) else { continue };
                let mut culprits = slow_primaries.keys().filter(|it| self.is_as_slow(it, &path));
                if culprits.clone().any(|it| *it == host) {
                    let finding = Finding { limper: Limper::Server(server), ..path };
                    accused.entry(host).or_insert(finding).is_lasting |= path.is_lasting;
                } else if !culprits.any(|it| it.rack == from)
                    && !accused.contains_key(&host)
                    && self.is_only_the_path(from, host)
                {
                    slow_paths.push(path);
                }
            }
        }
        for host in slow_primaries.keys().filter(|it| !self.is_timed(it)) {
            slow_paths.extend(self.slowest_path_of(host, slow_primaries[host]));
        }
        slow_paths.retain(|path| path.evidence.per_mille >= LEAST_FOR_A_PATH);
        accused.into_values().chain(slow_paths).collect()
    }

    fn is_timed(&self, host: &Host) -> bool {
        self.as_follower.get(host).is_some_and(|paths| paths.values().any(Series::is_steady))
    }

    /// Nobody times a server that leads all its busy groups, and its own word convicts nobody. But a slow
    /// path moves those primaries, and then others time it.
    fn slowest_path_of(&self, host: &Host, finding: Finding) -> Option<Finding> {
        let paths = self.as_primary[host].iter().map(|(&rack, it)| (rack, it.total().lateness()));
        let (from, _) = paths.max_by(|a, b| a.1.total_cmp(&b.1))?;
        Some(Finding { limper: Limper::Path { from, server: host.server }, ..finding })
    }

    /// Whether this server's own writes to two racks are slow enough to explain the finding.
    fn is_as_slow(&self, primary: &Host, finding: &Finding) -> bool {
        let Evidence { late_by, per_mille, .. } = finding.evidence;
        let own = total_without_the_worst(&self.as_primary[primary], Counts::lateness);
        own.per_mille_late_by(late_by) > per_mille / ROUGHLY
    }

    /// False if that rack's primaries find the servers of other racks about as late.
    fn is_only_the_path(&self, from: RackId, to: Host) -> bool {
        let elsewhere = self.as_follower.iter().filter(|(host, _)| host.rack != to.rack);
        let peers: Vec<_> = elsewhere.filter_map(|(_, it)| Some(it.get(&from)?.total())).collect();
        Norm::among(Bar::NearlyWorst, &peers)
            .is_none_or(|norm| self.as_follower[&to][&from].compare(&norm).is_some())
    }
}

fn judge(limper: Limper, series: &Series, norm: Option<&Norm>) -> Option<Finding> {
    let (evidence, is_lasting) = series.compare(norm?)?;
    Some(Finding { limper, evidence, is_lasting })
}

/// Those that stand out even without the one rack that says most against them.
fn judge_servers(servers: &BTreeMap<Host, Paths>, norms: &mut Norms) -> BTreeMap<Host, Finding> {
    let verdict = |(&host, paths): (&Host, &Paths)| {
        paths.values().any(|it| it.total().has_late()).then_some(())?;
        let mut series = Series::default();
        without_the_worst(paths, Counts::lateness).for_each(|it| series.add(it));
        let norm = series.is_often_late().then(|| norms.outside(host.rack))?;
        Some((host, judge(Limper::Server(host.server), &series, norm)?))
    };
    servers.iter().filter(|(_, paths)| paths.len() > 1).filter_map(verdict).collect()
}

/// One limping primary makes the way to every other server look slow, which must not become the norm.
fn norms(servers: &BTreeMap<Host, Paths>) -> Norms {
    let usual = |paths| total_without_the_worst(paths, Counts::slowness);
    Norms::new(Bar::NearlyWorst, servers.iter().map(|(host, paths)| (host.rack, usual(paths))))
}

/// All racks' but the one whose absence lowers `gravity` most, unless that is the only one.
fn without_the_worst(paths: &Paths, gravity: fn(&Counts) -> f64) -> impl Iterator<Item = &Series> {
    let all: Counts = paths.values().map(Series::total).sum();
    let rests = paths.iter().map(|(&rack, it)| (rack, gravity(&all.without(&it.total()))));
    let worst = rests.min_by(|a, b| a.1.total_cmp(&b.1)).filter(|_| paths.len() > 1);
    let others = paths.iter().filter(move |&(&rack, _)| worst.is_none_or(|(it, _)| it != rack));
    others.map(|(_, series)| series)
}

fn total_without_the_worst(paths: &Paths, gravity: fn(&Counts) -> f64) -> Counts {
    without_the_worst(paths, gravity).map(Series::total).sum()
}
