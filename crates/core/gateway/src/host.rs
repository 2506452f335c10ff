//! What a lane needs from the machine it runs on.
//!
//! Invariant: all that a [`Host`] keeps outlives the gateway's process, and dies only together
//! with the machine's guests.

use std::io;
use std::time::Duration;

use holdfast_block::VolumeId;
use holdfast_map::AttachmentId;

use crate::guest::GuestId;
use crate::handshake::Frontend;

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

    /// Of every lane.
    fn notes(&self) -> Vec<Note>;

    fn notes_of(&self, guest: GuestId) -> Vec<Note> {
        self.notes().into_iter().filter(|it| it.guest == guest).collect()
    }

    /// Puts `new` in the place of `old`, in one step. That needs no room if there is an `old`.
    fn put_note(&mut self, old: Option<Note>, new: Note) -> io::Result<()>;

    fn remove_note(&mut self, note: Note);

    /// True when in doubt.
    fn is_running(&self, guest: GuestId) -> bool;

    /// How long after the machine's boot, or any earlier time when in doubt.
    fn started_at(&self, guest: GuestId) -> Duration;

    /// Any running QEMU, or tool of QEMU's, that started less than `uptime` after the machine's boot.
    fn qemu_started_before(&self, uptime: Duration) -> io::Result<Option<GuestId>>;

    /// What the guest is, to this attachment of the volume called `name`. It fails if the gateway
    /// cannot look just now, as when it has no descriptor to spare.
    fn program(&self, guest: GuestId, name: &str, id: AttachmentId) -> io::Result<Program>;
}

/// What a guest's process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Program {
    /// A QEMU that was started with `-incoming`, and with this volume's socket.
    IncomingQemu,
    /// Any other QEMU.
    BootedQemu,
    /// `qemu-storage-daemon`, `qemu-nbd` and the like, which reconnect as QEMU itself does.
    QemuTool,
    /// Also any process that is ending.
    Other,
    /// The gateway cannot see the process. All such share one [`GuestId`].
    Unseen,
}

impl Program {
    /// Whether it is a virtual machine, which remembers what it has read.
    pub fn is_qemu(self) -> bool {
        matches!(self, Self::IncomingQemu | Self::BootedQemu)
    }

    pub fn may_be_a_machine(self, frontend: Frontend) -> bool {
        self.is_qemu() || self == Self::Unseen || frontend == Frontend::VhostUser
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

/// A process on this host has opened an attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Note {
    pub attachment: AttachmentId,
    pub guest: GuestId,
    /// The volume's. It may be all that the guest knows it by.
    pub name: Name,
    /// The attachment has a name, and so a vhost-user socket of its own.
    pub is_named: bool,
    /// The gateway's, when the guest opened the volume.
    pub tenure: u64,
    pub program: Program,
    pub frontend: Frontend,
    pub standing: Standing,
    /// A connection of its has ended with the disk still open. Nothing tells a redial from another opening,
    /// so no later goodbye closes this note.
    pub is_unaccounted: bool,
    /// A write of its found no space, and it has not run since.
    pub is_paused: bool,
}

impl Note {
    /// Whether it may be, or may serve, a virtual machine. That can migrate without a request, so errors
    /// do not keep it where it is.
    pub fn may_migrate(&self) -> bool {
        self.program != Program::Other || self.frontend == Frontend::VhostUser
    }

    /// After the gateway has died or ended its connection. Only a plain tool's next connection is a new job.
    pub(crate) fn cut_off(self) -> Self {
        Self { is_unaccounted: self.program != Program::Other, ..self }
    }
}

/// Whatever it says, a guest that has not closed its disk has lost it once its attachment or its tenure
/// has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Open,
    /// It has the disk open as the destination of a migration within this host, and has yet to write.
    Arriving,
    /// Its attachment lives on, but not for it.
    Lost,
    /// It has closed the disk, or a bar has taken this note's place.
    Closed,
    /// As release 1 left it, for a guest that had not hung up or might return. The attachment's number is
    /// 0 and the frontend vhost-user, since neither was noted. The lane's first grants settle it.
    Release1 {
        generation: u64,
        term: Option<u64>,
    },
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
