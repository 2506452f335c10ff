//! A full drive refuses data, and nothing else.
//!
//! Invariant: whatever frees space can always be accepted, made durable and checkpointed.

use holdfast_block::{Block, Content, Epoch, Extent, GroupId, OBJECT_BLOCKS, Payload, VolumeId};
use holdfast_store::{Change, Entry, Refusal, Tuning};
use rand::{Rng, SeedableRng};

use crate::campaign::campaign;
use crate::model::Step;
use crate::rig::{Rig, SMALL};
use crate::workload::{Random, change, object, payload, pick, version, write};

/// Fresh blocks, `stride` apart, in runs of up to `longest`.
struct Filler {
    random: Random,
    stride: u64,
    longest: u16,
    next: u64,
    sequence: u64,
}

impl Filler {
    fn new(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let stride = pick(&mut random, &[1, 1, 7, 128, 256]);
        let longest = pick(&mut random, &[1, 8, OBJECT_BLOCKS]);
        Self { random, stride, longest, next: 0, sequence: 0 }
    }

    fn tick(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    /// Submits at most `most` blocks, and returns how many.
    fn write(&mut self, rig: &mut Rig, most: u64) -> Result<u64, Refusal> {
        let (index, first) = ((self.next / 256) as u32, (self.next % 256) as u16);
        let longest = u64::from(self.longest.min(OBJECT_BLOCKS - first)).min(most);
        let count = self.random.random_range(1..=longest);
        rig.submit(write(object(index), first, count as u16, self.tick()))?;
        self.next += count - 1 + self.stride;
        Ok(count)
    }

    /// Writes until even a quiet store refuses one block.
    fn fill(&mut self, rig: &mut Rig) -> u64 {
        let mut written = 0;
        loop {
            match self.write(rig, u64::MAX).or_else(|_| {
                rig.settle();
                self.write(rig, 1)
            }) {
                Ok(blocks) => written += blocks,
                Err(refusal) => {
                    assert_eq!(refusal, Refusal::Full);
                    let space = rig.store().space();
                    assert!(space.writable == 0 && !space.reclaiming, "{space:?}");
                    return written;
                }
            }
            rig.idle(self.random.random_range(0..8));
        }
    }
}

fn crash_and_verify(rig: &mut Rig) {
    rig.power_cut();
    rig.open(false).expect("a full drive opens");
    rig.verify();
}

#[test]
fn a_full_drive_checkpoints_deletes_and_comes_back() {
    campaign(200, |seed, _| {
        let (mut rig, mut filler) = (Rig::varied(seed), Filler::new(seed));
        let empty = rig.store().space();
        for _ in 0..3 {
            let written = filler.fill(&mut rig);
            assert!(written <= empty.capacity + 16, "{written} blocks fit in {empty:?}");
            if filler.stride == 1 {
                assert!(written * 100 >= empty.capacity * 95, "only {written} fit in {empty:?}");
            }
            crash_and_verify(&mut rig);

            // Far more than the journal holds, so that it must be trimmed while the drive is full.
            let checkpoints = rig.store().stats().checkpoints;
            for _ in 0..150 {
                let sequence = filler.tick();
                rig.commit(change(
                    Change::Metadata { name: 0, value: Some("epoch".into()) },
                    sequence,
                ));
                rig.commit(Step::Starts(sequence));
            }
            assert!(rig.store().stats().checkpoints > checkpoints);

            rig.commit(change(Change::Delete { volume: VolumeId(1) }, filler.tick()));
            rig.idle(filler.random.random_range(0..60));
            crash_and_verify(&mut rig);
            rig.store().request_checkpoint();
            rig.settle();
            assert_eq!(rig.store().space(), empty, "space leaked");
        }
    });
}

#[test]
fn trimming_a_full_drive_makes_room_without_being_asked() {
    campaign(200, |seed, _| {
        let (mut rig, mut filler) = (Rig::varied(seed), Filler::new(seed));
        filler.fill(&mut rig);
        // One block at a time and all at once is the order that needs the most new entries.
        let cells: Vec<_> = rig.history.current.cells().collect();
        for ((_, object), first, _) in cells {
            let (extent, sequence) = (Extent { object, first, count: 1 }, filler.tick());
            let trim = Change::Zero { extent, version: version(sequence) };
            if rig.submit(change(trim.clone(), sequence)).is_err() {
                // Without its index a store cannot tell that these trims free anything. It takes
                // as many as its spares allow, and more as soon as it has folded those.
                assert!(!rig.has_whole_index_cached() && rig.store().space().reclaiming);
                rig.settle();
                rig.submit(change(trim, sequence)).unwrap();
            }
        }
        rig.settle();
        assert_eq!(rig.store().space().used, 0);
        rig.commit(write(object(0), 0, 1, filler.tick()));
        crash_and_verify(&mut rig);
        rig.audit();
    });
}

/// A primary numbers a write only after every copy has promised room for it.
#[test]
fn promised_room_is_there_however_the_writes_scatter() {
    campaign(400, |seed, _| {
        let (mut rig, mut filler) = (Rig::varied(seed), Filler::new(seed));
        loop {
            let mut promised = rig.store().space().writable;
            if promised == 0 {
                break;
            }
            filler.stride = pick(&mut filler.random, &[1, 128, 256]);
            while promised > 0 {
                promised -= filler.write(&mut rig, promised).expect("room was promised");
                rig.idle(filler.random.random_range(0..10));
            }
        }
        rig.expect_current();
        rig.audit();
    });
}

/// The markers need entries of their own, which the promise did not count.
#[test]
fn the_last_promised_block_can_be_restored_beside_a_marker() {
    let tally = campaign(16, |seed, tally| {
        let (mut rig, mut filler) = (Rig::small(seed - seed % 16), Filler::new(0));
        filler.stride = 1;
        while rig.store().space().writable > 1 {
            filler.write(&mut rig, 1).unwrap();
        }
        // The promise is rounded down, so use up what the rounding hides, a little at a time.
        for index in 0..(seed % 16) as u32 {
            let (extent, sequence) =
                (Extent { object: object(500 + index), first: 0, count: 1 }, filler.tick());
            rig.submit(change(Change::Zero { extent, version: version(sequence) }, sequence))
                .unwrap();
        }
        if rig.store().space().writable == 0 {
            return tally.hit("promises used up");
        }
        let (object, version) = (object(999), version(filler.tick()));
        let Payload { checksums, bytes } = payload(Extent { object, first: 0, count: 1 }, |_| 1);
        let data = Block { version, content: Content::Data { checksum: checksums[0], bytes } };
        let markers =
            (2..OBJECT_BLOCKS).step_by(2).map(|n| (n, Block { version, content: Content::Zero }));
        let blocks = [(0, data)].into_iter().chain(markers).collect();
        rig.commit(change(Change::Restore { object, blocks }, filler.tick()));
        crash_and_verify(&mut rig);
        rig.audit();
        tally.hit("restores");
    });
    tally.require_each(&["restores", "promises used up"]);
}

#[test]
fn a_nearly_full_drive_takes_overwrites_for_ever() {
    campaign(40, |seed, _| {
        let (mut rig, mut filler) = (Rig::varied(seed), Filler::new(seed));
        let blocks = rig.store().space().capacity * 95 / 100;
        for n in 0..5 * blocks {
            let block = if n < blocks { n } else { filler.random.random_range(0..blocks) };
            rig.run_until(|rig| rig.store().space().writable > 0);
            let step = write(object((block / 256) as u32), (block % 256) as u16, 1, filler.tick());
            rig.submit(step).expect("overwritten blocks come back");
            rig.idle(filler.random.random_range(0..6));
        }
        rig.expect_current();
        rig.audit();
    });
}

/// Compaction can go on for hours on a full drive. Writers would wait all that time for room that it
/// does not make, instead of being refused.
#[test]
fn compaction_does_not_pass_for_room_on_its_way() {
    const BLOCKS: u64 = 16 * SMALL;
    let tuning = Tuning { free_run_blocks: BLOCKS, ..Tuning::for_drive(BLOCKS) };
    let (mut rig, mut sequences) = (Rig::formatted(1, BLOCKS, tuning), 1..);
    for (index, sequence) in (0..40).zip(&mut sequences) {
        rig.commit(write(object(index), 0, OBJECT_BLOCKS, sequence));
    }
    for (block, sequence) in (0..40 * 256).step_by(4).zip(&mut sequences) {
        let extent = Extent { object: object(block / 256), first: (block % 256) as u16, count: 1 };
        rig.submit(change(Change::Zero { extent, version: version(sequence) }, sequence)).unwrap();
    }
    rig.run_until(|rig| !rig.store().space().reclaiming);
    rig.run_until(|rig| rig.store().activity().objects_rewriting > 0);
    assert!(rig.store().activity().compaction, "room was promised until compaction had ended");
    assert!(!rig.store().space().reclaiming);
}

/// Managers plan copies up to 90% of a drive by this figure, so it must not be lower on a full one.
#[test]
fn the_room_that_a_group_takes_foretells_a_full_drive_however_sparse_it_is() {
    for (stride, markers) in [(1, 0), (7, 0), (256, 0), (256 * 131, 0), (256, 3), (7, 40)] {
        let mut rig = Rig::formatted(1, 1 << 14, Tuning::for_drive(1 << 14));
        let mut filler = Filler { stride, longest: 1, ..Filler::new(1) };
        while rig.store().space().writable > 0 || rig.store().space().reclaiming {
            for _ in 0..markers {
                let extent =
                    Extent { object: object(filler.tick() as u32 + (1 << 24)), first: 0, count: 1 };
                let zero = Change::Zero { extent, version: version(filler.sequence) };
                rig.submit(change(zero, filler.sequence)).ok();
            }
            if filler.write(&mut rig, 1).is_err() || filler.sequence.is_multiple_of(64) {
                rig.settle();
            }
        }
        rig.store().request_checkpoint();
        rig.settle();
        let (space, group) = (rig.store().space(), rig.store().groups()[0]);
        let taken = rig.store().room_taken_by(group);
        println!("{stride} apart, with {markers} markers each: {taken} blocks of {space:?}");
        assert!((94..=102).contains(&((taken + space.writable) * 100 / space.capacity)));
    }
}

/// Both groups hold only markers. Those of the first are far apart, and have long versions.
#[test]
fn a_group_with_far_larger_entries_than_its_neighbours_is_not_taken_for_smaller() {
    let mut rig = Rig::formatted(1, 1 << 14, Tuning::for_drive(1 << 14));
    let long = Epoch { config: u32::MAX, round: u32::MAX }.at(1 << 60);
    let groups = [(0, 50_000, 80_000, long), (1, 150_000, 1, version(1))];
    let sizes = groups.map(|(group, markers, stride, version)| {
        for nth in 0..markers {
            let extent = Extent { object: object(nth * stride), first: 0, count: 1 };
            let change = Change::Zero { extent, version };
            rig.submit(Step::Entry(Entry { group: GroupId(group), change, head: None })).unwrap();
            if nth % 64 == 0 {
                rig.settle();
            }
        }
        rig.store().request_checkpoint();
        rig.settle();
        rig.store().room_taken_by(GroupId(0))
    });
    // Managers plan up to 90% of a drive, and a server stops at about 98%.
    let margin = rig.store().space().capacity * 8 / 100;
    assert!(sizes[1] + margin >= sizes[0], "its size is misjudged: {sizes:?}");
}
