//! The judge against a model disk that takes every liberty the promises leave it, and against the
//! same disk with one defect. The first must never be accused; the others must be.

use std::time::Duration;

use holdfast_checker::{ConnectionId, History, Limits, OpId, Request, Verdict, judge};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const BLOCKS: usize = 3;
const NOW: Duration = Duration::ZERO;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    FlushSkipsABlock,
    ReconnectLosesUnflushed,
    AbandonedWriteLandsLate,
    AnswersBeforeWriting,
    CutTearsABlock,
}

struct Pending {
    op: OpId,
    request: Request,
    /// Set once the request has taken effect; a read's data.
    result: Option<Vec<u8>>,
    abandoned: bool,
}

struct Model {
    rng: Xoshiro256PlusPlus,
    defect: Option<Defect>,
    history: History,
    connection: ConnectionId,
    pending: Vec<Pending>,
    /// Each block's versions, from its durable one to its current one.
    blocks: [Vec<Vec<u8>>; BLOCKS],
}

impl Model {
    fn run(seed: u64, steps: usize, defect: Option<Defect>) -> Verdict {
        let mut history = History::new("model", seed);
        let mut model = Model {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            defect,
            connection: history.connect(),
            history,
            pending: Vec::new(),
            blocks: std::array::from_fn(|_| vec![vec![0; 4096]]),
        };
        for _ in 0..steps {
            match model.rng.random_range(0..100) {
                0 => model.reconnect(),
                1..=2 => model.cut(),
                3..=35 if model.pending.len() < 8 => model.send(),
                _ => model.advance(),
            }
        }
        judge(&model.history, &Limits::default())
    }

    fn send(&mut self) {
        let unit = if self.rng.random_bool(0.3) { 512 } else { 4096 };
        let units = BLOCKS as u64 * 4096 / unit;
        let first = self.rng.random_range(0..units);
        let (offset, length) = (first * unit, self.rng.random_range(1..=units - first) * unit);
        let request = match self.rng.random_range(0..20) {
            0..=7 => Request::read(offset, length),
            8..=13 => Request::write(offset, length),
            14 => Request::write_fua(offset, length),
            15..=17 => Request::zero(offset, length),
            _ => Request::Flush,
        };
        let op = self.history.send(NOW, self.connection, request);
        self.pending.push(Pending { op, request, result: None, abandoned: false });
    }

    fn advance(&mut self) {
        if self.pending.is_empty() {
            return;
        }
        let index = self.rng.random_range(0..self.pending.len());
        let mut pending = self.pending.swap_remove(index);
        let Pending { op, request, .. } = pending;
        match pending.result.take() {
            _ if pending.abandoned && request.modifies() => drop(self.apply(op, request)),
            _ if pending.abandoned => {}
            _ if request.modifies() && self.rng.random_bool(0.05) => self.history.failed(NOW, op),
            None if request.modifies() && self.defect == Some(Defect::AnswersBeforeWriting) => {
                self.history.succeeded(NOW, op);
                self.pending.push(Pending { abandoned: true, ..pending });
            }
            None => {
                pending.result = Some(self.apply(op, request));
                self.pending.push(pending);
            }
            Some(data) if data.is_empty() => self.history.succeeded(NOW, op),
            Some(data) => self.history.returned(NOW, op, &data),
        }
    }

    fn apply(&mut self, op: OpId, request: Request) -> Vec<u8> {
        let Some(extent) = request.extent() else {
            let skipped = usize::from(self.defect == Some(Defect::FlushSkipsABlock));
            self.blocks.iter_mut().skip(skipped).for_each(make_durable);
            return Vec::new();
        };
        let bytes = extent.offset as usize..(extent.offset + extent.length) as usize;
        let mut image = self.blocks.each_ref().map(|all| &all[all.len() - 1][..]).concat();
        match request {
            Request::Read(_) => return image[bytes].to_vec(),
            Request::Write { .. } => self.history.fill(op, &mut image[bytes.clone()]),
            _ => image[bytes.clone()].fill(0),
        }
        for block in bytes.start / 4096..bytes.end.div_ceil(4096) {
            self.blocks[block].push(image[block * 4096..][..4096].to_vec());
            if matches!(request, Request::Write { fua: true, .. }) {
                make_durable(&mut self.blocks[block]);
            }
        }
        Vec::new()
    }

    fn reconnect(&mut self) {
        let late = self.defect == Some(Defect::AbandonedWriteLandsLate);
        self.pending.retain(|pending| late && pending.result.is_none());
        self.pending.iter_mut().for_each(|pending| pending.abandoned = true);
        if self.defect == Some(Defect::ReconnectLosesUnflushed) {
            self.blocks.iter_mut().for_each(|versions| versions.truncate(1));
        }
        self.history.connection_lost(self.connection);
        self.connection = self.history.connect();
    }

    fn cut(&mut self) {
        self.pending.clear();
        for versions in &mut self.blocks {
            let mut survivor = versions[self.rng.random_range(0..versions.len())].clone();
            if self.defect == Some(Defect::CutTearsABlock) {
                survivor[..2048].copy_from_slice(&versions[0][..2048]);
            }
            *versions = vec![survivor];
        }
        self.history.guest_died();
        self.connection = self.history.connect();
    }
}

fn make_durable(versions: &mut Vec<Vec<u8>>) {
    versions.drain(..versions.len() - 1);
}

#[test]
fn a_correct_disk_is_never_accused() {
    for seed in 0..5000 {
        let verdict = Model::run(seed, 1000, None);
        assert!(verdict.is_clean() && verdict.counts.reads > 0, "seed {seed}: {verdict}");
    }
}

#[test]
fn each_defect_is_caught_in_every_long_run() {
    use Defect::*;
    for defect in [
        FlushSkipsABlock,
        ReconnectLosesUnflushed,
        AbandonedWriteLandsLate,
        AnswersBeforeWriting,
        CutTearsABlock,
    ] {
        for seed in 0..20 {
            assert!(!Model::run(seed, 20_000, Some(defect)).is_clean(), "{defect:?}, seed {seed}");
        }
    }
}
