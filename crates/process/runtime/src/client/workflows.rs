//! The operations that ask a manager for something and then wait for the cluster to do it.
//!
//! Invariant: success means that the effect was seen, not only that it was asked for.

use std::thread::sleep;
use std::time::{Duration, Instant};

use holdfast_manager::api::{
    Attach, DriveCondition, Error, ErrorKind, Status, VolumeInfo, VolumeState,
};

use super::Client;

const FIRST_POLL: Duration = Duration::from_millis(5);
const SLOWEST_POLL: Duration = Duration::from_millis(200);
/// A gateway reports at least each second, so this outlasts a count of clients that is stale.
const CLIENTS_SETTLE: Duration = Duration::from_secs(2);

/// What a deletion may destroy besides the volume's own data.
#[derive(Clone, Copy, Default)]
pub struct Deletion {
    pub with_snapshots: bool,
    /// Take it even from under a guest, or from a gateway that does not answer.
    pub force: bool,
}

fn in_use(volume: &VolumeInfo, verb: &str) -> Error {
    ErrorKind::Conflict.because(format!(
        "{} {verb} in use on gateway {}; stop its guest first. An idle guest counts even if it has not \
         reconnected since the gateway restarted. With --force, any guest gets I/O errors from then on",
        volume.name,
        volume.gateway.as_deref().unwrap_or_default()
    ))
}

impl Client {
    /// Attaches the volume, here unless `how` names a gateway, and waits until it takes guests.
    pub fn attach(&self, name: &str, how: Attach, timeout: Duration) -> Result<VolumeInfo, Error> {
        let how = Attach { gateway: how.gateway.or(self.gateway.clone()), ..how };
        let asked = self.ask_attach(name, &how)?;
        self.await_guests(asked, timeout)
    }

    /// Where guests connect, once they can. A volume attached nowhere is first attached here, and
    /// one attached elsewhere is offered here too, so that its guest can migrate.
    pub fn uri(&self, name: &str, timeout: Duration) -> Result<String, Error> {
        let settled = |volume: &VolumeInfo| volume.state != VolumeState::Detaching;
        let volume = self.watch(self.show(name)?, timeout, settled)?;
        let volume = match (volume.state, &self.gateway) {
            (VolumeState::Detached, _) => self.attach(name, Attach::default(), timeout)?,
            (_, Some(_)) if volume.gateway != self.gateway && settled(&volume) => volume,
            _ => self.await_guests(volume, timeout)?,
        };
        // Another gateway's sockets mean nothing here, and the volume may have moved meanwhile.
        match &self.gateway {
            Some(here) if volume.gateway != self.gateway => self.visit(volume, here, timeout),
            _ => Ok(volume.uri.unwrap_or_default()),
        }
    }

