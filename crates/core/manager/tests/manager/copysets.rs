//! A large cluster keeps few copysets, and stays even, whatever happens to it over a year.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use holdfast_block::{DriveId, GroupId};
use holdfast_manager::Config;
use holdfast_manager::api::{Place, PlaceKind, Request};
use holdfast_map::{GroupRecord, RackId};
use holdfast_wire::control::DriveState;

use crate::server::{Bay, DRIVE_BLOCKS, Server};
use crate::world::{GRACE_S, ManagerNode, World, create};

const MEAN_GROUP_BLOCKS: u64 = DRIVE_BLOCKS * 6 / 10 / 32;

struct Fleet {
    world: World,
    racks: usize,
    drives_per_server: u64,
    copies: BTreeSet<(GroupId, DriveId)>,
}

/// How the fleet stands once it has settled after an event.
#[derive(Debug)]
struct Outcome {
    drives: usize,
    copysets: usize,
    /// The same, counting groups apart that have different standbys.
    with_standbys: usize,
    /// At any moment since the event, with groups that were between two copysets.
    peak_copysets: usize,
    /// Against the mean drive.
    fullest: f64,
    /// In mean groups.
    copied: u64,
    /// If one server were lost, the most copies that any one drive would have to supply, and any one server.
    supplied_by_a_drive: usize,
    supplied_by_a_server: usize,
}

fn drives_of(group: &GroupRecord) -> BTreeSet<DriveId> {
    group.counted().take(3).collect()
}

fn server_of(drive: DriveId) -> u64 {
    drive.0 / 256
}

fn most_often<T: Ord>(things: impl Iterator<Item = T>) -> usize {
    let mut counts = BTreeMap::<T, usize>::new();
    things.for_each(|thing| *counts.entry(thing).or_default() += 1);
    counts.into_values().max().unwrap_or(0)
}

impl Fleet {
    fn new(racks: usize, servers: usize, drives_per_server: u64, copysets: usize) -> Self {
        let mut world = World::new(racks, servers, drives_per_server);
        world.managers = vec![ManagerNode::with(
            world.now,
            Config { copysets, balance_after: Duration::ZERO, ..Config::default() },
        )];
        world.script.standbys_report = true;
        world.run_until_healthy(20);
        Self { world, racks, drives_per_server, copies: BTreeSet::new() }
    }

    fn groups(&self) -> impl Iterator<Item = &GroupRecord> {
        self.world.managers[0].core.groups()
    }

    /// Thin volumes come and go, so one in `share` groups gets a new size, and so do new groups.
    /// Sizes differ nearly sixfold.
    fn churn(&mut self, share: u64, salt: u64) {
        for id in Vec::from_iter(self.groups().map(|group| group.id)) {
            let lot = twox_hash::XxHash3_64::oneshot_with_seed(salt, &id.0.to_le_bytes());
            if lot.is_multiple_of(share) || self.world.script.size(id) == 0 {
                let percent = 30 + (lot >> 32) % 141;
                self.world.script.sizes.insert(id, MEAN_GROUP_BLOCKS * percent / 100);
            }
        }
    }

    fn add_servers(&mut self, racks: impl Iterator<Item = usize>) {
        for rack in racks {
            let number = self.world.servers.len();
            self.world.servers.push(Server::new(number, rack, self.drives_per_server));
        }
    }

    /// They are rebuilt elsewhere before anyone replaces them.
    fn fail_drives(&mut self, servers: impl Iterator<Item = usize> + Clone, bay: usize) -> Outcome {
        for server in servers.clone() {
            self.world.servers[server].bays[bay].state = DriveState::Failed("worn out".into());
        }
        let rebuilt = self.settle();
        for server in servers {
            let bay = &mut self.world.servers[server].bays[bay];
            *bay = Bay::blank(DriveId(bay.drive.0 + self.drives_per_server));
        }
        let replaced = self.settle();
        let peak_copysets = rebuilt.peak_copysets.max(replaced.peak_copysets);
        Outcome { copied: rebuilt.copied + replaced.copied, peak_copysets, ..replaced }
    }

    fn lose_rack(&mut self, rack: &str) {
        self.world.servers.iter_mut().filter(|it| it.rack == rack).for_each(|it| it.up = false);
        self.world.run(GRACE_S);
    }

