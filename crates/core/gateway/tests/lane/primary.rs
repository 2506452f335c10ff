//! A group as a lane sees it. It checks that the lane keeps the rules of a stream.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use holdfast_block::{
    BLOCK_BYTES, Block, BlockSet, ChecksumKey, Content, DriveId, Epoch, GroupId, LayerId, Payload,
    Version, VolumeId,
};
use holdfast_map::{
    Claim, CopyReceipt, GroupRecord, RackId, Route, SavedReceipt, ServerId, ShardId, Site,
};
use holdfast_wire::stream::*;

use crate::rig::{FAR, VOLUME};

pub struct Primary {
    key: ChecksumKey,
    pub route: Route,
    pub epoch: Epoch,
    pub fence: Claim,
    pub stream: Option<StreamId>,
    /// What has arrived and has not been looked at.
    pub inbox: VecDeque<ToPrimary>,
    pub outbox: VecDeque<ToLane>,
    /// Its shard takes no message and answers no ping.
    pub frozen: bool,
    /// Its shard answers, but its drive is not ready.
    pub is_starting: bool,
    /// Writes are applied, but reported held only by [`Self::report`].
    pub tight_lipped: bool,
    pub full: bool,
    /// Not even a resend finds room.
    pub has_no_reserve: bool,
    pub crowded: bool,
    pub last_was_heavy: bool,
    /// The next this many answers to reads are damaged.
    pub garble: u32,
    /// Of the key with which it signs receipts for copies.
    pub key_edition: u32,
    pub durable: BTreeMap<u64, Content>,
    /// The same for any layer but 0, and for other volumes.
    pub layered: BTreeMap<(VolumeId, LayerId, u64), Content>,
    /// Reads of sealed layers are put aside in `held_back`.
    pub holds_back: bool,
    pub held_back: Vec<ToPrimary>,
    pub shape: u64,
    pub volatile: VecDeque<Write>,
    progress: Progress,
    pub reads: u64,
    pub checks: u64,
    /// Of the word with which it answers them.
    pub word_age: Duration,
    pub stints: Stints,
    /// Its followers have gone, and it has yet to notice.
    pub is_alone: bool,
}

fn blocks_of(write: &Write) -> impl Iterator<Item = (u64, Content)> {
    write.extent.indices().enumerate().map(|(n, index)| {
        let content = write.payload.as_ref().map_or(Content::Zero, |payload| Content::Data {
            checksum: payload.checksums[n],
            bytes: payload.bytes.slice(n * BLOCK_BYTES..(n + 1) * BLOCK_BYTES),
        });
        (write.extent.object.volume_block(index), content)
    })
}

fn no_progress(epoch: Epoch) -> Progress {
    Progress {
        epoch,
        held: 0,
        durable: 0,
        refused: 0,
        drive_wait: None,
        saved: SavedReceipt::NONE,
        rivals: 0,
        stints: Default::default(),
    }
}

impl Primary {
    pub fn new(key: ChecksumKey, group: u32) -> Self {
        let drives = [0, 1, 2].map(|copy| DriveId(u64::from(group) * 3 + copy));
        let site = |drive: DriveId| Site {
            drive,
            start: Default::default(),
            rack: RackId(drive.0),
            shard: ShardId { server: ServerId(drive.0), index: 0 },
            address: ([127, 0, 0, 1], 1).into(),
        };
        let record = GroupRecord::found(GroupId(group), &drives.map(|it| (it, RackId(it.0))));
        let epoch = Epoch { config: 1, round: 1 };
        Self {
            key,
            route: Route {
                record,
                sites: drives.map(site).into(),
                sites_revision: 1,
                map_version: None,
            },
            epoch,
            fence: Claim::default(),
            stream: None,
            inbox: VecDeque::new(),
            outbox: VecDeque::new(),
            frozen: false,
            is_starting: false,
            tight_lipped: false,
            full: false,
            has_no_reserve: false,
            crowded: false,
            last_was_heavy: false,
            garble: 0,
            key_edition: 0,
            durable: BTreeMap::new(),
            layered: BTreeMap::new(),
            holds_back: false,
            held_back: Vec::new(),
            shape: 0,
            volatile: VecDeque::new(),
            progress: no_progress(epoch),
            reads: 0,
            checks: 0,
            word_age: Duration::ZERO,
            stints: Stints::of(
                [0, 1, 2].map(|it| Some(holdfast_wire::peer::Stint(drives[it].0 + 1))),
            ),
            is_alone: false,
        }
    }

    pub fn shard(&self) -> ShardId {
        self.route.site(self.route.record.primary).unwrap().shard
    }

    pub fn reply(&mut self, reply: Reply) {
        self.outbox.extend(self.stream.map(|stream| ToLane { stream, reply }));
    }

