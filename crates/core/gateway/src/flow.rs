//! Which class a request is in, judged by what else its volume has asked for.
//!
//! Invariant: a flow is judged by how much it keeps outstanding, which neither cutting requests up
//! nor flushing changes. But whoever is kept waiting has more outstanding, so a flow that asks for no
//! more than its usual rate is never put in a lower class than it has earned.

use std::ops::Range;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_share::{Allowance, cost_of};

/// The mean depth is over about this long.
const MEAN_OVER: Duration = Duration::from_millis(25);
/// A larger request is bulk work in itself.
const MOST_SMALL: u32 = cost_of(64);
/// A larger one is never busy, unless it is an append.
const MOST_BUSY: u32 = cost_of(4);
const MOST_APPENDED: u32 = cost_of(256);
/// A database's log and its file system's each have one under way.
const MOST_APPENDS: u32 = 2;
/// A busy flow has up to this many times as much outstanding as a light one.
const BUSY_DEPTHS: f32 = 4.0;
/// A message without data costs as much as a block for each so many that it covers.
const BLOCKS_PER_LOOKUP: u32 = 64;

pub fn cost(blocks: u32, moves_data: bool) -> u32 {
    cost_of(if moves_data { blocks } else { blocks.div_ceil(BLOCKS_PER_LOOKUP) })
}

/// Most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Within the rate that its flow has earned, so it goes first. Even a flood has a few of these,
    /// and other floods need not make way for them.
    Prompt { is_light: bool },
    /// Somebody seems to be waiting for it. It waits only for an overloaded link.
    Light,
    /// A busy database's, or a shallow flood's. It makes some way for light requests, and waits for no bulk.
    Busy,
    /// It makes all the way that it can for prompt and light requests.
    Bulk,
    /// The gateway's own work. It is bulk with a smaller share.
    Background,
}

impl Class {
    pub fn is_heavy(self) -> bool {
        !matches!(self, Self::Prompt { is_light: true } | Self::Light)
    }

    pub fn is_prompt(self) -> bool {
        self < Self::Light
    }
}

/// The classes of a volume's recent requests.
#[derive(Default)]
pub struct Urgency {
    is_flooding: bool,
    awaited_until: Time,
}

impl Urgency {
    pub fn note(&mut self, now: Time, class: Class) {
        match class {
            Class::Prompt { is_light: false } => {}
            Class::Bulk | Class::Background => self.is_flooding = true,
            _ => *self = Self { is_flooding: false, awaited_until: now + MEAN_OVER },
        }
    }

    pub fn is_all_bulk(&self, now: Time) -> bool {
        self.is_flooding && now >= self.awaited_until
    }
}

/// How one request is to be sent.
pub struct Treatment {
    pub class: Class,
    /// The most blocks of data in each of its pieces.
    pub piece_blocks: Option<u16>,
    /// It is bulk work, and in somebody's way.
    pub makes_way: bool,
}

/// A volume has one flow of each kind, so that its log is not judged by its checkpoint or its scan.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    SmallReads,
    OtherReads,
    Appends,
    /// Those that are far longer than another log's, as a file's are that is copied beside a database.
    LongerAppends,
    SmallWrites,
    /// Pages that are written beside a log. Commits wait for that, and not for these.
    Checkpoint,
    OtherWrites,
}

impl Kind {
    pub const COUNT: usize = 7;

    /// Databases' pages are of 8 or 16 KiB.
    pub fn of_read(bytes: &Range<u64>) -> Self {
        if bytes.end - bytes.start <= 16 << 10 { Self::SmallReads } else { Self::OtherReads }
    }

    /// Of one that is no append. What is less than a page is no part of a checkpoint.
    pub fn of_write(bytes: &Range<u64>, has_log: bool) -> Self {
        match (bytes.end - bytes.start) >> 10 {
            8..=16 if has_log => Self::Checkpoint,
            ..8 => Self::SmallWrites,
            _ => Self::OtherWrites,
        }
    }

