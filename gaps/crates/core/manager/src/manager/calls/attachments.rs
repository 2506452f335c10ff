//! Calls about attachments and gateways. Invariant: each is only passed to its decision.

use super::{Call, done};
use crate::api::{Error, Request, Response};
use crate::decide::attachments::gateways;
use crate::decide::{Step, attachments, volumes};
use crate::fleet::View;
use crate::mirror::{Aspect, Topic};

pub fn decide(view: View, call: &mut Call, drawn: u64) -> Result<Step<Response>, Error> {
    let (map, shown) = (view.map, |volume| super::shown(view, volume));
    Ok(match &mut call.request {
        Request::Attach { name, how } => {
            let step =
                attachments::attach(map, name, how, (call.seen, drawn), &mut call.first_number)?;
            step.map(|volume| {
                let mut shown = volumes::describe(view, volume);
                let attachment = Topic::Volume(volume.spec.id, Aspect::Attachment);
                shown.attached_at_revision = Some(map.last_change(&attachment));
                Response::Volume(shown)
            })
        }
        Request::Invite { name, gateway } => {
            attachments::invite(map, name, gateway.as_deref(), drawn, &mut call.first_number)?
                .map(shown)
        }
        Request::Dismiss { name } => attachments::dismiss(map, name)?.map(shown),
        Request::Detach { name, force } => {
            attachments::detach(map, name, *force, &mut call.first_number)?.map(shown)
        }
        Request::ShowAttachment { id } => {
            Step::Done(Response::Attachment(attachments::show(view, attachments::parse_id(id)?)?))
        }
        Request::Release { id, force } => {
            attachments::release(view, attachments::parse_id(id)?, *force)?.map(done)
        }
        Request::ListGateways => Step::Done(Response::Gateways(gateways::list(view))),
        Request::Evacuate { gateway, force } => {
            gateways::evacuate(view, gateway, *force)?.map(Response::Gateway)
        }
        Request::RemoveGateway { gateway } => gateways::remove(view, gateway)?.map(done),

        other => unreachable!("{other:?} is about something else"),
    })
}
