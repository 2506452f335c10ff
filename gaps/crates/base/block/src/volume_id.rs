//! A volume's identity.
//!
//! Invariant: each new id is higher than the last one that the map remembers, and differs by chance
//! from any that the map has forgotten. Objects, checksums, fences, permits and credentials all
//! name a volume by its whole id, so a new volume inherits nothing from a forgotten one.

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const RANDOM_BITS: u32 = 30;
const RANDOM_MASK: u64 = (1 << RANDOM_BITS) - 1;

/// A virtual disk, or a snapshot's export: a serial number of 32 bits, and then 30 random bits.
///
/// It is written like `v12-0badcafe`, in JSON too, where many readers would round so large a number.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VolumeId(pub u64);

impl VolumeId {
    /// The two highest bits are left free, so that an id can be part of a 64-bit key.
    pub const MAX: Self = Self::new(u32::MAX, RANDOM_MASK);

    /// No volume has this id. Each group keeps its catalog of the map's records under it.
    pub const CATALOG: Self = Self::MAX;

    /// Only the lowest bits of `entropy` are used.
    pub const fn new(number: u32, entropy: u64) -> Self {
        Self((number as u64) << RANDOM_BITS | entropy & RANDOM_MASK)
    }

    pub fn number(self) -> u32 {
        (self.0 >> RANDOM_BITS) as u32
    }

    /// The id for the next volume. `None` once every number has been used.
    pub fn next(self, entropy: u64) -> Option<Self> {
        let number = self.number().checked_add(1).filter(|&it| it < Self::CATALOG.number())?;
        Some(Self::new(number, entropy))
    }

    /// Which of a gateway's lanes serves it. Volumes take the lanes in turn.
    pub fn lane_among(self, lanes: u16) -> u16 {
        (self.number() % u32::from(lanes.max(1))) as u16
    }
}

impl fmt::Display for VolumeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v{}-{:08x}", self.number(), self.0 & RANDOM_MASK)
    }
}

impl fmt::Debug for VolumeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

const MALFORMED: &str = "not a volume's id, which looks like v12-0badcafe";

impl FromStr for VolumeId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (number, random) = text.strip_prefix('v')?.split_once('-')?;
            let random = u64::from_str_radix(random, 16).ok().filter(|&it| it <= RANDOM_MASK)?;
            Some(Self::new(number.parse().ok()?, random))
        };
        parse().ok_or(MALFORMED)
    }
}

impl Serialize for VolumeId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            serializer.serialize_u64(self.0)
        }
    }
}

impl<'de> Deserialize<'de> for VolumeId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?.parse().map_err(D::Error::custom);
        }
        let id = Self(u64::deserialize(deserializer)?);
        if id <= Self::MAX { Ok(id) } else { Err(D::Error::custom(MALFORMED)) }
    }
}

impl JsonSchema for VolumeId {
    fn schema_name() -> Cow<'static, str> {
        "VolumeId".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "Identifies one volume for ever. No later volume has the same id.",
            "type": "string",
            "pattern": "^v[0-9]+-[0-9a-f]{8}$",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BLOCK_BYTES, ChecksumKey, ObjectKey};

    #[test]
    fn a_number_that_is_given_twice_names_two_volumes_with_different_checksums() {
        let last = VolumeId::new(7, u64::MAX);
        let [forgotten, new] = [1, 2].map(|entropy| last.next(entropy).unwrap());
        assert!(last < forgotten && last < new && forgotten.number() == new.number());
        let [of_forgotten, of_new] = [forgotten, new].map(|volume| {
            let object = ObjectKey { volume, ..ObjectKey::default() };
            ChecksumKey::new([1; 32]).of_block(object, 0, &[9; BLOCK_BYTES])
        });
        assert_ne!(of_forgotten, of_new);
    }

    #[test]
    fn an_id_is_read_back_from_its_text_and_nothing_else_is() {
        for id in [VolumeId::default(), VolumeId::new(12, 0x0bad_cafe), VolumeId::MAX] {
            assert_eq!(id.to_string().parse(), Ok(id));
        }
        for text in ["", "12", "v12", "v12-40000000", "v4294967296-00000000"] {
            assert!(text.parse::<VolumeId>().is_err(), "{text}");
        }
    }
}