    pub fn is_append(self) -> bool {
        matches!(self, Self::Appends | Self::LongerAppends)
    }

    pub fn is_read(self) -> bool {
        matches!(self, Self::SmallReads | Self::OtherReads)
    }

    /// The most that a light flow has outstanding: at any moment, and on average.
    fn light_depths(self) -> (f32, f32) {
        match self {
            Self::SmallReads | Self::OtherReads => (60.0, 14.0),
            Self::Appends | Self::LongerAppends => (160.0, 32.0),
            Self::SmallWrites => (48.0, 24.0),
            Self::Checkpoint | Self::OtherWrites => (36.0, 20.0),
        }
    }
}

/// What a flow cannot see for itself.
#[derive(Clone, Copy)]
pub struct Conditions {
    /// Multiplies the depths of a light flow. The same work keeps more outstanding on slower drives.
    pub leeway: f32,
    /// The same for a busy flow. It is no less.
    pub busy_leeway: f32,
    /// The link that the request will take has a queue.
    pub is_congested: bool,
    /// The volume flushes after every write or two.
    pub is_committing: bool,
    /// The blocks that have been acknowledged, and are not yet durable.
    pub unsaved: u32,
}

#[derive(Default)]
pub struct Flow {
    /// Its unanswered requests, and their cost.
    requests: u32,
    unanswered: u32,
    /// Of those that have been answered and are not yet durable, when the last request came.
    unsaved: u32,
    mean_depth: f32,
    updated_at: Time,
    /// What it has earned while it was light, and while it was no more than busy.
    prompt: Allowance,
    busy: Allowance,
}

impl Flow {
    pub fn unanswered(&self) -> u32 {
        self.unanswered
    }

    /// Judges a new request, which counts until [`Self::end`].
    pub fn begin(
        &mut self,
        now: Time,
        (kind, cost): (Kind, u32),
        Conditions { leeway, busy_leeway, is_congested, is_committing, unsaved }: Conditions,
    ) -> Class {
        self.unsaved = self.unsaved.min(unsaved);
        self.update(now);
        (self.unanswered, self.unsaved) = (self.unanswered + cost, unsaved);
        let (most, mean) = kind.light_depths();
        let depths = (self.depth() / most).max(self.mean_depth / mean);
        // So that a flow which has calmed down is soon seen to have.
        self.mean_depth = self.mean_depth.min(2.0 * BUSY_DEPTHS * mean * busy_leeway);
        self.requests += 1;
        let is_light = depths <= leeway;
        let is_shallow = match kind {
            Kind::Checkpoint => is_light,
            Kind::SmallWrites | Kind::OtherWrites if is_committing && cost <= cost_of(2) => true,
            // The longer a log is kept waiting, the larger its next append, so only their number counts.
            Kind::Appends | Kind::LongerAppends if self.requests <= MOST_APPENDS => true,
            _ => cost <= MOST_BUSY && depths <= BUSY_DEPTHS * busy_leeway,
        };
        if cost > if kind.is_append() { MOST_APPENDED } else { MOST_SMALL } {
            return Class::Bulk;
        }
        let is_prompt = self.prompt.draw(now, cost, is_light, is_congested);
        let is_usual = kind != Kind::Checkpoint && self.busy.draw(now, cost, is_shallow, false);
        match () {
            () if is_prompt => Class::Prompt { is_light },
            () if is_light => Class::Light,
            () if is_shallow || is_usual => Class::Busy,
            () => Class::Bulk,
        }
    }

    pub fn end(&mut self, now: Time, cost: u32) {
        self.update(now);
        (self.requests, self.unanswered) = (self.requests - 1, self.unanswered - cost);
    }

    fn depth(&self) -> f32 {
        (self.unanswered + self.unsaved) as f32
    }

    fn update(&mut self, now: Time) {
        let span = now - std::mem::replace(&mut self.updated_at, now);
        self.mean_depth +=
            (self.depth() - self.mean_depth) * span.div_duration_f32(MEAN_OVER).min(1.0);
    }
}
