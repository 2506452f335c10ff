//! How far a lane has got with the managers. `steering.rs` moves it on.
//!
//! Invariant: what earlier processes left is read before any manager is heard.

use std::collections::BTreeMap;

use holdfast_block::{GroupId, Time, VolumeId};
use holdfast_map::AttachmentId;

use super::reporting::Reporting;
use crate::context::Context;
use crate::retention::Remains;

pub struct Steering {
    pub born_at: Time,
    /// The second half of every claim.
    pub start: Option<u64>,
    /// Another machine has been given the gateway's name, so this one serves and says nothing more.
    pub is_displaced: bool,
    /// Only grants of this revision or a later one are obeyed.
    pub least_revision: u64,
    /// Of the grants in force.
    pub revision: Option<u64>,
    /// What earlier processes left. The first grants decide its fate.
    pub remains: BTreeMap<VolumeId, Remains>,
    pub starts_asked: usize,
    pub spoke_at: Option<Time>,
    pub speak_at: Time,
    pub reclaim_at: Time,
    pub reporting: Reporting,
    pub lost_groups: Vec<GroupId>,
    pub unreached: Vec<holdfast_map::ServerId>,
    /// The lane's attachments that the last grants list as deposed.
    pub deposed: Vec<AttachmentId>,
}

impl Steering {
    pub fn new(cx: &mut Context) -> Self {
        let mut mine = cx.host.regions();
        mine.retain(|&volume| cx.config.serves(volume));
        let remains: BTreeMap<_, _> =
            mine.into_iter().map(|volume| (volume, Remains::read(cx, volume))).collect();
        cx.receipt = remains.values().filter_map(|it| it.receipt).max_by_key(|it| it.version);
        Self {
            born_at: cx.now,
            start: None,
            is_displaced: false,
            least_revision: 0,
            revision: None,
            remains,
            starts_asked: 0,
            spoke_at: None,
            speak_at: cx.now,
            reclaim_at: cx.now,
            reporting: Reporting::default(),
            lost_groups: Vec::new(),
            unreached: Vec::new(),
            deposed: Vec::new(),
        }
    }
}
