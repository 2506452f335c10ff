//! Fuzzed images never panic the store or set it spinning.
//!
//! Invariant: random damage stops at the first checksum, so most images here are forged: mutated,
//! and then given right checksums all the way up. That needs some knowledge of the format.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use holdfast_block::{BLOCK_BYTES, BlockSet, ChecksumKey, Time, Version};
use holdfast_drive::blocking::execute;
use holdfast_drive::sim::{Image, SimDrive};
use holdfast_drive::{Buffer, Completion};
use holdfast_store::{Change, Entry, Event, Layout, List, Read, SEAL_ADDRESSES, Store, Tuning};
use rand::{Rng, RngCore};

use crate::campaign::{Tally, campaign};
use crate::model::Step;
use crate::rig::{KEY, Rig, SMALL};
use crate::workload::{GROUP, Random, Workload, change, object, pick, write};

type Bytes = [u8; BLOCK_BYTES];

const SUPERBLOCK_CHECKSUM: Range<usize> = 12..20;
const JOURNAL_LENGTHS_AT: usize = 48;
const JOURNAL_HEADER_BYTES: usize = 54;
const IMAGES_PER_SEED: u32 = 100;

#[test]
fn fuzzed_images_never_panic() {
    let tally = campaign(150, |seed, tally| {
        // Small nodes make a tree of several levels.
        let node_bytes = [4096, 1024][seed as usize % 2];
        let mut source =
            Rig::formatted(seed, SMALL, Tuning { node_bytes, ..Tuning::for_drive(SMALL) });
        let mut work = Workload::new(seed, source.store().space().capacity);
        work.run(&mut source, 1500);
        let plan = Plan::of(&mut source);
        for _ in 0..IMAGES_PER_SEED {
            let mut image = source.drive.image().clone();
            for _ in 0..pick(&mut work.random, &[1, 1, 2, 10]) {
                tally.hit(fuzz(&mut image, &plan, &mut work.random));
            }
            exercise(Rig::on(image, seed), work.random.random(), tally);
        }
    });
    tally.require_each(&["forged superblocks", "forged journal blocks", "forged pages"]);
    tally.require_each(&["forged roots", "forged nodes below the root", "plain damage"]);
    tally.require_each(&["opened", "refused", "objects read"]);
}

/// If the format changed under the forger, the test above would stop at checksums and still pass.
#[test]
fn the_store_believes_a_forgery() {
    for is_checkpointed in [false, true] {
        let mut rig = Rig::small(0);
        rig.commit(change(Change::Metadata { name: 0, value: Some("genuine".into()) }, 1));
        if is_checkpointed {
            rig.settle();
        }
        let (mut image, plan) = (rig.drive.image().clone(), Plan::of(&mut rig));
        let holds_note = |block: u64| {
            Some((block, image.block(block).array_windows().position(|at| at == b"genuine")?))
        };
        let (block, at) = image
            .written()
            .into_iter()
            .filter(|it| !SEAL_ADDRESSES.contains(it))
            .find_map(holds_note)
            .unwrap();
        assert_eq!(plan.layout.journal.contains(&block), !is_checkpointed);
        let mut bytes = *image.block(block);
        bytes[at..][..7].copy_from_slice(b"forgery");
        forge(&mut image, &plan, block, bytes);
        let mut rig = Rig::on(image, 0);
        rig.open(false).unwrap();
        assert_eq!(rig.store().metadata_value(GROUP, 0).unwrap(), "forgery");
    }
}

/// Where things are in an image.
struct Plan {
    layout: Layout,
    /// The blocks of the index's nodes, each with its distance from a superblock.
    nodes: BTreeMap<u64, u32>,
}

impl Plan {
    /// A node is a block of the data area whose checksum is in a superblock or in another node.
    fn of(rig: &mut Rig) -> Self {
        let (layout, mut nodes) = (rig.store().layout().clone(), BTreeMap::new());
        let (image, mut parents) = (rig.drive.image(), vec![0, 1]);
        let written = image.written().into_iter().filter(|block| layout.data.contains(block));
        let mut others: Vec<_> = written
            .map(|block| (block, KEY.of_bytes(image.block(block)).0.to_le_bytes()))
            .collect();
        for depth in 0.. {
            let words: BTreeSet<_> =
                parents.iter().flat_map(|block| image.block(*block).array_windows::<8>()).collect();
            let children = others.extract_if(.., |(_, checksum)| words.contains(checksum));
            parents = children.map(|(block, _)| block).collect();
            if parents.is_empty() {
                break;
            }
            nodes.extend(parents.iter().map(|&block| (block, depth)));
        }
        Self { layout, nodes }
    }
}

fn fuzz(image: &mut Image, plan: &Plan, random: &mut Random) -> &'static str {
    let layout = &plan.layout;
    let regions = [0..2, 2..layout.journal.start, layout.journal.clone(), layout.data.clone()];
    let region = random.random_range(0..regions.len());
    let mut candidates = image.written();
    candidates.retain(|block| regions[region].contains(block));
    if region == 3 {
        candidates.retain(|block| plan.nodes.contains_key(block));
    }
    if candidates.is_empty() || random.random_ratio(1, 5) {
        let block = pick(random, &image.written());
        let mut bytes = *image.block(block);
        mutate(&mut bytes, random);
        image.set_block(block, &bytes);
        return "plain damage";
    }
    let block = pick(random, &candidates);
    let mut bytes = *image.block(block);
    mutate(&mut bytes, random);
    forge(image, plan, block, bytes);
    match plan.nodes.get(&block) {
        None => ["forged superblocks", "forged pages", "forged journal blocks"][region],
        Some(0) => "forged roots",
        Some(_) => "forged nodes below the root",
    }
}

