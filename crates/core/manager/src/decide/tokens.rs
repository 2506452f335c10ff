//! Telling a repeat of a request from another request with the same token.
//!
//! Invariant: a request is answered with an earlier one's effect only if both asked for the same. What they
//! made cannot show that, since it may have been changed since. So the record keeps a digest of the request.

use holdfast_format::Release;
use serde::Serialize;
use twox_hash::XxHash3_64;

use crate::api::{Error, ErrorKind};
use crate::mirror::shuffle;

/// The half of a stamp that depends on the arguments.
const OF_ARGUMENTS: u64 = u32::MAX as u64;

#[derive(Clone, Copy)]
pub struct Token {
    given: u64,
    /// What a record keeps of it.
    pub stamp: u64,
}

impl Token {
    pub fn new(given: u64, arguments: &impl Serialize) -> Self {
        let arguments = Release::TWO.encode(arguments).expect("no argument is of a later release");
        let digest = XxHash3_64::oneshot_with_seed(given, &arguments);
        Self { given, stamp: shuffle(given, 0) & !OF_ARGUMENTS | digest & OF_ARGUMENTS }
    }

    /// With arguments that release 3 lacked. If none is given, the stamp is the one that it would have left.
    pub fn and_if(self, are_given: bool, arguments: &impl Serialize) -> Self {
        if are_given { Self::new(self.given, &(self.stamp, arguments)) } else { self }
    }

    /// Whether this same request left one of the stamps. An error if another with its token did.
    pub fn is_repeat_of(self, stamps: &[u64]) -> Result<bool, Error> {
        // Release 1 kept the bare token.
        if stamps.contains(&self.stamp) || stamps.contains(&self.given) {
            return Ok(true);
        }
        let is_reused = stamps.iter().any(|it| (it ^ self.stamp) & !OF_ARGUMENTS == 0);
        if is_reused { Err(reused(self.given)) } else { Ok(false) }
    }
}

pub fn reused(token: u64) -> Error {
    ErrorKind::Conflict.because(format!(
        "the token {token} has been used with other arguments, so nothing has changed; draw a new \
         random token for each request, and repeat a request only as it was"
    ))
}

pub fn rollback_token(token: u64, snapshot: &str, id: Option<u64>, purges: bool) -> Token {
    Token::new(token, &(snapshot, id, purges))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A repeated rollback would otherwise undo what has been written since an upgrade.
    #[test]
    fn the_stamps_of_every_release_are_recognised() {
        for stored in [7, 0x8167_1e58_0ab4_6974] {
            assert_eq!(Token::new(7, &"monday").is_repeat_of(&[1, stored]), Ok(true));
        }
    }
}
