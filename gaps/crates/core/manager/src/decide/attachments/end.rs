//! Ending attachments, by their gateways' word or by force.
//!
//! Invariant: a detach that is not forced never ends a named attachment or a migration. Of any other
//! attachment only its gateway knows whether it is in use, so this only asks.

use holdfast_map::{AttachmentId, Role};

use super::attach::taken;
use super::{Outcome, change, with, without_orphans};
use crate::api::{Error, ErrorKind};
use crate::decide::{Step, checks, layers, lookup};
use crate::fleet::View;
use crate::mirror::{Mirror, Saving, VolumeRecord};

/// `began` remembers the holder that this request found, so that it spares one that an operator makes later.
pub fn detach<'a>(
    map: &'a Mirror,
    name: &str,
    force: bool,
    began: &mut Option<u64>,
) -> Outcome<'a> {
    let volume = lookup::volume(map, name)?;
    let attachments = &volume.attachments;
    let holder = attachments.holder_id().map(|it| it.number);
    let first = *began.get_or_insert(holder.unwrap_or(0));
    if holder.is_some_and(|it| it != first) && !attachments.is_handed_over {
        return Ok(Step::Done(volume));
    }
    if force {
        return Ok(detach_by_force(map, volume));
    }
    let is_named = attachments.holder.as_ref().is_some_and(|it| it.name.is_some());
    if let Some(successor) = &attachments.successor {
        let (id, gateway) = (successor.attachment.id, successor.attachment.gateway);
        return Err(ErrorKind::Conflict.because(format!(
            "{name} is in use on gateway {}, which is one end of a migration; stop the guest there, or run \
             `holdfast volume release {id}` if it has gone",
            map.gateways.get(&gateway).map_or("?", |it| &it.info.name)
        )));
    } else if is_named && attachments.leaving.is_none() {
        return Err(taken(map, volume));
    }
    Ok(change(map, volume, attachments.detaching()))
}

/// It must not wait for the groups, since it comes before the delete that makes them room. Nor may it
/// cancel a change that does wait for them: if etcd is a copy from the middle of that change, a guest
/// may depend on it already. So the volume is detached both as it is and as it will be.
fn detach_by_force<'a>(map: &Mirror, volume: &'a VolumeRecord) -> Step<&'a VolumeRecord> {
    let coming = map.volume_to_be(volume.spec.id);
    let is_held = |it: &VolumeRecord| it.attachments.holder.is_some();
    if !is_held(volume) && !coming.as_ref().is_some_and(is_held) {
        return Step::Done(volume);
    }
    let amended = coming.map(|it| map.amend_intent(layers::with_tasks(Some(&it), detached(&it))));
    let edit = layers::save(map, detached(volume)).saved(Saving::Afterwards);
    Step::Edit(edit.and(amended.unwrap_or_default()))
}

/// As by force.
pub fn detached(volume: &VolumeRecord) -> VolumeRecord {
    volume.attachments.detaching_by_force().map_or_else(|| volume.clone(), |it| with(volume, it))
}

/// At once, and not when the holder finds that they have stayed too long.
pub fn dismiss<'a>(map: &'a Mirror, name: &str) -> Outcome<'a> {
    let volume = lookup::volume(map, name)?;
    Ok(change(map, volume, volume.attachments.dismissing()))
}

/// The operator's word also strikes the attachment from the deposed, unless its gateway knows better. A holder
/// ends only when its gateway has saved its writes. `force` asks the gateway neither.
pub fn release(view: View, id: AttachmentId, force: bool) -> Result<Step<()>, Error> {
    let map = view.map;
    if !force && view.is_still_run(id) {
        return Ok(Step::Done(()));
    }
    let Some(volume) = map.record_with(id) else {
        return match without_orphans(map, |it| it.id == id) {
            Some(edit) => Ok(Step::Edit(edit)),
            None => checks::deleted_already("a volume", id.volume <= map.last_volume),
        };
    };
    let after = match volume.attachments.get(id) {
        Some((Role::Holder, held)) if force => volume.attachments.ending_by_force(held.gateway),
        _ => volume.attachments.releasing(id),
    };
    Ok(change(map, volume, after).map(drop))
}
