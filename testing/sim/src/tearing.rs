//! What each drive's cuts leave, and what its operator has declared that they do.
//!
//! Invariant: this follows from the seed's billions and from dice of its own, so a seed below a billion has only
//! sealing drives with dirty cuts.

use holdfast_block::Time;
use holdfast_drive::sim::{Cut, Latency, SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_store::{OpenOptions, Recovery};

use crate::dice::Dice;
use crate::world::World;

const BILLION: u64 = 1_000_000_000;

/// Of a whole cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tearing {
    /// Seals, and dirty cuts.
    Undeclared,
    /// Shadows, and clean cuts.
    Declared,
    /// Each drive has either, and the operator keeps changing that. In half of the seeds some are misdeclared.
    Mixed,
    /// Shadows, and dirty cuts.
    Misdeclared,
    /// Seals, and clean cuts.
    CleanUndeclared,
}

/// Of one drive.
#[derive(Clone, Copy, Debug)]
pub struct Tears {
    pub cut: Cut,
    pub is_declared_clean: bool,
}

impl Tearing {
    pub const ALL: [Self; 5] =
        [Self::Undeclared, Self::Declared, Self::Mixed, Self::Misdeclared, Self::CleanUndeclared];

    pub fn of(seed: u64) -> Self {
        Self::ALL[(seed / BILLION % Self::ALL.len() as u64) as usize]
    }

    pub const fn first_seed(self) -> u64 {
        self as u64 * BILLION
    }
}

impl Tears {
    pub fn draw(seed: u64, slot: usize) -> Self {
        let (is_clean, is_declared_clean) = match Tearing::of(seed) {
            Tearing::Undeclared => (false, false),
            Tearing::Declared => (true, true),
            Tearing::Misdeclared => (false, true),
            Tearing::CleanUndeclared => (true, false),
            Tearing::Mixed => {
                let dice = &mut Dice::new(!seed ^ (slot as u64) << 48);
                let (is_clean, may_err) = (dice.chance(0.5), Dice::new(!seed << 1).chance(0.5));
                (is_clean, dice.chance(0.75) && (is_clean || may_err))
            }
        };
        Self { cut: if is_clean { Cut::Clean } else { Cut::Dirty }, is_declared_clean }
    }

    pub fn is_misdeclared(self) -> bool {
        self.is_declared_clean && self.cut == Cut::Dirty
    }
}

impl World<'_> {
    /// Whether a cut alone can have left this drive in doubt about its last write.
    pub fn may_doubt_after_a_cut(&self, slot: usize) -> bool {
        let slot = &self.slots[slot];
        slot.tears.is_misdeclared() && slot.drive.counters().power_cuts > 0
    }

    /// `drive set`, just after a cut. So a misdeclared drive that has returned to seals gets shadows again.
    pub fn perhaps_declare_anew(&mut self, slot: usize) {
        let (is_mixed, its) =
            (Tearing::of(self.scenario.seed) == Tearing::Mixed, &self.slots[slot]);
        // A new image would mend its bad sectors.
        let is_readable = its.drive.unreadable().next().is_none();
        if is_mixed && its.tears.is_declared_clean && is_readable && self.dice.chance(0.2) {
            let tears_cleanly = self.dice.chance(0.8);
            self.declare(slot, tears_cleanly);
        }
    }

    /// The drive must be without power. One that cannot be opened stays as it is.
    pub fn declare(&mut self, slot: usize, tears_cleanly: bool) {
        let config = SimConfig { latency: Latency::INSTANT, ..SimConfig::default() };
        let mut drive = SimDrive::with_image(self.slots[slot].drive.image().clone(), config);
        let (tears_cleanly, entropy) = (Some(tears_cleanly), self.dice.word());
        let options = OpenOptions { tears_cleanly, entropy, ..OpenOptions::default() };
        let recovery = Recovery::new(drive.blocks(), options);
        if blocking::run(&mut drive, &mut Time(0), recovery).is_ok() {
            self.tally.add("operator", "drive-set", 1);
            self.slots[slot].drive.restore(drive.image().clone());
        }
    }
}
