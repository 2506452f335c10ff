//! Telling one guest from another, by the process at the far end of its socket.
//!
//! Invariant: a process has the same id for as long as it runs. Two processes share one only when
//! the gateway cannot see them, which can bar an innocent guest but never admit a barred one.

use std::fs;
use std::os::fd::AsFd;

use holdfast_volume::GuestId;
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
    fn a_guest_is_its_process_and_not_merely_its_number() {
        let guest = at_far_end(UnixStream::pair().unwrap().0);
        assert_eq!(pid(guest), u64::from(std::process::id()));
        assert!(may_be_running(guest));
        assert!(!may_be_running(GuestId(guest.0 + (1 << PID_BITS))));
    }
}
