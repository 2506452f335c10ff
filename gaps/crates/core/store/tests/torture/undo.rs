//! Tails in several groups and layers, on drives that fill up, page and compact, with cuts at any moment.
//!
//! Invariant: after a cut the store is exactly a prefix of what it was given, and so is all that lies
//! beneath its tails. Each step is numbered in the store's count of starts, which tells that prefix.

use std::collections::{BTreeMap, VecDeque};

use holdfast_block::{
    Block, BlockSet, Extent, GroupId, LayerId, Layers, ObjectKey, Version, VolumeId,
};
use holdfast_store::{Change, Entry, Ticket, Unsettled};
use rand::{Rng, SeedableRng};

use crate::campaign::{Tally, campaign};
use crate::model::{Cell, State, Step};
use crate::rig::Rig;
use crate::workload::{Random, payload, pick, version};

#[derive(Clone)]
enum Act {
    Submit(Entry, Option<Unsettled>),
    Settle(GroupId, Version),
    TakeBack(GroupId, ObjectKey, u16, Version),
}

#[derive(Clone)]
struct Pending {
    version: Version,
    complete_through: Option<Version>,
    object: ObjectKey,
    cells: BTreeMap<u16, Cell>,
}

#[derive(Clone, Default)]
struct Model {
    settled: State,
    tails: BTreeMap<GroupId, VecDeque<Pending>>,
}

fn blocks_of(change: &Change) -> Option<(ObjectKey, BlockSet)> {
    match change {
        Change::Write { extent, .. } | Change::Zero { extent, .. } => {
            Some((extent.object, extent.blocks()))
        }
        Change::Restore { object, blocks } => {
            Some((*object, blocks.iter().map(|it| it.0).collect()))
        }
        _ => None,
    }
}

impl Model {
    /// Says whether anything left a tail unsettled.
    fn apply(&mut self, act: &Act) -> bool {
        match *act {
            Act::Settle(group, through) => {
                let tail = self.tails.entry(group).or_default();
                while let Some(it) = tail.pop_front_if(|it| it.version <= through) {
                    self.settled.set((group, it.object), it.cells);
                }
                false
            }
            Act::TakeBack(group, object, block, after) => self.remove(group, |it, index| {
                let may_go = after < it.version && it.complete_through.is_none_or(|it| after <= it);
                may_go && (it.object, index) == (object, block)
            }),
            Act::Submit(ref entry @ Entry { group, ref change, head }, terms) => {
                terms.inspect(|it| _ = self.apply(&Act::Settle(group, it.settled)));
                let (step, blocks) = (Step::Entry(entry.clone()), blocks_of(change));
                if let Some((terms, (object, blocks))) =
                    terms.zip(blocks.filter(|it| it.1 != BlockSet::ALL))
                {
                    let mut alone = State::default();
                    alone.apply(&step);
                    let cells =
                        blocks.iter().map(|it| (it, alone.cell((group, object), it))).collect();
                    let (version, complete_through) = (head.unwrap(), terms.complete_through);
                    let change = Pending { version, complete_through, object, cells };
                    self.tails.entry(group).or_default().push_back(change);
                    self.settled.heads.insert(group, version);
                    return false;
                }
                self.settled.apply(&step);
                self.remove(group, |it, index| match (change, blocks) {
                    (Change::Delete { volume }, _) => it.object.volume == *volume,
                    (_, Some((object, blocks))) => it.object == object && blocks.contains(index),
                    _ => true,
                })
            }
        }
    }

    fn remove(&mut self, group: GroupId, goes: impl Fn(&Pending, u16) -> bool) -> bool {
        let (tail, mut any) = (self.tails.entry(group).or_default(), false);
        tail.retain_mut(|change| {
            let gone: Vec<_> =
                change.cells.keys().copied().filter(|&it| goes(change, it)).collect();
            gone.iter().for_each(|index| any |= change.cells.remove(index).is_some());
            !change.cells.is_empty()
        });
        any
    }

    fn present(&self) -> State {
        let mut state = self.settled.clone();
        for (&group, tail) in &self.tails {
            tail.iter().for_each(|it| state.set((group, it.object), it.cells.clone()));
        }
        state
    }
}

struct Run {
    rig: Rig,
    random: Random,
    model: Model,
    /// As of the last start, and the acts since, whose tickets are durable if theirs are.
    floor: Model,
    acts: Vec<(Act, Ticket)>,
}

impl Run {
    fn perform(&mut self, act: Act, tally: &mut Tally) {
        let store = self.rig.store();
        let has_taken = match act.clone() {
            Act::Submit(entry, terms) => {
                let answer = match terms {
                    Some(terms) => store.submit_unsettled(entry, terms),
                    None => store.submit(entry),
                };
                if answer.is_err() {
                    return tally.hit("refusals");
                }
                None
            }
            Act::Settle(group, through) => {
                store.settle(group, through);
                None
            }
            Act::TakeBack(group, object, block, after) => {
                Some(store.take_back(group, object, block as u8, after))
            }
        };
        let has_removed = self.model.apply(&act);
        assert!(has_taken.is_none_or(|it| it == has_removed), "it should say {has_removed}");
        tally.add("blocks taken back", has_taken == Some(true));
        tally.add(
            "blocks taken back on a full drive",
            has_taken == Some(true) && store.space().writable < 64,
        );
        self.model.settled.starts += 1;
        self.acts.push((act, store.set_starts(self.model.settled.starts).unwrap()));
    }

