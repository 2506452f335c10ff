//! Overlapping requests of every shape, among power cuts, full drives and kills at random stores,
//! against a model of what each sector may hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use holdfast_gateway::{Answer, Error, Limits, Request};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::rig::*;

/// Four blocks on either side of the border between the groups.
const SECTORS: Range<u64> = (FAR - 4) * 8..(FAR + 4) * 8;

/// Writes are named by numbers that rise in the order of submission; a zero's sectors hold 0.
#[derive(Default)]
struct Model {
    /// For each sector, the writes that it may hold, by name and with their value.
    may_hold: BTreeMap<u64, BTreeMap<u64, u64>>,
    pending: BTreeMap<u64, Pending>,
    reads_checked: u64,
}

enum Pending {
    Write(Range<u64>),
    Read(Range<u64>),
    /// With the newest acknowledged write to each sector when it was submitted.
    Flush(BTreeMap<u64, u64>),
}

struct Run {
    rig: Rig,
    random: Xoshiro256PlusPlus,
    model: Model,
    /// For each sector, the newest write that was acknowledged, and the newest that was flushed.
    acknowledged: BTreeMap<u64, u64>,
    flushed: BTreeMap<u64, u64>,
    /// What a read that is under way must at least see.
    floors: BTreeMap<u64, BTreeMap<u64, u64>>,
    last_tag: u64,
}

impl Run {
    fn submit(&mut self) {
        let start = self.random.random_range(SECTORS);
        let start = if self.random.random() { start / 8 * 8 } else { start };
        let length = [1, 3, 8, 8, 8, 16, 27][self.random.random_range(0..7)];
        let sectors = start..SECTORS.end.min(start + length);
        let (offset, length) = (start * 512, (sectors.end - start) as u32 * 512);
        let (name, fua) = (self.last_tag + 1, self.random.random_ratio(1, 6));
        let data = name.to_le_bytes().repeat(length as usize / 8).into();
        let (request, pending) = match self.random.random_range(0..10) {
            0..4 => (Request::Write { offset, data, fua }, Pending::Write(sectors)),
            4 => (Request::zero(offset, length, fua), Pending::Write(sectors)),
            5 => (Request::Flush, Pending::Flush(self.acknowledged.clone())),
            _ => (Request::Read { offset, length }, Pending::Read(sectors)),
        };
        match &pending {
            Pending::Write(sectors) => {
                let value = if matches!(request, Request::Zero { .. }) { 0 } else { name };
                for sector in sectors.clone() {
                    self.model.may_hold.get_mut(&sector).unwrap().insert(name, value);
                }
            }
            Pending::Read(_) => drop(self.floors.insert(name, self.acknowledged.clone())),
            Pending::Flush(_) => {}
        }
        self.last_tag = self.rig.submit_as(CLIENT, request);
        self.model.pending.insert(name, pending);
    }

    fn judge(&mut self) {
        for (name, result) in std::mem::take(&mut self.rig.answers) {
            match (self.model.pending.remove(&name).unwrap(), result) {
                (Pending::Write(_), Err(Error::NoSpace)) => {}
                (Pending::Write(sectors), Ok(_)) => sectors.for_each(|s| self.raise(s, name)),
                (Pending::Flush(covered), Ok(_)) => self.flushed.extend(covered),
                (Pending::Read(sectors), Ok(Answer::Data(data))) => {
                    let floors = self.floors.remove(&name).unwrap();
                    for (sector, bytes) in sectors.zip(data.joined().chunks(512)) {
                        let value = u64::from_le_bytes(bytes[..8].try_into().unwrap());
                        let mut allowed = self.model.may_hold[&sector].range(floors[&sector]..name);
                        let seen = allowed.find(|&(_, &held)| held == value);
                        let (&seen, _) = seen.unwrap_or_else(|| panic!("{sector} holds {value}"));
                        self.raise(sector, seen);
                    }
                    self.model.reads_checked += 1;
                }
                (_, result) => panic!("request {name} ended with {result:?}"),
            }
        }
    }

    fn raise(&mut self, sector: u64, name: u64) {
        self.acknowledged.entry(sector).and_modify(|newest| *newest = name.max(*newest));
    }

    fn step(&mut self) {
        let index = self.random.random_range(0..2);
        let group = &mut self.rig.groups[index];
        match self.random.random_range(0..200) {
            0..30 => self.submit(),
            30..90 => drop(group.step()),
            90..160 => drop(self.rig.deliver(index)),
            160..175 => group.harden(self.random.random_range(0..4)),
            175..190 => group.report(),
            190..192 => group.cut_power(),
            192 => group.full = !group.full && self.random.random(),
            193 => group.tight_lipped ^= true,
            194 => self.rig.host.kill_after(self.random.random_range(0..12)),
            195 if self.random.random_ratio(1, 4) => self.lose_the_host(),
            _ => self.rig.now.0 += 20_000_000,
        }
        self.rig.collect();
        self.judge();
        if self.rig.host.is_killed() {
            self.restart();
        }
    }

    fn restart(&mut self) {
        self.model.pending.clear();
        self.rig.groups.iter_mut().for_each(|group| group.frozen = true);
        self.rig.restart();
        self.rig.groups.iter_mut().for_each(|group| group.frozen = false);
    }

    /// The guest dies too, so only what it flushed is promised to its successor.
    fn lose_the_host(&mut self) {
        self.rig.groups.iter_mut().for_each(|group| group.cut_power());
        self.rig.host = Default::default();
        self.acknowledged = self.flushed.clone();
        self.restart();
    }
}

#[test]
fn every_read_is_right_whatever_happens() {
    let (mut reads, mut reached) = (0, BTreeSet::new());
    for seed in 0..400 {
        let retained_bytes = [64 << 10, 1 << 20][seed as usize % 2];
        let zeros: BTreeMap<_, _> = SECTORS.map(|sector| (sector, 0)).collect();
        let may_hold = SECTORS.map(|sector| (sector, [(0, 0)].into())).collect();
        let mut run = Run {
            rig: Rig::with_limits(Limits { retained_bytes, ..Limits::default() }),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            model: Model { may_hold, ..Model::default() },
            acknowledged: zeros.clone(),
            flushed: zeros,
            floors: BTreeMap::new(),
            last_tag: 0,
        };
        (0..5000).for_each(|_| run.step());
        run.rig.host.revive();
        for _ in 0..2000 {
            if run.model.pending.is_empty() {
                break;
            }
            run.rig.pass(20);
            run.rig.save();
            run.judge();
        }
        assert!(run.model.pending.is_empty(), "seed {seed} is stuck");
        reads += run.model.reads_checked;
        let paths = run.rig.lane.rare_paths().into_iter();
        reached.extend(paths.filter(|&(_, count)| count > 0).map(|(name, _)| name));
    }
    assert!(reads > 20_000 && reached.len() >= 7, "{reads} reads, and only {reached:?}");
}
