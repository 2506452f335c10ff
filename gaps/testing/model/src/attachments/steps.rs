//! All that can happen next.
//!
//! Invariant: a gateway's word applies only at the serial that it names.

use holdfast_map::{Attachments, Move, Role};

use super::gateway::{Gate, Word};
use super::guests::{Life, Qemu, Sign, Start};
use super::record::{Host, Id, Record, bits, gateway, id_of};
use super::{Front, HOSTS, Handovers, QEMUS, Rule, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Also a restart.
    Hears(Host),
    Sends(Host, Word),
    Lands(Host),
    Judged(usize),
    Redials(usize),
    WriteEnds(usize),
    OffersMore(usize),

    Starts(Host, Start),
    Writes(usize),
    Migrates(usize, usize),
    Saved(usize),
    Restored(usize),
    GoesOn(usize),
    Quits(usize),
    OpensAndCloses(usize),
    /// Or a proxy closes its connection.
    Reset(usize),

    /// `--from` with its attachment.
    Settle(usize),
    Release(Host),
    /// Of a deposed attachment.
    Strike(Id),
    Detach,
    /// To a snapshot, or a delete.
    RollBack,
    DetachByForce,
    AttachByForce(Host),
    Evacuate(Host),
    Crash(Host),
    /// The map is rebuilt from what the drives have saved.
    LoseEtcd,
}

impl Handovers {
    /// Those that happen sooner or later.
    pub(super) fn due_steps(&self, state: &State, steps: &mut Vec<Step>) {
        for host in 0..state.hosts {
            let gate = state.gate(host);
            if gate.view != Some(state.record) {
                steps.push(Step::Hears(host));
            }
            if gate.sent.is_some_and(|it| it.1 == 0) {
                steps.push(Step::Lands(host));
            } else if gate.view == Some(state.record) {
                // A word from an older view names an older serial, and does nothing.
                steps.extend(self.words(state, host).map(|it| Step::Sends(host, it)));
            }
        }
        for (number, qemu) in state.qemus.iter().enumerate() {
            if qemu.life == Life::Running && qemu.is_connected && qemu.sign != Sign::Here {
                steps.push(Step::OffersMore(number));
            }
            match qemu.life {
                Life::Knocking => steps.push(Step::Judged(number)),
                _ if !qemu.is_writing => {}
                _ if qemu.is_connected => steps.push(Step::WriteEnds(number)),
                _ => steps.push(Step::Redials(number)),
            }
        }
    }

    pub(super) fn free_steps(&self, state: &State, steps: &mut Vec<Step>) {
        // Hosts that have had no guest are all alike.
        for host in (0..self.hosts.min(state.hosts + 1)).filter(|_| state.started < self.qemus) {
            let starts = [Start::Boot, Start::BootUnasked, Start::Incoming].into_iter();
            let is_possible = |it: &Start| match it {
                Start::Incoming => self.front != Front::Tcp || self.is_named,
                Start::BootUnasked => self.front != Front::Tcp,
                _ => true,
            };
            let starts = starts.chain((0..state.started).map(Start::From)).filter(is_possible);
            steps.extend(starts.map(|it| Step::Starts(host, it)));
        }
        for (number, qemu) in state.qemus.iter().enumerate().filter(|it| it.1.is_open()) {
            steps.push(Step::Quits(number));
            if !qemu.is_connected {
                steps.extend([Step::Redials(number), Step::OpensAndCloses(number)]);
            } else if self.front == Front::Tcp {
                steps.push(Step::Reset(number));
            }
            match qemu.life {
                Life::Left | Life::Loaded => steps.push(Step::GoesOn(number)),
                Life::Waiting => steps.push(Step::Restored(number)),
                _ if qemu.is_writing && !self.has_stopped => steps.push(Step::Settle(number)),
                _ => {
                    steps.extend([Step::Writes(number), Step::Settle(number)]);
                    steps.extend((self.saves && !qemu.is_writing).then_some(Step::Saved(number)));
                    let waiting = (0..QEMUS).filter(|&it| state.qemus[it].life == Life::Waiting);
                    steps.extend(waiting.map(|it| Step::Migrates(number, it)));
                }
            }
        }
        for host in 0..state.hosts {
            steps.extend((state.orders > 0).then_some(Step::Release(host)));
            // A gateway that has not heard could still let a guest boot on it.
            if state.orders > 0 && state.gate(host).view.is_none_or(|it| it == state.record) {
                steps.extend(bits(state.record.deposed[usize::from(host)]).map(Step::Strike));
            }
            if state.forces > 0 {
                steps.extend([Step::AttachByForce(host), Step::Evacuate(host)]);
            }
            if state.crashes > 0 && state.gate(host).view.is_some() && state.has_part(host) {
                steps.push(Step::Crash(host));
            }
        }
        steps.extend((state.orders > 0).then_some(Step::Detach));
        steps.extend((state.forces > 0).then_some(Step::DetachByForce));
        steps.extend(state.record.holder.is_none().then_some(Step::RollBack));
        steps.extend(state.unsaved.map(|_| Step::LoseEtcd));
    }

