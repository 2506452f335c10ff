//! QEMUs, and what an operator may do with them in any order.
//!
//! Invariant: unless the run has twins, no guest runs in two processes, and no `--from` is false.

use holdfast_map::Role;

use super::gateway::RemoteUse;
use super::record::{Host, Id, id_of};
use super::{Front, Handovers, Rule, State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Life {
    #[default]
    Gone,
    Knocking,
    /// For its guest.
    Waiting,
    /// It has its guest, and has not been told to begin.
    Loaded,
    Running,
    /// Its guest has migrated, or has been saved. It can be told to go on.
    Left,
}

/// What its connection shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Sign {
    #[default]
    Here,
    Unknown,
    MayNotHaveBegun,
}

/// As in its gateway's note.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Standing {
    #[default]
    Open,
    Arriving,
    Lost,
    /// The gateway believes that it has closed its disk.
    Closed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Qemu {
    pub life: Life,
    pub host: Host,
    pub attachment: Id,
    pub is_incoming: bool,
    /// The process that `--from` stands for.
    pub source: Option<u8>,
    /// Its offer asks to be the successor for it: whether that migrates, and the refusals so far.
    pub opener: Option<(bool, u8)>,
    pub standing: Standing,
    pub is_writing: bool,
    pub is_connected: bool,
    pub sign: Sign,
    // No gateway knows the rest.
    /// What its guest remembers of the disk is true.
    pub is_fresh: bool,
    /// It has been forced out, or its guest has gone on elsewhere, so it may get errors.
    pub is_excused: bool,
    /// It is a destination that has never written, and so the only kind that may miss a write unseen.
    pub is_newcomer: bool,
    /// It is no newcomer, and another process has written.
    pub is_superseded: bool,
    pub migrations: u8,
}

/// How a QEMU is started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    Boot,
    /// With no command, on whatever its gateway has.
    BootUnasked,
    Incoming,
    /// With `--from`, for the attachment of this process.
    From(u8),
}

impl Qemu {
    pub fn is_open(&self) -> bool {
        !matches!(self.life, Life::Gone | Life::Knocking)
    }

    pub fn show_life(&mut self) {
        if self.is_connected {
            self.sign = Sign::Here;
        }
    }

    pub fn fall_silent(&mut self) {
        if self.sign == Sign::Here {
            self.sign = Sign::Unknown;
        }
    }

    pub fn open(&mut self) {
        self.life = if self.is_incoming { Life::Waiting } else { Life::Running };
        (self.is_fresh, self.is_newcomer) = (!self.is_incoming, self.is_incoming);
        (self.is_connected, self.is_incoming, self.opener) = (true, false, None);
    }
}

impl Handovers {
    pub(super) fn start(&self, state: &mut State, host: Host, how: Start) -> Option<()> {
        let (number, before) = (state.started, state.record);
        let source = if let Start::From(source) = how { Some(source) } else { None };
        let named = source.map(|it| state.qemus[usize::from(it)]);
        if named.is_some_and(|it| it.life != Life::Running) {
            return None;
        }
        let view = state.gate(host).view?;
        let (mut is_excused, is_incoming) =
            (false, !matches!(how, Start::Boot | Start::BootUnasked));
        let attachment = if how == Start::BootUnasked {
            let own = view.entry(host).filter(|_| view.holder == Some(host) && view != before)?;
            is_excused = before.is_releasing
                || (state.forces < self.forces && before.holder_id() != Some(own.id));
            own.id
        } else {
            // A platform gives a guest's name to another host only for a migration.
            if self.is_named && !is_incoming && before.holder.is_some_and(|it| it != host) {
                return None;
            }
            let record = self.asked_for(&before, (host, number), named.map(|it| it.attachment))?;
            for qemu in state.qemus.iter_mut().filter(|it| it.life != Life::Gone) {
                let had = before.role(qemu.host, qemu.attachment).is_some();
                qemu.is_excused |= had && record.role(qemu.host, qemu.attachment).is_none();
            }
            self.change(state, record, true);
            // The command returns once the gateway has the attachment, and on the holder's once it is current.
            self.hear(state, host);
            record.entry(host)?.id
        };
        let is_shared =
            state.qemus.iter().any(|it| it.life != Life::Gone && it.attachment == attachment);
        // Two guests of one attachment over TCP look like one that dials again.
        if self.front == Front::Tcp && is_shared {
            return None;
        }
        let life = Life::Knocking;
        state.qemus[usize::from(number)] =
            Qemu { life, host, attachment, is_incoming, source, is_excused, ..Qemu::default() };
        (state.started, state.hosts) = (number + 1, state.hosts.max(host + 1));
        Some(())
    }

    /// `--from` names the successor, and so has the migration end that way.
    pub(super) fn settle(&self, state: &mut State, number: usize) -> Option<()> {
        let Qemu { host, attachment, .. } = state.qemus[number];
        state.record.role(host, attachment).filter(|it| matches!(it, Role::Successor(_)))?;
        let record = self.changed(&state.record, |it| it.settling(id_of(attachment)))?;
        state.qemus.iter_mut().for_each(|it| it.is_excused |= it.life == Life::Left);
        self.change(state, record, true);
        Some(())
    }

    pub(super) fn hang_up(&self, state: &mut State, number: usize, says_goodbye: bool) {
        let Qemu { host, attachment, is_connected, .. } = state.qemus[number];
        let gate = state.gate_mut(host);
        let is_present =
            gate.view.and_then(|it| it.entry(host)).is_some_and(|it| it.id == attachment);
        let is_unexplained = is_connected && !says_goodbye && self.obeys(Rule::OnlyAGoodbyeCounts);
        if gate.remote == RemoteUse::Watched && is_present && is_unexplained {
            gate.remote = RemoteUse::Unaccounted;
        }
        state.qemus[number].is_connected = false;
        self.review(state, host);
    }

