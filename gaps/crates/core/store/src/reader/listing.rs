//! Lists a group's objects.
//!
//! Invariant: each object is judged, whole, by what the store holds at one moment between the call
//! and the answer. A listing that has had to wait goes on in the tree as it is by then.

use holdfast_block::{BlockSet, Layers, ObjectKey, Version, VolumeId};

use crate::disk::entry::ObjectId;
use crate::index::id_under;
use crate::store::State;
use crate::tree::{Arrival, Awaited, Missing, Waiter, first_newer};
use crate::{Event, List};

/// The next object is usually in the same nodes as the last, or in those that were read ahead. A busy
/// cache may have dropped them by then, so the listing keeps so many itself.
const NODES_KEPT: usize = 48;

pub struct Listing {
    /// Its `after` moves on to the last object that has been judged.
    list: List,
    objects: Vec<ObjectKey>,
    awaited: Awaited,
}

pub fn start(state: &mut State, list: List) {
    run(state, Listing { list, objects: Vec::new(), awaited: Awaited::default() });
}

pub fn receive(state: &mut State, id: usize, arrival: &Arrival) {
    if state.reader.listings[id].0.awaited.receive(arrival) {
        let (listing, era) = state.reader.listings.remove(id);
        state.reader.eras.leave(era);
        run(state, listing);
    }
}

fn run(state: &mut State, mut listing: Listing) {
    match listing.advance(state) {
        Ok(more) => {
            let (token, objects) = (listing.list.token, listing.objects);
            state.events.push_back(Event::Listed { token, objects, more });
        }
        Err(missing) => {
            let place = state.reader.listings.vacant_entry();
            let waiter = Waiter::Listing(place.key());
            listing.awaited.ask(&mut state.pager, &mut state.io, &missing, waiter);
            place.insert((listing, state.reader.eras.enter()));
        }
    }
}

impl Listing {
    /// Goes on to the limit or the end, and says whether there is more.
    fn advance(&mut self, state: &State) -> Result<bool, Box<Missing>> {
        while let Some((volume, id)) = self.next_candidate(state)? {
            let object = ObjectKey { volume, index: id.index, layer: id.layer };
            if self.exists(state, id)? {
                if self.objects.len() == self.list.limit {
                    return Ok(true);
                }
                self.objects.push(object);
            }
            self.list.after = Some(object);
            self.awaited.let_go(NODES_KEPT);
        }
        Ok(false)
    }

    /// The next object with an entry that is new enough.
    fn next_candidate(&self, state: &State) -> Result<Option<(VolumeId, ObjectId)>, Box<Missing>> {
        let List { group, after, newer_than, .. } = self.list;
        let newer_than = (newer_than != Version::ZERO).then_some(newer_than);
        let (index, node_at) = (&state.index, |node| self.awaited.node(&state.pager, node));
        for (volume, prefix) in index.volumes.of(group, after.unwrap_or_default().volume) {
            let mut keys = prefix.keys();
            if let Some(after) = after.filter(|after| after.volume == volume) {
                keys.start = id_under(prefix, after).keys().end;
            }
            let saved = first_newer(index.tree.root.as_slice(), &keys, newer_than, &node_at)?;
            let before_saved = keys.start.object..saved.unwrap_or(keys.end.object);
            if let Some(id) =
                index.first_newer_in_overlays(group, before_saved, newer_than).or(saved)
            {
                return Ok(Some((volume, id)));
            }
        }
        Ok(None)
    }

    /// Copies compare lists of their objects to find those that were pruned, so one whose entries
    /// are all hidden by tombstones must not be listed.
    fn exists(&self, state: &State, object: ObjectId) -> Result<bool, Box<Missing>> {
        let mut lookup =
            state.index.look_up(self.list.group, object, &Layers::default(), BlockSet::ALL);
        let missing = lookup.advance(|node| self.awaited.node(&state.pager, node));
        match lookup.has_found_any() {
            false if !missing.is_empty() => Err(Box::new(missing)),
            exists => Ok(exists),
        }
    }
}
