//! A store's image, edited and given right checksums again, and then used as a server would.
//!
//! Invariant: the store refuses the image or serves it, and in either case comes to rest.

use std::sync::LazyLock;

use holdfast_block::{
    BLOCK_BYTES, BlockSet, ChecksumKey, ClusterId, DriveId, Epoch, Extent, GroupId, LayerId,
    ObjectKey, Payload, Time, Version, VolumeId,
};
use holdfast_drive::Completion;
use holdfast_drive::blocking::{self, execute};
use holdfast_drive::sim::{Image, SimConfig, SimDrive};
use holdfast_golden::input::{Input, pick};
use holdfast_store::{
    Change, Entry, Event, Format, Identity, Layout, List, OpenOptions, Read, Recovery, Store,
};
use serde::Deserialize;

use crate::edit::Edit;

const BLOCKS: u64 = 1024;
const SUPERBLOCK_CHECKSUM: std::ops::Range<usize> = 12..20;
const JOURNAL_LENGTHS_AT: usize = 48;
const JOURNAL_HEADER_BYTES: usize = 54;
const PATIENCE: u32 = 200_000;

static KEY: LazyLock<ChecksumKey> = LazyLock::new(|| ChecksumKey::new([7; 32]));
static ORIGINAL: LazyLock<Original> = LazyLock::new(Original::make);

#[derive(Deserialize)]
struct Forgery {
    part: Part,
    nth: u8,
    edit: Edit,
    leaves_checksums: bool,
}

#[derive(Clone, Copy, Deserialize)]
enum Part {
    Superblock,
    Page,
    Journal,
    Node,
}

/// It has a checkpoint, and a journal after that.
struct Original {
    image: Image,
    layout: Layout,
    /// By [`Part`].
    blocks: [Vec<u64>; 4],
    /// Each block's checksum is in these blocks, at these places.
    references: Vec<Vec<(u64, usize)>>,
}

struct Server {
    store: Store,
    drive: SimDrive,
    now: Time,
}

pub fn run(bytes: &[u8]) {
    let mut input = Input::new(bytes);
    let (salvage, mut image) = (input.value() == Some(true), ORIGINAL.image.clone());
    for Forgery { part, nth, edit, leaves_checksums } in input.steps().take(16) {
        let block = *pick(&ORIGINAL.blocks[part as usize], nth).expect("each part was found");
        let mut bytes = image.block(block).to_vec();
        edit.apply(&mut bytes);
        bytes.resize(BLOCK_BYTES, 0);
        let bytes = bytes.try_into().expect("it is a block long");
        match leaves_checksums {
            true => image.set_block(block, &bytes),
            false => ORIGINAL.forge(&mut image, block, bytes),
        }
    }
    let Some(mut server) = Server::open(image, salvage) else { return };
    server.read_everything();
    server.store.start_audit(true);
    server.settle();
    (100..112).for_each(|sequence| server.change(sequence));
    server.store.request_checkpoint();
    server.settle();
    for group in server.store.groups() {
        let _ = server.store.submit(Entry { group, change: Change::DropGroup, head: None });
    }
    server.settle();
}

impl Original {
    fn make() -> Self {
        let mut drive = SimDrive::new(BLOCKS, SimConfig::default());
        let identity = Identity { cluster: ClusterId(1), drive: DriveId(1), key: KEY.clone() };
        let format = Format::new(BLOCKS, identity).expect("the drive is large enough");
        blocking::run(&mut drive, &mut Time(0), format).expect("the drive is sound");
        let mut server = Server::open(drive.image().clone(), false).expect("it is new");
        (1..40).for_each(|sequence| server.change(sequence));
        server.store.request_checkpoint();
        server.settle();
        let layout = server.store.layout().clone();
        let checkpointed = server.drive.image().clone();
        for sequence in 40..52 {
            server.change(sequence);
            if sequence % 4 == 3 {
                server.do_io();
            }
        }

        let image = server.drive.image().clone();
        let mut parents = image.written();
        parents.retain(|&block| block < layout.journal.start);
        let mut references = vec![Vec::new(); BLOCKS as usize];
        for block in image.written() {
            // A page's reference uses its two lowest bits for other things.
            let checksum = KEY.of_bytes(image.block(block)).0.to_le_bytes();
            let is_it = |word: &[u8; 8]| word[1..] == checksum[1..];
            let find = |&it: &u64| Some((it, image.block(it).array_windows().position(is_it)?));
            references[block as usize] = parents.iter().filter_map(find).collect();
        }
        let is_named = |block: &u64| !references[*block as usize].is_empty();
        let is_new = |block: &u64| image.block(*block) != checkpointed.block(*block);
        let blocks = [
            vec![0, 1],
            (2..layout.journal.start).filter(is_named).collect(),
            layout.journal.clone().filter(is_new).collect(),
            layout.data.clone().filter(is_named).collect(),
        ];
        let original = Self { image, layout, blocks, references };
        original.check_forgeries();
        let mut server = Server::open(original.image.clone(), false).expect("it is genuine");
        assert!(server.read_everything() > 0, "no run would read an object");
        original
    }

