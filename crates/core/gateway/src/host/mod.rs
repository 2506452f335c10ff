//! What a lane needs from the machine it runs on.
//!
//! Invariant: all that a [`Host`] keeps outlives the gateway's process, and dies only together
//! with the machine's guests.

mod simulated;

use std::io;
use std::time::Duration;

use holdfast_block::VolumeId;
use holdfast_map::{GatewayId, Visits};

use crate::GuestId;
pub use simulated::SimulatedHost;

/// No volume can have this name.
pub const EVERY_VOLUME: &str = "@";

pub trait Host: Send {
    /// The volumes that have a region, or have lost one, on any lane.
    fn regions(&self) -> Vec<VolumeId>;

    /// The volume's region as it was left, or a new one of length zero. It fails if something else has
    /// removed the region or cut it short, until [`Self::remove`] is called.
    fn open(&mut self, volume: VolumeId) -> io::Result<Box<dyn Region>>;

    fn remove(&mut self, volume: VolumeId);

    /// Remembers, for as long as `guest` runs, that it must not use the volume of this name, which
    /// may be [`EVERY_VOLUME`].
    fn bar(&mut self, guest: GuestId, name: &str) -> io::Result<()>;

    /// True when in doubt.
    fn is_barred(&self, guest: GuestId, name: &str) -> bool;

    /// Of every lane, sorted.
    fn residents(&self) -> Vec<Resident>;

    /// Puts `new` in the place of `old`, in one step. That needs no room if there is an `old`.
    fn put_resident(&mut self, old: Option<Resident>, new: Resident) -> io::Result<()>;

    fn remove_resident(&mut self, resident: Resident);

    /// The volume that a client over TCP has been given for this bare name, if any has.
    fn meaning_of(&self, name: &str) -> Option<VolumeId>;

    /// The name must have no meaning yet. It fails if too many have.
    fn give_meaning(&mut self, name: &str, volume: VolumeId) -> io::Result<()>;

    /// True when in doubt.
    fn is_running(&self, guest: GuestId) -> bool;

    /// How long after the machine's boot, or any earlier time when in doubt.
    fn started_at(&self, guest: GuestId) -> Duration;

    /// It fails if the gateway cannot look just now, as when it has no descriptor to spare.
    fn program(&self, guest: GuestId) -> io::Result<Program>;

    /// Whether the guest's command line names a socket of this volume.
    fn was_started_with(&self, guest: GuestId, name: &str) -> io::Result<bool>;

    /// Whether it is a migration's destination that no guest has reached yet. False when in doubt.
    fn awaits_migration(&self, guest: GuestId) -> bool;
}

/// What a guest's process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    /// A QEMU that was started to receive a migration.
    IncomingQemu,
    /// Any other QEMU.
    BootedQemu,
    /// `qemu-storage-daemon`, `qemu-nbd` and the like, which reconnect as QEMU itself does.
    QemuTool,
    /// Also any process that is ending.
    Other,
    /// The gateway cannot see the process.
    Unseen,
}

impl Program {
    pub fn is_qemu(self) -> bool {
        matches!(self, Self::IncomingQemu | Self::BootedQemu)
    }

    /// Whether it is known to carry on with the same disk after a lost connection. Another tool's
    /// next connection is a new job.
    pub fn reconnects(self) -> bool {
        self.is_qemu() || self == Self::QemuTool
    }
}

/// A volume's or an export's name. The managers allow none that is longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name([u8; 48]);

impl Name {
    pub fn new(name: &str) -> Self {
        let mut bytes = [0; 48];
        bytes.iter_mut().zip(name.bytes()).for_each(|(to, from)| *to = from);
        Self(bytes)
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or_default().trim_end_matches('\0')
    }
}

/// A guest that has opened a volume on this host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Resident {
    pub volume: VolumeId,
    pub guest: GuestId,
    /// All that the guest may know the volume by.
    pub name: Name,
    /// Stands for an export's snapshot, which has a new `volume` each time that it is exported.
    pub snapshot: u64,
    /// The gateway's tenure, when the guest opened the volume.
    pub tenure: u64,
    /// The date of the volume's visits then.
    pub joined: u64,
    /// One in which it had the volume open. Until it has a term, this is the last.
    pub generation: u64,
    /// In which it has had the volume, if it has.
    pub term: Option<u64>,
    pub has_written: bool,
    /// It has closed the disk of its own accord, or a bar has taken this note's place.
    pub has_hung_up: bool,
    /// It counts as having hung up, but nobody saw it go. So it may yet come back for the same disk.
    pub may_return: bool,
    /// Its guest had yet to arrive when a later one wrote, and `joined` is now that one's.
    pub has_waited: bool,
    /// It booted here, was refused the volume, and has not been given it since.
    pub was_refused: bool,
    /// The date of the newest writer when it first flushed, if it was then a migration's destination. That
    /// showed that its guest had arrived, so any other writer has changed the disk beneath that guest.
    /// Once it has a term, it is the newest writer when the volume was last asked to leave.
    pub last_writer: Option<u64>,
}

impl Resident {
    /// Whether it is out of date, if it is a destination that has yet to be given the volume.
    pub(crate) fn is_overtaken(&self, visits: &Visits, here: GatewayId) -> bool {
        self.joined < visits.least_date(here)
            || self.last_writer.is_some_and(|it| it < visits.newest_writer)
    }
}

/// Bytes in memory. The process can be killed between any two calls, or part way through `write`.
pub trait Region: Send {
    fn length(&self) -> usize;

    /// New bytes are zero, and once this succeeds storing to them cannot fail. The length is at
    /// most [`Limits::region_bytes`](crate::Limits::region_bytes).
    fn resize(&mut self, length: usize) -> io::Result<()>;

    /// Until this has succeeded, the next process does not find the bytes that were added.
    fn confirm_length(&mut self) -> io::Result<()>;

    fn read(&self, offset: usize, into: &mut [u8]);

    fn write(&mut self, offset: usize, bytes: &[u8]);

    /// Stores an aligned little-endian word whole or not at all, after every earlier store and
    /// before every later one.
    fn commit(&mut self, offset: usize, word: u64);
}
