//! Where the threads that carry I/O run, and what they ask of the kernel.

use std::ffi::CString;
use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use holdfast_campaign::{Cluster, Drives, Spec};
use perf_event::events::{Raw, Tracepoint};
use perf_event::{Builder, Counter};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu};

use crate::support::{BLOCK, MIB, connect, expect_at, is_root, noise, save, spec_with};

/// With polling off: a wait and a receive.
const TO_HEAR: u64 = 2;
const TO_SAY: u64 = 1;
/// Both ends of one between our processes. A guest's request and its answer cost the gateway the same.
const MESSAGE: u64 = TO_SAY + TO_HEAR;
/// For a commit and for an empty flush, in the gateway and three servers together.
const MOST_ALLOCATIONS: (u64, u64) = (50, 14);
const IN_A_ROW: u64 = 4;

/// Their thread ids, in the processes whose names begin so.
fn workers(cluster: &Cluster, name: &str) -> Result<Vec<i32>> {
    let mut workers = Vec::new();
    for process in cluster.processes()?.iter().filter(|it| it.name.starts_with(name)) {
        let pid = process.pid.context("it has stopped")?;
        for thread in fs::read_dir(format!("/proc/{pid}/task"))?.flatten() {
            if fs::read(thread.path().join("comm")).is_ok_and(|it| it.starts_with(b"worker-")) {
                workers.push(thread.file_name().to_string_lossy().parse()?);
            }
        }
    }
    Ok(workers)
}

/// The kernel's count of one event in every worker. Unlike a tracer, it does not slow them.
struct Count(Vec<Counter>);

impl Count {
    fn start(cluster: &Cluster, event: &str) -> Result<Self> {
        let script = format!("mount -t tracefs none /mnt && cat /mnt/events/{event}/id");
        let id = Command::new("unshare").args(["--mount", "sh", "-c", &script]).output()?;
        let id = str::from_utf8(&id.stdout)?.trim().parse().with_context(|| format!("{id:?}"))?;
        Self::of(cluster, Builder::new(Tracepoint::with_id(id)))
    }

    /// Of the calls of one of the program's C functions.
    fn of_function(cluster: &Cluster, name: &str) -> Result<Self> {
        let program = env!("CARGO_BIN_EXE_holdfast");
        let options = ["--file-offsets", &format!("--disassemble={name}"), program];
        let listing = Command::new("objdump").args(options).output()?.stdout;
        let start = format!("<{name}> (File Offset: 0x");
        let (_, rest) = str::from_utf8(&listing)?.split_once(&start).context("no such function")?;
        let offset = u64::from_str_radix(rest.split(')').next().unwrap_or_default(), 16)?;
        // The library's own `UProbe` cannot be given to a builder.
        let path = CString::new(program)?;
        let mut probe = Builder::new(Raw::new(0).config1(path.as_ptr() as u64).config2(offset));
        probe.attrs_mut().type_ =
            fs::read_to_string("/sys/bus/event_source/devices/uprobe/type")?.trim().parse()?;
        Self::of(cluster, probe)
    }

    fn of(cluster: &Cluster, mut event: Builder) -> Result<Self> {
        let count = |thread| event.observe_pid(thread).include_kernel().enabled(true).build();
        Ok(Self(workers(cluster, "")?.into_iter().map(count).collect::<Result<_, _>>()?))
    }

    fn so_far(&mut self) -> Result<u64> {
        self.0.iter_mut().map(|counter| Ok(counter.read()?)).sum()
    }

    /// For each, in the cheapest few in a row. Timers and a busy machine add calls to the others.
    fn least(&mut self, mut act: impl FnMut() -> Result<()>) -> Result<u64> {
        let mut least = u64::MAX;
        for _ in 0..500 {
            let before = self.so_far()?;
            (0..IN_A_ROW).try_for_each(|_| act())?;
            least = least.min(self.so_far()? - before);
        }
        Ok(least.div_ceil(IN_A_ROW))
    }
}

fn in_memory_without_polling() -> Result<Cluster> {
    let spec = spec_with("--encryption always --set server.poll=0s --set gateway.poll=0s");
    let (drives, parent) = (Drives::File, "/dev/shm".into());
    Cluster::up(Spec { drives, parent, drives_per_server: 1, drive_bytes: 128 << 20, ..spec })
}

