//! Invariant: an identifier is never reused for a different thing.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[derive(JsonSchema)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

identifier!(
    /// Drawn at random when a cluster's credentials are made.
    ClusterId(u64), "{:016x}"
);
identifier!(
    /// Drawn at random by each format, so a wiped drive is a different drive.
    DriveId(u64), "d{:x}"
);
identifier!(
    /// A replication group: copies of the same objects on drives in different racks.
    GroupId(u32), "g{}"
);
identifier!(
    /// One stratum of a volume's history. A volume without snapshots has only layer 0.
    LayerId(u32), "l{}"
);
