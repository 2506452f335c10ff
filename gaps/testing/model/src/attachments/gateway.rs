//! One gateway, as `crates/core/gateway/src/attachment` has it.
//!
//! Invariant: it reads only its own view of the record, its notes and its connections.

use holdfast_map::{Move, Phase, Role};

use super::guests::{Life, Qemu, Sign, Standing};
use super::record::{Host, Id, Record, bits, id_of};
use super::{Front, Handovers, Rule, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Word {
    Move(Move),
    Forget(Id),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum RemoteUse {
    #[default]
    Unrecorded,
    Watched,
    Ending,
    Unaccounted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Gate {
    /// `None` while it is down.
    pub view: Option<Record>,
    /// On its way, with the number of changes after which the record has the serial that it names.
    /// That is 0 unless etcd has been lost since.
    pub sent: Option<(Word, u8)>,
    pub remote: RemoteUse,
}

/// Of the gateway's `State`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Offered,
    Opened,
    Arriving,
    Taking,
    Holding,
    Contested,
    Leaving,
}

enum Decision {
    Admit,
    Refuse,
    Wait,
    Ask(Move),
}

/// A gateway that is running, and has a live attachment.
struct Desk<'a> {
    model: &'a Handovers,
    state: &'a State,
    host: Host,
    id: Id,
    view: Record,
    remote: RemoteUse,
}

impl Desk<'_> {
    fn processes(&self) -> impl Iterator<Item = &Qemu> {
        let all = self.state.qemus.iter();
        all.filter(|it| it.life != Life::Gone && (it.host, it.attachment) == (self.host, self.id))
    }

    fn guests(&self) -> impl Iterator<Item = &Qemu> {
        let is_known = |it: &&Qemu| self.model.front != Front::Tcp || it.is_connected;
        let is_noted = |it: &&Qemu| matches!(it.standing, Standing::Open | Standing::Arriving);
        self.processes().filter(|it| it.is_open()).filter(is_noted).filter(is_known)
    }

    fn machines(&self) -> usize {
        if self.model.front == Front::Tcp { 0 } else { self.guests().count() }
    }

    fn knocks(&self) -> impl Iterator<Item = &Qemu> {
        self.processes().filter(|it| it.life == Life::Knocking)
    }

    fn is_in_use(&self) -> bool {
        let minds_losers = self.view.is_detaching && self.model.obeys(Rule::DetachWaitsForLosers);
        self.model.is_named
            || self.remote != RemoteUse::Unrecorded
            || self.guests().count() > 0
            || (minds_losers && self.has_silent_loser())
    }

    fn has_silent_loser(&self) -> bool {
        self.model.front.is_silent()
            && self.model.obeys(Rule::MindLosersOnThisHost)
            && self.processes().any(|it| it.standing == Standing::Lost)
    }

    fn holds_back(&self, qemu: &Qemu) -> bool {
        let has_source = qemu.standing == Standing::Arriving && self.machines() > 1;
        let waits =
            qemu.sign == Sign::MayNotHaveBegun && self.model.obeys(Rule::DestinationsWaitForLife);
        !self.model.seems_to_run(qemu) && (has_source || waits)
    }

    fn admits_remote(&self) -> bool {
        matches!(self.remote, RemoteUse::Watched | RemoteUse::Unaccounted)
    }

    fn stage(&self) -> Stage {
        let view = &self.view;
        match view.role(self.host, self.id).expect("it is live") {
            Role::Offer => Stage::Offered,
            Role::Successor(Phase::Opened) => Stage::Opened,
            Role::Successor(Phase::Heard) => Stage::Arriving,
            Role::Successor(_) => Stage::Taking,
            Role::Holder if !view.is_leaving() && view.successor.is_none() => Stage::Holding,
            Role::Holder if view.is_releasing || view.phase() >= Some(Phase::Asked) => {
                Stage::Leaving
            }
            Role::Holder if self.is_in_use() => Stage::Contested,
            Role::Holder => Stage::Leaving,
        }
    }

    fn decide(&self, qemu: &Qemu) -> Decision {
        let (model, stage) = (self.model, self.stage());
        let is_remote = model.front == Front::Tcp;
        if is_remote && (self.admits_remote() || (model.is_named && stage != Stage::Opened)) {
            return Decision::Admit;
        }
        let decision = match stage {
            Stage::Offered => self.decide_for_offer(qemu),
            Stage::Holding | Stage::Contested | Stage::Leaving => self.decide_for_holder(qemu),
            _ if self.guests().count() > 0 => Decision::Refuse,
            _ if model.is_named && !is_remote && !qemu.is_incoming => Decision::Refuse,
            Stage::Opened if !model.obeys(Rule::WaitToBeHeard) => Decision::Admit,
            Stage::Arriving if qemu.opener.is_some() || model.is_named => Decision::Admit,
            _ => Decision::Wait,
        };
        match decision {
            Decision::Admit if is_remote && !model.is_named => match self.remote {
                RemoteUse::Unrecorded => Decision::Ask(Move::RemoteClient(true)),
                _ => Decision::Wait,
            },
            decision => decision,
        }
    }

    fn decide_for_offer(&self, qemu: &Qemu) -> Decision {
        let own = self.view.entry(self.host).expect("it is live");
        match qemu.opener {
            None if self.knocks().any(|it| it.opener.is_some()) => return Decision::Wait,
            Some((_, refusals)) if refusals != own.refusals => return Decision::Refuse,
            _ => {}
        }
        let migrates =
            if self.model.front == Front::Tcp { own.from.is_some() } else { qemu.is_incoming };
        let mut record = self.model.expand(&self.view);
        if migrates && !self.model.obeys(Rule::OneSuccessor) {
            record.successor = None;
        }
        match record.may_open(record.get(id_of(self.id)).expect("it is live").1, migrates) {
            Ok(()) => Decision::Ask(Move::Open { migrates }),
            Err(_) => Decision::Refuse,
        }
    }

    fn decide_for_holder(&self, qemu: &Qemu) -> Decision {
        let (model, machines) = (self.model, self.machines());
        let is_frozen = self.view.successor.is_some() && model.obeys(Rule::HolderAdmitsNobodyNew);
        let is_in_the_way = match model.is_seen_incoming(qemu) {
            false => machines > 0 && model.obeys(Rule::RefuseASecondGuest),
            true if self.view.has_deposed() && model.obeys(Rule::LookAgain) => true,
            true => (machines > 1 && model.obeys(Rule::MindTwoMachines)) || self.has_silent_loser(),
        };
        match is_frozen || self.stage() == Stage::Leaving || is_in_the_way {
            true => Decision::Refuse,
            false => Decision::Admit,
        }
    }

    fn next_move(&self) -> Option<Move> {
        let (model, view, stage) = (self.model, &self.view, self.stage());
        let asks = |it| if let Decision::Ask(step) = self.decide(it) { Some(step) } else { None };
        let has_opener = self.knocks().any(|it| it.opener.is_some());
        let has_parked_write =
            self.guests().any(|it| it.is_writing && it.is_connected && model.seems_to_run(it));
        let migrates = view.successor.is_some_and(|it| it.1);
        let asked = self.knocks().find_map(asks);
        match stage {
            Stage::Offered => asked.filter(|_| has_opener),
            _ if self.remote == RemoteUse::Ending => Some(Move::RemoteClient(false)),
            _ if asked.is_some() => asked,
            Stage::Opened | Stage::Arriving | Stage::Taking if !has_opener && !self.is_in_use() => {
                Some(Move::Withdraw)
            }
            Stage::Opened | Stage::Holding => None,
            Stage::Arriving if !model.obeys(Rule::AskAtTheFirstWrite) => Some(Move::Ask),
            Stage::Arriving => has_parked_write.then_some(Move::Ask),
            Stage::Taking => (view.phase() == Some(Phase::Yielded)).then_some(Move::Take),
            Stage::Contested if !migrates => Some(Move::Keep),
            Stage::Contested if view.phase() != Some(Phase::Opened) => None,
            Stage::Contested => {
                let is_doubtful = (self.machines() > 1 && model.obeys(Rule::MindTwoMachines))
                    || self.has_silent_loser();
                Some(if is_doubtful { Move::Keep } else { Move::Hear { is_qemu: true } })
            }
            Stage::Leaving if view.is_releasing => Some(Move::Yield),
            Stage::Leaving if has_parked_write => Some(Move::Keep),
            Stage::Leaving
                if view.successor.is_some() && !migrates && self.knocks().count() > 0 =>
            {
                Some(Move::Keep)
            }
            Stage::Leaving => (view.phase() != Some(Phase::Yielded)).then_some(Move::Yield),
        }
    }
}

