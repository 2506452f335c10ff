//! Visitors and handovers. docs/design/migration.md explains them.
//!
//! Invariant: a move applies only to the state that its gateway saw, or one that times a visit to that visit, and a
//! visitor gets the volume only by taking it after the owner has yielded.

use holdfast_block::VolumeId;
use holdfast_map::{GatewayId, Handover, Move, Reason, Terms, Visitor, Visits};

use super::{Step, checks, layers, lookup};
use crate::api::{Error, ErrorKind, VisitorInfo};
use crate::fleet::View;
use crate::mirror::{Attachment, Edit, Mirror, VolumeRecord};

/// A guest that moves on at once leaves a visitor behind at each stop.
const MOST_VISITORS: usize = 4;

/// What a gateway reported: the move, and the serial that it was meant for.
pub type Proposal = (GatewayId, u64, Move);

/// For an attachment to `gateway` that begins in `generation` by an operator's word.
pub fn afresh(old: &Visits, gateway: GatewayId, generation: u64) -> Visits {
    let new = emptied(old, Terms { first: generation, current: generation, previous: None });
    let offered_since = old.visitor(gateway).map_or(new.date(), |it| it.offered_since);
    Visits { offered_since, ..new }
}

fn emptied(old: &Visits, terms: Terms) -> Visits {
    // A visitor's guests go on if the volume is forced onto it, but not one that has been overtaken.
    let Visits { serial, undated, newest_writer, .. } = *old;
    Visits { serial: serial + 1, undated, newest_writer, terms, ..Visits::default() }
}

/// A detach that is not forced must not take the volume from a migrating guest.
pub fn check_unvisited(view: View, volume: &VolumeRecord) -> Result<(), Error> {
    let name = &volume.spec.name;
    let is_busy = |it: &VisitorInfo| it.clients > 0 || it.awaits_handover;
    describe(view, volume).into_iter().find(is_busy).map_or(Ok(()), |visitor| {
        Err(ErrorKind::Conflict.because(format!(
            "{name} is in use on gateway {}, which is one end of a migration; stop the guest there, \
             or shut that gateway out with `holdfast volume dismiss {name}`",
            visitor.gateway
        )))
    })
}

/// Sends the visitors away, if there are any.
pub fn ended(old: &Visits) -> Visits {
    match old.visitors.is_empty() {
        true => old.clone(),
        false => Visits {
            has_remote_clients: old.has_remote_clients,
            offered_since: old.offered_since,
            ..emptied(old, old.terms)
        },
    }
}

/// `serial` remembers what this request found, since even an old visitor must be invited anew.
pub fn invite<'a>(
    map: &'a Mirror,
    name: &str,
    gateway: Option<&str>,
    serial: &mut Option<u64>,
) -> Result<Step<&'a VolumeRecord>, Error> {
    let volume = lookup::volume(map, name)?;
    let gateway = lookup::gateway(map, gateway)?.id();
    let Some(owner) = volume.attachment.filter(|it| !it.releasing) else {
        let why = format!("{name} is not attached anywhere, so there is nothing to migrate from");
        return Err(ErrorKind::Conflict.because(why + "; attach it instead"));
    };
    let first_serial = *serial.get_or_insert(volume.visits.serial);
    let is_done = match volume.visits.visitor(gateway) {
        Some(visitor) => visitor.is_invited && visitor.since > first_serial,
        None => {
            owner.gateway == gateway
                && (volume.visits.is_owner_invited || volume.visits.visitors.is_empty())
        }
    };
    if is_done {
        return Ok(Step::Done(volume));
    }
    let mut volume = volume.clone();
    volume.visits.serial += 1;
    let date = volume.visits.date();
    let Visits { serial, visitors, handover, is_owner_invited, .. } = &mut volume.visits;
    *is_owner_invited = owner.gateway == gateway;
    if *is_owner_invited {
        return Ok(Step::Edit(layers::save(map, volume)));
    } else if let Some(known) = visitors.iter_mut().find(|it| it.gateway == gateway) {
        let invited = newcomer(gateway, *serial, known.offered_since, true);
        *known = Visitor { is_present: known.is_present, ..invited };
        return Ok(Step::Edit(layers::save(map, volume)));
    }
    checks::check_room_at(map, gateway)?;
    if visitors.len() >= MOST_VISITORS {
        let is_spare = |it: &Visitor| !it.is_present && handover.is_none_or(|h| h.to != it.gateway);
        visitors.remove(visitors.iter().position(is_spare).ok_or_else(|| {
            ErrorKind::Conflict.because(format!(
                "{name} is open on {MOST_VISITORS} other hosts already; see `holdfast volume show`, \
                 and stop the guests that should not be there"
            ))
        })?);
    }
    visitors.push(newcomer(gateway, *serial, date, true));
    Ok(Step::Edit(layers::save(map, volume)))
}

/// At once, and not when the owner finds that they have stayed too long.
pub fn dismiss<'a>(map: &'a Mirror, name: &str) -> Result<Step<&'a VolumeRecord>, Error> {
    let volume = lookup::volume(map, name)?;
    if volume.visits.visitors.is_empty() {
        return Ok(Step::Done(volume));
    }
    let visits = ended(&volume.visits);
    Ok(Step::Edit(layers::save(map, VolumeRecord { visits, ..volume.clone() })))
}

