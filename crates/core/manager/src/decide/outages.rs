//! How long a group that is left with one copy waits for the others, before it is given a new member.
//!
//! With a new member it takes writes again, but only the survivor is whole until that member has
//! been filled. If the site is losing power rack by rack, the survivor goes dark long before then,
//! and should it not return, the copies that do are out of date.
//!
//! Invariant: this only ever delays, and never beyond the grace that any absent copy gets.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::DriveId;

use crate::Config;
use crate::fleet::View;

/// In units of the urgent grace: a minute, for a third rack to show that the whole site is going.
const WITH_TWO_RACKS_DARK: u32 = 6;

/// The racks in which a pool's drives seem to have no power. They are found on first need, for one batch of decisions.
pub struct Outages<'a> {
    view: View<'a>,
    dark_racks: OnceCell<BTreeSet<&'a str>>,
}

impl<'a> Outages<'a> {
    pub fn new(view: View<'a>) -> Self {
        Self { view, dark_racks: OnceCell::new() }
    }

    /// Whether the group should go on waiting for `drive`, one of its `missing` members.
    pub fn may_bring_back(&self, config: &Config, drive: DriveId, missing: &[DriveId]) -> bool {
        let view = self.view;
        let dark_racks = self.dark_racks.get_or_init(|| dark_racks(view));
        let grace = match dark_racks.len() {
            ..2 => config.urgent_grace,
            2 => config.urgent_grace * WITH_TWO_RACKS_DARK,
            _ => Duration::MAX,
        };
        // The wait starts with the last to go, whose rack may not yet be known to be dark.
        dark_racks.contains(view.map.rack(drive))
            && view.absent_for(drive) < config.rebuild_grace
            && missing.iter().any(|&other| view.absent_for(other) < grace)
    }
}

/// Whether groups may be waiting for dark racks, and could go on in others if one were drained.
pub fn would_a_drain_help(view: View) -> bool {
    let staying = view.drives().map(|it| it.0).filter(|&drive| !view.map.is_leaving(drive));
    let racks = |is_up| {
        let drives = staying.clone().filter(|&drive| view.is_up(drive) == is_up);
        BTreeSet::from_iter(drives.map(|drive| view.map.rack(drive)))
    };
    racks(true).len() >= 2 && dark_racks(view).intersection(&racks(false)).count() >= 2
}

/// A rack of one server is left out, because its silence may just as well be that server's death.
/// So is one that holds no copies: it has been retired or rebuilt, and says nothing of the site.
fn dark_racks<'a>(view: View<'a>) -> BTreeSet<&'a str> {
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for (drive, record) in view.drives() {
        racks.entry(record.rack.as_str()).or_default().push((drive, record.shard.server));
    }
    racks.retain(|_, drives| {
        drives.iter().any(|&(_, server)| server != drives[0].1)
            && drives.iter().any(|&(drive, _)| view.map.load(drive) > 0)
            && !drives.iter().any(|&(drive, _)| view.is_up(drive))
    });
    racks.into_keys().collect()
}
