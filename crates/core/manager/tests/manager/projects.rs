//! Projects, their quotas, and the credentials that are confined to them.

use holdfast_manager::api::*;

use crate::attachments::{attach_for, invite, make_now, offered, show};
use crate::intents::assert_waits;
use crate::late_calls::revision;
use crate::map_rebuild::{APPLY, lose_etcd_and_managers, rebuild};
use crate::snapshots::{clone, run, take};
use crate::trash::{entries, trash};
use crate::volumes::{attach, refusal};
use crate::world::{World, create};

const SIZE: u64 = 1 << 30;

pub fn project(world: &mut World, name: &str, quota: Quota) -> ProjectInfo {
    let new = NewProject { name: name.into(), quota, ..NewProject::default() };
    match world.call(0, Request::Project(ProjectRequest::Create(new))) {
        Ok(Response::Project(project)) => project,
        other => panic!("{other:?}"),
    }
}

pub fn create_in(project: &str, name: &str) -> Request {
    let (project, labels) = (Some(project.into()), [("name".into(), name.into())].into());
    Request::Create(NewVolume {
        name: name.into(),
        size_bytes: SIZE,
        project,
        labels,
        ..NewVolume::default()
    })
}

fn set_volumes(name: &str, most: Option<u64>) -> Request {
    let settings = ProjectSettings {
        tier_quotas: Default::default(),
        quota: NewQuota { volumes: Some(most), ..NewQuota::default() },
        trash_seconds: None,
    };
    Request::Project(ProjectRequest::Set { name: name.into(), settings })
}

fn delete_project(name: &str) -> Request {
    Request::Project(ProjectRequest::Delete { name: name.into() })
}

fn move_to(project: &str, name: &str) -> Request {
    let settings = VolumeSettings { project: Some(project.into()), ..VolumeSettings::default() };
    Request::Set { name: name.into(), settings }
}

/// Each goes to the next manager. Any that fails must be over the quota.
fn successes(world: &mut World, requests: impl IntoIterator<Item = Request>) -> usize {
    let calls =
        Vec::from_iter(requests.into_iter().enumerate().map(|(n, it)| world.ask(n % 3, it)));
    let answers = calls.into_iter().map(|it| world.answer_soon(it));
    answers
        .flat_map(|it| it.inspect_err(|why| assert_eq!(why.kind, ErrorKind::OverQuota, "{why}")))
        .count()
}

fn names(answer: Result<Response, Error>) -> Vec<String> {
    let Ok(Response::Volumes(volumes)) = answer else { panic!("{answer:?}") };
    volumes.into_iter().map(|it| it.name).collect()
}

#[test]
fn no_race_passes_a_quota() {
    let mut world = World::healthy(3, 3, 1);
    project(
        &mut world,
        "p",
        Quota { size_bytes: Some(8 * SIZE), volumes: Some(7), snapshots: Some(4) },
    );
    run(
        &mut world,
        [
            create_in("p", "a"),
            create_in("p", "b"),
            create_in("p", "c"),
            create("out", SIZE, 1),
            take("c@0"),
        ],
    );
    assert_eq!(successes(&mut world, (0..30).map(|n| create_in("p", &format!("v{n}")))), 4);
    assert_eq!(successes(&mut world, [take("a@0"), take("b@0")]), 2);
    assert_eq!(successes(&mut world, [take("a@1"), take("b@1"), take("c@1")]), 1);
    run(&mut world, [set_volumes("p", None)]);
    let grow = Request::Resize { name: "a".into(), size_bytes: 2 * SIZE };
    assert_eq!(
        successes(&mut world, [grow, create_in("p", "d"), clone("c@0", "e"), move_to("p", "out")]),
        1
    );
}

#[test]
fn a_creation_that_is_stuck_counts_and_so_does_the_trash() {
    let mut world = World::healthy(3, 3, 1);
    project(&mut world, "p", Quota { volumes: Some(2), ..Quota::default() });
    run(&mut world, [create_in("p", "old"), trash("old")]);
    world.catalogs.deaf_groups.extend(world.groups().iter().map(|it| it.id));
    assert_waits(&mut world, create_in("p", "stuck"));
    assert_eq!(refusal(&mut world, create_in("p", "third")), ErrorKind::OverQuota);
}

