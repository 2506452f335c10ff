//! Promises 1, 2 and 4 through power cuts and kills at seeded moments, on an honest drive.
//!
//! Invariant: after every crash the store is compared, whole, with the model.

use holdfast_drive::{Operation, SyncMethod};
use holdfast_store::{Activity, OpenError};
use rand::Rng;

use crate::campaign::{
    CLEAN, SHADOWS, Tally, campaign, campaign_by_method, campaign_from, has_shadows, sync_method_of,
};
use crate::rig::Rig;
use crate::workload::{GROUP, Workload, pick};

const CRASHES_PER_SEED: u32 = 40;

#[test]
fn a_hundred_thousand_cuts_lose_nothing_acknowledged() {
    let [tally, with_fua] =
        campaign_by_method(2900, |seed, tally| drop(live_and_crash(seed, tally)));
    tally.require("power cuts", 100_000);
    with_fua.require("power cuts", 50_000);
    with_fua.require("cuts during a write with FUA", 10_000);
    let moments = [
        "cuts during a barrier",
        "cuts during a checkpoint",
        "cuts during a compaction",
        "cuts during a discard",
        "cuts during a journal wrap",
        "cuts during a recovery",
        "cuts of a full store",
        "cuts while nodes were read",
        "cuts while nodes were written",
        "cuts of a tree of three levels",
        "blocks erased by discards",
        "blocks left unreadable",
        "crashes that took changes",
        "kills",
        "writes dropped",
        "writes torn",
        "writes that landed after a kill",
    ];
    tally.require_each(&moments);
    with_fua.require_each(&moments);
}

/// The short run that `scripts/planted-bugs` uses.
#[test]
fn a_few_thousand_cuts_lose_nothing_acknowledged() {
    campaign(150, |seed, tally| drop(live_and_crash(seed, tally)));
}

#[test]
fn nor_do_clean_cuts_or_cuts_of_either_kind_with_shadows() {
    for kind in [CLEAN, SHADOWS, SHADOWS + CLEAN] {
        for tally in campaign_from(kind, 120, |seed, tally| {
            let mut rig = Rig::varied_or_large(seed);
            rig.longest_tail = seed.is_multiple_of(3).then_some(20);
            crash_repeatedly(rig, seed, tally);
        }) {
            tally.require_each(&[
                "cuts during a checkpoint",
                "cuts during a compaction",
                "cuts during a journal wrap",
                "cuts during a recovery",
                "cuts of a full store",
                "writes torn",
            ]);
            assert_eq!(tally.count("blocks left unreadable") > 0, kind == SHADOWS);
            assert_eq!(tally.count("cuts with shadows") > 0, kind != CLEAN);
            assert!(kind == SHADOWS || tally.count("recoveries in doubt") == 0);
        }
    }
}

#[test]
fn unsettled_changes_survive_cuts_like_any_other() {
    let tally = campaign(400, |seed, tally| {
        let mut rig = Rig::varied_or_large(seed);
        rig.longest_tail = Some([2, 20, 200][seed as usize % 3]);
        crash_repeatedly(rig, seed, tally);
    });
    tally.require_each(&[
        "cuts during a checkpoint",
        "cuts during a compaction",
        "cuts of a full store",
    ]);
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| {
        let rig = live_and_crash(seed, &mut Tally::default());
        (rig.drive.image().clone(), rig.drive.counters(), rig.now)
    };
    (0..4).for_each(|seed| assert_eq!(run(seed), run(seed)));
}

fn live_and_crash(seed: u64, tally: &mut Tally) -> Rig {
    crash_repeatedly(Rig::varied_or_large(seed), seed, tally)
}

