//! All that can happen next in the model of planned changes.
//!
//! Invariant: a step that returns `None` is not possible in that state.

use super::state::{DRIVES, Deed, Drive, Lead, State, Stream};
use super::{Planned, Rule};
use crate::state::{CHANGE, Set};
use crate::steps::require;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Swap {
        primary: usize,
        counted: Set,
    },
    Advise {
        drive: usize,
    },
    Rebuild {
        heard: Set,
    },
    /// A manager sends the drive the present record.
    Learn {
        drive: usize,
    },
    Restart {
        drive: usize,
    },
    /// Every counted copy promises, under the record that the primary knows.
    Peer {
        primary: usize,
    },
    Activate {
        primary: usize,
        drive: usize,
    },
    /// An uncounted member catches up, and follows from here on.
    Join {
        primary: usize,
        drive: usize,
    },
    Open {
        primary: usize,
    },
    /// The guest's next write joins the stream's queue.
    Receive {
        primary: usize,
    },
    Number {
        primary: usize,
    },
    /// The primary numbers an operation that takes up the record which it has heard of.
    Change {
        primary: usize,
    },
    /// The drive makes its next operation durable.
    Deliver {
        primary: usize,
        drive: usize,
    },
    HandOver {
        primary: usize,
    },
    TakeHandover {
        primary: usize,
        drive: usize,
    },
}

impl Planned {
    pub(super) fn sets(&self) -> impl Iterator<Item = Set> + use<> {
        (1..1 << self.bounds.members).map(Set)
    }

    pub(super) fn candidates(&self, state: &State, steps: &mut Vec<Step>) {
        let (bounds, drives) = (&self.bounds, 0..self.bounds.members);
        if bounds.rebuilds_the_map && state.rebuilt_at.is_none() {
            steps.extend(self.sets().map(|heard| Step::Rebuild { heard }));
        }
        for primary in drives.clone() {
            let (drive, own) = (primary, &state.drives[primary]);
            if state.swaps < bounds.swaps {
                steps.extend(self.sets().map(|counted| Step::Swap { primary, counted }));
            }
            steps.extend((state.advice < bounds.advice).then_some(Step::Advise { drive }));
            steps.extend((state.restarts < bounds.restarts).then_some(Step::Restart { drive }));
            steps.extend((state.peerings < bounds.peerings).then_some(Step::Peer { primary }));
            // News could only stop any other drive, as silence does.
            let is_primary = usize::from(state.etcd.primary) == drive || own.lead.is_some();
            steps.extend(
                (is_primary || !state.etcd.members.has(drive)).then_some(Step::Learn { drive }),
            );
            if own.lead.is_none() {
                continue;
            }
            steps.extend([Step::Open { primary }, Step::Receive { primary }]);
            steps.extend([Step::Number { primary }, Step::Change { primary }]);
            steps.push(Step::HandOver { primary });
            for drive in drives.clone() {
                steps.extend([Step::Activate { primary, drive }, Step::Join { primary, drive }]);
                steps.extend([
                    Step::Deliver { primary, drive },
                    Step::TakeHandover { primary, drive },
                ]);
            }
        }
    }

