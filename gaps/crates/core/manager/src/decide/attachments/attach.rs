//! Making attachments: a volume's holder, and the other end of a migration.
//!
//! Invariant: no attachment is handed to a caller that has not given its guest's name, or its id.

use holdfast_map::{Attachment, AttachmentId, Leaving, Phase, Refusal, Role};

use super::{Outcome, change, parse_id, with};
use crate::api::{Attach, Error, ErrorKind};
use crate::decide::{Step, checks, layers, lookup, unfinished};
use crate::etcd::Revision;
use crate::mirror::{Aspect, Mirror, Topic, VolumeRecord, Work};

/// As for a host's name, which is what some platforms give.
const LONGEST_HOLDER: usize = 253;

/// `entropy` is fresh for each call. `first` remembers what the call found on its first look.
pub fn attach<'a>(
    map: &'a Mirror,
    name: &str,
    how: &Attach,
    (seen, entropy): (Option<Revision>, u64),
    first: &mut Option<u64>,
) -> Outcome<'a> {
    let volume = lookup::volume(map, name)?;
    let mut new = asked_for(map, volume, how, entropy)?;
    let attachments = &volume.attachments;
    if let Some(from) = new.from {
        let refused = || refusal(volume, Refusal::NotTheHolder(from));
        new.name = new.name.or(attachments.get(from).ok_or_else(refused)?.1.name.clone());
    }
    let cache = how.cache.unwrap_or(volume.spec.cache);
    let held = attachments.holder.as_ref();
    if how.force {
        // This very call, or an earlier try of it, may have promoted a named successor.
        let given_at = seen.unwrap_or(*first.get_or_insert(map.revision));
        let is_new = map.last_change(&Topic::Volume(volume.spec.id, Aspect::Attachment)) > given_at;
        let was_promoted = |it: &&Attachment| it.since > 0 && !attachments.is_handed_over;
        let own = held.filter(was_promoted).filter(|it| it.gateway == new.gateway);
        if let Some(guest) = own.and_then(|it| it.name.as_ref()).filter(|_| new.name.is_none()) {
            if !is_new {
                // It may be a person's repeat of that call, or be meant to end that guest.
                return Err(ErrorKind::Conflict.because(format!(
                    "force has already given {name} to {guest} on that gateway. To keep that guest, give \
                     `--holder {guest}`. To depose it, run `holdfast volume detach {name} --force` first"
                )));
            }
            new.name = Some(guest.clone());
        }
    }
    let is_same = |it: &Attachment| (it.gateway, &it.name) == (new.gateway, &new.name);
    let is_held = held.is_some_and(is_same) && attachments.leaving.is_none();
    let migrates =
        new.from.is_some() || held.is_some_and(|it| it.name.is_some() && it.name == new.name);
    if is_held || (migrates && !how.force) {
        if cache != volume.spec.cache {
            let why = format!("{name} is attached; detach it before changing its cache mode");
            return Err(ErrorKind::Conflict.because(why));
        }
        if let Some(alone) = attachments.dismissing().filter(|_| how.force) {
            return Ok(change(map, volume, Some(alone)));
        }
        return offer(map, volume, new, first);
    }
    if held.is_some() && !how.force {
        return Err(taken(map, volume));
    }
    checks::check_room_to_attach(map, volume, new.gateway)?;
    let attached =
        attachments.attaching(new.clone()).or_else(|| attachments.attaching_by_force(new));
    let mut attached = with(volume, attached.expect("force always succeeds"));
    attached.spec.cache = cache;
    Ok(Step::Edit(layers::save(map, attached)))
}

/// Offers the volume on another gateway, whose client may or may not be a migration's destination.
pub fn invite<'a>(
    map: &'a Mirror,
    name: &str,
    gateway: Option<&str>,
    entropy: u64,
    serial: &mut Option<u64>,
) -> Outcome<'a> {
    let volume = lookup::volume(map, name)?;
    let how = Attach { gateway: gateway.map(str::to_owned), ..Attach::default() };
    let new = asked_for(map, volume, &how, entropy)?;
    match &volume.attachments.holder {
        Some(held) if held.name.is_some() => Err(taken(map, volume)),
        Some(_) => offer(map, volume, new, serial),
        None => Err(ErrorKind::Conflict.because(format!(
            "{name} is not attached anywhere, so there is nothing to migrate from; attach it instead"
        ))),
    }
}

