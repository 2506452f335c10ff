//! Two plots around one move, which the story makes by itself and holds up where it needs to.
//!
//! Invariant: a move changes no answer. A block that was lost gives an error to exactly those who would have read it,
//! until it is rewritten.

use std::collections::BTreeSet;

use holdfast_block::Content;
use holdfast_checker::{BLOCK, Extent};
use holdfast_manager::api::{DEFAULT_POOL, JobState};
use holdfast_wire::Message;
use holdfast_wire::carrying::{Ask, Carrying, Want};
use holdfast_wire::peer::Body;

use super::PATIENCE;
use super::succession::saved_write;
use crate::Failure;
use crate::dice::millis;
use crate::guest::{Backup, Workload};
use crate::opened::Opened;
use crate::pools::SECOND;
use crate::world::{Core, Role, World};

/// The volume's regions take these in turn. It has two snapshots, and so three layers, which are counted from 0.
const FATES: [Fate; 7] = [
    Fate { written_in: &[0, 1], lost_in: None },
    Fate { written_in: &[0, 1], lost_in: Some(1) },
    Fate { written_in: &[1], lost_in: Some(1) },
    Fate { written_in: &[0, 2], lost_in: Some(2) },
    Fate { written_in: &[0, 1], lost_in: Some(0) },
    Fate { written_in: &[0], lost_in: Some(0) },
    Fate { written_in: &[0, 1, 2], lost_in: Some(1) },
];

/// Of a region's first block.
struct Fate {
    written_in: &'static [usize],
    lost_in: Option<usize>,
}

impl Fate {
    fn is_lost_from(&self, top: usize) -> bool {
        self.lost_in
            .is_some_and(|lost| self.written_in.iter().rfind(|&&it| it <= top) == Some(&lost))
    }
}

#[derive(Clone, Copy, Debug)]
enum Reader {
    Guest(usize),
    Export(usize),
}

/// Each with the layer that it reads from, or `None` if it must get no error.
type Readers = Vec<(Reader, Option<usize>)>;

fn want_in(message: &Message) -> Option<Want> {
    let Message::Peer(envelope) = message else { return None };
    let Body::Carrying(carrying) = &envelope.body else { return None };
    if let Carrying::Ask(Ask { want, .. }) = **carrying { Some(want) } else { None }
}

fn is_ask(message: &Message) -> bool {
    want_in(message).is_some()
}

fn is_ask_for_a_later_page(message: &Message) -> bool {
    matches!(want_in(message), Some(Want::Objects { after: Some(_) }))
}

