//! What a gateway may send at all. Gateways are not trusted, and a message can take 24 times its
//! length once it is decoded.
//!
//! Invariant: a frame from a lane is short, unless it is the lane's report to a manager. That is known
//! before it is decoded. Whatever then passes [`vet`] has no list that costs much to keep.

use std::sync::LazyLock;

use holdfast_block::{BLOCK_BYTES, Layers};
use holdfast_map::Endpoint;

use crate::control::{LaneReport, ToManager};
use crate::notice::{Culprit, Notice, Refusal, Renewal};
use crate::relay::MAX_READ_BYTES;
use crate::stream::{MAX_WRITE_BLOCKS, Read, Request, ToPrimary, Write};
use crate::{Message, Release};

/// The largest write or relayed answer, with room to spare for all that goes with it.
const MAX_FRAME_BYTES: usize = MAX_READ_BYTES as usize + (32 << 10);
/// Of a lane that has as many volumes as a gateway may, and a failure to report for each.
const MAX_REPORT_BYTES: usize = 8 << 20;
/// A volume reads at most 128 runs of layers, and two snapshots differ in at most twice as many.
const MOST_RUNS: usize = 512;
const LONGEST_CHAIN: usize = 64;
const LONGEST_TEXT: usize = 4096;

const _: () = assert!(MAX_WRITE_BLOCKS as usize * BLOCK_BYTES <= MAX_READ_BYTES as usize);

/// Of a frame from a lane to this endpoint.
pub(crate) fn most_bytes(to: Endpoint) -> usize {
    if let Endpoint::Manager(_) = to { MAX_REPORT_BYTES } else { MAX_FRAME_BYTES }
}

pub(crate) fn may_decode(body: &[u8]) -> bool {
    // An encoding begins with a byte for each of the two enums.
    static REPORT: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let report = Message::ToManager(ToManager::LaneReport(LaneReport::default()));
        Release::LATEST.encode(&report).expect("every release has reports")
    });
    body.len() <= MAX_FRAME_BYTES || body[..2] == REPORT[..2]
}

/// Checks what needs no map and no permit. `name` is the one in the sender's certificate. No honest
/// gateway earns an error, which is for the audit log.
pub fn vet(name: &str, to: Endpoint, message: &Message) -> Result<(), &'static str> {
    let is_short = match (message, to) {
        (Message::Ping { .. } | Message::Notice(Notice::Probe), _) => true,
        (Message::Notice(Notice::Renewal(Renewal { chain, signature: _ })), _) => {
            chain.len() <= LONGEST_CHAIN
        }
        (
            Message::Challenge { .. } | Message::Relay(_) | Message::Shun { .. },
            Endpoint::Shard(_),
        ) => true,
        (Message::ToPrimary(ToPrimary { request, .. }), Endpoint::Shard(_)) => is_short(request),
        (
            Message::Notice(Notice::Refusal(Refusal { at: _, who, what, why })),
            Endpoint::Manager(_),
        ) => {
            let who = if let Culprit::Named(name) = who { name.len() } else { 0 };
            who.max(what.len()).max(why.len()) <= LONGEST_TEXT
        }
        (Message::Notice(Notice::Machine(_)), Endpoint::Manager(_)) => true,
        (Message::ToManager(ToManager::LaneReport(_)), Endpoint::Manager(_)) => true,
        (Message::ToManager(ToManager::StartLane { gateway, .. }), Endpoint::Manager(_)) => {
            return (gateway.name == name).then_some(()).ok_or("that is not its name");
        }
        _ => return Err("no gateway may send that"),
    };
    is_short.then_some(()).ok_or("a part of its message is too long")
}

/// Requests wait in queues, so their size matters most.
fn is_short(request: &Request) -> bool {
    let are_few = |layers: &Layers| layers.run_count() <= MOST_RUNS;
    match request {
        Request::Read { read: Read { below, .. }, .. }
        | Request::ReadSealed { read: Read { below, .. }, .. } => are_few(below),
        Request::Write(Write { merge, .. }) => merge.as_ref().is_none_or(|it| are_few(&it.below)),
        Request::Open { .. } | Request::Locate { .. } | Request::Check { .. } => true,
        Request::Countersign { .. } => true,
    }
}
