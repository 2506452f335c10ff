//! A name for a volume that nothing else can take.
//!
//! Invariant: no two attachments ever have the same [`AttachmentId`], and a volume is rolled back,
//! taken by force or deleted only between attachments. A migration does not end one.

use holdfast_block::{LayerId, VolumeId};

/// No volume's name has it, and neither a URI nor a shell needs it escaped.
const SEPARATOR: char = '~';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttachmentId {
    pub volume: VolumeId,
    /// In which it began. An export has a volume id of its own, and here a number that stands for its snapshot.
    pub generation: u64,
}

impl AttachmentId {
    /// Of an export of the snapshot of `volume` whose highest layer is `top`. Every export of that
    /// snapshot has the same generation, on any host, and no export of another has it.
    pub fn of_export(export: VolumeId, volume: VolumeId, top: LayerId) -> Self {
        Self { volume: export, generation: volume.0 ^ u64::from(top.0) }
    }

    /// What an NBD client asks for, if it wants this attachment of the volume called `name`.
    pub fn full_name(self, name: &str) -> String {
        format!("{name}{SEPARATOR}{:x}.{}", self.volume.0, self.generation)
    }

    /// Undoes [`Self::full_name`]. Anything else is a bare name.
    pub fn split(asked: &str) -> (&str, Option<Self>) {
        let parse = || {
            let (name, id) = asked.split_once(SEPARATOR)?;
            let (volume, generation) = id.split_once('.')?;
            let volume = VolumeId(u64::from_str_radix(volume, 16).ok()?);
            Some((name, Some(Self { volume, generation: generation.parse().ok()? })))
        };
        parse().unwrap_or((asked, None))
    }
}