fn crash_repeatedly(mut rig: Rig, seed: u64, tally: &mut Tally) -> Rig {
    let mut work = Workload::new(seed, rig.store().space().capacity);
    for _ in 0..CRASHES_PER_SEED {
        // Very short lives matter too: they crash on top of what the last crash left.
        let longest = pick(&mut work.random, &[8, 30, 200, 200, 1500]);
        let actions = work.random.random_range(0..longest);
        work.run(&mut rig, actions);
        aim(&mut rig, &mut work);
        crash(&mut rig, &mut work, tally);
        // An operator may change the method between one start and the next.
        if sync_method_of(seed) == SyncMethod::Fua {
            let is_changed = work.random.random_ratio(1, 8);
            rig.sync_method = if is_changed { SyncMethod::Barrier } else { SyncMethod::Fua };
        }
        if has_shadows(seed) {
            rig.tears_cleanly =
                pick(&mut work.random, &[None, Some(true), Some(true), Some(false)]);
        }
        recover(&mut rig, &mut work, tally);
        tally.add("recoveries in doubt", rig.store().dropped(GROUP) > 0);
        check(&mut rig, &mut work, tally);
    }
    rig.expect_current();
    rig.audit();
    let counters = rig.drive.counters();
    tally.add("power cuts", counters.power_cuts);
    tally.add("kills", counters.kills);
    tally.add("writes dropped", counters.volatile_writes.dropped);
    tally.add("writes torn", counters.volatile_writes.torn);
    tally.add("blocks left unreadable", counters.volatile_writes.unreadable);
    tally.add("blocks erased by discards", counters.blocks_erased);
    tally.add("writes that landed after a kill", counters.landed_after_kill);
    rig
}

/// Carries on for a while in the hope of a rare moment, and a little way into it.
fn aim(rig: &mut Rig, work: &mut Workload) {
    let moments: [fn(Activity) -> bool; 6] = [
        |now| now.reading_index,
        |now| now.writing_index,
        |now| now.checkpoint,
        |now| now.compaction,
        |now| now.journal_wrapping,
        |_| true,
    ];
    let wanted = pick(&mut work.random, &moments);
    for _ in 0..300 {
        if wanted(rig.store().activity()) && work.random.random_ratio(1, 6) {
            return;
        }
        work.act(rig);
    }
}

fn crash(rig: &mut Rig, work: &mut Workload, tally: &mut Tally) {
    if work.random.random_ratio(1, 6) {
        return rig.kill();
    }
    let activity = rig.store().activity();
    let flushing = rig.drive.in_flight().any(|operation| matches!(operation, Operation::Barrier));
    tally.add("cuts during a barrier", flushing);
    let has_fua = |operation: &Operation| matches!(operation, Operation::Write { fua: true, .. });
    tally.add("cuts during a write with FUA", rig.drive.in_flight().any(has_fua));
    tally.add("cuts with shadows", rig.store().proof().has_shadows());
    tally.add("cuts during a checkpoint", activity.checkpoint);
    tally.add("cuts during a compaction", activity.compaction);
    tally.add("cuts during a discard", activity.discard);
    tally.add("cuts during a journal wrap", activity.journal_wrapping);
    tally.add("cuts while nodes were read", activity.reading_index);
    tally.add("cuts while nodes were written", activity.writing_index);
    tally.add("cuts of a tree of three levels", activity.index_levels >= 3);
    tally.add("cuts of a full store", rig.store().space().writable == 0);
    rig.power_cut();
}

fn recover(rig: &mut Rig, work: &mut Workload, tally: &mut Tally) {
    loop {
        let interrupt = work.random.random_ratio(1, 3);
        let events = if interrupt { work.random.random_range(1..80) } else { u32::MAX };
        match rig.open_within(false, events) {
            Some(Err(OpenError::NoShadows)) => rig.tears_cleanly = None,
            Some(result) => return result.expect("an honest drive always opens"),
            None if work.random.random_ratio(1, 4) => rig.kill(),
            None => {
                tally.hit("cuts during a recovery");
                rig.power_cut();
            }
        }
    }
}

/// Reading a whole store gives it time to tidy up, which would hide a crash that comes straight
/// after a recovery. So half of the time a twin is read instead. The twin gets none of the cache,
/// since all that a recovered store holds must be durable.
fn check(rig: &mut Rig, work: &mut Workload, tally: &mut Tally) {
    let lacking = if work.random.random() {
        rig.verify()
    } else {
        let mut twin =
            rig.twin(rig.drive.volatile().image_keeping(|_| false), work.random.random());
        twin.open(false).expect("a recovered drive opens again");
        let lacking = twin.verify();
        twin.audit();
        tally.hit("audits for leaks");
        rig.history = twin.history;
        assert_eq!(rig.store().starts(), rig.history.current.starts);
        for (group, head) in rig.history.current.heads.clone() {
            assert_eq!(rig.store().head(group), head, "a recovery showed what was not durable");
        }
        lacking
    };
    tally.add("crashes that took changes", lacking > 0);
}
