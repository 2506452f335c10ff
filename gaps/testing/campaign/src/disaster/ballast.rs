//! Volumes at rest, which give a rebuild and a replay something to do.
//!
//! Invariant: they have histories like any others. A sparse object is a whole-object trim over a
//! snapshot: a marker in the index with no block behind it. A sample of them are all that hides
//! real data, which would show if the marker were lost. A trim over nothing leaves no marker, so the
//! rest are a pile: a few objects that are trimmed again over each of many snapshots.

use std::ops::Range;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use holdfast_checker::{BLOCK, History, OpId, Request};
use holdfast_nbd::Command;
use holdfast_nbd::client::{Answer, Client, Completion, Uri};
use holdfast_verify::Recorder;

use crate::{Cluster, Load, PATIENCE};

const OBJECT: u64 = 1 << 20;
const VOLUMES: u64 = 16;
/// Of each volume's sparse objects.
const SAMPLES: u64 = 256;
/// A volume can have twice as many snapshots.
const HIGHEST_PILE: u64 = 500;
const OBJECTS_PER_TRIM: u64 = 1024;
const DEPTH: usize = 2;

/// How many objects, before replication.
#[derive(Clone, Copy, Debug)]
pub struct Ballast {
    pub sparse_objects: u64,
    pub full_objects: u64,
}

/// Its full objects come first.
pub(super) struct Hold {
    name: String,
    uri: Uri,
    recorder: Recorder,
    size: Ballast,
}

impl Ballast {
    pub(super) fn objects(self) -> u64 {
        self.sparse_objects + self.full_objects
    }

    pub(super) fn stow(self, cluster: &Cluster, load: &Load) -> Result<Vec<Hold>> {
        let (share, origin) = (self.share(VOLUMES), load.origin);
        in_parallel(0..VOLUMES, |index| share.stow_as(format!("ballast{index}"), cluster, origin))
            .inspect(|holds| holds.iter().for_each(|hold| load.annals.add(hold.recorder.clone())))
    }

    pub(super) fn share(self, parts: u64) -> Self {
        Self {
            sparse_objects: self.sparse_objects.div_ceil(parts),
            full_objects: self.full_objects.div_ceil(parts),
        }
    }

    pub(super) fn stow_as(self, name: String, cluster: &Cluster, origin: Instant) -> Result<Hold> {
        let width = SAMPLES.max(self.sparse_objects / HIGHEST_PILE);
        let pile = self.objects()..self.objects() + width;
        let uri = cluster.volume(&name, &format!("--size {}", pile.end * OBJECT))?;
        let recorder = Recorder::new(History::new(&name, rand::random()), origin);
        let hold = Hold { name, uri, recorder, size: self };
        let piled = self.sparse_objects.saturating_sub(hold.samples().count() as u64);
        hold.run(pile.clone().map(|it| Request::write(it * OBJECT, BLOCK)))?;
        for layer in 1..piled.div_ceil(width) {
            cluster.run(&format!("snapshot create {}@pile{layer}", hold.name))?;
            hold.run(trims(pile.clone()))?;
        }
        hold.run(hold.samples().map(|offset| Request::write(offset, BLOCK)))?;
        cluster.run(&format!("snapshot create {}@beneath", hold.name))?;
        let full = (0..self.full_objects).map(|it| Request::write(it * OBJECT, OBJECT));
        hold.run(full.chain(trims(self.full_objects..self.objects())))?;
        hold.run([Request::Flush].into_iter())?;
        Ok(hold)
    }
}

fn trims(objects: Range<u64>) -> impl Iterator<Item = Request> {
    let end = objects.end;
    let trim =
        move |first| Request::zero(first * OBJECT, OBJECTS_PER_TRIM.min(end - first) * OBJECT);
    objects.step_by(OBJECTS_PER_TRIM as usize).map(trim)
}

impl Hold {
    fn samples(&self) -> impl Iterator<Item = u64> {
        // Odd, so that it meets every group.
        let stride = (self.size.sparse_objects / SAMPLES) | 1;
        (self.size.full_objects..self.size.objects()).step_by(stride as usize).map(|it| it * OBJECT)
    }

    /// Every real byte, and the sample of the sparse objects.
    pub fn read_back(&self) -> Result<()> {
        let full = (0..self.size.full_objects).map(|it| Request::read(it * OBJECT, OBJECT));
        self.run(full.chain(self.samples().map(|offset| Request::read(offset, BLOCK))))
    }

    /// No fault is in force.
    fn run(&self, requests: impl Iterator<Item = Request>) -> Result<()> {
        let (mut disk, mut ops) = (Client::connect(&self.uri)?, Vec::<OpId>::new());
        let connection = self.recorder.with(|history, _| history.connect());
        let mut requests = requests.peekable();
        while requests.peek().is_some() || disk.in_flight() > 0 {
            if let Some(request) = requests.next_if(|_| disk.in_flight() < DEPTH) {
                let op = self.recorder.with(|history, now| history.send(now, connection, request));
                disk.submit(ops.len() as u64, self.translate(op, request));
                ops.push(op);
                continue;
            }
            let Completion { cookie, result } =
                disk.wait(PATIENCE)?.with_context(|| format!("{} does not answer", self.name))?;
            let (op, answer) = (ops[cookie as usize], result.with_context(|| self.name.clone())?);
            self.recorder.with(|history, now| match answer {
                Answer::Data(data) => history.returned(now, op, &data),
                _ => history.succeeded(now, op),
            });
        }
        Ok(())
    }

    fn translate(&self, op: OpId, request: Request) -> Command {
        let (offset, length) = request.extent().map_or((0, 0), |it| (it.offset, it.length as u32));
        match request {
            Request::Read(_) => Command::Read { offset, length },
            Request::Write { fua, .. } => {
                let mut data = vec![0; length as usize];
                self.recorder.with(|history, _| history.fill(op, &mut data));
                Command::Write { offset, data: data.into(), fua }
            }
            Request::Zero { fua, .. } => Command::trim(offset, length, fua),
            Request::Flush => Command::Flush,
        }
    }
}

pub(super) fn in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|it| it.join().map_err(|_| anyhow!("a thread panicked"))?).collect()
    })
}
