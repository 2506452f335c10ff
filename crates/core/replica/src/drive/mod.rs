//! One drive's life in a server: arrive, recover, enrol, serve, and perhaps hang or fail.
//!
//! Invariant: a drive's copies speak only while it is enrolled and answering its requests.

mod activity;
mod alarm;
mod announcements;
mod arrival;
mod claims;
mod contest;
mod copies;
mod description;
mod embargo;
mod enrolment;
mod medium;
mod open;
mod pulse;
mod read_gate;
mod recover;
mod scrub;
mod stability;
mod write_pulse;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use holdfast_block::{DriveId, Time};
use holdfast_drive::{Completion, Operation, Request, SyncMethod};
use holdfast_map::ManagerId;
use holdfast_store::{Failure, OpenError, OpenOptions, Opener, Recovery, Store};
use holdfast_wire::control::{self, DriveCounters, DriveReport, DriveState, Holder, Medium};

pub use self::activity::Activity;
use self::alarm::{Alarm, MARK_TAG};
use self::arrival::{Arrival, Outcome};
use self::claims::Claimant;
pub use self::claims::Claims;
use self::enrolment::Aside;
pub use self::medium::forget_medium;
pub use self::open::OpenDrive;
pub use self::recover::{Recover, recover_in_place};
use crate::config::Config;
use crate::context::{Rare, Shared};
use crate::copy::metadata;

/// While another thread works on it.
const LOOK_AT_RECOVERY_EVERY: Duration = Duration::from_micros(500);
const OPEN_AGAIN_AFTER: Duration = Duration::from_secs(1);
const TAKEN_OVER: &str = "another machine has begun to use this same device, or it has been adopted \
                          there. Do not format it. List it on one server only, and restart that one";

const NAMESAKE_HAS_STARTED: &str = "another server of this name has started a copy of this drive \
    while no manager could hear this one, and has taken its place";
const COPY_HAS_STARTED: &str = "a copy of this drive was started while no manager could hear this \
    server, and has taken its place. This one may have newer data, so take it out and keep it";
const ORIGINAL_IS_BACK: &str =
    "it was copied from a drive that has now started elsewhere. Take it out";

/// What a server has opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Device {
    pub blocks: u64,
    pub sync_method: SyncMethod,
    pub medium: Medium,
    /// As in [`control::Starter`].
    pub footing: Medium,
}

pub struct Drive {
    slot: String,
    device: Device,
    claimant: Arc<Claimant>,
    stage: Stage,
    /// From when the drive is admitted until it fails.
    alarm: Option<Alarm>,
    /// Requests that the drive has not finished, oldest first.
    in_flight: VecDeque<(u64, Time)>,
    logged: Activity,
    /// It has nothing to do before this. Every way to change an open drive ends that.
    idle_until: Option<Time>,
    /// Read errors have ended the last try to open it. The next begins then.
    open_again_at: Option<Time>,
}

enum Stage {
    /// It cannot be opened, or has been declined. Nothing is in flight, and it may be tried again.
    Unopened(String),
    Arriving(Box<Arrival>),
    Recovering(Option<control::Arrival>, Box<dyn Recover>),
    Open(Box<OpenDrive>),
    Failed {
        id: Option<DriveId>,
        reason: String,
    },
    /// Nothing is wrong with the drive, but its server must be set up differently and restarted.
    Refused {
        reason: String,
        /// It is in use on another machine that has this server's name.
        is_name_taken: bool,
    },
}

impl Drive {
    pub fn new(config: &Config, slot: String, device: Device) -> Self {
        let stage = Stage::Arriving(Box::new(Arrival::new(config, device.blocks)));
        Self { device, stage, ..Self::unopened(slot, String::new()) }
    }

    pub fn unopened(slot: String, reason: String) -> Self {
        Self {
            claimant: Claimant::new(&slot),
            slot,
            device: Device::default(),
            stage: Stage::Unopened(reason),
            alarm: None,
            in_flight: VecDeque::new(),
            logged: Activity::default(),
            idle_until: None,
            open_again_at: None,
        }
    }

    /// Leaves an unopened bay that has no slot.
    pub fn vacate(&mut self, shared: &mut Shared) {
        if let Some(open) = self.open() {
            open.withdraw(shared);
        }
        *self = Self::unopened(String::new(), String::new());
    }

