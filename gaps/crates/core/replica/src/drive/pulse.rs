//! Noticing a drive that has stopped answering, even if nobody has asked anything of it.
//!
//! A drive that has finished nothing for a while is sent a *probe*, which is a read of one block.
//! Probes do not wait for each other, so a drive that is merely slow keeps finishing them.
//!
//! Invariant: a drive counts as silent within a second of its last answer, whatever the heartbeat,
//! because promise 5 depends on it. No probe is ever in flight beside a write of its block.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_drive::{Buffer, Completion, Operation, Request};

pub const PROBE_AFTER: Duration = Duration::from_millis(200);
/// Counted from the first probe. The rest of the second is for the news to reach the gateways.
pub const SILENT_AFTER: Duration = Duration::from_millis(650);
/// Drives that hang at one moment are probed at different ones. All are past this before the first is silent.
pub const FALTERS_AFTER: Duration = Duration::from_millis(400);
const MOST_PROBES: usize = 16;
/// A store's own tags are small.
const FIRST_TAG: u64 = 1 << 48;

pub struct Pulse {
    /// Those of the superblocks, without which the drive could not start. The first is probed next.
    blocks: [u64; 4],
    probe_at: Time,
    /// When the first probe since the drive's last answer was due.
    owed_since: Option<Time>,
    /// The tags and blocks of those in flight.
    probes: Vec<(u64, u64)>,
    next_tag: u64,
    /// Likewise for the store's writes of `blocks`, including those that are held.
    writes: Vec<(u64, u64)>,
    /// Writes that wait for probes, and since when.
    held: VecDeque<(Request, Time)>,
}

impl Pulse {
    pub fn new(now: Time, blocks: u64) -> Self {
        Self {
            blocks: [0, blocks - 1, 1, blocks - 2],
            probe_at: now + PROBE_AFTER,
            owed_since: None,
            probes: Vec::new(),
            next_tag: FIRST_TAG,
            writes: Vec::new(),
            held: VecDeque::new(),
        }
    }

    /// The next of the store's requests that may go to the drive.
    pub fn pass_on(
        &mut self,
        now: Time,
        mut from_store: impl FnMut() -> Option<Request>,
    ) -> Option<Request> {
        if let Some(free) = self.held.iter().position(|(it, _)| !self.is_probed(it)) {
            return self.held.remove(free).map(|(request, _)| request);
        }
        loop {
            let request = from_store()?;
            assert!(request.tag < FIRST_TAG, "a store's request would be taken for a probe");
            let range = request.operation.range();
            if matches!(request.operation, Operation::Read { .. }) {
                return Some(request);
            }
            let written = self.blocks.into_iter().filter(|block| range.contains(block));
            self.writes.extend(written.map(|block| (request.tag, block)));
            if !self.is_probed(&request) {
                return Some(request);
            }
            self.held.push_back((request, now));
        }
    }

    fn is_probed(&self, write: &Request) -> bool {
        self.probes.iter().any(|(_, block)| write.operation.range().contains(block))
    }

    pub fn poll_probe(&mut self, now: Time) -> Option<Request> {
        if now < self.probe_at {
            return None;
        }
        self.probe_at = now + PROBE_AFTER;
        self.owed_since.get_or_insert(now);
        let is_free = |block: &u64| self.writes.iter().all(|(_, written)| written != block);
        // A bad sector can take many seconds to fail.
        let probes_of = |block: &u64| self.probes.iter().filter(|it| it.1 == *block).count();
        let block = self.blocks.into_iter().filter(is_free).min_by_key(probes_of);
        let (tag, block) = (self.next_tag, block.filter(|_| self.probes.len() < MOST_PROBES)?);
        self.next_tag += 1;
        self.probes.push((tag, block));
        Some(Request { tag, operation: Operation::Read { block, buffer: Buffer::zeroed(1) } })
    }

    /// Returns the completion unless it is a probe's.
    pub fn handle_completion(&mut self, now: Time, completion: Completion) -> Option<Completion> {
        let is_probe = completion.tag >= FIRST_TAG;
        let probe = self.probes.extract_if(.., |(tag, _)| *tag == completion.tag).next();
        self.writes.retain(|&(tag, _)| tag != completion.tag);
        if completion.result.is_ok() {
            self.owed_since = None;
            if !is_probe && self.probes.is_empty() {
                self.probe_at = now + PROBE_AFTER;
            }
        } else if let Some((_, failed)) = probe {
            // A drive that has been pulled out fails everything, but this may be one bad sector.
            self.blocks.sort_by_key(|&block| block == failed);
        }
        (!is_probe).then_some(completion)
    }

    pub fn excuse(&mut self, span: Duration) {
        self.owed_since = self.owed_since.map(|since| since + span);
        self.held.iter_mut().for_each(|(_, since)| *since = *since + span);
    }

