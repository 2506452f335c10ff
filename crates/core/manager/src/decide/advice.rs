//! Writing a group's next record so that it disturbs the group as little as it can.
//!
//! Invariant: until release 4 is active every change raises the config, since older drives know no other kind.

use holdfast_format::Release;
use holdfast_map::GroupRecord;

use crate::mirror::{Edit, Mirror, Record};

/// For a change that a manager has decided on. `next` has the next config, which it keeps only if it must.
pub fn put(map: &Mirror, next: GroupRecord) -> Edit {
    let previous = &map.groups[&next.id];
    // Below that config, a lost map may have given the next advice another meaning.
    let may_advise =
        map.active_release() >= Release::FOUR && previous.config >= map.notices.first_unused_config;
    map.put(Record::Group(if may_advise { next.as_advice_after(previous) } else { next }))
}

/// For a proposal's record, once it is otherwise ready to be written.
pub fn planned_if_possible(map: &Mirror, next: GroupRecord) -> GroupRecord {
    let is_planned = map.active_release() >= Release::FOUR
        && next.possible_step_after(&map.groups[&next.id]).is_some();
    if is_planned { GroupRecord { planned: next.config.into(), ..next } } else { next }
}
