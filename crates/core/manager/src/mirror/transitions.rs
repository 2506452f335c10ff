//! What no edit may ever do to a record. An edit with a flaw is never sent to etcd.
//!
//! Invariant: each check compares the new record with the one that it replaces, and demands of it
//! only what that one satisfied. So a flaw here is a bug in this manager's decision, and is never
//! caused by an odd record that was read from etcd.

use std::collections::BTreeSet;

use holdfast_format::Release;
use holdfast_map::{COPIES, GroupRecord, MIN_COUNTED};

use super::{DriveRecord, GatewayRecord, Mirror, Record, VolumeRecord};

type Verdict = Result<(), String>;

macro_rules! must {
    ($holds:expr, $($flaw:tt)+) => {
        $holds.then_some(()).ok_or_else(|| format!($($flaw)+))?
    };
}

impl Mirror {
    pub(super) fn check_write(&self, record: &Record) -> Verdict {
        match record {
            Record::Drive(id, new) => {
                let old = self.drives.get(id);
                must!(old.is_none_or(|old| new.starts >= old.starts), "{id}'s starts fell");
                let is_known = |it: &&DriveRecord| !it.is_stand_in();
                must!(
                    old.filter(is_known).is_none_or(|it| it.pool == new.pool),
                    "{id} changed pools"
                );
            }
            Record::Group(new) => {
                self.groups.get(&new.id).map_or(Ok(()), |old| check_group(old, new))?;
                self.check_pool_of_drives(new)?;
            }
            Record::Gateway(new) => {
                self.gateways.get(&new.id()).map_or(Ok(()), |old| check_gateway(old, new))?;
            }
            Record::Volume(new) => match self.volumes.get(&new.spec.id) {
                Some(old) => check_volume(old, new)?,
                None => {
                    let is_in_it = |&it: &_| self.pool_of_group(it) == self.pool_of(new);
                    must!(new.spec.groups.iter().all(is_in_it), "{} spans pools", new.spec.id);
                }
            },
            Record::LastVolume(id) => must!(*id >= self.last_volume, "an id would be reused"),
            Record::ActiveRelease(it) => must!(*it >= self.active_release(), "the release fell"),
            Record::Revoked(serials) => {
                must!(serials.is_superset(&self.revoked), "a revocation was forgotten");
            }
            _ => {}
        }
        let release = self.active_release();
        must!(
            release == Release::LATEST || release.encode(record).is_ok(),
            "{} needs a later release",
            record.key()
        );
        Ok(())
    }

    fn check_pool_of_drives(&self, new: &GroupRecord) -> Verdict {
        let old = self.groups.get(&new.id);
        let may_leave =
            |old: &GroupRecord| self.is_deleted_pool(*old.pool) && self.provisions.of(old.id) == 0;
        must!(
            old.is_none_or(|old| old.pool == new.pool || may_leave(old)),
            "{} changed pools",
            new.id
        );
        for drive in new.drives().filter(|&it| old.is_none_or(|old| !old.lists(it))) {
            let is_of_its_pool = self.pool_of_drive(drive).is_none_or(|it| it == *new.pool);
            must!(is_of_its_pool, "{} would list {drive}, which is of another pool", new.id);
        }
        Ok(())
    }
}

fn check_group(old: &GroupRecord, new: &GroupRecord) -> Verdict {
    let id = new.id;
    let is_advice =
        new.config == old.config && new.advice > old.advice && new.differs_only_in_advice(old);
    must!(new.config > old.config || is_advice, "{id} changed without a new config");
    must!(new.origin == old.origin, "{id} was founded anew");
    let has_distinct_members = |group: &GroupRecord| {
        let drives: BTreeSet<_> = group.members.iter().map(|member| member.drive).collect();
        drives.len() == group.members.len()
    };
    must!(has_distinct_members(new) || !has_distinct_members(old), "{id} lists a drive twice");
    must!(new.counts(new.primary) || !old.counts(old.primary), "{id}'s primary is not counted");
    let awaits_two = |group: &GroupRecord| {
        group.awaited().filter(|&drive| group.member(drive).is_some()).count() >= MIN_COUNTED
    };
    must!(awaits_two(new) || !awaits_two(old), "{id}'s writes would wait for one member alone");
    let reach = |it: &GroupRecord| it.lost.as_ref().map(|it| (it.last_volume, it.believed_from));
    if let Some(loss) = &old.lost {
        let is_kept = new.lost.as_ref().is_some_and(|it| it.clone().and(loss) == *it);
        must!(is_kept, "{id} forgot an accepted loss");
    }
    let accepts_a_loss = new.history_from != old.history_from;
    if accepts_a_loss {
        must!(new.open_vote && new.history_from == new.config, "{id}'s history was redated");
        let spares_none = new.lost == old.lost || new.lost.iter().all(|it| it.grown.is_empty());
        must!(spares_none, "{id} would read zeros where it has lost a volume's newer space");
        return Ok(());
    }
    let is_decided = old.open_vote || new.overruled.len() < old.overruled.len();
    must!(new.behind >= old.behind || is_decided, "{id} forgot that it lacks saved writes");
    must!(reach(new) == reach(old), "{id} gave data up without an operator");
    must!(old.open_vote || !new.open_vote, "{id}'s vote was opened without an operator");
    for drive in new.counted() {
        must!(old.member(drive).is_some(), "{id} counts {drive}, which has not caught up");
    }
    let removes_a_counted_copy = old.counted().any(|drive| new.member(drive).is_none());
    must!(
        !removes_a_counted_copy || new.counted().count() >= COPIES,
        "{id} lost a counted copy that it needs"
    );
    Ok(())
}