    /// No group may be in fewer than three racks meanwhile, unless it has lost a drive.
    fn settle(&mut self) -> Outcome {
        let (mut copied, mut peak_copysets, mut calm_for) = (0, 0, 0);
        for _ in 0..1000 {
            self.world.run(3);
            let members = |group: &GroupRecord| {
                Vec::from_iter(group.members.iter().map(|member| (group.id, member.drive)))
            };
            let copies: BTreeSet<_> = self.groups().flat_map(members).collect();
            let new = copies.difference(&self.copies);
            copied += new.map(|&(id, _)| self.world.script.size(id)).sum::<u64>();
            assert!(self.groups().all(|group| self.world.racks_of(group) >= 3));
            peak_copysets = peak_copysets.max(self.copysets());
            let is_calm = copies == self.copies
                && self.world.managers[0].core.status(self.world.now).balanced;
            (self.copies, calm_for) = (copies, if is_calm { calm_for + 3 } else { 0 });
            // Managers look at 2,560 groups' standbys in a second.
            if calm_for > 3 + self.groups().count() / 2000 {
                return self.outcome(copied / MEAN_GROUP_BLOCKS, peak_copysets);
            }
        }
        panic!("it never settles: {:?}", self.outcome(copied / MEAN_GROUP_BLOCKS, peak_copysets));
    }

    fn copysets(&self) -> usize {
        BTreeSet::from_iter(self.groups().map(drives_of)).len()
    }

    fn outcome(&self, copied: u64, peak_copysets: usize) -> Outcome {
        let mut held = BTreeMap::<DriveId, u64>::new();
        for &(group, drive) in &self.copies {
            *held.entry(drive).or_default() += self.world.script.size(group);
        }
        let mean = held.values().sum::<u64>() as f64 / held.len() as f64;
        // A new copy is pulled from the primary, which is the first member that is left.
        let supplies = |group: &GroupRecord| {
            let drives = Vec::from_iter(group.counted());
            [(0, 1), (1, 0), (2, 0)].map(|(lost, source)| (server_of(drives[lost]), drives[source]))
        };
        let supplies = || self.groups().flat_map(supplies);
        let with_standbys = self.groups().map(|group| (drives_of(group), &group.standbys));
        Outcome {
            drives: held.len(),
            copysets: self.copysets(),
            with_standbys: BTreeSet::from_iter(with_standbys).len(),
            peak_copysets,
            fullest: held.into_values().max().unwrap() as f64 / mean,
            copied,
            supplied_by_a_drive: most_often(supplies()),
            supplied_by_a_server: most_often(supplies().map(|(lost, it)| (lost, server_of(it)))),
        }
    }

    /// Each month some drives fail and the data shifts. Four of the months bring something larger.
    fn live_through(&mut self, months: impl Iterator<Item = usize>, check: impl Fn(&Outcome)) {
        let (servers, racks) = (self.world.servers.len(), self.racks);
        let note = |what: &str, outcome: Outcome| {
            println!("{what}: {outcome:.3?}");
            check(&outcome);
        };
        println!("founded: {:?}", self.settle());
        self.churn(1, 0);
        note("filled", self.settle());
        for month in months {
            let is_spared = |server: &usize| server % racks >= 2;
            let unlucky = (month..servers).filter(is_spared).step_by(25);
            let bay = month % self.drives_per_server as usize;
            note(&format!("month {month}, drives replaced"), self.fail_drives(unlucky, bay));
            let event = match month {
                3 => {
                    self.add_servers(std::iter::repeat_n(racks, servers / racks));
                    "a rack added"
                }
                6 => {
                    let place = Place { kind: PlaceKind::Rack, name: "rack0".into() };
                    self.world.call(0, Request::Drain { place }).unwrap();
                    "a rack drained"
                }
                9 => {
                    self.add_servers((1..racks).cycle().take(servers / 5));
                    "a fifth more servers"
                }
                12 => {
                    self.lose_rack("rack1");
                    "a rack lost"
                }
                _ => {
                    self.churn(10, month as u64);
                    "data shifted"
                }
            };
            note(&format!("month {month}, {event}"), self.settle());
        }
    }
}