    pub fn is_vacant(&self) -> bool {
        self.slot.is_empty()
    }

    pub fn is_unopened(&self) -> bool {
        matches!(self.stage, Stage::Unopened(_))
    }

    pub fn shows_name_taken(&self) -> bool {
        matches!(self.stage, Stage::Refused { is_name_taken: true, .. })
    }

    pub fn open(&mut self) -> Option<&mut OpenDrive> {
        self.idle_until = None;
        match &mut self.stage {
            Stage::Open(open) => Some(open),
            _ => None,
        }
    }

    pub fn as_open(&self) -> Option<&OpenDrive> {
        match &self.stage {
            Stage::Open(open) => Some(open),
            _ => None,
        }
    }

    pub fn store(&self) -> Option<&Store> {
        self.as_open().map(OpenDrive::store)
    }

    /// Only the arrival of its twin can change it from outside.
    pub fn is_idle(&self, now: Time) -> bool {
        self.idle_until.is_some_and(|until| now < until) && self.claimant.refusal().is_none()
    }

    /// It has done all that it can, so its neighbours' turns may pass it over.
    pub fn fall_idle(&mut self, now: Time) {
        if self.as_open().is_some() {
            self.idle_until = self.wake_at(now);
        }
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        if self.is_idle(now) {
            return self.idle_until;
        }
        let for_stage = match &self.stage {
            Stage::Arriving(it) => it.wake_at(),
            Stage::Recovering(_, it) => it.is_computing().then(|| now + LOOK_AT_RECOVERY_EVERY),
            Stage::Open(it) => {
                let probes = [it.write_pulse.wake_at(now), it.pulse.wake_at(now)];
                let gates = it.gate_opens_at(now);
                it.store().wake_at().into_iter().chain(gates).chain(probes).min()
            }
            Stage::Unopened(_) | Stage::Failed { .. } | Stage::Refused { .. } => None,
        };
        let again = self.open_again_at.filter(|&at| now < at);
        for_stage.into_iter().chain(again).chain(self.alarm.as_ref().and_then(Alarm::wake_at)).min()
    }

    pub fn activity(&self) -> Activity {
        match &self.stage {
            Stage::Recovering(_, it) => {
                Activity { replaying: it.is_replaying(), ..Activity::default() }
            }
            Stage::Open(open) => open.activity(),
            _ => Activity::default(),
        }
    }

    pub fn handle_completion(&mut self, now: Time, completion: Completion) {
        self.idle_until = None;
        if let Some(at) = self.in_flight.iter().position(|&(tag, _)| tag == completion.tag) {
            self.in_flight.remove(at);
        }
        match (&mut self.stage, &mut self.alarm) {
            (_, Some(alarm)) if completion.tag == MARK_TAG => {
                alarm.handle_completion(now, &completion);
            }
            (Stage::Arriving(arrival), _) => arrival.handle_completion(now, completion),
            (Stage::Recovering(_, recovery), _) => recovery.handle_completion(completion),
            (Stage::Open(open), _) => open.handle_completion(now, completion),
            (Stage::Unopened(_) | Stage::Failed { .. } | Stage::Refused { .. }, _) => {}
        }
    }

    pub fn handle_holder(
        &mut self,
        shared: &mut Shared,
        (from, drive): (ManagerId, DriveId),
        holder: Option<&Holder>,
    ) {
        if let Stage::Arriving(arrival) = &mut self.stage
            && arrival.report().is_some_and(|it| it.drive == drive)
        {
            arrival.handle_holder(shared.now, from, holder);
        } else if let Some(open) = self.open().filter(|open| open.id() == drive) {
            open.enrolment.handle_holder(shared, from, holder);
        }
    }

    pub fn handle_not_enrolled(&mut self, shared: &mut Shared, nonce: u64, why: &str) {
        if self.open().is_some_and(|open| open.is_waiting_on(nonce)) {
            tracing::error!(slot = self.slot, "{why}");
            let stage = Stage::Refused { reason: why.into(), is_name_taken: false };
            (self.stage, self.alarm, shared.post.has_news) = (stage, None, true);
        }
    }

