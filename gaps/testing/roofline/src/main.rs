//! Times one guest in a closed loop, on a real volume or on the *model*: a request's hops, encryption,
//! hashes and writes, and nothing else. `scripts/bench-roofline` gives the ratios of the two.
//!
//! The floor (`testing/floor`) answers another question. It is a real NBD server with real TLS and
//! drives, so it takes any load. The model speaks no protocol, so it shows what the kernel allows.

mod closed_loop;
mod model;
mod volume;

use clap::Parser;
use holdfast_load::Frontend;
use holdfast_nbd::client::Uri;
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::closed_loop::Load;
use crate::volume::Volume;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Prints the operations a second and their waits in µs, as JSON. The guest polls, and checks no data.
#[derive(Parser)]
struct Args {
    /// A volume of at least 128 MiB, which is overwritten. [default: the model]
    uri: Option<Uri>,
    #[arg(long)]
    vhost_user: bool,
    #[command(flatten)]
    load: Load,
    /// Cores to pin threads to: the guest, and then the model's gateway and three servers.
    #[arg(long, value_delimiter = ',')]
    cores: Vec<u8>,
}

fn main() -> anyhow::Result<()> {
    let Args { uri, vhost_user, load, cores } = Args::parse();
    let frontend = if vhost_user { Frontend::VhostUser } else { Frontend::Nbd };
    let mut cores = cores.into_iter();
    let own_core = cores.next();
    let mut disk = match uri {
        Some(uri) => Box::new(Volume::open(&uri, frontend, load.bytes())?),
        None => model::start(frontend, load.bytes(), cores)?,
    };
    own_core.map_or(Ok(()), pin)?;
    println!("{}", load.offer(&mut *disk)?);
    // Hanging up first would fail the model's threads.
    std::process::exit(0)
}

fn pin(core: u8) -> anyhow::Result<()> {
    let mut only = CpuSet::new();
    only.set(core.into());
    Ok(sched_setaffinity(None, &only)?)
}
