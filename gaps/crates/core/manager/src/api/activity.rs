//! What the cluster is doing, as the dashboard and `holdfast top` show it.
//!
//! Invariant: it is one manager's view since that manager started, and costs little to ask for.

use holdfast_wire::traffic::Counts;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Activity {
    /// One for each second of the last few minutes, the oldest first.
    pub samples: Vec<Sample>,
    /// Stalled volumes first, and then those that make the most requests.
    pub busiest: Vec<BusyVolume>,
    /// Present while any copy is catching up or being built.
    pub rebuild: Option<Rebuild>,
    /// The newest first.
    pub events: Vec<Event>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Sample {
    pub age_ms: u64,
    pub per_second: Counts,
    pub commits_per_second: u64,
    pub commit_p50_us: Option<u64>,
    pub commit_p99_us: Option<u64>,
    pub commit_p999_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BusyVolume {
    pub name: String,
    pub gateway: String,
    pub per_second: Counts,
    pub commit_p99_us: Option<u64>,
    /// How long it has had requests and no answer, if that is half a second or more.
    pub stalled_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Rebuild {
    pub copies_left: u64,
    pub bytes_done: u64,
    /// A copy that was only away for a while cannot know what it lacks, so this can be too low.
    pub bytes_left: u64,
    pub bytes_per_second: u64,
    /// Absent until something has been copied.
    pub seconds_left: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    pub age_ms: u64,
    pub tone: Tone,
    pub text: String,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Tone {
    Bad,
    Neutral,
    Good,
}
