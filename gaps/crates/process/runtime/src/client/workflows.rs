//! The operations that ask a manager for something and then wait for the cluster to do it.
//!
//! Invariant: success means that the effect was seen, not only that it was asked for.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use holdfast_block::VolumeId;
use holdfast_manager::api::{
    AttachmentState, DriveCondition, Error, ErrorKind, NewJob, Status, Use, VolumeInfo, VolumeState,
};
use holdfast_map::Refusal;

use super::attachments::{SETTLE, holder_is_silent, is_migrating};
use super::{Call, Client};

/// It outlasts a failover, and an election in etcd.
const FENCE_PATIENCE: Duration = Duration::from_secs(15);
const FIRST_POLL: Duration = Duration::from_millis(5);
const SLOWEST_POLL: Duration = Duration::from_millis(200);

/// What a deletion may destroy besides the volume's own data.
#[derive(Clone, Copy, Default)]
pub struct Deletion {
    pub with_snapshots: bool,
    /// For good, and not to the trash.
    pub purge: bool,
    /// Take it even from under a guest, or from a gateway that does not answer.
    pub force: bool,
}

pub(super) fn not_let_go(gateway: &str, name: &str) -> Error {
    ErrorKind::Conflict.because(format!(
        "gateway {gateway} no longer has {name}, but was not seen to let go of it. If it was taken \
         by force, writes that were not flushed may be lost; see `holdfast audit --changes`"
    ))
}

pub(super) fn not_let_go_yet(VolumeInfo { name, gateway, .. }: &VolumeInfo) -> Error {
    ErrorKind::Unavailable.because(format!(
        "gateway {} has not let go of {name} yet, and will when it can, unless a guest has it open; see `holdfast status`, \
         or detach with --force, which loses writes that were not flushed",
        gateway.as_deref().unwrap_or_default()
    ))
}

pub(super) fn in_use(volume: &VolumeInfo, verb: &str) -> Error {
    let remote = volume.attachments.iter().find(|it| it.has_remote_clients);
    if let Some(id) = remote.and_then(|it| it.id.parse().ok()) {
        let (name, why) = (&volume.name, Refusal::RemoteClient(id));
        return ErrorKind::Conflict.because(format!("{name} {verb} in use: {why}"));
    }
    ErrorKind::Conflict.because(format!(
        "{} {verb} in use on gateway {}; stop its guest first. An idle guest counts even if it has not \
         reconnected since the gateway restarted, and so does one that has unplugged the disk since: for \
         that, run `holdfast volume release {}`. With --force, any guest gets I/O errors from then on",
        volume.name,
        volume.gateway.as_deref().unwrap_or_default(),
        volume.attachments.first().map_or("ID", |it| &it.id)
    ))
}

impl Client {
    /// Grows the volume, and waits for its gateway if that is running.
    pub fn resize(&self, name: &str, bytes: u64, timeout: Duration) -> Result<VolumeInfo, Error> {
        let before = self.show(name)?;
        let was_unconfirmed = before.state == VolumeState::Unconfirmed;
        let asked = self.about(&before).ask_resize(name, bytes)?;
        self.watch(asked, timeout, |now| was_unconfirmed || now.state != VolumeState::Unconfirmed)
    }

    /// Waits until the gateway has made its writes durable and let go, which it refuses to do while a
    /// guest has the volume open. With `force` it is not asked.
    pub fn detach(&self, name: &str, force: bool, timeout: Duration) -> Result<VolumeInfo, Error> {
        let mut holder = None;
        if !force {
            holder = self.watch(self.show(name)?, SETTLE, |now| !is_migrating(now))?.gateway;
        }
        let asked = match self.ask_detach(name, force) {
            // The gateway's refusal can land before the manager has seen its own request.
            Err(error) if error.kind == ErrorKind::Outdated && !force => {
                let now = self.show(name)?;
                return Err(if now.clients > 0 { in_use(&now, "is") } else { error });
            }
            asked => asked?,
        };
        if force {
            self.await_fences(|| Ok(self.about(&asked).show(name)?.fencing))?;
        }
        let holder = asked.gateway.clone().or(holder).filter(|_| !force);
        let (generation, same) = (asked.generation, self.about(&asked));
        let over = |now: &VolumeInfo| now.gateway.is_none() || now.generation != generation;
        let is_pending =
            |now: &VolumeInfo| matches!(now.state, VolumeState::Detaching | VolumeState::Failed);
        let volume = same.watch(asked, timeout, |now| over(now) || !is_pending(now))?;
        if over(&volume) {
            let Some(holder) = holder.filter(|_| !volume.was_saved(generation)) else {
                return Ok(volume);
            };
            return Err(not_let_go(&holder, name));
        } else if !is_pending(&volume) {
            return Err(in_use(&volume, "is"));
        }
        Err(not_let_go_yet(&volume))
    }

