//! A private image of a drive, opened as a start would open it.
//!
//! Invariant: the drive itself is not disturbed.

use std::collections::BTreeMap;

use holdfast_block::{
    BLOCK_BYTES, Block, BlockSet, Checksum, Content, Extent, GroupId, ObjectKey, Time, Version,
    VolumeId,
};
use holdfast_drive::sim::{Image, Latency, SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_store::{Event, List, OpenOptions, Read, Recovery, Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Held {
    Zero(Version),
    Data(Version, Checksum),
    Lost,
}

type Place = (ObjectKey, u16);
pub type Contents = BTreeMap<Place, Held>;

pub struct Opened {
    drive: SimDrive,
    pub store: Store,
    now: Time,
}

impl Opened {
    pub fn new(original: &SimDrive) -> Result<Self, String> {
        Self::of(original.image().clone(), original.unreadable().collect())
    }

    /// As if the power went now, and took every write that no barrier has covered.
    pub fn after_the_worst_cut(original: &SimDrive) -> Result<Self, String> {
        Self::of(original.volatile().image_keeping(|_| false), Vec::new())
    }

    /// Whether damage to this block would cost the group data, and leave the drive able to start.
    pub fn would_miss(original: &SimDrive, block: u64, group: GroupId) -> bool {
        Self::would_miss_of(original, block, group, |_| true)
    }

    /// The same, for only some of its volumes.
    pub fn would_miss_of(
        original: &SimDrive,
        block: u64,
        group: GroupId,
        picks: fn(VolumeId) -> bool,
    ) -> bool {
        Self::misses(original.image().clone(), block, group, picks)
    }

    /// The same, even if the power goes first.
    pub fn would_surely_miss(original: &SimDrive, block: u64, group: GroupId) -> bool {
        let durable = original.volatile().image_keeping(|_| false);
        durable.block(block) == original.image().block(block)
            && Self::would_miss(original, block, group)
            && Self::misses(durable, block, group, |_| true)
    }

    fn misses(mut image: Image, block: u64, group: GroupId, picks: fn(VolumeId) -> bool) -> bool {
        let lost = |image: &Image| {
            let contents =
                Self::of(image.clone(), Vec::new()).and_then(|mut it| it.contents(group));
            let is_lost =
                |(place, held): &(Place, Held)| *held == Held::Lost && picks(place.0.volume);
            contents.map_or(0, |it| it.into_iter().filter(is_lost).count())
        };
        let before = lost(&image);
        image.set_block(block, &[0xEE; BLOCK_BYTES]);
        lost(&image) > before
    }

    pub fn of(image: Image, unreadable: Vec<u64>) -> Result<Self, String> {
        let config = SimConfig { latency: Latency::INSTANT, ..SimConfig::default() };
        let (mut drive, mut now) = (SimDrive::with_image(image, config), Time(0));
        unreadable.iter().for_each(|&block| drive.make_unreadable(block));
        let recovery = Recovery::new(drive.blocks(), OpenOptions::default());
        let store =
            blocking::run(&mut drive, &mut now, recovery).map_err(|error| error.to_string())?;
        Ok(Self { drive, store, now })
    }

    /// An error if the store has failed, as it does on finding both copies of an index node bad.
    fn answer(&mut self) -> Result<Event, String> {
        loop {
            while let Some(request) = self.store.poll_io(self.now) {
                self.drive.submit(self.now, request);
            }
            match self.store.poll_event() {
                Some(Event::Failed(failure)) => return Err(failure.to_string()),
                Some(event) => return Ok(event),
                None => {}
            }
            match blocking::wait(&mut self.drive, &mut self.now) {
                Some(done) => self.store.handle_completion(self.now, done),
                None => self.now = self.now.max(self.store.wake_at().expect("the store answers")),
            }
        }
    }

    /// The drive's image, once its store can no longer take back any of the group's changes.
    pub fn settled(mut self, group: GroupId) -> Result<Image, String> {
        self.store.settle(group, Version::MAX);
        let ticket = self.store.set_starts(self.store.starts()).map_err(|it| it.to_string())?;
        while !self.store.durable().covers(ticket) {
            while let Some(request) = self.store.poll_io(self.now) {
                self.drive.submit(self.now, request);
            }
            let done = blocking::wait(&mut self.drive, &mut self.now).ok_or("it has failed")?;
            self.store.handle_completion(self.now, done);
        }
        Ok(self.drive.image().clone())
    }

    pub fn blocks_read(&self) -> u64 {
        self.drive.counters().blocks_read
    }

    pub fn read(
        &mut self,
        group: GroupId,
        object: ObjectKey,
        blocks: BlockSet,
    ) -> Result<Vec<Block>, String> {
        self.store.read(Read { token: 0, group, object, blocks, with_data: true });
        let Event::Read { blocks, .. } = self.answer()? else { panic!("no blocks") };
        Ok(blocks)
    }

    pub fn has_lost(&mut self, group: GroupId, extent: Extent) -> Result<bool, String> {
        let blocks = self.read(group, extent.object, extent.blocks())?;
        Ok(blocks.iter().any(|block| matches!(block.content, Content::Lost | Content::GivenUp)))
    }

    /// Ascending.
    pub fn objects(&mut self, group: GroupId) -> Result<Vec<ObjectKey>, String> {
        let (newer_than, limit) = (Version::ZERO, usize::MAX);
        self.store.list(List { token: 0, group, after: None, newer_than, limit });
        let Event::Listed { objects, .. } = self.answer()? else { panic!("no listing") };
        Ok(objects)
    }

    pub fn contents(&mut self, group: GroupId) -> Result<Contents, String> {
        let held = |(place, Block { version, content })| match content {
            Content::Zero => (place, Held::Zero(version)),
            Content::Data { checksum, .. } => (place, Held::Data(version, checksum)),
            _ => (place, Held::Lost),
        };
        Ok(self.blocks(group)?.into_iter().map(held).collect())
    }

    /// All that are not absent.
    pub fn blocks(&mut self, group: GroupId) -> Result<Vec<(Place, Block)>, String> {
        let mut blocks = Vec::new();
        for object in self.objects(group)? {
            let found = (0..).zip(self.read(group, object, BlockSet::ALL)?);
            let present = found.filter(|(_, block)| block.content != Content::Absent);
            blocks.extend(present.map(|(index, block)| ((object, index), block)));
        }
        Ok(blocks)
    }
}
