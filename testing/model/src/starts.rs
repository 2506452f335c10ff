//! An earlier start of a drive has no voice (docs/design/current-copies.md, "Starts").
//!
//! Invariant: this model shares no code with the implementation, so it judges the rules themselves.
//!
//! Each of three drives has an original, and may get a clone. No original ever ends, so it may wake at any step, and it
//! may get any route from a peer. One clone starts as an outdated drive, or all three start on an operator's true word.

use stateright::{Model, Property};

use crate::Verdict;
use crate::steps::require;

const WRITES: u8 = 2;
const CONFIGS: u8 = 3;
const PEERINGS: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Managers take no proposal from an earlier start, and give it no lease.
    ManagersCheck,
    /// A drive remembers the latest start that it has heard from, and ignores earlier ones.
    PeersRemember,
    /// A drive that enrols learns the others' counts from its routes.
    RoutesHaveCounts,
    /// So does one that hears of a new config, even from a peer.
    ConfigsHaveCounts,
    /// A gateway's request is not for a start before the one in its route.
    GatewaysName,
    /// A drive speaks with a further count only once the managers have accepted it.
    OnlyAcceptedCounts,
}

#[derive(Clone, Debug)]
pub struct Starts {
    /// A rule to leave out, to show that it is needed.
    pub without: Option<Rule>,
}

/// Processes 0 to 2 are the originals, and 3 to 5 their clones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    CloneTheFirst,
    CloneAll,
    /// The first original raises the count on its drive, and is paused before it tells anybody.
    CountFurther,
    Restart(usize),
    /// Another gateway, which has no receipt, takes the volume.
    Attach,
    MakePrimary(usize),
    DropTheThird,
    Recruit(usize, usize),
    /// Each bit chooses a drive's clone.
    Serve(u8),
    ReadAlone(usize),
}

/// The config, the primary's start, and the round.
type Epoch = (u8, u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    start: u8,
    known: [u8; 3],
    activated: Epoch,
    write: u8,
    is_outdated: bool,
    has_restarted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    processes: [Option<Process>; 6],
    in_map: [u8; 3],
    /// As of the last change of config.
    in_route: [u8; 3],
    at_gateway: [u8; 3],
    config: u8,
    primary: usize,
    is_third_dropped: bool,
    peerings: u8,
    saved: u8,
    receipt: u8,
    has_read_older_data: bool,
}

impl State {
    fn counted(&self) -> std::ops::Range<usize> {
        0..3 - usize::from(self.is_third_dropped)
    }

    fn change_config(&mut self) -> Option<()> {
        require(self.config < CONFIGS)?;
        (self.config, self.in_route) = (self.config + 1, self.in_map);
        Some(())
    }

    fn start_clone(&mut self, drive: usize, is_outdated: bool) -> Option<()> {
        let (known, original) = (self.in_map, self.processes[drive]?);
        let clone = Process { start: 1, known, is_outdated, has_restarted: true, ..original };
        require(self.processes[drive + 3].replace(clone).is_none())
    }

    fn lone_voter(&self, process: usize) -> Option<Process> {
        require(process % 3 == self.primary)?;
        self.processes[process].filter(|it| !it.is_outdated && !it.has_restarted)
    }

    fn next_epoch(&mut self, primary: usize, crew: &[usize]) -> Option<Epoch> {
        require(self.peerings < PEERINGS)?;
        self.peerings += 1;
        let first = (self.config, self.processes[primary]?.start, 0);
        let promised = crew.iter().filter_map(|&it| self.processes[it]).map(|it| it.activated);
        let (config, start, round) = promised.fold(first, Epoch::max);
        Some((config, start, round + 1))
    }

    fn read(&mut self, write: u8) -> Option<()> {
        self.has_read_older_data |= write < self.saved;
        require(write >= self.receipt)
    }
}

impl Starts {
    /// Visits every state, or stops at the first violation.
    pub fn check(self, threads: usize) -> Verdict<Step> {
        crate::search(self, threads)
    }