    /// `None` if it cannot happen.
    pub(super) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Hears(host) => {
                let gate = state.gate_mut(host);
                let is_void = gate.view.is_none() && self.obeys(Rule::OnlyTheLatestStartCounts);
                gate.sent.take_if(|it| is_void && it.0 == Word::Move(Move::RemoteClient(false)));
                self.hear(state, host);
            }
            Step::Sends(host, word) => {
                let saves = word == Word::Move(Move::Yield)
                    || (matches!(word, Word::Move(Move::Hear { .. }))
                        && self.obeys(Rule::SaveBeforeHearing));
                state.unsaved_writes.take_if(|_| saves);
                state.gate_mut(host).sent = Some((word, 0));
            }
            Step::Lands(host) => self.land(state, host),
            Step::Judged(number) => self.judge(state, number)?,
            Step::Redials(number) => self.redial(state, number)?,
            Step::WriteEnds(number) => self.finish_write(state, number)?,
            Step::OffersMore(number) => state.qemus[number].show_life(),
            Step::Starts(host, how) => self.start(state, host, how)?,
            Step::Writes(number) => self.send_write(state, number),
            Step::Migrates(from, to) => self.migrate(state, from, to)?,
            Step::Saved(number) => self.save(state, number)?,
            Step::Restored(number) => self.restore(state, number)?,
            Step::GoesOn(number) => self.go_on(state, number)?,
            Step::Quits(number) => {
                self.hang_up(state, number, true);
                state.qemus[number] = Qemu::default();
            }
            Step::OpensAndCloses(number) => self.open_and_close(state, number)?,
            Step::Reset(number) => self.hang_up(state, number, false),
            Step::Settle(number) => self.settle(state, number)?,
            Step::Release(host) => self.release(state, host)?,
            Step::Strike(id) => {
                state
                    .qemus
                    .iter()
                    .all(|it| it.life == Life::Gone || it.attachment != id)
                    .then_some(())?;
                self.order(state, |it| it.releasing(id_of(id)))?;
            }
            Step::Detach => self.order(state, Attachments::detaching)?,
            Step::RollBack => {
                state.lose_writes();
                state.unsaved = None;
            }
            Step::DetachByForce => self.force(state, false, Attachments::detaching_by_force)?,
            Step::AttachByForce(host) => {
                state.record.holder.filter(|&it| it != host)?;
                let new = self.attachment(host, QEMUS as Id + state.forces, None);
                self.force(state, true, |it| it.attaching_by_force(new))?;
            }
            Step::Evacuate(host) => {
                state
                    .record
                    .successor
                    .filter(|it| it.0 == host || state.record.holder == Some(host))?;
                self.force(state, true, |it| it.ending_by_force(gateway(host)))?;
            }
            Step::Crash(host) => {
                state.crashes -= 1;
                *state.gate_mut(host) = Gate { sent: state.gate(host).sent, ..Gate::default() };
                for qemu in state.qemus.iter_mut().filter(|it| it.host == host) {
                    if self.has_stopped {
                        qemu.fall_silent();
                    }
                    *qemu = if qemu.is_open() {
                        Qemu { is_connected: false, ..*qemu }
                    } else {
                        Qemu::default()
                    };
                }
            }
            Step::LoseEtcd => {
                let (saved, changes) = state.unsaved.take()?;
                (state.record, state.losses) = (saved, state.losses - 1);
                state.gates.iter_mut().flat_map(|it| &mut it.sent).for_each(|it| it.1 += changes);
            }
        }
        Some(())
    }

    fn land(&self, state: &mut State, host: Host) {
        let (word, _) = state.gate_mut(host).sent.take().expect("it is on its way");
        let after = self.changed(&state.record, |record| match word {
            Word::Move(step @ Move::Open { migrates: true }) if !self.obeys(Rule::OneSuccessor) => {
                let cleared =
                    record.settling(record.holder_id()?).unwrap_or_else(|| record.clone());
                cleared.after(gateway(host), cleared.serial, step)
            }
            Word::Move(step) => record.after(gateway(host), record.serial, step),
            Word::Forget(id) => record.forgetting(gateway(host), id_of(id)),
        });
        let is_saved = !matches!(word, Word::Forget(_) | Word::Move(Move::RemoteClient(false)));
        after.into_iter().for_each(|it| self.change(state, it, is_saved));
    }

    /// `is_saved` says that the drives have the change before it takes effect.
    pub(super) fn change(&self, state: &mut State, record: Record, is_saved: bool) {
        if record == state.record {
            return;
        }
        let (saved, changes) = state.unsaved.unwrap_or((state.record, 0));
        state.unsaved = (!is_saved && state.losses > 0).then_some((saved, changes + 1));
        state.record = record;
        let is_ended = |it: (Host, Id)| record.role(it.0, it.1).is_none();
        if state.unsaved.is_none() && state.unsaved_writes.is_some_and(is_ended) {
            state.lose_writes();
        }
        for gate in &mut state.gates {
            gate.sent = gate.sent.and_then(|(word, ahead)| Some((word, ahead.checked_sub(1)?)));
        }
    }

    fn order(
        &self,
        state: &mut State,
        order: impl FnOnce(&Attachments) -> Option<Attachments>,
    ) -> Option<()> {
        let record = self.changed(&state.record, order)?;
        state.orders -= 1;
        self.change(state, record, true);
        Some(())
    }

    /// The operator says truly that no guest runs there.
    fn release(&self, state: &mut State, host: Host) -> Option<()> {
        let id = state.record.entry(host)?.id;
        state.record.role(host, id).filter(|&it| it != Role::Offer)?;
        for qemu in state.qemus.iter_mut().filter(|it| it.life != Life::Gone && it.attachment == id)
        {
            qemu.is_excused = (qemu.life != Life::Running).then_some(true)?;
        }
        self.order(state, |it| it.releasing(id_of(id)))
    }

    fn force(
        &self,
        state: &mut State,
        is_saved: bool,
        order: impl FnOnce(&Attachments) -> Option<Attachments>,
    ) -> Option<()> {
        let record = self.changed(&state.record, order)?;
        for qemu in state.qemus.iter_mut().filter(|it| it.life != Life::Gone) {
            qemu.is_excused |= record.role(qemu.host, qemu.attachment).is_none();
        }
        state.forces -= 1;
        self.change(state, record, is_saved);
        Some(())
    }
}

