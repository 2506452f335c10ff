//! From one epoch to the next: promises, votes, sync, activation and changes to the record.
//!
//! Invariant: a copy acts for a primary only in the epoch, and the incarnation, that it promised.

use crate::state::{COPIES, Image, Record, Set, State, Term, Vote};
use crate::steps::require;
use crate::{Protocol, Rule};

impl Protocol {
    /// Whether `copy` accepts a message of this term.
    pub(crate) fn follows(&self, state: &State, term: &Term, copy: usize) -> bool {
        let promised = state.copies[copy].promised;
        term.answered.has(copy)
            && (term.same_incarnation.has(copy) || !self.obeys(Rule::Incarnations))
            && (promised == term.epoch || promised > term.epoch && !self.obeys(Rule::Promise))
    }

    pub(crate) fn votes(&self, record: &Record, copy: usize, image: &Image) -> bool {
        record.counted().has(copy)
            && (record.open_vote
                || image.activated.0 >= record.counted_since[copy]
                || !self.obeys(Rule::VoteOnlyOnceActivated))
    }

    pub(crate) fn begin(
        &self,
        state: &mut State,
        primary: usize,
        round: u8,
        fetch: bool,
    ) -> Option<()> {
        let own = &mut state.copies[primary];
        if fetch {
            require(state.etcd.config > own.record.config)?;
            own.record = state.etcd;
        }
        require(usize::from(own.record.primary) == primary)?;
        let epoch = (own.record.config, round);
        require(epoch > own.promised.max(own.cache.activated))?;
        // Skipping rounds is only of use to get above what some copy has seen.
        let previous = (epoch.0, round - 1);
        let seen = state.copies.iter().any(|c| c.promised.max(c.cache.activated) == previous);
        require(round == 1 || seen)?;
        state.copies[primary].term = Some(Term { epoch, ..Term::default() });
        state.peerings += 1;
        self.promise(state, primary, primary)
    }

    /// A repeated prepare may reach a copy that has restarted. Only the first answer counts.
    pub(crate) fn promise(&self, state: &mut State, primary: usize, copy: usize) -> Option<()> {
        let (record, mut term) = (state.copies[primary].record, state.copies[primary].term?);
        let asked = &mut state.copies[copy];
        require(record.config >= asked.record.config)?;
        require(term.epoch > asked.promised.max(asked.cache.activated))?;
        require(record.counted().has(copy) || term.serving)?;
        (asked.record, asked.promised, asked.term) = (record, term.epoch, None);
        if !term.answered.has(copy) {
            term.answered.put(copy, true);
            term.same_incarnation.put(copy, true);
            let Image { activated, head, .. } = asked.cache;
            let vote = Vote { activated, head, unbroken: asked.unbroken };
            term.votes[copy] = self.votes(&record, copy, &asked.cache).then_some(vote);
        }
        state.copies[primary].term = Some(term);
        Some(())
    }

    pub(crate) fn choose(&self, state: &mut State, primary: usize) -> Option<()> {
        let own = &mut state.copies[primary];
        let term = own.term.as_mut().filter(|term| term.chosen.is_none())?;
        let votes = || (0..).zip(term.votes).filter_map(|(copy, vote)| Some((copy, vote?)));
        let one_is_enough = own.record.open_vote
            || votes().any(|(_, vote)| vote.unbroken)
            || !self.obeys(Rule::TwoVotes);
        require(votes().count() >= 2 || one_is_enough)?;
        let by_epoch = self.obeys(Rule::ActivatedBeforeHead);
        let (authority, best) =
            votes().max_by_key(|(_, vote)| (by_epoch.then_some(vote.activated), vote.head))?;
        term.synced = Set::of(|copy| {
            let equal = term.votes[copy]
                .is_some_and(|vote| (vote.activated, vote.head) == (best.activated, best.head));
            copy == usize::from(authority) || equal && !self.obeys(Rule::SyncOnEqualHistory)
        });
        term.chosen = Some((authority, best));
        Some(())
    }

    /// Flushed at once: a pull that a cut undoes is the same as none.
    fn pull(&self, state: &mut State, puller: usize, source: usize) {
        let theirs = state.copies[source].cache.block;
        let own = &mut state.copies[puller].cache;
        if theirs.0 > own.settled || own.block.0 > own.settled && self.obeys(Rule::SyncTakesBack) {
            own.block = theirs;
        }
        state.copies[puller].flush();
    }

    pub(crate) fn sync(&self, state: &mut State, primary: usize, copy: usize) -> Option<()> {
        let term = state.copies[primary].term?;
        let authority = usize::from(term.chosen?.0);
        require(!term.synced.has(copy))?;
        require(self.follows(state, &term, copy) && self.follows(state, &term, authority))?;
        self.pull(state, copy, authority);
        state.copies[primary].term.as_mut()?.synced.put(copy, true);
        Some(())
    }

    pub(crate) fn activate(&self, state: &mut State, primary: usize, copy: usize) -> Option<()> {
        let (record, mut term) = (state.copies[primary].record, state.copies[primary].term?);
        require(term.synced.has(copy) && !term.activated.has(copy))?;
        require(self.follows(state, &term, copy))?;
        let own = &mut state.copies[copy];
        (own.cache.activated, own.cache.head) = (term.epoch, term.chosen?.1.head);
        own.unbroken = true;
        if self.obeys(Rule::DurableActivation) {
            own.flush();
        }
        term.activated.put(copy, true);
        let enough = match self.obeys(Rule::ActivateEveryCopy) {
            true => term.activated == record.counted(),
            false => term.activated.has(primary),
        };
        term.serving = enough && !(record.open_vote && self.obeys(Rule::CloseVoteFirst));
        state.copies[primary].term = Some(term);
        Some(())
    }

    pub(crate) fn catch_up(&self, state: &mut State, primary: usize, copy: usize) -> Option<()> {
        let term = state.copies[primary].term?;
        require(!state.copies[primary].record.counted().has(copy))?;
        require(self.follows(state, &term, copy))?;
        self.pull(state, copy, primary);
        let source = state.copies[primary].cache;
        let own = &mut state.copies[copy];
        (own.cache.head, own.cache.settled) = (source.head, source.settled.max(own.cache.settled));
        own.flush();
        Some(())
    }

    /// Stands for every proposer: a primary, a polling follower or a manager. It allows more than
    /// they do, since a copy may be counted without having caught up.
    pub(crate) fn propose(&self, state: &mut State, primary: usize, counted: Set) -> Option<()> {
        require(state.proposed.is_none())?;
        let record = state.etcd;
        let voters = || counted.iter().filter(|&c| self.votes(&record, c, &state.copies[c].disk));
        let one_is_enough =
            !self.obeys(Rule::KeepTwoVoters) && voters().any(|copy| state.copies[copy].unbroken);
        require(record.counted().has(primary) && (voters().count() >= 2 || one_is_enough))?;

        let config = record.config + 1;
        let counted_since: [u8; COPIES] = std::array::from_fn(|copy| {
            let since = record.counted_since[copy];
            u8::from(counted.has(copy)) * if since == 0 { config } else { since }
        });
        let closes = state.copies[primary].term.is_some_and(|term| {
            term.epoch.0 == record.config && counted.iter().all(|copy| term.activated.has(copy))
        });
        let open_vote = record.open_vote && !closes;
        state.proposed = Some(Record { config, primary: primary as u8, counted_since, open_vote });
        if self.bounds.delayed_proposals { Some(()) } else { self.swap(state) }
    }
}
