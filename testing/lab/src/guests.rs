//! `holdfast-lab guests`.
//!
//! Invariant: it makes a throwaway cluster of its own, and never touches the one that is named.

use std::path::PathBuf;

use clap::{Args, ValueEnum, value_parser};
use holdfast_campaign::Spec;
use holdfast_campaign::guests::{self, Cut, Frontend, Image, Plan};

use holdfast::listing::print_json;

#[derive(Args)]
pub struct Guests {
    /// Chooses the transactions, the order of the cuts and what they destroy. Timing still differs.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How often it strikes.
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    cuts: u32,
    /// What to cut. Each one named is used equally often.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "storage,everything")]
    kinds: Vec<Kind>,
    /// Give the guest its disk by vhost-user-blk instead of NBD.
    #[arg(long)]
    vhost_user: bool,
    /// Where to make the cluster's folder, which is kept if the run fails [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    /// One server's power. The guest must carry on while it is off.
    Server,
    /// The gateway is killed and restarted under the guest.
    Gateway,
    /// The power of every server, manager and etcd member. The guest survives.
    Storage,
    /// The same, and the hypervisor's too. The guest dies.
    Everything,
}

impl Guests {
    pub fn run(self) -> anyhow::Result<()> {
        let program = crate::product()?;
        let kinds = self.kinds.iter().map(|kind| match kind {
            Kind::Server => Cut::Server,
            Kind::Gateway => Cut::Gateway,
            Kind::Storage => Cut::Storage,
            Kind::Everything => Cut::Everything,
        });
        let report = guests::run(&Plan {
            image: Image::beside(&program)?,
            spec: Spec {
                parent: self.dir.unwrap_or_else(std::env::temp_dir),
                ..Spec::new(program)
            },
            frontend: if self.vhost_user { Frontend::VhostUser } else { Frontend::Nbd },
            seed: self.seed,
            cuts: self.cuts,
            kinds: kinds.collect(),
        })?;
        if self.json {
            return print_json(&report);
        }
        let cuts: Vec<_> =
            report.cuts.iter().map(|(cut, count)| format!("{count} of {cut}")).collect();
        println!("Seed {} passed. Cuts: {}.", self.seed, cuts.join("; "));
        println!("All {} confirmed transactions are present.", report.confirmed);
        Ok(())
    }
}
