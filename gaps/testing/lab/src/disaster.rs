//! `holdfast-lab disaster`.
//!
//! Invariant: it makes a throwaway cluster of its own, and never touches the one that is named.

use std::path::PathBuf;

use clap::{Args, Subcommand, value_parser};
use holdfast_campaign::Spec;
use holdfast_campaign::disaster::{self, Ballast, Plan};

use holdfast::listing::print_json;
use holdfast::units::parse_size;

const OBJECT_BYTES: u64 = 1 << 20;

#[derive(Args)]
pub struct Disaster {
    /// Chooses the requests, the victims and what a cut destroys. Timing still differs.
    #[arg(long, global = true, default_value_t = 0)]
    seed: u64,
    /// How often it strikes.
    #[arg(long, global = true, default_value_t = 10, value_parser = value_parser!(u64).range(1..))]
    rounds: u64,
    /// Where to make the cluster's folder, which is kept if the run fails [default: the temporary folder]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// Print the report as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    kind: Kind,
}

#[derive(Subcommand)]
enum Kind {
    /// Cut all power just after a flush returns, with at least 4,000 more in flight.
    FlushStorm,
    /// Cut every server's power while at least 5% of all objects are being rewritten.
    Compaction {
        #[arg(long, default_value = "128M", value_parser = parse_size)]
        drive_size: u64,
    },
    /// Cut a rack's power, and in every other round all power, in a rebuild and again in replay.
    RackCut {
        /// Store as many objects as this much data would take, with nothing in them.
        #[arg(long, default_value = "16G", value_parser = parse_size)]
        sparse: u64,
        /// Store this much real data. It takes three times as much room.
        #[arg(long, default_value = "64M", value_parser = parse_size)]
        real: u64,
        /// In each of the three racks. One of them is lost in each round.
        #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
        drives: u16,
    },
}

impl Disaster {
    pub fn run(self) -> anyhow::Result<()> {
        let parent = self.dir.unwrap_or_else(std::env::temp_dir);
        let spec = Spec { parent, drive_bytes: 512 << 20, ..Spec::new(crate::product()?) };
        let plan = |spec| Plan { spec, seed: self.seed, rounds: self.rounds };
        let report = match self.kind {
            Kind::FlushStorm => disaster::flush_storm(&plan(spec)),
            Kind::Compaction { drive_size } => {
                let spec = Spec { drives_per_server: 1, drive_bytes: drive_size, ..spec };
                disaster::cut_during_compaction(&plan(spec))
            }
            Kind::RackCut { sparse, real, drives } => {
                // The files are sparse too. A third more allows for reserves and uneven placement.
                let drive_bytes = spec.drive_bytes
                    + ((sparse + real) / 3 * 4 / u64::from(drives)).next_multiple_of(OBJECT_BYTES);
                let spec = Spec { drives_per_server: drives.into(), drive_bytes, ..spec };
                let ballast = Ballast {
                    sparse_objects: sparse / OBJECT_BYTES,
                    full_objects: real / OBJECT_BYTES,
                };
                disaster::rack_cut(&plan(spec), ballast)
            }
        }?;
        if self.json {
            return print_json(&report);
        }
        println!("seed {} passed {} power cuts", self.seed, report.cuts.len());
        for (deed, count) in &report.deeds {
            println!("{count:6}  {deed}");
        }
        println!("{}", report.verdict);
        Ok(())
    }
}
