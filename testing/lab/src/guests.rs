//! `holdfast-lab guests`.
//!
//! Invariant: it makes a throwaway cluster of its own, and never touches the one that is named.

use clap::{Args, ValueEnum, value_parser};
use holdfast::listing::print_json;
use holdfast_campaign::guests::{self, Cut, Database, Frontend, Image, Plan};

use crate::guest_options::GuestOptions;

#[derive(Args)]
pub struct Guests {
    /// How often it strikes.
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    cuts: u32,
    /// What to cut. Each one named is used equally often.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "storage,everything")]
    kinds: Vec<Kind>,
    /// Have QEMU encrypt the volume, and search the drives for its plain text.
    #[arg(long, conflicts_with = "vhost_user")]
    encrypted: bool,
    /// Run sysbench on MariaDB, instead of pgbench on PostgreSQL.
    // Tests direct I/O and a log that is written in place. It is off since its guest is a further
    // download and build. Turn it on before a release. See journal/mariadb.md.
    #[arg(long)]
    mariadb: bool,
    #[command(flatten)]
    options: GuestOptions,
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
        let kinds = self.kinds.iter().map(|kind| match kind {
            Kind::Server => Cut::Server,
            Kind::Gateway => Cut::Gateway,
            Kind::Storage => Cut::Storage,
            Kind::Everything => Cut::Everything,
        });
        let database = if self.mariadb { &Database::MARIADB } else { &Database::POSTGRESQL };
        let report = guests::run(&Plan {
            image: Image::having(database, &crate::product()?)?,
            spec: self.options.spec()?,
            frontend: if self.encrypted { Frontend::Encrypted } else { self.options.frontend() },
            seed: self.options.seed,
            cuts: self.cuts,
            kinds: kinds.collect(),
            pools: Vec::new(),
        })?;
        if self.options.json {
            return print_json(&report);
        }
        let cuts: Vec<_> =
            report.cuts.iter().map(|(cut, count)| format!("{count} of {cut}")).collect();
        println!("Seed {} passed. Cuts: {}.", self.options.seed, cuts.join("; "));
        println!("All {} confirmed transactions are present.", report.confirmed);
        Ok(())
    }
}
