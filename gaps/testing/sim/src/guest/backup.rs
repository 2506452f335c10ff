//! Backup tools, which read snapshots and their dirty bitmaps through exports.
//!
//! Invariant: a backup goes on for as long as its gateway lets it, even after its snapshot has been
//! deleted. It may then get errors, but never other data.

use std::collections::{BTreeMap, VecDeque};

use holdfast_block::{LayerId, Time, VolumeId};
use holdfast_checker::{Extent, SnapshotId};
use holdfast_gateway::{Answer, ClientId, Completion, Error, Hello, Lane, Request, Span, Verdict};
use holdfast_manager::api::SnapshotName;

use crate::trace::trace;
use crate::world::{MachineId, Pid, World};

#[derive(Default)]
pub struct Archive {
    pub snapshots: Vec<Snapshot>,
    pub backups: Vec<Backup>,
}

pub struct Snapshot {
    /// The disk whose history judges it.
    pub disk: usize,
    pub record: SnapshotId,
    pub name: SnapshotName,
    /// The managers' own.
    pub id: Option<u64>,
    pub is_ready: bool,
    /// From when its deletion is asked for.
    pub is_deleted: bool,
}

pub struct Backup {
    pub snapshot: usize,
    pub host: MachineId,
    /// The operator has asked for something that ends its export.
    pub may_end: bool,
    export: VolumeId,
    pid: Pid,
    /// With the life of the process that knows it.
    client: Option<(ClientId, u32)>,
    unsent: VecDeque<Job>,
    unanswered: BTreeMap<u64, Job>,
}

#[derive(Clone, Copy, Debug)]
struct Job {
    extent: Extent,
    /// Asks for changes since this snapshot, instead of data.
    since: Option<usize>,
}

impl Backup {
    pub fn is_idle(&self) -> bool {
        self.may_end || self.unsent.is_empty() && self.unanswered.is_empty()
    }
}

