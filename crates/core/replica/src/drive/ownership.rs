//! Which server may use a drive, so that a device that two servers can reach is never served by both.
//!
//! Such servers share no lock, so one block of the drive names its owner. The owner reads that *mark*
//! every second, and each reading is a lease on the drive. Another server claims the drive by
//! overwriting the mark, and then waits for that lease to run out. ext4's multiple mount protection
//! works likewise.
//!
//! Invariant: a store's requests go to the drive only under a lease, and so never beside those of a
//! server that has claimed it.
//!
//! A mark that is missing or ruined may have been anybody's. It gives no lease, and a newcomer waits.
//!
//! Only a new drive is taken without that wait, by at most one server. Each *knocks*, by writing
//! its name to a second block, the door. It then looks for a mark again, writes its claim, and need not
//! wait if the door still has its name. This is the fast path of Lamport's mutual exclusion.

use std::net::IpAddr;
use std::time::Duration;

use holdfast_block::{BLOCK_BYTES, ChecksumKey, Time};
use holdfast_drive::{Buffer, Completion, Operation, Request};
use holdfast_map::ServerId;
use holdfast_store::{OWNER_ADDRESS, PROBE_ADDRESSES};

const RENEW_AFTER: Duration = Duration::from_secs(1);
/// Counted from when the reading was asked for.
const LEASE: Duration = Duration::from_secs(5);
/// The rest is for writes that the former owner sent in the last moment of its lease.
const CLAIM_WAITS: Duration = Duration::from_secs(10);
/// A claim whose write fails or is lost is made again this often. There must be an end, or two servers
/// could take turns for ever.
const MOST_REPEATS: u8 = 2;
/// Whatever else is written there can only make a server wait.
const DOOR_ADDRESS: u64 = PROBE_ADDRESSES.start;
/// Beyond any of a store's own tags.
const TAG: u64 = u64::MAX;

/// A server, where it listens. Only one process at a time can listen there, so a server that finds its
/// own mark knows that the writer has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner(u64);

