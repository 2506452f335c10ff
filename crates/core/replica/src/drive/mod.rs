//! One drive's life in a server: recover or format, enrol, serve, and perhaps hang or fail.
//!
//! Invariant: a drive's copies speak only while it is enrolled and answering its requests.

mod activity;
mod announcements;
mod claims;
mod copies;
mod description;
mod embargo;
mod enrolment;
mod open;
mod ownership;
mod pulse;
mod recover;
mod scrub;
mod stability;
mod write_pulse;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_drive::{Completion, Operation, Request, SyncMethod};
use holdfast_store::{Format, Identity, OpenError, OpenOptions, Recovery, Store};
use holdfast_wire::control::{DriveCounters, DriveReport, DriveState};

pub use self::activity::Activity;
use self::claims::Claimant;
pub use self::claims::Claims;
pub use self::open::OpenDrive;
use self::ownership::{Owner, Ownership};
pub use self::recover::{Recover, recover_in_place};
use crate::config::Config;
use crate::context::{Rare, Shared};
use crate::copy::metadata;

/// While another thread works on it, or another drive is being formatted.
const LOOK_AT_RECOVERY_EVERY: Duration = Duration::from_micros(500);

pub struct Drive {
    slot: String,
    /// Its size does not show this, since a dead drive can open and have none.
    was_opened: bool,
    blocks: u64,
    sync_method: SyncMethod,
    claimant: Arc<Claimant>,
    /// No other drive of the server is being formatted, so this one may be.
    has_turn: bool,
    /// From when the drive is known to be one of the cluster's until it fails.
    ownership: Option<Ownership>,
    /// No later than the first reading of the superblocks by the recovery that is under way.
    looked_at: Time,
    stage: Stage,
    /// What the drive finished after the lease had run out. It may have done so behind the back of
    /// another server's recovery, so it counts only if the lease is renewed.
    late: Vec<Completion>,
    /// Requests that the drive has not finished, oldest first.
    in_flight: VecDeque<(u64, Time)>,
    logged: Activity,
}

enum Stage {
    Recovering(Box<dyn Recover>),
    /// It waits for its turn to be formatted.
    Blank,
    Formatting(Box<Format>),
    Open(Box<OpenDrive>),
    Failed {
        id: Option<DriveId>,
        reason: String,
    },
}

impl Drive {
    pub fn new(
        shared: &mut Shared,
        config: &Config,
        slot: String,
        blocks: u64,
        sync_method: SyncMethod,
    ) -> Self {
        let stage = recover(shared, config, blocks, sync_method);
        Self {
            claimant: Claimant::new(&slot),
            has_turn: false,
            ownership: None,
            looked_at: shared.now,
            slot,
            was_opened: true,
            blocks,
            sync_method,
            stage,
            late: Vec::new(),
            in_flight: VecDeque::new(),
            logged: Activity::default(),
        }
    }

    pub fn failed(slot: String, reason: String) -> Self {
        Self {
            claimant: Claimant::new(&slot),
            has_turn: false,
            ownership: None,
            looked_at: Time(0),
            slot,
            was_opened: false,
            blocks: 0,
            sync_method: SyncMethod::default(),
            stage: Stage::Failed { id: None, reason },
            late: Vec::new(),
            in_flight: VecDeque::new(),
            logged: Activity::default(),
        }
    }

    pub fn was_never_opened(&self) -> bool {
        !self.was_opened
    }

    pub fn open(&mut self) -> Option<&mut OpenDrive> {
        match &mut self.stage {
            Stage::Open(open) => Some(open),
            _ => None,
        }
    }

    pub fn store(&self) -> Option<&Store> {
        match &self.stage {
            Stage::Open(open) => Some(open.store()),
            _ => None,
        }
    }

    fn lacks_lease(&self, now: Time) -> bool {
        self.ownership.as_ref().is_some_and(|it| !it.has_lease(now))
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        let for_stage = match &self.stage {
            Stage::Recovering(it) => it.is_computing().then(|| now + LOOK_AT_RECOVERY_EVERY),
            Stage::Blank => Some(now + LOOK_AT_RECOVERY_EVERY),
            Stage::Open(it) => {
                let to_write =
                    it.store().wake_at().into_iter().chain([it.write_pulse.wake_at(now)]);
                to_write.filter(|_| !self.lacks_lease(now)).chain([it.pulse.wake_at(now)]).min()
            }
            Stage::Formatting(_) | Stage::Failed { .. } => None,
        };
        for_stage.into_iter().chain(self.ownership.as_ref().and_then(Ownership::wake_at)).min()
    }

