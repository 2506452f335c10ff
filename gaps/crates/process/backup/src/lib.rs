//! Incremental backups of volumes, in a folder or in S3. docs/design/backups.md has the format.
//!
//! Invariant: no file is ever changed, and a file is believed only if the catalog leads to it through
//! a chain of digests. This crate knows nothing of clusters: disks come and go as NBD.

mod catalog;
pub mod disk;
mod envelope;
mod folder;
#[doc(hidden)]
pub mod forgery;
mod key;
mod parallel;
mod part;
mod place;
mod prune;
mod read;
mod repository;
mod retention;
mod revisions;
mod s3;
mod scrub;
mod series;
mod sets;
pub mod stream;
mod upload;

pub use catalog::{Backup, Member, Origin, Together};
pub use envelope::FORMAT;
pub use key::Key;
pub use part::Piece;
pub use read::Mark;
pub use repository::{Repository, is_damage};
pub use retention::Retention;
pub use series::Series;
pub use sets::Sets;
pub use upload::Upload;
