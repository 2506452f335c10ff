//! `holdfast local`. Invariant: every subcommand but `add` can be repeated.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Args, Subcommand, ValueEnum};
use holdfast_local::{Cut, LocalCluster, Shape, Victims};
use holdfast_runtime::{ClusterFile, Encryption, Termination, entropy};

use super::tears::{CutFlag, Tears};
use crate::units::parse_size;

#[derive(Args)]
pub struct Local {
    /// The cluster's directory. [default: the one that holds the cluster file]
    #[arg(long, global = true, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Make a cluster in --dir, or restart the one that is there with its data.
    Up(Box<Up>),
    /// List the processes.
    Ps {
        #[arg(long)]
        json: bool,
    },
    /// Start what is stopped; everything by default.
    Start { names: Vec<String> },
    /// Stop some processes with SIGTERM.
    Stop {
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// Add a server and start it, or give a server more drives. Prints the server's name.
    Add(Add),
    /// Stop a server that `holdfast remove` has emptied, and delete its drives.
    Remove { name: String },
    /// Kill processes in one instant, and take the volatile caches of their simulated drives.
    PowerCut(PowerCut),
    /// Stop everything. The data stays.
    Down {
        /// Also free what a gateway that crashed has left in shared memory. Only for when its
        /// guests are gone: they would lose the writes that they had not flushed.
        // Frees shared memory; how much was not measured. Off because a guest that still runs needs
        // those writes. Give it when the guests are gone. No journal entry covers it.
        #[arg(long)]
        discard_retained: bool,
    },
}

#[derive(Args)]
struct Up {
    /// Return once the cluster serves, and leave it running.
    #[arg(long)]
    detach: bool,
    #[arg(long, value_name = "N", default_value_t = 3)]
    racks: usize,
    #[arg(long, value_name = "N", default_value_t = 1)]
    servers_per_rack: usize,
    #[arg(long, value_name = "N", default_value_t = 2)]
    drives_per_server: u16,
    #[arg(long, value_name = "SIZE", default_value = "2G", value_parser = parse_size)]
    drive_size: u64,
    #[arg(long, value_enum, default_value_t = DriveKind::File)]
    drive_kind: DriveKind,
    /// Where the drives' files go. One that is there already is used. [default: DIR/drives]
    #[arg(long, value_name = "DIR")]
    drive_dir: Option<PathBuf>,
    /// For simulated drives: a flush time such as 2ms, or a class such as consumer-nvme.
    #[arg(long, value_name = "PROFILE")]
    sim_latency: Option<String>,
    /// What its drives are declared to do in a power cut, as for `holdfast drive format`.
    #[arg(long, value_enum, default_value_t)]
    tears: Tears,
    /// Add as many servers again, in a pool of this name. It can have its own --sim-latency, as in slow=2ms.
    #[arg(long, value_name = "NAME[=PROFILE]", value_parser = parse_pool)]
    pool: Vec<(String, Option<String>)>,
    /// The most threads in each server. [default: as for `holdfast server`]
    #[arg(long, value_name = "N")]
    shards_per_server: Option<u16>,
    /// DIR/cluster.toml names the first as this machine's, DIR/gateway2.toml the second, and so on.
    #[arg(long, value_name = "N", default_value_t = 1)]
    gateways: usize,
    /// How long a drive may be away before its copies are rebuilt elsewhere.
    #[arg(long, value_name = "DURATION", value_parser = crate::units::parse_duration)]
    rebuild_grace: Option<std::time::Duration>,
    /// Have a rack's processes listen on this address. Racks are rack1, rack2 and so on.
    #[arg(long, value_name = "RACK=IP", value_parser = parse_pair::<IpAddr>)]
    rack_address: Vec<(String, IpAddr)>,
    /// Start a rack's processes through this command, such as 'ip netns exec one'.
    #[arg(long, value_name = "RACK=COMMAND", value_parser = parse_pair::<String>)]
    rack_exec: Vec<(String, String)>,
    /// The same for every server, gateway or manager, such as 'server=nice -n 10'.
    #[arg(long, value_name = "ROLE=COMMAND", value_parser = parse_pair::<String>)]
    role_exec: Vec<(String, String)>,
    /// Give every server, gateway or manager one of its command's settings, such as server.poll=0s.
    #[arg(long, value_name = "ROLE.SETTING=VALUE", value_parser = parse_pair::<String>)]
    set: Vec<(String, String)>,
    /// Which connections to encrypt: auto (all but loopback), always or never.
    // `Encryption` says what `always` and `never` gain and when to choose them, from
    // journal/trusting-no-hypervisor.md.
    #[arg(long, value_name = "WHEN", default_value = "auto", env = "HOLDFAST_LOCAL_ENCRYPTION")]
    encryption: Encryption,
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("where").required(true))]
struct Add {
    /// Put a new server in this rack, which may be new too.
    #[arg(long, group = "where", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    rack: Option<String>,
    /// Put the drives in this server. It finds them when it next starts.
    #[arg(long, group = "where", value_name = "NAME")]
    server: Option<String>,
    /// Format the new server's drives for this pool.
    #[arg(long, value_name = "NAME", conflicts_with = "server", value_parser = super::pool::parse_name)]
    pool: Option<String>,
    /// [default: as many as the first servers have]
    #[arg(long, value_name = "N")]
    drives: Option<u16>,
    /// [default: that of the first drives]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    drive_size: Option<u64>,
}

