//! Volumes as QEMU and libvirt see them.
//!
//! Invariant: it knows a volume only by its NBD URI. `docs/operating/hypervisors.md` explains the settings.

mod apply;
mod disk;
mod domain;
mod export;
mod image;
mod luks;
mod monitor;
mod pinned;
mod qcow2;
mod qemu_img;
mod remote;
mod source;

pub use apply::{Applied, apply};
pub use disk::{Connection, Disk};
pub use domain::{SocketDisk, socket_disks};
pub use export::export;
pub use image::{Format, Image};
pub use luks::{KeyFile, LUKS_HEADER_BYTES, Passphrase};
pub use monitor::{Monitor, RunningDisk};
pub use source::Source;
