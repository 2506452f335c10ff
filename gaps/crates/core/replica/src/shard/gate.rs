//! Checks a gateway's permit, before anything else sees its request.
//!
//! Invariant: what passes here without a permit can act only on a stream that the same lane has
//! opened with one. So a stream's reads and writes cost nothing here.

use holdfast_block::{Layers, Time};
use holdfast_map::{LaneId, Permit, PermitKey, Right, Signed};
use holdfast_wire::stream::{Closure, Read, Request, ToPrimary};

pub enum Denial {
    /// With why, for the audit log.
    Forbidden(&'static str),
    /// An honest gateway can earn this.
    Outdated(Closure),
}

use Denial::{Forbidden, Outdated};

/// `process` is drawn at random when the shard starts.
pub fn admit(
    key: &PermitKey,
    (process, now): (u64, Time),
    lane: LaneId,
    message: &mut ToPrimary,
) -> Result<(), Denial> {
    let ToPrimary { stream, request, permit, .. } = message;
    if let Request::Write(_) | Request::Read { .. } | Request::Check { .. } = request {
        return Ok(());
    }
    let permit = genuine(key, lane, permit.as_deref()).map_err(Forbidden)?;
    let is_here = permit.volume == stream.volume && permit.groups.contains(&stream.group);
    if !is_here {
        return Err(Forbidden("its permit is for another volume or group"));
    }
    let (read, layers) = match (request, &permit.right) {
        (Request::Locate { .. }, _) => return Ok(()),
        (Request::Open { .. }, &Right::Attachment { generation, .. })
            if generation == stream.claim.generation && !stream.claim.is_end() =>
        {
            return Ok(());
        }
        (Request::Countersign { .. }, Right::Attachment { .. } | Right::Export { .. }) => {
            return Ok(());
        }
        (
            Request::ReadSealed { read, pass, .. },
            Right::Parent { layers, clone, clone_shape, .. },
        ) => {
            is_within(read, layers)?;
            let holder = (lane.gateway, *clone);
            return match pass.as_deref().filter(|it| key.honours((process, now), holder, it)) {
                None => Err(Outdated(Closure::Challenged(key.challenge(process, now)))),
                // If the clone still needs its parent, a new permit is on its way.
                Some(pass) if *clone_shape < pass.least_shape => Err(Outdated(Closure::Reset)),
                Some(_) => Ok(()),
            };
        }
        (Request::ReadSealed { read, shape, .. }, Right::Export { layers, shape: granted }) => {
            if *shape < *granted {
                return Err(Outdated(Closure::Reshaped { shape: *granted }));
            }
            *shape = *granted;
            if !read.with_data {
                return Ok(());
            }
            (read, layers)
        }
        _ => return Err(Forbidden("its permit does not give that right")),
    };
    is_within(read, layers)
}

fn is_within(read: &Read, layers: &Layers) -> Result<(), Denial> {
    if layers.contains(read.extent.object.layer) && layers.includes(&read.below) {
        return Ok(());
    }
    Err(Forbidden("its permit is for another snapshot"))
}

pub fn genuine<'a>(
    key: &PermitKey,
    lane: LaneId,
    signed: Option<&'a Signed>,
) -> Result<&'a Permit, &'static str> {
    let signed = signed.ok_or("it has no permit")?;
    let permit = key.verify(signed).ok_or("its permit is forged")?;
    let is_own = permit.gateway == lane.gateway;
    is_own.then_some(permit).ok_or("its permit is another gateway's")
}
