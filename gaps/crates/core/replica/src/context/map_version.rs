//! The versions of the cluster map that a drive knows of.
//!
//! Invariant: they only rise, and are journaled ahead of anything that is done on that map's word. So
//! the drives can expose an old map even after every process has restarted. Every command
//! makes new ones, so they ride on the drive's other writes, or else share ten a second.

use holdfast_map::{KnownVersions, MapVersion, VersionVector};
use holdfast_store::{Change, Entry, Refusal, Store, Ticket};
use holdfast_wire::control::PostedDeletes;

use super::Local;
use crate::copy::metadata::{self, OF_THE_DRIVE};

const MAP_VERSIONS: u64 = 1;
/// The first of its rows. Volumes only move towards that, so a cut between two rows loses none.
const POSTED_DELETES: u64 = 64;
const POSTED_PER_ROW: usize = 8;

fn posted_rows() -> impl Iterator<Item = u64> {
    (POSTED_DELETES..).take(PostedDeletes::MOST / POSTED_PER_ROW)
}

pub fn posted_deletes(store: &Store) -> PostedDeletes {
    let rows = posted_rows().map_while(|name| metadata::load(store, OF_THE_DRIVE, name));
    let join = |all: PostedDeletes, row: PostedDeletes| PostedDeletes {
        revision: all.revision.min(row.revision),
        volumes: [all.volumes, row.volumes].concat(),
    };
    rows.reduce(join).unwrap_or_default()
}

pub fn stored_map_versions(store: &Store) -> KnownVersions {
    metadata::load(store, OF_THE_DRIVE, MAP_VERSIONS).unwrap_or_default()
}

impl Local {
    /// Whether a manager with this map may be obeyed. One that is only a moment behind another is
    /// ignored too. That costs nothing, because the other has already said whatever it has to say.
    #[must_use]
    pub fn admit_map(&mut self, versions: &VersionVector) -> bool {
        // An upgrade is never undone, so any map's word on that is good.
        self.store.raise_release(versions.release.min(self.own_release));
        self.map_versions.obeying(versions).map(|known| self.keep_map_versions(known)).is_some()
    }

    /// For a version that a primary has passed on, or that came with a route or a permit.
    pub fn note_map_version(&mut self, heard: Option<MapVersion>) {
        self.keep_map_versions(self.map_versions.hearing(heard));
    }

    fn keep_map_versions(&mut self, known: KnownVersions) {
        if known == self.map_versions {
            return;
        }
        // After a refusal, the next report shows that it is behind.
        let _ = self.submit_map_versions(known, Store::submit_unhurried);
    }

    /// Once this is durable, so is all that the drive knows now.
    pub fn ticket_for_map_versions(&mut self) -> Result<Ticket, Refusal> {
        match self.map_versions_ticket {
            Some(ticket) => Ok(ticket),
            None => self.save_map_versions(self.map_versions),
        }
    }

    /// Says whether the drive has these or later ones, once [`Self::ticket_for_map_versions`] is durable.
    #[must_use]
    pub fn keep_posted_deletes(&mut self, posted: &PostedDeletes) -> bool {
        let stored = posted_deletes(&self.store);
        if posted.revision < stored.revision || *posted == stored {
            return true;
        }
        let release = self.store.release();
        let row = |volumes: &[_]| {
            metadata::encode(release, &PostedDeletes { volumes: volumes.to_vec(), ..*posted })
        };
        let mut rows = posted.volumes.chunks(POSTED_PER_ROW).map(row);
        posted_rows().all(|name| {
            let change = Change::Metadata { name, value: rows.next() };
            let entry = Entry { group: OF_THE_DRIVE, change, head: None };
            self.store.submit_unhurried(entry).map(|it| self.map_versions_ticket = Some(it)).is_ok()
        })
    }

    pub fn note_announcement(&mut self, revision: u64) -> Result<Ticket, Refusal> {
        let announcement = self.map_versions.announcement.max(revision);
        self.save_map_versions(KnownVersions { announcement, ..self.map_versions })
    }

    pub fn save_map_versions(&mut self, known: KnownVersions) -> Result<Ticket, Refusal> {
        self.submit_map_versions(known, Store::submit)
    }

    fn submit_map_versions(
        &mut self,
        known: KnownVersions,
        submit: fn(&mut Store, Entry) -> Result<Ticket, Refusal>,
    ) -> Result<Ticket, Refusal> {
        let change = metadata::set(self.store.release(), MAP_VERSIONS, &known);
        let ticket = submit(&mut self.store, Entry { group: OF_THE_DRIVE, change, head: None })?;
        (self.map_versions, self.map_versions_ticket) = (known, Some(ticket));
        Ok(ticket)
    }
}
