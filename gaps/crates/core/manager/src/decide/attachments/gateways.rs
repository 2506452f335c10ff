//! What operators do to all of one gateway's attachments.
//!
//! Invariant: a gateway's record is never deleted, because its count of starts must not fall.

use std::collections::BTreeSet;

use holdfast_map::{GatewayId, LaneId};
use holdfast_wire::catalog::Subject;

use super::{with, without_orphans};
use crate::api::{Error, ErrorKind, GatewayInfo};
use crate::decide::{Step, layers, lookup};
use crate::fleet::View;
use crate::mirror::{Edit, GatewayRecord, Key, Mirror, Record, Saving, VolumeRecord};

/// They go in one transaction, which etcd limits.
const VOLUMES_AT_ONCE: usize = 16;

pub fn is_up(view: View, record: &GatewayRecord) -> bool {
    lanes(record).all(|lane| view.lane(lane).is_some())
}

fn lanes(record: &GatewayRecord) -> impl Iterator<Item = LaneId> {
    let gateway = record.id();
    (0..record.info.lanes).map(move |index| LaneId { gateway, index })
}

pub fn list(view: View) -> Vec<GatewayInfo> {
    let mut all = Vec::from_iter(view.map.present_gateways().map(|it| describe(view, it)));
    all.sort_by(|a, b| a.name.cmp(&b.name));
    all
}

fn describe(view: View, record: &GatewayRecord) -> GatewayInfo {
    let (gateway, name, up) = (record.id(), record.info.name.clone(), is_up(view, record));
    let deposed = view.map.deposed_at(gateway).count();
    let taken = view.map.deposed_at(gateway).filter_map(|(_, id)| view.map.volumes.get(&id.volume));
    let fencing = taken.filter(|it| super::is_fencing(view, it, gateway)).count();
    let mut info = GatewayInfo { name, up, volumes: 0, incoming: 0, exports: 0, deposed, fencing };
    for (id, volume) in view.map.served_at(gateway) {
        *match volume.holding_gateway() {
            _ if id != volume.spec.id => &mut info.exports,
            Some(holder) if holder == gateway => &mut info.volumes,
            _ => &mut info.incoming,
        } += 1;
    }
    info
}

/// Ends its attachments and exports by force. Its guests stay listed as deposed, since a host that
/// is only cut off may still run them.
pub fn evacuate(view: View, name: &str, force: bool) -> Result<Step<GatewayInfo>, Error> {
    let (map, record) = (view.map, lookup::gateway(view.map, Some(name))?);
    let gateway = record.id();
    let served = BTreeSet::from_iter(map.served_at(gateway).map(|(_, it)| it.spec.id));
    let coming = served.is_empty().then(|| coming_to(map, gateway));
    if let Some(None) = coming {
        return Ok(Step::Done(describe(view, record)));
    }
    if !force {
        check_silent(
            view,
            record,
            "stop or migrate its guests, or add --force, which gives them I/O errors",
        )?;
    }
    if let Some(Some(it)) = coming {
        return Ok(Step::Edit(
            map.amend_intent(layers::with_tasks(Some(&it), without(&it, gateway))),
        ));
    }
    // A volume with stalled groups holds up no other.
    let is_free = |it: &&VolumeRecord| map.lock_on(Subject::Volume(it.spec.id)).is_none();
    let volumes = || served.iter().map(|id| &map.volumes[id]);
    let save = |it: &VolumeRecord| layers::save(map, without(it, gateway));
    // Only a forced detach may be saved afterwards, since a rebuild of the map finds that in the fences.
    let is_quick = |it: &&VolumeRecord| {
        let after = without(it, gateway);
        !after.is_attached() && after.history.shape == it.history.shape
    };
    let quick = volumes().filter(is_free).filter(is_quick).take(VOLUMES_AT_ONCE);
    let quick = quick.map(|it| save(it).saved(Saving::Afterwards)).reduce(Edit::and);
    let slow = || volumes().find(is_free).or(volumes().next()).map(save);
    Ok(Step::Edit(quick.or_else(slow).expect("some volume is served there")))
}

