//! `holdfast-lab migrations`.
//!
//! Invariant: it makes a throwaway cluster of its own, and never touches the one that is named.

use clap::{Args, ValueEnum, value_parser};
use holdfast::listing::print_json;
use holdfast_campaign::guests::migrations::{self, Migration, Moment, Plan, Trouble};

use crate::guest_options::GuestOptions;

#[derive(Args)]
pub struct Migrations {
    /// How often the guest moves.
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    count: u32,
    /// How many hosts it visits in turn.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(2..))]
    hosts: u8,
    /// What goes wrong in each migration, taken in turn.
    #[arg(long, value_enum, value_delimiter = ',')]
    #[arg(default_value = "none,server,source-gateway,servers,destination-gateway,manager,\
                           snapshot,server,source-gateway,cancel,source-reload,destination-reload,call-off")]
    troubles: Vec<Kind>,
    /// Run only the checked writes, and no PostgreSQL beside them.
    #[arg(long)]
    no_database: bool,
    #[command(flatten)]
    options: GuestOptions,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    None,
    /// One server's power is cut.
    Server,
    /// Every server's power is cut.
    Servers,
    /// The gateway that the guest is leaving is killed, and restarted.
    SourceGateway,
    /// Likewise, the one that it is going to.
    DestinationGateway,
    /// The gateway that the guest is leaving reloads, as in an upgrade.
    SourceReload,
    /// Likewise, the one that it is going to.
    DestinationReload,
    /// One manager is killed.
    Manager,
    /// The volumes get a snapshot, and grow.
    Snapshot,
    /// A first try is cancelled.
    Cancel,
    /// A first try sends all the memory, but the source goes on.
    CallOff,
}

impl Migrations {
    pub fn run(self) -> anyhow::Result<()> {
        let troubles = self.troubles.iter().map(|kind| match kind {
            Kind::None => Trouble::None,
            Kind::Server => Trouble::Server,
            Kind::Servers => Trouble::Servers,
            Kind::SourceGateway => Trouble::SourceGateway,
            Kind::DestinationGateway => Trouble::DestinationGateway,
            Kind::SourceReload => Trouble::SourceReload,
            Kind::DestinationReload => Trouble::DestinationReload,
            Kind::CallOff => Trouble::CallOff,
            Kind::Manager => Trouble::Manager,
            Kind::Snapshot => Trouble::Snapshot,
            Kind::Cancel => Trouble::Cancel,
        });
        let report = migrations::run(&Plan {
            image: self.options.image()?,
            spec: self.options.spec()?,
            frontend: self.options.frontend(),
            seed: self.options.seed,
            hosts: self.hosts.into(),
            migrations: self.count,
            troubles: troubles.collect(),
            moments: Moment::ALL.into(),
            database: !self.no_database,
        })?;
        if self.options.json {
            return print_json(&report);
        }
        println!(
            "Seed {} passed: {} migrations, {} writes read back, {} confirmed transactions present.",
            self.options.seed, self.count, report.verified_writes, report.confirmed_transactions
        );
        let stopped = report.migrations.iter().filter(|it| it.was_stopped).count();
        if stopped > 0 {
            println!(
                "{stopped} ended while the source's gateway was away, so the destination never ran and the source went on."
            );
        }
        let smooth: Vec<_> =
            report.migrations.iter().filter(|it| it.trouble == Trouble::None).collect();
        let summarise = |name: &str, of: fn(&Migration) -> f64| {
            let mut all: Vec<_> = smooth.iter().map(|it| of(it)).collect();
            all.sort_by(f64::total_cmp);
            if let Some(most) = all.last() {
                println!(
                    "Without trouble, {name}: median {:.0} ms, most {most:.0} ms",
                    all[all.len() / 2]
                );
            }
        };
        summarise("QEMU's downtime", |it| it.downtime_ms as f64);
        summarise("the guest's longest wait for its disk", |it| it.longest_wait_ms);
        summarise("the same in the second before", |it| it.longest_wait_before_ms);
        Ok(())
    }
}
