//! The operator's repertoire.
//!
//! Invariant: a clone is write-through, so its guest loses nothing when the hypervisor's power is
//! cut, and need not be told of it.

use std::time::Instant;

use anyhow::{Result, ensure};
use holdfast_checker::{History, SnapshotId};
use holdfast_verify::{Guest, Recorder, Workload};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_xoshiro::Xoshiro256PlusPlus as Dice;

use super::tools::Tools;
use crate::load::Annals;
use crate::{Load, PATIENCE, eventually};

const MOST_SNAPSHOTS: usize = 6;
const MOST_CLONES: usize = 2;

/// Says whether there was anything to do it to.
type Deed = fn(&mut Estate, &mut Dice) -> Result<bool>;

const DEEDS: [(&str, Deed, u32); 8] = [
    ("snapshot", Estate::snapshot, 6),
    ("backup", Estate::back_up, 1),
    ("snapshot delete", Estate::delete_snapshot, 4),
    ("clone", Estate::clone_snapshot, 3),
    ("rollback", Estate::roll_back, 4),
    ("flatten", Estate::flatten, 1),
    ("volume delete", Estate::delete_clone, 1),
    ("grow", Estate::grow, 1),
];

pub struct Estate {
    tools: Tools,
    workload: Workload,
    origin: Instant,
    annals: Annals,
    volumes: Vec<Volume>,
    snapshots: Vec<Snapshot>,
    names_used: u64,
}

struct Volume {
    name: String,
    recorder: Recorder,
    /// Only a clone's guest is the operator's own.
    guest: Option<Guest>,
    /// The snapshot that it cannot do without.
    parent: Option<String>,
}

#[derive(Clone)]
struct Snapshot {
    volume: String,
    name: String,
    recorder: Recorder,
    id: SnapshotId,
}

impl Snapshot {
    fn path(&self) -> String {
        format!("{}@{}", self.volume, self.name)
    }
}

impl Estate {
    pub fn new(tools: Tools, load: &Load, workload: &Workload) -> Self {
        let volume = |(index, guest): (usize, &Guest)| Volume {
            name: format!("vol{index}"),
            recorder: guest.recorder(),
            guest: None,
            parent: None,
        };
        Self {
            tools,
            workload: Workload { write_through: true, rate: Some(500), ..workload.clone() },
            origin: load.origin,
            annals: load.annals.clone(),
            volumes: load.guests.iter().enumerate().map(volume).collect(),
            snapshots: Vec::new(),
            names_used: 0,
        }
    }

    pub fn choose(&self, dice: &mut Dice) -> (&'static str, Deed) {
        let &(name, deed, _) =
            DEEDS.choose_weighted(dice, |deed| deed.2).expect("they have weight");
        (name, deed)
    }

    fn fresh_name(&mut self, prefix: &str) -> String {
        self.names_used += 1;
        format!("{prefix}{}", self.names_used)
    }

    fn any_clone(&self, dice: &mut Dice) -> Option<usize> {
        (0..self.volumes.len()).filter(|&it| self.volumes[it].guest.is_some()).choose(dice)
    }

    fn snapshot(&mut self, dice: &mut Dice) -> Result<bool> {
        if self.snapshots.len() >= MOST_SNAPSHOTS {
            return Ok(false);
        }
        let name = self.fresh_name("s");
        let any = dice.random_range(0..self.volumes.len());
        let volume = &self.volumes[self.any_clone(dice).filter(|_| dice.random()).unwrap_or(any)];
        let (volume, recorder) = (volume.name.clone(), volume.recorder.clone());
        let id = recorder.with(|history, _| history.snapshot_asked(format!("{volume}@{name}")));
        let snapshot = Snapshot { volume, name, recorder, id };
        let create = format!("snapshot create {} --json", snapshot.path());
        if self.tools.insist(&create, Some("already exists"))?.is_empty() {
            // Only a snapshot that is ready can be exported.
            self.tools.uri(&snapshot.path())?;
        }
        snapshot.recorder.with(|history, _| history.snapshot_confirmed(id));
        self.examine(&snapshot, dice)?;
        self.snapshots.push(snapshot);
        Ok(true)
    }

    fn read(&self, snapshot: &Snapshot) -> Result<()> {
        self.tools.read(&snapshot.path(), self.workload.span, |offset, data| {
            snapshot
                .recorder
                .with(|history, _| history.snapshot_returned(snapshot.id, offset, data));
        })
    }

    /// Reads all of it, and its changes since another.
    fn examine(&self, snapshot: &Snapshot, dice: &mut Dice) -> Result<()> {
        self.read(snapshot)?;
        let is_sibling = |it: &&Snapshot| it.volume == snapshot.volume && it.name != snapshot.name;
        let Some(base) = self.snapshots.iter().filter(is_sibling).choose(dice) else {
            return Ok(());
        };
        let image = base.recorder.with(|history, _| history.image(base.id).clone());
        for clean in self.tools.clean_extents(&snapshot.path(), &base.name, self.workload.span)? {
            snapshot
                .recorder
                .with(|history, _| history.snapshot_matched(snapshot.id, &image, clean));
        }
        Ok(())
    }

    fn back_up(&mut self, dice: &mut Dice) -> Result<bool> {
        let Some(snapshot) = self.snapshots.choose(dice) else { return Ok(false) };
        self.examine(snapshot, dice).map(|()| true)
    }