    fn crash(&mut self, tally: &mut Tally) {
        let (durable, activity) = (self.rig.store().durable(), self.rig.store().activity());
        tally.add("cuts during a checkpoint", activity.checkpoint);
        tally.add("cuts during a compaction", activity.compaction);
        tally.add("cuts of a tree of two levels", activity.index_levels > 1);
        if self.random.random_ratio(1, 4) {
            self.rig.kill()
        } else {
            self.rig.power_cut()
        }
        self.rig.open(false).unwrap();
        let kept = (self.rig.store().starts() - self.floor.settled.starts) as usize;
        assert!(self.acts[kept..].iter().all(|it| !durable.covers(it.1)), "a saved step is gone");
        self.acts.drain(..).take(kept).for_each(|(act, _)| _ = self.floor.apply(&act));
        self.floor.settled.starts += kept as u64;
        self.model = self.floor.clone();
        self.check();
    }

    fn check(&mut self) {
        self.rig.expect(self.model.present());
        self.rig.expect_current();
    }
}

#[test]
fn tails_and_all_that_lies_beneath_them_survive_any_cut() {
    torture(24, false);
}

#[test]
fn so_do_tails_that_are_too_long_for_the_free_rows() {
    torture(200, true);
}

fn torture(longest_tail: usize, fills_rows: bool) {
    let tally = campaign(60, |seed, tally| {
        let (rig, random) = (Rig::varied_or_large(seed), Random::seed_from_u64(seed));
        let (model, floor, acts) = Default::default();
        let mut run = Run { rig, random, model, floor, acts };
        for name in (0..run.rig.store().metadata_free()).filter(|_| fills_rows) {
            let change = Change::Metadata { name, value: Some(Default::default()) };
            run.perform(Act::Submit(Entry { group: GroupId(9), change, head: None }, None), tally);
        }
        let (objects, longest) =
            (pick(&mut run.random, &[1, 3, 20]), pick(&mut run.random, &[1, 8, 24]));
        let first_block = pick(&mut run.random, &[0, 224]);
        for sequence in 1..600 {
            let random = &mut run.random;
            let (group, head) = (GroupId(random.random_range(0..3)), Some(version(sequence)));
            let (volume, layer) =
                (VolumeId(random.random_range(0..2)), LayerId(random.random_range(0..3)));
            let object = ObjectKey { volume, layer, index: random.random_range(0..objects) };
            let count = random.random_range(1..=longest);
            let extent =
                Extent { object, first: first_block + random.random_range(0..=32 - count), count };
            let older = version(sequence.saturating_sub(random.random_range(1..200)));
            let tail = run.model.tails.entry(group).or_default();
            let absent = |blocks: BlockSet| Change::Restore {
                object,
                blocks: blocks.iter().map(|it| (it, Block::ABSENT)).collect(),
            };
            let change = match random.random_range(0..200) {
                0 => Change::Delete { volume },
                1 if seed % 4 == 0 => Change::DropGroup,
                1..8 => absent(BlockSet::ALL),
                8..20 => absent(extent.indices().step_by(2).collect()),
                20..50 => Change::Zero { extent, version: version(sequence) },
                _ => {
                    let payload = payload(extent, |index| sequence << 8 | u64::from(index));
                    Change::Write { extent, version: version(sequence), payload }
                }
            };
            let complete_through = random.random_ratio(1, 8).then_some(older);
            let settled = if random.random_ratio(1, 4) { older } else { Version::ZERO };
            let acts = match random.random_range(0..100) {
                0..60 if tail.len() < longest_tail => {
                    let terms = Unsettled { settled, complete_through };
                    vec![Act::Submit(Entry { group, change, head }, Some(terms))]
                }
                0..66 => vec![Act::Settle(group, older)],
                66..76 => vec![Act::Submit(Entry { group, change, head }, None)],
                76..90 if !tail.is_empty() => {
                    let it = &tail[random.random_range(0..tail.len())];
                    let blocks = it.cells.keys().step_by(random.random_range(1..4));
                    blocks.map(|&block| Act::TakeBack(group, it.object, block, older)).collect()
                }
                90..97 => {
                    run.rig.store().request_checkpoint();
                    Vec::new()
                }
                _ => {
                    run.crash(tally);
                    Vec::new()
                }
            };
            for act in acts {
                run.perform(act, tally);
            }
            run.rig.expect(run.model.present());
            run.rig.read_through((group, object), extent.blocks(), &Layers::up_to(layer));
            run.rig.list(group, None, older, 1000);
            let most_turns = pick(&mut run.random, &[1, 4, 12, 100]);
            run.rig.idle(run.random.random_range(0..most_turns));
        }
        run.crash(tally);
        for (group, tail) in run.model.tails.clone() {
            for (object, block) in
                tail.iter().flat_map(|it| it.cells.keys().map(|at| (it.object, *at)))
            {
                run.perform(Act::TakeBack(group, object, block, Version::ZERO), tally);
            }
        }
        run.check();
        run.rig.audit();
    });
    tally.require_each(&[
        "refusals",
        "blocks taken back on a full drive",
        "cuts during a checkpoint",
        "cuts during a compaction",
        "cuts of a tree of two levels",
    ]);
}
