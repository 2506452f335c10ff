//! Founds a pool's groups, at first and as drives are added.
//!
//! Invariant: how many groups there are to be depends only on which drives are up, and never falls
//! as more come up. So the order and timing of their arrival leave no trace in the count. A new group
//! spans three racks, and takes the lowest unused number, so of two managers only one founds it, and a
//! founding that failed leaves no hole. A rebuild of the map would take that for a group on silent drives.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use holdfast_block::{DriveId, GroupId};
use holdfast_map::{GroupRecord, Member};
use holdfast_wire::control::Headroom;

use super::copysets::{Copyset, Copysets};
use super::placement::{Candidate, MOST_AT_ONCE, Placer, levels};
use crate::api::Duty;
use crate::fleet::View;
use crate::{COPIES, Config};

/// No drive is taken past this many times its share just to partner the drives of a larger rack.
const MOST_SHARES: usize = 3;

/// A plan adds one group for so many that exist.
const GROUPS_PER_PLANNED: usize = 8;

/// The groups to found next. Laying out even one takes a look at all that exist, so a large cluster
/// lays out many batches at a time.
#[derive(Default)]
pub struct Plan(VecDeque<GroupRecord>);

impl Plan {
    /// Empty once there are enough groups.
    pub fn next_batch(&mut self, view: View, config: &Config) -> Vec<GroupRecord> {
        let is_founded = |planned: &&GroupRecord| {
            view.map.groups.get(&planned.id).and_then(Copyset::of) == Copyset::of(planned)
        };
        let founded = self.0.iter().take_while(is_founded).count();
        self.0.drain(..founded);
        if founded == 0 || !self.can_go_on(view) {
            let batches = view.group_count() / GROUPS_PER_PLANNED / MOST_AT_ONCE + 1;
            self.0 = Founder::new(view, config).take(batches * MOST_AT_ONCE).collect();
        }
        self.0.iter().take(MOST_AT_ONCE).cloned().collect()
    }

    /// Whether it begins where the map's groups end, and the drives of its next batch are still fit.
    fn can_go_on(&self, view: View) -> bool {
        let (map, end) = (view.map, GroupId(view.map.groups.len() as u32));
        let is_fit = |it: &Member| {
            view.is_up(it.drive)
                && view.headroom(it.drive) == Headroom::Enough
                && map.duty(it.drive) == Duty::InService
                && map.rack_id(it.drive) == it.rack
        };
        map.next_group() == end
            && self.0.front().is_some_and(|first| first.id == end)
            && self.0.iter().take(MOST_AT_ONCE).flat_map(|group| &group.members).all(is_fit)
    }
}

struct Founder<'a> {
    view: View<'a>,
    placer: Placer<'a>,
    /// In a cluster that is large enough to limit them.
    copysets: Option<Copysets>,
    /// That of the group that was founded last.
    latest: Option<Copyset>,
    /// How many groups each rack's drives are to have for each of their blocks.
    levels: BTreeMap<&'a str, f64>,
    wanted: usize,
    /// With those that it has laid out.
    count: usize,
    next: GroupId,
    /// How many groups prefer each drive as their primary.
    preferred: BTreeMap<DriveId, usize>,
}

pub fn is_due(view: View, config: &Config) -> bool {
    let has_a_hole = view.map.groups.len() < view.map.next_group().0 as usize;
    (has_a_hole || view.group_count() < wanted(view, config.groups_per_drive))
        && view.pool.is_some_and(|it| view.map.pool(it).is_some())
        && Founder::new(view, config).choose().is_some()
}

impl<'a> Founder<'a> {
    fn new(view: View<'a>, config: &Config) -> Self {
        // A replacement drive is kept for the groups of the one it replaces.
        let heirs: BTreeSet<_> = view
            .drives()
            .filter(|&(drive, _)| view.map.load(drive) > 0)
            .filter_map(|(drive, _)| view.bay(drive)?.drive.filter(|&heir| heir != drive))
            .collect();
        let in_service = |drive| view.map.duty(drive) == Duty::InService;
        let wanted = wanted(view, config.groups_per_drive);
        let placer = Placer::new(view, |drive| in_service(drive) && !heirs.contains(&drive));
        Self {
            view,
            levels: levels(&placer.size_by_rack(), (wanted * COPIES) as f64, wanted as f64),
            placer,
            latest: view.last_group().and_then(Copyset::of),
            copysets: Copysets::limited(view, config, wanted),
            wanted,
            count: view.group_count(),
            next: unused_from(view, GroupId(0)),
            preferred: BTreeMap::new(),
        }
    }

