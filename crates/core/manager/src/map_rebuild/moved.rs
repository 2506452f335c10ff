//! The entries of a volume that has moved, which are filed under each of its bodies.
//!
//! Invariant: the newest counts, unless it deletes a volume in a body that the volume had left. A rebuild that could
//! not read the later body may have taken the end of the move for a delete.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use holdfast_block::VolumeId;
use holdfast_wire::catalog::{Entry, Subject};

use crate::mirror::{Key, Record, read_entry};

type Entries = BTreeMap<Subject, Vec<Entry>>;

fn record_in(entry: &Entry) -> Option<(VolumeId, Record)> {
    read_entry(entry)?.into_iter().find_map(|record| match record.key() {
        Key::Volume(id) | Key::Purge(id) => Some((id, record)),
        _ => None,
    })
}

/// Each volume's are in one list, with the one that counts first.
pub fn by_volume(filed: Entries) -> Entries {
    let mut all = Entries::new();
    for (subject, mut entries) in filed {
        let is_of_a_volume = matches!(subject, Subject::Volume(_));
        let owner = is_of_a_volume.then(|| record_in(&entries[0])).flatten();
        let known = all.entry(owner.map_or(subject, |it| Subject::Volume(it.0))).or_default();
        let is_merged = !known.is_empty();
        known.append(&mut entries);
        if is_merged {
            known.sort_by_key(|it| Reverse(it.version));
            drop_mistaken_deletes(known);
        }
    }
    all
}

fn drop_mistaken_deletes(entries: &mut Vec<Entry>) {
    let main_body = |entry| match record_in(entry)? {
        (_, Record::Volume(volume)) => Some(volume.spec.body_id()),
        _ => None,
    };
    let latest = entries.iter().filter_map(main_body).max();
    entries.retain(|entry| match record_in(entry) {
        Some((id, Record::Purge(_, purge))) => purge.bodies(id).map(|it| it.0).max() >= latest,
        _ => true,
    });
}
