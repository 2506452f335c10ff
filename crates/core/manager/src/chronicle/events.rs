//! Turns the difference between one second's reports and the next's into sentences.
//!
//! Invariant: things that change alike in the same second make one event, so a rack's failure does
//! not push everything else out. What a manager finds when it starts is no event.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::{GatewayId, LaneId};
use holdfast_wire::control::CopyState;

use crate::api::{DriveCondition, Event, Rebuild, Tone};
use crate::diagnosis::{describe_limper, some};
use crate::fleet::View;
use crate::mirror::Limper;

const KEPT: usize = 100;
/// By then every process that runs has reported.
const WARM_UP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Events {
    log: VecDeque<(Time, Tone, String)>,
    started: Option<Time>,
    seen: Scene,
}

#[derive(Default)]
struct Scene {
    reaches_etcd: bool,
    drives: BTreeMap<DriveId, DriveCondition>,
    full: BTreeSet<DriveId>,
    gateways: BTreeMap<GatewayId, bool>,
    stalled: BTreeSet<GroupId>,
    limping: BTreeSet<Limper>,
    rebuild: Option<Rebuild>,
    scrub_round: u64,
}

impl Scene {
    fn of(view: View, reaches_etcd: bool, rebuild: Option<Rebuild>) -> Self {
        let bays = || view.reports().flat_map(|(_, report)| &report.drives);
        let copies = bays().flat_map(|bay| &bay.copies);
        let stalled = copies.filter(|copy| matches!(copy.state, CopyState::Stalled(_)));
        let gateways = view.map.gateways.iter().map(|(&gateway, record)| {
            let mut lanes = (0..record.info.lanes).map(|index| LaneId { gateway, index });
            (gateway, lanes.all(|lane| view.lane(lane).is_some()))
        });
        Self {
            reaches_etcd,
            drives: view.map.drives.keys().map(|&drive| (drive, view.condition(drive))).collect(),
            full: bays().filter(|bay| bay.full).filter_map(|bay| bay.drive).collect(),
            gateways: gateways.collect(),
            stalled: stalled.map(|copy| copy.group).collect(),
            limping: view.map.notices.limps.keys().copied().collect(),
            rebuild,
            scrub_round: view.map.scrub_round,
        }
    }
}

impl Events {
    pub fn recent(&self, now: Time) -> Vec<Event> {
        let shown = |(at, tone, text): &(Time, Tone, String)| Event {
            age_ms: super::millis(now - *at),
            tone: *tone,
            text: text.clone(),
        };
        self.log.iter().rev().map(shown).collect()
    }

    pub fn observe(&mut self, view: View, reaches_etcd: bool, rebuild: Option<Rebuild>) {
        let scene = Scene::of(view, reaches_etcd, rebuild);
        if self.started.is_none() {
            self.log.push_back((view.now, Tone::Neutral, "This manager started.".to_owned()));
        }
        if view.now - *self.started.get_or_insert(view.now) >= WARM_UP {
            let changes =
                [drives, limps, gateways, cluster].map(|find| find(view, &self.seen, &scene));
            for (tone, text) in changes.into_iter().flatten() {
                tracing::info!(event = ?tone, "{text}");
                self.log.push_back((view.now, tone, text));
            }
            self.log.drain(..self.log.len().saturating_sub(KEPT));
        }
        self.seen = scene;
    }
}

type Changes = Vec<(Tone, String)>;

fn drives(view: View, then: &Scene, now: &Scene) -> Changes {
    let mut changed = BTreeMap::<_, Vec<_>>::new();
    for (drive, &condition) in &now.drives {
        let what = match (then.drives.get(drive), condition) {
            (Some(&before), _) if before == condition => {
                match (then.full.contains(drive), now.full.contains(drive)) {
                    (false, true) => (Tone::Bad, "Full"),
                    (true, false) => (Tone::Good, "No longer full"),
                    _ => continue,
                }
            }
            (None, _) => (Tone::Neutral, "Added"),
            (_, DriveCondition::Starting) => continue,
            (_, DriveCondition::Up) => (Tone::Good, "Up"),
            (_, DriveCondition::Silent) => (Tone::Bad, "Silent"),
            (_, DriveCondition::Hung) => (Tone::Bad, "Hung"),
            (_, DriveCondition::Failed) => (Tone::Bad, "Failed"),
            (_, DriveCondition::Replaced) => (Tone::Neutral, "Replaced"),
        };
        changed.entry(what).or_default().push(&view.map.drives[drive]);
    }
    let sentences = changed.into_iter().map(|((tone, what), drives)| {
        let servers: BTreeSet<_> = drives.iter().map(|drive| &drive.server).collect();
        let servers: Vec<_> = servers.into_iter().collect();
        match drives.as_slice() {
            [drive] => (tone, format!("{what}: drive {}:{}.", drive.server, drive.slot)),
            _ => {
                (tone, format!("{what}: {} drives of {}.", drives.len(), some("server", &servers)))
            }
        }
    });
    sentences.collect()
}

fn limps(view: View, then: &Scene, now: &Scene) -> Changes {
    let sentence = |(from, to, tone, what): (&Scene, &Scene, Tone, &str)| {
        let limpers = to.limping.difference(&from.limping).map(|&it| describe_limper(view.map, it));
        let names: Vec<_> = limpers.map(|(kind, name)| format!("{kind} {name}")).collect();
        (!names.is_empty()).then(|| (tone, format!("{what}: {}.", names.join(", "))))
    };
    [(then, now, Tone::Bad, "Limping, and left out"), (now, then, Tone::Good, "No longer limping")]
        .into_iter()
        .flat_map(sentence)
        .collect()
}

fn gateways(view: View, then: &Scene, now: &Scene) -> Changes {
    let sentence = |(up, tone, what): (bool, Tone, &str)| {
        let changed = now.gateways.iter().filter(|&(gateway, &is_up)| {
            is_up == up && then.gateways.get(gateway).copied().unwrap_or(false) != up
        });
        let names: Vec<_> = changed.map(|(id, _)| &view.map.gateways[id].info.name).collect();
        (!names.is_empty()).then(|| (tone, format!("{what}: {}.", some("gateway", &names))))
    };
    [(false, Tone::Bad, "Silent"), (true, Tone::Good, "Up")]
        .into_iter()
        .flat_map(sentence)
        .collect()
}

fn cluster(_: View, then: &Scene, now: &Scene) -> Changes {
    let mut changes = Vec::new();
    let mut note = |tone, text: &str| changes.push((tone, text.to_owned()));
    match (then.reaches_etcd, now.reaches_etcd) {
        (true, false) => note(Tone::Bad, "This manager has lost touch with etcd."),
        (false, true) => note(Tone::Good, "etcd answers."),
        _ => {}
    }
    for (from, to, tone, what) in
        [(then, now, Tone::Bad, "Stalled"), (now, then, Tone::Good, "No longer stalled")]
    {
        let groups: Vec<_> = to.stalled.difference(&from.stalled).collect();
        if !groups.is_empty() {
            note(tone, &format!("{what}: {}.", some("group", &groups)));
        }
    }
    match (then.rebuild, now.rebuild) {
        (None, Some(_)) => note(Tone::Neutral, "Copies began to catch up."),
        (Some(_), None) => note(Tone::Good, "No copy is catching up any more."),
        _ => {}
    }
    if now.scrub_round > then.scrub_round {
        note(Tone::Neutral, "A scrub of every drive began.");
    }
    changes
}
