//! How a copy that has begun to follow an epoch comes to hold all that went before.
//!
//! Invariant: an epoch is activated only behind a finished sync, and a sync is finished only once this
//! copy has applied every operation that its sources had.

use std::collections::VecDeque;

use holdfast_block::{Version, VolumeId};
use holdfast_map::COPIES;
use holdfast_store::{Refusal, Ticket};
use holdfast_wire::peer::{Fence, Follow, Gap, Holder, Lineage, Pulled, ReplicaInfo};

use super::broken::Broken;
use crate::commit::Position;
use crate::context::{Context, Rare};
use crate::copy::doubt::Doubt;
use crate::copy::member::damage::Damage;
use crate::copy::member::delta::DeltaStage;
use crate::copy::member::history::History;
use crate::copy::member::pull::{Goal, Pull};
use crate::copy::member::sync::Sync;
use crate::copy::member::undo;
use crate::copy::metadata::{self, HardState, Intact};
use crate::copy::{saved_fences, votes};

pub struct CatchUp {
    pub(super) stage: Stage,
    /// Those that follow the present one.
    next_syncs: VecDeque<Sync>,
    pub delta: DeltaStage,
    /// Given if it is a successor whose gap is filled beneath its writes after this one.
    gap_filled_at: Option<Version>,
    /// The history that the sync leads to.
    lineage: Lineage,
    /// It applies the operations after this one itself.
    joined: Version,
    source_pruned_through: Version,
    source_shared_by_three: Version,
    /// The furthest that any source had got when it answered.
    source_head: Version,
    /// Where it was when the present sync had nothing left to pull or to wait for.
    pulled_at: Option<Position>,
    /// What `source_head` was when the last pull began to accuse its source.
    accused_at: Version,
}

pub(super) enum Stage {
    Syncing(Box<Sync>),
    /// Whole, and waiting for that to be durable.
    Sealing(Ticket),
    Ready,
    /// A standby, which takes the epoch's operations and is never whole.
    Witnessing,
}

impl CatchUp {
    pub fn start(
        cx: &mut Context,
        joined: Position,
        follow: &Follow,
        history: &History,
        own: &ReplicaInfo,
    ) -> Self {
        let record = &cx.route.record;
        let (mut delta, mut syncs) = (DeltaStage::Unwanted, Vec::new());
        if let [_, later @ ..] = &follow.roll_forward[..] {
            // An earlier delta passes over a block that has a later write. If that write was cut off,
            // it must be gone by then, and only the delta that reaches it can tell.
            syncs.extend(later.iter().rev().filter_map(|&it| Sync::judge_writes(cx, it)));
            syncs.extend(follow.roll_forward.iter().map(|&it| Sync::roll_forward(cx, it)));
        } else {
            (delta, syncs) = DeltaStage::start(cx, joined.epoch, follow, own);
            if let Some(after) = follow.tail_after.filter(|_| follow.source != cx.me()) {
                syncs.insert(0, Sync::tail(cx, follow.source, after));
            }
            if let Some(after) = follow.check_after.filter(|_| follow.source == cx.me()) {
                syncs.insert(0, Sync::check(cx, after));
            }
            if !cx.is_standby() {
                let is_voter = votes::votes(record, cx.me(), own);
                let sync = Sync::start(cx, follow, &history.hard_state, is_voter);
                syncs.push(sync.knowing(cx, &history.prunes));
            }
        }
        // A joiner is sent only what is saved.
        if record.awaits(cx.me()) || !follow.background {
            syncs.iter_mut().for_each(|sync| sync.saved_through = follow.settled);
        }
        let mut next_syncs = VecDeque::from(syncs);
        Self {
            stage: next_syncs.pop_front().map_or(Stage::Witnessing, |it| Stage::Syncing(it.into())),
            next_syncs,
            delta,
            gap_filled_at: undo::gap_filled_at(history, &follow.roll_forward),
            lineage: follow.lineage.clone(),
            joined: joined.version(),
            source_pruned_through: follow.pruned_through,
            source_shared_by_three: follow.shared_by_three,
            source_head: Version::ZERO,
            pulled_at: None,
            accused_at: Version::ZERO,
        }
    }

    pub fn is_ready(&self) -> bool {
        matches!(self.stage, Stage::Ready)
    }

