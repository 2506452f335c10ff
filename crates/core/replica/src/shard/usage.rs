//! When to tell the managers what the volumes hold in each group that this shard leads.
//!
//! Invariant: the groups that have waited longest go first, and one message has only so many.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time, VolumeId};
use holdfast_store::Store;
use holdfast_wire::control::{CopyState, Report};
use holdfast_wire::usage::{GroupUsage, LayerUsage};

const AFTER_A_CHANGE: Duration = Duration::from_millis(900);
/// For a manager that has just started.
const UNCHANGED: Duration = Duration::from_secs(10);
/// No further group is begun after so many, since guests wait while they are gathered.
const LAYERS_AT_ONCE: usize = 4096;

/// When each was last told of, and its size then.
#[derive(Default)]
pub struct UsageReports(BTreeMap<GroupId, (Time, u64)>);

impl UsageReports {
    pub fn take_due<'a>(
        &mut self,
        now: Time,
        report: &Report,
        store: impl Fn(DriveId) -> Option<&'a Store>,
    ) -> Vec<GroupUsage> {
        let (told, mut due) = (std::mem::take(&mut self.0), Vec::new());
        let after_a_change = AFTER_A_CHANGE.max(report.pause());
        for drive in &report.drives {
            for copy in drive.copies.iter().filter(|it| it.state == CopyState::Serving) {
                let last = told.get(&copy.group).copied();
                self.0.extend(last.map(|it| (copy.group, it)));
                let pause = |blocks| if blocks == copy.blocks { UNCHANGED } else { after_a_change };
                if last.is_none_or(|(at, blocks)| now - at >= pause(blocks)) {
                    due.push((last, copy.group, copy.blocks, drive.drive));
                }
            }
        }
        due.sort_unstable();
        let (mut usages, mut count) = (Vec::new(), 0);
        for (_, group, blocks, drive) in due {
            let Some(store) = drive.filter(|_| count < LAYERS_AT_ONCE).and_then(&store) else {
                continue;
            };
            let layers = store.layers_in(group).filter(|it| it.0 != VolumeId::CATALOG);
            let layers = Vec::from_iter(layers.map(|(volume, layer, it)| LayerUsage {
                volume,
                layer,
                data_blocks: it.data,
                covered_blocks: it.covered,
            }));
            count += layers.len();
            self.0.insert(group, (now, blocks));
            usages.push(GroupUsage { group, layers });
        }
        usages
    }
}
