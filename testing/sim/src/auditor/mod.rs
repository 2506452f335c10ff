//! Checks what servers say is durable against their drives, in the instant in which they say it.
//!
//! Invariant: it believes no running store, and changes nothing in the run. It asks what each
//! drive would hold if the power went now and every cached write were lost.
//!
//! A promise made too early harms a guest only if the right faults follow within microseconds, so
//! histories alone can miss it for thousands of seeds.

mod errors;
mod fencing;
mod pauses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use holdfast_block::{
    Block, ChecksumKey, Content, DriveId, Epoch, Extent, GroupId, Payload, Version, VolumeId,
};
use holdfast_map::{Endpoint, GroupRecord};
use holdfast_wire::Message;
use holdfast_wire::peer::{Body, Envelope, Holder, Operation, Order};
use holdfast_wire::stream::{ParentRelation, Reply, Request, StreamId, ToLane, ToPrimary, Write};
use rustc_hash::{FxHashMap, FxHashSet};

use self::errors::Errors;
use self::fencing::{Breach, Fencing};
use self::pauses::Pauses;
use crate::opened::Opened;
use crate::world::World;

/// Opening a drive is dear. Each kind of claim may read one block for this many events.
const EVENTS_PER_BLOCK: u64 = 12;

#[derive(Default)]
pub struct Auditor {
    /// The newest that any manager has seen.
    records: BTreeMap<GroupId, GroupRecord>,
    /// A different record of the same edition. Only an etcd that forks or goes back can make one.
    rivals: BTreeMap<GroupId, GroupRecord>,
    member_changes: BTreeMap<GroupId, u32>,
    slots: BTreeMap<DriveId, usize>,
    /// Survivors that an operator has just trusted.
    newly_trusted: Vec<(GroupId, DriveId)>,
    /// How far each such drive had got then.
    trusted_heads: Vec<(GroupId, Version)>,
    /// Each drive that a group has ever gone on without, and from which write.
    overruled: BTreeSet<(GroupId, DriveId, Version)>,
    /// Writes of data that are not yet reported durable, with their numbers.
    sent: FxHashMap<(StreamId, Epoch), VecDeque<(u64, Data)>>,
    /// Those among them that the primary has yet to merge, by the id of its answer.
    padded: FxHashMap<(StreamId, u64), Write>,
    /// Saying so again vouches for no change that has been made to the fence since.
    opened: FxHashSet<(StreamId, Epoch)>,
    /// Of each group's newest epoch.
    numbered: BTreeMap<GroupId, Numbered>,
    claims: Vec<Claim>,
    errors: Errors,
    pub fencing: Fencing,
    pub pauses: Pauses,
    breaches: Vec<Breach>,
    /// The last epoch that each copy was found to have activated, so that no budget goes on it again.
    activated: BTreeMap<(DriveId, GroupId), Epoch>,
    /// For each kind of claim, the event from which another may be checked.
    rests_until: BTreeMap<&'static str, u64>,
}

/// Tells one write from another: where it goes, and the checksum of its first block.
type Data = (Extent, holdfast_block::Checksum);

/// The first sequence that each operation was given.
#[derive(Default)]
struct Numbered {
    epoch: Epoch,
    /// While all copies share a shard, no order crosses the network.
    is_heard_from_start: bool,
    last_change: Version,
    writes: FxHashMap<Data, u64>,
    fences: BTreeMap<(VolumeId, Holder), u64>,
}

struct Claim {
    kind: &'static str,
    group: GroupId,
    /// It speaks for every drive that writes wait for in this config, or for one drive.
    config: u32,
    only: Option<DriveId>,
    /// A witness activates nothing, and need hold nothing from an earlier epoch.
    binds_witnesses: bool,
    fact: Fact,
}

#[derive(Clone, Copy, Debug)]
enum Fact {
    Activated(Epoch),
    /// Every operation up to this one, whose data is at the extent.
    Holds(Version, Option<Extent>),
}

fn edition(record: &GroupRecord) -> (u32, u32) {
    (record.config, *record.advice)
}

