//! How much a manager's word counts, which only the map that it speaks for can say.
//!
//! Invariant: words are added up only if they name the same council.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// A digest of the map's record of who the managers are.
    pub council: u64,
    /// Among the members, and among those who are to follow them. Both are alike between changes.
    pub shares: [Share; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub is_member: bool,
    pub members: u16,
}

impl Vote {
    /// Of a member of a council that is not changing.
    pub fn one_of(members: u16, council: u64) -> Self {
        Self { council, shares: [Share { is_member: true, members }; 2] }
    }

    /// Whether these, each from another manager, include most of some council.
    pub fn are_most(votes: impl Iterator<Item = Self> + Clone) -> bool {
        votes.clone().any(|vote| {
            let alike = votes.clone().filter(|it| it.council == vote.council);
            (0..vote.shares.len()).all(|list| {
                let present = alike.clone().filter(|it| it.shares[list].is_member).count();
                2 * present > vote.shares[list].members.into()
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn votes_count_only_within_one_council_and_in_both_of_its_lists() {
        let are_most = |votes: &[Vote]| Vote::are_most(votes.iter().copied());
        let (old, new) = (Vote::one_of(3, 1), Vote::one_of(5, 3));
        assert!(are_most(&[old, old]) && are_most(&[old, new, new, new]));
        assert!(!are_most(&[old, new, new]) && !are_most(&[Vote::default()]));

        let staying = Vote { council: 2, shares: [old.shares[0], new.shares[0]] };
        let mut joining = staying;
        joining.shares[0].is_member = false;
        assert!(are_most(&[staying, staying, joining]));
        assert!(!are_most(&[staying, staying]) && !are_most(&[staying, joining, joining]));
    }
}