    /// Whether it is whole, and keeps no delta.
    pub fn is_over(&self) -> bool {
        self.is_ready() && matches!(self.delta, DeltaStage::Unwanted)
    }

    /// Whether it holds every write so far, or every one since its delta's base. Otherwise what lies
    /// beneath the next may be stale, and its catch-up would skip that block, so it must not be kept.
    pub fn is_complete(&self) -> bool {
        self.is_ready() || matches!(self.delta, DeltaStage::Kept)
    }

    /// A witness repairs what it holds too, since it is the third copy of that.
    pub fn can_repair(&self) -> bool {
        matches!(self.stage, Stage::Ready | Stage::Witnessing)
    }

    pub fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Syncing(_) | Stage::Sealing(_))
            || matches!(self.delta, DeltaStage::Sealing(..))
    }

    pub fn is_whole(&self) -> bool {
        matches!(self.stage, Stage::Sealing(_) | Stage::Ready)
    }

    pub fn owes_delta_or_tail(&self) -> bool {
        self.delta.is_owed()
            || matches!(&self.stage, Stage::Syncing(it) if matches!(it.goal, Goal::Tail { .. }))
    }

    pub fn sync(&mut self) -> Option<&mut Sync> {
        if let Stage::Syncing(sync) = &mut self.stage { Some(sync) } else { None }
    }

    pub fn pulls(&mut self) -> impl Iterator<Item = &mut Pull> {
        self.sync().into_iter().flat_map(Sync::pulls)
    }

    /// A source that is ahead shows a later write or a removal in the place of what this copy lacks.
    /// The sync leaves that to the operation itself, which may never come: the primary may have
    /// stopped sending, and a power cut may then undo it.
    pub fn note_source_head(&mut self, head: Version) {
        self.source_head = self.source_head.max(head);
    }

    pub fn note_accusation(&mut self) {
        self.accused_at = self.source_head;
    }

    pub fn accused_at(&self) -> Version {
        self.accused_at
    }

    /// For an answer that no pull awaits.
    pub fn handle_pulled(
        &mut self,
        cx: &mut Context,
        position: Position,
        id: u64,
        answer: Option<Pulled>,
    ) -> Result<(), Broken> {
        self.sync().map_or(Ok(()), |sync| Ok(sync.handle_pulled(cx, position, id, answer)?))
    }

    /// Says whether the primary must be told of what it has achieved.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        (position, settled): (Position, Version),
        history: &mut History,
        damage: &mut Damage,
    ) -> Result<bool, Broken> {
        let mut has_news = false;
        // Ahead of the first removal, which a crash must not leave behind without it.
        if let Stage::Syncing(sync) = &mut self.stage
            && sync.has_met_a_merge
        {
            sync.share_prunes(&mut history.prunes);
            history.inherit_pruning(cx, self.source_pruned_through)?;
        }
        while let Stage::Syncing(sync) = &mut self.stage
            && sync.advance(cx, position, damage)?
            && position.has_passed(self.source_head)
        {
            if sync.is_only_doubtful {
                let next = self.next_syncs.pop_front().expect("the deltas themselves follow");
                self.stage = Stage::Syncing(next.into());
                continue;
            }
            let (goal, is_background) = (sync.goal, sync.is_background());
            let pulled_at = *self.pulled_at.get_or_insert(position);
            let last = self.head_at(pulled_at);
            // If one of its writes up to there were cut off, this drive would lack the block beneath.
            // They are settled once the group serves, for which it needs no sync in the background.
            // A recruit that waits here is made a witness.
            let is_recruit = matches!(goal, Goal::Sync { .. }) && !cx.route.record.open_vote;
            if (is_background || is_recruit)
                && settled < last
                && cx.local.store.has_tail(cx.group())
                && undo::has_gap(cx, history)
            {
                break;
            }
            self.finish_sync(cx, (position, settled), goal, history, damage)?;
            has_news |= matches!(goal, Goal::Tail { .. });
        }
        has_news |= self.delta.advance(cx);
        if let Stage::Sealing(ticket) = self.stage
            && cx.is_durable(ticket)
        {
            (self.stage, has_news) = (Stage::Ready, true);
            // The managers wait for each copy's word before they remove a surplus member.
            cx.shared.post.has_news |= cx.route.record.members.len() > COPIES;
        }
        Ok(has_news)
    }

    fn finish_sync(
        &mut self,
        cx: &mut Context,
        (position, settled): (Position, Version),
        goal: Goal,
        history: &mut History,
        damage: &mut Damage,
    ) -> Result<(), Refusal> {
        assert!(position.has_passed(self.source_head), "a sync has left a block out");
        damage.save(cx);
        let (next, pulled_at) = (self.next_syncs.pop_front(), self.pulled_at.take());
        let claims_more_of_the_past = match goal {
            Goal::Delta { delta, .. } => history.delta.is_some_and(|last| delta.base < last.base),
            Goal::Tail { .. } => false,
            Goal::RollForward(_) => next.is_none(),
            Goal::Sync { .. } | Goal::Repair | Goal::Check => true,
        };
        if claims_more_of_the_past {
            let pulled_at = pulled_at.expect("the sync has pulled all").version();
            let through = self.gap_filled_at.unwrap_or(pulled_at);
            undo::fill_gap(cx, history, through)?;
        }
        if next.is_some() || cx.is_standby() {
            let head = self.head_at(position);
            self.stage = next.map_or(Stage::Witnessing, |next| Stage::Syncing(next.into()));
            return self.delta.finish(cx, goal, (&self.lineage, head), history);
        }
        let ticket = self.seal(cx, (position, settled), history)?;
        (self.stage, history.sealed) = (Stage::Sealing(ticket), Some(ticket));
        damage.retain_volumes(|volume| !saved_fences::is_deleted(cx, volume));
        damage.try_again();
        Ok(())
    }

    pub fn head_at(&self, position: Position) -> Version {
        if position.held == 0 { self.lineage.last() } else { position.version() }
    }

    /// Records that the copy is whole.
    fn seal(
        &mut self,
        cx: &mut Context,
        (position, settled): (Position, Version),
        history: &mut History,
    ) -> Result<Ticket, Refusal> {
        let epoch = position.epoch;
        assert!(matches!(self.stage, Stage::Syncing(_)), "a sync ends only once");
        assert!(epoch >= history.hard_state.activated, "a copy never returns to an older epoch");
        assert!(!cx.is_standby(), "a standby is never whole");
        (history.caught_up_in, history.hard_state.intact) = (epoch, Intact::ToItsHead);
        history.hard_state.doubt.0 = Doubt::NONE;
        history.prunes.resume_from(self.joined);
        if !self.lineage.contains(history.hard_state.settled) {
            history.hard_state.settled = Version::ZERO;
        }
        history.settle(cx, settled);
        let own = Some(history.hard_state.shared_by_three).filter(|&it| self.lineage.contains(it));
        history.hard_state.shared_by_three =
            self.source_shared_by_three.max(own.unwrap_or_default());
        if cx.route.record.counts(cx.me()) {
            history.hard_state =
                HardState { activated: epoch, outdated: false, ..history.hard_state };
            history.unbroken = true;
        }
        let head = self.head_at(position);
        metadata::save_lineage(cx, &self.lineage)?;
        let ticket = cx.submit(history.hard_state.as_change(cx.release()), Some(head))?;
        match history.delta.take_if(|_| history.hard_state.activated == epoch) {
            Some(_) => {
                metadata::save_stretches(cx, &[])?;
                cx.submit(metadata::set_delta(cx.release(), None), None)
            }
            None => Ok(ticket),
        }
    }

    /// A delete needs the group to serve, and that needs this sync, which may need the room that the
    /// delete would make. A delete is final, so the copy can go ahead with it alone.
    pub fn purge_early(&mut self, cx: &mut Context, volume: VolumeId) -> Result<(), Broken> {
        let holds_up_group = matches!(&self.stage, Stage::Syncing(sync) if !sync.is_background());
        if holds_up_group && !saved_fences::is_deleted(cx, volume) {
            cx.count(Rare::PurgedEarly);
            let fence = Fence { holder: Holder::Nobody(Gap::of(volume)), ..Fence::default() };
            match saved_fences::set(cx, volume, Some(fence), None) {
                // The volume has no fence here, so there is no room to be had from it.
                Err(Refusal::Full) => {}
                outcome => drop(outcome?),
            }
        }
        Ok(())
    }
}