impl Handovers {
    fn desk<'a>(&'a self, state: &'a State, host: Host) -> Option<Desk<'a>> {
        let Gate { view, remote, .. } = *state.gate(host);
        let view = view?;
        Some(Desk { model: self, state, host, id: view.entry(host)?.id, view, remote })
    }

    fn seems_to_run(&self, qemu: &Qemu) -> bool {
        qemu.sign == Sign::Here || !self.obeys(Rule::FoundIsNoSignOfLife)
    }

    fn is_seen_incoming(&self, qemu: &Qemu) -> bool {
        qemu.is_incoming && self.front != Front::Tcp
    }

    /// What its next report would ask for.
    pub(super) fn words(&self, state: &State, host: Host) -> impl Iterator<Item = Word> {
        let deposed = state.gate(host).view.map_or(0, |it| it.deposed[usize::from(host)]);
        let is_gone = |&id: &Id| !state.qemus.iter().any(|it| it.is_open() && it.attachment == id);
        let step = self.desk(state, host).and_then(|it| it.next_move());
        bits(deposed).filter(is_gone).map(Word::Forget).chain(step.map(Word::Move))
    }

    /// It gets the present record, perhaps as a new process.
    pub(super) fn hear(&self, state: &mut State, host: Host) {
        let (record, gate) = (state.record, state.gate_mut(host));
        let (old, new) = (gate.view.and_then(|it| it.entry(host)), record.entry(host));
        gate.view = Some(record);
        gate.remote = match gate.remote {
            _ if new.is_none_or(|it| !it.has_remote_client) => RemoteUse::Unrecorded,
            _ if old.map(|it| it.id) != new.map(|it| it.id) => RemoteUse::Unaccounted,
            RemoteUse::Unaccounted => RemoteUse::Unaccounted,
            _ => RemoteUse::Watched,
        };
        // It discards the writes that it has yet to save.
        if state.unsaved_writes.is_some_and(|it| it.0 == host && record.role(host, it.1).is_none())
        {
            let own = state.qemus.iter_mut().filter(|it| it.is_open() && it.host == host);
            let is_barred = self.obeys(Rule::BarWhoHasLostWrites);
            own.filter(|it| is_barred && record.role(host, it.attachment).is_none())
                .for_each(|it| it.standing = Standing::Lost);
            state.lose_writes();
        }
        for qemu in state.qemus.iter_mut().filter(|it| it.life != Life::Gone && it.host == host) {
            let role = record.role(host, qemu.attachment);
            if qemu.life == Life::Knocking {
                let migrates = record.successor.map(|it| it.1);
                let is_successor = matches!(role, Some(Role::Successor(_)));
                qemu.opener.take_if(|it| is_successor && Some(it.0) != migrates);
            } else if role == Some(Role::Offer) {
                qemu.standing = Standing::Lost;
            }
        }
        self.review(state, host);
    }

