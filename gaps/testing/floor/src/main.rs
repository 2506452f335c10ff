//! The floor: an NBD server that pays for a commit's messages, TLS and drive flushes, and for nothing
//! else. `scripts/bench-commits` offers it the same load as Holdfast.
//!
//! ```text
//! guest -unix-> gateway -TLS-> primary -TLS-> two followers
//! ```
//!
//! Each server appends a write to a ring on one of its drives, and answers after a barrier. There are
//! no checksums, no journal and no index, so what is on the drives could never be found again: the
//! gateway keeps the volumes in its memory, and a read goes to a drive only to take the time.
//! A flush with no write before it asks one server a question, which is the least that fresh word can cost.
//!
//! Invariant: a write is answered only after three barriers that cover it, so no flush has anything to save.

mod gateway;
mod link;
mod server;

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use clap::Parser;
use holdfast_drive::Kind;
use holdfast_drive::sim::Latency;

use crate::gateway::Gateway;
use crate::link::{Authority, Links};
use crate::server::Server;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SERVERS: usize = 3;
/// In the gateway and in each server, as Holdfast has by default.
const MOST_THREADS: usize = 4;
/// More than the longest NBD write.
const DRIVE_BYTES: u64 = 64 << 20;

/// Prints the volumes' URI, with an n in curly braces for their number, and serves until it is killed.
/// For each line on its standard input, it prints the seconds that its threads have spent on work.
#[derive(Parser)]
struct Args {
    /// An empty folder, for the drives' files and the volumes' sockets.
    dir: PathBuf,
    /// In each of the three servers.
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    drives: u16,
    volumes: usize,
    /// Each volume takes this much memory.
    volume_mib: usize,
    /// How long a thread looks for more work before it sleeps, as Holdfast's `--poll`.
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    poll: Duration,
    /// Simulates the drives, as a Holdfast server's option of the same name does.
    #[arg(long)]
    sim_latency: Option<Latency>,
}

fn main() -> anyhow::Result<()> {
    let Args { dir, drives, volumes, volume_mib, poll, sim_latency } = Args::parse();
    let kind = sim_latency.map_or(Kind::File, Kind::Sim);
    let (authority, threads) = (Authority::new()?, MOST_THREADS.min(drives.into()));
    let (ended, endings) = mpsc::channel();
    let mut all_busy = Vec::new();
    let mut links = || Links::new(poll).inspect(|it| all_busy.push(it.busy.clone()));
    // A thread talks only to the threads of the same number in the gateway and the other servers.
    for number in 0..threads {
        let mut servers = Vec::new();
        for server in 0..SERVERS {
            let open = |drive| {
                let path = dir.join(format!("drive-{server}-{drive}"));
                holdfast_drive::create(&path, DRIVE_BYTES, kind)?;
                holdfast_drive::open(&path, kind)
            };
            let own = (number..drives.into()).step_by(threads).map(open);
            servers.push(Server::new(links()?, own.collect::<Result<_, _>>()?)?);
        }
        let mut gateway = Gateway::new(links()?);
        for server in 0..SERVERS {
            let (near, far) = authority.connect()?;
            gateway.links.add(near)?;
            servers[server].links.add(far)?;
            for earlier in 0..server {
                let (near, far) = authority.connect()?;
                servers[server].links.add(near)?;
                servers[earlier].links.add(far)?;
            }
        }
        for volume in (number..volumes).step_by(threads) {
            gateway.add_volume(&dir.join(format!("{volume}.sock")), volume_mib << 20)?;
        }
        for server in servers {
            let ended = ended.clone();
            thread::spawn(move || ended.send(server.run()));
        }
        let ended = ended.clone();
        thread::spawn(move || ended.send(gateway.run()));
    }
    println!("nbd+unix:///?socket={}/{{n}}.sock", dir.display());
    thread::spawn(move || {
        for _ in io::stdin().lines().map_while(Result::ok) {
            println!("{}", all_busy.iter().map(|it| it.so_far()).sum::<Duration>().as_secs_f64());
        }
    });
    let Err(error) = endings.recv()?;
    Err(error)
}
