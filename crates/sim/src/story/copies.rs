//! Whether the copies of each group are the same, on the drives themselves.
//!
//! Invariant: it asks no running shard. It opens a private image of each drive, as a start would.

use std::collections::BTreeMap;

use holdfast_block::{BlockSet, Checksum, Content, DriveId, GroupId, ObjectKey, Time, Version};
use holdfast_drive::sim::{Latency, SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_store::{Event, List, OpenOptions, Read, Recovery, Store};

use crate::Failure;
use crate::dice::millis;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Held {
    Zero(Version),
    Data(Version, Checksum),
    Lost,
}

type Contents = BTreeMap<(ObjectKey, u16), Held>;

struct Opened {
    drive: SimDrive,
    store: Store,
    now: Time,
}

impl Opened {
    fn new(original: &SimDrive) -> Result<Self, String> {
        let config = SimConfig { latency: Latency::INSTANT, ..SimConfig::default() };
        let (mut drive, mut now) =
            (SimDrive::with_image(original.image().clone(), config), Time(0));
        original.unreadable().for_each(|block| drive.make_unreadable(block));
        // An unreadable block just past the journal's end rightly makes a start suspect a loss.
        let salvage = original.unreadable().next().is_some();
        let recovery =
            Recovery::new(drive.blocks(), OpenOptions { salvage, ..OpenOptions::default() });
        let store =
            blocking::run(&mut drive, &mut now, recovery).map_err(|error| error.to_string())?;
        Ok(Self { drive, store, now })
    }

    fn answer(&mut self) -> Event {
        loop {
            while let Some(request) = self.store.poll_io(self.now) {
                self.drive.submit(self.now, request);
            }
            match self.store.poll_event() {
                Some(Event::Damaged { .. }) => continue,
                Some(event) => return event,
                None => {}
            }
            let done = blocking::wait(&mut self.drive, &mut self.now).expect("the store answers");
            self.store.handle_completion(self.now, done);
        }
    }

    fn contents(&mut self, group: GroupId) -> Contents {
        let (mut contents, mut after) = (Contents::new(), None);
        loop {
            self.store.list(List { token: 0, group, after, newer_than: Version::ZERO, limit: 256 });
            let Event::Listed { objects, more, .. } = self.answer() else { panic!("no listing") };
            after = objects.last().copied();
            for object in objects {
                self.store.read(Read {
                    token: 0,
                    group,
                    object,
                    blocks: BlockSet::ALL,
                    with_data: true,
                });
                let Event::Read { blocks, .. } = self.answer() else { panic!("no blocks") };
                for (index, block) in (0..).zip(blocks) {
                    let held = match block.content {
                        Content::Absent => continue,
                        Content::Zero => Held::Zero(block.version),
                        Content::Data { checksum, .. } => Held::Data(block.version, checksum),
                        Content::Lost => Held::Lost,
                    };
                    contents.insert((object, index), held);
                }
            }
            if !more {
                return contents;
            }
        }
    }
}

impl World<'_> {
    /// Guests are at rest. Only erasing a surplus copy, or a repair, may still be under way.
    pub(super) fn await_identical_copies(&mut self) -> Result<(), Failure> {
        for _ in 0..5 {
            if self.compare_copies().is_ok() {
                return Ok(());
            }
            self.run_for(millis(1000))?;
        }
        self.compare_copies()
    }

    fn compare_copies(&mut self) -> Result<(), Failure> {
        let mut copies = BTreeMap::<(GroupId, DriveId), Contents>::new();
        for (number, slot) in self.slots.iter().enumerate() {
            let mut opened = match Opened::new(&slot.drive) {
                Ok(opened) => opened,
                Err(error) => {
                    return Err(
                        self.failure("a drive cannot be opened", format!("slot{number}: {error}"))
                    );
                }
            };
            for group in opened.store.groups() {
                copies.insert((group, opened.store.identity().drive), opened.contents(group));
            }
        }
        let (records, mut compared) = (self.groups(), 0);
        for record in &records {
            let (group, primary) = (record.id, record.primary);
            let truth = copies.remove(&(group, primary)).unwrap_or_default();
            for drive in record.counted().filter(|&drive| drive != primary) {
                let other = copies.remove(&(group, drive)).unwrap_or_default();
                let mut places = truth.keys().chain(other.keys());
                if let Some(place) = places.find(|place| truth.get(place) != other.get(place)) {
                    let (ours, theirs) = (truth.get(place), other.get(place));
                    let details = format!(
                        "{group} {place:?}: {primary} has {ours:?}, {drive} has {theirs:?}"
                    );
                    return Err(self.explain("copies differ", details));
                }
                compared += other.len() as u64;
            }
            for (place, held) in &truth {
                let deleted =
                    |disk: &crate::guest::Disk| disk.deleted && disk.info.id == place.0.volume;
                if self.disks.iter().any(deleted) {
                    return Err(
                        self.failure("a deleted volume remains", format!("{group} {place:?}"))
                    );
                }
                if *held == Held::Lost && !self.nemesis.is_exposed(group) {
                    return Err(self
                        .failure("a block was lost without cause", format!("{group} {place:?}")));
                }
            }
        }
        // A drive also keeps notes of its own, under numbers that no group has.
        let exists = |group| records.iter().any(|record| record.id == group);
        if let Some((group, drive)) = copies.keys().find(|(group, _)| exists(*group)) {
            let details = format!("{drive} still holds {group}");
            return Err(self.explain("a surplus copy is never erased", details));
        }
        self.tally.add("judged", "blocks-compared", compared);
        Ok(())
    }
}
