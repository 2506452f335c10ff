//! A host in ordinary memory, for tests and the simulator.
//!
//! Invariant: once the chosen store has been reached, nothing changes until [`SimulatedHost::revive`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use holdfast_block::VolumeId;
use holdfast_gateway::{GuestId, Host, Note, Program, Region};
use holdfast_map::AttachmentId;

/// Clones share their contents: give a restarted lane a clone, and a rebooted machine a new one.
#[derive(Clone, Default)]
pub struct SimulatedHost(Arc<Mutex<Machine>>);

#[derive(Default)]
struct Machine {
    regions: BTreeMap<VolumeId, Vec<u8>>,
    confirmed_lengths: BTreeMap<VolumeId, usize>,
    barred: BTreeSet<(GuestId, String)>,
    notes: BTreeSet<Note>,
    lost_regions: BTreeSet<VolumeId>,
    ended: BTreeSet<GuestId>,
    programs: BTreeMap<GuestId, Program>,
    started_at: BTreeMap<GuestId, Duration>,
    is_blind: bool,
    full: bool,
    stores_left: Option<u64>,
    /// The contents as they were at the kill. The doomed process goes on with the originals.
    at_kill: Option<Box<Machine>>,
}

impl Machine {
    /// Counts one store that is about to happen.
    fn step(&mut self) {
        if self.stores_left == Some(0) {
            self.at_kill = Some(Box::new(Self {
                regions: self.regions.clone(),
                confirmed_lengths: self.confirmed_lengths.clone(),
                barred: self.barred.clone(),
                notes: self.notes.clone(),
                ..Self::default()
            }));
        }
        self.stores_left = self.stores_left.and_then(|left| left.checked_sub(1));
    }
}

impl SimulatedHost {
    fn machine(&self) -> MutexGuard<'_, Machine> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Lets `stores` more stores through and kills the process at the next.
    pub fn kill_after(&self, stores: u64) {
        self.machine().stores_left = Some(stores);
    }

    /// Check this after every call into the lane. If it is true, drop the lane with whatever it has
    /// not yet put out, and call [`Self::revive`].
    pub fn is_killed(&self) -> bool {
        self.machine().at_kill.is_some()
    }

    /// Readies the host for a new process, and calls off a kill that has not happened.
    pub fn revive(&self) {
        let mut machine = self.machine();
        if let Some(at_kill) = machine.at_kill.take() {
            (machine.regions, machine.barred) = (at_kill.regions, at_kill.barred);
            machine.notes = at_kill.notes;
            machine.confirmed_lengths = at_kill.confirmed_lengths;
        }
        machine.stores_left = None;
    }

    /// While the memory is full, no region can grow.
    pub fn set_full(&self, full: bool) {
        self.machine().full = full;
    }

    pub fn end_guest(&self, guest: GuestId) {
        self.machine().ended.insert(guest);
    }

    /// A guest is otherwise one of QEMU's tools.
    pub fn set_program(&self, guest: GuestId, program: Program) {
        self.machine().programs.insert(guest, program);
    }

    /// A guest otherwise started with its machine.
    pub fn set_started_at(&self, guest: GuestId, uptime: Duration) {
        self.machine().started_at.insert(guest, uptime);
    }

    /// Meanwhile no guest's command line can be read.
    pub fn set_blind(&self, is_blind: bool) {
        self.machine().is_blind = is_blind;
    }

    /// As when the shared memory is emptied. The guests run on.
    pub fn lose_memory(&self) {
        let mut machine = self.machine();
        (machine.regions, machine.barred, machine.notes) = Default::default();
        machine.confirmed_lengths.clear();
    }

    /// As when only this volume's file is removed.
    pub fn lose_region(&self, volume: VolumeId) {
        let mut machine = self.machine();
        machine.regions.get_mut(&volume).expect("it has one").clear();
        machine.lost_regions.insert(volume);
    }

    pub fn used_bytes(&self) -> usize {
        self.machine().regions.values().map(Vec::len).sum()
    }
}

impl Host for SimulatedHost {
    fn regions(&self) -> Vec<VolumeId> {
        self.machine().regions.keys().copied().collect()
    }

