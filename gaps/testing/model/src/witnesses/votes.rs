//! What a new epoch starts from, given which drives answer.
//!
//! Invariant: this only looks, and only at the record and at the drives that answer.

use super::state::{Contents, Drive, LOST, State, Term};
use super::{Rule, Witnesses};
use crate::state::Set;

impl Witnesses {
    /// `None` if the group must stall.
    pub(super) fn choose(&self, state: &State, answering: Set) -> Option<Contents> {
        let rank =
            |&drive: &usize| (state.drives[drive].activated, state.drives[drive].contents.head);
        let voters: Vec<_> = state.voters().filter(|&drive| answering.has(drive)).collect();
        let Some(&best) = voters.iter().max_by_key(|drive| rank(drive)) else {
            let successions = self.successions(state, answering, None).into_iter();
            return successions.min_by_key(|it| it.blocks.contains(&LOST));
        };
        match voters.len() {
            1 => self.second(state, answering, best, &state.drives[best]).map(|(it, _)| it),
            _ => Some(state.drives[best].contents),
        }
    }

    /// Walks back through the configs. The lone voter may be an old image, and then all the other
    /// drives are honest, so any of them that has saved nothing shows that nobody has.
    /// Also gives the second, if the voter needs one.
    pub(super) fn second(
        &self,
        state: &State,
        answering: Set,
        voter: usize,
        own: &Drive,
    ) -> Option<(Contents, Option<usize>)> {
        let mut nothing_saved_since = state.etcd.config + 1;
        while own.config() < nothing_saved_since {
            let reaches = |term: &&Term| {
                term.until.is_none_or(|until| until >= nothing_saved_since)
                    || !self.obeys(Rule::PastTermsMustReachThePresent)
            };
            let speaks = |term: &&Term| {
                let abstains =
                    state.drives[term.drive].outdated && self.obeys(Rule::KnownImageAbstains);
                term.drive != voter && answering.has(term.drive) && !abstains
            };
            let terms = state.etcd.terms.iter().filter(|term| term.since < nothing_saved_since);
            let terms = terms.filter(reaches).filter(speaks);
            let is_second = |term: &&Term| {
                state.drives[term.drive].has_served_since(term.since)
                    || !self.obeys(Rule::EmptyWitnessSecondsNobody)
            };
            if let Some(second) = terms.clone().find(is_second) {
                let contents = self.rolled_forward(own, &state.drives[second.drive])?;
                return Some((contents, Some(second.drive)));
            }
            nothing_saved_since = terms.map(|term| term.since).min()?;
        }
        Some((own.contents, None))
    }

    fn rolled_forward(&self, own: &Drive, second: &Drive) -> Option<Contents> {
        let (head, epoch) = (second.contents.head, second.contents.head.0);
        if own.activated < epoch && self.obeys(Rule::RollForwardWithinAnEpoch) {
            return None;
        } else if own.activated > epoch
            || own.contents.head >= head
            || !self.obeys(Rule::RollForward)
        {
            return Some(own.contents);
        } else if second.delta.is_some_and(|delta| delta.base > own.contents.head)
            && self.bounds.changes_in_epoch
            && self.obeys(Rule::SecondReachesBack)
        {
            return None;
        } else if !self.obeys(Rule::WitnessIsNoAuthority) {
            return Some(second.contents);
        }
        let floor = match self.obeys(Rule::TakeOnlyThatEpoch) {
            true => own.contents.head.max((epoch, 0)),
            false => own.contents.head,
        };
        let blocks = std::array::from_fn(|block| match second.contents.blocks[block] {
            theirs if theirs > floor => theirs,
            _ => own.contents.blocks[block],
        });
        Some(Contents { head, blocks })
    }
}
