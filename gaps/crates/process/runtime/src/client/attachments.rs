//! Giving a guest a volume, ending that, and the same for all of one gateway's.
//!
//! Invariant: success means that the effect was seen, not only that it was asked for. No caller is given
//! another gateway's sockets, or a named attachment that it did not name.

use std::thread::sleep;
use std::time::{Duration, Instant};

use holdfast_manager::api::{
    Attach, AttachmentInfo, AttachmentState, Error, ErrorKind, GatewayInfo, VolumeInfo, VolumeState,
};
use holdfast_map::{AttachmentId, Refusal};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::IgnoredAny;

use super::{Call, Client, READY_TIMEOUT, RETRY_AFTER, volume_path};
use crate::api::bodies::{Detach, Invite};

/// A gateway reports at least each second, so this outlasts a count of clients that is stale, and the last
/// steps of a migration whose source has quit.
pub(super) const SETTLE: Duration = Duration::from_secs(2);
/// It outlasts a gateway's restart, and the life of a dead one's last report.
const SILENCE: Duration = Duration::from_secs(4);

/// What a caller says of the guest that is to use a volume. The fields are as in [`Attach`].
#[derive(Clone, Default)]
pub struct Guest {
    pub holder: Option<String>,
    pub from: Option<AttachmentId>,
}

/// A volume that guests on one gateway can connect to.
pub struct Opening {
    pub volume: VolumeInfo,
    pub attachment: AttachmentInfo,
}

impl Opening {
    /// Why a migration's destination would be refused there, if the record shows that already.
    pub fn bar_to_a_destination(&self) -> Option<Refusal> {
        bar_to_a_destination(&self.volume, &self.attachment.gateway)
    }
}

fn at<'a>(volume: &'a VolumeInfo, gateway: &str) -> Option<&'a AttachmentInfo> {
    volume.attachments.iter().find(|it| it.gateway == gateway)
}

pub(super) fn is_migrating(volume: &VolumeInfo) -> bool {
    volume.attachments.iter().any(|it| it.state == AttachmentState::Incoming)
}

fn bar_to_a_destination(volume: &VolumeInfo, gateway: &str) -> Option<Refusal> {
    let offer = at(volume, gateway).filter(|it| it.state == AttachmentState::Offered)?;
    if is_migrating(volume) {
        return Some(Refusal::MigrationIsOpen);
    }
    let deposed = volume.deposed.first().filter(|_| offer.from.is_none())?;
    deposed.id.parse().ok().map(Refusal::Deposed)
}

/// For a gateway that holds a volume, and does not answer.
pub(super) fn holder_is_silent(volume: &VolumeInfo) -> String {
    let (name, gateway) = (&volume.name, volume.gateway.as_deref().unwrap_or_default());
    format!(
        "{name} is attached to gateway {gateway}, which does not answer; start it. If its host is dead, free \
         all its volumes with `holdfast gateway evacuate {gateway}`, or take this one over with \
         `holdfast volume attach --force`"
    )
}

