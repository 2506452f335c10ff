//! A primary's signed word that its group has saved everything up to a version.
//!
//! Invariant: only servers and managers have the key. A gateway can therefore show that a group
//! has lost saved writes only if that is true.

use std::fmt;
use std::hash::Hasher;

use holdfast_block::{GroupId, Version};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SavedReceipt {
    pub version: Version,
    #[serde(with = "holdfast_format::fixint::le")]
    tag: u64,
}

impl SavedReceipt {
    /// Nothing has been saved, which needs no proof.
    pub const NONE: Self = Self { version: Version::ZERO, tag: 0 };
}

/// A receipt goes out with every commit, so its tag is SipHash, a keyed hash made for short messages.
#[derive(Clone)]
pub struct ReceiptKey {
    signer: SipHasher24,
    accepted: Vec<SipHasher24>,
}

impl ReceiptKey {
    pub(crate) fn new(signer: &[u8; 16], accepted: impl IntoIterator<Item = [u8; 16]>) -> Self {
        let accepted = accepted.into_iter().map(|it| SipHasher24::new_with_key(&it)).collect();
        Self { signer: SipHasher24::new_with_key(signer), accepted }
    }

    pub fn sign(&self, group: GroupId, version: Version) -> SavedReceipt {
        signed_by(self.signer, group, version)
    }

    pub fn has_signed(&self, group: GroupId, receipt: SavedReceipt) -> bool {
        self.accepted.iter().any(|&key| signed_by(key, group, receipt.version) == receipt)
    }
}

fn signed_by(mut mac: SipHasher24, group: GroupId, version: Version) -> SavedReceipt {
    mac.write(&group.0.to_le_bytes());
    mac.write(&version.epoch.config.to_le_bytes());
    mac.write(&version.epoch.round.to_le_bytes());
    mac.write(&version.sequence.to_le_bytes());
    SavedReceipt { version, tag: mac.finish() }
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ReceiptKey(secret)")
    }
}

#[cfg(test)]
mod tests {
    use holdfast_block::Epoch;

    use super::*;

    #[test]
    fn a_receipt_fits_one_version_of_one_group() {
        let (key, epoch) = (ReceiptKey::new(&[1; 16], [[1; 16]]), Epoch { config: 2, round: 3 });
        let receipt = key.sign(GroupId(7), epoch.at(4));
        assert!(key.has_signed(GroupId(7), receipt));
        assert!(!key.has_signed(GroupId(8), receipt));
        assert!(!ReceiptKey::new(&[2; 16], [[2; 16]]).has_signed(GroupId(7), receipt));
        let others = [Epoch { config: 3, ..epoch }.at(4), Epoch { round: 4, ..epoch }.at(4)];
        for version in others.into_iter().chain([epoch.at(5)]) {
            assert!(!key.has_signed(GroupId(7), SavedReceipt { version, ..receipt }));
        }
    }
}