    /// If the format changed under the forger, every run would stop at a checksum and still pass.
    fn check_forgeries(&self) {
        for (part, sequence) in [(Part::Page, 38), (Part::Journal, 50)] {
            let (mut image, genuine) = (self.image.clone(), note(sequence));
            for &block in &self.blocks[part as usize] {
                let mut bytes = *image.block(block);
                if let Some(at) = bytes.windows(genuine.len()).position(|it| it == genuine) {
                    bytes[at] = b'!';
                    self.forge(&mut image, block, bytes);
                }
            }
            let store = Server::open(image, false).expect("the forgery is believed").store;
            assert_eq!(store.metadata_value(group(sequence), sequence).map(|it| it[0]), Some(b'!'));
        }
    }

    /// Puts `bytes` at `block`, and makes every checksum above it agree.
    fn forge(&self, image: &mut Image, block: u64, mut bytes: [u8; BLOCK_BYTES]) {
        if block < 2 {
            bytes[SUPERBLOCK_CHECKSUM].fill(0);
            let checksum = ChecksumKey::new([0; 32]).of_bytes(&bytes);
            bytes[SUPERBLOCK_CHECKSUM].copy_from_slice(&checksum.0.to_le_bytes());
            image.set_block(BLOCKS - 2 + block, &bytes);
        } else if self.layout.journal.contains(&block) {
            let lengths = bytes[JOURNAL_LENGTHS_AT..][..4].as_chunks().0.iter();
            let length: usize = lengths.map(|it| usize::from(u16::from_le_bytes(*it))).sum();
            let checksum = KEY.of_bytes(&bytes[8..BLOCK_BYTES.min(JOURNAL_HEADER_BYTES + length)]);
            bytes[..8].copy_from_slice(&checksum.0.to_le_bytes());
        }
        image.set_block(block, &bytes);
        for &(parent, at) in &self.references[block as usize] {
            let mut above = *image.block(parent);
            let flags = if self.layout.data.contains(&block) { 0 } else { 3 };
            let checksum = KEY.of_bytes(&bytes).0 & !flags | u64::from(above[at]) & flags;
            above[at..at + 8].copy_from_slice(&checksum.to_le_bytes());
            self.forge(image, parent, above);
        }
    }
}

fn group(sequence: u64) -> GroupId {
    GroupId(1 + (sequence % 7 / 5) as u32)
}

fn note(sequence: u64) -> Vec<u8> {
    format!("note {sequence}").into()
}

impl Server {
    fn open(image: Image, salvage: bool) -> Option<Self> {
        let (mut drive, mut now) = (SimDrive::with_image(image, SimConfig::default()), Time(0));
        let recovery =
            Recovery::new(BLOCKS, OpenOptions { salvage, entropy: 1, ..OpenOptions::default() });
        let store = blocking::run(&mut drive, &mut now, recovery).ok()?;
        Some(Self { store, drive, now })
    }

    /// Every kind of change comes round within twelve.
    fn change(&mut self, sequence: u64) {
        let (volume, layer) = (VolumeId(sequence % 5 / 4), LayerId(sequence as u32 % 2));
        let object = ObjectKey { volume, index: sequence as u32 % 3, layer };
        let extent = Extent { object, first: (sequence * 37 % 250) as u16, count: 2 };
        let version = Epoch { config: 1, round: 1 }.at(sequence);
        let change = match sequence % 12 {
            2 => Change::Metadata { name: sequence, value: Some(note(sequence).into()) },
            4 => Change::Delete { volume: VolumeId(1) },
            5 | 8 => Change::Zero { extent, version },
            7 => {
                let zero =
                    holdfast_block::Block { version, content: holdfast_block::Content::Zero };
                Change::Restore { object, blocks: vec![(3, zero)] }
            }
            _ => {
                let data = vec![sequence as u8; 2 * BLOCK_BYTES];
                Change::Write {
                    extent,
                    version,
                    payload: Payload::checksummed(&KEY, extent, data.into()),
                }
            }
        };
        let _ = self.store.submit(Entry { group: group(sequence), change, head: Some(version) });
    }

    /// Returns how many objects it has begun to read.
    fn read_everything(&mut self) -> usize {
        let mut count = 0;
        for group in self.store.groups() {
            self.store.metadata(group).for_each(drop);
            let newer_than = Version::ZERO;
            self.store.list(List { token: 0, group, after: None, newer_than, limit: 100 });
            // A listing may have to wait for the index to be read.
            self.do_io();
            for event in Vec::from_iter(std::iter::from_fn(|| self.store.poll_event())) {
                let Event::Listed { objects, .. } = event else { continue };
                count += objects.len();
                for object in objects {
                    let blocks = BlockSet::ALL;
                    self.store.read(Read { token: 0, group, object, blocks, with_data: true });
                }
            }
        }
        count
    }

    /// One request at a time, since a forged node may well name a block that is being written.
    fn do_io(&mut self) {
        for _ in 0..PATIENCE {
            let Some(request) = self.store.poll_io(self.now) else { return };
            let outcome = execute(&mut self.drive, &mut self.now, request.operation);
            let result = outcome.as_ref().map(drop).map_err(Clone::clone);
            let buffer = outcome.unwrap_or_default();
            self.store.handle_completion(self.now, Completion { tag: request.tag, buffer, result });
        }
        panic!("the store never stops its I/O");
    }

    fn settle(&mut self) {
        for _ in 0..PATIENCE {
            self.do_io();
            self.store.space();
            let Some(at) = self.store.wake_at() else { return };
            self.now = at.max(self.now);
        }
        panic!("the store never comes to rest");
    }
}