#[test]
fn a_creation_from_an_old_mirror_neither_misses_a_new_quota_nor_outlives_its_project() {
    for change in [set_volumes("p", Some(0)), delete_project("p")] {
        let mut world = World::healthy(3, 3, 1);
        project(&mut world, "p", Quota::default());
        world.run(1);
        world.managers[1].watch_stalled = true;
        world.call(0, change).unwrap();
        world.call(1, create_in("p", "db")).unwrap_err();
        world.run(5);
        assert_eq!(world.status(0).volumes, 0);
    }
}

#[test]
fn creations_in_many_projects_fit_their_swaps() {
    let mut world = World::healthy(3, 3, 1);
    let names = Vec::from_iter((0..100).map(|n| format!("p{n}")));
    names.iter().for_each(|it| {
        drop(project(&mut world, it, Quota { volumes: Some(1), ..Quota::default() }))
    });
    let calls = Vec::from_iter(names.iter().map(|it| world.ask(0, create_in(it, it))));
    calls.into_iter().for_each(|it| drop(world.answer_soon(it).unwrap()));
}

#[test]
fn a_late_call_spares_a_later_setting() {
    let mut world = World::healthy(3, 3, 1);
    project(&mut world, "p", Quota::default());
    run(&mut world, [create("db", SIZE, 1)]);
    let seen = revision(&mut world);
    run(&mut world, [set_volumes("p", Some(5)), move_to("p", "db")]);
    for late in [set_volumes("p", Some(1)), move_to("default", "db")] {
        assert_eq!(world.call_as_of(1, late, seen).unwrap_err().kind, ErrorKind::Outdated);
    }
}

#[test]
fn all_of_it_survives_a_rebuild_of_the_map() {
    let mut world = World::healthy(3, 6, 2);
    world.managers[0].core.handle_clock(1_800_000_000);
    project(&mut world, "p", Quota { volumes: Some(2), ..Quota::default() });
    project(&mut world, "gone", Quota::default());
    run(
        &mut world,
        [create_in("p", "db"), trash("db"), create_in("p", "db"), delete_project("gone")],
    );
    let look = |world: &mut World| {
        let projects =
            world.call(0, Request::Project(ProjectRequest::List { after: None, only: None }));
        (projects.unwrap(), world.volume(0, Request::Show { name: "db".into() }), entries(world))
    };
    let before = look(&mut world);
    assert_eq!(before.1.created_at, Some(1_800_000_000));
    lose_etcd_and_managers(&mut world);
    world.run(4);
    rebuild(&mut world, 0, APPLY);
    world.run_until_healthy(20);
    assert_eq!(look(&mut world), before);
    assert_eq!(refusal(&mut world, create_in("p", "third")), ErrorKind::OverQuota);
    assert_eq!(refusal(&mut world, delete_project("p")), ErrorKind::Conflict);
}

#[test]
fn listings_filter_and_page() {
    let mut world = World::healthy(3, 3, 1);
    project(&mut world, "p", Quota::default());
    let all = [("p", "a"), ("default", "ab"), ("p", "b"), ("p", "c"), ("p", "old")];
    assert_eq!(successes(&mut world, all.map(|it| create_in(it.0, it.1))), 5);
    run(&mut world, [trash("old")]);
    let of_p = Listing { project: Some("p".into()), ..Listing::default() };
    for (listing, found) in [
        (of_p.clone(), &["a", "b", "c"][..]),
        (Listing { after: Some("a".into()), limit: 1.try_into().ok(), ..of_p.clone() }, &["b"]),
        (Listing { labels: vec!["name".into(), "name=c".into()], ..of_p.clone() }, &["c"]),
        (Listing { state: Some(VolumeState::Serving), ..of_p }, &[]),
        (Listing { search: Some("b".into()), ..Listing::default() }, &["ab", "b"]),
    ] {
        assert_eq!(names(world.call(0, Request::List(listing))), found);
    }
}

