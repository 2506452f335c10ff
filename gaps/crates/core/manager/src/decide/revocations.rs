//! The credentials that are refused for ever.
//!
//! Invariant: the list only grows, so every process can merge what any manager tells it.

use holdfast_wire::notice::Serial;

use super::Step;
use crate::api::{Error, ErrorKind, Request};
use crate::mirror::{Mirror, Record};

/// Beyond this, serials are taken one at a time, as an authority's is, up to twice as many. That is
/// still well within what etcd takes in one value.
const MOST_REVOKED: usize = 50_000;

/// `own` are the serials of the caller's credential and of its authority.
pub fn check_spares_caller(request: &Request, own: Option<&[Serial]>) -> Result<(), Error> {
    let Request::Revoke { serials } = request else { return Ok(()) };
    if own.into_iter().flatten().any(|it| serials.contains(it)) {
        let why = "that would lock you out; use another administrator's credential";
        return Err(ErrorKind::Conflict.because(why));
    }
    Ok(())
}

pub fn revoke(map: &Mirror, serials: &[Serial]) -> Result<Step<()>, Error> {
    let mut revoked = map.revoked.clone();
    revoked.extend(serials);
    if revoked.len() == map.revoked.len() {
        Ok(Step::Done(()))
    } else if revoked.len() > MOST_REVOKED * if serials.len() > 1 { 1 } else { 2 } {
        Err(ErrorKind::Conflict.because(format!(
            "over {MOST_REVOKED} credentials would be revoked; rotate the authority, and revoke \
             only the old one's serial number"
        )))
    } else {
        Ok(Step::Edit(map.put(Record::Revoked(revoked))))
    }
}
