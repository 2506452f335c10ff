//! Whether a migration's destination is still waiting for its guest.
//!
//! QEMU tells its disks nothing when the guest arrives. But it listens on the port in `-incoming tcp:...`
//! only until then, and anyone may see which ports are listened on.
//!
//! Invariant: the answer is no in every doubt, since a wrong yes could let a stale guest write.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use holdfast_gateway::GuestId;

use super::guest_process::{may_be_running, pid, read_proc};

const LISTENING: &str = "0A";
/// What an earlier migration leaves behind.
const TIME_WAIT: &str = "06";

pub fn is_awaited(guest: GuestId) -> bool {
    // Its number must not have passed to another process meanwhile.
    look(pid(guest)) == Some(true) && may_be_running(guest)
}

fn look(pid: u64) -> Option<bool> {
    let address = address_in(incoming(&read_proc(pid, "cmdline").ok()?)?)?;
    let user = user_of(pid)?;
    let sockets = read_proc(pid, "net/tcp").ok()? + &read_proc(pid, "net/tcp6").ok()?;
    Some(only_listens(&sockets, address, user) && !has_rival(pid, address.port(), user)?)
}

/// What follows `-incoming` in a command line.
fn incoming(command_line: &str) -> Option<&str> {
    command_line.split('\0').skip_while(|it| !["-incoming", "--incoming"].contains(it)).nth(1)
}

/// A range of ports, or none, tells nothing.
fn port_in(address: &str) -> Option<u16> {
    address.strip_prefix("tcp:")?.rsplit_once(':')?.1.parse().ok().filter(|&port| port > 0)
}

/// The host must be a number, or a proxy that listens on the same port could pass for QEMU.
fn address_in(text: &str) -> Option<SocketAddr> {
    port_in(text)?;
    text.replacen("tcp:0:", "tcp:0.0.0.0:", 1).strip_prefix("tcp:")?.parse().ok()
}

/// Whether this user listens at the address, and nobody has a connection at its port.
fn only_listens(sockets: &str, address: SocketAddr, user: u32) -> bool {
    let octets = match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let words = octets.as_chunks().0.iter().map(|&it| format!("{:08X}", u32::from_ne_bytes(it)));
    let port = format!(":{:04X}", address.port());
    let (place, user) = (words.collect::<String>() + &port, user.to_string());
    let rows = sockets.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    let at_port: Vec<_> = rows
        .filter(|row| row.len() > 7 && row[1].ends_with(&port) && row[3] != TIME_WAIT)
        .collect();
    at_port.iter().all(|row| row[3] == LISTENING)
        && at_port.iter().any(|row| row[1] == place && row[7] == user)
}

/// Whether the listener could be another destination's. The kernel does not tell us whose it is.
fn has_rival(own: u64, port: u16, user: u32) -> Option<bool> {
    for entry in fs::read_dir("/proc").ok()? {
        if let Ok(pid) = entry.ok()?.file_name().to_string_lossy().parse()
            && pid != own
            && let Some(address) = incoming(&read_proc(pid, "cmdline").ok()?)
            && port_in(address).map_or(user_of(pid) == Some(user), |it| it == port)
            && network_of(pid).zip(network_of(own)).is_none_or(|(its, ours)| its == ours)
        {
            return Some(true);
        }
    }
    Some(false)
}

/// Each network namespace has ports of its own. Only a privileged gateway is told.
fn network_of(pid: u64) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{pid}/ns/net")).ok()
}

fn user_of(pid: u64) -> Option<u32> {
    Some(fs::metadata(format!("/proc/{pid}")).ok()?.uid())
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn only_a_plain_port_is_looked_for() {
        for (address, port) in [
            ("tcp:0:4444", Some(4444)),
            ("tcp:[::]:4444", Some(4444)),
            ("tcp:0:4444,to=4450", None),
            ("tcp:0:0", None),
            ("file:saved:4444", None),
            ("defer", None),
        ] {
            assert_eq!(incoming(&format!("qemu\0-incoming\0{address}\0")).and_then(port_in), port);
        }
    }

    #[test]
    fn a_port_shows_nothing_once_it_has_a_connection_or_a_second_claimant() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, own) = (listener.local_addr().unwrap(), std::process::id().into());
        let (port, user) = (address.port(), user_of(own).unwrap());
        // Other tests may use this port at other addresses.
        let sockets = || {
            let table = read_proc(own, "net/tcp").unwrap();
            let is_ours = |it: &&str| it.contains(&format!(": 0100007F:{port:04X} "));
            table.lines().filter(is_ours).collect::<Vec<_>>().join("\n")
        };
        assert!(
            only_listens(&sockets(), address, user) && !only_listens(&sockets(), address, user + 1)
        );
        assert!(!only_listens(&sockets(), address_in(&format!("tcp:0:{port}")).unwrap(), user));
        let _source = TcpStream::connect(address).unwrap();
        assert!(!only_listens(&sockets(), address, user));

        let mut shell = Command::new("sh");
        shell.args(["-c", "echo; read -r _", "-incoming", &format!("tcp:0:{port}")]);
        let mut rival = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        std::io::Read::read_exact(rival.stdout.as_mut().unwrap(), &mut [0]).unwrap();
        assert_eq!(has_rival(rival.id().into(), port, u32::MAX), Some(false));
        assert_eq!(has_rival(own, port, u32::MAX), Some(true));
        rival.wait().unwrap();

        if rustix::process::geteuid().is_root() {
            let mut apart = Command::new("unshare");
            apart.args(["--net", "sh"]).args(shell.get_args());
            let mut apart = apart.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            std::io::Read::read_exact(apart.stdout.as_mut().unwrap(), &mut [0]).unwrap();
            assert_eq!(has_rival(own, port, u32::MAX), Some(false));
            apart.wait().unwrap();
        }
    }
}