#[test]
fn copysets_stay_few_and_drives_even_through_rebuilds_growth_and_drains() {
    Fleet::new(8, 24, 4, 0).live_through([3, 4, 6, 9, 12].into_iter(), |outcome| {
        assert!(outcome.copysets <= outcome.drives * 5 / 4);
        assert_eq!(outcome.with_standbys, outcome.copysets);
        assert!(outcome.fullest < 1.1);
    });
}

/// A rebuild may put a copy in the very rack that one of the group's later moves was to go to.
#[test]
fn groups_that_lose_a_drive_between_two_copysets_end_in_three_racks() {
    let mut fleet = Fleet::new(4, 16, 4, 0);
    fleet.churn(1, 0);
    fleet.settle();
    fleet.add_servers((0..4).cycle().take(8));
    for _ in 0..8 {
        fleet.world.run(3);
        // A copy that is to stay for now, in a group whose next move goes to the fourth rack.
        let exposed = |fleet: &Fleet, group: &GroupRecord| {
            let rack = |drive| &fleet.world.servers[server_of(drive) as usize].rack;
            let (now, next) = (group.moving?, group.onward.first()?);
            let members = || group.members.iter().map(|member| member.drive);
            let staying = members().find(|&drive| !now.involves(drive) && drive != next.from);
            staying.filter(|_| {
                members().all(|drive| drive == now.from || rack(drive) != rack(next.to))
            })
        };
        let staying = (0..60).find_map(|_| {
            fleet.world.run(1);
            fleet.groups().find_map(|group| exposed(&fleet, group))
        });
        let unlucky = staying.expect("groups are on their way");
        let server = &mut fleet.world.servers[server_of(unlucky) as usize];
        let bay = server.bays.iter_mut().find(|bay| bay.drive == unlucky).unwrap();
        bay.state = DriveState::Failed("worn out".into());
    }
    let outcome = fleet.settle();
    assert!(outcome.copysets <= outcome.drives * 5 / 4 && outcome.fullest < 1.1, "{outcome:?}");
    assert!(fleet.groups().all(|group| group.members.len() == 3 && group.onward.is_empty()));
}

/// Rebuilds leave many copysets of one group. Six of those groups then grow too large to fit in any other.
#[test]
fn copysets_that_cannot_be_emptied_are_passed_over() {
    let mut fleet = Fleet::new(4, 16, 4, 0);
    fleet.churn(1, 0);
    fleet.settle();
    fleet.world.call(0, Request::PauseBalancer { paused: true }).unwrap();
    for server in &mut fleet.world.servers[..2] {
        server.bays[0].state = DriveState::Failed("worn out".into());
    }
    fleet.world.run(30);
    let mut sets = BTreeMap::<_, Vec<_>>::new();
    for group in fleet.groups() {
        let drives = BTreeSet::from_iter(group.members.iter().map(|it| it.drive));
        sets.entry(drives).or_default().push(group.id);
    }
    for groups in sets.values().filter(|it| it.len() == 1).take(6) {
        fleet.world.script.sizes.insert(groups[0], 4 * MEAN_GROUP_BLOCKS);
    }
    fleet.world.run(5);
    fleet.world.call(0, Request::PauseBalancer { paused: false }).unwrap();
    let outcome = fleet.settle();
    assert!(outcome.copysets <= outcome.drives * 5 / 4, "{outcome:?}");
}

