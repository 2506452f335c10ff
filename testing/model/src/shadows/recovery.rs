//! What a recovery makes of a drive, and what it writes.
//!
//! Invariant: it sees only what the drive holds.

use super::drive::{Contents, Disk, MOST_BATCHES, Place, Write};
use super::{Finding, Proof, Rule, Shadows};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Recovered {
    /// The batches before this are kept.
    pub end: u8,
    pub proof: Proof,
    /// Each is followed by a barrier. The last is written first.
    pub rounds: Vec<Vec<Write>>,
    doubts: bool,
    has_lost_history: bool,
}

impl Recovered {
    pub fn finding(&self, disk: &Disk, batch: u8) -> Finding {
        match disk.get(Place::Data(batch)) {
            Contents::Data { .. } if batch < self.end => Finding::Has,
            _ if batch < self.end || self.has_lost_history => Finding::HasLost,
            _ if self.doubts => Finding::Doubts,
            _ => Finding::Lacks,
        }
    }

    pub fn is_sound(&self, disk: &Disk) -> bool {
        let has = |batch| self.finding(disk, batch) == Finding::Has;
        !self.doubts && !self.has_lost_history && (0..self.end).all(has)
    }
}

/// The drive as its last session left it.
struct Remains<'a> {
    model: &'a Shadows,
    disk: &'a Disk,
    session: u8,
    first: u8,
    proof: Proof,
}

impl Remains<'_> {
    /// The durable point in the batch's own block of the journal, if that is whole.
    fn frame(&self, batch: u8) -> Option<u8> {
        let Contents::Frame { session, durable } = self.disk.get(Place::Frame(batch)) else {
            return None;
        };
        (batch < self.first || session == self.session).then_some(durable)
    }

    fn seals(&self) -> Vec<(u8, u8)> {
        let whole = |n| match self.disk.get(Place::Seal(n)) {
            Contents::Seal { session, end, next_end } if session == self.session => {
                Some((end, next_end))
            }
            _ => None,
        };
        (0..2).filter_map(whole).collect()
    }

    /// The batch and the length in a sector's stamp, if it is this session's.
    fn stamp(&self, place: u8, sector: u8) -> Option<(u8, u8)> {
        let Contents::Stamp { session, at, sectors, .. } =
            self.disk.get(Place::Sector(place, sector))
        else {
            return None;
        };
        (session == self.session).then_some((at, sectors))
    }

    fn has_whole(&self, is_wanted: impl Fn(u8, u8) -> bool) -> bool {
        (0..self.model.places).any(|place| {
            self.stamp(place, 0).is_some_and(|stamp @ (at, sectors)| {
                is_wanted(at, sectors) && (sectors < 2 || self.stamp(place, 1) == Some(stamp))
            })
        })
    }

    fn has_shadow(&self, batch: u8) -> bool {
        self.has_whole(|at, sectors| at == batch && sectors > 0)
    }

    /// Each frame, seal and shadow repeats the records before it.
    fn has_records(&self, batch: u8) -> bool {
        self.frame(batch).or(self.frame(batch + 1)).is_some()
            || self.seals().iter().any(|&(end, _)| end == batch + 1)
            || self.has_shadow(batch)
            || self.has_whole(|at, _| at == batch + 1)
    }

    fn has_data(&self, batch: u8) -> bool {
        self.disk.get(Place::Data(batch)) == Contents::Data { session: self.session }
    }

    fn durable(&self) -> u8 {
        let frames = (0..MOST_BATCHES as u8).filter_map(|batch| self.frame(batch));
        let seals = self.seals().into_iter().map(|(end, _)| end);
        let stamps = (0..2 * self.model.places).filter_map(|n| {
            match self.disk.get(Place::Sector(n / 2, n % 2)) {
                Contents::Stamp { session, durable, .. } if session == self.session => {
                    Some(durable)
                }
                _ => None,
            }
        });
        frames.chain(seals).chain(stamps).fold(self.first, u8::max)
    }

    fn may_have_been_reported(&self, batch: u8) -> bool {
        match (self.proof, &self.seals()[..]) {
            (Proof::Shadows, _) => {
                self.model.obeys(Rule::GarbledShadowIsDoubted)
                    && (0..self.model.places).any(|place| !self.shows_a_tear(place, batch))
            }
            (Proof::Seals, []) => true,
            (Proof::Seals, &[(end, next_end)]) => batch <= end || batch < next_end,
            (Proof::Seals, _) => false,
        }
    }

    /// Whether the place has an old sector where anything that covers the batch would have had a new one.
    fn shows_a_tear(&self, place: u8, batch: u8) -> bool {
        let own = |sector| self.stamp(place, sector).filter(|&(at, it)| at == batch && it > 0);
        let length = own(0).or(own(1)).map_or(1, |(_, sectors)| sectors);
        let length = if self.model.obeys(Rule::OnlySectorsOfTheShadowCount) { length } else { 2 };
        let is_whole = |sector| self.disk.get(Place::Sector(place, sector)) != Contents::Garbled;
        (0..length).any(|sector| is_whole(sector) && own(sector).is_none())
    }
}