    /// How long a probe has kept a write waiting, which counts as the drive's doing.
    pub fn held_for(&self, now: Time) -> Duration {
        self.held.front().map_or(Duration::ZERO, |&(_, since)| now - since)
    }

    pub fn is_silent(&self, now: Time) -> bool {
        self.owed_since.is_some_and(|since| now - since >= SILENT_AFTER)
    }

    /// When it will be about to fall silent, unless it answers first.
    pub fn falters_at(&self) -> Option<Time> {
        self.owed_since.map(|since| since + FALTERS_AFTER)
    }

    pub fn wake_at(&self, now: Time) -> Time {
        let silent_at = self.owed_since.map(|since| since + SILENT_AFTER).filter(|&at| at > now);
        silent_at.map_or(self.probe_at, |at| at.min(self.probe_at))
    }
}

#[cfg(test)]
mod tests {
    use holdfast_drive::Drive;
    use holdfast_drive::sim::{Faults, SimConfig, SimDrive};

    use super::*;

    const BLOCKS: u64 = 1024;

    struct Rig {
        now: Time,
        pulse: Pulse,
        drive: SimDrive,
        from_store: VecDeque<Request>,
        to_store: usize,
    }

    impl Rig {
        fn new() -> Self {
            let (now, drive) = (Time(0), SimDrive::new(BLOCKS, SimConfig::default()));
            let pulse = Pulse::new(now, BLOCKS);
            Self { now, pulse, drive, from_store: VecDeque::new(), to_store: 0 }
        }

        /// Returns whether the drive is silent at the end.
        fn pass(&mut self, millis: u64) -> bool {
            let Self { now, pulse, drive, from_store, to_store } = self;
            for _ in 0..millis {
                *now = *now + Duration::from_millis(1);
                while let Some(completion) = drive.poll(*now) {
                    *to_store += usize::from(pulse.handle_completion(*now, completion).is_some());
                }
                while let Some(request) = pulse
                    .pass_on(*now, || from_store.pop_front())
                    .or_else(|| pulse.poll_probe(*now))
                {
                    drive.submit(*now, request);
                }
            }
            pulse.is_silent(*now)
        }
    }

    #[test]
    fn an_idle_drive_that_hangs_or_fails_is_silent_within_a_second() {
        for (faults, idle) in [Faults::hung(), Faults::dead()]
            .into_iter()
            .flat_map(|faults| (1000..1250).step_by(10).map(move |idle| (faults, idle)))
        {
            let mut rig = Rig::new();
            assert!(!rig.pass(idle));
            rig.drive.set_faults(faults);
            assert!(rig.pass(851) && rig.pass(10_000));
            assert!(rig.drive.in_flight().count() <= MOST_PROBES);
            rig.drive.set_faults(Faults::default());
            assert!(!rig.pass(201));
            assert_eq!(rig.to_store, 0);
        }
    }

    #[test]
    fn a_bad_sector_or_a_steady_lag_is_no_silence() {
        let mut rig = Rig::new();
        [0, 1].into_iter().for_each(|block| rig.drive.make_unreadable(block));
        assert!((0..3000).all(|_| !rig.pass(1)));
        rig.drive.set_faults(Faults::slow(Duration::from_millis(1500)));
        rig.pass(2000);
        assert!((0..10_000).all(|_| !rig.pass(1)));
    }

    #[test]
    fn a_sector_that_never_answers_is_passed_over_until_it_must_be_written() {
        let mut rig = Rig::new();
        rig.now = rig.now + PROBE_AFTER;
        let Request { operation, .. } = rig.pulse.poll_probe(rig.now).unwrap();
        let block = operation.range().start;
        assert!((0..5000).all(|_| !rig.pass(1)));
        assert_eq!(rig.pulse.probes.iter().filter(|it| it.1 == block).count(), 1);
        let operation = Operation::Write { block, buffer: Buffer::zeroed(1), fua: false };
        rig.from_store.push_back(Request { tag: 0, operation });
        rig.pass(2001);
        assert_eq!(rig.pulse.held_for(rig.now), Duration::from_secs(2));
    }

    /// The simulated drive panics at an overlap.
    #[test]
    fn a_probe_keeps_clear_of_a_superblock_that_is_being_written() {
        let mut rig = Rig::new();
        rig.drive.set_faults(Faults::slow(Duration::from_millis(500)));
        for (tag, block) in (0..).zip([0, BLOCKS - 1, 1, BLOCKS - 2, 0]) {
            rig.pass(300);
            let operation = Operation::Write { block, buffer: Buffer::zeroed(1), fua: false };
            rig.from_store.push_back(Request { tag, operation });
            rig.pass(1001);
            assert_eq!(rig.to_store as u64, tag + 1);
        }
    }
}
