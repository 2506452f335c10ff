//! Volumes that may hold only part of an image. Invariant: each is named, whether or not its import still runs.

use super::some;
use crate::api::Status;
use crate::decide::attachments;
use crate::fleet::View;

pub fn examine(view: View, status: &mut Status) {
    let (mut new, mut running, mut stopped) = (Vec::new(), Vec::new(), Vec::new());
    for volume in view.map.volumes_by_name().filter(|it| it.is_unfinished()) {
        let names = match volume.is_mixed() {
            false => &mut new,
            true if attachments::live(view, volume).iter().any(|it| it.clients > 0) => &mut running,
            true => &mut stopped,
        };
        names.push(&volume.spec.name);
    }
    if !new.is_empty() {
        status.notes.push(format!(
            "An import has not finished with {}. If it is no longer running, repeat it, or free the \
             space with `holdfast volume delete`.",
            some("volume", &new)
        ));
    }
    if !running.is_empty() {
        status.notes.push(format!(
            "An import is overwriting {}. Until it ends, the disk is a mixture of two images.",
            some("volume", &running)
        ));
    }
    if !stopped.is_empty() {
        status.warn(
            format!(
                "An unfinished import may have left a mixture of two images in {}. No guest, snapshot or backup \
                 can have it.",
                some("volume", &stopped)
            ),
            "Repeat the import. Or release any attachment and roll back to a snapshot, or keep the mixture with \
             `holdfast volume accept-partial`.",
        );
    }
}