/// What a session writes before it takes a change.
pub fn first_proofs(model: &Shadows, session: u8, end: u8, proof: Proof) -> Vec<Write> {
    let seal = Contents::Seal { session, end, next_end: end };
    match proof {
        Proof::Seals => (0..2).map(|n| (Place::Seal(n), seal)).collect(),
        Proof::Shadows => {
            (0..2 * model.places).map(|n| (Place::Sector(n / 2, n % 2), Contents::Old)).collect()
        }
    }
}

pub fn plan(model: &Shadows, disk: &Disk, next_session: u8, next_proof: Proof) -> Recovered {
    let Contents::Superblock { session, first, proof, doubts } = disk.get(Place::Superblock) else {
        unreachable!("the superblock is never harmed")
    };
    let it = Remains { model, disk, session, first, proof };
    let durable = it.durable();
    let is_kept = |&batch: &u8| {
        it.has_records(batch) && (batch < durable || it.has_data(batch) || it.has_shadow(batch))
    };
    let end = (0..model.batches).take_while(is_kept).count() as u8;
    let garbled = (end..model.batches).filter(|&n| disk.get(Place::Frame(n)) == Contents::Garbled);
    let has_begun = it.has_records(end) || garbled.clone().any(|batch| batch == end);
    let has_lost_history = end < durable;
    // Both stay in the superblock until the drive's group has heard of them.
    let doubts = doubts || has_lost_history || (has_begun && it.may_have_been_reported(end));

    let frames = (0..end).filter(|&batch| it.frame(batch).is_none());
    let frames = frames.map(|batch| (Place::Frame(batch), Contents::Frame { session, durable: 0 }));
    let data = (durable..end).filter(|&batch| !it.has_data(batch));
    let repairs = frames.chain(data.map(|it| (Place::Data(it), Contents::Data { session })));
    let fillers = garbled.map(|batch| (Place::Frame(batch), Contents::Old)).collect();
    let (session, proof) = (next_session, next_proof);
    let superblock = Contents::Superblock { session, first: end, proof, doubts };
    let mut rounds = vec![repairs.collect(), fillers, vec![(Place::Superblock, superblock)]];
    if doubts {
        rounds.swap(1, 2);
    }
    if !model.obeys(Rule::RepairsGoFirst) {
        rounds.rotate_left(1);
    }
    let at = if model.obeys(Rule::PlacesAreStampedLast) { rounds.len() } else { 0 };
    rounds.insert(at, first_proofs(model, session, end, proof));
    rounds.retain(|round| !round.is_empty());
    rounds.reverse();
    Recovered { end, proof, rounds, doubts, has_lost_history }
}
