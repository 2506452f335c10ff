//! Turns the difference between one second's reports and the next's into sentences.
//!
//! Invariant: things that change alike in the same second make one event, so a rack's failure does
//! not push everything else out. What a manager finds when it starts is no event.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::{GatewayId, LaneId, ServerId};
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
    /// The drives whose silence the last observation kept to itself.
    held_back: BTreeSet<DriveId>,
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
        let with_stalls = view.fleet.with_stalls.iter().filter_map(|&drive| view.bay(drive));
        let copies = with_stalls.flat_map(|bay| &bay.copies);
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
        let mut scene = Scene::of(view, reaches_etcd, rebuild);
        self.hold_back_partial_silence(&mut scene, |drive| view.map.drives[drive].shard.server);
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

    /// A dying server's connections close one after another, and an observation can fall between
    /// them. So while some of a server's drives still answer, the others' silence waits one more.
    fn hold_back_partial_silence(
        &mut self,
        scene: &mut Scene,
        server_of: impl Fn(&DriveId) -> ServerId,
    ) {
        let answering = scene.drives.iter().filter(|&(_, &it)| it != DriveCondition::Silent);
        let answering: BTreeSet<_> = answering.map(|(drive, _)| server_of(drive)).collect();
        let has_waited = std::mem::take(&mut self.held_back);
        for (drive, condition) in &mut scene.drives {
            if *condition == DriveCondition::Silent
                && let Some(&before) = self.seen.drives.get(drive).filter(|&it| it != condition)
                && answering.contains(&server_of(drive))
                && !has_waited.contains(drive)
            {
                *condition = before;
                scene.full.extend(self.seen.full.get(drive));
                self.held_back.insert(*drive);
            }
        }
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

#[cfg(test)]
mod tests {
    use DriveCondition::{Silent, Up};

    use super::*;

    /// What the events make of each second's conditions of one server's two drives.
    fn seen(seconds: &[[DriveCondition; 2]]) -> Vec<Vec<DriveCondition>> {
        let mut events = Events::default();
        let observe = |&conditions: &[DriveCondition; 2]| {
            let drives = [DriveId(1), DriveId(2)].into_iter().zip(conditions).collect();
            let mut scene = Scene { drives, ..Scene::default() };
            events.hold_back_partial_silence(&mut scene, |_| ServerId(1));
            events.seen = scene;
            events.seen.drives.values().copied().collect()
        };
        seconds.iter().map(observe).collect()
    }

    #[test]
    fn a_server_that_dies_during_an_observation_makes_one_event() {
        let seconds = [[Up, Up], [Silent, Up], [Silent, Silent]];
        assert_eq!(seen(&seconds), [[Up, Up], [Up, Up], [Silent, Silent]]);
    }

    #[test]
    fn one_silent_drive_is_reported_a_second_later_and_a_whole_server_at_once() {
        let seconds = [[Up, Up], [Silent, Up], [Silent, Up], [Silent, Up]];
        assert_eq!(seen(&seconds), [[Up, Up], [Up, Up], [Silent, Up], [Silent, Up]]);
        assert_eq!(seen(&[[Up, Up], [Silent, Silent]])[1], [Silent, Silent]);
    }
}
