//! A change to a volume's rate limits. Invariant: a limit that it does not name stays.

use std::num::NonZeroU64;

use holdfast_map::RateLimits;
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

/// A limit that is left out stays as it is, and `null` lifts one. At least one must be named.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewLimits {
    /// Requests of any size each second. Flushes are not counted.
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub iops: Option<Option<NonZeroU64>>,
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub bytes_per_second: Option<Option<NonZeroU64>>,
    /// Each burst is lifted with its sustained rate.
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub burst_iops: Option<Option<NonZeroU64>>,
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub burst_bytes_per_second: Option<Option<NonZeroU64>>,
    #[serde(deserialize_with = "named", skip_serializing_if = "Option::is_none")]
    pub burst_seconds: Option<Option<NonZeroU64>>,
}

pub(super) fn named<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    field: D,
) -> Result<Option<Option<T>>, D::Error> {
    Option::deserialize(field).map(Some)
}

impl NewLimits {
    pub fn over(self, old: RateLimits) -> RateLimits {
        let kept = |sustained: Option<Option<_>>, burst: Option<_>| {
            burst.filter(|_| sustained != Some(None))
        };
        RateLimits {
            iops: self.iops.unwrap_or(old.iops),
            bytes_per_second: self.bytes_per_second.unwrap_or(old.bytes_per_second),
            burst_iops: self.burst_iops.unwrap_or(kept(self.iops, *old.burst_iops)).into(),
            burst_bytes_per_second: self
                .burst_bytes_per_second
                .unwrap_or(kept(self.bytes_per_second, *old.burst_bytes_per_second))
                .into(),
            burst_seconds: self.burst_seconds.unwrap_or(*old.burst_seconds).into(),
        }
    }
}

/// A volume without bursts shows just the two limits that release 1's programs compare.
pub(super) fn without_unset_bursts<S: serde::Serializer>(
    limits: &RateLimits,
    to: S,
) -> Result<S::Ok, S::Error> {
    let sustained = [("iops", limits.iops), ("bytes_per_second", limits.bytes_per_second)];
    let bursts = [
        ("burst_iops", *limits.burst_iops),
        ("burst_bytes_per_second", *limits.burst_bytes_per_second),
        ("burst_seconds", *limits.burst_seconds),
    ];
    to.collect_map(sustained.into_iter().chain(bursts.into_iter().filter(|it| it.1.is_some())))
}

impl From<RateLimits> for NewLimits {
    fn from(all: RateLimits) -> Self {
        Self {
            iops: Some(all.iops),
            bytes_per_second: Some(all.bytes_per_second),
            burst_iops: Some(*all.burst_iops),
            burst_bytes_per_second: Some(*all.burst_bytes_per_second),
            burst_seconds: Some(*all.burst_seconds),
        }
    }
}
