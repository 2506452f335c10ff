//! `holdfast pool`. Invariant: stdout carries only what a script would want to read.

use std::path::Path;

use anyhow::Result;
use clap::Subcommand;
use holdfast_manager::api::{PoolInfo, PoolSettings};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

use crate::listing::{print_json, print_table};
use crate::units::format_size;

#[derive(clap::Args)]
pub struct Args {
    /// Print the pool, or the list, as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Make a pool. Its drives are those that `holdfast drive format --pool NAME` has formatted, before or after this.
    Create {
        name: String,
        /// What volumes ask for, such as nvme. Several pools can have the same. [default: its name]
        #[arg(long)]
        tier: Option<String>,
    },
    /// List the pools.
    List,
    /// Describe one pool.
    Show { name: String },
    /// Give a pool, with its volumes, another tier.
    Set {
        name: String,
        #[arg(long)]
        tier: String,
    },
    /// Delete a pool that has no volume, not even in the trash. Its drives are emptied, and can then be removed.
    Delete { name: String },
}

/// The flags of each command that makes a volume.
#[derive(Clone, Default, clap::Args)]
pub struct Placing {
    /// Put it in one of the pools that have this tier. [default: a clone's parent's pool, or else the pool `default`]
    #[arg(long, value_name = "NAME")]
    pub tier: Option<String>,
    /// Put it in this very pool. A project's credential may not.
    #[arg(long, value_name = "NAME")]
    pub pool: Option<String>,
}

pub fn parse_name(name: &str) -> Result<String, String> {
    holdfast_manager::check_pool_name(name).map(|()| name.to_owned()).map_err(|it| it.message)
}

pub fn run(Args { json, action }: Args, cluster: Option<&Path>) -> Result<()> {
    let client = Client::new(&ClusterFile::find(cluster)?);
    let changed = |pool: PoolInfo, done: &str| {
        eprintln!("{done} pool {}, of the tier {}", pool.name, pool.tier);
        if json { print_json(&pool) } else { Ok(()) }
    };
    match action {
        Action::Create { name, tier } => changed(client.create_pool(&name, tier)?, "Created"),
        Action::Set { name, tier } => {
            changed(client.set_pool(&name, &PoolSettings { tier })?, "Changed")
        }
        Action::Delete { name } => {
            client.delete_pool(&name)?;
            eprintln!("Deleted pool {name}. `holdfast status` says when its drives are empty");
            Ok(())
        }
        Action::List if json => print_json(&client.list_pools()?),
        Action::List => print_table(table(&client.list_pools()?)),
        Action::Show { name } if json => print_json(&client.show_pool(&name)?),
        Action::Show { name } => {
            let fields = FIELDS.into_iter().zip(row(&client.show_pool(&name)?));
            print_table(fields.map(|(label, value)| [label.to_owned(), value]))
        }
    }
}

const FIELDS: [&str; 8] =
    ["pool", "tier", "drives-up", "racks", "groups-serving", "provisioned", "used", "room"];

pub fn table(pools: &[PoolInfo]) -> impl Iterator<Item = [String; FIELDS.len()]> {
    [FIELDS.map(str::to_uppercase)].into_iter().chain(pools.iter().map(row))
}

fn row(pool: &PoolInfo) -> [String; FIELDS.len()] {
    [
        pool.name.clone(),
        pool.tier.clone(),
        format!("{}/{}", pool.drives_up, pool.drives),
        pool.racks.to_string(),
        format!("{}/{}", pool.groups_serving, pool.groups),
        format_size(pool.provisioned_bytes),
        format!("{}/{}", format_size(pool.used_bytes), format_size(pool.capacity_bytes)),
        format_size(pool.room_bytes),
    ]
}