    fn choose(&self) -> Option<Vec<Candidate<'a>>> {
        if self.count >= self.wanted && self.next >= self.view.map.next_group() {
            return None;
        }
        self.existing_copyset().or_else(|| self.new_copyset())
    }

    /// A new copyset is given its groups one after another. After growth, most drives lack too few
    /// groups to be worth a copyset, and those that they have take a few more.
    fn existing_copyset(&self) -> Option<Vec<Candidate<'a>>> {
        let copysets = self.copysets.as_ref()?;
        let open = |set: Copyset| {
            let drives: Vec<_> = set.drives().filter_map(|it| self.placer.candidate(it)).collect();
            let racks: BTreeSet<_> = drives.iter().map(|drive| drive.rack).collect();
            (racks.len() == COPIES && copysets.has_room(set)).then_some(drives)
        };
        let all_lack =
            |drives: &[Candidate], groups| drives.iter().all(|it| self.lack(it) > groups);
        let unfinished =
            self.latest.filter(|&it| copysets.groups(it).len() < copysets.usual_groups);
        if let Some(drives) = unfinished.and_then(open).filter(|drives| all_lack(drives, 0.0)) {
            return Some(drives);
        }
        let emptiest = self.placer.best_outside(&BTreeSet::new())?;
        if self.lack(&emptiest) * 2.0 > copysets.usual_groups as f64 {
            return None;
        }
        let its_own = copysets.on(emptiest.drive).iter().copied().filter_map(open);
        let best = its_own.min_by_key(|drives| drives.iter().max().copied())?;
        (all_lack(&best, -1.0) || copysets.count() >= copysets.most()).then_some(best)
    }

    /// How many more groups are its due. Negative if it has too many.
    fn lack(&self, drive: &Candidate) -> f64 {
        (self.levels[drive.rack] * drive.size as f64).round() - drive.load as f64
    }

    fn new_copyset(&self) -> Option<Vec<Candidate<'a>>> {
        let (mut racks, mut drives) = (BTreeSet::new(), Vec::new());
        for _ in 0..COPIES {
            let best = match &self.copysets {
                Some(copysets) => self.best_stranger(copysets, &racks, &drives)?,
                None => self.placer.best_outside(&racks)?,
            };
            assert!(racks.insert(best.rack), "a new group would have two copies in one rack");
            drives.push(best);
        }
        Some(drives)
    }

    /// It takes the drive whose server shares the fewest copysets with those of the `chosen`. A lost
    /// server's groups are then rebuilt from as many other servers as possible.
    fn best_stranger(
        &self,
        copysets: &Copysets,
        racks: &BTreeSet<&str>,
        chosen: &[Candidate],
    ) -> Option<Candidate<'a>> {
        self.placer.few_outside(racks).min_by_key(|&new| {
            let is_too_close =
                chosen.iter().any(|it| !copysets.may_have_another(it.drive, new.drive));
            let shared = chosen.iter().map(|it| copysets.between_servers_of(it.drive, new.drive));
            (new.is_last_resort, is_too_close, new.density, shared.max(), new)
        })
    }

    fn preferred(&mut self, drive: DriveId) -> &mut usize {
        let map = self.view.map;
        self.preferred.entry(drive).or_insert_with(|| {
            let first = |group: &GroupId| map.groups[group].members.first().map(|m| m.drive);
            map.groups_on(drive).filter(|group| first(group) == Some(drive)).count()
        })
    }
}

fn unused_from(view: View, first: GroupId) -> GroupId {
    let used =
        view.map.groups.range(first..).zip(first.0..).take_while(|((id, _), at)| id.0 == *at);
    GroupId(first.0 + used.count() as u32)
}

fn wanted(view: View, groups_per_drive: usize) -> usize {
    let mut racks = BTreeMap::<&str, usize>::new();
    for (drive, record) in view.drives() {
        if view.is_up(drive) && !view.map.is_leaving(drive) {
            *racks.entry(&record.rack).or_default() += 1;
        }
    }
    let mut sizes: Vec<_> = racks.into_values().collect();
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    let drives: usize = sizes.iter().sum();
    let share = groups_per_drive.min(drives);
    // Every group has two copies outside the largest rack, and one outside the largest two.
    let bound = |largest: usize| {
        sizes.iter().skip(largest).sum::<usize>() * share * MOST_SHARES / (COPIES - largest)
    };
    (drives * share).div_ceil(COPIES).min(bound(1)).min(bound(2))
}

/// The groups that are still wanted, on the drives that have fewest for their size.
impl Iterator for Founder<'_> {
    type Item = GroupRecord;

    fn next(&mut self) -> Option<GroupRecord> {
        let chosen = self.choose()?;
        chosen.iter().for_each(|&candidate| self.placer.take(candidate));
        let mut drives: Vec<_> = chosen.iter().map(|candidate| candidate.drive).collect();
        // By the share of its groups that each leads.
        drives.sort_by_cached_key(|&drive| {
            let load = self.placer.candidate(drive).map_or(0, |candidate| candidate.load);
            (*self.preferred(drive) * COPIES).cast_signed() - load.cast_signed()
        });
        *self.preferred(drives[0]) += 1;
        let drives: Vec<_> = drives.iter().map(|&it| (it, self.view.map.rack_id(it))).collect();
        let pool = self.view.pool.unwrap_or_default().into();
        let group = GroupRecord { pool, ..GroupRecord::found(self.next, &drives) };
        self.count += 1;
        assert!(!self.view.map.groups.contains_key(&group.id), "a group would be founded twice");
        self.latest = Copyset::of(&group);
        if let Some((copysets, set)) = self.copysets.as_mut().zip(self.latest) {
            copysets.add(group.id, set);
        }
        self.next = unused_from(self.view, GroupId(self.next.0 + 1));
        Some(group)
    }
}