    fn visit(&self, volume: VolumeInfo, here: &str, timeout: Duration) -> Result<String, Error> {
        let name = &volume.name.clone();
        let uri = |volume: &VolumeInfo| match volume.visitors.iter().find(|it| it.gateway == here) {
            Some(visitor) => visitor.ready.then(|| visitor.uri.clone()),
            None => volume.uri.clone().filter(|_| volume.gateway.as_deref() == Some(here)),
        };
        // A hypervisor cannot invite itself. It uses the invitation that an administrator gave it.
        let is_invited = self.is_hypervisor()
            && volume.visitors.iter().any(|it| it.gateway == here && it.invited);
        let volume = if is_invited { volume } else { self.ask_invite(name, here)? };
        let volume = self.watch(volume, timeout, |now| uri(now).is_some())?;
        uri(&volume).ok_or_else(|| {
            ErrorKind::Unavailable.because(format!(
                "gateway {here} does not answer, so it cannot offer {name}; start it"
            ))
        })
    }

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
            let is_unvisited = |now: &VolumeInfo| now.visitors.iter().all(|it| it.clients == 0);
            holder = self.watch(self.show(name)?, CLIENTS_SETTLE, is_unvisited)?.gateway;
        }
        let asked = self.ask_detach(name, force)?;
        let holder = asked.gateway.clone().or(holder).filter(|_| !force);
        let (generation, same) = (asked.generation, self.about(&asked));
        let over = |now: &VolumeInfo| now.gateway.is_none() || now.generation != generation;
        let is_pending =
            |now: &VolumeInfo| matches!(now.state, VolumeState::Detaching | VolumeState::Failed);
        let volume = same.watch(asked, timeout, |now| over(now) || !is_pending(now))?;
        if over(&volume) {
            let Some(holder) = holder.filter(|_| volume.released != generation) else {
                return Ok(volume);
            };
            return Err(ErrorKind::Conflict.because(format!(
                "gateway {holder} no longer has {name}, but was not seen to let go of it. If it was taken \
                 by force, writes that were not flushed may be lost; see `holdfast audit --changes`"
            )));
        } else if !is_pending(&volume) {
            return Err(in_use(&volume, "is"));
        }
        Err(ErrorKind::Unavailable.because(format!(
            "gateway {} has not let go of {name} yet, and will when it can, unless a guest has it open; see `holdfast status`, \
             or detach with --force, which loses writes that were not flushed",
            volume.gateway.unwrap_or_default()
        )))
    }

    /// A volume that is attached but not in use is detached first.
    pub fn delete(&self, name: &str, how: Deletion, timeout: Duration) -> Result<(), Error> {
        let (looking, volume) = (self.as_of_now()?, self.show(name)?);
        let id = volume.id;
        if volume.snapshots > 0 {
            self.check_snapshots_may_go(name, how.with_snapshots)?;
        }
        looking.take_from_guests(volume, how.force, timeout)?;
        if how.with_snapshots {
            return self.ask_delete(name, id);
        }
        // That may have taken long. A manager refuses if a snapshot is taken after this second look.
        let detached = self.as_of_now()?;
        match self.show(name) {
            Ok(now) if now.id == id && now.snapshots > 0 => {
                self.check_snapshots_may_go(name, false)
            }
            Err(error) if error.kind != ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }?;
        detached.ask_delete(name, id)
    }

    /// The volume, once its gateways have said how many clients it has. Until then it shows none.
    pub fn count_clients(&self, name: &str, timeout: Duration) -> Result<VolumeInfo, Error> {
        let silent = |now: &VolumeInfo| {
            // A detach hides whether the gateway has reported, and may yet be refused.
            let is_unknown = matches!(now.state, VolumeState::Unconfirmed | VolumeState::Detaching);
            let owner = now.gateway.as_ref().filter(|_| is_unknown);
            let visitor = now.visitors.iter().find(|it| it.invited && !it.ready);
            owner.or(visitor.map(|it| &it.gateway)).filter(|_| now.clients == 0).cloned()
        };
        let volume = self.watch(self.show(name)?, timeout, |now| silent(now).is_none())?;
        let Some(gateway) = silent(&volume) else { return Ok(volume) };
        let way_out = match volume.gateway.as_ref() == Some(&gateway) {
            true => "take the volume over with `holdfast volume attach --force`",
            false => "shut it out with `holdfast volume dismiss`",
        };
        Err(ErrorKind::Unavailable.because(format!(
            "{name} may be in use on gateway {gateway}, which does not answer; start it, or {way_out}"
        )))
    }

    /// Detaches the volume if it is attached. Without `force`, only if it has no client.
    pub(super) fn take_from_guests(
        &self,
        mut volume: VolumeInfo,
        force: bool,
        timeout: Duration,
    ) -> Result<(), Error> {
        if volume.gateway.is_some() && !force {
            let idle = |now: &VolumeInfo| now.clients == 0 && now.state != VolumeState::Unconfirmed;
            volume = self.watch(volume, CLIENTS_SETTLE, idle)?;
            if !idle(&volume) {
                return Err(in_use(&volume, if volume.clients > 0 { "is" } else { "may be" }));
            }
        }
        if volume.gateway.is_some() {
            self.detach(&volume.name, force, timeout)?;
        }
        Ok(())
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
        self.wait_until(timeout, observe, |status| status.control_plane_whole, complaint)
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

    fn await_guests(&self, volume: VolumeInfo, timeout: Duration) -> Result<VolumeInfo, Error> {
        let volume = self.watch(volume, timeout, |now| now.state != VolumeState::Unconfirmed)?;
        let (name, gateway) = (&volume.name, volume.gateway.as_deref().unwrap_or_default());
        Err(match volume.state {
            VolumeState::Waiting | VolumeState::Serving => return Ok(volume),
            VolumeState::Unconfirmed => ErrorKind::Unavailable.because(format!(
                "{name} is attached to gateway {gateway}, which does not answer; start it, or take \
                 the volume over with `holdfast volume attach --force`"
            )),
            VolumeState::Failed => ErrorKind::Conflict.because(format!(
                "{name} has failed on gateway {gateway}: {}",
                volume.failure.as_deref().unwrap_or_default()
            )),
            VolumeState::Detached | VolumeState::Detaching => ErrorKind::Conflict
                .because(format!("{name} is being detached; try again when that has finished")),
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
            let status = self.status_once().inspect(&mut observe);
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
