//! A volume's attachments, with what their gateways have reported.
//!
//! Invariant: a report counts only if it is about this attachment, and not an earlier one of its gateway.

use holdfast_map::{Attachment, AttachmentId, Deposed, GatewayId, Phase, Role};

use crate::api::{AttachmentInfo, AttachmentState, Error, ErrorKind, Use, VisitorInfo};
use crate::fleet::View;
use crate::mirror::{Aspect, Topic, VolumeRecord};

/// The holder comes first.
pub fn live(view: View, volume: &VolumeRecord) -> Vec<AttachmentInfo> {
    volume.attachments.live().filter_map(|it| describe(view, volume, it)).collect()
}

/// Those of earlier volumes of this name are included.
pub fn deposed(view: View, name: &str) -> Vec<AttachmentInfo> {
    view.map.deposed_of(name).filter_map(|it| describe_deposed(view, name, it)).collect()
}

/// Whether a guest that was deposed at this gateway may still write, since neither it nor every group has heard.
pub fn is_fencing(view: View, volume: &VolumeRecord, gateway: GatewayId) -> bool {
    let id = volume.spec.id;
    let ended_by = view.map.last_change(&Topic::Volume(id, Aspect::OtherEnded));
    let heard =
        view.map.gateways.get(&gateway).map(|it| view.fleet.grants_known_to(it.lane_of(id)));
    volume.history.sealing.is_some() && heard < Some(ended_by)
}

pub fn show(view: View, id: AttachmentId) -> Result<AttachmentInfo, Error> {
    let found = match view.map.record_with(id) {
        Some(volume) => {
            let name = &volume.spec.name;
            let ended = || view.map.deposed_of(name).find(|it| it.id == id);
            (volume.attachments.get(id).and_then(|it| describe(view, volume, it)))
                .or_else(|| describe_deposed(view, name, ended()?))
        }
        None => (view.map.orphans.iter().find(|(_, it)| it.id == id))
            .and_then(|(name, it)| describe_deposed(view, name, *it)),
    };
    found.ok_or_else(|| {
        ErrorKind::NotFound.because(format!(
            "attachment {id} has ended, or has never been; `holdfast volume show` lists a volume's"
        ))
    })
}

pub fn visitors(view: View, volume: &VolumeRecord) -> Vec<VisitorInfo> {
    let visitor = |(role, attachment): (Role, &Attachment)| {
        let AttachmentInfo { gateway, uri, ready, clients, .. } =
            describe(view, volume, (role, attachment))?;
        let awaits_handover = matches!(role, Role::Successor(Phase::Asked | Phase::Yielded));
        let was_refused = attachment.refusals > 0;
        Some(VisitorInfo {
            gateway,
            uri,
            invited: true,
            ready,
            clients,
            awaits_handover,
            was_refused,
        })
    };
    volume.attachments.live().skip(1).filter_map(visitor).collect()
}

fn describe(
    view: View,
    volume: &VolumeRecord,
    (role, attachment): (Role, &Attachment),
) -> Option<AttachmentInfo> {
    let (spec, gateway) = (&volume.spec, view.map.gateways.get(&attachment.gateway)?);
    let report = view.lane(gateway.lane_of(spec.id)).and_then(|lane| lane.get(&spec.id));
    let is_about_it = |serial, generation| match role {
        Role::Holder => generation == volume.generation,
        _ => serial >= attachment.since,
    };
    let ready = report.is_some_and(|it| is_about_it(it.serial, it.generation));
    let info = AttachmentInfo {
        id: attachment.id.to_string(),
        volume: spec.name.clone(),
        gateway: gateway.info.name.clone(),
        holder: attachment.name.clone(),
        state: match role {
            Role::Offer => AttachmentState::Offered,
            Role::Successor(_) => AttachmentState::Incoming,
            Role::Holder if volume.attachments.leaving.is_some() => AttachmentState::Releasing,
            Role::Holder => AttachmentState::Active,
        },
        uri: gateway.info.uri(&spec.name, attachment.id),
        vhost_user_socket: gateway.info.vhost_user_socket(
            &spec.name,
            attachment.id,
            attachment.name.is_some(),
        ),
        from: attachment.from.map(|it| it.to_string()),
        ready,
        current: report.is_some_and(|it| it.serial >= volume.attachments.serial),
        generation: (role == Role::Holder).then_some(volume.generation),
        usage: Use::Unknown,
        clients: report.map_or(0, |it| it.clients),
        remote_clients: report.map_or(0, |it| it.remote_clients),
        has_remote_clients: attachment.has_remote_client
            || report.is_some_and(|it| it.remote_clients > 0),
    };
    Some(AttachmentInfo { usage: Use::of(std::slice::from_ref(&info)), ..info })
}

fn describe_deposed(
    view: View,
    name: &str,
    Deposed { id, gateway, has_remote_client }: Deposed,
) -> Option<AttachmentInfo> {
    let gateway = &view.map.gateways.get(&gateway)?.info;
    Some(AttachmentInfo {
        id: id.to_string(),
        volume: name.to_owned(),
        gateway: gateway.name.clone(),
        holder: None,
        state: AttachmentState::Deposed,
        uri: gateway.uri(name, id),
        vhost_user_socket: String::new(),
        from: None,
        ready: false,
        current: false,
        generation: None,
        usage: Use::Unknown,
        clients: 0,
        remote_clients: 0,
        has_remote_clients: has_remote_client,
    })
}
