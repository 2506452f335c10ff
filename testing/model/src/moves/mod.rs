//! A volume that moves to other groups while it is in use, as journal/moving-a-volume.md describes it.
//! That also lists where the product differs.
//!
//! Invariant: each layer has one home, which is one of the volume's two *bodies*. Only sealed layers
//! are copied, and nobody reads a copy until the move ends.
//!
//! There is one block. A body stands for the group that has it, whose copies are left to the other
//! models. A manager's order is sent at once, and obeyed at any later time, however often. A guest
//! reads and flushes in every state in which it could, so those are no steps. An intent is one step,
//! since a rebuild between its entry and its swap ends as that swap would.

mod guests;
mod managers;
mod properties;
mod servers;
mod state;

use stateright::{Model, Property};

pub use self::state::State;
use self::state::{BODIES, GATEWAYS, NEW, OLD};
use crate::Verdict;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The new body has an id of its own, which no group can have in a gap.
    FreshId,
    /// A neighbour's gap spares the new body from the start, although it is no layer's home yet.
    GapsSpareBothBodies,
    /// The turn is in the catalogs before it takes effect.
    SaveTheTurnFirst,
    /// So is the end.
    SaveTheEndFirst,
    /// An entry goes to the body that takes writes, and not to the volume's first groups.
    SaveInTheWritingBody,
    /// To a rebuild, the gap of a body that the newest entry has retired is no delete.
    RetiredBodyIsNoDelete,
    /// A delete erases the body that takes writes last, since that has the entry which tells of it.
    EraseTheWritingBodyLast,
    /// A rebuild that cannot read the new body leaves the volume out if the old one says that a turn may follow.
    DoubtTheTurn,
    /// So does one that cannot read the old body, while the move can still be cancelled.
    DoubtTheTurnBack,
    /// A holder serves nothing until it has fenced every layer's home.
    FenceEveryHome,
    /// A flush waits for the writes to both bodies.
    FlushBothBodies,
    /// A retained write is sent again to its layer's home.
    ResendToTheHome,
    /// The holder reads the other body on a stream, behind its resends, and not as a clone's parent.
    ReadOnStreams,
    /// A read asks each body only for the layers whose home it is.
    ReadOnlyHomes,
    /// A reader that finds a body erased waits for a new grant, and does not fail as a clone does.
    WaitAtAnErasedBody,
    /// A layer is sealed only once the holder has vacated it.
    SealOnlyVacated,
    /// A body gives out only the layers that it has sealed.
    CopyOnlySealed,
    /// And only once it has stopped its merges, and refuses the orders from before the move.
    StopMerges,
    /// Managers order no merge during a move.
    HoldMerges,
    /// Nor after it, until the other body is erased.
    HoldMergesUntilErased,
    /// A body takes no copy into a layer that it has carried.
    CarryOnce,
    /// Nor a guest's write, in any layer beneath one that it has carried.
    CarryingSeals,
    /// A layer counts as carried only once its copy has been read back and compared.
    Verify,
    /// A move ends only on a durable record of what has been carried.
    EndOnlyWhenDurable,
    /// That must reach every layer whose home is the other body, and not only the first round's.
    CarryEveryLayer,
    /// A move can be cancelled after the turn.
    TurnBack,
}

/// What may happen besides one move, which may be cancelled, and any number of rebuilds of the map.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    pub writes: u8,
    /// Of every server at once. A hypervisor that goes too is a forced handover.
    pub cuts: u8,
    /// The volume goes to a second gateway, by a migration or by force.
    pub hands_over: bool,
    /// A second snapshot is taken, and the first is deleted.
    pub snapshots: bool,
    /// The new body's drives fill, a copy is garbled on its way, and the volume is deleted.
    pub mishaps: bool,
    /// A rebuild may go on without either body.
    pub dark_bodies: bool,
}