    pub fn activity(&self) -> Activity {
        match &self.stage {
            Stage::Recovering(it) => {
                Activity { replaying: it.is_replaying(), ..Activity::default() }
            }
            Stage::Open(open) => open.activity(),
            Stage::Blank | Stage::Formatting(_) | Stage::Failed { .. } => Activity::default(),
        }
    }

    pub fn handle_completion(&mut self, now: Time, completion: Completion) {
        if let Some(at) = self.in_flight.iter().position(|&(tag, _)| tag == completion.tag) {
            self.in_flight.remove(at);
        }
        let of_stage = match &mut self.ownership {
            Some(ownership) => ownership.handle_completion(now, completion),
            None => Some(completion),
        };
        if self.lacks_lease(now) {
            return self.late.extend(of_stage);
        }
        let late = std::mem::take(&mut self.late);
        late.into_iter().chain(of_stage).for_each(|it| self.complete(now, it));
    }

    fn complete(&mut self, now: Time, completion: Completion) {
        match &mut self.stage {
            Stage::Recovering(recovery) => recovery.handle_completion(completion),
            Stage::Formatting(format) => format.handle_completion(completion),
            Stage::Open(open) => open.handle_completion(now, completion),
            Stage::Blank | Stage::Failed { .. } => {}
        }
    }

    /// Says whether anything happened, in which case more may follow from it.
    pub fn advance(&mut self, shared: &mut Shared, config: &Config) -> bool {
        let mut recovered = None;
        if let Stage::Recovering(recovery) = &mut self.stage {
            recovered = recovery.poll_done();
            if let Some(identity) = recovery.drive() {
                config.claims.claim(&self.claimant, identity);
                let me = Owner::new(config.id.server, config.address.ip(), config.place);
                let was_new_at = recovery.is_new().then_some(self.looked_at);
                let ownership =
                    self.ownership.get_or_insert(Ownership::new(me, was_new_at, shared.now));
                if ownership.take_change_of_hands() {
                    self.late.clear();
                    self.stage = self.recover_again(shared, config);
                    return true;
                }
            }
        }
        let refusal = (self.claimant.refusal().map(String::as_str))
            .or_else(|| self.ownership.as_ref()?.refusal());
        let next = match (&mut self.stage, refusal) {
            (Stage::Failed { .. }, _) => return false,
            (stage, Some(reason)) => {
                if let Stage::Open(open) = stage {
                    open.withdraw(shared);
                }
                Err(reason.to_owned())
            }
            (Stage::Recovering(_), None) => match recovered {
                None => return false,
                Some(Ok(store)) => metadata::check_format(&store).map(|()| {
                    tracing::info!(slot = self.slot, drive = %store.identity().drive, "drive recovered");
                    Stage::Open(Box::new(OpenDrive::new(shared, config, &self.slot, store, self.blocks)))
                }),
                // A device can look foreign if it was being formatted by another path as it was read.
                Some(Err(OpenError::Blank | OpenError::HalfFormatted | OpenError::Foreign)) if !self.has_turn => {
                    Ok(Stage::Blank)
                }
                Some(Err(OpenError::Blank)) => self.format(shared, config, |format| format),
                Some(Err(OpenError::HalfFormatted)) => self.format(shared, config, Format::resumed),
                Some(Err(error)) => Err(error.to_string()),
            },
            (Stage::Blank, None) => {
                self.has_turn = config.claims.try_turn(&self.claimant, shared.now);
                if !self.has_turn {
                    return false;
                }
                self.stage = self.recover_again(shared, config);
                return true;
            }
            (Stage::Formatting(format), None) => match format.poll_done() {
                None => return false,
                Some(Ok(())) => Ok(self.recover_again(shared, config)),
                Some(Err(error)) => Err(error.to_string()),
            },
            (Stage::Open(open), None) => match (open.advance(shared), open.displaced_by) {
                (Ok(has_worked), None) => return has_worked,
                (Ok(_), Some(address)) => Err(format!(
                    "a copy of this drive has been started at {address} and has taken its place. \
                     Format this one with `holdfast drive format --force` to use it again"
                )),
                (Err(failure), _) => Err(failure.to_string()),
            },
        };
        if !matches!(next, Ok(Stage::Formatting(_))) && std::mem::take(&mut self.has_turn) {
            config.claims.end_turn(&self.claimant);
        }
        match next {
            Ok(stage) => self.stage = stage,
            Err(reason) => self.fail(shared, reason),
        }
        shared.post.has_news = true;
        true
    }

    fn recover_again(&mut self, shared: &mut Shared, config: &Config) -> Stage {
        self.looked_at = shared.now;
        recover(shared, config, self.blocks, self.sync_method)
    }