/// A rebuild has scattered three groups of one copyset. One new drive takes a place among those, and from
/// then on that is the only place that the others see. They are so many that the first gets no second turn.
#[test]
fn new_servers_are_filled_although_the_scattered_copies_cannot_move() {
    let mut fleet = Fleet::new(15, 45, 12, 0);
    fleet.settle();
    let groups = fleet.world.groups();
    let (set, rack) = (drives_of(&groups[0]), |drive| server_of(drive) as usize % 15);
    let others = Vec::from_iter((0..15).filter(|&it| set.iter().all(|&drive| rack(drive) != it)));
    // Or the scattered groups would be in the fullest copysets, and be taken from there.
    let size = |it| MEAN_GROUP_BLOCKS * if drives_of(it) == set { 9 } else { 10 } / 10;
    fleet.world.script.sizes = groups.iter().map(|it| (it.id, size(it))).collect();
    fleet.world.run(3);
    fleet.add_servers(others.iter().copied().cycle().take(30));
    // They have enrolled, and the balancer has yet to look.
    (0..60).for_each(|_| fleet.world.tick());
    for (group, &server) in groups.iter().filter(|it| drives_of(it) == set).zip(&others[..3]) {
        let mut group = GroupRecord { config: group.config + 1, ..group.clone() };
        group.members.sort_by_key(|it| it.drive);
        let place = &mut group.members[2];
        place.drive = DriveId(server as u64 * 256);
        place.rack = RackId::named(&format!("rack{server}"));
        (group.primary, group.standbys) = (group.members[0].drive, Vec::new());
        fleet.world.put_group(&group);
    }
    fleet.world.run(40);
    let is_new = |drive| server_of(drive) >= 45;
    let with_data = fleet.groups().filter(|it| fleet.world.script.size(it.id) > 0);
    let moved = with_data.flat_map(drives_of).filter(|&it| is_new(it)).count();
    assert!(moved > 150 && fleet.groups().count() == groups.len(), "only {moved} copies moved");
}

/// If they made all their copysets among themselves, one of them would be rebuilt from just two.
#[test]
fn three_servers_that_are_added_together_get_other_partners_too() {
    let mut fleet = Fleet::new(10, 30, 6, 0);
    fleet.churn(1, 0);
    let before = fleet.settle().supplied_by_a_server;
    fleet.add_servers(0..3);
    let after = fleet.settle().supplied_by_a_server;
    assert!(after <= before * 2, "{before} copies from one server, and then {after}");
}

/// As after a rack of Harrowgate's has been rebuilt, whose limits this fleet shares. The first two servers
/// have four copysets in common, and the second is next in line wherever the first leads.
#[test]
fn no_server_supplies_too_much_of_the_rebuild_of_one_that_it_has_many_groups_in_common_with() {
    let mut fleet = Fleet::new(15, 60, 4, 0);
    fleet.settle();
    let mut groups = fleet.world.groups();
    let rack = |drive| server_of(drive) % 15;
    for (first, second) in (0..4).map(|bay| (DriveId(bay), DriveId(256 + bay))) {
        let sets = BTreeSet::from_iter(groups.iter().map(drives_of));
        let with = |drive: DriveId, avoided: [u64; 2]| {
            let suits = |it: &DriveId| *it == drive || !avoided.contains(&rack(*it));
            sets.iter().find(|set| set.contains(&drive) && set.iter().all(suits)).unwrap()
        };
        // The second drive changes places with another, so that the drives stay even.
        let one = with(first, [0, 1]);
        let displaced = *one.last().unwrap();
        let other = with(second, [0, rack(displaced)]);
        for group in &mut groups {
            let (from, to) = match drives_of(group) {
                set if set == *one => (displaced, second),
                set if set == *other => (second, displaced),
                _ => continue,
            };
            let place = group.members.iter_mut().find(|it| it.drive == from).unwrap();
            (place.drive, place.rack) = (to, RackId::named(&format!("rack{}", rack(to))));
            group.members[1..].sort_by_key(|it| it.drive != second);
            (group.primary, group.config) = (group.members[0].drive, group.config + 1);
            group.standbys.clear();
            fleet.world.put_group(group);
        }
    }
    fleet.world.tick();
    assert!(fleet.outcome(0, 0).supplied_by_a_server > 21);
    let outcome = fleet.settle();
    assert!(outcome.supplied_by_a_server <= 21 && outcome.copied == 0, "{outcome:?}");
}