impl Auditor {
    pub fn watch<'a>(&mut self, groups: impl Iterator<Item = &'a GroupRecord>, has_lost_map: bool) {
        for record in groups {
            if self.records.get(&record.id).is_none_or(|known| edition(known) < edition(record)) {
                let known = self.records.insert(record.id, record.clone());
                let trusted = record
                    .trusted
                    .filter(|&it| known.as_ref().is_none_or(|known| known.trusted != Some(it)));
                self.newly_trusted.extend(trusted.map(|drive| (record.id, drive)));
                let overruled = record.overruled.iter();
                self.overruled.extend(overruled.map(|it| (record.id, it.drive, it.went_on_from)));
                let counted = |it: &GroupRecord| it.counted().collect::<BTreeSet<_>>();
                if known.is_some_and(|known| {
                    known.moving.is_none() && counted(&known) != counted(record)
                }) {
                    *self.member_changes.entry(record.id).or_default() += 1;
                }
            } else if has_lost_map
                && edition(&self.records[&record.id]) == edition(record)
                && self.records[&record.id] != *record
            {
                self.rivals.insert(record.id, record.clone());
            }
        }
    }

    /// Both by what some record has said, and by what the survivor's drive held.
    pub fn has_more_than_a_survivor(&self, group: GroupId, drive: DriveId, head: Version) -> bool {
        let mut said = self.overruled.range((group, drive, Version::ZERO)..(group, drive, head));
        said.next().is_some()
            && self.trusted_heads.iter().any(|&(its, trusted)| its == group && head > trusted)
    }

    pub fn records(&self) -> Vec<GroupRecord> {
        self.records.values().cloned().collect()
    }

    pub fn record(&self, group: GroupId) -> &GroupRecord {
        &self.records[&group]
    }

    /// How often the group that has changed most has changed whom it counts, other than for a move.
    pub fn most_member_changes(&self) -> u32 {
        self.member_changes.values().copied().max().unwrap_or(0)
    }

    pub fn forget_member_changes(&mut self) {
        self.member_changes.clear();
    }

    pub fn has_seen_a_move_under_way(&self) -> bool {
        self.records.values().any(|record| record.moving.is_some())
    }

    pub fn overhear(&mut self, key: &ChecksumKey, from: Endpoint, to: Endpoint, message: &Message) {
        self.pauses.overhear(message);
        self.errors.overhear(from, to, message);
        self.breaches.extend(self.fencing.overhear(message));
        match message {
            Message::ToPrimary(ToPrimary { stream, request: Request::Write(write), .. }) => {
                // A parent's data must not cover a clone's lost blocks, so it is rightly dropped.
                let is_dropped = write.parent_relation == ParentRelation::CopyUp
                    && (self.records.get(&stream.group))
                        .is_some_and(|record| record.loss_of(stream.volume).is_some());
                if let Some(payload) = write.payload.as_ref().filter(|_| !is_dropped) {
                    let data = (write.extent, payload.checksums[0]);
                    self.sent
                        .entry((*stream, write.epoch))
                        .or_default()
                        .push_back((write.number, data));
                }
                if let Some(merge) = &write.merge {
                    self.padded.insert((*stream, merge.id), write.clone());
                }
            }
            Message::Peer(envelope) => self.overhear_copy(envelope),
            Message::ToLane(ToLane { stream, reply: Reply::Blocks { id, blocks, .. } }) => {
                if let Some(write) = self.padded.remove(&(*stream, *id)) {
                    self.overhear_merge(key, *stream, write, blocks);
                }
            }
            Message::ToLane(ToLane { stream, reply }) => self.overhear_primary(*stream, reply),
            _ => {}
        }
    }

    /// From here on, a padded write is known by the data that the primary owes for it, if any.
    fn overhear_merge(
        &mut self,
        key: &ChecksumKey,
        stream: StreamId,
        write: Write,
        found: &[Block],
    ) {
        let Write { epoch, number, extent, payload: Some(padded), merge: Some(merge), .. } = write
        else {
            return;
        };
        let sent = self.sent.entry((stream, epoch)).or_default();
        let Some(position) = sent.iter().position(|(own, _)| *own == number) else { return };
        let has_data = found.iter().any(|it| matches!(it.content, Content::Data { .. }));
        match merge.padding.merge(extent, &padded.bytes, found, merge.has_parents) {
            // The end of a trim, in a block that reads as zeros already, is owed no data.
            Ok(merged) if extent.count == 1 && !has_data && merged.iter().all(|&it| it == 0) => {
                sent.remove(position);
            }
            Ok(merged) => {
                sent[position].1 = (extent, Payload::checksummed(key, extent, merged).checksums[0])
            }
            Err(_) => drop(sent.remove(position)),
        }
    }

    fn overhear_copy(&mut self, &Envelope { group, from, epoch, ref body, .. }: &Envelope) {
        match body {
            Body::Order { order: Order::Append { header, operation, .. }, .. } => {
                let numbered = self.numbered.entry(group).or_default();
                if numbered.epoch < epoch {
                    let is_heard_from_start = header.sequence == 1;
                    *numbered = Numbered { epoch, is_heard_from_start, ..Numbered::default() };
                }
                if let (Operation::Change(route), true) = (operation, numbered.epoch == epoch) {
                    let change =
                        epoch.at_after(header.sequence, route.record.config - epoch.config);
                    numbered.last_change = numbered.last_change.max(change);
                }
                let known = [header.settled, numbered.last_change].into_iter();
                let known = known.filter(|it| it.epoch == epoch && it.number() <= header.sequence);
                let changes = known.map(Version::changes).max().unwrap_or(0);
                let sequence = epoch.at_after(header.sequence, changes).sequence;
                match operation {
                    _ if numbered.epoch != epoch => {}
                    Operation::Write { extent, payload } => {
                        let data = (*extent, payload.checksums[0]);
                        numbered.writes.entry(data).or_insert(sequence);
                    }
                    Operation::Fence { volume, fence } => {
                        numbered.fences.entry((*volume, fence.holder)).or_insert(sequence);
                    }
                    _ => {}
                }
                if header.sequence == 1 {
                    self.claim("epoch-served", group, epoch, Fact::Activated(epoch));
                }
                self.claim("settled", group, epoch, Fact::Holds(header.settled, None));
            }
            Body::Answer { info, .. } => {
                let Some(record) = self.records.get(&group) else { return };
                let (config, fact) = (record.config, Fact::Activated(info.activated));
                self.claims.push(Claim {
                    kind: "vote",
                    group,
                    config,
                    only: Some(from),
                    binds_witnesses: false,
                    fact,
                });
            }
            _ => {}
        }
    }

    fn overhear_primary(&mut self, stream: StreamId, reply: &Reply) {
        let group = stream.group;
        let numbered = |epoch| self.numbered.get(&group).filter(|it| it.epoch == epoch);
        match *reply {
            Reply::Opened { epoch, .. } if self.opened.insert((stream, epoch)) => {
                let key = (stream.volume, Holder::Gateway(stream.claim));
                if let Some(&sequence) = numbered(epoch).and_then(|it| it.fences.get(&key)) {
                    self.claim("fence", group, epoch, Fact::Holds(epoch.at(sequence), None));
                }
                self.claim("epoch-served", group, epoch, Fact::Activated(epoch));
            }
            Reply::NoSpace { epoch, number } => {
                self.sent.entry((stream, epoch)).or_default().retain(|(own, _)| *own != number);
            }
            Reply::Progress(progress) => {
                let (epoch, sent) =
                    (progress.epoch, self.sent.entry((stream, progress.epoch)).or_default());
                let done = sent.partition_point(|(number, _)| *number <= progress.durable);
                let last = sent.drain(..done).next_back();
                if let Some((_, data)) = last
                    && let Some(numbered) = numbered(epoch)
                    // No copy can hold what the primary has yet to send.
                    && let unsent = numbered.is_heard_from_start.then_some(u64::MAX)
                    && let Some(sequence) = numbered.writes.get(&data).copied().or(unsent)
                {
                    let fact = Fact::Holds(epoch.at(sequence), Some(data.0));
                    self.claim("write-durable", group, epoch, fact);
                }
            }
            _ => {}
        }
    }

    /// None if there is a later one, which may have had a copy erased.
    fn records_of(&self, claim: &Claim) -> Vec<GroupRecord> {
        let record = self.records.get(&claim.group).filter(|it| it.config == claim.config);
        let rival = self.rivals.get(&claim.group).filter(|it| it.config == claim.config);
        record.into_iter().chain(record.and(rival)).cloned().collect()
    }

    fn has_proven(&self, drive: DriveId, claim: &Claim) -> bool {
        let activated = self.activated.get(&(drive, claim.group)).copied().unwrap_or(Epoch::ZERO);
        matches!(claim.fact, Fact::Activated(epoch) if epoch <= activated)
    }

    fn claim(&mut self, kind: &'static str, group: GroupId, epoch: Epoch, fact: Fact) {
        let binds_witnesses = matches!(fact, Fact::Holds(version, _) if version.epoch == epoch);
        let config = match fact {
            // A write that has not been sent is in no config yet.
            Fact::Holds(version, _) if version == epoch.at(u64::MAX) => {
                self.numbered.get(&group).map_or(0, |it| it.last_change.config()).max(epoch.config)
            }
            Fact::Holds(version, _) if binds_witnesses => version.config(),
            _ => epoch.config,
        };
        self.claims.push(Claim { kind, group, config, only: None, binds_witnesses, fact });
    }
}