    pub(super) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Swap { primary, counted } => self.swap(state, primary, counted)?,
            Step::Advise { drive } => self.advise(state, drive)?,
            Step::Rebuild { heard } => self.rebuild(state, heard)?,
            Step::Learn { drive } => self.hear(&mut state.drives[drive], drive, state.etcd),
            Step::Restart { drive } => {
                let own = &mut state.drives[drive];
                let Drive { record, activated, contents, has_embargo, .. } = *own;
                let promised = activated.max(contents.head.0);
                *own = Drive {
                    record,
                    activated,
                    contents,
                    has_embargo,
                    promised,
                    ..Drive::default()
                };
                self.hear(own, drive, state.etcd);
                state.restarts += 1;
            }
            Step::Peer { primary } => self.peer(state, primary)?,
            Step::Activate { primary, drive } => {
                let lead =
                    state.drives[primary].lead.filter(|it| !it.is_serving && it.epoch.1 > 0)?;
                let own = &mut state.drives[drive];
                require(own.follows(lead.epoch) && own.activated < lead.epoch)?;
                (own.activated, own.contents, own.unbroken) = (lead.epoch, lead.start, true);
                state.endorsed = state.endorsed.max(lead.epoch.0);
            }
            Step::Join { primary, drive } => self.join(state, primary, drive)?,
            Step::Open { primary } => {
                let lead = self.writing(&mut state.drives[primary]).filter(|it| it.is_serving)?;
                require(lead.epoch > state.stream)?;
                // One that was handed over needs no opening.
                require(lead.stream.is_none_or(|stream| stream.opened_in != state.stream))?;
                let (received, numbered) = (state.saved, state.saved);
                lead.stream = Some(Stream { opened_in: lead.epoch, received, numbered });
                state.stream = lead.epoch;
            }
            Step::Receive { primary } => {
                let stream = self.writing(&mut state.drives[primary])?.stream.as_mut()?;
                require(stream.opened_in == state.stream && stream.received < self.bounds.writes)?;
                stream.received += 1;
                // Only a handover can tell a write that is queued from one that is still on its way.
                if !self.bounds.moves_the_lead {
                    self.take(state, Step::Number { primary })?;
                }
            }
            Step::Number { primary } => {
                let lead = self.writing(&mut state.drives[primary])?;
                let stream = lead.stream.as_mut().filter(|it| it.numbered < it.received)?;
                stream.numbered += 1;
                let write = Deed::Write(stream.numbered);
                lead.append(write, lead.awaited, 0);
            }
            Step::Change { primary } => self.change(&mut state.drives[primary], primary)?,
            Step::Deliver { primary, drive } => self.deliver(state, primary, drive)?,
            Step::HandOver { primary } => {
                let next = state.drives[primary].record;
                let lead = self.ready_to_change(&mut state.drives[primary])?;
                require(next.is_planned && next.config == lead.config + 1)?;
                require(usize::from(next.primary) != primary)?;
                lead.handover = Some(next);
            }
            Step::TakeHandover { primary, drive } => self.take_handover(state, primary, drive)?,
        }
        Some(())
    }

    /// Its lead, if that may number operations.
    fn writing<'a>(&self, own: &'a mut Drive) -> Option<&'a mut Lead> {
        let is_hasty = |lead: &Lead| lead.stream.is_some() && !self.obeys(Rule::HeirWaitsToWrite);
        own.lead
            .as_mut()
            .filter(|lead| (lead.is_serving || is_hasty(lead)) && lead.handover.is_none())
    }

    fn ready_to_change<'a>(&self, own: &'a mut Drive) -> Option<&'a mut Lead> {
        let lead = self.writing(own).filter(|lead| lead.is_serving)?;
        let is_changing = (lead.operations().skip(lead.saved().count()))
            .any(|operation| matches!(operation.deed, Deed::Change(_)));
        (!is_changing || !self.obeys(Rule::LastChangeIsSaved)).then_some(lead)
    }

    /// One step, since the main model has shown that promises may come in any order.
    fn peer(&self, state: &mut State, primary: usize) -> Option<()> {
        let record = state.drives[primary].record;
        require(usize::from(record.primary) == primary)?;
        state.peerings += 1;
        let epoch = (record.config, 1 + state.peerings);
        for drive in record.counted().iter() {
            self.hear_from_peer(state, drive, record)?;
            let own = &mut state.drives[drive];
            require(own.record.config == record.config && own.promised < epoch)?;
            (own.promised, own.applied, own.lead) = (epoch, Some(0), None);
        }
        let start = state.choose(state.voters(&record, record.counted()))?;
        state.drives[primary].lead = Some(Lead::new(epoch, &record, start));
        Some(())
    }

    fn join(&self, state: &mut State, primary: usize, drive: usize) -> Option<()> {
        let record = state.drives[primary].record;
        let lead = self.writing(&mut state.drives[primary]).filter(|it| it.is_serving)?;
        require(
            record.members.has(drive) && !lead.awaited.has(drive) && record.config == lead.config,
        )?;
        require(lead.saved().count() == lead.operations().count())?;
        lead.followers.put(drive, true);
        let lead = *lead;
        self.hear_from_peer(state, drive, record)?;
        let own = &mut state.drives[drive];
        require(own.record.freshness() == record.freshness() && own.promised <= lead.epoch)?;
        (own.promised, own.applied) = (lead.epoch, Some(lead.operations().count() as u8));
        (own.contents, own.lead) = (lead.contents(), None);
        if !self.obeys(Rule::VoteComesWithTheChange) {
            (own.activated, own.unbroken) = (lead.epoch, true);
        }
        Some(())
    }

    fn change(&self, own: &mut Drive, me: usize) -> Option<()> {
        let next = own.record;
        let lead = self.ready_to_change(own)?;
        let (old, new, skipped) = (lead.awaited, next.counted(), next.config - lead.config);
        require(skipped == 1 || (skipped > 1 && !self.obeys(Rule::ChangesGoOneByOne)))?;
        require(
            next.is_planned && usize::from(next.primary) == me && new.0 & !lead.followers.0 == 0,
        )?;
        let waits_for = if self.obeys(Rule::DroppedCopyHears) { Set(old.0 | new.0) } else { new };
        lead.append(Deed::Change(next), waits_for, skipped * CHANGE);
        lead.awaited = if self.obeys(Rule::JoinerIsAwaited) { new } else { Set(old.0 & new.0) };
        lead.config = next.config;
        Some(())
    }

    fn deliver(&self, state: &mut State, primary: usize, drive: usize) -> Option<()> {
        let lead = state.drives[primary].lead?;
        let index = usize::from(state.drives[drive].applied?);
        let next = lead.log[index]?;
        require(lead.followers.has(drive))?;
        require(
            next.waits_for.has(drive) || lead.awaited.has(drive) || index < lead.saved().count(),
        )?;
        let is_hidden = state.drives[drive].runs_release_3 && !self.obeys(Rule::OldMemberLeaves);
        if let (Deed::Change(record), false) = (next.deed, is_hidden) {
            state.drives[drive].has_embargo &= self.obeys(Rule::EmbargoHolds);
            self.hear_from_peer(state, drive, record)?;
        }
        let own = &mut state.drives[drive];
        require(own.follows(lead.epoch))?;
        own.contents.apply(&next);
        own.applied = Some(index as u8 + 1);
        if matches!(next.deed, Deed::Change(record) if record.counted().has(drive) && !is_hidden) {
            (own.activated, own.unbroken) = (lead.epoch, true);
        }
        state.drives[primary].lead.as_mut()?.log[index].as_mut()?.waits_for.put(drive, false);
        Some(())
    }

    /// It stands for a prepare, a sync that finds nothing, and an activation. Round 0 is kept for it.
    fn take_handover(&self, state: &mut State, primary: usize, drive: usize) -> Option<()> {
        let lead = state.drives[primary].lead?;
        let (record, end) = (lead.handover?, lead.contents());
        let epoch = (record.config, 0);
        self.hear_from_peer(state, drive, record)?;
        let (own, saved) = (&mut state.drives[drive], state.saved);
        let is_promised = own.follows(lead.epoch) || !self.obeys(Rule::HandoverNeedsThePromise);
        let has_all =
            own.contents.head == end.head || !self.obeys(Rule::HandoverNeedsEveryOperation);
        require(record.counted().has(drive) && is_promised && has_all)?;
        (own.promised, own.applied) = (epoch, Some(0));
        (own.activated, own.contents.head, own.unbroken) = (epoch, end.head, true);
        if usize::from(record.primary) == drive {
            let resends = self.obeys(Rule::UnsavedWritesAreSentAgain);
            let stream = lead.stream.map(|it| {
                let last = if resends { saved } else { it.received };
                Stream { received: last, numbered: last, ..it }
            });
            own.lead = Some(Lead { stream, ..Lead::new(epoch, &record, own.contents) });
        }
        Some(())
    }

    /// The earliest report promises the most, so each primary says all that it may after every step.
    pub(super) fn report(&self, state: &mut State) {
        for primary in 0..DRIVES {
            let Some(mut lead) = state.drives[primary].lead else { continue };
            let is_active = |it: &Drive| it.follows(lead.epoch) && it.activated == lead.epoch;
            lead.is_serving |= lead.awaited.iter().all(|drive| is_active(&state.drives[drive]));
            if lead.stream.is_some_and(|stream| stream.opened_in == state.stream) {
                for operation in lead.saved() {
                    if let Deed::Write(number) = operation.deed {
                        state.saved = state.saved.max(number);
                    }
                }
            }
            state.drives[primary].lead = Some(lead);
        }
    }
}