/// Once the gateway serves nothing: a volume that was taken from it, and that the drives have yet to save.
pub fn unsaved_detach(map: &Mirror, name: &str) -> Option<Key> {
    let gateway = GatewayId::named(name);
    let mut taken = map.deposed_at(gateway).map(|(_, id)| id.volume);
    let unsaved = taken.find(|&id| map.intents.contains_key(&Subject::Volume(id)));
    let is_taken =
        |it: &VolumeRecord| it.attachments.deposed.iter().any(|it| it.gateway == gateway);
    let unsaved = unsaved.or_else(|| Some(volumes_to_be(map).find(is_taken)?.spec.id));
    unsaved.filter(|_| map.served_at(gateway).next().is_none()).map(Key::Volume)
}

fn volumes_to_be(map: &Mirror) -> impl Iterator<Item = VolumeRecord> {
    map.intents.keys().filter_map(|subject| match *subject {
        Subject::Volume(id) => map.volume_to_be(id),
        Subject::Record(_) => None,
    })
}

/// A volume that the gateway is to serve once the drives have saved that.
fn coming_to(map: &Mirror, gateway: GatewayId) -> Option<VolumeRecord> {
    volumes_to_be(map).find(|it| it.served().any(|(at, _)| at == gateway))
}

fn without(volume: &VolumeRecord, gateway: GatewayId) -> VolumeRecord {
    let attachments = volume.attachments.ending_by_force(gateway);
    let mut after = attachments.map_or_else(|| volume.clone(), |it| with(volume, it));
    // An export's permit holds only in one shape.
    after.history.shape += u64::from(volume.history.exports().any(|(at, ..)| at == gateway));
    after.history.snapshots.iter_mut().for_each(|it| it.exports.retain(|&(at, _)| at != gateway));
    after
}

/// The operator says that its host runs no guest any more. It is listed again if it ever starts.
pub fn remove(view: View, name: &str) -> Result<Step<()>, Error> {
    let (map, gateway) = (view.map, GatewayId::named(name));
    let served = map.served_at(gateway).next().map(|(_, it)| it.clone());
    let served = served.or_else(|| coming_to(map, gateway));
    if let Some(removed) = map.gateways.get(&gateway).filter(|it| *it.is_removed) {
        // No attach lands after the removal, but one may have landed between its look and its swap.
        let back = GatewayRecord { is_removed: false.into(), ..removed.clone() };
        return Ok(served.map_or(Step::Done(()), |_| Step::Edit(map.put(Record::Gateway(back)))));
    }
    let record = lookup::gateway(map, Some(name))?;
    if let Some(volume) = served {
        return Err(ErrorKind::Conflict.because(format!(
            "gateway {name} still serves {}; detach its volumes, or run `holdfast gateway evacuate {name}`",
            volume.spec.name
        )));
    }
    check_silent(view, record, "stop it first")?;
    let retire =
        || map.put(Record::Gateway(GatewayRecord { is_removed: true.into(), ..record.clone() }));
    Ok(Step::Edit(forget_all(map, gateway).unwrap_or_else(retire)))
}

fn forget_all(map: &Mirror, gateway: GatewayId) -> Option<Edit> {
    without_orphans(map, |it| it.gateway == gateway).or_else(|| {
        let (_, id) = map.deposed_at(gateway).next()?;
        let volume = map.volumes.get(&id.volume)?;
        Some(layers::save(map, with(volume, volume.attachments.forgetting(gateway, id)?)))
    })
}

fn check_silent(view: View, record: &GatewayRecord, remedy: &str) -> Result<(), Error> {
    let name = &record.info.name;
    if lanes(record).any(|lane| view.lane(lane).is_some()) {
        Err(ErrorKind::Conflict.because(format!("gateway {name} is still running; {remedy}")))
    } else if !view.knows_who_is_silent() {
        let why = format!(
            "this manager has not listened long enough to say that {name} is down; try again"
        );
        Err(ErrorKind::Unavailable.because(why))
    } else {
        Ok(())
    }
}