fn check_gateway(old: &GatewayRecord, new: &GatewayRecord) -> Verdict {
    let memory =
        |it: &GatewayRecord| (old.is_upgraded.then_some(it.info.host), it.info.incarnation.memory);
    let has_begun = new.tenure().since != old.tenure().since;
    must!(has_begun || memory(new) == memory(old), "one tenure would have two shared memories");
    for (lane, old) in &old.starts {
        let new = new.starts.get(lane);
        must!(new.is_some_and(|new| new.start >= old.start), "a lane's count of starts fell");
    }
    Ok(())
}

fn check_volume(old: &VolumeRecord, new: &VolumeRecord) -> Verdict {
    let id = new.spec.id;
    check_bodies(old, new)?;
    must!(new.spec.size_bytes >= old.spec.size_bytes, "{id} shrank");
    must!(new.generation >= old.generation, "{id}'s generation fell");
    let holder = |volume: &VolumeRecord| volume.attachments.holder_id();
    if holder(new).is_some() && holder(new) != holder(old) {
        must!(new.generation > old.generation, "{id} was attached in an old generation");
    }
    let (before, after) = (old.history.ended, new.history.ended);
    let rise = after.generation >= before.generation && after.least_shape >= before.least_shape;
    must!(rise, "{id}'s ended permits would hold again");
    let spares_the_holder = |it: &VolumeRecord| it.history.ended.generation < it.generation;
    if holder(new).is_some() && spares_the_holder(old) {
        must!(spares_the_holder(new), "{id}'s holder would lose its permit");
    }
    check_layers(old, new)?;
    Ok(())
}

/// A layer changes its home only as a move ends, and only once it has been carried there.
fn check_bodies(old: &VolumeRecord, new: &VolumeRecord) -> Verdict {
    let id = new.spec.id;
    let Some(before) = old.spec.second_home() else {
        must!(new.spec.main_body() == old.spec.main_body(), "{id}'s groups changed");
        let from = new.spec.second_home().and_then(|it| it.from);
        must!(
            from.is_none_or(|it| it > old.spec.layer),
            "{id} would turn in a layer that has been written"
        );
        return Ok(());
    };
    if let Some(after) = new.spec.second_home() {
        let is_kept = (&after.body, after.from) == (&before.body, before.from)
            && (after.until == before.until
                || before.until.is_none() && after.until > Some(old.spec.layer));
        must!(
            is_kept && new.spec.main_body() == old.spec.main_body(),
            "a layer of {id} changed its home"
        );
    } else {
        let carried_below = old.moving().map(|it| it.carried_below);
        must!(carried_below >= before.until.or(before.from), "{id} would leave layers behind");
        must!(
            new.spec.main_body() == old.spec.writing_body(),
            "{id} would leave the body that it writes"
        );
    }
    Ok(())
}

fn check_layers(old: &VolumeRecord, new: &VolumeRecord) -> Verdict {
    let id = new.spec.id;
    let marks = |VolumeRecord { spec, history, .. }: &VolumeRecord| {
        [history.sealed_below, history.vacated_below, spec.layer]
    };
    if marks(old).is_sorted() {
        must!(marks(new).is_sorted(), "{id} would seal a layer that is still being written");
        let rise = marks(old).into_iter().zip(marks(new)).all(|(old, new)| old <= new);
        must!(rise, "{id} would go back to an earlier layer");
    }
    // Both lists ascend by their top layers, or the mirror would have refused the old record.
    let (before, after) = (&old.history.snapshots, &new.history.snapshots);
    let mut has_deleted_a_snapshot = false;
    for snapshot in before {
        match after.binary_search_by_key(&snapshot.top(), |it| it.top()) {
            Ok(at) => must!(after[at].layers == snapshot.layers, "a snapshot of {id} changed"),
            Err(_) => has_deleted_a_snapshot = true,
        }
    }
    let least_shape = old.history.shape + u64::from(has_deleted_a_snapshot);
    must!(new.history.shape >= least_shape, "{id}'s readers would not notice a deleted snapshot");
    Ok(())
}

#[cfg(test)]
mod tests {
    use holdfast_block::{DriveId, GroupId};
    use holdfast_map::RackId;

    use super::*;

    fn group() -> GroupRecord {
        GroupRecord::found(GroupId(0), &[1, 2, 3].map(|it| (DriveId(it), RackId(it))))
    }

    #[test]
    fn removing_a_needed_copy_is_a_bug() {
        let mut next = GroupRecord { config: 2, ..group() };
        next.members.pop();
        assert!(check_group(&group(), &next).unwrap_err().contains("lost a counted copy"));
    }

    #[test]
    fn a_group_lists_no_drive_of_another_pool() {
        let (mut map, fast) = (Mirror::default(), holdfast_map::PoolId::named("fast"));
        let shard = crate::map_rebuild::UNKNOWN_SHARD;
        let drive = DriveRecord::stand_in(DriveId(4), shard, ([127, 0, 0, 1], 1).into(), fast);
        map.drives.insert(DriveId(4), drive);
        let mixed = GroupRecord { standbys: vec![DriveId(4)], ..group() };
        assert!(map.put(Record::Group(mixed)).flaw().unwrap().contains("of another pool"));
        assert_eq!(map.put(Record::Group(group())).flaw(), None);
    }

    #[test]
    fn an_odd_record_from_etcd_can_still_be_edited() {
        let mut odd = GroupRecord { primary: DriveId(9), history_from: 77, ..group() };
        odd.members.push(odd.members[0]);
        check_group(&odd, &GroupRecord { config: 2, ..odd.clone() }).unwrap();
    }
}