impl World<'_> {
    /// Reads all of the snapshot, and then compares it with another.
    pub fn start_backup(&mut self, snapshot: usize, host: MachineId, export: VolumeId) {
        let lanes = &self.machines[host].pids;
        let pid = lanes.start + usize::from(export.lane_among(lanes.len() as u16));
        let regions = self.disks[self.archive.snapshots[snapshot].disk].workload.regions();
        let mut unsent: VecDeque<_> = regions.map(|extent| Job { extent, since: None }).collect();
        if let since @ Some(_) = self.pick_baseline(snapshot) {
            unsent.extend(unsent.clone().into_iter().map(|job| Job { since, ..job }));
        }
        let backups = &mut self.archive.backups;
        match backups.iter_mut().find(|backup| backup.export == export) {
            Some(backup) => backup.unsent.extend(unsent),
            None => backups.push(Backup {
                snapshot,
                host,
                may_end: false,
                export,
                pid,
                client: None,
                unsent,
                unanswered: BTreeMap::new(),
            }),
        }
        self.prod(pid);
    }

    fn pick_baseline(&mut self, snapshot: usize) -> Option<usize> {
        let all = &self.archive.snapshots;
        let is_sibling = |&other: &usize| {
            other != snapshot
                && all[other].name.volume == all[snapshot].name.volume
                && all[other].is_ready
                && !all[other].is_deleted
        };
        let siblings: Vec<_> = (0..all.len()).filter(is_sibling).collect();
        (!siblings.is_empty()).then(|| self.dice.pick(&siblings))
    }

    /// Now and then, each looks again at a part of what it has read.
    pub(crate) fn pace_backups(&mut self) {
        for index in 0..self.archive.backups.len() {
            let Backup { snapshot, pid, may_end, ref unsent, ref unanswered, .. } =
                self.archive.backups[index];
            let chance = if may_end { 0.5 } else { 0.03 };
            if unsent.is_empty() && unanswered.is_empty() && self.dice.chance(chance) {
                let regions: Vec<_> =
                    self.disks[self.archive.snapshots[snapshot].disk].workload.regions().collect();
                let since = self.pick_baseline(snapshot).filter(|_| self.dice.chance(0.4));
                let job = Job { extent: self.dice.pick(&regions), since };
                self.archive.backups[index].unsent.push_back(job);
                self.prod(pid);
            }
        }
    }

    pub(crate) fn submit_backups(&mut self, pid: Pid, lane: &mut Lane, now: Time) -> bool {
        let (life, mut any) = (self.processes[pid].life, false);
        let mut backups = std::mem::take(&mut self.archive.backups);
        for backup in backups.iter_mut().filter(|backup| backup.pid == pid) {
            if backup.client.take_if(|(_, known)| *known != life).is_some() {
                backup.unsent.extend(std::mem::take(&mut backup.unanswered).into_values());
            }
            if backup.client.is_none()
                && let Some(export) = lane.attachment(backup.export)
            {
                let client = ClientId(self.fresh_number());
                assert_eq!(lane.greet(client, Hello::remote(export)), Some(Verdict::Admitted));
                backup.client = Some((client, life));
            }
            while let Some((client, _)) = backup.client
                && lane.has_room(client)
                && let Some(job) = backup.unsent.pop_front()
            {
                let (offset, length) = (job.extent.offset, job.extent.length as u32);
                let request = match job.since.map(|it| self.archive.snapshots[it].id) {
                    Some(id) => {
                        // The lower half of a snapshot's id is its top layer.
                        let since = LayerId(id.expect("a ready snapshot has an id") as u32);
                        Request::Changes { offset, length, since }
                    }
                    None => Request::Read { offset, length },
                };
                let (tag, name) =
                    (self.fresh_number(), &self.archive.snapshots[backup.snapshot].name);
                trace!(self, "backup", "of {name} sends {tag} {request:?}");
                backup.unanswered.insert(tag, job);
                lane.submit(now, client, tag, request);
                any = true;
            }
        }
        self.archive.backups = backups;
        any
    }

    pub(super) fn answer_backup(&mut self, Completion { client, tag, result, .. }: Completion) {
        let is_asker = |backup: &Backup| backup.client.is_some_and(|(own, _)| own == client);
        let Some(index) = self.archive.backups.iter().position(is_asker) else { return };
        let backup = &mut self.archive.backups[index];
        let job = backup.unanswered.remove(&tag).expect("answered only once");
        let (snapshot, may_end) = (backup.snapshot, backup.may_end);
        let Snapshot { disk, record, .. } = self.archive.snapshots[snapshot];
        let is_excused = result == Err(Error::Damaged)
            && (may_end || !self.excuses.is_rewritten_in_snapshot(snapshot, job.extent))
            && self.excuses_damage(disk, job.extent);
        let name = &self.archive.snapshots[snapshot].name;
        trace!(self, "backup", "of {name} gets {tag} {:?}", result.as_ref().map(drop));
        match (result, job.since) {
            (Ok(Answer::Data(data)), None) => {
                self.disks[disk].history.snapshot_returned(
                    record,
                    job.extent.offset,
                    &data.joined(),
                );
            }
            (Ok(Answer::Status(spans)), Some(since)) => {
                self.compare_snapshots([snapshot, since], job.extent, &spans);
            }
            (Err(Error::Revoked), _) if may_end => drop(self.archive.backups.remove(index)),
            // The gateway may not have heard of the baseline yet, or may have heard of its end.
            (Err(Error::NoBaseline), Some(_)) => {}
            (Err(Error::Damaged), _) if is_excused => {}
            (other, _) => {
                let details = format!("{name}, {job:?}: {:?}", other.map(drop));
                self.fail("a backup got an error without cause", details);
            }
        }
    }

    fn compare_snapshots(&mut self, pair: [usize; 2], asked: Extent, spans: &[Span]) {
        let [own, base] = pair.map(|index| &self.archive.snapshots[index]);
        let base = self.disks[base.disk].history.image(base.record).clone();
        let mut offset = asked.offset;
        for span in spans {
            let extent = Extent { offset, length: span.length.into() };
            if span.hole {
                self.disks[own.disk].history.snapshot_matched(own.record, &base, extent);
            }
            offset += extent.length;
        }
        if offset != asked.offset + asked.length {
            self.fail("a bitmap has the wrong length", format!("{asked:?}: {spans:?}"));
        }
    }
}
