//! One volume's attachments on three hosts, with guests and operators who do things in any order.
//!
//! Invariant: no stale guest reads or writes, no honest one gets an error, and none waits for ever. Even if
//! an operator runs one guest twice, a process never has the disk again once another has written after it.
//!
//! The record and its moves are the product's own. Each gateway acts on a copy that may be any amount out
//! of date, and its moves may land late, also after it has crashed. A paused guest is one that takes no step.
//! It takes for granted the groups' fence, and that notes outlive a gateway.
//! Expiry, tools and unseen processes are left to the gateway's tests.

mod gateway;
mod guests;
mod record;
mod steps;

use stateright::{Model, Property};

use self::gateway::Gate;
use self::guests::{Life, Qemu};
use self::record::{Host, Id, Record};
pub use self::steps::Step;
use crate::Verdict;

const HOSTS: usize = 3;
const QEMUS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Front {
    /// NBD on a Unix socket.
    Nbd,
    VhostUser,
    /// NBD from a process that its gateway cannot know again.
    Tcp,
}

impl Front {
    /// Whether a guest can migrate without a request, as over NBD it does if its disk is read-only.
    fn is_silent(self) -> bool {
        self != Self::Tcp
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A second destination is refused, and does not take the first one's place.
    OneSuccessor,
    /// A destination asks for the volume when it writes, and not when it connects.
    AskAtTheFirstWrite,
    /// While there is a successor.
    HolderAdmitsNobodyNew,
    /// A destination's handshake is answered only when the holder knows of it.
    WaitToBeHeard,
    /// By then the holder has saved all that it had acknowledged.
    SaveBeforeHearing,
    /// While a deposed guest may run, a destination must say where its guest is.
    ListTheDeposed,
    /// That also holds for one that finds its attachment the holder.
    LookAgain,
    /// A second guest is not let in to get errors, which would not stop it from migrating.
    RefuseAtTheHandshake,
    /// A process that dials again keeps the attachment that it had.
    NoteTheProcess,
    /// One whose writes were discarded stays out, even if a rebuilt map brings its attachment back.
    BarWhoHasLostWrites,
    /// A TCP client that merely closes may return.
    OnlyAGoodbyeCounts,
    /// Once a process has been cut off, its goodbye may be that of another opening.
    NoGoodbyeAfterACut,
    /// A gateway's word that its TCP clients have gone dies with its process.
    OnlyTheLatestStartCounts,
    /// An attachment with a `--from` is not given to a caller who has none.
    FromIsNotHandedOn,
    /// On the holder's own host.
    RefuseASecondGuest,
    /// In a migration within one host.
    FirstWriteBarsTheSource,
    /// Until then, no other migration begins.
    MindTwoMachines,
    /// Nor afterwards, while that source runs.
    MindLosersOnThisHost,
    /// And the volume is not detached meanwhile, since that lists nobody as deposed.
    DetachWaitsForLosers,
    /// A write that was found in a ring neither asks for the volume nor keeps it, nor shuts a source out.
    FoundIsNoSignOfLife,
    /// And one that came with a destination's memory waits for such a sign, even at the holder.
    DestinationsWaitForLife,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Handovers {
    pub without: Option<Rule>,
    pub front: Front,
    pub is_named: bool,
    pub hosts: u8,
    pub qemus: u8,
    /// Of gateways.
    pub crashes: u8,
    /// Releases and plain detaches.
    pub orders: u8,
    /// Forced detaches and attaches, and evacuations.
    pub forces: u8,
    /// Of etcd.
    pub losses: u8,
    /// A guest may be saved to a file, and restored in any destination.
    pub saves: bool,
    /// A source may go on beside its destination, a `--from` may be false, and a saved guest may be out of date.
    pub has_twins: bool,
    /// Over vhost-user, a guest may leave with a write in its ring, and its destination may stay stopped. A
    /// stopped process redials, and has that write found. One that runs offers another request sooner or later.
    pub has_stopped: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    record: Record,
    /// The record as the drives have it, and how many changes they lack.
    unsaved: Option<(Record, u8)>,
    gates: [Gate; HOSTS],
    qemus: [Qemu; QEMUS],
    /// Where there are writes that force would lose.
    unsaved_writes: Option<(Host, Id)>,
    /// Whether the saved guest is fresh, if there is one.
    saved: Option<bool>,
    started: u8,
    /// How many have had a guest.
    hosts: u8,
    /// These four count what is left.
    crashes: u8,
    orders: u8,
    forces: u8,
    losses: u8,
    has_twins: bool,
    /// A stopped process has written after its guest had written elsewhere.
    has_late_write: bool,
    /// That a guest had made when it wrote.
    most_migrations: u8,
}

impl State {
    fn gate(&self, host: Host) -> &Gate {
        &self.gates[usize::from(host)]
    }

    fn gate_mut(&mut self, host: Host) -> &mut Gate {
        &mut self.gates[usize::from(host)]
    }
}

impl Handovers {
    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    /// The running guests whose next request would get this answer.
    fn answered<'a>(&'a self, state: &'a State, success: bool) -> impl Iterator<Item = &'a Qemu> {
        let running = state.qemus.iter().filter(|it| it.life == Life::Running);
        running.filter(move |it| self.answer(state, it, false) == Some(success))
    }

    fn is_quiet(&self, state: &State) -> bool {
        let mut steps = Vec::new();
        self.due_steps(state, &mut steps);
        steps.into_iter().all(|it| self.take(&mut { *state }, it).is_none())
    }

    fn hangs(&self, state: &State) -> bool {
        state
            .qemus
            .iter()
            .any(|it| (it.is_writing && it.life == Life::Running) || it.life == Life::Knocking)
            && self.is_quiet(state)
    }

    /// One honest local guest is left, and its next migration would be refused.
    fn is_littered(&self, state: &State) -> bool {
        let mut left = state.qemus.iter().filter(|it| it.life != Life::Gone);
        let is_honest = |it: &Qemu| it.life == Life::Running && it.is_fresh && !it.is_excused;
        let is_alone = left.next().is_some_and(is_honest) && left.next().is_none();
        let has_litter = state.record.successor.is_some() || state.record.has_deposed();
        is_alone && has_litter && self.front != Front::Tcp && !self.is_named && self.is_quiet(state)
    }
}

impl Model for Handovers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Self { crashes, orders, forces, losses, .. } = *self;
        let gates = [Gate { view: Some(Record::default()), ..Gate::default() }; HOSTS];
        vec![State { gates, crashes, orders, forces, losses, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.due_steps(state, steps);
        self.free_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        next.forget_what_cannot_matter();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no stale guest is served", |model: &Self, state| {
                model.answered(state, true).all(|it| it.is_fresh || state.has_twins)
            }),
            Property::always("writers never take turns", |model: &Self, state| {
                model.answered(state, true).all(|it| !it.is_superseded)
            }),
            Property::always("no honest guest gets an error", |model: &Self, state| {
                model.answered(state, false).all(|it| it.is_excused || state.has_twins)
            }),
            Property::always("no found write lands late", |_, state: &State| !state.has_late_write),
            Property::always("nobody waits for ever", |model: &Self, state| !model.hangs(state)),
            Property::always("nothing is left behind", |model: &Self, state| {
                !model.is_littered(state)
            }),
            Property::sometimes("a stale guest is refused", |model: &Self, state| {
                model.answered(state, false).any(|it| it.is_superseded)
            }),
            Property::sometimes("a guest writes after a migration", |_, state: &State| {
                state.most_migrations > 0
            }),
            Property::sometimes("a guest writes after two", |_, state: &State| {
                state.most_migrations > 1
            }),
        ]
    }
}
