//! Clones: making them, keeping what they read, and setting them free.
//!
//! Invariant: a snapshot that a clone's gateway may read, or copy from, is not deleted. The swap
//! that makes a clone also rewrites each such snapshot's volume, so a rival delete fails its compare.

use holdfast_block::{LayerId, Layers, VolumeId};
use holdfast_map::Source;
use holdfast_plant::planted;
use holdfast_wire::control::Parents;

use super::snapshots::{self, Found};
use super::{Step, affected, layers, volumes};
use crate::api::{Error, ErrorKind, NewClone, NewVolume, SnapshotName};
use crate::fleet::View;
use crate::mirror::{Edit, Mirror, Record, VolumeRecord};

/// Each costs a round trip in a read that falls through, and an operation in one swap.
const MOST_PARENTS: usize = 5;

pub fn create<'a>(
    view: View<'a>,
    of: &SnapshotName,
    (new, token): (&NewClone, u64),
    stripes: usize,
    entropy: u64,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let map = view.map;
    if let Some(made) = volumes::made_before(map, &new.name, token)? {
        return Ok(Step::Done(made));
    }
    let (parent, snapshot) = snapshots::find_ready(map, of)?;
    if parent.history.parents.len() >= MOST_PARENTS {
        return Err(ErrorKind::Conflict.because(format!(
            "{0} already reads through {MOST_PARENTS} other volumes; run `holdfast volume flatten \
             {0}` first",
            of.volume
        )));
    }
    let (name, size_bytes) = (new.name.clone(), snapshot.size_bytes);
    let mut clone = volumes::Creation::new(view, 1, stripes, entropy).blank(
        &NewVolume { name, size_bytes, cache: new.cache, limits: Default::default(), token: None },
        token,
    )?;
    // Layer 0 is kept for flattening.
    (clone.spec.layer, clone.spec.below) = (LayerId(1), Layers::default().with(LayerId(0)));
    (clone.history.vacated_below, clone.history.sealed_below) = (LayerId(1), LayerId(1));
    clone.history.parents = parent.sources(snapshot).collect();

    let mut edit = map.put(Record::LastVolume(clone.spec.id));
    for (volume, _) in clone.history.parents.iter().filter_map(|it| snapshot_at(map, it)) {
        edit = edit.and(map.put(Record::Volume(Box::new(volume.clone()))));
    }
    Ok(Step::Edit(edit.and(layers::save(map, clone))))
}

pub fn snapshot_at<'a>(map: &'a Mirror, source: &Source) -> Option<Found<'a>> {
    let volume = map.volumes.get(&source.volume)?;
    Some((volume, volume.history.snapshot_at(source.layers.highest()?)?))
}

/// The clones that read the snapshot.
pub fn of<'a>(
    map: &'a Mirror,
    (volume, snapshot): Found,
) -> impl Iterator<Item = &'a VolumeRecord> {
    map.readers_of((volume.spec.id, snapshot.top())).filter_map(|id| map.volumes.get(&id))
}

pub fn check_unneeded(map: &Mirror, (volume, snapshot): Found) -> Result<(), Error> {
    let name = format!("{}@{}", volume.spec.name, snapshot.name);
    let mut clones = of(map, (volume, snapshot)).filter(|_| !planted("parent-deleted-under-clone"));
    if let Some(first) = clones.next() {
        let others = match clones.count() {
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        return Err(ErrorKind::Conflict.because(format!(
            "{name} is needed by the clone {}{others}; delete each, or make it independent with \
             `holdfast volume flatten`",
            first.spec.name
        )));
    }
    // Until its groups have shut it out, a deleted clone's old gateway could still read through it.
    if map.readers_of((volume.spec.id, snapshot.top())).any(|id| map.purges.contains_key(&id)) {
        let why = format!(
            "a clone of {name} is still being deleted; see `holdfast status`, and try again"
        );
        return Err(ErrorKind::Unavailable.because(why));
    }
    Ok(())
}

/// `layer` remembers the writing layer that this request found, so that it leaves only that one.
pub fn flatten<'a>(
    map: &'a Mirror,
    name: &str,
    layer: &mut Option<u64>,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let volume = volumes::find(map, name)?;
    let mut next = volume.clone();
    next.history.flattening = !next.history.parents.is_empty();
    if *layer.get_or_insert(volume.spec.layer.0.into()) == u64::from(volume.spec.layer.0) {
        snapshots::check_room(volume)?;
        layers::absorb_writing_layer(map, &mut next);
    }
    Ok(volumes::change(map, volume, next))
}

/// Whether a gateway's word takes the flattening a step further.
pub fn is_news(volume: &VolumeRecord, parents: Parents) -> bool {
    let awaited = if volume.history.copied { Parents::Unused } else { Parents::Copied };
    volume.history.flattening && parents == awaited
}

/// It takes two steps, because the gateway that did the copying may since have been restarted, and
/// its successor been told to read the parents.
pub fn flattened(map: &Mirror, id: VolumeId, parents: Parents) -> Option<Edit> {
    let mut volume = map.volumes.get(&id).filter(|it| is_news(it, parents))?.clone();
    let losses = affected::losses(map, &volume);
    let history = &mut volume.history;
    history.copied = parents == Parents::Copied && !planted("parents-released-once-copied");
    if !history.copied {
        (history.parents, history.flattening) = (Vec::new(), false);
        history.copied_losses = losses;
        // From now on it is a layer like any other, so what the clone has overwritten can be freed.
        history.occupied.insert(LayerId(0));
    }
    Some(layers::save(map, volume))
}
