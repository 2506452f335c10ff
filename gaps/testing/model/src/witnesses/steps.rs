//! All that can happen next in the model of witnesses.
//!
//! Invariant: a step that returns `None` is not possible in that state.

use super::state::{
    BLOCKS, Contents, Delta, Drive, LOST, MEMBERS, Operation, Running, State, Term,
};
use super::{Rule, Witnesses};
use crate::state::Set;
use crate::steps::require;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Ends the running epoch, and starts one from the answers of these drives.
    Peer {
        answering: Set,
    },
    Activate {
        drive: usize,
    },
    /// A witness takes every block that is newer than a base. That is the last saved write, unless it
    /// is a lone survivor's member.
    TakeDelta {
        drive: usize,
    },
    /// While the group serves, it goes back to the base that three copies shared.
    WidenDelta {
        drive: usize,
    },
    Write {
        block: usize,
    },
    /// The drive makes the epoch's next write durable.
    Flush {
        drive: usize,
    },
    /// An uncounted member that is catching up copies a block from the authority.
    Pull {
        drive: usize,
        block: usize,
    },
    Swap {
        counted: Set,
        witnesses: Set,
    },
    /// A drive that writes do not wait for begins to follow. A standby takes a delta from here on.
    Invite {
        drive: usize,
    },
    /// A member that follows has pulled all that it lacked.
    CatchUp {
        drive: usize,
    },
    /// The primary numbers an operation that takes up the next record.
    Change,
    Erase {
        drive: usize,
    },
    TakeImage {
        drive: usize,
    },
    RestoreImage,
}

impl Witnesses {
    pub(super) fn sets(&self) -> impl Iterator<Item = Set> + use<> {
        (0..1 << (MEMBERS + self.bounds.standbys)).map(Set)
    }

    pub(super) fn candidates(&self, state: &State, steps: &mut Vec<Step>) {
        if state.peerings < self.bounds.peerings {
            steps.extend(self.sets().map(|answering| Step::Peer { answering }));
        }
        if state.etcd.config <= self.bounds.swaps {
            for counted in (1..1 << MEMBERS).map(Set) {
                steps.extend(self.sets().map(|witnesses| Step::Swap { counted, witnesses }));
            }
        }
        steps.extend((0..BLOCKS).map(|block| Step::Write { block }));
        steps.push(Step::RestoreImage);
        steps.extend(self.bounds.changes_in_epoch.then_some(Step::Change));
        for drive in 0..MEMBERS + self.bounds.standbys {
            steps.extend([Step::Activate { drive }, Step::Flush { drive }]);
            steps.extend([Step::Erase { drive }, Step::TakeImage { drive }]);
            steps.push(Step::TakeDelta { drive });
            if self.bounds.all_take_deltas {
                steps.push(Step::WidenDelta { drive });
            }
            if self.bounds.changes_in_epoch {
                steps.extend([Step::Invite { drive }, Step::CatchUp { drive }]);
            }
            if self.bounds.lone_survivor && drive < MEMBERS {
                steps.extend((0..BLOCKS).map(|block| Step::Pull { drive, block }));
            }
        }
        steps.retain(|step| match *step {
            _ if !self.bounds.only_witnesses_change => true,
            Step::Peer { answering: copies } | Step::Swap { counted: copies, .. } => {
                copies == Set(0b11)
            }
            Step::Erase { .. } => false,
            _ => true,
        });
    }