/// Eight drives, which are balanced by copysets as a large cluster's are, hold a few heavy groups among
/// many light ones. Nothing changes, so no group has cause to come back to a copyset again and again.
#[test]
fn the_balancer_of_a_large_cluster_moves_no_group_in_circles() {
    const UNIT_BLOCKS: u64 = 1250;
    let mut most_arrivals = 0;
    for sizes in [
        [2, 0, 1, 0, 0, 0, 2, 0, 2, 2, 2, 14, 2, 2, 2, 3, 1, 18, 1, 0, 2, 20],
        [0, 2, 2, 1, 23, 2, 2, 0, 6, 0, 2, 0, 2, 0, 0, 17, 2, 0, 2, 1, 18, 0],
    ] {
        let mut fleet = Fleet::new(4, 8, 1, 0);
        fleet.world.script.sizes =
            (0..).map(GroupId).zip(sizes.map(|it| it * UNIT_BLOCKS)).collect();
        let (mut places, mut arrivals) = (BTreeMap::new(), Vec::new());
        for _ in 0..1200 {
            fleet.world.run(1);
            for group in fleet.groups().filter(|it| it.moving.is_none() && it.onward.is_empty()) {
                if places.insert(group.id, drives_of(group)) != Some(drives_of(group)) {
                    arrivals.push((group.id, drives_of(group)));
                }
            }
        }
        most_arrivals = most_arrivals.max(most_often(arrivals.into_iter()));
    }
    assert!(
        most_arrivals < 10,
        "the balancer moves a group in circles: {most_arrivals} times round"
    );
}

/// Twelve drives have 16 copysets, which is one too many. A group can be dissolved from 2, 5, 8 into
/// 5, 6, 8, or the other way. That leaves a drive short, which the same group would fill again.
#[test]
fn evening_out_does_not_undo_the_dissolving_of_a_copyset() {
    #[rustfmt::skip]
    let sets = [
        ([0, 1, 10], 4), ([0, 2, 9], 3), ([0, 5, 11], 5), ([1, 2, 7], 3), ([1, 3, 4], 1), ([1, 3, 10], 4),
        ([2, 5, 8], 3), ([2, 9, 11], 3), ([3, 5, 6], 2), ([3, 6, 8], 5), ([4, 5, 11], 1), ([4, 6, 7], 3),
        ([4, 7, 10], 4), ([4, 9, 11], 3), ([5, 6, 8], 1), ([7, 8, 9], 3),
    ];
    let mut fleet = Fleet::new(4, 12, 1, 0);
    fleet.settle();
    let places = sets.into_iter().flat_map(|(set, groups)| std::iter::repeat_n(set, groups));
    for (mut group, set) in fleet.world.groups().into_iter().zip(places) {
        for (member, server) in group.members.iter_mut().zip(set) {
            member.drive = DriveId(server * 256);
            member.rack = RackId::named(&format!("rack{}", server % 4));
        }
        (group.primary, group.config) = (group.members[0].drive, group.config + 1);
        group.standbys.clear();
        fleet.world.put_group(&group);
        fleet.world.script.sizes.insert(group.id, 2 * MEAN_GROUP_BLOCKS);
    }
    fleet.world.tick();
    assert_eq!(fleet.copysets(), sets.len());
    fleet.settle();
}

/// That leaves it with too many copysets, and with drives that each dissolving makes short.
#[test]
fn a_fleet_that_more_than_doubles_comes_to_rest() {
    let mut fleet = Fleet::new(15, 15, 12, 0);
    fleet.settle();
    fleet.world.script.sizes = fleet.groups().map(|it| (it.id, MEAN_GROUP_BLOCKS)).collect();
    fleet.add_servers((0..12).cycle().take(20));
    let outcome = fleet.settle();
    assert!(outcome.copysets <= outcome.drives * 5 / 4 && outcome.fullest < 1.1, "{outcome:?}");
}

/// Few drives and lumpy groups leave some drive out of tolerance for good, and so the balancer always
/// has a reason to look for a move. Half of the fleets have first had a drive replaced.
#[test]
fn a_calm_cluster_stops_moving_whatever_its_groups_hold() {
    for seed in 0..60u64 {
        let lot =
            |salt: u64| twox_hash::XxHash3_64::oneshot_with_seed(seed << 32, &salt.to_le_bytes());
        let (racks, servers) = [(4, 8), (3, 9), (5, 10), (4, 12), (6, 14)][seed as usize % 5];
        let mut fleet = Fleet::new(racks, servers, 1, [0, 0, 1 << 30][seed as usize % 3]);
        let (unit, one_in) = (300 + lot(1000) % 2000, 2 + lot(1001) % 8);
        let units = |id| {
            if lot(id).is_multiple_of(one_in) {
                10 + (lot(id) >> 32) % 15
            } else {
                (lot(id) >> 32) % 4
            }
        };
        fleet.world.script.sizes =
            (0..200).map(|id| (GroupId(id as u32), units(id) * unit)).collect();
        println!("seed {seed}");
        if seed % 2 == 0 && racks > 3 {
            fleet.fail_drives([0].into_iter(), 0);
        }
        fleet.settle();
    }
}