impl World<'_> {
    /// Checks the claims of the event that is just ending, as far as their budgets go.
    pub(crate) fn audit(&mut self) {
        self.audit_errors();
        while let Some((group, drive)) = self.auditor.newly_trusted.pop() {
            let slot = (0..self.slots.len()).find(|&it| self.drive_kept_in(it) == Some(drive));
            let opened =
                slot.and_then(|it| Opened::after_the_worst_cut(&self.slots[it].drive).ok());
            let head = opened.map_or(Version::ZERO, |it| it.store.head(group));
            self.auditor.trusted_heads.push((group, head));
        }
        while let Some(Breach { what, stream }) = self.auditor.breaches.pop() {
            let is_known = self.auditor.records.contains_key(&stream.group);
            if is_known && !self.excuses.forgotten_fence(stream.group, stream.volume) {
                return self.fail(what, format!("{stream:?}"));
            }
        }
        while let Some(claim) = self.auditor.claims.pop() {
            let records = self.auditor.records_of(&claim);
            let is_early = !records.is_empty() && records.iter().all(|it| it.unannounced);
            if claim.kind == "epoch-served" && is_early {
                let what = "a group served before its record was announced";
                return self.fail(what, format!("{records:?}"));
            }
            let rests_until = self.auditor.rests_until.get(claim.kind).copied().unwrap_or(0);
            if self.events < rests_until {
                continue;
            }
            // A vote is about its drive. Any other claim is about one side of a fork, but not which.
            let combine = if claim.only.is_some() { Result::and } else { Result::or };
            let verdicts = records.iter().map(|record| self.check_copies(record, &claim));
            match verdicts.reduce(combine).unwrap_or(Ok(0)) {
                Ok(blocks) => {
                    let until = self.events + blocks * EVENTS_PER_BLOCK;
                    self.auditor.rests_until.insert(claim.kind, until);
                }
                Err(details) => {
                    return self.fail(&format!("a claim is not durable ({})", claim.kind), details);
                }
            }
        }
    }

    /// Returns how many blocks it read.
    fn check_copies(&mut self, record: &GroupRecord, claim: &Claim) -> Result<u64, String> {
        let (Claim { kind, group, fact, .. }, mut blocks) = (claim, 0);
        for (drive, slot) in self.copies_bound_by(record, claim) {
            self.tally.add("audited", kind, 1);
            blocks += (self.check(drive, slot, claim))
                .map_err(|why| format!("{group} {fact:?}, but were slot{slot} cut: {why}"))?;
        }
        Ok(blocks)
    }

    /// A drive that was harmed may have lost anything.
    fn copies_bound_by(&mut self, record: &GroupRecord, claim: &Claim) -> Vec<(DriveId, usize)> {
        for slot in 0..self.slots.len() {
            if let Some(drive) = self.drive_in(slot) {
                self.auditor.slots.insert(drive, slot);
            }
        }
        (record.awaited())
            .filter(|&drive| claim.binds_witnesses || record.counts(drive))
            .filter(|&drive| claim.only.is_none_or(|only| only == drive))
            .filter(|&drive| !self.auditor.has_proven(drive, claim))
            .filter_map(|drive| Some((drive, *self.auditor.slots.get(&drive)?)))
            .filter(|&(_, slot)| !self.excuses.unaudited_drive(slot))
            .collect()
    }

    /// Returns how many blocks it read.
    fn check(&mut self, drive: DriveId, slot: usize, claim: &Claim) -> Result<u64, String> {
        let mut opened = Opened::after_the_worst_cut(&self.slots[slot].drive)?;
        let (group, head) = (claim.group, opened.store.head(claim.group));
        let activated = holdfast_replica::activated(&opened.store, group);
        self.auditor.activated.insert((drive, group), activated);
        match claim.fact {
            Fact::Activated(epoch) if activated < epoch => {
                Err(format!("it activated {activated:?}"))
            }
            Fact::Holds(version, _) if head < version => Err(format!("its head is {head:?}")),
            Fact::Holds(_, Some(extent)) if opened.has_lost(group, extent) != Ok(false) => {
                Err("the data is lost".to_owned())
            }
            _ => Ok(opened.blocks_read()),
        }
    }
}