    fn delete_snapshot(&mut self, dice: &mut Dice) -> Result<bool> {
        let is_free = |&it: &usize| {
            self.volumes.iter().all(|volume| volume.parent != Some(self.snapshots[it].path()))
        };
        let Some(index) = (0..self.snapshots.len()).filter(is_free).choose(dice) else {
            return Ok(false);
        };
        self.remove_snapshot(index).map(|()| true)
    }

    fn remove_snapshot(&mut self, index: usize) -> Result<()> {
        let delete = format!("snapshot delete {}", self.snapshots.remove(index).path());
        self.tools.insist(&delete, Some("there is no snapshot")).map(drop)
    }

    fn clone_snapshot(&mut self, dice: &mut Dice) -> Result<bool> {
        let clones = self.volumes.iter().filter(|volume| volume.guest.is_some()).count();
        let original = self.snapshots.iter().filter(|it| it.volume.starts_with("vol")).choose(dice);
        let Some(snapshot) = original.filter(|_| clones < MOST_CLONES).cloned() else {
            return Ok(false);
        };
        let name = self.fresh_name("clone");
        let clone = format!("volume clone {} {name} --cache write-through", snapshot.path());
        self.tools.insist(&clone, Some("already exists"))?;
        self.begin_life(name, &snapshot, Some(snapshot.path()), dice).map(|()| true)
    }

    fn roll_back(&mut self, dice: &mut Dice) -> Result<bool> {
        let Some(index) = self.any_clone(dice) else { return Ok(false) };
        let own = self.snapshots.iter().filter(|it| it.volume == self.volumes[index].name);
        let Some(snapshot) = own.choose(dice).cloned() else { return Ok(false) };
        let Volume { name, parent, .. } = self.end_life(index)?;
        // A gateway that died just as the guest left has not seen it go, and after a forced detach
        // would bar its process, which is this one.
        self.tools.insist(&format!("volume detach {name}"), None)?;
        self.tools.uri(&name)?;
        self.tools
            .insist(&format!("snapshot rollback {} --force --purge", snapshot.path()), None)?;
        self.begin_life(name, &snapshot, parent, dice).map(|()| true)
    }

    fn begin_life(
        &mut self,
        name: String,
        from: &Snapshot,
        parent: Option<String>,
        dice: &mut Dice,
    ) -> Result<()> {
        let blank = History::new(&name, rand::random()).write_through(true);
        let history = from.recorder.with(|parent, _| blank.starting_from(parent.image(from.id)));
        let (uri, recorder) = (self.tools.uri(&name)?, Recorder::new(history, self.origin));
        let workload = Workload { seed: dice.random(), ..self.workload.clone() };
        let guest = eventually(&format!("a connection to {name}"), || {
            Ok(Some(Guest::resume(&uri, &workload, recorder.clone())?))
        })?;
        self.annals.add(recorder.clone());
        self.volumes.push(Volume { name, recorder, guest: Some(guest), parent });
        Ok(())
    }

    /// Its guest reads everything, and leaves.
    fn end_life(&mut self, index: usize) -> Result<Volume> {
        let mut volume = self.volumes.remove(index);
        let progress = volume.guest.take().expect("it is a clone").read_back(PATIENCE)?;
        ensure!(progress.failed == 0, "the guest of {} got errors: {progress:?}", volume.name);
        Ok(volume)
    }

    fn flatten(&mut self, dice: &mut Dice) -> Result<bool> {
        let Some(index) = self.any_clone(dice) else { return Ok(false) };
        self.tools.insist(&format!("volume flatten {}", self.volumes[index].name), None)?;
        Ok(self.volumes[index].parent.take().is_some())
    }

    fn delete_clone(&mut self, dice: &mut Dice) -> Result<bool> {
        self.any_clone(dice).map_or(Ok(false), |index| self.remove_clone(index).map(|()| true))
    }

    fn remove_clone(&mut self, index: usize) -> Result<()> {
        let Volume { name, .. } = self.end_life(index)?;
        self.snapshots.retain(|snapshot| snapshot.volume != name);
        self.tools
            .insist(
                &format!("volume delete {name} --with-snapshots --force --purge"),
                Some("there is no volume"),
            )
            .map(drop)
    }

    fn grow(&mut self, dice: &mut Dice) -> Result<bool> {
        let name = &self.volumes.choose(dice).expect("a load has a volume").name;
        let size = self.tools.json(&format!("volume show {name}"))?["size_bytes"].as_u64();
        let size = size.unwrap_or_default() + (1 << 20);
        self.tools.insist(&format!("volume resize {name} --size {size}"), None).map(|_| true)
    }

    pub fn wind_up(mut self) -> Result<()> {
        self.snapshots.iter().try_for_each(|snapshot| self.read(snapshot))?;
        let listed = self.tools.json("snapshot list")?;
        let is_ours =
            |it: &&serde_json::Value| it["name"].as_str().is_some_and(|it| it.starts_with('s'));
        let count = listed.as_array().into_iter().flatten().filter(is_ours).count();
        ensure!(count == self.snapshots.len(), "a snapshot came or went: {listed}");
        while let Some(index) = self.volumes.iter().position(|volume| volume.guest.is_some()) {
            self.remove_clone(index)?;
        }
        (0..self.snapshots.len()).try_for_each(|_| self.remove_snapshot(0))
    }
}
