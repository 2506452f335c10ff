//! The campaign's repertoire, and the drawing of one round from it.
//!
//! Invariant: a round follows from the seed and the cluster's shape alone, never from timing. It
//! destroys at most one copy of anything, and only as its first fault, in a healthy cluster. So
//! whatever else it does, nothing may be lost and no operator may be needed.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::{Drives, Process, Role, Site, Spec};

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Fault {
    Kill(Vec<String>),
    Freeze(Vec<String>),
    CutPower(Vec<String>),
    CutServers,
    CutEverything,
    /// Each pair loses this share of its packets, from the first site to the second.
    DropPackets {
        links: Vec<(Site, Site)>,
        percent: u8,
    },
    HangDrive(Drive),
    SlowDrive(Drive),
    FailDrive(Drive),
    WipeDrive(Drive),
    /// With `restarted`, the server starts once more between the old image and its return.
    RollBackDrive {
        drive: Drive,
        restarted: bool,
    },
    WipeEtcd(String),
    /// The server stops for 20 ms in every 100.
    Stutter(String),
    /// It does 200 requests a second.
    RationDrive(Drive),
    /// The rack can send only 20 Mbit/s.
    ThinLink(Site),
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Drive {
    pub server: String,
    pub path: PathBuf,
}

#[derive(Debug, PartialEq)]
pub(super) struct Round {
    /// Each fault, and the pause after it.
    pub faults: Vec<(Fault, Duration)>,
    /// Every process, in the order in which those that need it are started or woken.
    pub restart_order: Vec<String>,
    /// Whether to wait for health afterwards. If not, the next round strikes during the recovery.
    pub settles: bool,
    /// For the power cuts.
    pub seed: u64,
}

pub(super) struct Dice<'a> {
    pub rng: Xoshiro256PlusPlus,
    pub spec: &'a Spec,
    pub processes: &'a [Process],
}

impl Dice<'_> {
    pub fn round(&mut self, healthy: bool) -> Round {
        let destroys = healthy && self.rng.random_ratio(1, 3);
        let faults = (0..self.rng.random_range(1..=3))
            .map(|index| {
                let fault =
                    if destroys && index == 0 { self.destruction() } else { self.setback() };
                // Shorter than any timeout, about as long as one, and longer than all of them.
                let longest_ms = [50, 700, 3000][self.rng.random_range(0..3)];
                (fault, Duration::from_millis(self.rng.random_range(longest_ms / 3..longest_ms)))
            })
            .collect();
        let mut restart_order = self.names(|_| true);
        restart_order.shuffle(&mut self.rng);
        Round {
            faults,
            restart_order,
            settles: self.rng.random_ratio(2, 3),
            seed: self.rng.random(),
        }
    }

    /// Something that goes on working, but slowly.
    pub fn limp(&mut self) -> Fault {
        let rack = Site::Rack(self.rng.random_range(1..=self.spec.racks));
        loop {
            break match self.rng.random_range(0..4) {
                0 => Fault::Stutter(self.one(Role::Server).name.clone()),
                1 if self.spec.drives == Drives::Sim => Fault::RationDrive(self.drive()),
                2 if self.spec.namespaces => Fault::ThinLink(rack),
                3 if self.spec.namespaces => {
                    let others = (1..=self.spec.racks).map(Site::Rack).filter(|&it| it != rack);
                    let links = others.chain([Site::Hypervisor]).map(|other| (rack, other));
                    Fault::DropPackets { links: links.collect(), percent: 2 }
                }
                _ => continue,
            };
        }
    }

    fn destruction(&mut self) -> Fault {
        match self.rng.random_range(0..7) {
            0..2 => Fault::WipeDrive(self.drive()),
            2..6 => Fault::RollBackDrive { drive: self.drive(), restarted: self.rng.random() },
            _ => Fault::WipeEtcd(self.one(Role::Etcd).name.clone()),
        }
    }

    fn setback(&mut self) -> Fault {
        let simulated = self.spec.drives == Drives::Sim;
        loop {
            break match self.rng.random_range(0..30) {
                0..5 => Fault::Kill(self.victims()),
                5..10 => Fault::Freeze(self.victims()),
                10..13 => Fault::CutPower(vec![self.one(Role::Server).name.clone()]),
                13..15 => Fault::CutPower(self.rack()),
                15..17 => Fault::CutServers,
                17..19 if simulated => Fault::CutEverything,
                17..19 => Fault::CutPower(self.names(|_| true)),
                19..26 if self.spec.namespaces => self.network_fault(),
                26..28 if simulated => Fault::HangDrive(self.drive()),
                28 if simulated => Fault::SlowDrive(self.drive()),
                29 if simulated => Fault::FailDrive(self.drive()),
                _ => continue,
            };
        }
    }

    fn victims(&mut self) -> Vec<String> {
        match self.rng.random_range(0..10) {
            0..4 => vec![self.one(Role::Server).name.clone()],
            4..6 => self.names(|it| it.role == Role::Gateway),
            6..8 => self.rack(),
            8 => self.names(|it| matches!(it.role, Role::Etcd | Role::Manager)),
            _ => {
                let spared = self.rng.random_range(1..=self.spec.racks);
                self.names(|it| it.role == Role::Server && !it.is_in_rack(spared))
            }
        }
    }

    fn network_fault(&mut self) -> Fault {
        let mut sites: Vec<_> = (1..=self.spec.racks).map(Site::Rack).collect();
        sites.push(Site::Hypervisor);
        sites.shuffle(&mut self.rng);
        let (near, far) = match self.rng.random_range(0..4) {
            0 => (&sites[..1], &sites[1..2]),
            1 => sites.split_at(2),
            _ => sites.split_at(1),
        };
        let pairs = near.iter().flat_map(|&a| far.iter().map(move |&b| (a, b)));
        let links = match self.rng.random_range(0..4) {
            0 => pairs.collect(),
            1 => pairs.map(|(a, b)| (b, a)).collect(),
            _ => pairs.flat_map(|(a, b)| [(a, b), (b, a)]).collect(),
        };
        Fault::DropPackets { links, percent: if self.rng.random_ratio(1, 5) { 20 } else { 100 } }
    }

    fn rack(&mut self) -> Vec<String> {
        let rack = self.rng.random_range(1..=self.spec.racks);
        self.names(|process| process.is_in_rack(rack))
    }

    fn drive(&mut self) -> Drive {
        let Process { name, drives, .. } = self.one(Role::Server).clone();
        Drive { server: name, path: drives[self.rng.random_range(0..drives.len())].clone() }
    }

    fn one(&mut self, role: Role) -> &Process {
        let candidates: Vec<_> = self.processes.iter().filter(|it| it.role == role).collect();
        candidates.choose(&mut self.rng).expect("a cluster has every role")
    }

    fn names(&self, wanted: impl Fn(&Process) -> bool) -> Vec<String> {
        self.processes.iter().filter(|it| wanted(it)).map(|it| it.name.clone()).collect()
    }
}

