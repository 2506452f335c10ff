//! Who is who: the authority, credentials, revocations and TLS settings. docs/operating/security.md explains
//! them.
//!
//! Invariant: every way in, whether the wire, the API or NBD, is judged by [`Trust::judge`].

mod authority;
mod certificate;
mod clock;
mod credential;
mod files;
mod identity;
mod keyring;
mod presented;
mod tls;
mod token;
mod trust;

pub use authority::{Authority, Terms};
pub use certificate::{Certificate, unix_time};
pub use credential::Credential;
pub use files::{Error, create_private, write_private};
pub use holdfast_wire::notice::Serial;
pub use identity::{Identity, Role};
pub use keyring::Keyring;
pub use presented::Presented;
pub use tls::{Anonymous, Chain, PROVIDER, distrust_in};
pub use token::Token;
pub use trust::{Accepted, Distrust, Trust};
