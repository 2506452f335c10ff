//! The manager's decisions: where copies go and move, who may write a volume, and what is wrong.
//!
//! Invariant: every change is a compare-and-swap in etcd, planned from a mirror of it. Managers
//! hold no lock and have no leader, so any number may run and any may stop at any moment.
//!
//! | | |
//! |---|---|
//! | `mirror` | etcd's contents at one revision, indexed |
//! | `lending` | Collections that let another thread have a copy of the mirror and the fleet |
//! | `fleet` | What servers and gateways have lately told this manager |
//! | `peers` | The part of that which is about the other managers and etcd's members |
//! | `limps` | The part of that which is about drives, servers and paths that are slow |
//! | `decide` | Pure functions from the mirror and the fleet to the next edit |
//! | `diagnosis` | A pure function from those two to [`api::Status`] |
//! | `chronicle` | The last few minutes of traffic and events, as [`api::Activity`] |
//! | `map_rebuild` | Makes a current map from what the drives hold |
//! | [`etcd`] | Batches edits into transactions |
//! | [`synthetic`] | Makes up old snapshots, for benchmarks |
//! | `manager` | Turns messages and calls into tasks, and steps each until it is done |

pub mod api;
mod builds;
mod chronicle;
mod config;
mod decide;
mod diagnosis;
mod door;
pub mod etcd;
mod fleet;
mod ledger;
mod lending;
mod limps;
mod manager;
mod map_rebuild;
mod mirror;
mod openings;
mod peers;
mod scope;
mod sightings;
mod sizes;
mod slow_commits;
pub mod synthetic;
mod twins;
mod verifications;
mod wording;

pub use config::Config;
pub use decide::pools::check_name as check_pool_name;
pub use decide::spellings::plain as plain_name;
pub use diagnosis::some;
use holdfast_map::COPIES;
pub use limps::WINDOW as LIMP_WINDOW;
pub use manager::{Figures, Findings, Look, Manager};
pub use mirror::FORMAT as MAP_FORMAT;
/// For the fuzzer.
#[doc(hidden)]
pub use mirror::Record;
pub use sizes::{UNITS, format_size};

/// A name becomes part of a socket's path, which Linux limits to 107 bytes.
const LONGEST_NAME: usize = 48;
