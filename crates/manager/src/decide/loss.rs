//! An operator's decision to go on without copies that may have held the only saved writes.
//!
//! Invariant: it is refused for any group that could serve again without it.

use holdfast_block::GroupId;
use holdfast_map::GroupRecord;
use holdfast_wire::control::Stall;

use super::Step;
use super::placement::Placer;
use super::rebuild::racks;
use crate::api::{DriveCondition, Error, ErrorKind};
use crate::fleet::View;
use crate::mirror::Record;

/// Whether only a missing drive's return, or an acceptance of loss, can restart the group.
pub fn has_lost_its_vote(view: View, group: &GroupRecord) -> bool {
    match view.stall(group.id) {
        Some(Stall::TooFewVotes { .. } | Stall::BehindGateway | Stall::NewestIsDamaged { .. }) => {
            true
        }
        _ => !group.counted().any(|drive| view.is_up(drive)),
    }
}

/// `first_config` remembers the config in which this request found the group.
pub fn accept(view: View, id: GroupId, first_config: &mut Option<u32>) -> Result<Step<()>, Error> {
    let group = view.map.groups.get(&id).ok_or_else(|| {
        ErrorKind::NotFound.because(format!("there is no group {id}; see `holdfast status`"))
    })?;
    if group.history_from > *first_config.get_or_insert(group.config) {
        return Ok(Step::Done(()));
    }
    if !has_lost_its_vote(view, group) {
        return Err(ErrorKind::Conflict.because(format!(
            "{id} has not lost its history, so there is no loss to accept; see `holdfast status`"
        )));
    }
    let drives = || group.members.iter().map(|member| member.drive);
    if let Some(drive) = drives().find(|&drive| view.condition(drive) == DriveCondition::Starting) {
        return Err(ErrorKind::Conflict.because(format!(
            "drive {drive} of {id} is starting and may bring the data back; wait for it"
        )));
    }

    // The first will lead, and a primary always hears itself, so the best copy goes first.
    let voters = match view.stall(id) {
        Some(Stall::TooFewVotes { voters, .. }) => &voters[..],
        _ => &[],
    };
    let mut survivors: Vec<_> = drives().filter(|&drive| view.is_up(drive)).collect();
    survivors.sort_by_key(|drive| (!voters.contains(drive), !group.counts(*drive)));

    let mut padded = group.clone();
    while !padded.suffices(&survivors) {
        let taken = racks(view, survivors.iter().copied());
        let chosen = Placer::new(view, |_| true).best_outside(&taken).ok_or_else(|| {
            ErrorKind::Conflict.because(format!(
                "{id} needs working drives in two racks; start or replace one, then try again"
            ))
        })?;
        padded.members.push(view.map.newcomer(chosen.drive));
        survivors.push(chosen.drive);
    }
    let next = padded.after_accepting_loss(&survivors);
    let next = next.map_err(|why| ErrorKind::Conflict.because(format!("{id}: {why}")))?;
    tracing::warn!(group = %id, ?survivors, "an operator is accepting a loss");
    Ok(Step::Edit(view.map.put(Record::Group(next))))
}
