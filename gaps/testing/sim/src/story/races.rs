//! Two operators give commands at the same moment, to any managers.
//!
//! Invariant: the answers are those of one order or the other, and what they say has happened is
//! what the rest of the story finds.

use holdfast_manager::api::{Attach, NewClone, Request, Response, VolumeInfo};
use holdfast_map::CacheMode;

use crate::Failure;
use crate::dice::micros;
use crate::errands::{Answer, Purpose};
use crate::guest::Snapshot;
use crate::world::{MachineId, Role, World};

impl World<'_> {
    /// Says whether there was anything to race for.
    pub(super) fn race_for(&mut self, snapshot: usize, host: MachineId) -> Result<bool, Failure> {
        match self.dice.below(4) {
            0 | 1 => self.clone_or_delete(snapshot, host),
            2 => self.roll_back_and_delete(snapshot, host),
            _ => self.attach_twice(),
        }
    }

    fn race(&mut self, requests: [Request; 2]) -> Result<[Answer; 2], Failure> {
        let ids = requests.map(|request| {
            let delay = self.dice.span(micros(1), self.scenario.physics.etcd * 8);
            self.send_errand(delay, request, None, Purpose::Race)
        });
        let mut stormy_at = self.now;
        self.insist("a race is not decided", |world| {
            if ids.iter().all(|id| world.errands.answers.contains_key(id)) {
                return Ok(Some(()));
            } else if !world.nemesis.is_over() {
                stormy_at = world.now;
            } else if world.excuses.has_exposed_groups() {
                world.do_as_status_says(stormy_at)?;
            }
            Ok(None)
        })?;
        Ok(ids.map(|id| self.errands.answers.remove(&id).expect("it was awaited")))
    }

    fn deletion_of(&mut self, index: usize) -> Request {
        self.let_backups_end(&[index]);
        let Snapshot { ref name, id, .. } = self.archive.snapshots[index];
        Request::DeleteSnapshot { snapshot: name.clone(), id }
    }

    fn note_deletion(&mut self, index: usize, answer: &Answer) {
        self.archive.snapshots[index].is_deleted = answer.is_ok();
        if answer.is_err() {
            self.archive.backups.retain(|backup| backup.snapshot != index);
        }
    }

    /// If the clone is made, it has the snapshot's data, although that is deleted.
    fn clone_or_delete(&mut self, index: usize, host: MachineId) -> Result<bool, Failure> {
        let Snapshot { disk: parent, ref name, .. } = self.archive.snapshots[index];
        let snapshot = name.clone();
        let ancestors = [&self.disks[parent].ancestors[..], &[index]].concat();
        let Some(image) = self.fetch_image(index, host)?.filter(|_| ancestors.len() <= 4) else {
            return Ok(false);
        };
        let (name, token) = (format!("vol{}", self.disks.len()), Some(self.dice.word()));
        let clone =
            NewClone { name, cache: Some(CacheMode::WriteBack), token, ..Default::default() };
        let deletion = self.deletion_of(index);
        let [cloned, deleted] = self.race([Request::Clone { snapshot, clone }, deletion])?;
        self.note_deletion(index, &deleted);
        match (cloned, &deleted) {
            (Ok(Response::Volume(info)), Ok(_)) => {
                self.tally.add("race", "clone-beat-delete", 1);
                self.begin_life(info, parent, &image, ancestors, host)?;
            }
            (Err(_), Ok(_)) => self.tally.add("race", "delete-beat-clone", 1),
            both => return Err(self.failure("a race has no one winner", format!("{both:?}"))),
        }
        Ok(true)
    }

    /// If the rollback succeeds, the volume has the snapshot's data, although that is gone.
    fn roll_back_and_delete(&mut self, index: usize, host: MachineId) -> Result<bool, Failure> {
        let Some(image) = self.fetch_image(index, host)? else { return Ok(false) };
        let snapshot = self.archive.snapshots[index].name.clone();
        let is_current = |&disk: &usize| self.disks[disk].info.name == snapshot.volume;
        let old = self.live_disks().into_iter().find(is_current).expect("its snapshot lives");
        self.depose_guest(old);
        self.detach(old, true)?;
        let rollback =
            Request::Rollback { snapshot, token: Some(self.dice.word()), id: None, purge: true };
        let deletion = self.deletion_of(index);
        let [rolled_back, deleted] = self.race([rollback, deletion])?;
        self.note_deletion(index, &deleted);
        match rolled_back {
            Ok(Response::Volume(info)) => {
                self.tally.add("race", "rollback-beat-delete", 1);
                self.disks[old].rolled_back = true;
                let ancestors = self.disks[old].ancestors.clone();
                self.begin_life(info, old, &image, ancestors, host)?;
            }
            Err(_) if deleted.is_ok() => {
                self.tally.add("race", "delete-beat-rollback", 1);
                self.attach(old, host, false)?;
            }
            other => return Err(self.failure("a call was refused", format!("{other:?}"))),
        }
        Ok(true)
    }

    /// Without force, only one gateway may get it.
    fn attach_twice(&mut self) -> Result<bool, Failure> {
        let [first, second, ..] = self.machines_of(Role::Gateway)[..] else { return Ok(false) };
        let disk = self.dice.pick(&self.live_disks());
        self.depose_guest(disk);
        self.detach(disk, true)?;
        let VolumeInfo { name, .. } = self.disks[disk].info.clone();
        let attach = |host: MachineId| {
            let gateway = Some(self.machines[host].name.clone());
            Request::Attach { name: name.clone(), how: Attach { gateway, ..Attach::default() } }
        };
        let host = match self.race([attach(first), attach(second)])? {
            both @ [Ok(_), Ok(_)] => {
                return Err(self.failure("a race has no one winner", format!("{both:?}")));
            }
            [Ok(_), Err(_)] => first,
            // Both are refused if neither gateway has introduced itself yet.
            [Err(_), _] => second,
        };
        self.tally.add("race", "attach-beat-attach", 1);
        self.attach(disk, host, false).map(|()| true)
    }
}
