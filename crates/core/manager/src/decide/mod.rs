//! Pure functions from the map and the reports to the next edit.
//!
//! Invariant: each looks only at the state, never at how its last edit fared, so it can be asked
//! again after any outcome. It is finished when the map shows what it wanted.

pub mod advice;
pub mod affected;
pub mod attachments;
pub mod balance;
pub mod bars;
pub mod checks;
pub mod clones;
pub mod confinement;
pub mod copysets;
pub mod elections;
mod endings;
pub mod erasure;
pub mod founding;
mod job_ids;
pub mod jobs;
pub mod joint;
pub mod late_calls;
pub mod layers;
pub mod limps;
pub mod lookup;
pub mod loss;
pub mod moves;
pub mod names;
pub mod notices;
pub mod outages;
pub mod placement;
pub mod pools;
pub mod projects;
pub mod quorum;
pub mod rebuild;
pub mod revocations;
pub mod rivals;
pub mod schedules;
pub mod sets;
pub mod slots;
pub mod snapshots;
pub mod spellings;
pub mod standbys;
pub mod starts;
pub mod states;
pub mod stripes;
pub mod tenancy;
mod tokens;
pub mod trash;
pub mod unfinished;
pub mod usage;
pub mod volumes;

use crate::mirror::Edit;

pub enum Step<T> {
    /// Try this, then ask again.
    Edit(Edit),
    Done(T),
}

impl<T> Step<T> {
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Step<U> {
        match self {
            Self::Edit(edit) => Step::Edit(edit),
            Self::Done(value) => Step::Done(convert(value)),
        }
    }
}
