//! What a server offers. Invariant: an export's flags promise only what its owner must honour:
//! flush and FUA across all connections, and zeroing that is cheaper than writing.

use crate::protocol::export_flag as flag;
use crate::{BASE_ALLOCATION, DIRTY_BITMAP};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Export {
    pub name: String,
    pub size: u64,
    pub read_only: bool,
    /// Whether a client is invited to use several connections at once.
    pub multi_conn: bool,
    pub contexts: Vec<Context>,
}

/// A metadata context: something that block status can answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Context {
    pub name: String,
    /// What the name stands for, in the owner's terms. A session keeps the one that it selected,
    /// whatever becomes of the name.
    pub id: u32,
}

impl Context {
    pub fn allocation() -> Self {
        Self { name: BASE_ALLOCATION.into(), id: 0 }
    }

    pub fn dirty_bitmap(name: &str, id: u32) -> Self {
        Self { name: format!("{DIRTY_BITMAP}{name}"), id }
    }
}

impl Export {
    /// A writable export that can tell data from holes.
    pub fn new(name: impl Into<String>, size: u64) -> Self {
        Self {
            name: name.into(),
            size,
            read_only: false,
            multi_conn: true,
            contexts: vec![Context::allocation()],
        }
    }

    pub(super) fn flags(&self) -> u16 {
        let changes = match self.read_only {
            true => flag::READ_ONLY,
            false => flag::TRIM | flag::WRITE_ZEROES | flag::FAST_ZERO,
        };
        let sharing = if self.multi_conn { flag::MULTI_CONN } else { 0 };
        flag::HAS_FLAGS | flag::FLUSH | flag::FUA | sharing | changes
    }
}

/// The exports behind one listening socket. It is consulted only during the handshake.
pub trait Exports {
    fn find(&self, name: &str) -> Option<Export>;
    fn names(&self) -> Vec<String>;
}

/// A socket with one export, which is also its default.
impl Exports for Export {
    fn find(&self, name: &str) -> Option<Export> {
        (name.is_empty() || name == self.name).then(|| self.clone())
    }

    fn names(&self) -> Vec<String> {
        vec![self.name.clone()]
    }
}

impl Exports for [Export] {
    fn find(&self, name: &str) -> Option<Export> {
        self.iter().find(|export| export.name == name).cloned()
    }

    fn names(&self) -> Vec<String> {
        self.iter().map(|export| export.name.clone()).collect()
    }
}