    /// A gateway admits a client that waits for the record before it finds that there is none.
    pub(super) fn review(&self, state: &mut State, host: Host) {
        let is_idle = |it: Desk| it.guests().count() + it.knocks().count() == 0;
        if state.gate(host).remote == RemoteUse::Watched
            && self.desk(state, host).is_some_and(is_idle)
        {
            state.gate_mut(host).remote = RemoteUse::Ending;
        }
    }

    /// `None` if nothing changes.
    pub(super) fn judge(&self, state: &mut State, number: usize) -> Option<()> {
        let qemu = state.qemus[number];
        let view = state.gate(qemu.host).view?;
        let desk = self.desk(state, qemu.host).filter(|it| it.id == qemu.attachment);
        match desk.as_ref().map_or(Decision::Refuse, |it| it.decide(&qemu)) {
            Decision::Admit => self.admit(state, number),
            Decision::Refuse if !qemu.is_incoming && !self.obeys(Rule::RefuseAtTheHandshake) => {
                state.qemus[number].open();
                let qemu = &mut state.qemus[number];
                (qemu.standing, qemu.is_excused) = (Standing::Lost, true);
            }
            Decision::Refuse => state.qemus[number] = Qemu::default(),
            Decision::Ask(Move::Open { migrates }) if qemu.opener.is_none() => {
                state.qemus[number].opener = Some((migrates, view.entry(qemu.host)?.refusals));
            }
            Decision::Ask(_) | Decision::Wait => return None,
        }
        self.review(state, qemu.host);
        Some(())
    }

