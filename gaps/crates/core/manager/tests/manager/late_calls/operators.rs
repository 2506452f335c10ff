//! Two random operators at once, whose calls are late, repeated and unanswered, among managers that crash.

mod draw;
mod judge;

use std::collections::BTreeSet;

use holdfast_manager::api::*;
use holdfast_manager::etcd::Revision;
use holdfast_map::{Endpoint, Move};
use holdfast_wire::control::{self, FromManager, LaneReport, ToManager, VolumeReport};

use self::draw::{Dice, KINDS, draw, kind_of};
use self::judge::{Judge, serial_of};
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::volumes::{lane, start, volume_report};
use crate::world::{ManagerNode, World};

const SEEDS: u64 = 24;
const TICKS: u64 = 30_000;

pub struct Order {
    request: Request,
    seen: Revision,
}

/// A try of the order with this number, once it has reached a manager.
struct Try {
    order: usize,
    call: u64,
}

struct Run {
    world: World,
    dice: Dice,
    judge: Judge,
    /// The try that each operator is waiting for, and since which tick.
    operators: [Option<(Try, u64)>; 2],
    /// The tick at which each arrives, and its order.
    late: BTreeSet<(u64, usize)>,
    successes: BTreeSet<u64>,
}

#[test]
fn two_random_operators_destroy_only_what_they_meant_to() {
    let mut successes = BTreeSet::new();
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut world = World::healthy(3, 3, 1);
        world.managers[0].commits = Some(Vec::new());
        start(&mut world, 0, "a", 1);
        let (judge, operators, late) = Default::default();
        let mut run = Run { world, dice: Dice(seed), judge, operators, late, successes };
        (0..TICKS).for_each(|tick| run.tick(tick));
        run.conclude();
        successes = run.successes;
    }
    assert_eq!(successes, (0..KINDS).collect(), "some kind of request never succeeded");
}

impl Run {
    fn tick(&mut self, tick: u64) {
        self.trouble_managers(tick);
        self.run_gateway(tick);
        (0..2).for_each(|operator| self.operate(operator, tick));
        while self.late.first().is_some_and(|it| it.0 <= tick) {
            let (_, order) = self.late.pop_first().unwrap();
            self.send(order);
        }
        self.world.tick();
        self.judge_commits();
    }

    fn judge_commits(&mut self) {
        let commits = self.world.managers[0].commits.replace(Vec::new());
        commits.into_iter().flatten().for_each(|it| self.judge.check(it));
    }

    /// The faults end. All that has been ordered must then come to rest, and be on the drives.
    fn conclude(&mut self) {
        self.world.managers[1..].fill_with(|| ManagerNode::new(self.world.now));
        self.world.run(20);
        self.judge_commits();
        self.judge.check_successes();
        let unsaved = self.world.etcd.entries.keys().find(|it| it.contains("intents/"));
        assert_eq!(unsaved, None, "a change is never saved");
        lose_etcd_and_managers(&mut self.world);
        assert_eq!(rebuild(&mut self.world, 0, APPLY).state, MapRebuildState::Done);
        self.world.run_until_healthy(30);
        let (core, now) = (&self.world.managers[0].core, self.world.now);
        self.judge.check_rebuilt(&core.volumes(now), &core.projects(now));
    }

    /// The first is spared, since the judge watches through it. The last has a wrong date.
    fn trouble_managers(&mut self, tick: u64) {
        let victim = 1 + self.dice.below(2) as usize;
        let node = &mut self.world.managers[victim];
        match self.dice.below(1000) {
            0 => *node = ManagerNode::new(self.world.now),
            1..10 => node.answers_lost = 1,
            10..20 => _ = node.held_edits.get_or_insert_default(),
            20..100 if node.held_edits.as_ref().is_some_and(|it| !it.is_empty()) => {
                self.world.release_edits(victim)
            }
            _ => {}
        }
        for (node, skew) in self.world.managers.iter_mut().zip([0, 0, 1 << 25]) {
            node.core.handle_clock(1_800_000_000 + tick / 100 + skew);
        }
    }

    /// Gateway a mostly lets go when it is asked. Gateway b only starts now and then, and says nothing.
    fn run_gateway(&mut self, tick: u64) {
        if tick.is_multiple_of(3000) {
            start(&mut self.world, 0, "b", tick + 1);
        } else if !tick.is_multiple_of(10) {
            return;
        }
        let mut volumes = Vec::new();
        for (_, message) in self.world.to_lanes.drain(..).filter(|it| it.0 == lane("a")) {
            let FromManager::Grants { grants, .. } = message else { continue };
            volumes.clear();
            for grant in grants {
                let Some(volume) = self.judge.volume(grant.volume.id) else { continue };
                let step = if self.dice.below(5) == 0 { Move::Keep } else { Move::Yield };
                let (serial, step) =
                    (grant.attachments.serial, grant.attachments.leaving.map(|_| step));
                volumes.push(VolumeReport {
                    serial,
                    step,
                    ..volume_report(volume, control::VolumeState::Serving)
                });
            }
        }
        let report = ToManager::LaneReport(LaneReport { volumes, ..LaneReport::default() });
        self.world.tell(0, Endpoint::Lane(lane("a")), report);
    }

    fn operate(&mut self, operator: usize, tick: u64) {
        let order = match self.operators[operator].take() {
            Some((it, since)) => match self.world.answer_if_given(it.call) {
                None if tick < since + 30 => return self.operators[operator] = Some((it, since)),
                Some(Ok(_)) => {
                    self.successes.extend(kind_of(&self.judge.orders[it.order].request));
                    return self.judge.note_success(it.order, self.world.etcd.revision());
                }
                None | Some(Err(Error { kind: ErrorKind::Unavailable, .. }))
                    if self.dice.below(2) == 0 =>
                {
                    it.order
                }
                _ => return,
            },
            None => {
                let Some(request) = draw(&mut self.dice, &self.judge.now.volumes) else { return };
                self.judge.orders.push(Order { request, seen: self.judge.now.revision });
                self.judge.orders.len() - 1
            }
        };
        // A try is held up, and its operator may or may not try again meanwhile.
        let is_late = self.dice.below(2) == 0;
        if is_late {
            let most = if self.dice.below(8) == 0 { 3000 } else { 150 };
            self.late.insert((tick + self.dice.below(most), order));
        }
        if !is_late || self.dice.below(3) == 0 {
            self.operators[operator] = Some((self.send(order), tick));
        }
    }

    fn send(&mut self, order: usize) -> Try {
        let (Order { request, seen }, manager) = (&self.judge.orders[order], self.dice.below(3));
        // Its token alone must keep a creation from acting twice.
        let call = match serial_of(request).filter(|_| order.is_multiple_of(2)) {
            Some(_) => self.world.ask(manager as usize, request.clone()),
            None => self.world.ask_as_of(manager as usize, request.clone(), *seen),
        };
        Try { order, call }
    }
}
