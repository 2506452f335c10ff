//! A benchmark from start to end: open, fill, any number of timed runs, read back.
//!
//! Invariant: a phase succeeds only with every request answered, so between phases the ledgers say
//! exactly what the volumes must hold.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use holdfast_nbd::Extent;
use holdfast_nbd::client::{Client, Uri};

use crate::connection::Frontend;
use crate::cpu::{CpuSample, process_seconds};
use crate::guest::Guest;
use crate::ledger::{Ledger, is_expendable};
use crate::link::Link;
use crate::sweep::{Pass, Sweep};
use crate::tally::Tally;
use crate::worker::{Lane, Phase, Traffic};
use crate::{Error, Nanos, Problem, Report, VolumeReport, WatchedProcess, Workload};

const MIB: u64 = 1 << 20;
const SMALLEST_SPAN: u64 = 4 * MIB;
/// One question about holes covers at most this.
const SURVEYED_BYTES: u64 = 1 << 30;
/// Low enough that a thread is mostly idle, and so punctual.
const COMMITS_S_PER_THREAD: f64 = 10_000.0;

#[derive(Clone, Debug)]
pub struct Setup {
    /// The most bytes to use at the start of each volume. Tracking them takes 1/128 of it in RAM.
    pub span: u64,
    /// `None` chooses by the rate. A volume is never split between threads.
    pub threads: Option<usize>,
    /// Poll instead of sleeping, which is more punctual and takes a core for each thread.
    pub spin: bool,
    /// How long a request may go unanswered before the benchmark fails.
    pub patience: Duration,
    /// Go ahead even if a volume holds somebody's data.
    pub force: bool,
    pub watched: Vec<WatchedProcess>,
}

impl Setup {
    fn start_phase(&self) -> Phase {
        Phase {
            start: Instant::now(),
            patience: self.patience,
            spin: self.spin,
            failed: AtomicBool::new(false),
            busiest_percent: AtomicU64::new(0),
        }
    }
}

pub struct Bench {
    setup: Setup,
    uris: Vec<Uri>,
    frontend: Frontend,
    ledgers: Vec<Ledger>,
}

/// One thread's volumes and what it measured.
type Crew<T> = (Vec<Lane<T>>, <T as Traffic>::Tally);

impl Bench {
    pub fn open(uris: Vec<Uri>, setup: Setup) -> Result<Self, Error> {
        if uris.is_empty() || setup.span < SMALLEST_SPAN || setup.threads == Some(0) {
            return Err(Error::Settings("a benchmark needs a volume, a thread and a span of 4M"));
        }
        if (1..uris.len()).any(|index| uris[..index].contains(&uris[index])) {
            return Err(Error::Settings("the same volume is named twice"));
        }
        setup.watched.iter().try_for_each(|process| process_seconds(process.pid).map(drop))?;
        let open = |uri| inspect(uri, &setup).map_err(|problem| problem.on(uri));
        let ledgers = uris.iter().map(open).collect::<Result<_, _>>()?;
        Ok(Self { setup, uris, frontend: Frontend::Nbd, ledgers })
    }

    /// For the timed runs from now on. Filling and reading back always go by NBD.
    pub fn set_frontend(&mut self, frontend: Frontend) {
        self.frontend = frontend;
    }

    /// The bytes in use over all volumes, which is where `progress` ends.
    pub fn span(&self) -> u64 {
        self.ledgers.iter().map(Ledger::span).sum()
    }

    /// Writes and flushes the whole span, so that every later write is an overwrite.
    pub fn fill(&mut self, progress: impl FnMut(u64)) -> Result<(), Error> {
        self.sweep(Pass::Fill, progress).map(drop)
    }

    /// Checks all that was ever written, over new connections, and says how many bytes that was.
    pub fn read_back(&mut self, progress: impl FnMut(u64)) -> Result<u64, Error> {
        self.sweep(Pass::ReadBack, progress)
    }

    fn sweep(&mut self, pass: Pass, mut progress: impl FnMut(u64)) -> Result<u64, Error> {
        let (passed, span) = (AtomicU64::new(0), self.span());
        let threads = self.threads(usize::MAX);
        let sweeps = self.ledgers.iter_mut().map(|ledger| (Sweep::new(pass, ledger, &passed), 1.0));
        let mut crews = assign(&self.uris, Frontend::Nbd, sweeps, threads, || 0)?;
        let phase = &self.setup.start_phase();
        run_phase(phase, &mut crews, || {
            while passed.load(Relaxed) < span && sleep_until(phase, phase.now() + 20_000_000) {
                progress(passed.load(Relaxed));
            }
        })?;
        let checked = crews.iter().map(|(_, checked)| checked).sum();
        crews.into_iter().flat_map(|(lanes, _)| lanes).for_each(|lane| lane.link.close());
        Ok(checked)
    }