    fn admit(&self, state: &mut State, number: usize) {
        let new = state.qemus[number];
        let is_source = |it: &&mut Qemu| {
            it.is_open() && it.attachment == new.attachment && it.standing != Standing::Lost
        };
        let source = state.qemus.iter_mut().find(is_source).filter(|_| self.is_seen_incoming(&new));
        if let Some(source) = source {
            source.standing = Standing::Open;
            state.qemus[number].standing = Standing::Arriving;
        }
        state.qemus[number].open();
    }

    pub(super) fn redial(&self, state: &mut State, number: usize) -> Option<()> {
        let qemu = &mut state.qemus[number];
        let view = state.gates[usize::from(qemu.host)].view.filter(|_| !qemu.is_connected)?;
        qemu.is_connected = true;
        if !self.obeys(Rule::NoteTheProcess) || qemu.standing == Standing::Closed {
            qemu.attachment = view.entry(qemu.host).map_or(qemu.attachment, |it| it.id);
        }
        if qemu.standing == Standing::Closed {
            qemu.standing = Standing::Open;
        }
        Some(())
    }

    /// Whether the request succeeds. `None` while it waits.
    pub(super) fn answer(&self, state: &State, qemu: &Qemu, is_write: bool) -> Option<bool> {
        state.gate(qemu.host).view.filter(|_| qemu.is_connected)?;
        let desk = self.desk(state, qemu.host);
        let Some(desk) =
            desk.filter(|it| it.id == qemu.attachment && qemu.standing != Standing::Lost)
        else {
            return Some(false);
        };
        // The groups' fence stops a gateway that no longer holds the volume.
        let is_unfenced = |it: &Desk| state.record.holder_id() == Some(it.id);
        match desk.stage() {
            Stage::Offered => Some(false),
            _ if is_write && desk.holds_back(qemu) => None,
            Stage::Holding | Stage::Contested => Some(is_unfenced(&desk)),
            Stage::Arriving if !is_write => {
                let holder = self.desk(state, desk.view.holder?)?;
                let is_heard =
                    holder.view.role(desk.host, desk.id) == Some(Role::Successor(Phase::Heard));
                (is_heard && holder.stage() == Stage::Contested && is_unfenced(&holder))
                    .then_some(true)
            }
            _ => None,
        }
    }

    /// A write of this process starts, which ends a migration within its host.
    pub(super) fn note_write(&self, state: &mut State, number: usize) {
        let writer = state.qemus[number];
        if writer.standing == Standing::Arriving && self.obeys(Rule::FirstWriteBarsTheSource) {
            let others = state.qemus.iter_mut().filter(|it| it.is_open());
            others
                .filter(|it| it.attachment == writer.attachment)
                .for_each(|it| it.standing = Standing::Lost);
        }
        state.qemus[number].standing = Standing::Open;
    }
}