#[derive(Clone, Copy, ValueEnum)]
enum DriveKind {
    /// The production path, on ordinary files.
    File,
    /// A simulated drive with a volatile cache, which power-cut needs.
    Sim,
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("victims").required(true))]
struct PowerCut {
    /// These processes. A gateway loses its host's memory too.
    #[arg(group = "victims")]
    names: Vec<String>,
    /// Everything in this rack.
    #[arg(long, group = "victims")]
    rack: Option<String>,
    /// Every storage server.
    #[arg(long, group = "victims")]
    servers: bool,
    /// Servers, gateways, managers and etcd.
    #[arg(long, group = "victims")]
    all: bool,
    /// Decides which cached writes are kept, lost, torn or left unreadable. [default: a random one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    #[command(flatten)]
    kind: CutFlag,
}

fn parse_pool(text: &str) -> Result<(String, Option<String>), String> {
    let (name, latency) = text.split_once('=').map_or((text, None), |it| (it.0, Some(it.1.into())));
    Ok((super::pool::parse_name(name)?, latency))
}

fn parse_pair<T: FromStr>(text: &str) -> Result<(String, T), String> {
    let parsed = text.split_once('=').and_then(|(name, value)| Some((name, value.parse().ok()?)));
    let (name, value) = parsed.ok_or("it should look like NAME=VALUE")?;
    Ok((name.into(), value))
}

impl Local {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let dir = match self.dir {
            Some(dir) => dir,
            None => std::path::absolute(ClusterFile::locate(cluster)?)?.with_file_name(""),
        };
        let open = || LocalCluster::open(&dir);
        match self.action {
            Action::Up(up) => up.run(&dir),
            Action::Ps { json } => list(&open()?, json),
            Action::Start { names } => open()?.start(&names),
            Action::Stop { names } => open()?.stop(&names),
            Action::Add(add) => add.run(open()?),
            Action::Remove { name } => open()?.remove_server(&name),
            Action::PowerCut(cut) => cut.run(&open()?),
            Action::Down { discard_retained } => down(&open()?, discard_retained),
        }
    }
}