fn gateway_path(name: &str, rest: &str) -> String {
    format!("gateways/{}{rest}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}

impl Client {
    /// Attaches the volume, here unless `how` names a gateway, and waits until it takes guests.
    pub fn attach(&self, name: &str, how: Attach, timeout: Duration) -> Result<VolumeInfo, Error> {
        Ok(self.attach_guest(name, how, timeout)?.volume)
    }

    /// Likewise. The attachment need not be the holder, if `how` begins a migration.
    pub fn attach_guest(
        &self,
        name: &str,
        how: Attach,
        timeout: Duration,
    ) -> Result<Opening, Error> {
        let how = Attach { gateway: how.gateway.or(self.gateway.clone()), ..how };
        let may_migrate = (how.holder.is_some() || how.from.is_some()) && !how.force;
        let is_plain = |now: &VolumeInfo| {
            how.from.is_some()
                || now.gateway.is_none()
                || now.gateway == how.gateway
                || (now.deposed.is_empty() && !is_migrating(now))
        };
        let before =
            may_migrate.then(|| self.watch(self.show(name)?, SETTLE, is_plain)).transpose()?;
        let asked = match self.ask_attach(name, &how) {
            // Settling the last migration is a change too. A new look shows whether the guest is where it was said to be.
            Err(error) if error.kind == ErrorKind::Outdated && how.from.is_some() => {
                let (looking, now) = (self.as_of_now()?, self.show(name)?);
                if now.attachments.first().map(|it| &it.id) != how.from.as_ref()
                    || is_migrating(&now)
                {
                    return Err(error);
                }
                looking.ask_attach(name, &how)?
            }
            asked => asked?,
        };
        let gateway = how.gateway.or(asked.gateway.clone()).unwrap_or_default();
        // A named successor would stay for ever, and keep the holder from admitting its own guest.
        let is_new = |it: &&AttachmentInfo| {
            let known = before.iter().flat_map(|it| &it.attachments).any(|old| old.id == it.id);
            it.holder.is_some() && it.state == AttachmentState::Incoming && !known
        };
        let made = at(&asked, &gateway).filter(is_new).and_then(|it| it.id.parse().ok());
        self.await_guests(asked, &gateway, timeout).inspect_err(|_| {
            // No guest has been given its id. If the managers are away too, `status` names it.
            made.into_iter().for_each(|id| drop(self.release(id, false, Duration::ZERO)));
        })
    }

    /// Attaches a volume that is attached nowhere. Also gives a client for undoing that, whose detach is refused
    /// if anyone else has asked for the volume, before or since.
    pub fn borrow(&self, name: &str, timeout: Duration) -> Result<(Opening, Self), Error> {
        let asked =
            self.ask_attach(name, &Attach { gateway: self.gateway.clone(), ..Attach::default() })?;
        // Managers of release 2 do not say when.
        let seen = Some(asked.attached_at_revision.map_or_else(|| self.revision(), Ok)?);
        let here = asked.gateway.clone().unwrap_or_default();
        Ok((self.await_guests(asked, &here, timeout)?, Self { seen, ..self.clone() }))
    }

    /// Returns once etcd has the attachment, without waiting for the gateway.
    pub fn ask_attach(&self, name: &str, how: &Attach) -> Result<VolumeInfo, Error> {
        let call = Call::post(volume_path(name, "/attach"), how);
        if how.force { self.change(&call) } else { self.add(&call) }
    }

    /// As [`Self::open`], for a guest of which nothing is said.
    pub fn uri(&self, name: &str, timeout: Duration) -> Result<String, Error> {
        Ok(self.open(name, &Guest::default(), timeout)?.attachment.uri)
    }

    /// Returns once the guest can connect. A volume attached nowhere is first attached here, and one
    /// attached elsewhere is offered here too, so that its guest can migrate.
    pub fn open(&self, name: &str, guest: &Guest, timeout: Duration) -> Result<Opening, Error> {
        let (holder, from) = (guest.holder.clone(), guest.from.map(|it| it.to_string()));
        let volume = self.show(name)?;
        let here = self.gateway.clone().or(volume.gateway.clone()).unwrap_or_default();
        // The holder admits no new process during a migration.
        let must_wait = |now: &VolumeInfo| {
            from.is_none()
                && holder.is_none()
                && now.gateway.as_ref() == Some(&here)
                && is_migrating(now)
        };
        let is_settled = |now: &VolumeInfo| now.state != VolumeState::Detaching && !must_wait(now);
        let volume = self.watch(volume, timeout, is_settled)?;
        if must_wait(&volume) {
            return Err(
                ErrorKind::Conflict.because(format!("{name}: {}", Refusal::MigrationIsOpen))
            );
        }
        let own = at(&volume, &here).filter(|it| match &from {
            Some(from) => {
                [Some(&it.id), it.from.as_ref()].contains(&Some(from))
                    && (holder.is_none() || it.holder == holder)
            }
            None if it.state == AttachmentState::Incoming && it.from.is_some() => {
                holder.is_some() && it.holder == holder
            }
            None => it.holder == holder,
        });
        // A hypervisor cannot ask for anything. It uses what an administrator gave it.
        let holds = from.is_none() && volume.gateway.as_ref() == Some(&here);
        // A flattening ends the attachment that it made, unless the managers hear that it is wanted.
        if volume.attached_to_flatten && volume.clients == 0 && !self.may_attach() {
            return Err(ErrorKind::Conflict.because(format!(
                "{name} is attached only to be flattened, and will then be detached; have an administrator \
                 run `holdfast volume attach {name}`"
            )));
        }
        let will_stay = holds && !(volume.flattening && self.may_attach());
        if own.is_some() && volume.unfinished.is_none() && (will_stay || self.is_hypervisor()) {
            // This stops any earlier delete or detach that is still on its way. A guest can start without it.
            let again = Attach { gateway: Some(here.clone()), holder, ..Attach::default() };
            let ask = || self.change_once(&Call::post(volume_path(name, "/attach"), &again)).ok();
            self.await_guests(
                self.may_attach().then(ask).flatten().unwrap_or(volume),
                &here,
                timeout,
            )
        } else if holder.is_some() || from.is_some() || volume.gateway.is_none() {
            self.attach_guest(name, Attach { holder, from, ..Attach::default() }, timeout)
        } else {
            let invite = Invite { gateway: Some(here.clone()) };
            let offered = self.add(&Call::post(volume_path(name, "/invite"), &invite))?;
            self.await_guests(offered, &here, timeout)
        }
    }

    pub(super) fn await_guests(
        &self,
        volume: VolumeInfo,
        here: &str,
        timeout: Duration,
    ) -> Result<Opening, Error> {
        let holds = |now: &VolumeInfo| now.gateway.as_deref() == Some(here);
        let is_known =
            |now: &VolumeInfo| now.attachments.first().is_none_or(|it| it.current) || holds(now);
        let was_incoming =
            at(&volume, here).is_some_and(|it| it.state == AttachmentState::Incoming);
        let guest = at(&volume, here).map(|it| it.holder.clone());
        let was_reporting = volume.attachments.first().is_some_and(|it| it.ready);
        let patience = if was_reporting { SILENCE } else { SETTLE };
        let volume = self.watch(volume, patience.min(timeout), is_known)?;
        let name = &volume.name.clone();
        if !is_known(&volume) {
            return Err(ErrorKind::Conflict.because(holder_is_silent(&volume)));
        }
        let is_ready = |now: &VolumeInfo| match holds(now) {
            true => now.state != VolumeState::Unconfirmed,
            false => at(now, here).is_none_or(|it| it.ready),
        };
        let volume = self.watch(volume, timeout, is_ready)?;
        let volume = self.watch(volume, SETTLE, |now| bar_to_a_destination(now, here).is_none())?;
        let conflict = |why| Err(ErrorKind::Conflict.because(why));
        match (volume.state, at(&volume, here).cloned()) {
            (VolumeState::Detached | VolumeState::Detaching, _) => {
                conflict(format!("{name} is being detached; try again when that has finished"))
            }
            (VolumeState::Failed, _) => conflict(format!(
                "{name} has failed on gateway {}: {}",
                volume.gateway.unwrap_or_default(),
                volume.failure.unwrap_or_default()
            )),
            (_, None) if was_incoming => conflict(format!("{name}: {}", Refusal::CalledOff)),
            (_, None) => conflict(format!("{name} has left gateway {here} meanwhile; try again")),
            (_, Some(now)) if guest.is_some_and(|it| it != now.holder) => {
                conflict(format!("{name} has been given to another guest meanwhile"))
            }
            (_, Some(attachment)) if is_ready(&volume) => {
                let uri = self.uri_from_here(attachment.uri);
                Ok(Opening { volume, attachment: AttachmentInfo { uri, ..attachment } })
            }
            _ if holds(&volume) => Err(ErrorKind::Unavailable.because(holder_is_silent(&volume))),
            _ => Err(ErrorKind::Unavailable.because(format!(
                "gateway {here} does not answer, so it cannot offer {name}; start it"
            ))),
        }
    }

    /// The volume, if a manager shows it within a few seconds.
    pub fn glance_at(&self, name: &str) -> Option<VolumeInfo> {
        let call = Call::get(volume_path(name, ""));
        self.send(self.choose().ok()?, &call, READY_TIMEOUT).ok()?.ok()
    }

    /// This machine's.
    pub fn gateway(&self) -> Option<&str> {
        self.gateway.as_deref()
    }

    pub fn dismiss(&self, name: &str) -> Result<VolumeInfo, Error> {
        self.change(&Call::delete(volume_path(name, "/invite")))
    }

    /// `None` if it has ended, and is not listed as deposed.
    pub fn show_attachment(&self, id: AttachmentId) -> Result<Option<AttachmentInfo>, Error> {
        match self.call(&Call::get(format!("attachments/{id}"))) {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            shown => shown.map(Some),
        }
    }

    /// Says that the attachment's guest has gone, and waits until its writes are saved. Gives the
    /// attachment as it was, or `None` if there was nothing to end.
    pub fn release(
        &self,
        id: AttachmentId,
        force: bool,
        timeout: Duration,
    ) -> Result<Option<AttachmentInfo>, Error> {
        let Some(before) = self.show_attachment(id)? else { return Ok(None) };
        let ask = |force| {
            self.call(&Call::post(format!("attachments/{id}/release"), &Detach { force }))
                .map(|IgnoredAny| ())
        };
        let holds = matches!(before.state, AttachmentState::Active | AttachmentState::Releasing);
        let held = (holds && !force).then(|| self.show(&before.volume)).transpose()?;
        ask(force)?;
        let has_ended = |now: &Option<AttachmentInfo>| {
            now.as_ref().is_none_or(|it| it.state == AttachmentState::Deposed)
        };
        let now =
            self.poll(self.show_attachment(id)?, timeout, |_| self.show_attachment(id), has_ended)?;
        let AttachmentInfo { volume, gateway, .. } = &before;
        if !has_ended(&now) {
            return Err(ErrorKind::Unavailable.because(format!(
                "gateway {gateway} has not saved the last writes of {volume} yet, and will let go when it has; \
                 see `holdfast status`, or release with --force, which loses writes that were not flushed"
            )));
        }
        if holds && force {
            self.await_fences(|| Ok(self.show(volume)?.fencing))?;
        }
        if let Some(held) = held {
            let now = self.about(&held).show(volume).map_err(|why| {
                why.kind.because(format!(
                    "{id} has ended, but whether its last writes were saved is unknown: {why}"
                ))
            })?;
            if !now.was_saved(before.generation.unwrap_or(held.generation)) {
                return Err(super::workflows::not_let_go(gateway, volume));
            }
        }
        // Its gateway would soon say the same, unless the guest has not gone after all.
        self.poll(now, SETTLE, |_| self.show_attachment(id), Option::is_none)?;
        Ok(Some(before))
    }

    pub fn list_gateways(&self) -> Result<Vec<GatewayInfo>, Error> {
        self.call(&Call::get("gateways"))
    }

    /// Takes every volume and export from the gateway by force. Gives the gateway as it was.
    pub fn evacuate(&self, name: &str, force: bool) -> Result<GatewayInfo, Error> {
        let looking = self.as_of_now()?;
        let before = self.list_gateways()?.into_iter().find(|it| it.name == name);
        let call = Call::post(gateway_path(name, "/evacuate"), &Detach { force });
        let after = once_silent(|| looking.change(&call))?;
        self.await_fences(|| {
            Ok(self.list_gateways()?.iter().any(|it| it.name == name && it.fencing > 0))
        })?;
        Ok(before.unwrap_or(after))
    }

    pub fn remove_gateway(&self, name: &str) -> Result<(), Error> {
        once_silent(|| self.change(&Call::delete(gateway_path(name, "")))).map(|IgnoredAny| ())
    }
}

/// A gateway that has just died still seems to be running.
fn once_silent<T>(ask: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match ask() {
            Err(error) if error.kind == ErrorKind::Conflict && began.elapsed() < SILENCE => {
                sleep(5 * RETRY_AFTER);
            }
            outcome => return outcome,
        }
    }
}