    /// Force takes effect in the map while no group serves, but has not succeeded until the old host is shut out.
    pub(super) fn await_fences(
        &self,
        is_fencing: impl Fn() -> Result<bool, Error>,
    ) -> Result<(), Error> {
        match is_fencing().and_then(|it| self.poll(it, FENCE_PATIENCE, |_| is_fencing(), |it| !it)) {
            Ok(false) => Ok(()),
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            _ => Err(ErrorKind::Unavailable.because(
                "the managers have ended the attachment, but neither its gateway nor all its groups have confirmed \
                 that. If its guest still runs, it can write until they have, or until another host has the volume \
                 open. An attach or a delete can go ahead now; see `holdfast status`",
            )),
        }
    }

    /// A volume that is attached but not in use is detached first.
    pub fn delete(&self, name: &str, how: Deletion, timeout: Duration) -> Result<VolumeId, Error> {
        let (looking, volume) = (self.looking()?, self.show(name)?);
        let (id, Deletion { with_snapshots, purge, force }) = (volume.id, how);
        if volume.gateway.is_none() {
            return looking.ask_delete(name, id, how).map(|()| id);
        }
        // So that nobody is told to stop a guest for a delete that would be refused anyway.
        self.check_delete(name, with_snapshots)?;
        let job = |force| NewJob::Delete { id, with_snapshots, purge, force };
        match force {
            true => drop(looking.begin_job(&volume.name, &job(true))?),
            false => looking.run_job(volume, &job(false), timeout)?,
        }
        Ok(id)
    }

    /// Likewise. It is left detached, since its URI has the name in it.
    pub fn rename_idle(
        &self,
        name: &str,
        to: &str,
        timeout: Duration,
    ) -> Result<VolumeInfo, Error> {
        let (looking, volume) = (self.looking()?, self.show(name)?);
        if volume.gateway.is_some() {
            looking.run_job(
                volume.clone(),
                &NewJob::Rename { id: volume.id, to: to.into() },
                timeout,
            )?;
            return self.about(&volume).show(to);
        }
        looking.rename(&volume, to)
    }

    /// The volume, once its gateways have said how many clients it has. Until then it shows none.
    pub fn count_clients(&self, name: &str, timeout: Duration) -> Result<VolumeInfo, Error> {
        // A detach may yet be refused.
        let is_unknown = |now: &VolumeInfo| {
            matches!(now.state, VolumeState::Unconfirmed | VolumeState::Detaching)
        };
        let silent_successor = |now: &VolumeInfo| {
            now.attachments
                .iter()
                .find(|it| it.state == AttachmentState::Incoming && !it.ready)
                .cloned()
        };
        let is_counted = |now: &VolumeInfo| match Use::of(&now.attachments) {
            Use::InUse => true,
            Use::Idle => !is_unknown(now),
            Use::Unknown => false,
        };
        let volume = self.watch(self.show(name)?, timeout, is_counted)?;
        Err(ErrorKind::Unavailable.because(match silent_successor(&volume) {
            _ if is_counted(&volume) => return Ok(volume),
            Some(it) if !is_unknown(&volume) => format!(
                "{name} may be in use on gateway {}, which does not answer; start it, or run `holdfast volume \
                 release {}` if its guest has gone",
                it.gateway, it.id
            ),
            _ => format!("{name} may be in use: {}", holder_is_silent(&volume)),
        }))
    }

    /// A guest that has just gone may still be counted.
    pub(super) fn await_no_clients(&self, mut volume: VolumeInfo) -> Result<VolumeInfo, Error> {
        // The managers refuse to detach a named one, and say whose it is.
        if volume.attachments.first().is_some_and(|it| it.holder.is_none()) {
            let idle = |now: &VolumeInfo| Use::of(&now.attachments) == Use::Idle;
            volume = self.watch(volume, SETTLE, idle)?;
            if !idle(&volume) {
                return Err(in_use(&volume, if volume.clients > 0 { "is" } else { "may be" }));
            }
        }
        Ok(volume)
    }