    /// Says whether anything happened, in which case more may follow from it.
    pub fn advance(&mut self, shared: &mut Shared, config: &Config) -> bool {
        let is_taken_over = self.alarm.as_ref().is_some_and(|alarm| alarm.is_raised);
        let refusal = self.claimant.refusal().map(String::as_str);
        let next = match (&mut self.stage, refusal.or(is_taken_over.then_some(TAKEN_OVER))) {
            (Stage::Unopened(_) | Stage::Failed { .. } | Stage::Refused { .. }, _) => return false,
            (stage, Some(reason)) => {
                if let Stage::Open(open) = stage {
                    open.withdraw(shared);
                }
                Err(reason.to_owned())
            }
            (Stage::Arriving(arrival), None) => {
                let reported = arrival.report();
                let claim = |drive| config.claims.claim(&self.claimant, drive);
                match arrival.advance(shared, config, &self.slot, claim) {
                    None => return self.claimant.refusal().is_some(),
                    Some(Outcome::Admitted(alarm)) => {
                        self.alarm = Some(alarm);
                        let reported = reported.map(|it| control::Arrival { is_admitted: true, ..it });
                        Ok(Stage::Recovering(reported, self.recover(shared, config)))
                    }
                    Some(Outcome::Declined(reason)) => Ok(Stage::Unopened(reason)),
                    Some(Outcome::NameTaken(reason)) => Ok(Stage::Refused { reason, is_name_taken: true }),
                    Some(Outcome::Failed(reason)) => Err(reason),
                    Some(Outcome::Erratic) => {
                        self.open_later(shared.now);
                        Ok(Stage::Arriving(Box::new(Arrival::new(config, self.device.blocks))))
                    }
                }
            }
            (&mut Stage::Recovering(reported, ref mut recovery), None) => match recovery.poll_done() {
                None => return false,
                Some(Ok(store)) => metadata::check_format(&store).map(|()| {
                    tracing::info!(slot = self.slot, drive = %store.identity().drive, "drive recovered");
                    let open = OpenDrive::new(shared, config, &self.slot, store, self.device);
                    if open.is_duplicate() {
                        let advice = arrival::advice_on_duplicate(config, &self.slot);
                        tracing::warn!(slot = self.slot, "unless the drive can catch up from others: {advice}");
                    }
                    Stage::Open(Box::new(open))
                }),
                Some(Err(OpenError::Failed(Failure::ErraticReads))) => {
                    self.open_later(shared.now);
                    Ok(Stage::Recovering(reported, self.recover(shared, config)))
                }
                Some(Err(error)) => Err(error.to_string()),
            },
            (Stage::Open(open), None) => match (open.advance(shared, config), open.displaced_by) {
                (Ok(has_worked), None) => match open.aside() {
                    Some(Aside::OriginalIsBack { is_namesake }) => {
                        self.alarm = None;
                        Ok(Stage::Refused { reason: ORIGINAL_IS_BACK.into(), is_name_taken: is_namesake })
                    }
                    Some(Aside::CopyHasStarted { is_namesake }) => {
                        self.alarm = None;
                        let reason = if is_namesake { NAMESAKE_HAS_STARTED } else { COPY_HAS_STARTED };
                        Ok(Stage::Refused { reason: reason.into(), is_name_taken: is_namesake })
                    }
                    _ => return has_worked,
                },
                (Ok(_), Some(address)) => Err(format!(
                    "a copy of this drive was started at {address} while no manager could hear this \
                     server, and has taken its place. This one may have newer data, so take it out \
                     and keep it"
                )),
                (Err(failure), _) => Err(failure.to_string()),
            },
        };
        self.stage = next.unwrap_or_else(|reason| self.fail(shared, reason));
        if let Stage::Unopened(why)
        | Stage::Failed { reason: why, .. }
        | Stage::Refused { reason: why, .. } = &self.stage
        {
            tracing::error!(slot = self.slot, "{why}");
        }
        shared.post.has_news = true;
        true
    }

    fn open_later(&mut self, now: Time) {
        if self.open_again_at.replace(now + OPEN_AGAIN_AFTER).is_none() {
            tracing::error!(slot = self.slot, "{}", Failure::ErraticReads);
        }
    }