impl World<'_> {
    pub(super) fn plot_against_a_move(&mut self) -> Result<(), Failure> {
        self.await_balance()?;
        self.nemesis.guests_rest = true;
        match self.scenario.seed % 3 {
            0 => self.move_lost_blocks(true),
            1 => self.move_lost_blocks(false),
            _ => self.hinder_a_move(),
        }
    }

    /// Unless the loss `is_known`, the move is the first to read those blocks.
    fn move_lost_blocks(&mut self, is_known: bool) -> Result<(), Failure> {
        let workload = Workload::sparse(&mut self.dice);
        self.create_volume_in(Some(DEFAULT_POOL.to_owned()), workload)?;
        for layer in 0..3 {
            self.write_fated(0, |it| it.written_in.contains(&layer))?;
            if layer < 2 {
                self.take_ready_snapshot()?;
            }
        }
        self.clone_at_the_other_gateway(1)?;
        self.quiesce()?;
        self.lose_fated_blocks()?;
        let mut readers = vec![
            (Reader::Guest(0), Some(2)),
            (Reader::Guest(1), Some(1)),
            (Reader::Export(0), Some(0)),
            (Reader::Export(1), Some(1)),
        ];
        if is_known {
            self.calm()?;
            self.check_errors(&readers)?;
        }

        let job = self.begin_move(SECOND)?;
        self.hold_after_the_turn()?;
        self.check_errors(&readers)?;
        self.network.loses_all = None;
        self.await_done(&job)?;
        self.check_errors(&readers)?;
        self.calm()?;

        self.nemesis.guests_rest = true;
        for (disk, top) in [(0, 2), (1, 1)] {
            self.write_fated(disk, |it| it.is_lost_from(top))?;
            readers[disk].1 = None;
            self.check_errors(&readers)?;
        }
        readers.push((Reader::Export(self.take_ready_snapshot()?), None));
        // This time the source has markers, and no damage.
        let job = self.begin_move(DEFAULT_POOL)?;
        self.await_done(&job)?;
        self.check_errors(&readers)?;
        self.settle_archive()
    }

    fn fated_regions(&self) -> impl Iterator<Item = (Extent, &'static Fate)> + use<> {
        self.disks[0].workload.regions().zip(FATES.iter().cycle())
    }

    fn write_fated(&mut self, disk: usize, picks: impl Fn(&Fate) -> bool) -> Result<(), Failure> {
        let regions = self.fated_regions().filter(|it| picks(it.1));
        let writes = regions.map(|(it, _)| saved_write(Extent { length: BLOCK, ..it }));
        self.dictate(disk, &Vec::from_iter(writes));
        self.await_answers()
    }

    /// On every drive that has them.
    fn lose_fated_blocks(&mut self) -> Result<(), Failure> {
        // An idle store seals its journal, after which damage cannot pass for a torn tail.
        self.run_for(millis(2000))?;
        let (volume, groups) = (self.disks[0].info.id, self.disks[0].info.groups.clone());
        let mut found = Vec::new();
        for slot in &self.slots {
            let mut opened = Opened::new(&slot.drive).expect("it is sound");
            let own = opened.store.groups().into_iter().filter(|it| groups.contains(it));
            for group in Vec::from_iter(own) {
                found.extend(opened.blocks(group).expect("it is sound"));
            }
        }
        found.retain(|it| it.0.0.volume == volume);
        let layers = Vec::from_iter(BTreeSet::from_iter(found.iter().map(|it| it.0.0.layer)));
        let doomed = BTreeSet::from_iter(
            self.fated_regions()
                .filter_map(|(it, fate)| Some((it.offset / BLOCK, layers[fate.lost_in?]))),
        );
        let data = BTreeSet::from_iter(found.into_iter().filter_map(|((object, index), block)| {
            let Content::Data { bytes, .. } = block.content else { return None };
            doomed.contains(&(object.volume_block(index), object.layer)).then(|| bytes.to_vec())
        }));
        assert_eq!(data.len(), doomed.len());
        for slot in 0..self.slots.len() {
            let image = self.slots[slot].drive.image();
            let mut places = image.written();
            places.retain(|&it| data.contains(&image.block(it)[..]));
            if !places.is_empty() {
                self.list_as_harmed(slot, self.drive_in(slot).expect("its server runs"));
            }
            places.into_iter().for_each(|it| self.slots[slot].drive.rot(it));
        }
        self.excuses.note_destroyed(doomed.iter().map(|it| (volume, it.0)));
        Ok(())
    }

    /// Each reads everything. The checker judges the data, and this the errors.
    fn check_errors(&mut self, readers: &Readers) -> Result<(), Failure> {
        self.nemesis.guests_rest = true;
        for &(reader, top) in readers {
            self.await_readers()?;
            self.excuses.unreadable = Some(Vec::new());
            match reader {
                Reader::Guest(disk) => {
                    let reads = self.disks[disk].workload.regions();
                    let reads = reads.map(holdfast_checker::Request::Read);
                    self.dictate(disk, &Vec::from_iter(reads));
                }
                Reader::Export(it) => self.back_up(it, self.machines_of(Role::Gateway)[0])?,
            }
            self.await_readers()?;
            let errors = self.excuses.unreadable.take().unwrap_or_default();
            let errors = BTreeSet::from_iter(errors.into_iter().map(|it| it.1.offset));
            let lost =
                self.fated_regions().filter(|it| top.is_some_and(|top| it.1.is_lost_from(top)));
            let lost = BTreeSet::from_iter(lost.map(|it| it.0.offset));
            if errors != lost {
                let details = format!("{reader:?} got errors at {errors:?}, and has lost {lost:?}");
                return Err(self.failure("a move changes which blocks give errors", details));
            }
        }
        Ok(())
    }

    fn await_readers(&mut self) -> Result<(), Failure> {
        self.await_answers()?;
        self.insist("a backup is not answered", |world| {
            Ok(world.archive.backups.iter().all(Backup::is_idle).then_some(()))
        })
    }

    /// The copy is garbled and then cut off, the turn comes under load, a new holder takes over after it, and a
    /// clone's gateway misses the end.
    fn hinder_a_move(&mut self) -> Result<(), Failure> {
        // Each of its groups needs more than a page to list its objects.
        let workload =
            Workload::vast(&mut self.dice, 40 * self.scenario.topology.groups_per_volume as u64);
        self.create_volume_in(Some(DEFAULT_POOL.to_owned()), workload)?;
        self.write_everything();
        self.await_answers()?;
        let snapshot = self.take_ready_snapshot()?;
        self.clone_at_the_other_gateway(snapshot)?;
        self.await_readers()?;
        // The clone's would soon have overwritten all that it has from its parent.
        self.stop_guests(|it| it.disk == 1);

        self.network.loses_all = Some(is_ask_for_a_later_page);
        self.network.garbling = 0.3;
        let job = self.begin_move(SECOND)?;
        self.await_path("blocks carried again after a bad copy")?;
        self.network.garbling = 0.0;
        self.run_for(millis(3000))?;
        self.machines_of(Role::Server).into_iter().for_each(|id| self.cut_for(id, millis(1)));
        self.await_path("carrying resumed in a new epoch")?;

        self.network.loses_all = None;
        (self.nemesis.guests_rest, self.nemesis.guests_rush) = (false, true);
        self.prod_guests();
        self.hold_after_the_turn()?;
        self.nemesis.guests_rush = false;
        self.quiesce()?;
        let [host, elsewhere] = [0, 1].map(|it| self.disks[it].host.expect("it is attached"));
        self.take_over(0, host)?;
        self.write_a_little()?;
        self.work()?;

        let wall = self.build_wall(&[elsewhere], &self.machines_of(Role::Manager), (true, true));
        self.network.loses_all = None;
        self.await_done(&job)?;
        self.start_guest(1, elsewhere);
        self.undo_after(millis(500), wall);
        self.settle_archive()
    }

    /// Nothing more is carried until `loses_all` is cleared.
    fn hold_after_the_turn(&mut self) -> Result<(), Failure> {
        let volume = self.disks[0].info.id;
        let has_turned = |world: &Self| {
            world.processes.iter().any(|it| match &it.core {
                Some(Core::Lane(lane)) => {
                    lane.volume(volume).is_some_and(|it| it.second_home().is_some())
                }
                _ => false,
            })
        };
        if !self.run_until(PATIENCE, has_turned)? {
            return Err(self.explain("a move does not turn", String::new()));
        }
        self.network.loses_all = Some(is_ask);
        Ok(())
    }

    fn await_path(&mut self, path: &str) -> Result<(), Failure> {
        self.insist(path, |world| Ok((world.count_in_shards(path) > 0).then_some(())))
    }

    fn take_ready_snapshot(&mut self) -> Result<usize, Failure> {
        let snapshot = self.take_snapshot_of(0)?;
        self.insist("a snapshot does not become ready", |world| {
            Ok(world.confirm_snapshots()?.then_some(snapshot))
        })
    }

    fn clone_at_the_other_gateway(&mut self, snapshot: usize) -> Result<(), Failure> {
        let mut hosts = self.machines_of(Role::Gateway);
        hosts.retain(|&it| Some(it) != self.disks[0].host);
        self.insist("a snapshot is not read", |it| {
            Ok(it.clone_from(snapshot, hosts[0])?.then_some(()))
        })
    }

    fn await_done(&mut self, job: &str) -> Result<(), Failure> {
        match self.await_job(job)? {
            JobState::Done => Ok(()),
            other => Err(self.explain("a move is given up", format!("{other:?}"))),
        }
    }
}
