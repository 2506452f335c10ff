//! The vhost-user guests that would lose their disks if their migrations ended while the gateway was away.
//!
//! Invariant: a guest counts for as long as its connection keeps a [`Migrant`].

use std::sync::{Arc, Weak};

#[derive(Clone, Default)]
pub struct Migrations(Arc<()>);

pub type Migrant = Weak<()>;

impl Migrations {
    pub fn join(&self) -> Migrant {
        Arc::downgrade(&self.0)
    }

    pub fn count(&self) -> usize {
        Arc::weak_count(&self.0)
    }
}
