//! How the record changes, and what a drive does when it hears of that.
//!
//! Invariant: a drive's record only moves forward. It keeps its promise through advice and through the
//! next planned config, and through nothing else.

use super::state::{Drive, Record, State};
use super::{Planned, Rule};
use crate::state::Set;
use crate::steps::require;

impl State {
    fn replace_record(&mut self, next: Record) {
        let slot = self.old_maps.iter_mut().find(|slot| slot.is_none());
        *slot.expect("no run has more records") = Some(Record { advice: 0, ..self.etcd });
        self.etcd = next;
    }
}

impl Planned {
    /// Stands for every proposer, and for a proposal that lands however late. So a record may be
    /// planned although its epoch has ended, or the copy that it counts has fallen behind again.
    pub(super) fn swap(&self, state: &mut State, primary: usize, counted: Set) -> Option<()> {
        let record = state.etcd;
        let moves = primary != usize::from(record.primary);
        require(counted.has(primary) && record.counted().has(primary))?;
        require(counted.0 & !record.members.0 == 0 && (!moves || self.bounds.moves_the_lead))?;
        require(state.voters(&record, counted).len() >= 2)?;
        let recounted = (counted.0 ^ record.counted().0).count_ones();
        require(recounted <= 1 && (moves || recounted == 1))?;

        let (config, is_planned) = (record.config + 1, !moves || recounted == 0);
        let joined = if self.obeys(Rule::VoteComesWithTheChange) { config } else { record.config };
        let counted_since = std::array::from_fn(|drive| match record.counted_since[drive] {
            _ if !counted.has(drive) => 0,
            0 => joined,
            since => since,
        });
        let primary = primary as u8;
        state.replace_record(Record { config, primary, counted_since, is_planned, ..record });
        state.swaps += 1;
        Some(())
    }

    /// Adds an uncounted member, or takes one off. Standbys and excuses bear on even less.
    pub(super) fn advise(&self, state: &mut State, drive: usize) -> Option<()> {
        let mut next = Record { advice: state.etcd.advice + 1, ..state.etcd };
        state.advice += 1;
        if !next.counted().has(drive) {
            next.members.put(drive, !next.members.has(drive));
            state.etcd = next;
            return Some(());
        }
        require(!self.obeys(Rule::AdviceCountsNobody) && usize::from(next.primary) != drive)?;
        next.counted_since[drive] = 0;
        require(state.voters(&next, next.counted()).len() >= 2)?;
        state.replace_record(next);
        Some(())
    }

    /// etcd is lost. The newest record that these drives know is taken, if two of them vote in it.
    pub(super) fn rebuild(&self, state: &mut State, heard: Set) -> Option<()> {
        let records = heard.iter().map(|drive| state.drives[drive].record);
        let found = records.max_by_key(Record::freshness)?;
        require(state.voters(&found, heard).len() >= 2)?;
        // It skips more configs than any drive can have heard of.
        let config = state.etcd.config + 2;
        state.etcd = Record { config, advice: 0, is_planned: false, ..found };
        (state.old_maps, state.rebuilt_at) = (Default::default(), Some(config));
        heard.iter().for_each(|drive| state.drives[drive].has_embargo = true);
        Some(())
    }

    /// A record that came in a peer's message. The message is dropped unless the drive can take that.
    pub(super) fn hear_from_peer(
        &self,
        state: &mut State,
        drive: usize,
        record: Record,
    ) -> Option<()> {
        let own = &state.drives[drive];
        let is_news = record.freshness() > own.record.freshness();
        let is_from_before = state.rebuilt_at.is_some_and(|config| record.config < config);
        require(!(is_news && own.has_embargo && is_from_before))?;
        self.hear(&mut state.drives[drive], drive, record);
        Some(())
    }

    pub(super) fn hear(&self, own: &mut Drive, me: usize, record: Record) {
        let is_advice = record.config == own.record.config;
        if record.freshness() <= own.record.freshness() || (is_advice && own.runs_release_3) {
            return;
        }
        let is_next =
            record.config == own.record.config + 1 || !self.obeys(Rule::ChangesGoOneByOne);
        let goes_on = is_advice || (record.is_planned && is_next && !own.runs_release_3);
        if !goes_on {
            (own.applied, own.lead) = (None, None);
        }
        if is_advice
            && !self.obeys(Rule::AdviceCountsNobody)
            && let Some(lead) = &mut own.lead
        {
            lead.awaited = record.counted();
        }
        own.record = record;
        if !record.members.has(me) {
            (own.activated, own.contents, own.unbroken) = Default::default();
            own.applied.take_if(|_| self.obeys(Rule::ErasedCopyLeaves));
        }
    }
}