    fn fail(&mut self, shared: &mut Shared, reason: String) {
        tracing::error!(slot = self.slot, "{reason}");
        shared.rare.count(Rare::DriveFailed);
        let id = self.open().filter(|open| open.displaced_by.is_none()).map(|open| open.id());
        (self.stage, self.ownership) = (Stage::Failed { id, reason }, None);
    }

    fn format(
        &self,
        shared: &mut Shared,
        config: &Config,
        adapt: fn(Format) -> Format,
    ) -> Result<Stage, String> {
        tracing::info!(slot = self.slot, "the drive is blank; formatting it");
        shared.rare.count(Rare::BlankDriveFormatted);
        let drive = DriveId(shared.nonce());
        config.claims.claim(&self.claimant, drive);
        let identity = Identity { cluster: config.cluster, drive, key: config.key.clone() };
        let format = Format::with_tuning(self.blocks, identity, (config.tuning)(self.blocks))
            .map_err(|error| error.to_string())?;
        Ok(Stage::Formatting(Box::new(adapt(format))))
    }

    pub fn poll_io(&mut self, now: Time) -> Option<Request> {
        if let Some(request) = self.ownership.as_mut().and_then(|it| it.poll_io(now)) {
            self.in_flight.push_back((request.tag, now));
            return Some(request);
        }
        let lacks_lease = self.lacks_lease(now);
        let request = match &mut self.stage {
            _ if lacks_lease => None,
            Stage::Recovering(recovery) => recovery.poll_io(),
            Stage::Formatting(format) => format.poll_io(),
            Stage::Open(open) => open.poll_io(now),
            Stage::Blank | Stage::Failed { .. } => None,
        };
        if Activity::is_logged() {
            let activity = self.activity();
            self.logged.log(&self.slot, activity);
        }
        let Some(request) = request else {
            let open = self.open()?;
            let read = open.pulse.poll_probe(now);
            return if lacks_lease {
                read
            } else {
                read.or_else(|| open.write_pulse.poll_probe(now))
            };
        };
        if let Stage::Open(open) = &mut self.stage {
            count(open.counters(), &request.operation);
        }
        // Nothing waits for a discard, so a slow one does not make the drive count as hung.
        if !matches!(request.operation, Operation::Discard { .. }) {
            self.in_flight.push_back((request.tag, now));
        }
        Some(request)
    }

    /// This thread did not run for `span`, so completions may be waiting unread.
    pub fn excuse(&mut self, span: Duration) {
        self.in_flight.iter_mut().for_each(|(_, sent)| *sent = *sent + span);
        if let Some(open) = self.open() {
            open.pulse.excuse(span);
            open.write_pulse.excuse(span);
        }
    }

    /// Runs timers, and says whether any of them is close.
    pub fn tick(&mut self, shared: &mut Shared) -> bool {
        let oldest = self.in_flight.front().map(|&(_, sent)| shared.now - sent);
        self.open().is_some_and(|open| open.tick(shared, oldest.unwrap_or_default()))
    }

    pub fn report(&mut self, shared: &mut Shared) -> DriveReport {
        let was_never_opened = self.was_never_opened();
        let (drive, state) = match &mut self.stage {
            Stage::Open(open) => return open.report(shared),
            Stage::Recovering(_) | Stage::Blank | Stage::Formatting(_) => {
                (None, DriveState::Starting)
            }
            Stage::Failed { reason, .. } if was_never_opened => {
                (None, DriveState::Unopened(reason.clone()))
            }
            Stage::Failed { id, reason } => (*id, DriveState::Failed(reason.clone())),
        };
        DriveReport {
            slot: self.slot.clone(),
            drive,
            state,
            capacity_blocks: 0,
            used_blocks: 0,
            full: false,
            headroom: Default::default(),
            hiding_trims: Default::default(),
            copies: Vec::new(),
            scrubbed_round: 0,
            map_versions: Default::default(),
            losses: Vec::new(),
            disagreements: Vec::new(),
            estranged: Vec::new(),
            counters: DriveCounters::default(),
        }
    }
}

fn recover(shared: &mut Shared, config: &Config, blocks: u64, sync_method: SyncMethod) -> Stage {
    // What a salvage loses, the other copies have: it leaves the drive marked as outdated.
    let options = OpenOptions {
        cluster: Some(config.cluster),
        salvage: true,
        entropy: shared.nonce(),
        sync_method,
    };
    Stage::Recovering((config.recover)(Recovery::new(blocks, options)))
}

fn count(counters: &mut DriveCounters, operation: &Operation) {
    *match operation {
        Operation::Read { .. } => &mut counters.reads,
        Operation::Write { .. } => &mut counters.writes,
        Operation::Barrier => &mut counters.barriers,
        Operation::Discard { .. } => return,
    } += 1;
}
