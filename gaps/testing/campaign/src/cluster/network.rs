//! A network namespace for each rack, and one for the gateways and the operator, on one bridge.
//!
//! Invariant: the machine's own network is never touched. The namespaces have no names, and vanish
//! with the last process in them.

use std::fmt;
use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::eventually;
use crate::shell::{self, Cleanup};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Site {
    Hypervisor,
    /// Counted from 1.
    Rack(usize),
}

impl Site {
    fn index(self) -> usize {
        match self {
            Self::Hypervisor => 0,
            Self::Rack(number) => number,
        }
    }

    pub(super) fn address(self) -> String {
        format!("10.211.0.{}", 10 + self.index())
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Hypervisor => f.write_str("the hypervisor"),
            Self::Rack(number) => write!(f, "rack{number}"),
        }
    }
}

const FIREWALL: &str = "ip link set lo up
    nft add table ip faults
    nft add chain ip faults input '{ type filter hook input priority 0; }'";

pub(super) struct Network {
    holders: Vec<Cleanup>,
}

impl Network {
    pub fn create(racks: usize) -> Result<Self> {
        shell::run(Command::new("unshare").args(["--net", "true"]))
            .context("partitions need network namespaces; run as root, or do without them")?;
        ensure!(racks < 200, "the network has addresses for 200 racks");
        let network =
            Self { holders: (0..=racks).map(|_| hold_namespace()).collect::<Result<_>>()? };
        let hub = Site::Hypervisor;
        network.configure(hub, FIREWALL)?;
        network.configure(
            hub,
            &format!(
                "ip link add name hub address 02:00:00:00:00:01 type bridge
                 ip address add {}/24 dev hub
                 ip link set hub up",
                hub.address()
            ),
        )?;
        for rack in (1..=racks).map(Site::Rack) {
            let (pid, address) = (network.holders[rack.index()].pid(), rack.address());
            network.configure(
                hub,
                &format!(
                    "ip link add name {rack} mtu 9000 type veth peer name uplink mtu 9000 netns {pid}
                     ip link set {rack} master hub up"
                ),
            )?;
            let uplink = format!("ip address add {address}/24 dev uplink; ip link set uplink up");
            network.configure(rack, &format!("{FIREWALL}\n{uplink}"))?;
        }
        Ok(network)
    }

    /// The words that run a command at `site`.
    pub fn prefix(&self, site: Site) -> [String; 2] {
        ["nsenter".into(), format!("--net=/proc/{}/ns/net", self.holders[site.index()].pid())]
    }

    /// Silently drops `percent` of the packets in one direction.
    pub fn drop_packets(&self, from: Site, to: Site, percent: u8) -> Result<()> {
        let share = match percent {
            100.. => String::new(),
            _ => format!("numgen random mod 100 lt {percent}"),
        };
        self.configure(
            to,
            &format!("nft add rule ip faults input ip saddr {} {share} drop", from.address()),
        )
    }

    pub fn thin_link(&self, rack: Site) -> Result<()> {
        self.configure(
            rack,
            "tc qdisc replace dev uplink root tbf rate 20mbit burst 64k latency 200ms",
        )
    }

    pub fn heal(&self) -> Result<()> {
        let mut sites = (1..self.holders.len()).map(Site::Rack).chain([Site::Hypervisor]);
        let script = "nft flush chain ip faults input
            if tc qdisc show | grep -q tbf; then tc qdisc del dev uplink root; fi";
        sites.try_for_each(|site| self.configure(site, script))
    }

    fn configure(&self, site: Site, script: &str) -> Result<()> {
        let [program, namespace] = self.prefix(site);
        shell::run(Command::new(program).args([&namespace, "sh", "-ec", script])).map(drop)
    }
}

fn hold_namespace() -> Result<Cleanup> {
    let holder = Cleanup::hold(Command::new("unshare").args(["--net", "cat"]))?;
    let ours = fs::read_link("/proc/self/ns/net")?;
    eventually("a new network namespace", || {
        Ok((fs::read_link(format!("/proc/{}/ns/net", holder.pid()))? != ours).then_some(()))
    })?;
    Ok(holder)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether one datagram gets through.
    fn reaches(network: &Network, from: Site, to: Site) -> bool {
        let at = |site, script: &str| {
            let [program, namespace] = network.prefix(site);
            shell::run(Command::new(program).args([&namespace, "bash", "-ec", script])).unwrap()
        };
        let arrivals = || at(to, "awk '/^Udp: [0-9]/ { print $3 }' /proc/net/snmp");
        let before = arrivals();
        at(from, &format!("echo > /dev/udp/{}/9; sleep 0.3", to.address()));
        arrivals() != before
    }

    #[test]
    fn a_cut_stops_one_direction_until_it_is_healed() {
        if !rustix::process::geteuid().is_root() {
            return eprintln!("skipped: network namespaces need root");
        }
        let network = Network::create(2).unwrap();
        let (a, b) = (Site::Rack(1), Site::Rack(2));
        eventually("the links", || Ok(reaches(&network, a, b).then_some(()))).unwrap();
        network.drop_packets(a, b, 100).unwrap();
        assert!(!reaches(&network, a, b));
        assert!(reaches(&network, b, a) && reaches(&network, a, Site::Hypervisor));
        network.heal().unwrap();
        assert!(reaches(&network, a, b));
    }
}
