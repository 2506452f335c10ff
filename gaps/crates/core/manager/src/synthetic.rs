//! Makes a young map look old, for benchmarks. Taking millions of real snapshots would take hours.
//!
//! Invariant: it gives the records that the real snapshots would have left, had nothing been written
//! to the volumes. So managers and servers can go on from there.

use crate::decide::layers;
use crate::etcd::{Change, Entry, Revision};
use crate::mirror::{Mirror, Record, Snapshot, shuffle};

const FIRST_UNIX_TIME: u64 = 1_800_000_000;

/// The name of a volume's oldest snapshot but `number`.
pub fn snapshot_name(number: usize) -> String {
    format!("auto-hourly-2027-01-04-{number:06}")
}

/// For each volume in etcd's `entries`, what to write to give it the number of snapshots that
/// `wanted` gives for its name. The volumes must be new, and nothing else may change them meanwhile.
pub fn add_snapshots(
    revision: Revision,
    entries: &[Entry],
    wanted: impl Fn(&str) -> usize,
) -> Result<impl Iterator<Item = Vec<Change>>, String> {
    let mut map = Mirror::default();
    map.reload(revision, entries).map_err(|why| why.to_string())?;
    Ok(std::mem::take(&mut map.volumes).into_values().filter_map(move |mut volume| {
        let count = Some(wanted(&volume.spec.name)).filter(|&count| count > 0)?;
        for number in 0..count {
            let layers = layers::live(&volume);
            volume.history.snapshots.push(Snapshot {
                kind: Default::default(),
                name: snapshot_name(number),
                token: shuffle(number as u64, volume.token),
                unix_time: FIRST_UNIX_TIME + 3600 * number as u64,
                size_bytes: volume.spec.size_bytes,
                layers: layers.clone(),
                exports: Vec::new(),
                was_cloned: false,
                shared_exports: Default::default(),
                trashed: None.into(),
                owner: None.into(),
            });
            layers::start_layer(&map, &mut volume, layers);
        }
        volume.history.vacated_below = volume.spec.layer;
        volume.history.sealed_below = volume.spec.layer;
        Some(Record::Volume(Box::new(volume)).entries(map.active_release()))
    }))
}