#[test]
fn commits_and_empty_flushes_make_only_the_system_calls_of_their_messages() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let cluster = in_memory_without_polling()?;
    let (mut disk, block) = (connect(&cluster.volume("disk", "--size 16M")?)?, noise(1, BLOCK));
    let mut calls = Count::start(&cluster, "raw_syscalls/sys_enter")?;
    let commit = calls.least(|| save(&mut disk, &block))?;
    let flush = calls.least(|| Ok(disk.flush()?))?;
    println!("a commit makes {commit} system calls, and an empty flush {flush}");
    // Two requests and six messages, and on three drives the data, the journal and the seal.
    assert!((1..=(2 + 6) * MESSAGE + 3 * 3).contains(&commit));
    // One request, and at most a check's six messages.
    assert!((1..=(1 + 6) * MESSAGE).contains(&flush));
    cluster.finish()
}

#[test]
fn commits_and_empty_flushes_keep_to_their_messages_drive_writes_and_allocations() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let cluster = in_memory_without_polling()?;
    let (mut disk, block) = (connect(&cluster.volume("disk", "--size 16M")?)?, noise(1, BLOCK));
    let mut costs = |counts: &mut dyn Iterator<Item = Result<Count>>| {
        let counts = counts.collect::<Result<Vec<_>>>()?;
        let mut sum = Count(counts.into_iter().flat_map(|it| it.0).collect());
        let commit = sum.least(|| save(&mut disk, &block))?;
        anyhow::Ok((commit, sum.least(|| Ok(disk.flush()?))?))
    };
    let call = |name| Count::start(&cluster, &format!("syscalls/sys_enter_{name}"));
    let entry = |name| Count::of_function(&cluster, &format!("mi_{name}_aligned"));
    let sends = costs(&mut ["sendto", "sendmsg"].into_iter().map(call))?;
    let writes = costs(&mut ["pwrite64", "pwritev2", "fdatasync"].into_iter().map(call))?;
    let allocations = costs(&mut ["malloc", "zalloc", "realloc"].into_iter().map(entry))?;
    println!(
        "a commit and an empty flush: {sends:?} sends, {writes:?} writes, {allocations:?} allocations"
    );
    // Answers to the guest, and six messages: a write's, or at most a check's.
    assert!(sends.0 == 2 + 6 && (1..=1 + 6).contains(&sends.1));
    // On three drives the data, the journal and the seal.
    assert_eq!(writes, (3 * 3, 0));
    assert!(
        (1..=MOST_ALLOCATIONS.0).contains(&allocations.0) && allocations.1 <= MOST_ALLOCATIONS.1
    );
    cluster.finish()
}

#[test]
fn no_worker_gives_memory_back_after_large_transfers() -> Result<()> {
    if !is_root() {
        return Ok(());
    }
    let cluster = in_memory_without_polling()?;
    let (mut disk, data) = (connect(&cluster.volume("disk", "--size 32M")?)?, noise(1, 32 * MIB));
    let mut calls = Count::start(&cluster, "syscalls/sys_enter_madvise")?;
    for _ in 0..2 {
        save(&mut disk, &data)?;
        expect_at(&mut disk, 0, &data)?;
        // The allocator's own delay is a second.
        sleep(Duration::from_millis(1200));
    }
    assert_eq!(calls.so_far()?, 0);
    cluster.finish()
}

#[test]
fn all_lanes_share_a_gateways_one_dedicated_core() -> Result<()> {
    let (core, mut only) = (sched_getcpu(), CpuSet::new());
    only.set(core);
    let options = format!("--set gateway.lanes=2 --set gateway.dedicated-cores={core}");
    let cluster = Cluster::up(Spec { drives_per_server: 1, ..spec_with(&options) })?;
    for (seed, name) in (0..).zip(["first", "second"]) {
        let (mut disk, data) = (connect(&cluster.volume(name, "--size 16M")?)?, noise(seed, MIB));
        save(&mut disk, &data)?;
        expect_at(&mut disk, 0, &data)?;
    }
    let cores = |thread| sched_getaffinity(Pid::from_raw(thread));
    assert_eq!(Vec::from_iter(workers(&cluster, "gateway")?.into_iter().map(cores)), [Ok(only)]);
    cluster.finish()
}