    pub fn run(&mut self, workload: &Workload) -> Result<Report, Error> {
        workload.check()?;
        let threads = self.threads((workload.rate / COMMITS_S_PER_THREAD).ceil() as usize);
        let guests = self.ledgers.iter_mut().zip(workload.shares(self.uris.len())).enumerate();
        let guests = guests
            .map(|(index, (ledger, share))| (Guest::new(index, ledger, workload, share), share));
        let mut crews =
            assign(&self.uris, self.frontend, guests, threads, || Tally::new(workload))?;

        let window = workload.window();
        let phase = &self.setup.start_phase();
        let [(start, cpu_before), (_, cpu_after)] = run_phase(phase, &mut crews, || {
            [window.start, window.end].map(|at| {
                sleep_until(phase, at);
                (SystemTime::now(), CpuSample::take(&self.setup.watched))
            })
        })?;

        let mut tally = Tally::new(workload);
        crews.iter().for_each(|(_, part)| tally.add(part));
        let mut lanes: Vec<_> = crews.into_iter().flat_map(|(lanes, _)| lanes).collect();
        lanes.sort_by_key(|lane| lane.traffic.index);
        let reconnects = lanes.iter().map(|lane| lane.link.reconnects).sum();
        let volumes: Vec<_> = lanes.into_iter().map(close_volume).collect();
        let worst = volumes.iter().max_by_key(|volume| volume.commit.p99_us);
        let (series, seconds) = (tally.series(), workload.duration.as_secs_f64());
        Ok(Report {
            shape: workload.shape,
            threads,
            duration_s: seconds,
            start_unix_s: start
                .duration_since(SystemTime::UNIX_EPOCH)
                .unwrap_or_default()
                .as_secs_f64(),
            offered_commits_s: workload.rate,
            commits_s: series.iter().map(|point| point.commits_ended).sum::<u64>() as f64 / seconds,
            writes_s: tally.writes as f64 / seconds,
            written_mib_s: tally.written_bytes as f64 / MIB as f64 / seconds,
            commit: tally.commit_waits(),
            worst_volume: worst.expect("there is a volume").clone(),
            read: tally.read_waits.summary(),
            clean_flush: tally.clean_flush_waits.summary(),
            lateness: tally.lateness.summary(),
            generator_busy_percent: phase.busiest_percent.load(Relaxed),
            longest_stall_us: tally.longest_stall / 1000,
            abandoned_commits: tally.abandoned_commits,
            reconnects,
            cpu_us_per_write: cpu_after?.per_write_since(&cpu_before?, tally.writes),
            volumes,
            series,
        })
    }

    /// Unless told otherwise, it leaves three quarters of the machine to the server.
    fn threads(&self, useful: usize) -> usize {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        self.setup.threads.unwrap_or(useful.min(cores / 4)).clamp(1, self.uris.len())
    }
}

fn inspect(uri: &Uri, setup: &Setup) -> Result<Ledger, Problem> {
    let mut client = Client::connect(uri)?;
    let info = client.info().clone();
    if info.read_only || !info.can_flush || info.size < SMALLEST_SPAN {
        return Err(Problem::Unfit);
    }
    let span = info.size.min(setup.span) / MIB * MIB;
    if !setup.force && holds_data(&mut client, span)? {
        return Err(Problem::HoldsData);
    }
    client.disconnect();
    Ok(Ledger::new(span))
}

/// Reads all of the span that the server does not know to be zeros.
fn holds_data(client: &mut Client, span: u64) -> Result<bool, Problem> {
    let (mut offset, step) = (0, client.info().maximum_payload.min(MIB as u32).into());
    while offset < span {
        let length = (span - offset).min(SURVEYED_BYTES) as u32;
        let extents = client.info().can_block_status.then(|| client.block_status(offset, length));
        let extents = extents.transpose()?.filter(|said| said.iter().any(|it| it.length > 0));
        let extents = extents.unwrap_or_else(|| vec![Extent::data(length)]);
        let mut end = offset;
        for extent in extents {
            end = span.min(end + u64::from(extent.length));
            while offset < end && extent.flags & Extent::ZERO == 0 {
                let length = (span - offset).min(step);
                if !is_expendable(&client.read(offset, length as u32)?) {
                    return Ok(true);
                }
                offset += length;
            }
            offset = offset.max(end);
        }
    }
    Ok(false)
}

fn close_volume(Lane { link, traffic }: Lane<Guest>) -> VolumeReport {
    let uri = link.uri.to_string();
    link.close();
    VolumeReport { uri, commit: traffic.commit_waits.summary() }
}

/// Connects each volume, and gives it to the thread that has the least load so far.
fn assign<T: Traffic>(
    uris: &[Uri],
    frontend: Frontend,
    sources: impl Iterator<Item = (T, f64)>,
    threads: usize,
    new_tally: impl Fn() -> T::Tally,
) -> Result<Vec<Crew<T>>, Error> {
    let mut crews: Vec<_> = (0..threads).map(|_| (0.0, (Vec::new(), new_tally()))).collect();
    for (uri, (traffic, share)) in uris.iter().zip(sources) {
        let link = Link::connect(uri, frontend).map_err(|problem| problem.on(uri))?;
        let idlest = crews.iter_mut().min_by(|a, b| f64::total_cmp(&a.0, &b.0));
        let (load, (lanes, _)) = idlest.expect("there is a thread");
        *load += share;
        lanes.push(Lane { link, traffic });
    }
    Ok(crews.into_iter().map(|(_, crew)| crew).collect())
}

/// Runs each crew on a thread of its own, and `meanwhile` on this one.
fn run_phase<T: Traffic<Tag: Send, Tally: Send> + Send, R>(
    phase: &Phase,
    crews: &mut [Crew<T>],
    meanwhile: impl FnOnce() -> R,
) -> Result<R, Error> {
    thread::scope(|scope| {
        let workers: Vec<_> = crews
            .iter_mut()
            .map(|(lanes, tally)| scope.spawn(move || phase.drive(lanes, tally)))
            .collect();
        let outcome = meanwhile();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a worker panicked"))?;
        Ok(outcome)
    })
}

/// Gives `false`, early, if the phase has failed.
fn sleep_until(phase: &Phase, at: Nanos) -> bool {
    while !phase.failed.load(Relaxed) {
        match at.checked_sub(phase.now()) {
            Some(left) => thread::sleep(Duration::from_nanos(left.min(100_000_000))),
            None => return true,
        }
    }
    false
}
