//! What a drive tells a manager that is rebuilding the map.
//!
//! Invariant: answers come from the store alone, and change nothing. So they are the same whether
//! or not the drive has enrolled, and whatever map the manager has.

use holdfast_block::{Block, GroupId};
use holdfast_store::Store;
use holdfast_wire::catalog::{CatalogPart, CopyDescription, DriveDescription};
use holdfast_wire::control::Enrolment;

use crate::catalog;
use crate::copy::metadata::HardState;
use crate::copy::{saved_fences, saved_routes};

pub fn of_drive(store: &Store, enrolment: Enrolment) -> DriveDescription {
    let describe = |&group: &GroupId| {
        let HardState { activated, outdated, .. } = HardState::load(store, group);
        let (route, head) = (saved_routes::load(store, group), store.head(group));
        CopyDescription { group, route, activated, head, outdated }
    };
    DriveDescription { copies: enrolment.groups.iter().map(describe).collect(), enrolment }
}

/// `blocks` are one object of the group's catalog.
pub fn of_catalog(store: &Store, group: GroupId, blocks: &[Block]) -> CatalogPart {
    let decoded: Vec<_> = blocks.iter().map(catalog::decode).collect();
    let is_last = catalog::ends_in(blocks);
    // A copy that was erased since it was described must not pass for one with an empty catalog.
    let is_erased = HardState::load(store, group) == HardState::default();
    CatalogPart {
        is_damaged: is_erased || decoded.contains(&None),
        fragments: decoded.into_iter().flatten().flatten().collect(),
        is_last,
        fences: if is_last {
            saved_fences::after(store, group, None).collect()
        } else {
            Vec::new()
        },
    }
}