impl Fault {
    pub fn destroys(&self) -> bool {
        matches!(self, Self::WipeDrive(_) | Self::RollBackDrive { .. } | Self::WipeEtcd(_))
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Self::Kill(_) => "kill",
            Self::Freeze(_) => "freeze",
            Self::CutPower(_) => "power cut",
            Self::CutServers => "power cut of all servers",
            Self::CutEverything => "power cut of everything",
            Self::DropPackets { percent: ..100, .. } => "packet loss",
            Self::DropPackets { links, .. } if links.contains(&(links[0].1, links[0].0)) => {
                "partition"
            }
            Self::DropPackets { .. } => "one-way partition",
            Self::HangDrive(_) => "hung drive",
            Self::SlowDrive(_) => "slow drive",
            Self::FailDrive(_) => "failed drive",
            Self::WipeDrive(_) => "wiped drive",
            Self::RollBackDrive { .. } => "rolled-back drive",
            Self::WipeEtcd(_) => "wiped etcd member",
            Self::Stutter(_) => "stuttering server",
            Self::RationDrive(_) => "rationed drive",
            Self::ThinLink(_) => "thin link",
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let targets = match self {
            Self::CutServers | Self::CutEverything => return f.write_str(self.kind()),
            Self::Kill(names) | Self::Freeze(names) | Self::CutPower(names) => names.clone(),
            Self::WipeEtcd(name) | Self::Stutter(name) => vec![name.clone()],
            Self::ThinLink(site) => vec![site.to_string()],
            Self::DropPackets { links, .. } => {
                links.iter().map(|(from, to)| format!("{from} to {to}")).collect()
            }
            Self::HangDrive(drive)
            | Self::SlowDrive(drive)
            | Self::RationDrive(drive)
            | Self::FailDrive(drive)
            | Self::WipeDrive(drive)
            | Self::RollBackDrive { drive, .. } => {
                vec![drive.path.file_name().unwrap_or_default().display().to_string()]
            }
        };
        write!(f, "{}: {}", self.kind(), targets.join(", "))
    }
}