/// The dark drives are more than a rack and a tenth of the others, but no group has two of them.
#[test]
fn restarted_managers_do_not_wait_for_drives_that_no_group_needs() {
    let mut fleet = Fleet::new(15, 60, 1, 0);
    fleet.settle();
    let mut spared = BTreeSet::new();
    for server in 0..60 {
        let drive = fleet.world.servers[server].bays[0].drive;
        if !spared.contains(&drive) {
            spared.extend(fleet.groups().filter(|it| it.counts(drive)).flat_map(drives_of));
            fleet.world.servers[server].up = false;
        }
    }
    fleet.world.run(10);
    let status = fleet.world.status(0);
    assert!(status.map_current && status.groups.not_serving == 0);

    let config = Config { copysets: 0, ..Config::default() };
    fleet.world.managers = vec![ManagerNode::with(fleet.world.now, config)];
    fleet.world.run(10);
    let problems = fleet.world.status(0).problems;
    assert!(
        !problems.iter().any(|it| it.what.contains("until the drives have confirmed")),
        "the managers wait for drives that no group needs"
    );
}

#[test]
fn a_large_cluster_gives_fewer_groups_to_all_but_large_volumes() {
    for (servers, expected) in [(15, [32, 16, 16]), (30, [32, 8, 8]), (60, [32, 8, 4])] {
        let mut world = World::healthy(15, servers, 12);
        // The first is more than these small drives hold, so their size counts for none of the three.
        let groups = [4096, 1024, 500].map(|gibibytes| {
            let request = create(&format!("v{gibibytes}"), gibibytes << 30, gibibytes);
            world.volume(0, request).groups.len()
        });
        assert_eq!(groups, expected);
    }
}

/// With 1% of drives lost, each set of three is lost with a chance of one in a million. In a staggered
/// cut a copyset's witness makes a second such set, so 5,000 copysets come to 1%.
#[test]
#[ignore = "takes hours, and has never been run to its end; see journal/copysets.md"]
fn harrowgates_year() {
    at_full_size(1..=12);
}

#[test]
#[ignore = "takes an hour; see journal/bugs/new-servers-stay-empty.md"]
fn harrowgates_last_three_eventful_months() {
    at_full_size([6, 9, 12].into_iter());
}

fn at_full_size(months: impl Iterator<Item = usize>) {
    Fleet::new(15, 300, 12, Config::default().copysets).live_through(months, |outcome| {
        assert!(outcome.with_standbys <= outcome.drives.max(3600) * 5 / 4 && outcome.fullest < 1.1);
        // At 58 MB/s each, these are what an NVMe drive and a link of 10 Gbit/s can give.
        assert!(outcome.supplied_by_a_drive <= 20 && outcome.supplied_by_a_server <= 21);
    });
}

#[test]
#[ignore = "takes many minutes; journal/copysets.md has its figures"]
fn the_same_year_without_copysets() {
    Fleet::new(15, 300, 12, 1 << 30).live_through(1..=12, |_| {});
}

/// A rebuild can put a copy in the rack to which a later move was planned.
#[test]
fn a_planned_move_into_a_rack_that_has_a_copy_is_called_off() {
    let mut fleet = Fleet::new(4, 16, 4, 0);
    fleet.settle();
    let mut group = fleet.world.groups().remove(0);
    let rack = &fleet.world.servers[server_of(group.members[1].drive) as usize].rack;
    let bays = fleet.world.servers.iter().filter(|it| it.rack == *rack).flat_map(|it| &it.bays);
    let to = bays.map(|bay| bay.drive).find(|&drive| !group.lists(drive)).unwrap();
    group.config += 1;
    group.onward = vec![holdfast_map::Relocation { from: group.members[2].drive, to }];
    fleet.world.put_group(&group);
    for _ in 0..6000 {
        fleet.world.tick();
        let now = fleet.world.groups().remove(0);
        assert!(now.member(to).is_none(), "two copies are to share a rack");
        if now.onward.is_empty() {
            return;
        }
    }
    panic!("the move is still planned");
}
