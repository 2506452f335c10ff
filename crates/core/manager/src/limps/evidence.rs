//! Pools the primaries' timings across groups, and tells a drive, a server and a path apart.
//!
//! Invariant: a server is accused only by servers of two other racks, because a primary with a bad
//! link finds all its followers late. What one rack alone says is held against the path from it.
//! Gateways have no say at all.

use std::collections::BTreeMap;

use holdfast_block::DriveId;
use holdfast_map::{RackId, ServerId};
use holdfast_plant::planted;
use holdfast_wire::lateness::{Lateness, LatenessReport};

use super::series::{Counts, Norm, Series};
use crate::mirror::{Evidence, Limper, Mirror};

/// In thousandths of its writes. Anything less may be the trace of a server in the accusing rack
/// whose own limp is too slight to stand out.
const LEAST_FOR_A_PATH: u16 = 20;

#[derive(Clone, Copy)]
pub struct Finding {
    pub limper: Limper,
    pub evidence: Evidence,
    pub is_lasting: bool,
}

/// Each suspect is listed under its own rack. Its peers are the suspects of the other racks, so that
/// a whole rack can stand out too.
#[derive(Default)]
pub struct Pool {
    drives: BTreeMap<(RackId, DriveId), Series>,
    /// The lateness on the way to each server, by the rack of the primaries that saw it.
    servers: BTreeMap<(RackId, ServerId), BTreeMap<RackId, Series>>,
}

impl Pool {
    pub fn add(&mut self, map: &Mirror, report: &LatenessReport) {
        for &(drive, Lateness { operations, blocks, in_drive, on_the_way }) in &report.drives {
            let Some(record) = map.drives.get(&drive) else { continue };
            let rack = RackId::named(&record.rack);
            self.drives.entry((rack, drive)).or_default().note(operations, blocks, in_drive);
            if rack != report.rack {
                let paths = self.servers.entry((rack, record.shard.server)).or_default();
                paths.entry(report.rack).or_default().note(operations, blocks, on_the_way);
            }
        }
    }

    /// Returns those that stand out: servers, then drives, then paths, and of each the gravest first.
    pub fn end_round(&mut self) -> Vec<Finding> {
        let mut findings = self.judge_servers_and_paths();
        let norms = norms(self.drives.iter().map(|(&(rack, _), series)| (rack, series.total())));
        for (&(rack, drive), series) in &self.drives {
            findings.extend(judge(Limper::Drive(drive), series, norms.get(&rack)));
        }
        findings.sort_by_key(|Finding { limper, evidence, .. }| {
            let kind = match limper {
                Limper::Server(_) => 0,
                Limper::Drive(_) => 1,
                Limper::Path { .. } => 2,
            };
            (kind, std::cmp::Reverse(evidence.late_by * evidence.per_mille.into()))
        });

        let goes_on = |series: &mut Series| {
            series.begin_round();
            !series.total().is_empty()
        };
        self.drives.retain(|_, series| goes_on(series));
        self.servers.values_mut().for_each(|paths| paths.retain(|_, series| goes_on(series)));
        self.servers.retain(|_, paths| !paths.is_empty());
        findings
    }

    fn judge_servers_and_paths(&self) -> Vec<Finding> {
        let pooled: Vec<_> = self.servers.values().map(without_the_worst).collect();
        let servers = || self.servers.iter().zip(&pooled);
        let norms = norms(servers().map(|((&(rack, _), _), series)| (rack, series.total())));
        let (mut findings, mut racks_in_doubt) = (Vec::new(), Vec::new());
        for ((&(rack, server), _), series) in servers().filter(|((_, paths), _)| paths.len() > 1) {
            if let Some(finding) = judge(Limper::Server(server), series, norms.get(&rack)) {
                findings.push(finding);
                racks_in_doubt.push(rack);
            }
        }
        for (&(rack, server), paths) in &self.servers {
            if findings.iter().any(|finding| finding.limper == Limper::Server(server)) {
                continue;
            }
            for (&from, series) in paths.iter().filter(|(it, _)| !racks_in_doubt.contains(it)) {
                let finding = judge(Limper::Path { from, server }, series, norms.get(&rack));
                findings.extend(finding.filter(|it| it.evidence.per_mille >= LEAST_FOR_A_PATH));
            }
        }
        findings
    }
}

fn judge(limper: Limper, series: &Series, norm: Option<&Norm>) -> Option<Finding> {
    let (evidence, is_lasting) = series.compare(norm?)?;
    Some(Finding { limper, evidence, is_lasting })
}

/// What all racks say of a server, but for the one that complains most, unless that is the only one.
fn without_the_worst(paths: &BTreeMap<RackId, Series>) -> Series {
    let gravities = paths.iter().map(|(&rack, series)| (rack, series.total().gravity()));
    let mut worst = gravities.max_by(|a, b| a.1.total_cmp(&b.1)).filter(|_| paths.len() > 1);
    if planted("one-rack-convicts") {
        worst = None;
    }
    let mut pooled = Series::default();
    let others = paths.iter().filter(|&(&rack, _)| worst.is_none_or(|(it, _)| it != rack));
    others.for_each(|(_, series)| pooled.add(series));
    pooled
}

/// For each rack, what is usual outside it.
fn norms(suspects: impl Iterator<Item = (RackId, Counts)>) -> BTreeMap<RackId, Norm> {
    let mut by_rack = BTreeMap::<_, Vec<_>>::new();
    for (rack, counts) in suspects.filter(|(_, counts)| !counts.is_empty()) {
        by_rack.entry(rack).or_default().push(counts);
    }
    let outside = |&rack: &RackId| {
        let others = by_rack.iter().filter(|&(&other, _)| other != rack);
        let peers: Vec<_> = others.flat_map(|(_, counts)| counts).copied().collect();
        Some((rack, Norm::among(&peers)?))
    };
    by_rack.keys().filter_map(outside).collect()
}
