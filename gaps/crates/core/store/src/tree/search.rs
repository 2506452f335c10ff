//! Finds the next object with an entry newer than some version.
//!
//! Invariant: it may name an object whose entry has since been hidden, but never passes one by. It
//! does not look into a subtree that has nothing so new, so a search for recent changes is short.

use std::ops::Range;

use holdfast_block::Version;

use super::{Missing, entries};
use crate::disk::entry::{Key, ObjectId};
use crate::disk::node::{Child, Node, NodeRef, children_within};

/// Siblings that are read together, since a listing will come to them next.
const READ_AHEAD: usize = 16;

/// Searches the subtrees of `children`, which are siblings.
pub fn first_newer<'a>(
    children: &[Child],
    keys: &Range<Key>,
    version: Option<Version>,
    node_at: &impl Fn(NodeRef) -> Option<&'a Node>,
) -> Result<Option<ObjectId>, Box<Missing>> {
    let candidates = children[children_within(children, keys)].iter();
    let mut candidates = candidates.filter(|child| Some(child.summary.newest) > version);
    while let Some(child) = candidates.next() {
        let Some(node) = node_at(child.node) else {
            let next = candidates.take(READ_AHEAD).filter(|next| node_at(next.node).is_none());
            return Err(Box::new([child].into_iter().chain(next).copied().collect()));
        };
        let mut own = node.entries[entries::within(&node.entries, keys)].iter();
        let own = own.find(|entry| Some(entry.slot.version) > version).map(|entry| entry.object);
        let before_own = keys.start..own.map_or(keys.end, |object| object.at(0));
        let beneath = match before_own.is_empty() {
            true => None,
            false => first_newer(&node.children, &before_own, version, node_at)?,
        };
        if let Some(object) = beneath.or(own) {
            return Ok(Some(object));
        }
    }
    Ok(None)
}