impl Up {
    fn run(self, dir: &Path) -> Result<()> {
        let began = Instant::now();
        let termination = (!self.detach).then(Termination::catch).transpose()?;
        let shape = self.shape()?;
        let cluster = LocalCluster::open_or_create(dir, shape.clone())?;
        if *cluster.shape() != shape {
            eprintln!("This cluster keeps the options that it was made with.");
        }
        let was_stopped = cluster.list().iter().all(|process| process.pid.is_none());
        eprintln!("Starting the cluster in {} ...", dir.display());
        if let Err(error) = cluster.start(&[]).and_then(|()| cluster.await_service()) {
            if was_stopped {
                down(&cluster, false)?;
            }
            return Err(error);
        }
        eprintln!("It serves, after {:.1} s. To use it:", began.elapsed().as_secs_f64());
        println!("export HOLDFAST_CLUSTER={}", cluster.file_path().display());

        let Some(mut termination) = termination else { return Ok(()) };
        eprintln!("Ctrl-C stops it.");
        while !cluster.was_shut_down() {
            if termination.requested() {
                return down(&cluster, false);
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    fn shape(self) -> Result<Shape> {
        Ok(Shape {
            racks: self.racks,
            encryption: self.encryption,
            servers_per_rack: self.servers_per_rack,
            drives_per_server: self.drives_per_server,
            shards_per_server: self.shards_per_server,
            gateways: self.gateways,
            drive_bytes: self.drive_size,
            drive_kind: match self.drive_kind {
                DriveKind::File => holdfast_local::DriveKind::File,
                DriveKind::Sim => holdfast_local::DriveKind::Sim,
            },
            drive_dir: self.drive_dir.map(std::path::absolute).transpose()?,
            sim_latency: self.sim_latency,
            tears_cleanly: self.tears == Tears::Cleanly,
            rebuild_grace: self.rebuild_grace.map(|it| humantime::format_duration(it).to_string()),
            rack_addresses: self.rack_address.into_iter().collect(),
            rack_prefixes: self.rack_exec.into_iter().collect(),
            role_prefixes: self.role_exec.into_iter().collect(),
            pools: self.pool,
            settings: self.set.into_iter().collect(),
        })
    }
}

impl Add {
    fn run(self, mut cluster: LocalCluster) -> Result<()> {
        let drives = self.drives.unwrap_or(cluster.shape().drives_per_server);
        let bytes = self.drive_size.unwrap_or(cluster.shape().drive_bytes);
        if let Some(server) = self.server {
            cluster.add_drives(&server, drives, bytes)?;
            println!("{server}");
        } else if let Some(rack) = self.rack {
            let server = [cluster.add_server(&rack, self.pool, drives, bytes)?];
            println!("{}", server[0]);
            cluster.start(&server)?;
        }
        Ok(())
    }
}

impl PowerCut {
    fn run(self, cluster: &LocalCluster) -> Result<()> {
        let victims = match self.rack {
            Some(rack) => Victims::Rack(rack),
            None if self.servers => Victims::Servers,
            None if self.all => Victims::All,
            None => Victims::Named(self.names),
        };
        let seed = self.seed.unwrap_or_else(entropy);
        let cuts = cluster.power_cut(&victims, self.kind.get(), seed)?;
        eprintln!("Cut the power, with seed {seed}. `holdfast local start` restores it.");
        for Cut { drive, report } in cuts {
            eprintln!("  {}: {report}", drive.display());
        }
        Ok(())
    }
}

fn list(cluster: &LocalCluster, json: bool) -> Result<()> {
    let processes = cluster.list();
    if json {
        println!("{}", serde_json::to_string_pretty(&processes)?);
        return Ok(());
    }
    println!("{:<11}{:<9}{:<8}{:<9}LOG", "NAME", "ROLE", "RACK", "PID");
    for process in processes {
        let pid = process.pid.map_or("stopped".into(), |pid| pid.to_string());
        let (rack, log) = (process.rack.as_deref().unwrap_or("-"), process.log.display());
        println!("{:<11}{:<9}{rack:<8}{pid:<9}{log}", process.name, process.role);
    }
    Ok(())
}

fn down(cluster: &LocalCluster, discard_retained: bool) -> Result<()> {
    for folder in cluster.down(discard_retained)? {
        eprintln!(
            "{} is kept, because it may hold writes that are not durable yet. The next start sends \
             them; `holdfast local down --discard-retained` drops them.",
            folder.display()
        );
    }
    Ok(())
}