impl Owner {
    pub fn new(server: ServerId, address: IpAddr, place: u64) -> Self {
        let all = format!("{} {address} {place}", server.0);
        Self(ChecksumKey::new([0; 32]).of_bytes(all.as_bytes()).0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mark {
    /// The server waits for another's lease to run out.
    Claimed(Owner),
    /// It has waited.
    Held(Owner),
    /// It found the drive new, and waited for nobody.
    Taken(Owner),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Read,
    Write(Mark),
    /// The owner writes a mark that it found ruined. That mends a bad sector, and wipes out any
    /// claim that it has missed before the claimant's wait is over.
    Rewrite,
    Knock,
    ReadDoor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The mark has yet to be read.
    Arriving,
    /// There was none, and it must be read again.
    Knocked,
    /// There was still none at this time.
    Entering(Time),
    Claiming,
    Owning,
    Ousted,
    /// It cannot tell whether it has been ousted.
    Lapsed,
    /// Its writes leave the mark as it was.
    Unmarked,
}

pub struct Ownership {
    me: Owner,
    phase: Phase,
    /// The next request and when it is due.
    next: Option<(Step, Time)>,
    /// Likewise the one in flight, and when it was sent.
    sent: Option<(Step, Time)>,
    lease_ends: Option<Time>,
    /// When the drive was last known never to have been opened.
    was_new_at: Option<Time>,
    has_changed_hands: bool,
    /// The mark that its claim was to overwrite. After a boot that is its own, from another place.
    found: Option<Mark>,
    repeats: u8,
}

impl Ownership {
    pub fn new(me: Owner, was_new_at: Option<Time>, now: Time) -> Self {
        Self {
            me,
            phase: Phase::Arriving,
            next: Some((Step::Read, now)),
            sent: None,
            lease_ends: None,
            was_new_at,
            has_changed_hands: false,
            found: None,
            repeats: 0,
        }
    }

    pub fn has_lease(&self, now: Time) -> bool {
        self.lease_ends.is_some_and(|end| now < end)
    }

    /// Says once that the drive was another server's, which may have changed all that was read before.
    pub fn take_change_of_hands(&mut self) -> bool {
        std::mem::take(&mut self.has_changed_hands)
    }

    /// Why the drive must not be used.
    pub fn refusal(&self) -> Option<&'static str> {
        if self.phase == Phase::Lapsed {
            return Some(
                "it failed a read and then hung, so another server may have used it meanwhile. \
                 Check the kernel log, then restart its server or replace it",
            );
        }
        if self.phase == Phase::Unmarked {
            return Some(
                "it does not keep its owner's mark. Its writes fail or are lost, unless a second \
                 machine is writing to it. Check the kernel log, then restart its server or replace it",
            );
        }
        (self.phase == Phase::Ousted && self.next.is_none() && self.sent.is_none()).then_some(
            "another server has been given this same device, and has claimed it. Do not format it. \
             List it on one server only, and restart that server if it has stopped using it too",
        )
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.next.map(|(_, due)| due)
    }

    pub fn poll_io(&mut self, now: Time) -> Option<Request> {
        let (mut step, due) = self.next.take_if(|(_, due)| *due <= now)?;
        // After a pause of this process, another server may have got the drive meanwhile.
        if matches!(step, Step::Write(Mark::Held(_))) && now - due >= LEASE {
            (self.phase, step) = (Phase::Arriving, Step::Read);
        }
        if matches!(self.phase, Phase::Entering(since) if now - since >= LEASE) {
            (self.phase, step) = (Phase::Arriving, Step::Read);
        }
        if step == Step::Rewrite && !self.has_lease(now) {
            step = Step::Read;
        }
        self.sent = Some((step, now));
        let operation = match step {
            Step::Read => Operation::Read { block: OWNER_ADDRESS, buffer: Buffer::zeroed(1) },
            Step::ReadDoor => Operation::Read { block: DOOR_ADDRESS, buffer: Buffer::zeroed(1) },
            Step::Knock => Mark::Claimed(self.me).write_to(DOOR_ADDRESS),
            Step::Write(mark) => mark.write_to(OWNER_ADDRESS),
            Step::Rewrite => Mark::Held(self.me).write_to(OWNER_ADDRESS),
        };
        Some(Request { tag: TAG, operation })
    }

    /// Returns the completion unless it is of the mark.
    pub fn handle_completion(&mut self, now: Time, completion: Completion) -> Option<Completion> {
        let Some((step, sent_at)) = self.sent.take_if(|_| completion.tag == TAG) else {
            return Some(completion);
        };
        let is_ok = completion.result.is_ok();
        let mark = || Mark::decode(&completion.buffer).filter(|_| is_ok);
        let is_blank = || is_ok && completion.buffer.iter().all(|&byte| byte == 0);
        let is_new = || self.was_new_at.is_some_and(|at| now - at < LEASE) && is_blank();
        let has_had_lease = self.lease_ends.is_some();
        // A failed write shows when the mark is read back.
        self.next = match (step, self.phase) {
            // Rot, or a fault in this server's path to the device, may hide another's claim.
            (Step::Read, Phase::Owning) if has_had_lease && mark().is_none() => {
                Some(match self.has_lease(now) {
                    true => (Step::Rewrite, now),
                    false => (Step::Read, sent_at + RENEW_AFTER),
                })
            }
            (Step::Read, Phase::Arriving) if is_new() => {
                self.phase = Phase::Knocked;
                Some((Step::Knock, now))
            }
            (Step::Read, Phase::Knocked) if is_new() => {
                self.phase = Phase::Entering(sent_at);
                Some((Step::Write(Mark::Claimed(self.me)), now))
            }
            (Step::Read, _) => self.judge(mark(), sent_at, now),
            // It may have landed on the mark of a new owner, and would pass for proof that there was none.
            (Step::Rewrite, _)
                if self.lease_ends.is_some_and(|end| now >= end + (CLAIM_WAITS - LEASE)) =>
            {
                (self.phase, self.lease_ends) = (Phase::Lapsed, None);
                None
            }
            (Step::Rewrite, _) => {
                if is_ok {
                    self.lease_ends = Some(sent_at + LEASE);
                }
                Some((Step::Read, sent_at + RENEW_AFTER))
            }
            (Step::Knock, _) => Some((Step::Read, now)),
            (Step::Write(Mark::Claimed(_)), Phase::Entering(_)) if is_ok => {
                Some((Step::ReadDoor, now))
            }
            (Step::ReadDoor, _) if mark() == Some(Mark::Claimed(self.me)) => {
                Some((Step::Write(Mark::Taken(self.me)), now))
            }
            (Step::Write(Mark::Taken(_)), _) => {
                self.phase = Phase::Owning;
                Some((Step::Read, now))
            }
            // Another server may have got in, so this one claims the drive and waits.
            (_, Phase::Entering(_)) => {
                self.phase = Phase::Claiming;
                Some((Step::Write(Mark::Claimed(self.me)), now))
            }
            (Step::ReadDoor, _) => unreachable!("only a server that is entering reads the door"),
            (Step::Write(_), Phase::Ousted) => None,
            (Step::Write(_), Phase::Claiming) => Some((Step::Read, now + CLAIM_WAITS)),
            (Step::Write(_), _) => Some((Step::Read, now)),
        };
        None
    }

    /// Gives the next request.
    fn judge(&mut self, mark: Option<Mark>, sent_at: Time, now: Time) -> Option<(Step, Time)> {
        let me = self.me;
        let is_mine = [Some(Mark::Held(me)), Some(Mark::Taken(me))].contains(&mark);
        let is_unchanged = match self.phase {
            Phase::Claiming => mark == self.found,
            _ => self.lease_ends.is_none() && mark == Some(Mark::Claimed(me)),
        };
        let (phase, write) = match (self.phase, mark) {
            (Phase::Arriving | Phase::Knocked | Phase::Owning, _) if is_mine => {
                (self.phase, self.lease_ends) = (Phase::Owning, Some(sent_at + LEASE));
                return Some((Step::Read, sent_at + RENEW_AFTER));
            }
            // A claim that has been ruined is made again.
            (phase, _)
                if matches!(phase, Phase::Arriving | Phase::Knocked)
                    || is_mine
                    || mark.is_none() =>
            {
                assert!(self.lease_ends.is_none(), "a drive that is in use is not claimed again");
                tracing::info!("a drive may be another server's; waiting 10 s for it to let go");
                self.found = mark;
                (Phase::Claiming, Some(Mark::Claimed(me)))
            }
            (Phase::Claiming, Some(Mark::Claimed(claimant))) if claimant == me => {
                self.has_changed_hands = true;
                (Phase::Owning, Some(Mark::Held(me)))
            }
            // So is one that was never written, which is no sign of another server.
            _ if is_unchanged && self.repeats < MOST_REPEATS => {
                self.repeats += 1;
                (Phase::Claiming, Some(Mark::Claimed(me)))
            }
            _ if is_unchanged => (Phase::Unmarked, None),
            // That server has written beside this one, so it must not go on either.
            (Phase::Owning, Some(Mark::Taken(_))) => (Phase::Ousted, Some(Mark::Claimed(me))),
            _ => (Phase::Ousted, None),
        };
        (self.phase, self.lease_ends) = (phase, None);
        write.map(|mark| (Step::Write(mark), now))
    }
}

impl Mark {
    /// Both servers see the drive's cache, and a power cut ends every lease. So it needs no barrier.
    fn write_to(self, block: u64) -> Operation {
        let mut buffer = Buffer::zeroed(1);
        buffer.copy_from_slice(&self.encode());
        Operation::Write { block, buffer, fua: false }
    }

    /// A kind, a server, and a checksum of both.
    fn encode(self) -> [u8; BLOCK_BYTES] {
        let (kind, server) = match self {
            Self::Claimed(server) => (b"claimed ", server),
            Self::Held(server) => (b"held    ", server),
            Self::Taken(server) => (b"taken   ", server),
        };
        let mut block = [0; BLOCK_BYTES];
        block[..8].copy_from_slice(kind);
        block[8..16].copy_from_slice(&server.0.to_le_bytes());
        let checksum = ChecksumKey::new([0; 32]).of_bytes(&block[..16]);
        block[16..24].copy_from_slice(&checksum.0.to_le_bytes());
        block
    }

    fn decode(block: &[u8]) -> Option<Self> {
        let server = Owner(u64::from_le_bytes(*block.get(8..)?.first_chunk()?));
        let marks = [Self::Held, Self::Taken, Self::Claimed].map(|kind| kind(server));
        marks.into_iter().find(|mark| block.starts_with(&mark.encode()[..24]))
    }
}
