//! The notes that release 1 left.
//!
//! Invariant: a guest counts as having closed its disk only if release 1 was sure of that. Whether any
//! other still has it, its lane decides from the generation and the term.

use holdfast_block::VolumeId;
use holdfast_gateway::{Frontend, GuestId, Name, Note, Program, Standing};
use holdfast_map::AttachmentId;

/// Began the lines that said what a bare name had meant over TCP. No such name is accepted now.
pub const MEANING: &str = "meaning/";

/// The note's program is yet to be found out.
pub fn parse(line: &str) -> Option<Note> {
    let fields = Vec::from_iter(line.strip_suffix(".resident")?.splitn(12, '.'));
    let [
        guest,
        volume,
        _snapshot,
        tenure,
        _date,
        generation,
        term,
        _has_written,
        has_hung_up,
        may_return,
        _has_waited,
        name,
    ] = fields.try_into().ok()?;
    let term = term.strip_prefix("refused").unwrap_or(term);
    let term = match term.split_once("after").map_or(term, |(term, _writer)| term) {
        "" | "new" => None,
        term => Some(term.parse().ok()?),
    };
    let standing = match (has_hung_up.parse().ok()?, may_return.parse().ok()?) {
        (true, false) => Standing::Closed,
        _ => Standing::Release1 { generation: generation.parse().ok()?, term },
    };
    Some(Note {
        attachment: AttachmentId::any_of_release_1(VolumeId(volume.parse().ok()?)),
        guest: GuestId(guest.parse().ok()?),
        // Any other would be rewritten as a line that the next start misreads, or cannot read.
        name: Some(Name::new(name)).filter(|it| it.as_str() == name && !name.contains(' '))?,
        is_named: false,
        tenure: tenure.parse().ok()?,
        program: Program::Unseen,
        // It was not noted, and this is the one that needs more care.
        frontend: Frontend::VhostUser,
        standing,
        is_unaccounted: false,
        is_paused: false,
    })
}