    /// Takes one message, if there is one.
    pub fn step(&mut self) -> bool {
        let Some(message) = self.inbox.pop_front() else { return false };
        if self.holds_back && matches!(message.request, Request::ReadSealed { .. }) {
            self.held_back.push(message);
            return true;
        }
        let ToPrimary { stream, request, .. } = message;
        let mut close = |closure| {
            self.outbox.push_back(ToLane { stream, reply: Reply::Closed(closure) });
        };
        match request {
            _ if self.is_starting => close(Closure::NotPrimary(None)),
            Request::ReadSealed { shape, .. } if shape < self.shape => {
                close(Closure::Reshaped { shape: self.shape })
            }
            Request::ReadSealed { read, attest, .. } => {
                let mut reply = self.answer(&read);
                if let Reply::Blocks { attestation, .. } = &mut reply {
                    *attestation = attest.then(Box::default);
                }
                self.outbox.push_back(ToLane { stream, reply });
            }
            _ if stream.claim < self.fence => close(Closure::Fenced),
            Request::Open { .. } => self.open(stream),
            _ if self.stream != Some(stream) => close(Closure::Reset),
            Request::Write(write) => self.write(write),
            Request::Read { read, .. } => {
                let reply = self.answer(&read);
                self.reply(reply);
            }
            Request::Check { epoch, id, within } => {
                self.checks += 1;
                if !self.is_alone {
                    let (age, stints) = (self.word_age.min(within), self.stints.into());
                    self.reply(Reply::Checked { epoch, id, age, stints });
                }
            }
            Request::Locate { .. } => unreachable!("the rig answers these"),
            Request::Countersign { .. } => unreachable!("it sets no challenges"),
        }
        true
    }

    fn open(&mut self, stream: StreamId) {
        if self.stream != Some(stream) {
            if stream.claim > self.fence {
                self.fence = stream.claim;
                self.harden(usize::MAX);
            }
            self.volatile.iter_mut().for_each(|write| write.number = 0);
            (self.stream, self.progress) = (Some(stream), no_progress(self.epoch));
        }
        self.reply(Reply::Opened { epoch: self.epoch });
    }

    /// Answers with the ends of a padded write, and merges it. `false` if it has to be dropped.
    fn merge(&mut self, write: &mut Write) -> bool {
        let Some(merge) = write.merge.take() else { return true };
        let (Merge { id, padding, below, has_parents }, extent) = (*merge, write.extent);
        assert!(padding.fits(extent) && !write.acknowledged);
        let read = Read { id, extent, below, with_data: true, heavy: false, looks_ahead: false };
        let garble = std::mem::take(&mut self.garble);
        let found = self.blocks(&read, padding.blocks(extent));
        self.garble = garble;
        let reply = self.answer_with(&read, padding.blocks(extent));
        self.reply(reply);
        let payload = write.payload.as_mut().unwrap();
        let merged = padding.merge(extent, &payload.bytes, &found, has_parents);
        merged.map(|merged| *payload = Payload::checksummed(&self.key, extent, merged)).is_ok()
    }

    fn write(&mut self, mut write: Write) {
        assert_eq!((write.epoch, write.number), (self.epoch, self.progress.held + 1));
        if let Some(payload) = &write.payload {
            assert!(write.extent.count <= MAX_WRITE_BLOCKS);
            assert!(payload.verifies(&self.key, write.extent));
        }
        if self.has_no_reserve && write.acknowledged && write.payload.is_some() {
            self.reply(Reply::Closed(Closure::NoRoomToResend));
            self.stream = None;
            return;
        }
        (self.progress.held, self.last_was_heavy) = (write.number, write.heavy);
        if !self.merge(&mut write) {
            return;
        }
        if self.full && !write.acknowledged && write.payload.is_some() {
            self.progress.refused += 1;
            return self.reply(Reply::NoSpace { epoch: self.epoch, number: write.number });
        }
        if write.report_held && !self.tight_lipped {
            self.report();
        }
        self.volatile.push_back(write);
        let of_this_stream = self.volatile.iter().filter(|write| write.number > 0);
        let cost = |write: &Write| write.payload.as_ref().map_or(1, |p| p.checksums.len());
        assert!(of_this_stream.map(cost).sum::<usize>() <= WINDOW_BLOCKS as usize);
    }

    fn answer(&mut self, read: &Read) -> Reply {
        self.answer_with(read, read.extent.blocks())
    }

    fn blocks(&self, read: &Read, blocks: BlockSet) -> Vec<Block> {
        blocks.iter().map(|index| self.read(read, read.extent.object.volume_block(index))).collect()
    }

