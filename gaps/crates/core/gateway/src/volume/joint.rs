//! A volume's part in a snapshot of several at one instant.
//!
//! Invariant: it claims that instant only if every write that began before it went to the snapshot's layer,
//! and none that began after. Writes wait for nothing meanwhile.

use std::sync::Arc;
use std::time::Duration;

use holdfast_block::{LayerId, Time};
use holdfast_map::Grant;

use super::Volume;
use crate::context::Context;
use crate::meetings::Meeting;

/// Another of the volumes may have left this gateway, and then never comes.
const PATIENCE: Duration = Duration::from_secs(10);

pub enum Part {
    None,
    /// `layer` is pinned, so it is not vacated.
    Waiting {
        layer: Arc<LayerId>,
        meeting: Arc<Meeting>,
        until: Time,
    },
    Met(LayerId),
}

impl Volume {
    /// Call it before the grant is obeyed. A volume that starts in the new layer has come too late.
    pub(super) fn join_meeting(&mut self, cx: &Context, grant: &Grant) {
        // Once it has been given up, the volume may grow past the end of any snapshot that has that layer.
        self.review_meeting(cx);
        let open = grant.backing.joint.map(|it| it.0);
        if matches!(&self.part, Part::Waiting { layer, .. } if Some(**layer) != open) {
            self.part = Part::None;
        }
        if let Some((top, joint)) = grant.backing.joint
            && (self.spec().layer..grant.volume.layer).contains(&top)
        {
            let (layer, meeting) =
                (self.outstanding.requests.pin(top), cx.config.meetings.join(joint));
            self.part = Part::Waiting { layer, meeting, until: cx.now + PATIENCE };
        }
    }

    /// For a write that begins now.
    pub(super) fn writing_layer(&self) -> LayerId {
        match &self.part {
            Part::Waiting { layer, meeting, .. } if !meeting.is_complete() => **layer,
            _ => self.spec().layer,
        }
    }

    pub(super) fn review_meeting(&mut self, cx: &Context) {
        match &self.part {
            Part::Waiting { layer, meeting, .. } if meeting.is_complete() => {
                self.part = Part::Met(**layer)
            }
            Part::Waiting { until, .. } if cx.now >= *until => self.part = Part::None,
            _ => {}
        }
    }

    pub fn left_jointly(&self) -> Option<LayerId> {
        if let Part::Met(layer) = self.part { Some(layer) } else { None }
    }
}