    fn open(&mut self, volume: VolumeId) -> io::Result<Box<dyn Region>> {
        let mut machine = self.machine();
        if machine.lost_regions.contains(&volume) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let length = machine.confirmed_lengths.get(&volume).copied().unwrap_or(0);
        machine.regions.entry(volume).or_default().truncate(length);
        Ok(Box::new(SimulatedRegion { host: self.clone(), volume }))
    }

    fn remove(&mut self, volume: VolumeId) {
        let mut machine = self.machine();
        machine.step();
        machine.regions.remove(&volume);
        machine.confirmed_lengths.remove(&volume);
        machine.lost_regions.remove(&volume);
    }

    fn bar(&mut self, guest: GuestId, name: &str) -> io::Result<()> {
        let mut machine = self.machine();
        machine.step();
        machine.barred.insert((guest, name.to_owned()));
        Ok(())
    }

    fn is_barred(&self, guest: GuestId, name: &str) -> bool {
        self.machine().barred.contains(&(guest, name.to_owned()))
    }

    fn notes(&self) -> Vec<Note> {
        self.machine().notes.iter().copied().collect()
    }

    fn put_note(&mut self, old: Option<Note>, new: Note) -> io::Result<()> {
        let mut machine = self.machine();
        machine.step();
        old.inspect(|old| _ = machine.notes.remove(old));
        machine.notes.insert(new);
        Ok(())
    }

    fn remove_note(&mut self, note: Note) {
        let mut machine = self.machine();
        machine.step();
        machine.notes.remove(&note);
    }

    fn is_running(&self, guest: GuestId) -> bool {
        !self.machine().ended.contains(&guest)
    }

    fn started_at(&self, guest: GuestId) -> Duration {
        self.machine().started_at.get(&guest).copied().unwrap_or_default()
    }

    fn qemu_started_before(&self, uptime: Duration) -> io::Result<Option<GuestId>> {
        let programs = self.machine().programs.clone();
        let mut qemus = programs.into_iter().filter(|it| it.1.reconnects()).map(|it| it.0);
        Ok(qemus.find(|&it| self.is_running(it) && self.started_at(it) < uptime))
    }

    fn program(&self, guest: GuestId, _: &str, _: AttachmentId) -> io::Result<Program> {
        let machine = self.machine();
        let program = machine.programs.get(&guest).copied().unwrap_or(Program::QemuTool);
        if machine.is_blind { Err(io::ErrorKind::OutOfMemory.into()) } else { Ok(program) }
    }
}

struct SimulatedRegion {
    host: SimulatedHost,
    volume: VolumeId,
}

impl SimulatedRegion {
    fn change(&mut self, change: impl FnOnce(&mut Vec<u8>)) {
        let mut machine = self.host.machine();
        machine.step();
        change(machine.regions.get_mut(&self.volume).expect("a removed region is not used"));
    }

    fn store(&mut self, offset: usize, bytes: &[u8]) {
        self.change(|region| region[offset..][..bytes.len()].copy_from_slice(bytes));
    }
}

impl Region for SimulatedRegion {
    fn length(&self) -> usize {
        self.host.machine().regions[&self.volume].len()
    }

    fn resize(&mut self, length: usize) -> io::Result<()> {
        if length > self.length() && self.host.machine().full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.change(|region| region.resize(length, 0));
        let mut machine = self.host.machine();
        machine.confirmed_lengths.entry(self.volume).and_modify(|it| *it = length.min(*it));
        Ok(())
    }

    fn confirm_length(&mut self) -> io::Result<()> {
        let (length, mut machine) = (self.length(), self.host.machine());
        machine.step();
        machine.confirmed_lengths.insert(self.volume, length);
        Ok(())
    }

    fn read(&self, offset: usize, into: &mut [u8]) {
        into.copy_from_slice(&self.host.machine().regions[&self.volume][offset..][..into.len()]);
    }

    /// In two halves, the later first, so that a kill can tear it.
    fn write(&mut self, offset: usize, bytes: &[u8]) {
        let (early, late) = bytes.split_at(bytes.len() / 2);
        self.store(offset + early.len(), late);
        self.store(offset, early);
    }

    fn commit(&mut self, offset: usize, word: u64) {
        self.store(offset, &word.to_le_bytes());
    }
}
