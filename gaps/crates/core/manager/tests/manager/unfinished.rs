//! What begins and ends the time in which a volume is unfinished.

use holdfast_manager::api::*;
use holdfast_map::Move;

use crate::attachments::{attach_for, detached, make_now, show};
use crate::loss::{accept, leave_one_drive};
use crate::schedules::{every, of_snapshots, pass, scheduled, snapshots};
use crate::snapshots::run;
use crate::volumes::{attach, refusal, start};
use crate::world::{ManagerNode, World, assert_says, create};

fn fill() -> Request {
    attach_for("a", Some("unfinished-import/1"), None)
}

fn finishing(volume: &VolumeInfo) -> Finish {
    let VolumeInfo { id, generation, .. } = *volume;
    Finish { id, generation, name: Some("db".into()), protect: false, accept_partial: false }
}

fn fill_and_release(world: &mut World, force: bool) -> Request {
    let held = world.volume(0, fill());
    run(world, [Request::Release { id: held.attachments[0].id.clone(), force }]);
    if !force {
        make_now(world, "a", Move::Yield);
    }
    Request::Finish { name: "db".into(), how: finishing(&held) }
}

#[test]
fn only_the_last_filler_finishes_and_only_once_its_writes_are_saved() {
    let mut world = detached();
    let forced = fill_and_release(&mut world, true);
    assert_eq!(refusal(&mut world, forced), ErrorKind::Conflict);
    let [overtaken, last] = [(); 2].map(|()| fill_and_release(&mut world, false));
    assert_eq!(refusal(&mut world, overtaken), ErrorKind::Conflict);
    assert_eq!(refusal(&mut world, attach("b", false)), ErrorKind::Conflict);
    run(&mut world, [last.clone(), attach("b", false), last]);
}

#[test]
fn a_new_one_gets_its_name_and_protection_in_one_step_and_then_no_filler() {
    let mut world = World::healthy(3, 3, 1);
    start(&mut world, 0, "a", 1);
    let new = world.volume(0, create("_importing.db", 1 << 30, 1));
    let rename = Request::Rename { name: new.name.clone(), id: new.id, to: "db".into() };
    assert_eq!(refusal(&mut world, rename), ErrorKind::Conflict);
    let how = Finish { protect: true, ..finishing(&new) };
    assert!(world.volume(0, Request::Finish { name: new.name, how }).protected);
    assert_eq!(refusal(&mut world, fill()), ErrorKind::Conflict);
}

#[test]
fn one_that_release_2_left_held_is_marked_when_its_hold_ends() {
    let mut world = detached();
    run(&mut world, [fill()]);
    // Release 2 stored no such label, so this makes it an ordinary one.
    let unmark = |value: &mut Vec<u8>| {
        let at = value.windows(16).position(|it| it == b"half-overwritten")?;
        Some(std::mem::replace(&mut value[at], b'c'))
    };
    assert_eq!(world.etcd.entries.values_mut().filter_map(|it| unmark(&mut it.value)).count(), 1);
    world.managers.fill_with(|| ManagerNode::new(world.now));
    world.run(10);
    run(&mut world, [Request::Evacuate { gateway: "a".into(), force: true }]);
    assert_eq!(show(&mut world).unfinished, Some(Unfinished::Mixed));
    assert_says(&world.status(0), "mixture of two images in volume db");
}

#[test]
fn a_mark_is_void_once_release_2_has_given_the_volume_to_a_guest() {
    let mut world = detached();
    run(&mut world, [fill()]);
    for entry in world.etcd.entries.values_mut() {
        if let Some(at) = entry.value.windows(FILLER.len()).position(|it| it == FILLER.as_bytes()) {
            entry.value[at] = b'a';
            // A guest's generation is later than the filler's.
            let mark = entry.value.windows(13).position(|it| it == b"overwritten\x011").unwrap();
            entry.value[mark + 12] = b'0';
        }
    }
    world.managers.fill_with(|| ManagerNode::new(world.now));
    world.run(10);
    assert_eq!(show(&mut world).unfinished, None);
    let forced = world.volume(0, Request::Detach { name: "db".into(), force: true });
    assert_eq!(forced.unfinished, None);
}