#[derive(Clone, Debug)]
pub struct Moves {
    pub bounds: Bounds,
    /// A rule to leave out, and the one property that is then judged, to show that it needs the rule.
    pub without: Option<(Rule, &'static str)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Manager(Decision),
    Gateway(usize, GatewayStep),
    Body(usize, BodyStep),
    PowerCut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Adds the new body, and starts a layer in the old, so that all before it can be copied.
    Begin,
    /// Says in the old body that a turn may follow. Only a rebuild without the new one reads that.
    PrepareToTurn,
    /// Starts a layer in the new body.
    Turn,
    /// Makes the old body the goal. After the turn, it also starts a layer there.
    Cancel,
    /// Makes the goal every layer's home, and retires the other body.
    End,
    Snapshot,
    DeleteFirstSnapshot,
    Migrate,
    Force,
    Delete,
    /// etcd is lost, and the map is made again from the catalogs.
    Rebuild,
    /// The same, from only the other body's. A volume that is left out waits for the next rebuild, so that is no step.
    RebuildWithout(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayStep {
    Hear,
    Write,
    /// A stream, on which it resends what it retains.
    Open(usize),
    /// It is told that its writes to this body are durable.
    Release(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodyStep {
    /// Makes all that it holds durable.
    Save,
    Seal,
    /// The lowest layer that it has been told to take from the other body, and has yet to carry.
    Copy,
    CopyGarbled,
    /// An answer for layer 0 that was read long ago.
    CopyLate,
    /// Compares the copy with its source, and records that the layer is carried.
    Carry,
    MergeDown,
    Prune,
    Erase,
    /// Another volume is deleted, and leaves a gap.
    DeleteNeighbour,
    Fill,
}

impl Moves {
    /// Visits every state within the bounds, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without.is_none_or(|it| it.0 != rule)
    }

    /// A step that cannot be taken changes nothing.
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Manager(decision) => self.decide(state, decision)?,
            Step::Gateway(gateway, step) => self.step_gateway(state, gateway, step)?,
            Step::Body(body, step) => self.step_body(state, body, step)?,
            Step::PowerCut => {
                crate::steps::require(state.cuts < self.bounds.cuts)?;
                state.cuts += 1;
                state.bodies.iter_mut().for_each(|it| it.held = it.durable);
                state.gateways.iter_mut().for_each(|it| it.is_open = [false; BODIES]);
            }
        }
        self.send_orders(state);
        self.note_promises(state);
        Some(())
    }
}

impl Model for Moves {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use {BodyStep::*, Decision::*, GatewayStep::*};
        let Bounds { hands_over, snapshots, mishaps, dark_bodies, .. } = self.bounds;
        let mut decisions = vec![Begin, Turn, Cancel, End, Rebuild];
        decisions.extend([Migrate, Force].iter().filter(|_| hands_over));
        decisions.extend([Snapshot, DeleteFirstSnapshot].iter().filter(|_| snapshots));
        let in_the_dark = [PrepareToTurn, RebuildWithout(OLD), RebuildWithout(NEW)];
        decisions.extend(in_the_dark.iter().filter(|_| dark_bodies));
        decisions.extend(mishaps.then_some(Delete));
        steps.extend(decisions.into_iter().map(Step::Manager).chain([Step::PowerCut]));
        for gateway in 0..if hands_over { GATEWAYS } else { 1 } {
            let streams = (0..BODIES).flat_map(|body| [Open(body), Release(body)]);
            steps.extend(streams.chain([Hear, Write]).map(|it| Step::Gateway(gateway, it)));
        }
        for body in 0..BODIES {
            let usual = [Save, Seal, Copy, CopyLate, Carry, MergeDown, Prune, Erase];
            let rare = [CopyGarbled, Fill, DeleteNeighbour].into_iter().filter(|_| mishaps);
            steps.extend(usual.into_iter().chain(rare).map(|it| Step::Body(body, it)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        next.forget_what_cannot_matter();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = properties::ALWAYS.map(|(name, holds)| Property::always(name, holds));
        let sometimes = properties::SOMETIMES.map(|(name, holds)| Property::sometimes(name, holds));
        let is_judged = |it: &Property<Self>| self.without.is_none_or(|(_, name)| name == it.name);
        always.into_iter().chain(sometimes).filter(is_judged).collect()
    }
}