    /// `observe` sees each status on the way.
    pub fn wait_healthy(
        &self,
        timeout: Duration,
        observe: impl FnMut(&Status),
    ) -> Result<Status, Error> {
        self.wait_until(timeout, observe, |status| status.healthy, "not healthy")
    }

    /// Waits until every manager and etcd member is ready, so that one of each may be stopped.
    pub fn wait_control_plane(
        &self,
        timeout: Duration,
        observe: impl FnMut(&Status),
    ) -> Result<Status, Error> {
        let complaint = "stop no other manager or etcd member: not every one is ready";
        // Managers take a moment to read a new cluster file, and until then speak of the old list.
        let listed = BTreeSet::from_iter(self.managers.iter().map(ToString::to_string));
        let known =
            |it: &Status| BTreeSet::from_iter(it.managers.iter().map(|it| it.address.clone()));
        let is_whole = |it: &Status| it.control_plane_whole && known(it) == listed;
        let status = self.watch_status(timeout, observe, is_whole)?;
        let why = match status.control_plane_whole {
            true if is_whole(&status) => return Ok(status),
            true => format!(
                "\n  They list other managers ({:?}) than this machine's cluster file.",
                known(&status)
            ),
            false => complaints(&status),
        };
        Err(ErrorKind::Unavailable.because(format!("{complaint} after {timeout:?}:{why}")))
    }

    /// Waits until each group either serves or is known to need an operator, or for `timeout`. Just
    /// after a restart some are still finding out, and managers hear of that at different times.
    pub fn wait_for_verdicts(&self, timeout: Duration) -> Result<Status, Error> {
        self.watch_status(timeout, |_| {}, |it| it.groups.not_serving == it.stalled_groups.len())
    }

    /// Waits until every drive that is running has finished the round, or for `timeout`.
    pub fn wait_scrubbed(
        &self,
        round: u64,
        timeout: Duration,
        observe: impl FnMut(&Status),
    ) -> Result<Status, Error> {
        self.watch_status(timeout, observe, |status| {
            let running = [DriveCondition::Up, DriveCondition::Starting];
            status.map_current && !status.unscrubbed(round).any(|d| running.contains(&d.condition))
        })
    }

    pub(super) fn watch(
        &self,
        volume: VolumeInfo,
        timeout: Duration,
        done: impl Fn(&VolumeInfo) -> bool,
    ) -> Result<VolumeInfo, Error> {
        self.poll(volume, timeout, |volume| self.show(&volume.name), done)
    }

    /// The thing once `done` holds of it, or as it is when time runs out.
    pub(super) fn poll<T>(
        &self,
        mut thing: T,
        timeout: Duration,
        look_again: impl Fn(&T) -> Result<T, Error>,
        done: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        let (began, mut pause) = (Instant::now(), FIRST_POLL);
        while !done(&thing) && began.elapsed() < timeout {
            sleep(pause);
            pause = (pause * 2).min(SLOWEST_POLL);
            if pause == SLOWEST_POLL {
                // The gateway may be out of this one manager's reach.
                self.forget_manager();
            }
            thing = look_again(&thing)?;
        }
        Ok(thing)
    }

    /// If the time runs out, the error begins with `complaint` and lists the cluster's problems.
    pub(super) fn wait_until(
        &self,
        timeout: Duration,
        observe: impl FnMut(&Status),
        done: impl Fn(&Status) -> bool,
        complaint: &str,
    ) -> Result<Status, Error> {
        let status = self.watch_status(timeout, observe, &done)?;
        if done(&status) {
            return Ok(status);
        }
        let why = format!("{complaint} after {timeout:?}:{}", complaints(&status));
        Err(ErrorKind::Unavailable.because(why))
    }

    pub(super) fn watch_status(
        &self,
        timeout: Duration,
        mut observe: impl FnMut(&Status),
        done: impl Fn(&Status) -> bool,
    ) -> Result<Status, Error> {
        let began = Instant::now();
        loop {
            let status = self.call_once(&Call::get("status?fresh=true")).inspect(&mut observe);
            let passing = |error: &Error| error.kind == ErrorKind::Unavailable;
            if status.as_ref().map_or_else(|e| !passing(e), &done) || began.elapsed() >= timeout {
                return status;
            }
            sleep(SLOWEST_POLL);
            self.forget_manager();
        }
    }
}

/// One indented line for each problem and note.
pub(super) fn complaints(status: &Status) -> String {
    let problems = status.problems.iter().map(|it| format!("\n  {it}"));
    problems.chain(status.notes.iter().map(|note| format!("\n  {note}"))).collect()
}
