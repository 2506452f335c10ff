//! How a volume's record says that the volume is being filled.
//!
//! Invariant: no request can set or remove a mark, as it can other names and labels.

use super::VolumeRecord;
use crate::api::{FILLER, Labels};

/// How a new volume's name begins. No release has let a user's begin so.
pub const IMPORTING: &str = "_importing";
/// Likewise the name of a snapshot in which a rollback has kept a mixture.
pub const MIXTURE: &str = "_mixture.";
/// The label of a volume that is being overwritten. Its value is the generation.
pub const MIXED_LABEL: &str = "holdfast/half-overwritten";

/// Whether release 2's command names a hold so: by nothing but the time. Its only word of success is a release.
pub fn is_an_old_filler(holder: &str) -> bool {
    let shape = |it: &str| it.replace(|it: char| it.is_ascii_digit(), "0");
    holder.strip_prefix(FILLER).is_some_and(|it| shape(it) == "0000-00-00T00:00:00.000000000Z")
}

impl VolumeRecord {
    pub fn is_unfinished(&self) -> bool {
        self.spec.name.starts_with(IMPORTING) || self.is_mixed()
    }

    /// Release 2 left no mark but the holder's name. It does not heed the label either, which is void once that
    /// release has given the volume to another, or rolled it back.
    pub fn is_mixed(&self) -> bool {
        let Some(holder) = &self.attachments.holder else {
            let generation = self.tenancy.labels.get(MIXED_LABEL);
            return generation.is_some_and(|it| it.parse().unwrap_or(u64::MAX) >= self.generation);
        };
        holder.name.as_ref().is_some_and(|it| it.starts_with(FILLER))
            && !self.spec.name.starts_with(IMPORTING)
    }

    pub fn mark_mixed(&mut self, is_mixed: bool) {
        match is_mixed {
            true => self.tenancy.labels.insert(MIXED_LABEL.to_owned(), self.generation.to_string()),
            false => self.tenancy.labels.remove(MIXED_LABEL),
        };
    }

    pub fn owners_labels(&self) -> Labels {
        let mut labels = self.tenancy.labels.clone();
        labels.remove(MIXED_LABEL);
        labels
    }
}
