//! Making a current map from what the drives hold. docs/design/map.md explains it.
//!
//! Invariant: nothing is written to etcd until every drive that is needed has been read, unless an
//! operator has chosen to go on without them. A drive is told only to obey no older map.
//!
//! | | |
//! |---|---|
//! | `survey` | Asks the drives, and collects what they hold |
//! | `groups` | Finds each group's record, and judges whether a later one could exist |
//! | `recovery` | Turns the catalogs' entries into a whole map |
//! | `returns` | Takes in a record that an earlier rebuild missed |
//! | `findings` | Says what was found, for the operator |
//! | `refill` | Writes the map to etcd |

mod findings;
mod groups;
mod histories;
mod joints;
mod moved;
mod recovery;
mod refill;
mod returns;
mod survey;

pub use recovery::{Recovered, UNKNOWN_SHARD};
pub use refill::{Refill, RefillOutcome};
pub use survey::Survey;