#[test]
fn a_credential_sees_only_its_project_and_not_a_later_one_of_its_name() {
    let mut world = World::healthy(3, 3, 1);
    let earlier = project(&mut world, "p", Quota::default()).id;
    run(&mut world, [delete_project("p")]);
    let own = project(&mut world, "p", Quota::default()).id;
    let show = |name: &str| Request::Show { name: name.into() };
    let unborn = world.call_within(&own, show("secret"));
    run(
        &mut world,
        [
            create("secret", SIZE, 1),
            take("secret@s"),
            clone("secret@s", "vm"),
            move_to("p", "vm"),
            take("vm@s"),
        ],
    );
    run(&mut world, [clone("vm@s", "secret2"), move_to("default", "secret2")]);
    assert_eq!(world.call_within(&own, show("secret")), unborn);
    // The same token and arguments must not pass for a repeat.
    assert_eq!(
        world.call_within(&own, create("secret", SIZE, 1)).unwrap_err().kind,
        ErrorKind::Conflict
    );
    assert_eq!(
        world.call_within(&own, clone("vm@s", "secret2")).unwrap_err().kind,
        ErrorKind::Conflict
    );
    world.call_within(&own, create("db", SIZE, 1)).unwrap();
    assert_eq!(names(world.call_within(&own, Request::List(Listing::default()))), ["db", "vm"]);
    for request in [show("vm"), Request::ListAllSnapshots(Listing::default())] {
        assert!(!format!("{:?}", world.call_within(&own, request).unwrap()).contains("secret"));
    }
    for request in [Request::Activity, Request::ConfirmMap, set_volumes("p", None)] {
        assert_eq!(world.call_within(&own, request).unwrap_err().kind, ErrorKind::Forbidden);
    }
    for request in [show("db"), create("new", SIZE, 2)] {
        assert_eq!(world.call_within(&earlier, request).unwrap_err().kind, ErrorKind::Forbidden);
    }
}

#[test]
fn a_new_volume_shows_no_guest_of_another_projects_that_had_its_name() {
    let mut world = offered();
    let own = project(&mut world, "p", Quota::default()).id;
    run(&mut world, [Request::Detach { name: "db".into(), force: true }, trash("db")]);
    // A repeat is answered with its batch.
    for _ in 0..2 {
        let made = world.call_within(&own, create("db", SIZE, 2));
        assert!(matches!(&made, Ok(Response::Volume(it)) if it.deposed.is_empty()), "{made:?}");
    }
    assert_eq!(show(&mut world).deposed.len(), 1);
}

#[test]
fn no_tenant_can_take_or_probe_a_name_with_anothers_prefix() {
    let mut world = World::healthy(3, 3, 1);
    let [acme, rival] = ["acme", "rival"].map(|it| project(&mut world, it, Quota::default()).id);
    let id = world.volume(0, create_in("rival", "own")).id;
    let mut answers = Vec::new();
    for name in ["_importing.acme--db", "acme--db", "acme--other"] {
        let to = || "acme--db".to_owned();
        let tries = [
            create_in("rival", "acme--db"),
            create_in("rival", "_importing.acme--db"),
            clone("own@a", "acme--db"),
            Request::Rename { name: "own".into(), id, to: to() },
            Request::Job(JobRequest::Begin {
                volume: "own".into(),
                job: NewJob::Rename { id, to: to() },
            }),
            Request::Trash(TrashRequest::Undelete { id: id.to_string(), name: Some(to()) }),
        ];
        answers.push(tries.map(|it| world.call_within(&rival, it).unwrap_err()));
        world.call_within(&acme, create_in("acme", name)).unwrap();
    }
    assert!(
        answers[0] == answers[2] && answers[0].iter().all(|it| it.kind == ErrorKind::Forbidden)
    );
}

