//! Telling one guest from another, by the process at the far end of its socket.
//!
//! Invariant: a process has the same id for as long as it runs. Two processes share one only when
//! the gateway cannot see them, which can bar an innocent guest but never admit a barred one.

use std::fs;
use std::os::fd::AsFd;

use holdfast_gateway::{GuestId, Program};
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;

use super::directory::Frontend;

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

fn command_line(guest: GuestId) -> String {
    let line = fs::read(format!("/proc/{}/cmdline", pid(guest))).unwrap_or_default();
    String::from_utf8_lossy(&line).into_owned()
}

pub fn program(guest: GuestId) -> Program {
    program_started_by(&command_line(guest))
}

pub fn was_started_with(guest: GuestId, volume: &str) -> bool {
    names_socket(&command_line(guest), volume)
}

/// The path may stand in a URI, a list of options or JSON, and may be relative.
fn names_socket(command_line: &str, volume: &str) -> bool {
    let mut words =
        command_line.split(|it: char| !it.is_ascii_alphanumeric() && !"-_.".contains(it));
    words.any(|word| {
        let extension = word.strip_prefix(volume).and_then(|rest| rest.strip_prefix('.'));
        Frontend::ALL.iter().any(|frontend| extension == Some(frontend.extension()))
    })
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
    } else if name.starts_with("qemu-") {
        Program::QemuTool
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
            ("qemu-img convert", Program::QemuTool),
            ("nbdcopy", Program::Other),
            ("", Program::Unseen),
        ] {
            assert_eq!(program_started_by(&line.replace(' ', "\0")), program);
        }
    }

    #[test]
    fn a_command_line_shows_which_disks_a_guest_was_started_with() {
        for (line, is_named) in [
            ("-drive\0file=nbd+unix:///db?socket=/run/holdfast/db.sock,format=raw", true),
            (r#"{"driver":"nbd","server":{"path":"/run/holdfast/db.sock"}}"#, true),
            ("-chardev\0socket,id=c,path=db.vblk\0", true),
            ("-name\0db\0path=/run/holdfast/old-db.sock\0path=/run/holdfast/db.sock.sock", false),
        ] {
            assert_eq!(names_socket(line, "db"), is_named, "{line}");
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
