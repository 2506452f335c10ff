//! Telling one guest from another, by the process at the far end of its socket.
//!
//! Invariant: a process has the same id for as long as it runs. Two processes share one only when
//! the gateway cannot see them, which can bar an innocent guest but never admit a barred one.

use std::fs;
use std::os::fd::AsFd;

use holdfast_volume::{GuestId, Program};
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;

/// Linux allows no more.
const PID_BITS: u32 = 22;

pub fn at_far_end(socket: impl AsFd) -> GuestId {
    // A peer outside our pid namespace is reported as process 0, which rustix cannot represent.
    let pid = getsockopt(&socket, PeerCredentials).map_or(0, |peer| peer.pid());
    with_pid(pid.unsigned_abs().into())
}

pub fn pid(guest: GuestId) -> u64 {
    guest.0 % (1 << PID_BITS)
}

pub fn may_be_running(guest: GuestId) -> bool {
    with_pid(pid(guest)) == guest
}

pub fn program(guest: GuestId) -> Program {
    let line = fs::read(format!("/proc/{}/cmdline", pid(guest))).unwrap_or_default();
    program_started_by(&String::from_utf8_lossy(&line))
}

/// A QEMU that receives a migration always has `-incoming`, whoever starts it.
fn program_started_by(command_line: &str) -> Program {
    let mut words = command_line.split('\0');
    let name = words.next().and_then(|path| path.rsplit('/').next()).unwrap_or_default();
    let is_qemu = name.starts_with("qemu-system-") || ["qemu-kvm", "kvm"].contains(&name);
    if name.is_empty() {
        Program::Unseen
    } else if words.any(|word| ["-incoming", "--incoming"].contains(&word)) {
        Program::IncomingQemu
    } else if is_qemu {
        Program::BootedQemu
    } else {
        Program::Other
    }
}

/// The time of its start tells a process from a later one with the same number.
fn with_pid(pid: u64) -> GuestId {
    let stat = fs::read(format!("/proc/{pid}/stat")).unwrap_or_default();
    let stat = String::from_utf8_lossy(&stat);
    // The second field is the command's name, which may hold anything. The start is the 22nd.
    let start = stat.rsplit_once(") ").and_then(|(_, rest)| rest.split(' ').nth(19)?.parse().ok());
    GuestId(start.unwrap_or(0_u64) << PID_BITS | pid)
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_command_line_shows_whether_a_guest_is_arriving() {
        for (line, program) in [
            ("/usr/bin/qemu-system-x86_64 -m 1G", Program::BootedQemu),
            ("/usr/libexec/qemu-kvm -incoming defer", Program::IncomingQemu),
            ("qemu-img convert", Program::Other),
            ("", Program::Unseen),
        ] {
            assert_eq!(program_started_by(&line.replace(' ', "\0")), program);
        }
    }

    #[test]
    fn a_guest_is_its_process_and_not_merely_its_number() {
        let guest = at_far_end(UnixStream::pair().unwrap().0);
        assert_eq!(pid(guest), u64::from(std::process::id()));
        assert!(may_be_running(guest));
        assert!(!may_be_running(GuestId(guest.0 + (1 << PID_BITS))));
    }
}
