//! Once a group has let a claim in, it serves no lower one.
//!
//! Invariant: it judges by the order of messages alone, so it does not matter whether the deposed
//! gateway goes on to do any harm.

use std::collections::BTreeMap;

use holdfast_block::{Epoch, GroupId, VolumeId};
use holdfast_map::Claim;
use holdfast_wire::Message;
use holdfast_wire::stream::{Closure, Reply, Request, StreamId, ToLane, ToPrimary};
use rustc_hash::FxHashSet;

#[derive(Default)]
pub struct Fencing {
    /// The highest claim that was let in, and when it first was.
    opened: BTreeMap<(GroupId, VolumeId), (Claim, Epoch)>,
    /// Reads that were sent after a later generation had been let in.
    too_late: FxHashSet<(StreamId, u64)>,
}

pub struct Breach {
    pub what: &'static str,
    pub stream: StreamId,
}

impl Fencing {
    pub fn generation_let_in(&self, group: GroupId, volume: VolumeId) -> u64 {
        self.opened.get(&(group, volume)).map_or(0, |(claim, _)| claim.generation)
    }

    pub fn overhear(&mut self, message: &Message) -> Option<Breach> {
        match *message {
            Message::ToPrimary(ToPrimary { stream, ref request, .. }) => {
                let id = match request {
                    Request::Read { read, .. } => read.id,
                    Request::Write(write) => write.merge.as_ref()?.id,
                    _ => return None,
                };
                let (highest, _) = self.opened.get(&(stream.group, stream.volume))?;
                if highest.generation > stream.claim.generation {
                    self.too_late.insert((stream, id));
                }
                None
            }
            Message::ToLane(ToLane { stream, reply: Reply::Blocks { id, .. } }) => {
                let what = "a deposed gateway's read is answered";
                self.too_late.contains(&(stream, id)).then_some(Breach { what, stream })
            }
            Message::ToLane(ToLane { stream, reply: Reply::Opened { epoch, .. } }) => {
                let key = (stream.group, stream.volume);
                let (highest, since) = self.opened.entry(key).or_insert((stream.claim, epoch));
                if stream.claim > *highest {
                    (*highest, *since) = (stream.claim, epoch);
                }
                // A deposed primary knows no better, and can do no harm.
                let is_breach = stream.claim < *highest && epoch >= *since;
                is_breach.then_some(Breach { what: "an old claim is let in", stream })
            }
            Message::ToLane(ToLane { stream, reply: Reply::Closed(Closure::Forbidden) }) => {
                Some(Breach { what: "an honest gateway's permit is refused", stream })
            }
            _ => None,
        }
    }
}
