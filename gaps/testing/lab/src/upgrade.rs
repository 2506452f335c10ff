//! `holdfast-lab upgrade`. Invariant: it fails if any request waits longer than a rolling restart allows.

use std::path::PathBuf;
use std::time::Duration;

use holdfast_campaign::stall::Failure;
use holdfast_campaign::upgrade::{self, Plan};

use crate::figures;

#[derive(clap::Args)]
pub struct Upgrade {
    /// The `holdfast` program of one release.
    old: PathBuf,
    /// That of the next.
    new: PathBuf,
    /// Cut the whole site's power half way through each pass, and just after the finish.
    #[arg(long)]
    cut: bool,
}

impl Upgrade {
    pub fn run(self) -> anyhow::Result<()> {
        let waits = upgrade::run(&Plan { old: self.old, new: self.new, cuts_power: self.cut })?;
        let ms = |span: Duration| (span.as_secs_f64() * 1000.0).ceil();
        let budget = Some(ms(Failure::RollingRestart.budget()));
        println!("The longest wait for a request, in ms:");
        let waits = Vec::from_iter(waits.into_iter().map(|(stage, it)| (stage, ms(it), budget)));
        figures::conclude(&waits, None::<&()>)
    }
}