/// Changes a few bytes of the part that is in use, favouring values that break arithmetic.
fn mutate(bytes: &mut Bytes, random: &mut Random) {
    let used = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) + 16;
    let at = random.random_range(0..used.min(BLOCK_BYTES - 8));
    let field = &mut bytes[at..at + pick(random, &[1, 1, 2, 4, 8])];
    match random.random_range(0..5) {
        0 => field.fill(0),
        1 => field.fill(0xFF),
        2 => field[0] = field[0].wrapping_add(pick(random, &[1, 0xFF])),
        3 => field[0] ^= 1 << random.random_range(0..8),
        _ => random.fill_bytes(field),
    }
}

/// The places in nodes, and in the superblocks and pages at the front, that hold `child`'s checksum.
/// A page's reference uses its two lowest bits for other things.
fn references(image: &Image, plan: &Plan, child: &Bytes) -> Vec<(u64, usize)> {
    let checksum = KEY.of_bytes(child).0.to_le_bytes();
    let parents = (0..plan.layout.journal.start).chain(plan.nodes.keys().copied());
    let parents = parents.filter(|block| *image.block(*block) != [0; BLOCK_BYTES]);
    let find =
        |block| image.block(block).array_windows::<8>().position(|w| w[1..] == checksum[1..]);
    parents.filter_map(|block| Some((block, find(block)?))).collect()
}

/// Puts `bytes` at `block`, and makes every checksum above it agree.
fn forge(image: &mut Image, plan: &Plan, block: u64, mut bytes: Bytes) {
    let layout = &plan.layout;
    if block < 2 {
        bytes[SUPERBLOCK_CHECKSUM].fill(0);
        let checksum = ChecksumKey::new([0; 32]).of_bytes(&bytes);
        bytes[SUPERBLOCK_CHECKSUM].copy_from_slice(&checksum.0.to_le_bytes());
        image.set_block(SMALL - 2 + block, &bytes);
    } else if layout.journal.contains(&block) {
        let lengths = bytes[JOURNAL_LENGTHS_AT..][..4].as_chunks().0.iter();
        let length: usize = lengths.map(|length| usize::from(u16::from_le_bytes(*length))).sum();
        let checksum = KEY.of_bytes(&bytes[8..BLOCK_BYTES.min(JOURNAL_HEADER_BYTES + length)]);
        bytes[..8].copy_from_slice(&checksum.0.to_le_bytes());
    } else {
        for (parent, at) in references(image, plan, image.block(block)) {
            let mut above = *image.block(parent);
            let flags = if layout.data.contains(&block) { 0 } else { 3 };
            let checksum = KEY.of_bytes(&bytes).0 & !flags | u64::from(above[at]) & flags;
            above[at..at + 8].copy_from_slice(&checksum.to_le_bytes());
            forge(image, plan, parent, above);
        }
    }
    image.set_block(block, &bytes);
}

/// Does all that a server would. There is no telling what the answers should be.
fn exercise(mut rig: Rig, salvage: bool, tally: &mut Tally) {
    if rig.open(salvage).is_err() {
        return tally.hit("refused");
    }
    tally.hit("opened");
    let (mut store, Rig { mut drive, mut now, .. }) = (rig.take_store(), rig);
    let groups = store.groups();
    for (token, &group) in (0..).zip(&groups) {
        store.metadata(group).for_each(drop);
        store.list(List { token, group, after: None, newer_than: Version::ZERO, limit: 1000 });
    }
    // A listing may have to wait for the index to be read.
    do_io(&mut store, &mut drive, &mut now);
    for event in std::iter::from_fn(|| store.poll_event()).collect::<Vec<_>>() {
        let Event::Listed { token, objects, .. } = event else { continue };
        tally.add("objects read", objects.len() as u64);
        for object in objects {
            let (group, blocks) = (groups[token as usize], BlockSet::ALL);
            store.read(Read { token, group, object, blocks, with_data: true });
        }
    }
    store.start_audit(true);
    settle(&mut store, &mut drive, &mut now);
    for n in 0..40 {
        if let Step::Entry(entry) = write(object(n), 120, 16, 1) {
            let _ = store.submit(entry);
        }
    }
    settle(&mut store, &mut drive, &mut now);
    for group in groups {
        let _ = store.submit(Entry { group, change: Change::DropGroup, head: None });
    }
    settle(&mut store, &mut drive, &mut now);
    store.space();
}

/// One request at a time, since a forged node may well name a block that is being written.
fn do_io(store: &mut Store, drive: &mut SimDrive, now: &mut Time) {
    for _ in 0..1_000_000 {
        let Some(request) = store.poll_io(*now) else { return };
        let outcome = execute(drive, now, request.operation);
        let result = outcome.as_ref().map(drop).map_err(Clone::clone);
        let buffer = outcome.unwrap_or_else(|_| Buffer::default());
        store.handle_completion(*now, Completion { tag: request.tag, buffer, result });
    }
    panic!("the store never stops its I/O");
}

fn settle(store: &mut Store, drive: &mut SimDrive, now: &mut Time) {
    for _ in 0..1_000_000 {
        do_io(store, drive, now);
        let Some(at) = store.wake_at() else { return };
        *now = at.max(*now);
    }
    panic!("the store never goes quiet");
}
