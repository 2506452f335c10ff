//! A network that flips bits in guests' data, which no frame's checksum covers.
//!
//! Invariant: nothing else goes wrong, so the calm's comparison of the copies has no damage to
//! excuse, and a guest has no reason to get an error.

use crate::Failure;
use crate::world::World;

impl World<'_> {
    pub(super) fn garble(&mut self) -> Result<(), Failure> {
        self.nemesis.guests_rest = false;
        self.network.garbling = self.dice.pick(&[0.003, 0.03]);
        self.rush(5000)?;
        self.network.garbling = 0.0;
        self.calm()
    }
}
