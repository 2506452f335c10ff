//! A backup for a pipe, whose frames have been edited, repeated or left out.
//!
//! Invariant: a restore stays within the disk. Unless a digest was forged, it fails or gives what was sent.

use holdfast_backup::stream::{Stream, send};
use holdfast_backup::{Key, Origin, Piece};
use holdfast_golden::input::Input;
use serde::Deserialize;
use twox_hash::XxHash3_128;

use crate::edit::Edit;

const DATA: &[u8] = b"what the disk holds";

#[derive(Deserialize)]
enum Damage {
    Edited(Edit),
    /// With the right length and digest.
    Forged(Edit),
    Repeated,
    Missing,
}

pub fn run(bytes: &[u8]) {
    let mut input = Input::new(bytes);
    let key = input.value::<bool>().unwrap_or_default().then_some(Key([7; 32]));
    let damage: Vec<(usize, Damage)> = input.steps().take(8).collect();
    let pieces = [0, 500].map(|offset| Ok(Piece::Data { offset, data: DATA.into() }));
    let (mut sent, origin) = (Vec::new(), Origin { size_bytes: 1000, ..Origin::default() });
    send(&mut sent, key.as_ref(), ("db", origin), pieces.into_iter()).unwrap();

    let mut rest = &sent[..];
    let next = || rest.split_off(..4 + u32::from_be_bytes(*rest.first_chunk()?) as usize);
    let mut frames = Vec::from_iter(std::iter::from_fn(next).map(Vec::from));
    for (nth, damage) in &damage {
        let nth = nth % frames.len();
        let frame = &mut frames[nth];
        match damage {
            Damage::Edited(edit) => edit.apply(frame),
            Damage::Forged(edit) => *frame = forge(frame, edit),
            Damage::Repeated => frame.extend_from_within(..),
            Damage::Missing => frame.clear(),
        }
    }
    let restored = restore(&frames.concat(), key.as_ref());
    assert!(restored.is_some() || !damage.is_empty());
    if !damage.iter().any(|it| matches!(it.1, Damage::Forged(_))) {
        assert!(restored.is_none_or(|it| it == [0, 500].map(|offset| (offset, DATA.to_vec()))));
    }
}

fn forge(frame: &[u8], edit: &Edit) -> Vec<u8> {
    let mut body = frame.get(4..frame.len().saturating_sub(16)).unwrap_or_default().to_vec();
    edit.apply(&mut body);
    body.extend(XxHash3_128::oneshot(&body).to_be_bytes());
    [&(body.len() as u32).to_be_bytes(), &body[..]].concat()
}

fn restore(bytes: &[u8], key: Option<&Key>) -> Option<Vec<(u64, Vec<u8>)>> {
    let stream = Stream::open(bytes, key).ok()?;
    let (size_bytes, mut written) = (stream.origin().size_bytes, Vec::new());
    let outcome = stream.restore(|offset, data| {
        assert!(offset + data.len() as u64 <= size_bytes);
        written.push((offset, data.to_vec()));
        Ok(())
    });
    outcome.ok().map(|()| written)
}
