//! Whether a QEMU runs here that is older than a loss of the shared memory.
//!
//! Invariant: such a process may have had any disk, and has no note. It can migrate without a request, so while
//! it runs the lane vouches for no migration from this host, and says of no attachment that its guests have gone.

use holdfast_wire::control::Tenure;

use crate::{GuestId, Host};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Elder {
    #[default]
    None,
    /// There may be others.
    Runs(GuestId),
    /// The host could not be asked.
    Unknown,
}

impl Elder {
    pub fn find(host: &dyn Host, tenure: Tenure) -> Self {
        if tenure.unknown_before.is_zero() {
            return Self::None;
        }
        let found = host.qemu_started_before(tenure.unknown_before);
        found.map_or(Self::Unknown, |it| it.map_or(Self::None, Self::Runs))
    }

    pub fn look_again(self, host: &dyn Host, tenure: Tenure) -> Self {
        match self {
            Self::None => self,
            Self::Runs(guest) if host.is_running(guest) => self,
            _ => Self::find(host, tenure),
        }
    }

    pub fn may_run(self) -> bool {
        self != Self::None
    }
}