    fn obeys(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn hear(&self, it: &mut State, speaker: usize, listener: usize) -> Option<()> {
        let (drive, start) = (speaker % 3, it.processes[speaker]?.start);
        let known = &mut it.processes[listener].as_mut()?.known[drive];
        require(start >= *known)?;
        if self.obeys(Rule::PeersRemember) {
            *known = start;
        }
        require(start >= it.in_route[drive] || !self.obeys(Rule::ConfigsHaveCounts))
    }

    fn talk(&self, it: &mut State, one: usize, other: usize) -> Option<()> {
        self.hear(it, one, other)?;
        self.hear(it, other, one)
    }

    fn ask(&self, it: &State, primary: usize) -> Option<()> {
        let is_meant = it.processes[primary]?.start >= it.at_gateway[primary % 3];
        require(is_meant || !self.obeys(Rule::GatewaysName))
    }

    fn serve(&self, it: &mut State, clones: u8) -> Option<()> {
        let process = |drive: usize| drive + 3 * usize::from(clones >> drive & 1);
        let (primary, crew) = (process(it.primary), Vec::from_iter(it.counted().map(process)));
        let mut best = (Epoch::default(), 0);
        for &member in &crew {
            self.talk(it, primary, member)?;
            let voter = it.processes[member].filter(|it| !it.is_outdated)?;
            best = best.max((voter.activated, voter.write));
        }
        let activated = it.next_epoch(primary, &crew)?;
        self.ask(it, primary)?;
        it.read(best.1)?;
        it.saved = (it.saved + 1).min(WRITES);
        it.receipt = it.saved;
        for member in crew {
            let copy = it.processes[member].as_mut()?;
            *copy = Process { activated, write: it.saved, has_restarted: false, ..*copy };
        }
        Some(())
    }

    fn take(&self, it: &mut State, step: Step) -> Option<()> {
        match step {
            Step::CloneTheFirst => {
                it.in_map[0] = 1;
                it.start_clone(0, true)?;
            }
            Step::CloneAll => {
                // A gateway that went on with the originals would make the operator's word false.
                (it.in_map, it.at_gateway) = ([1; 3], [1; 3]);
                (0..3).try_for_each(|drive| it.start_clone(drive, false))?;
            }
            Step::CountFurther => {
                require(it.in_map[0] == 0 && !self.obeys(Rule::OnlyAcceptedCounts))?;
                it.processes[0].as_mut()?.start = 1;
            }
            Step::Restart(process) => {
                let copy = it.processes[process].as_mut()?;
                require(copy.start == it.in_map[process % 3])?;
                let known = if self.obeys(Rule::RoutesHaveCounts) { it.in_map } else { [0; 3] };
                (copy.known, copy.has_restarted) = (known, true);
            }
            Step::Attach => (it.at_gateway, it.receipt) = (it.in_map, 0),
            Step::MakePrimary(drive) => {
                require(it.counted().contains(&drive) && drive != it.primary)?;
                it.primary = drive;
                it.change_config()?;
            }
            Step::DropTheThird => {
                require(it.primary != 2 && !it.is_third_dropped)?;
                it.is_third_dropped = true;
                it.change_config()?;
            }
            Step::Recruit(source, recruit) => {
                require(source % 3 != recruit % 3)?;
                let write = it.lone_voter(source)?.write;
                self.talk(it, source, recruit)?;
                let is_counted = it.counted().contains(&(recruit % 3));
                require(!is_counted || it.processes[recruit]?.is_outdated)?;
                let activated = it.next_epoch(source, &[source, recruit])?;
                it.processes[source].as_mut()?.activated = activated;
                let copy = it.processes[recruit].as_mut()?;
                *copy = Process { activated, write, is_outdated: false, ..*copy };
            }
            Step::Serve(clones) => self.serve(it, clones)?,
            Step::ReadAlone(process) => {
                let survivor = it.lone_voter(process)?;
                let is_latest = survivor.start >= it.in_map[process % 3];
                require(is_latest || !self.obeys(Rule::ManagersCheck))?;
                self.ask(it, process)?;
                // The lease is for a gateway that was deposed, and has none of the later receipts.
                it.has_read_older_data |= survivor.write < it.saved;
            }
        }
        Some(())
    }
}

impl Model for Starts {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let processes = std::array::from_fn(|it| (it < 3).then(Process::default));
        vec![State { processes, ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([CloneTheFirst, CloneAll, CountFurther, Attach, DropTheThird]);
        steps.extend((0..3).map(MakePrimary).chain((0..8).map(Serve)));
        for process in 0..6 {
            steps.extend([Restart(process), ReadAlone(process)]);
            steps.extend((0..6).map(|recruit| Recruit(process, recruit)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        self.take(&mut next, step)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("reads are fresh", |_, it: &State| !it.has_read_older_data),
            Property::sometimes("a lone clone saves a write", |_, it: &State| {
                let [original, _, _, clone, other, _] = it.processes;
                other.is_none() && clone.zip(original).is_some_and(|(a, b)| a.write > b.write)
            }),
        ]
    }
}
