//! Checks a gateway's permit, before anything else sees its request.
//!
//! Invariant: what passes here without a permit can act only on a stream that the same lane has
//! opened with one. So a stream's reads and writes cost nothing here.

use holdfast_map::{LaneId, Permit, PermitKey, Right, Signed};
use holdfast_wire::stream::{Request, ToPrimary};

pub enum Denial {
    /// With why, for the audit log.
    Forbidden(&'static str),
    /// An honest gateway can earn this.
    Reshaped { shape: u64 },
}

use Denial::Forbidden;

pub fn admit(key: &PermitKey, lane: LaneId, message: &mut ToPrimary) -> Result<(), Denial> {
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
        (Request::ReadSealed { read, .. }, Right::Parent { layers, .. }) => (read, layers),
        (Request::ReadSealed { read, shape }, Right::Export { layers, shape: granted }) => {
            if *shape < *granted {
                return Err(Denial::Reshaped { shape: *granted });
            }
            *shape = *granted;
            if !read.with_data {
                return Ok(());
            }
            (read, layers)
        }
        _ => return Err(Forbidden("its permit does not give that right")),
    };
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
