//! Whether some other drive vouches for a lone voter that has restarted.
//!
//! Invariant: a voter is seconded only if it holds every write that was ever reported durable, or
//! can take what it lacks from its second. At most one drive is an old image that nothing has
//! exposed. If that is not the voter, all is well; so every other drive may be believed.

use holdfast_block::DriveId;
use holdfast_map::{GroupRecord, Term};
use holdfast_wire::peer::ReplicaInfo;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seconded {
    AsItIs,
    /// Once it has the last writes of its epoch from this drive. They may or may not have been
    /// saved: a copy that lost its cache looks just like an image from a moment earlier.
    AfterRollingForward(DriveId),
}

/// Walks back through the configs. A drive that writes waited for, and that holds none of them,
/// shows that nothing was saved during its term. The first drive that does hold some is the second.
pub fn find(
    record: &GroupRecord,
    answers: &[(DriveId, &ReplicaInfo)],
    (voter, own): (DriveId, &ReplicaInfo),
) -> Option<Seconded> {
    let mut nothing_saved_since = record.config + 1;
    while own.config() < nothing_saved_since {
        let terms = || {
            let covering = record.terms().filter(|term| covers(term, nothing_saved_since - 1));
            covering.filter(|term| term.drive != voter).filter_map(|term| {
                let &(_, said) = answers.iter().find(|(drive, _)| *drive == term.drive)?;
                (!said.outdated).then_some((term, said))
            })
        };
        if let Some((term, said)) = terms().find(|(term, said)| has_served(term, said)) {
            return compare(own, term.drive, said);
        }
        nothing_saved_since = terms().map(|(term, _)| term.since).min()?;
    }
    Some(Seconded::AsItIs)
}

fn covers(term: &Term, config: u32) -> bool {
    (term.since..term.until).contains(&config)
}

fn has_served(term: &Term, said: &ReplicaInfo) -> bool {
    said.activated.config.max(said.head.config()) >= term.since
}

pub fn compare(own: &ReplicaInfo, drive: DriveId, second: &ReplicaInfo) -> Option<Seconded> {
    if own.activated > second.head.epoch || own.head >= second.head {
        return Some(Seconded::AsItIs);
    }
    // The second holds every write of its last epoch, but of no other, and no trace of a prune.
    let can_supply = own.activated == second.head.epoch && own.head >= second.pruned_through;
    // Nor, if it became a witness within that epoch, any from before its delta.
    let joined_later =
        second.head.changes() > 0 && second.delta.is_some_and(|it| it.base > own.head);
    let can_supply = can_supply && !joined_later;
    can_supply.then_some(Seconded::AfterRollingForward(drive))
}

#[cfg(test)]
mod tests {
    use holdfast_block::{Epoch, GroupId};
    use holdfast_map::{Proposal, RackId};

    use super::*;

    const A: DriveId = DriveId(1);
    const B: DriveId = DriveId(2);
    const C: DriveId = DriveId(3);
    const W: DriveId = DriveId(4);
    /// With three copies, and then with `W` in the place of `C`.
    const BEFORE: Epoch = Epoch { config: 1, round: 1 };
    const AFTER: Epoch = Epoch { config: 2, round: 1 };

    fn copy(epoch: Epoch, sequence: u64) -> ReplicaInfo {
        ReplicaInfo { activated: epoch, ..witness(epoch, sequence) }
    }

    fn witness(epoch: Epoch, sequence: u64) -> ReplicaInfo {
        ReplicaInfo { head: epoch.at(sequence), ..ReplicaInfo::default() }
    }

    fn second_of(own: ReplicaInfo, others: &[(DriveId, &ReplicaInfo)]) -> Option<Seconded> {
        let (group, members) = (GroupId(0), [A, B, C].map(|drive| (drive, RackId(drive.0))));
        let record = GroupRecord { standbys: vec![W], ..GroupRecord::found(group, &members) };
        let (counted, witnesses) = (vec![A, B], vec![W]);
        let drop = Proposal { group, config: 1, primary: A, counted, witnesses, close_vote: true };
        find(&record.after(&drop).unwrap(), others, (A, &own))
    }

    #[test]
    fn a_witness_seconds_a_copy_and_supplies_the_rest_of_its_epoch() {
        let said = witness(AFTER, 7);
        assert_eq!(second_of(copy(AFTER, 7), &[(W, &said)]), Some(Seconded::AsItIs));
        let behind = second_of(copy(AFTER, 2), &[(W, &said)]);
        assert_eq!(behind, Some(Seconded::AfterRollingForward(W)));
        assert_eq!(second_of(copy(BEFORE, 9), &[(W, &said), (C, &copy(BEFORE, 9))]), None);
    }

    #[test]
    fn an_image_from_before_a_finished_merge_cannot_be_rolled_forward() {
        let said = ReplicaInfo { pruned_through: AFTER.at(5), ..witness(AFTER, 7) };
        assert_eq!(second_of(copy(AFTER, 4), &[(W, &said)]), None);
        assert!(second_of(copy(AFTER, 5), &[(W, &said)]).is_some());
    }

    #[test]
    fn an_empty_witness_alone_seconds_a_copy_that_activated_in_its_term() {
        let own = ReplicaInfo { activated: AFTER, ..copy(BEFORE, 9) };
        assert_eq!(second_of(own, &[(W, &ReplicaInfo::default())]), Some(Seconded::AsItIs));
    }

    #[test]
    fn a_dropped_copy_seconds_only_beside_a_witness_that_has_had_no_write() {
        let (dropped, empty) = (copy(BEFORE, 9), ReplicaInfo::default());
        let both = second_of(copy(BEFORE, 8), &[(W, &empty), (C, &dropped)]);
        assert_eq!(both, Some(Seconded::AfterRollingForward(C)));
        assert_eq!(second_of(copy(BEFORE, 9), &[(C, &dropped)]), None);
        assert_eq!(second_of(copy(BEFORE, 9), &[(W, &empty)]), None);
        let known_image = ReplicaInfo { outdated: true, ..empty };
        assert_eq!(second_of(copy(BEFORE, 9), &[(W, &known_image), (C, &dropped)]), None);
    }
}