#[test]
fn nor_the_shortened_name_of_anothers_import() {
    let mut world = World::healthy(3, 3, 1);
    let rival = project(&mut world, "rival", Quota::default()).id;
    for owner in ["acme", "5f2c9e81b7a04d36a1c8e0d97b3f4a62", "rival--with-a-longer-name"] {
        let own = project(&mut world, owner, Quota::default()).id;
        let name = import_name(&format!("{:x<48}", format!("{owner}--"))).unwrap();
        let refused = world.call_within(&rival, create_in("rival", &name)).unwrap_err();
        assert_eq!(refused.kind, ErrorKind::Forbidden);
        world.call_within(&own, create_in(owner, &name)).unwrap();
    }
}

#[test]
fn a_tenants_ended_attachments_are_bounded_and_stop_only_its_own_deletes() {
    let mut world = offered();
    let rival = project(&mut world, "rival", Quota::default()).id;
    let names = Vec::from_iter((0..17).map(|it| format!("v{it}")));
    let take_over = |name: &str, guest| {
        let (gateway, holder) = (Some("a".into()), Some(format!("vm{guest}")));
        let how = Attach { gateway, holder, force: true, ..Attach::default() };
        Request::Attach { name: name.into(), how }
    };
    names.iter().for_each(|it| drop(world.volume(0, create_in("rival", it))));
    for guest in 0..256 {
        let calls = Vec::from_iter(names.iter().map(|it| world.ask(0, take_over(it, guest))));
        calls.into_iter().for_each(|it| drop(world.answer(it).unwrap()));
    }
    let detach = |world: &mut World, name: &str| {
        world.volume(0, Request::Detach { name: name.into(), force: true }).deposed.remove(0).id
    };
    let ids = Vec::from_iter(names.iter().map(|it| detach(&mut world, it)));
    detach(&mut world, "db");
    let delete = |name: &str| Request::Delete { name: name.into(), id: None, with_snapshots: true };
    names[..16].iter().for_each(|it| drop(world.call(0, delete(it)).unwrap()));
    world.call(0, delete("db")).unwrap();
    assert_eq!(refusal(&mut world, take_over("v16", 256)), ErrorKind::Conflict);

    world.run(4);
    lose_etcd_and_managers(&mut world);
    rebuild(&mut world, 0, APPLY);
    world.run(10);
    assert_eq!(refusal(&mut world, delete("v16")), ErrorKind::Conflict);
    world.call_within(&rival, Request::Release { id: ids[0].clone(), force: true }).unwrap();
    world.call(0, delete("v16")).unwrap();
}

#[test]
fn only_its_own_projects_deleted_volume_holds_up_a_named_guests_migration() {
    for (owner, migrates) in [("default", false), ("acme", true)] {
        let mut world = offered();
        project(&mut world, "acme", Quota::default());
        run(&mut world, [Request::Detach { name: "db".into(), force: true }, trash("db")]);
        run(&mut world, [create_in(owner, "db"), attach_for("b", Some("vm"), None)]);
        assert_eq!(world.call(0, attach_for("c", Some("vm"), None)).is_ok(), migrates);
    }
}

#[test]
#[should_panic(expected = "already exists")]
fn known_bug_two_projects_cannot_have_the_same_plain_name() {
    let mut world = World::healthy(3, 3, 1);
    for name in ["acme", "rival"] {
        let id = project(&mut world, name, Quota::default()).id;
        world.call_within(&id, create_in(name, "db")).unwrap();
    }
}

#[test]
fn a_deleted_volumes_guest_holds_up_no_migration_in_another_project() {
    let migrates = |is_released| {
        let mut world = offered();
        project(&mut world, "acme", Quota::default());
        let old = world.volume(0, Request::Detach { name: "db".into(), force: true });
        if is_released {
            run(&mut world, [Request::Release { id: old.deposed[0].id.clone(), force: true }]);
        }
        let delete = Request::Delete { name: "db".into(), id: None, with_snapshots: true };
        run(&mut world, [delete, create_in("acme", "db"), attach("b", false), invite("c")]);
        let volume = make_now(&mut world, "c", holdfast_map::Move::Open { migrates: true });
        volume.attachments[1].state == AttachmentState::Incoming
    };
    assert!(migrates(true), "an administrator's release does not help");
    assert!(migrates(false), "a stranger's guest holds up the migration");
}