fn asked_for(
    map: &Mirror,
    volume: &VolumeRecord,
    how: &Attach,
    entropy: u64,
) -> Result<Attachment, Error> {
    let is_sound = |name: &str| {
        (1..=LONGEST_HOLDER).contains(&name.len())
            && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_.:/@".contains(&it))
    };
    if how.holder.as_deref().is_some_and(|it| !is_sound(it)) {
        return Err(ErrorKind::Invalid.because(format!(
            "that cannot name a holder; use 1 to {LONGEST_HOLDER} letters, digits and any of `-_.:/@`"
        )));
    }
    if how.force && how.from.is_some() {
        return Err(ErrorKind::Invalid.because(
            "--from begins a migration, and --force takes the volume without one; give only one of them",
        ));
    }
    let gateway = lookup::gateway(map, how.gateway.as_deref())?.id();
    let from = how.from.as_deref().map(parse_id).transpose()?;
    let blank = Attachment::new(AttachmentId::drawn(volume.spec.id, entropy), gateway);
    Ok(Attachment { name: how.holder.clone(), from, ..blank })
}

/// The volume has a holder. Gives `new`'s gateway a live attachment like it, with its time begun afresh.
fn offer<'a>(
    map: &Mirror,
    volume: &'a VolumeRecord,
    new: Attachment,
    serial: &mut Option<u64>,
) -> Outcome<'a> {
    let before = &volume.attachments;
    let first_serial = *serial.get_or_insert(before.serial);
    if before.leaving.is_some() {
        return Err(refusal(volume, Refusal::Leaving));
    } else if map.errand_of(volume) == Some(&Work::Detach) {
        // It was attached only to be flattened, and now it is wanted for longer.
        return Ok(Step::Edit(layers::save(map, VolumeRecord { errand: None, ..volume.clone() })));
    }
    if let Some((_, known)) = before.at(new.gateway).filter(|it| it.0 != Role::Holder) {
        // Any client of one that has `from` passes for the guest, so it is only for a caller that says so.
        let is_like = known.name == new.name
            && (known.from == new.from || (new.from.is_none() && new.name.is_some()));
        // `from` ends a successor on any gateway, unless that is the named one which is asked for.
        let is_reusable = before.successor.is_none() || new.from.is_none() || new.name.is_some();
        if is_like && known.since > first_serial {
            return Ok(Step::Done(volume));
        } else if is_like && is_reusable {
            return Ok(change(map, volume, before.renewing(known.id)));
        }
    }
    let settled = new.from.and_then(|from| before.settling(from));
    if let Some(from) = new.from.filter(|&it| Some(it) != before.holder_id()) {
        return match before.get(from) {
            _ if settled.is_some() => Ok(change(map, volume, settled)),
            Some((Role::Successor(Phase::Asked | Phase::Yielded), _)) => {
                Err(ErrorKind::Unavailable.because(format!(
                    "{} has yet to follow its guest to attachment {from}; see `holdfast status`, and try again",
                    volume.spec.name
                )))
            }
            _ => Err(refusal(volume, Refusal::NotTheHolder(from))),
        };
    }
    let now = settled.as_ref().unwrap_or(before);
    match now.at(new.gateway) {
        // A migration within one host needs no second attachment.
        Some((Role::Holder, held)) if held.name == new.name => {
            return Ok(change(map, volume, settled));
        }
        Some((Role::Holder, _)) => return Err(taken(map, volume)),
        Some((Role::Successor(_), _)) => return Err(refusal(volume, Refusal::MigrationIsOpen)),
        Some((Role::Offer, _)) => {}
        None => checks::check_room_to_attach(map, volume, new.gateway)?,
    }
    if new.name.is_some() && settled.is_none() {
        map.attachments_of(volume).may_open(&new, true).map_err(|why| refusal(volume, why))?;
    }
    Ok(change(map, volume, now.offering(new)))
}

pub(super) fn refusal(volume: &VolumeRecord, why: Refusal) -> Error {
    ErrorKind::Conflict.because(format!("{}: {why}", volume.spec.name))
}

/// For a caller that wants a volume which another has.
pub(super) fn taken(map: &Mirror, volume: &VolumeRecord) -> Error {
    if let Err(why) = unfinished::check_whole(volume) {
        return why;
    }
    let (name, gateway) = (&volume.spec.name, lookup::gateway_name(map, volume));
    let by_force = "with --force, which loses writes that were not flushed";
    ErrorKind::Conflict.because(match (volume.attachments.leaving, &volume.attachments.holder) {
        (Some(Leaving::Detach | Leaving::Release), _) => format!(
            "{name} is still being detached from gateway {gateway}; wait for that, or take it over {by_force}"
        ),
        (None, Some(Attachment { id, name: Some(holder), .. })) => format!(
            "{name} is in use by {holder} on gateway {gateway}. For that guest, give `--holder {holder}`. If it \
             has gone, run `holdfast volume release {id}`. Or attach or detach the volume {by_force}"
        ),
        (None, _) => format!(
            "{name} is attached to gateway {gateway}; detach it there first, or take it over {by_force}"
        ),
    })
}
