//! What a volume owes its guests. Its streams settle it.
//!
//! Invariant: all of a volume's streams share one of these.

use super::requests::Requests;
use crate::retention::Retention;

pub struct Outstanding {
    pub requests: Requests,
    pub retention: Retention,
}