fn newcomer(gateway: GatewayId, since: u64, offered_since: u64, is_invited: bool) -> Visitor {
    let (extensions, is_present, refused) = (0, false, None);
    Visitor { gateway, since, offered_since, is_invited, extensions, is_present, refused }
}

pub fn apply(map: &Mirror, id: VolumeId, proposal: Proposal) -> Option<Edit> {
    Some(layers::save(map, after(map.volumes.get(&id)?, proposal)?))
}

/// `None` if the move is out of date, or not this gateway's to make.
pub fn after(volume: &VolumeRecord, (by, serial, step): Proposal) -> Option<VolumeRecord> {
    let Attachment { gateway: owner, releasing } = volume.attachment?;
    let times_a_visit = matches!(step, Move::Dismiss { .. } | Move::Extend { .. });
    if serial != volume.visits.serial && !times_a_visit {
        return None;
    }
    let (mut volume, date) = (volume.clone(), volume.visits.date());
    let only_tidies_up = times_a_visit
        || matches!(step, Move::Absent | Move::Leave | Move::RemoteClients(_) | Move::Heard);
    volume.visits.undated += u64::from(only_tidies_up);
    let Visits {
        serial, visitors, is_vacant, handover, is_yielded, has_remote_clients, heard, ..
    } = &mut volume.visits;
    let was_yielded = std::mem::take(is_yielded);
    *serial += 1;
    let place = |gateway| visitors.iter().position(|it| it.gateway == gateway);
    match (step, handover.take()) {
        (Move::Present | Move::Absent, None) => {
            let place = place(by).filter(|&it| visitors[it].is_invited)?;
            visitors[place].is_present = step == Move::Present;
        }
        (Move::Leave, None) => drop(visitors.remove(place(by)?)),
        (Move::Dismiss { gateway, since }, pending) if by == owner && !was_yielded => {
            visitors.remove(place(gateway).filter(|&it| visitors[it].since == since)?);
            *handover = pending.filter(|it| it.to != gateway);
        }
        (Move::Extend { gateway, since, extensions }, None) if by == owner => {
            let is_due = |it: &Visitor| it.since == since && it.extensions < extensions;
            let place = place(gateway).filter(|&it| is_due(&visitors[it]))?;
            visitors[place].extensions = extensions;
        }
        (Move::Vacant, None) if by == owner => *is_vacant = true,
        (Move::RemoteClients(any), None) if by == owner => *has_remote_clients = any,
        (Move::NewWriter(joined), _) if by == owner && joined <= date => {
            volume.visits.newest_writer = volume.visits.newest_writer.max(joined);
        }
        (Move::Heard, None) if by == owner && *heard < date => *heard = date,
        (Move::Keep, None) if by == owner && releasing => {
            volume.attachment = Some(Attachment { gateway: owner, releasing: false });
        }
        (Move::Ask(asked), None) if by == asked.to && !releasing => {
            *is_vacant = false;
            *handover = Some(place(asked.to).map(|_| asked)?);
        }
        (Move::Withdraw, Some(pending)) if by == pending.to => {}
        (Move::Keep, Some(pending)) if by == owner => {
            let place = place(pending.to)?;
            visitors[place].refused = pending.asker.or(visitors[place].refused);
        }
        (Move::Yield, Some(pending)) if by == owner && !was_yielded => {
            (*handover, *is_yielded) = (Some(pending), true);
        }
        (Move::Take, Some(pending)) if by == pending.to && was_yielded => {
            hand_over(&mut volume, pending)?;
        }
        _ => return None,
    }
    Some(volume)
}

fn hand_over(volume: &mut VolumeRecord, Handover { to, reason, .. }: Handover) -> Option<()> {
    volume.generation += 1;
    let former = volume.attachment.replace(Attachment { gateway: to, releasing: false })?;
    let (since, is_invited) =
        (volume.visits.serial, std::mem::take(&mut volume.visits.is_owner_invited));
    let takers_since = volume.visits.visitor(to)?.offered_since;
    let offered_since = std::mem::replace(&mut volume.visits.offered_since, takers_since);
    let Visits { visitors, handover, is_yielded, terms, has_remote_clients, .. } =
        &mut volume.visits;
    (*handover, *is_yielded, *has_remote_clients) = (None, false, false);
    visitors.retain(|it| it.gateway != to);
    visitors.push(newcomer(former.gateway, since, offered_since, is_invited));
    let next = if reason == Reason::Return { terms.previous? } else { volume.generation };
    terms.previous = Some(std::mem::replace(&mut terms.current, next));
    Some(())
}

pub fn describe(view: View, volume: &VolumeRecord) -> Vec<VisitorInfo> {
    let (spec, visits) = (&volume.spec, &volume.visits);
    let describe = |visitor: &Visitor| {
        let gateway = view.map.gateways.get(&visitor.gateway)?;
        let report = view.lane(gateway.lane_of(spec.id)).and_then(|lane| lane.get(&spec.id));
        Some(VisitorInfo {
            gateway: gateway.info.name.clone(),
            uri: gateway.info.uri(&spec.name, volume.attachment_id()),
            invited: visitor.is_invited,
            ready: report.is_some_and(|report| report.visits_serial == visits.serial),
            clients: report.map_or(0, |report| report.clients),
            awaits_handover: visits.handover.is_some_and(|it| it.to == visitor.gateway),
            was_refused: visitor.refused.is_some(),
        })
    };
    visits.visitors.iter().filter_map(describe).collect()
}
