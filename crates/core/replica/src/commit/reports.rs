//! Telling each stream how far its writes have got.
//!
//! Invariant: a stream hears only of its own writes, in their order, and only what the sequencer has
//! found true of every awaited drive. Each write keeps its place in the window until it is saved or dropped.

use holdfast_block::{Epoch, VolumeId};
use holdfast_map::{LaneId, SavedReceipt};
use holdfast_wire::peer::Operation;
use holdfast_wire::stream::{Progress, Reply, StreamId, WINDOW_BLOCKS, Write};

use super::host::PrimaryHost;
use super::sequencer::{Origin, Sequencer};

/// One for each stream.
pub struct Reporter {
    lane: LaneId,
    id: StreamId,
    /// Tells it from the volume's earlier streams.
    serial: u64,
    /// The number of the stream's latest write.
    received: u64,
    /// Of the writes that have been received, and neither saved nor dropped.
    window_used: u32,
    progress: Progress,
}

/// A group's streams, as far as reports concern them.
pub trait OpenStreams {
    /// `None` unless the volume has a stream that is open.
    fn reporter(&mut self, volume: VolumeId) -> Option<&mut Reporter>;
}

/// The volumes that have progress to report. Each gets one report for all of it.
#[derive(Default)]
pub struct Reports {
    due: Vec<VolumeId>,
}

fn window_cost(write: &Write) -> u32 {
    if write.payload.is_some() { write.extent.count.into() } else { 1 }
}

impl Reporter {
    pub fn new(lane: LaneId, id: StreamId, serial: u64, epoch: Epoch) -> Self {
        let progress = Progress {
            epoch,
            held: 0,
            durable: 0,
            refused: 0,
            drive_wait: None,
            saved: SavedReceipt::NONE,
            rivals: 0,
            stints: Default::default(),
        };
        Self { lane, id, serial, received: 0, window_used: 0, progress }
    }

    pub fn lane(&self) -> LaneId {
        self.lane
    }

    pub fn id(&self) -> StreamId {
        self.id
    }

    pub fn epoch(&self) -> Epoch {
        self.progress.epoch
    }

    pub fn received(&self) -> u64 {
        self.received
    }

    /// The stream's writes up to here are saved, or were refused.
    pub fn durable(&self) -> u64 {
        self.progress.durable
    }

    pub fn reply(&self, cx: &mut impl PrimaryHost, reply: Reply) {
        cx.reply(self.lane, self.id, reply);
    }

    pub fn has_window_for(&self, write: &Write) -> bool {
        self.window_used + window_cost(write) <= WINDOW_BLOCKS
    }

    pub fn receive(&mut self, write: &Write) {
        self.received = write.number;
        self.window_used += window_cost(write);
    }

    /// The write will never be numbered, which its gateway can tell without a reply.
    pub fn forget(&mut self, write: &Write) {
        self.window_used -= window_cost(write);
    }

    pub fn refuse(&mut self, cx: &mut impl PrimaryHost, write: &Write) {
        assert!(!write.acknowledged, "a write that succeeded for its guest is never refused");
        self.forget(write);
        self.progress.refused += 1;
        self.reply(cx, Reply::NoSpace { epoch: write.epoch, number: write.number });
    }

    /// Has the write numbered, as the operation that `as_operation` makes of it. Needs room first.
    pub fn append(
        &self,
        cx: &mut impl PrimaryHost,
        sequencer: &mut Sequencer,
        write: Write,
        as_operation: impl FnOnce(Write) -> Operation,
    ) -> u64 {
        let (volume, blocks) = (self.id.volume, window_cost(&write));
        assert!(write.merge.is_none(), "only whole blocks are numbered");
        assert_eq!(write.extent.object.volume, volume, "a stream writes only its own volume");
        let Write { number, report_held, .. } = write;
        let origin = Origin::Write { volume, stream: self.serial, number, blocks, report_held };
        sequencer.append(cx, as_operation(write), origin)
    }

    pub fn report(&mut self, cx: &mut impl PrimaryHost, sequencer: &Sequencer) {
        let (rivals, saved) = (cx.rivals_of(self.id.volume), cx.sign_receipt(sequencer.settled()));
        let stints = sequencer.stints_of_all_held().into();
        self.reply(cx, Reply::Progress(Progress { saved, rivals, stints, ..self.progress }));
        self.progress.drive_wait = None;
    }

    /// A report with no news but its receipt.
    pub fn renew_receipt(&self, cx: &mut impl PrimaryHost, sequencer: &Sequencer) {
        let saved = cx.sign_receipt(sequencer.settled());
        self.reply(cx, Reply::Progress(Progress { saved, ..self.progress }));
    }
}

impl Reports {
    /// Notes all that has come to be held or durable. Returns the volumes that are due a [`Reporter::report`].
    pub fn collect(
        &mut self,
        cx: &mut impl PrimaryHost,
        sequencer: &mut Sequencer,
        streams: &mut impl OpenStreams,
    ) -> std::vec::Drain<'_, VolumeId> {
        while let Some(origin) = sequencer.next_held() {
            if let Origin::Write { volume, stream, number, report_held: true, .. } = origin
                && let Some(reporter) = self.note_due(streams, volume, stream)
            {
                reporter.progress.held = number;
            }
        }
        while let Some(origin) = sequencer.next_durable(cx) {
            cx.note_write_delay(sequencer.latency());
            if let Origin::Write { volume, stream, number, blocks, .. } = origin
                && let Some(reporter) = self.note_due(streams, volume, stream)
            {
                let progress = &mut reporter.progress;
                assert!(number > progress.durable, "a stream's writes are saved in order");
                (progress.held, progress.durable) = (progress.held.max(number), number);
                progress.drive_wait = progress.drive_wait.max(sequencer.drive_wait());
                reporter.window_used -= blocks;
                cx.note_guests_write(blocks, sequencer.latency());
            }
        }
        self.due.drain(..)
    }

    fn note_due<'a>(
        &mut self,
        streams: &'a mut impl OpenStreams,
        volume: VolumeId,
        serial: u64,
    ) -> Option<&'a mut Reporter> {
        let reporter = streams.reporter(volume).filter(|it| it.serial == serial)?;
        if !self.due.contains(&volume) {
            self.due.push(volume);
        }
        Some(reporter)
    }
}

#[cfg(test)]
mod tests;