    pub(super) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Peer { answering } => {
                let start = self.choose(state, answering)?;
                state.peerings += 1;
                // A run ends with a lost block, so the properties need excuse none that is older.
                require(!start.blocks.contains(&LOST))?;
                let (epoch, record) = ((state.etcd.config, 2 + state.peerings), state.etcd.clone());
                state.running = Some(Running::new(epoch, record, start));
            }
            Step::Activate { drive } => {
                let Running { epoch, ref record, start, ref log, .. } = *state.running.as_ref()?;
                require(
                    log.is_empty() && record.counts(drive) && state.drives[drive].activated < epoch,
                )?;
                state.drives[drive] =
                    Drive { activated: epoch, contents: start, ..Drive::default() };
            }
            Step::TakeDelta { drive } => {
                let running = state.running.as_ref().filter(|it| it.following.has(drive))?;
                require(self.owes_delta(running, drive, &state.drives[drive]))?;
                self.take_delta(state, drive, running.start)?;
            }
            Step::WidenDelta { drive } => self.widen_delta(state, drive)?,
            Step::Write { block } => {
                require(state.writes < self.bounds.writes && self.is_serving(state))?;
                let running = state.running.as_mut()?;
                let (awaited, counted) =
                    (running.record.awaited_set(), running.record.counted_set());
                let (version, block) = (running.next_version(), Some(block));
                running.log.push(Operation { version, block, awaited, counted });
                state.writes += 1;
            }
            Step::Invite { drive } => self.invite(state, drive)?,
            Step::CatchUp { drive } => self.catch_up(state, drive)?,
            Step::Change => self.change(state)?,
            Step::Flush { drive } => self.flush(state, drive)?,
            Step::Pull { drive, block } => {
                let running = state.running.as_ref()?;
                let own = &mut state.drives[drive].contents.blocks[block];
                require(!running.record.counts(drive) && own.0 != running.epoch)?;
                *own = running.start.blocks[block];
            }
            Step::Swap { counted, witnesses } => self.swap(state, counted, witnesses)?,
            Step::Erase { drive } => {
                let has_served = |it: &Term| state.drives[it.drive].has_served_since(it.since);
                let is_relieved = state.etcd.awaited().all(has_served)
                    || !self.obeys(Rule::EraseOnlyOnceRelieved);
                require(drive >= MEMBERS && !state.etcd.awaits(drive) && is_relieved)?;
                // It has heard of this config, so it takes nothing more from an earlier one.
                state.running.take_if(|running| running.record.awaits(drive));
                state.running.iter_mut().for_each(|running| running.following.put(drive, false));
                state.third_copy_erased |=
                    self.bounds.all_take_deltas && state.drives[drive].delta.is_some();
                state.drives[drive] = Drive::default();
            }
            Step::TakeImage { drive } => {
                require(state.image.is_none() && state.old_images < self.bounds.old_images)?;
                state.image = Some((drive, state.drives[drive]));
            }
            Step::RestoreImage => {
                let (drive, image) = state.image.take()?;
                state.drives[drive] = image;
                state.old_images += 1;
                state.restored = self.bounds.all_take_deltas.then_some(drive);
                state.running = None;
                self.restore_a_second_image(state, drive);
            }
        }
        Some(())
    }

    pub(super) fn is_serving(&self, state: &State) -> bool {
        let Some(running) = &state.running else { return false };
        let is_active = |term: &Term| state.drives[term.drive].activated == running.epoch;
        let owes = |(drive, own)| self.owes_delta(running, drive, own);
        let must_wait = state.drives.iter().enumerate().any(owes);
        !running.log.is_empty()
            || running.record.counted().all(is_active)
                && (!must_wait || !self.obeys(Rule::WritesWaitForTheDelta))
    }

    /// Whether the group waits for this witness to take a delta.
    fn owes_delta(&self, running: &Running, drive: usize, own: &Drive) -> bool {
        let record = &running.record;
        let takes_one =
            self.bounds.all_take_deltas || (drive < MEMBERS && record.has_one_whole_copy());
        takes_one
            && record.awaits(drive)
            && !record.counts(drive)
            && own.delta.is_none_or(|delta| delta.epoch < running.epoch)
    }

    /// `start` is the group's contents at the point from which the drive follows.
    pub(super) fn take_delta(
        &self,
        state: &mut State,
        drive: usize,
        start: Contents,
    ) -> Option<()> {
        let &Running { epoch, ref record, .. } = state.running.as_ref()?;
        let own = &mut state.drives[drive];
        let saved = state.saved.head;
        let goes_on = own.delta_reaches(saved) || !self.obeys(Rule::DeltaGoesOnOnlyWithoutAGap);
        let (base, floor) = match own.delta.filter(|_| goes_on) {
            _ if drive < MEMBERS && record.has_one_whole_copy() => (state.base, state.base),
            Some(last) => (last.base, saved),
            None => (saved, saved),
        };
        if let Some(last) = own.delta.filter(|last| last.base < base && self.bounds.all_take_deltas)
            && self.obeys(Rule::WitnessKeepsItsStretches)
        {
            let has_missed_none = !self.obeys(Rule::StretchEndsAtTheGap);
            let through = if has_missed_none { saved } else { own.contents.head.min(saved) };
            own.stretch = own.stretch.or((last.base < through).then_some((last.base, through)));
        }
        let is_whole = drive < MEMBERS && self.holds_through(own, base);
        if self.bounds.all_take_deltas && self.holds_through(own, state.shared_by_three) {
            own.settled = state.shared_by_three;
        }
        for (own, theirs) in own.contents.blocks.iter_mut().zip(start.blocks) {
            if theirs.max(*own) > floor && self.obeys(Rule::DeltaHoldsTheTail) {
                *own = theirs;
            }
        }
        if own.contents.head.0 < epoch || own.contents.head < start.head {
            own.contents.head = start.head;
        }
        (own.delta, own.has_gap) = (Some(Delta { base, is_whole, epoch }), false);
        if !self.obeys(Rule::StandbyIsNeverWhole) {
            own.settled = start.head;
        }
        Some(())
    }

    /// The source has every write that has been numbered, and the witness may have only the first.
    fn widen_delta(&self, state: &mut State, drive: usize) -> Option<()> {
        let running @ &Running { epoch, ref record, start, .. } = state.running.as_ref()?;
        let (own, base) = (&mut state.drives[drive], state.shared_by_three);
        let delta = own.delta.filter(|delta| delta.epoch == epoch && delta.base > base)?;
        require(drive >= MEMBERS || !record.has_one_whole_copy())?;
        let (source, head) = (running.after(running.log.len()), own.contents.head);
        require(source.head == head || !self.obeys(Rule::DeltaAwaitsWhatItSkipped))?;
        for (own, theirs) in own.contents.blocks.iter_mut().zip(source.blocks) {
            if theirs.max(*own) > base && theirs <= head {
                *own = theirs;
            }
        }
        (own.delta, own.stretch) = (Some(Delta { base, ..delta }), None);
        if !self.obeys(Rule::DeltaLeavesTheHead) {
            own.contents.head = start.head;
        }
        Some(())
    }

    /// The harshest second image is of a standby, from before it held anything.
    fn restore_a_second_image(&self, state: &mut State, first: usize) {
        if state.old_images < self.bounds.old_images && first != MEMBERS {
            state.drives[MEMBERS] = Drive { outdated: true, ..Drive::default() };
        }
        state.old_images = self.bounds.old_images;
    }

    fn flush(&self, state: &mut State, drive: usize) -> Option<()> {
        let running = state.running.as_ref().filter(|it| it.following.has(drive))?;
        let own = &mut state.drives[drive];
        let next = running.log.get(running.reached(own.contents.head))?;
        let is_saved = next.version <= state.saved.head;
        require(next.awaited.has(drive) || running.record.awaits(drive) || is_saved)?;
        own.contents.apply(next);
        own.outdated = false;
        if next.block.is_none() && next.counted.has(drive) {
            *own = Drive { activated: running.epoch, contents: own.contents, ..Drive::default() };
        }
        self.report(state)
    }

    /// The earliest report promises the most, so a write is reported durable as soon as it may be.
    pub(super) fn report(&self, state: &mut State) -> Option<()> {
        let running = state.running.as_ref()?;
        for (index, next) in running.log.iter().enumerate().skip(running.reached(state.saved.head))
        {
            let needed =
                if self.obeys(Rule::WaitForWitnesses) { next.awaited } else { next.counted };
            if needed.iter().any(|it| running.reached(state.drives[it].contents.head) <= index) {
                break;
            }
            state.saved = running.after(index + 1);
            // Only a lone survivor's witnesses look at it.
            if self.bounds.lone_survivor && next.counted.len() > 1 {
                state.base = state.saved.head;
            }
            if self.bounds.all_take_deltas && next.counted.len() as usize == MEMBERS {
                state.shared_by_three = state.saved.head;
            }
        }
        Some(())
    }

    /// Stands for every proposer. It allows more than they do: a copy may be counted without having
    /// caught up, and a lone survivor need not have been proven.
    fn swap(&self, state: &mut State, counted: Set, witnesses: Set) -> Option<()> {
        let awaited = Set(counted.0 | witnesses.0);
        let voters = state.voters().filter(|&drive| counted.has(drive)).count();
        let members = awaited.iter().filter(|&drive| drive < MEMBERS).count();
        require(counted.0 & witnesses.0 == 0 && awaited.len() <= 3)?;
        require(match self.bounds.lone_survivor {
            true => voters >= 1 && members >= 2,
            false => voters >= 2 && awaited.len() == 3 && members == counted.len() as usize,
        })?;
        // The members are alike, and so are the standbys, so one first swap stands for its mirrors.
        let is_first_of_its_kind = counted.has(0)
            && (awaited.has(1) || !awaited.has(2))
            && (counted.has(1) || !counted.has(2))
            && (awaited.has(MEMBERS) || !awaited.has(MEMBERS + 1));
        require(state.etcd.config > 1 || is_first_of_its_kind)?;

        let record = &mut state.etcd;
        record.config += 1;
        for term in record.terms.iter_mut().filter(|term| term.until.is_none()) {
            let goes_on = if term.is_witness { witnesses } else { counted }.has(term.drive);
            term.until = (!goes_on).then_some(record.config);
        }
        record.terms.retain(|term| term.until.is_none() || self.obeys(Rule::RememberPastTerms));
        for drive in awaited.iter() {
            if !record.awaits(drive) {
                let is_witness = witnesses.has(drive);
                record.terms.push(Term { drive, is_witness, since: record.config, until: None });
            }
        }
        Some(())
    }
}