    fn recover(&self, shared: &mut Shared, config: &Config) -> Box<dyn Recover> {
        // What a salvage loses, the other copies have: it leaves the drive marked as outdated.
        let options = OpenOptions {
            cluster: Some(config.cluster),
            opener: Opener::Server(config.owner()),
            salvage: true,
            entropy: shared.nonce(),
            sync_method: self.device.sync_method,
            tears_cleanly: None,
        };
        (config.recover)(Recovery::new(self.device.blocks, options))
    }

    fn fail(&mut self, shared: &mut Shared, reason: String) -> Stage {
        shared.rare.count(Rare::DriveFailed);
        self.alarm = None;
        let id = self.open().filter(|open| open.displaced_by.is_none()).map(|open| open.id());
        Stage::Failed { id, reason }
    }

    pub fn poll_io(&mut self, now: Time) -> Option<Request> {
        // A bad sector there must not make the drive count as hung, so it is not listed as in flight.
        if let Some(request) = self.alarm.as_mut().and_then(|it| it.poll_io(now)) {
            return Some(request);
        }
        let request = match &mut self.stage {
            _ if self.open_again_at.is_some_and(|at| now < at) => None,
            Stage::Arriving(arrival) => arrival.poll_io(now),
            Stage::Recovering(_, recovery) => recovery.poll_io(),
            Stage::Open(open) => open.poll_io(now),
            Stage::Unopened(_) | Stage::Failed { .. } | Stage::Refused { .. } => None,
        };
        if Activity::is_logged() {
            let activity = self.activity();
            self.logged.log(&self.slot, activity);
        }
        let Some(request) = request else {
            let open = self.open()?;
            return open.pulse.poll_probe(now).or_else(|| open.write_pulse.poll_probe(now));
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
        let erratic = self.store().and_then(Store::erratic_since);
        let oldest = self.in_flight.front().map(|&(_, sent)| sent).into_iter().chain(erratic).min();
        let oldest = oldest.map(|since| shared.now - since);
        self.open().is_some_and(|open| open.tick(shared, oldest.unwrap_or_default()))
    }

    pub fn report(&mut self, shared: &mut Shared, config: &Config) -> DriveReport {
        let starting = match self.open_again_at {
            Some(_) => DriveState::Failed(Failure::ErraticReads.to_string()),
            None => DriveState::Starting,
        };
        let (drive, arrival, state) = match &mut self.stage {
            // As not admitted, so that the original is not refused as a second user of its id.
            Stage::Open(open) if open.aside().is_some() => {
                let advice = match open.is_duplicate() {
                    true => arrival::advice_on_duplicate(config, &self.slot),
                    false => arrival::advice_on_displaced(config, &self.slot),
                };
                let arrival = control::Arrival { drive: open.id(), is_admitted: false };
                (None, Some(arrival), DriveState::Unopened(advice))
            }
            Stage::Open(open) => return open.report(shared),
            Stage::Arriving(arrival) => (None, arrival.report(), starting),
            Stage::Recovering(arrival, _) => (None, *arrival, starting),
            Stage::Unopened(reason) | Stage::Refused { reason, .. } => {
                (None, None, DriveState::Unopened(reason.clone()))
            }
            Stage::Failed { id, reason } => (*id, None, DriveState::Failed(reason.clone())),
        };
        DriveReport { drive, arrival, ..DriveReport::of_slot(self.slot.clone(), state) }
    }
}

/// What the store's proof takes its drive's cuts to be.
pub fn tears(store: &holdfast_store::Store) -> control::Tears {
    match store.proof() {
        holdfast_store::Proof::Seals => control::Tears::Dirtily,
        holdfast_store::Proof::Shadows { .. } => control::Tears::Cleanly,
        holdfast_store::Proof::SealsAfterGarbage => control::Tears::FoundDirty,
    }
}

fn count(counters: &mut DriveCounters, operation: &Operation) {
    *match operation {
        Operation::Read { .. } => &mut counters.reads,
        Operation::Write { .. } => &mut counters.writes,
        Operation::Barrier => &mut counters.barriers,
        Operation::Discard { .. } => return,
    } += 1;
}
