//! How a volume stands at its gateway. Invariant: only a report of its present generation counts.

use holdfast_wire::control;

use crate::api::VolumeState;
use crate::fleet::View;
use crate::mirror::VolumeRecord;

/// The volume's state, and its gateway's report of this generation.
pub fn of<'a>(
    view: View<'a>,
    volume: &VolumeRecord,
) -> (VolumeState, Option<&'a control::VolumeReport>) {
    if !volume.is_attached() {
        return (VolumeState::Detached, None);
    }
    let report = (view.map.lane_of(volume))
        .and_then(|lane| view.lane(lane)?.get(&volume.spec.id))
        .filter(|report| report.generation == volume.generation);
    let sized = report.is_some_and(|report| report.size_bytes >= volume.spec.size_bytes);
    let state = match report.map(|report| &report.state) {
        Some(control::VolumeState::Failed(_)) => VolumeState::Failed,
        _ if volume.attachments.leaving.is_some() => VolumeState::Detaching,
        Some(control::VolumeState::Waiting | control::VolumeState::Doubted) if sized => {
            VolumeState::Waiting
        }
        Some(
            control::VolumeState::Serving
            | control::VolumeState::ShortOfMemory
            | control::VolumeState::StoppedForSpace
            | control::VolumeState::QueueBroken(_),
        ) if sized => VolumeState::Serving,
        _ => VolumeState::Unconfirmed,
    };
    (state, report)
}