/// The managers are new, and the last release is active.
pub fn amid_an_upgrade() -> World {
    let mut world = World::new(3, 3, 1);
    let old = holdfast_wire::Build { release: holdfast_wire::Release::PREVIOUS, commit: 1 };
    for manager in &mut world.managers {
        for server in &world.servers {
            manager.core.handle_build(holdfast_map::Endpoint::Shard(server.id), old);
        }
    }
    world.run_until_healthy(20);
    start(&mut world, 0, "a", 1);
    world.volume(0, create("db", 1 << 30, 1));
    world
}

const OLD_FILLER: &str = "unfinished-import/2027-01-09T16:48:08.123456789Z";

/// Release 2 took the end of such a hold for the end of the import.
#[test]
fn no_release_makes_whole_what_release_2_left_half_overwritten() {
    let mut world = detached();
    let stand_in = OLD_FILLER.replace('Z', "Y");
    let id = world.volume(0, attach_for("a", Some(&stand_in), None)).attachments.remove(0).id;
    for (old, new) in [(&*stand_in, OLD_FILLER), ("half-overwritten", "calf-overwritten")] {
        let replace = |value: &mut Vec<u8>| {
            let at = value.windows(old.len()).position(|it| it == old.as_bytes())?;
            value[at..][..old.len()].copy_from_slice(new.as_bytes());
            Some(())
        };
        assert_eq!(
            world.etcd.entries.values_mut().filter_map(|it| replace(&mut it.value)).count(),
            1
        );
    }
    crate::upgrades::as_of_release_2(&mut world);
    world.run(10);
    run(&mut world, [Request::Release { id, force: false }]);
    assert_eq!(make_now(&mut world, "a", Move::Yield).unfinished, Some(Unfinished::Mixed));
}

#[test]
fn release_2s_command_is_refused_since_it_would_never_finish() {
    let fill = attach_for("a", Some(OLD_FILLER), None);
    assert_eq!(refusal(&mut detached(), fill), ErrorKind::Invalid);
}

#[test]
fn its_schedule_neither_takes_nor_expires_a_snapshot() {
    let mut world = scheduled(2);
    start(&mut world, 0, "a", 1);
    pass(&mut world, 1..100, 0);
    let finish = fill_and_release(&mut world, false);
    let names = |world: &mut World| Vec::from_iter(snapshots(world).into_iter().map(|it| it.name));
    let good = names(&mut world);
    run(&mut world, [of_snapshots(every(60, 1))]);
    pass(&mut world, 100..250, 0);
    assert_eq!((good.len(), &names(&mut world)), (3, &good));
    run(&mut world, [finish]);
    pass(&mut world, 250..270, 0);
    assert!(!good.contains(&names(&mut world)[1]));
}

#[test]
fn one_that_a_loss_has_touched_is_not_finished() {
    let mut world = World::healthy(3, 3, 1);
    let new = world.volume(0, create("_importing.db", 1 << 30, 1));
    leave_one_drive(&mut world, false);
    let groups = Vec::from_iter(world.groups().iter().map(|it| it.id));
    world.call(0, Request::AcceptLoss(accept(&groups))).unwrap();
    let finish = Request::Finish { how: finishing(&new), name: new.name };
    assert!(world.call(0, finish).unwrap_err().message.contains("accepted loss"));
}

#[test]
fn protection_is_refused_while_it_could_not_stop_a_filler() {
    let mut world = detached();
    run(&mut world, [fill()]);
    let settings = VolumeSettings { protected: Some(true), ..Default::default() };
    assert_eq!(
        refusal(&mut world, Request::Set { name: "db".into(), settings }),
        ErrorKind::Conflict
    );
}
