//! Changing the drives that operations wait for, within the epoch.
//!
//! Invariant: a change is an operation. Those before it wait for the old drives, those after it for the new,
//! and it waits for both. No other is numbered until it is saved.

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_wire::peer::Operation;

use super::{Origin, Sequencer};
use crate::commit::follower::Follower;
use crate::commit::host::PrimaryHost;

pub struct Changes {
    count: u32,
    /// The number of the latest, and when it was numbered or else the epoch began.
    latest: (u64, Time),
    /// Those that it drops, until they have saved it. They are sent nothing more.
    pub leaving: Vec<Follower>,
    /// A newcomer has no room for its backlog, which must shrink first.
    pub holds_writes_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Now,
    Soon,
    Never,
}

impl Changes {
    pub fn none(now: Time) -> Self {
        Self { count: 0, latest: (0, now), leaving: Vec::new(), holds_writes_back: false }
    }

    /// For an operation after the last change but one.
    pub fn up_to(&self, number: u64) -> u32 {
        self.count - u32::from(number < self.latest.0)
    }

    pub fn let_leave(&mut self) {
        self.leaving.retain(|it| it.durable() < self.latest.0);
    }
}

impl Sequencer {
    /// The one whose drives the next operation waits for.
    pub fn config(&self) -> u32 {
        self.epoch.config + self.changes.count
    }

    /// When that began.
    pub fn changed_at(&self) -> Time {
        self.changes.latest.1
    }

    /// Whether the last change has yet to be saved.
    pub fn is_changing(&self) -> bool {
        self.durable < self.changes.latest.0
    }

    /// The drives that the last change drops, and still waits for.
    pub fn leaving(&self) -> impl Iterator<Item = &Follower> {
        self.changes.leaving.iter()
    }

    /// When operations could begin to wait for these followers too. Asks for the room that they need.
    pub fn prepare_change(
        &mut self,
        cx: &mut impl PrimaryHost,
        newcomers: &[DriveId],
    ) -> Readiness {
        if self.changes.count == Epoch::MOST_CHANGES {
            return Readiness::Never;
        } else if self.is_changing() {
            return Readiness::Soon;
        }
        let mut fits = true;
        for &drive in newcomers {
            let trailer = self.trailers.iter_mut().find(|it| it.follower.drive() == drive);
            let Some((blocks, trailer)) =
                trailer.and_then(|it| Some((it.backlog.all_blocks()?, it)))
            else {
                return Readiness::Never;
            };
            if let Some(header) = trailer.backlog.header_before()
                && !trailer.follower.has_room_for(blocks)
            {
                fits = false;
                trailer.follower.ask_for_room(cx, header, blocks);
            }
        }
        self.changes.holds_writes_back = !fits;
        if fits { Readiness::Now } else { Readiness::Soon }
    }

    /// Needs [`Readiness::Now`] for every drive that it `awaits` from now on.
    pub fn append_change(
        &mut self,
        cx: &mut impl PrimaryHost,
        change: Operation,
        awaits: impl Fn(DriveId) -> bool,
    ) {
        let number = self.last + 1;
        for newcomer in self.trailers.extract_if(.., |it| awaits(it.follower.drive())) {
            self.awaited.push(newcomer.into_awaited(cx, number));
            // Word of the other copies' shards no longer speaks for the group.
            cx.end_stint();
        }
        self.changes = Changes {
            count: self.changes.count + 1,
            latest: (number, cx.now()),
            ..Changes::none(cx.now())
        };
        self.append(cx, change, Origin::Group);
        self.changes.leaving.extend(self.awaited.extract_if(.., |it| !awaits(it.drive())));
    }
}
