//! One drive's histories: batches, barriers, cuts, harms and recoveries, in every order.
//!
//! Invariant: only a barrier that the drive obeys empties its cache, and a cut decides each sector apart.

use std::collections::{BTreeSet, HashSet};

use super::recovery::{self, Recovered};
use super::{Cut, Harms, Outcome, Proof, Rule, Shadows};

pub const MOST_BATCHES: usize = 4;
const MOST_PLACES: u8 = 3;
const FIRST_FRAME: usize = 3 + 2 * MOST_PLACES as usize;

/// What a place holds. A frame is one block, so a batch's number is its place in the journal too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Contents {
    /// Whole, and of no session that matters.
    Old,
    Garbled,
    Frame {
        session: u8,
        durable: u8,
    },
    Data {
        session: u8,
    },
    Seal {
        session: u8,
        end: u8,
        next_end: u8,
    },
    /// Of the shadow of batch `at`, which has so many `sectors`. With none it is a seal, which takes one.
    Stamp {
        session: u8,
        at: u8,
        durable: u8,
        sectors: u8,
    },
    /// Its session owns the journal from `first`, and says whether a recovery has dropped something.
    Superblock {
        session: u8,
        first: u8,
        proof: Proof,
        doubts: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Place {
    Superblock,
    Frame(u8),
    Data(u8),
    Seal(u8),
    /// One of the places for shadows, and one of its two sectors.
    Sector(u8, u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Disk([Contents; FIRST_FRAME + 2 * MOST_BATCHES]);

pub type Write = (Place, Contents);

impl Disk {
    fn index(place: Place) -> usize {
        match place {
            Place::Superblock => 0,
            Place::Seal(n) => 1 + usize::from(n),
            Place::Sector(n, sector) => 3 + usize::from(2 * n + sector),
            Place::Frame(n) => FIRST_FRAME + 2 * usize::from(n),
            Place::Data(n) => FIRST_FRAME + 1 + 2 * usize::from(n),
        }
    }

    pub fn get(&self, place: Place) -> Contents {
        self.0.get(Self::index(place)).copied().unwrap_or(Contents::Old)
    }

    fn with(mut self, writes: impl IntoIterator<Item = Write>) -> Self {
        writes.into_iter().for_each(|(place, contents)| self.0[Self::index(place)] = contents);
        self
    }

    /// Forgets the differences that no recovery can see.
    fn tidied(mut self) -> Self {
        use Contents::*;
        let Superblock { session: last, first, proof, .. } = self.0[0] else { unreachable!() };
        let batches = (0..MOST_BATCHES as u8).flat_map(|n| [Place::Frame(n), Place::Data(n)]);
        let sectors = (0..2 * MOST_PLACES).map(|n| Place::Sector(n / 2, n % 2));
        for place in batches.chain(sectors).chain([0, 1].map(Place::Seal)) {
            self.0[Self::index(place)] = match (place, self.get(place)) {
                // A drive with seals has given those places back to its data.
                (Place::Sector(..), _) if proof == Proof::Seals => Garbled,
                (Place::Frame(n), Frame { .. }) if n < first => Frame { session: 0, durable: 0 },
                (Place::Data(n), Data { .. }) if n < first => Data { session: 0 },
                (Place::Data(_) | Place::Seal(_), Garbled) => Old,
                (_, Frame { session, .. } | Data { session }) if session != last => Old,
                (_, Seal { session, .. } | Stamp { session, .. }) if session != last => Old,
                (_, contents) => contents,
            };
        }
        self
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Journal {
    session: u8,
    proof: Proof,
    written: u8,
    durable: u8,
    /// Where the last seal or shadow ends, and the last that is durable with all before it.
    proven: u8,
    finished: u8,
    /// A bit for the end of each that is in flight.
    proving: u8,
    announced: u8,
    turn: u8,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Phase {
    Running(Journal),
    Dark,
    Recovering(Recovered),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    disk: Disk,
    cache: Vec<Write>,
    phase: Phase,
    reported: u8,
    begun: u8,
    cuts: u8,
    harms: Harms,
}

pub fn search(model: &Shadows) -> BTreeSet<Outcome> {
    assert!(usize::from(model.batches) <= MOST_BATCHES && model.places <= MOST_PLACES);
    let proof = model.proofs[0];
    let superblock = Contents::Superblock { session: 0, first: 0, proof, doubts: false };
    let disk = Disk([Contents::Old; _]).with([(Place::Superblock, superblock)]);
    let first = State {
        disk: disk.with(recovery::first_proofs(model, 0, 0, proof)),
        cache: Vec::new(),
        phase: Phase::Running(Journal::new(0, 0, proof)),
        reported: 0,
        begun: 0,
        cuts: 0,
        harms: Harms::default(),
    };
    let (mut seen, mut outcomes) = (HashSet::from([first.clone()]), BTreeSet::new());
    let mut unvisited = vec![first];
    while let Some(state) = unvisited.pop() {
        let next = match &state.phase {
            &Phase::Running(journal) => [state.run(model, journal), state.cut(model)].concat(),
            Phase::Dark => state.lie_dark(model),
            Phase::Recovering(it) => [state.recover(it, &mut outcomes), state.cut(model)].concat(),
        };
        let next = next.into_iter().filter(|it| it.harms.count() <= model.harms);
        let next = next.map(|it| State { disk: it.disk.tidied(), ..it });
        unvisited.extend(next.filter(|it| seen.insert(it.clone())));
    }
    outcomes
}

impl Journal {
    fn new(session: u8, first: u8, proof: Proof) -> Self {
        let [written, durable, proven, finished, announced] = [first; 5];
        Self { session, proof, written, durable, proven, finished, proving: 0, announced, turn: 0 }
    }

    fn stamp(&mut self, model: &Shadows, at: u8, sectors: u8) -> Vec<Write> {
        let durable =
            if model.obeys(Rule::StampsSealOnlyWhatIsDurable) { self.durable } else { at };
        let (place, stamp) =
            (self.turn, Contents::Stamp { session: self.session, at, durable, sectors });
        self.turn = (self.turn + u8::from(model.obeys(Rule::PlacesTakeTurns))) % model.places;
        self.prove(at + sectors.min(1));
        (0..sectors.max(1)).map(|sector| (Place::Sector(place, sector), stamp)).collect()
    }

    fn prove(&mut self, end: u8) {
        (self.proven, self.proving) = (end, self.proving | 1 << end);
    }

    fn has_a_free_place(&self, model: &Shadows) -> bool {
        let places = if self.proof == Proof::Shadows { model.places } else { 2 };
        self.proving.count_ones() + 1 < places.into()
    }

    /// The batches before `durable` are, and so is all that covers only those.
    fn flushed(self, durable: u8) -> Self {
        let ended = self.proving & ((2 << durable) - 1);
        let finished = ended.checked_ilog2().map_or(self.finished, |end| end as u8);
        Self { durable, finished, proving: self.proving - ended, ..self }
    }

    fn seal(&mut self, model: &Shadows) -> Option<Vec<Write>> {
        let end = match self.proof {
            Proof::Seals => self.announced.max(self.proven + 1),
            Proof::Shadows => self.durable.max(self.proven + 1),
        };
        if !self.has_a_free_place(model) || end > self.durable {
            return None;
        } else if self.proof == Proof::Shadows {
            return Some(self.stamp(model, end, 0));
        }
        let seal = Contents::Seal { session: self.session, end, next_end: self.written };
        let place = Place::Seal(self.turn);
        self.prove(end);
        self.announced = self.written;
        self.turn ^= 1;
        Some(vec![(place, seal)])
    }
}

impl State {
    fn run(&self, model: &Shadows, journal: Journal) -> Vec<Self> {
        let (session, at, mut next) = (journal.session, journal.written, Vec::new());
        let may_shadow = journal.proof == Proof::Shadows
            && journal.has_a_free_place(model)
            && (journal.durable.max(journal.proven) == at
                || !model.obeys(Rule::ShadowWaitsForEarlierBatches));
        // With no sectors it is a large batch.
        for sectors in (0..=2 * u8::from(may_shadow)).filter(|_| at < model.batches) {
            let mut journal = Journal { written: at + 1, ..journal };
            let frame = Contents::Frame { session, durable: journal.durable };
            let mut requests = vec![
                vec![(Place::Frame(at), frame)],
                vec![(Place::Data(at), Contents::Data { session })],
            ];
            requests.extend((sectors > 0).then(|| journal.stamp(model, at, sectors)));
            next.extend(Self { begun: at + 1, ..self.clone() }.write(journal, &requests));
        }
        let mut sealing = journal;
        if let Some(seal) = sealing.seal(model) {
            next.extend(self.write(sealing, &[seal]));
        }
        // A barrier need not cover the last batches. That also stands for writes with FUA, which a cut may
        // find finished in any order.
        let flushed = (journal.durable..=journal.written).map(|durable| journal.flushed(durable));
        next.extend(flushed.filter(|it| *it != journal).flat_map(|it| self.flush(model, it)));
        next
    }

    /// The drive may lose any of the requests.
    fn write(&self, journal: Journal, requests: &[Vec<Write>]) -> Vec<Self> {
        let mut all = vec![Self { phase: Phase::Running(journal), ..self.clone() }];
        for request in requests {
            let mut lost = all.clone();
            lost.iter_mut().for_each(|it| it.harms.lost_writes += 1);
            all.iter_mut().for_each(|it| it.cache.extend(request));
            all.extend(lost);
        }
        all
    }

    fn flush(&self, model: &Shadows, journal: Journal) -> [Self; 2] {
        let is_early = journal.proof == Proof::Shadows && !model.obeys(Rule::LargeBatchIsSealed);
        let reported = if is_early { journal.durable } else { journal.finished };
        let mut obeyed = Self { phase: Phase::Running(journal), reported, ..self.clone() };
        let mut ignored = obeyed.clone();
        ignored.harms.ignored_barriers += 1;
        let is_later = |it: &Write| match *it {
            (Place::Frame(n) | Place::Data(n), _) => n >= journal.durable,
            (_, Contents::Stamp { at, sectors: 1.., .. }) => at >= journal.durable,
            _ => false,
        };
        obeyed.disk = self.disk.with(obeyed.cache.extract_if(.., |it| !is_later(it)));
        [obeyed, ignored]
    }

    fn cut(&self, model: &Shadows) -> Vec<Self> {
        let mut disks = HashSet::<Disk>::from_iter((self.cuts < model.cuts).then_some(self.disk));
        for &(place, contents) in &self.cache {
            let may_garble = match place {
                // It has two copies, which are written in turn.
                Place::Superblock => false,
                // Garbled, these are as good as old.
                Place::Data(_) | Place::Seal(_) => self.disk.get(place) != Contents::Old,
                Place::Sector(..) => model.cut == Cut::Dirty,
                Place::Frame(_) => true,
            };
            for disk in disks.clone() {
                disks.insert(disk.with([(place, contents)]));
                disks.extend(may_garble.then(|| disk.with([(place, Contents::Garbled)])));
            }
        }
        let (cuts, phase) = (self.cuts + 1, Phase::Dark);
        let dark = |disk| Self { disk, cache: Vec::new(), phase: phase.clone(), cuts, ..*self };
        disks.into_iter().map(dark).collect()
    }

    fn lie_dark(&self, model: &Shadows) -> Vec<Self> {
        let blocks = (0..self.begun).flat_map(|n| [Place::Frame(n), Place::Data(n)]);
        let mut places = Vec::from_iter(blocks.map(|it| vec![it]));
        for n in 0..model.places {
            let both = [0, 1].map(|sector| Place::Sector(n, sector));
            if model.proofs.contains(&Proof::Shadows) {
                places.extend([vec![both[0]], vec![both[1]], both.into()]);
            }
            places.extend(
                (n < 2 && model.proofs.contains(&Proof::Seals)).then(|| vec![Place::Seal(n)]),
            );
        }
        let rotten = places.into_iter().map(|places| {
            let mut it = self.clone();
            it.disk = it.disk.with(places.into_iter().map(|place| (place, Contents::Garbled)));
            it.harms.rots += 1;
            it
        });
        let rotten = rotten.filter(|it| it.disk.tidied() != self.disk);
        let recovering = model.proofs.iter().map(|&proof| {
            let recovered = recovery::plan(model, &self.disk, self.cuts, proof);
            Self { phase: Phase::Recovering(recovered), ..self.clone() }
        });
        rotten.chain(recovering).collect()
    }

    /// A barrier, and then the next of the recovery's rounds of writes.
    fn recover(&self, recovered: &Recovered, outcomes: &mut BTreeSet<Outcome>) -> Vec<Self> {
        let (disk, mut recovered) = (self.disk.with(self.cache.clone()), recovered.clone());
        if let Some(cache) = recovered.rounds.pop() {
            return vec![Self { disk, cache, phase: Phase::Recovering(recovered), ..*self }];
        }
        let Recovered { end, proof, .. } = recovered;
        let outcome = |batch| Outcome {
            is_reported: batch < self.reported,
            finding: recovered.finding(&disk, batch),
            harms: self.harms,
        };
        outcomes.extend((0..self.begun).map(outcome));
        // Otherwise the drive takes its group's word before it goes on.
        let may_go_on = recovered.is_sound(&disk) && end >= self.reported;
        let phase = Phase::Running(Journal::new(self.cuts, end, proof));
        let running = Self { disk, cache: Vec::new(), phase, reported: end, begun: end, ..*self };
        Vec::from_iter(may_go_on.then_some(running))
    }
}