impl State {
    /// The disk is no longer what any guest remembers.
    pub(super) fn lose_writes(&mut self) {
        self.qemus.iter_mut().for_each(|it| it.is_fresh = false);
        self.saved.iter_mut().for_each(|it| *it = false);
        self.unsaved_writes = None;
    }

    /// Whether it can matter what this host's gateway has heard.
    pub(super) fn has_part(&self, host: Host) -> bool {
        let is_in = |record: &Record| {
            record.holder == Some(host)
                || record.successor.is_some_and(|it| it.0 == host)
                || record.deposed[usize::from(host)] != 0
        };
        self.qemus.iter().any(|it| it.life != Life::Gone && it.host == host)
            || is_in(&self.record)
            || self.gate(host).view.as_ref().is_some_and(is_in)
    }

    pub(super) fn forget_what_cannot_matter(&mut self) {
        for host in 0..HOSTS as Host {
            if self.gate(host).view.is_some() && !self.has_part(host) {
                *self.gate_mut(host) =
                    Gate { view: Some(self.record), sent: self.gate(host).sent, ..Gate::default() };
            }
        }
        if self.has_twins {
            self.qemus
                .iter_mut()
                .for_each(|it| (it.is_fresh, it.is_excused, it.migrations) = (false, false, 0));
        }
    }
}