    fn empty_after(&self, Read { extent, below, .. }: &Read) -> u32 {
        let own = extent.object;
        let durable = self.durable.keys().map(|&block| (VOLUME, LayerId(0), block));
        let saved = durable
            .chain(self.layered.keys().copied())
            .map(|(volume, layer, block)| (volume, layer, (block / FAR) as u32));
        let volatile = self
            .volatile
            .iter()
            .map(|it| it.extent.object)
            .map(|it| (it.volume, it.layer, it.index));
        let seen = saved.chain(volatile).filter(|&(volume, layer, index)| {
            volume == own.volume
                && (layer == own.layer || below.contains(layer))
                && index > own.index
        });
        seen.map(|(.., index)| index - own.index - 1).min().unwrap_or(u32::MAX)
    }

    fn answer_with(&mut self, read: &Read, blocks: BlockSet) -> Reply {
        self.reads += 1;
        let blocks = self.blocks(read, blocks);
        self.garble = self.garble.saturating_sub(1);
        Reply::Blocks {
            epoch: self.epoch,
            id: read.id,
            blocks,
            load: Load { rivals: self.crowded.into(), ..Load::default() },
            empty_after: if read.looks_ahead { self.empty_after(read) } else { 0 },
            attestation: None,
        }
    }

    fn find(&self, volume: VolumeId, layer: LayerId, block: u64) -> Option<Content> {
        let touches = |write: &&Write| {
            let object = write.extent.object;
            let first = object.volume_block(write.extent.first);
            (object.volume, object.layer) == (volume, layer)
                && (first..first + u64::from(write.extent.count)).contains(&block)
        };
        let newest = self.volatile.iter().rfind(touches);
        let volatile = newest.and_then(|write| blocks_of(write).find(|(at, _)| *at == block));
        let durable = match (volume, layer) {
            (VOLUME, LayerId(0)) => self.durable.get(&block),
            _ => self.layered.get(&(volume, layer, block)),
        };
        volatile.map(|(_, content)| content).or(durable.cloned())
    }

    fn read(&self, Read { extent, below, with_data, .. }: &Read, block: u64) -> Block {
        let mut layers = [extent.object.layer].into_iter().chain(below.iter().rev());
        let content = layers.find_map(|layer| self.find(extent.object.volume, layer, block));
        let mut content = content.unwrap_or(Content::Absent);
        if let Content::Data { bytes, .. } = &mut content {
            if !with_data {
                *bytes = Bytes::new();
            } else if self.garble > 0 {
                *bytes = bytes.iter().map(|byte| byte ^ 1).collect();
            }
        }
        Block { version: Version::ZERO, content }
    }

    pub fn stop_holding_back(&mut self) {
        self.holds_back = false;
        self.inbox.extend(self.held_back.drain(..));
    }

    pub fn report(&mut self) {
        let (rivals, stints) = (self.crowded.into(), self.stints.into());
        self.reply(Reply::Progress(Progress { rivals, stints, ..self.progress }));
    }

    /// Makes the oldest `count` writes durable, and tells nobody.
    pub fn harden(&mut self, count: usize) {
        for write in self.volatile.drain(..count.min(self.volatile.len())) {
            match write.extent.object.layer {
                LayerId(0) => self.durable.extend(blocks_of(&write)),
                layer => self.layered.extend(
                    blocks_of(&write).map(|(at, it)| ((write.extent.object.volume, layer, at), it)),
                ),
            }
            // The tests' parents have one run of data in an object at most.
            if write.proof.is_some() && write.number > 0 {
                let up_to = write.extent.object.volume_block(0) + 2 * FAR;
                let edition = self.key_edition.into();
                let reply = Reply::Copied(CopyReceipt { up_to, edition, ..CopyReceipt::default() });
                self.outbox.extend(self.stream.map(|stream| ToLane { stream, reply }));
            }
            self.progress.durable = self.progress.durable.max(write.number);
            self.progress.saved.version = self.epoch.at(write.number);
        }
    }

    pub fn save(&mut self) {
        self.harden(usize::MAX);
        self.report();
    }

    /// Every copy loses its cache, and the group comes back in a new epoch.
    pub fn cut_power(&mut self) {
        self.volatile.clear();
        self.reply(Reply::Closed(Closure::Reset));
        self.stream = None;
        self.epoch.round += 1;
    }

    /// The next copy takes over, without a word to the lane.
    pub fn fail_over(&mut self) {
        self.cut_power();
        self.outbox.clear();
        self.inbox.clear();
        self.route.record.primary.0 += 1;
        self.route.record.config += 1;
        self.epoch = Epoch { config: self.route.record.config, round: 1 };
    }

    /// The next copy takes the lead, and has forgotten what was not saved.
    pub fn hand_over(&mut self, passes_the_stream: bool) {
        let (from, stream) = (self.epoch, self.stream.expect("one is open"));
        self.fail_over();
        self.epoch = Epoch::handed_over(self.route.record.config);
        (self.stream, self.progress) =
            (passes_the_stream.then_some(stream), no_progress(self.epoch));
        let reply = Reply::HandedOver { from, route: Box::new(self.route.clone()) };
        self.outbox.push_back(ToLane { stream, reply });
    }
}