    /// A process that has yet to redial opens its volume a second time, and closes that.
    pub(super) fn open_and_close(&self, state: &mut State, number: usize) -> Option<()> {
        let qemu = state.qemus[number];
        state.gate(qemu.host).view?.role(qemu.host, qemu.attachment)?;
        if qemu.standing != Standing::Lost && !self.obeys(Rule::NoGoodbyeAfterACut) {
            state.qemus[number].standing = Standing::Closed;
        }
        Some(())
    }

    /// Once the guest has sent a write, no process that it has left may count on going on.
    pub(super) fn send_write(&self, state: &mut State, number: usize) {
        let is_fresh = state.qemus[number].is_fresh;
        state.qemus.iter_mut().for_each(|it| it.is_excused |= it.life == Life::Left && is_fresh);
        state.qemus[number].is_writing = true;
        state.qemus[number].show_life();
    }

    pub(super) fn finish_write(&self, state: &mut State, number: usize) -> Option<()> {
        let writer = state.qemus[number];
        let is_done = self.answer(state, &writer, true)?;
        if is_done && writer.life != Life::Running {
            // Wherever its guest is, that write is under way there too.
            state.has_late_write |= !writer.is_fresh && !state.has_twins;
            self.note_write(state, number);
        } else if is_done {
            self.note_write(state, number);
            for other in state.qemus.iter_mut().filter(|it| it.is_open()) {
                (other.is_fresh, other.is_superseded) = (false, !other.is_newcomer);
            }
            state.saved.iter_mut().for_each(|it| *it = false);
            let migrates = state.gate(writer.host).view?.successor.is_some_and(|it| it.1);
            let own = &mut state.qemus[number];
            (own.is_fresh, own.is_superseded) = (writer.is_fresh, writer.is_superseded);
            own.is_newcomer = false;
            // Over TCP, and while a migration is open, a holder acknowledges only what is durable.
            if state.forces > 0 && !migrates && self.front != Front::Tcp {
                state.unsaved_writes = Some((writer.host, writer.attachment));
            }
            state.most_migrations = state.most_migrations.max(writer.migrations);
        }
        state.qemus[number].is_writing = false;
        Some(())
    }

    /// Over TCP a source flushes first. Any other may say nothing at all.
    fn leave(&self, state: &mut State, number: usize) -> Option<Qemu> {
        let source = state.qemus[number];
        let may = self.front.is_silent() || self.answer(state, &source, false) == Some(true);
        state.qemus[number] = Qemu { life: Life::Left, ..source };
        if self.has_stopped {
            state.qemus[number].fall_silent();
        }
        (may && (!source.is_writing || self.has_stopped)).then_some(source)
    }

    pub(super) fn migrate(&self, state: &mut State, from: usize, to: usize) -> Option<()> {
        let source = self.leave(state, from)?;
        let own = &mut state.qemus[to];
        let is_true = own.source.take().is_none_or(|it| usize::from(it) == from);
        (own.life, own.is_fresh, own.migrations) =
            (Life::Running, source.is_fresh, source.migrations + 1);
        own.is_excused |= source.is_excused;
        if self.has_stopped {
            (own.life, own.sign, own.is_writing) =
                (Life::Loaded, Sign::MayNotHaveBegun, source.is_writing);
        }
        if is_true { Some(()) } else { self.run_twins(state) }
    }

    pub(super) fn save(&self, state: &mut State, number: usize) -> Option<()> {
        let source = self.leave(state, number).filter(|it| !it.is_excused)?;
        state.saved.replace(source.is_fresh).is_none().then_some(())
    }

    /// It is honest if nothing has been written since, the guest has not gone on, and no other
    /// destination has been started before this source.
    pub(super) fn restore(&self, state: &mut State, number: usize) -> Option<()> {
        let is_fresh = state.saved?;
        let count = |life| state.qemus.iter().filter(|it| it.life == life).count();
        let is_alone = (count(Life::Running), count(Life::Waiting)) == (0, 1);
        let own = &mut state.qemus[number];
        let is_true = own.source.take().is_none();
        (own.life, own.is_fresh, own.migrations) = (Life::Running, is_fresh, 1);
        if is_fresh && is_alone && is_true { Some(()) } else { self.run_twins(state) }
    }

    /// `cont`
    pub(super) fn go_on(&self, state: &mut State, number: usize) -> Option<()> {
        let own = state.qemus[number];
        let is_twin = |it: &Qemu| {
            it.is_fresh
                && (it.life == Life::Running
                    || (it.life == Life::Left && it.migrations > own.migrations))
        };
        let has_twin = match own.is_fresh {
            true => state.qemus.iter().any(is_twin),
            false => own.life == Life::Loaded,
        };
        // A source that goes on leaves its destination out of date.
        let loaded = state.qemus.iter_mut().filter(|it| it.life == Life::Loaded && own.is_fresh);
        loaded.for_each(|it| it.is_fresh = false);
        state.qemus[number] =
            Qemu { life: Life::Running, is_excused: own.is_excused || !own.is_fresh, ..own };
        let left = state.qemus.iter_mut().filter(|it| it.life == Life::Left);
        left.for_each(|it| it.is_excused |= own.is_writing && own.is_fresh);
        if has_twin { self.run_twins(state) } else { Some(()) }
    }

    fn run_twins(&self, state: &mut State) -> Option<()> {
        state.has_twins = true;
        self.has_twins.then_some(())
    }
}
