//! What a drive tells a manager that is rebuilding the map.
//!
//! Invariant: answers change no copy. Apart from its peers' starts they come from the store alone, so they are the same
//! whether or not the drive has enrolled, and whatever map the manager has.

use holdfast_block::{Block, GroupId};
use holdfast_map::Route;
use holdfast_store::Store;
use holdfast_wire::catalog::{CatalogPart, CopyDescription, DriveDescription};
use holdfast_wire::control::Enrolment;

use crate::catalog;
use crate::context::{Local, posted_deletes};
use crate::copy::metadata::HardState;
use crate::copy::{saved_fences, saved_routes};

pub fn of_drive(
    Local { store, peer_starts, .. }: &Local,
    enrolment: Enrolment,
) -> DriveDescription {
    let describe = |&group: &GroupId| {
        let HardState { activated, outdated, .. } = HardState::load(store, group);
        let (mut route, head) = (saved_routes::load(store, group), store.head(group));
        for site in route.iter_mut().flat_map(|it| &mut it.sites) {
            site.start = site.start.max(peer_starts.of(site.drive));
        }
        CopyDescription { group, route, activated, head, outdated }
    };
    let copies = enrolment.groups.iter().map(describe).collect();
    DriveDescription { posted: posted_deletes(store), copies, enrolment }
}

/// `blocks` are one object of the group's catalog.
pub fn of_catalog(store: &Store, group: GroupId, blocks: &[Block]) -> CatalogPart {
    let unknown_format = catalog::check_format(blocks).err().map(|it| it.to_string());
    let known = blocks.iter().filter(|_| unknown_format.is_none());
    let decoded: Vec<_> = known.map(catalog::decode).collect();
    let is_last = catalog::ends_in(blocks);
    // A copy that was erased since it was described must not pass for one with an empty catalog.
    // A witness has no hard state either, but it has its route.
    let is_witness = |route: Route| route.record.is_witness(store.identity().drive);
    let is_erased = HardState::load(store, group) == HardState::default()
        && !saved_routes::load(store, group).is_some_and(is_witness);
    CatalogPart {
        is_damaged: is_erased || decoded.contains(&None),
        fragments: decoded.into_iter().flatten().flatten().collect(),
        unknown_format,
        is_last,
        fences: if is_last {
            saved_fences::after(store, group, None).collect()
        } else {
            Vec::new()
        },
    }
}

#[cfg(test)]
mod tests {
    use holdfast_map::Proposal;

    use super::*;
    use crate::context::fixture::{A, B, C, Fixture, record};

    #[test]
    fn a_witnesss_catalog_is_not_taken_for_that_of_an_erased_copy() {
        let is_damaged = |witnesses: &[_]| {
            let (group, counted, witnesses) = (GroupId(0), vec![B, C], witnesses.to_vec());
            let proposal =
                Proposal { group, config: 2, primary: B, counted, witnesses, close_vote: true };
            let mut it = Fixture::new(record(&[A, B, C], &[]).after(&proposal).unwrap());
            saved_routes::save(&mut it.local.store, &it.route).unwrap();
            of_catalog(&it.local.store, group, &[Block::ABSENT]).is_damaged
        };
        assert!(is_damaged(&[]) && !is_damaged(&[A]));
    }

    #[test]
    fn a_catalog_of_an_unknown_version_is_not_called_damaged() {
        let mut it = Fixture::new(record(&[A, B], &[]));
        let hard_state = HardState { outdated: true, ..HardState::default() };
        it.cx().submit(hard_state.as_change(<_>::default()), None).unwrap();
        let bytes = vec![catalog::FORMAT + 1; 4096].into();
        let content =
            holdfast_block::Content::Data { checksum: holdfast_block::Checksum(0), bytes };
        let part = of_catalog(&it.local.store, GroupId(0), &[Block { content, ..Block::ABSENT }]);
        assert!(!part.is_damaged && part.unknown_format.unwrap().contains("Upgrade"));
    }
}
