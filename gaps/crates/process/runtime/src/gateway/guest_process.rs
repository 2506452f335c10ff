//! Telling one guest from another, by the process at the far end of its socket.
//!
//! Invariant: a process has the same id for as long as it runs. Two processes share one only when
//! the gateway cannot see them, which can bar an innocent guest but never admit a barred one. A
//! failure to look is never taken for an answer.

use std::os::fd::AsFd;
use std::time::Duration;
use std::{fs, io};

use holdfast_gateway::{GuestId, Program};
use holdfast_map::AttachmentId;
use nix::sys::socket::getsockopt;
use nix::sys::socket::sockopt::PeerCredentials;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

use super::frontend::{self, PROTOCOLS};

/// Linux allows no more.
const PID_BITS: u32 = 22;
/// Linux gives the host's own the same number on every machine.
const FIRST_PID_NAMESPACE: &str = "pid:[4026531836]";
/// The unit of the times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

pub fn at_far_end(socket: impl AsFd) -> io::Result<GuestId> {
    // A peer outside our pid namespace is reported as process 0, which rustix cannot represent.
    with_pid(getsockopt(&socket, PeerCredentials)?.pid().unsigned_abs().into())
}

pub fn pid(guest: GuestId) -> u64 {
    guest.0 % (1 << PID_BITS)
}

/// Rounded down. It is zero for a process that cannot be seen.
pub fn started_at(guest: GuestId) -> Duration {
    Duration::from_millis(TICK.as_millis() as u64 * (guest.0 >> PID_BITS))
}

/// On the same clock as [`started_at`].
pub fn uptime() -> Duration {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    now.try_into().expect("it is not negative")
}

pub fn may_be_running(guest: GuestId) -> bool {
    match with_pid(pid(guest)) {
        Ok(found) if !started_at(found).is_zero() => found == guest,
        _ => Pid::from_raw(pid(guest) as i32).map(test_kill_process) != Some(Err(Errno::SRCH)),
    }
}

pub fn qemu_started_before(uptime: Duration) -> io::Result<Option<GuestId>> {
    if fs::read_link("/proc/self/ns/pid")?.as_os_str() != FIRST_PID_NAMESPACE
        || read_proc(1, "stat")?.is_empty()
    {
        return Err(io::Error::other("some of the host's processes are hidden from the gateway"));
    }
    for entry in fs::read_dir("/proc")? {
        let Ok(pid) = entry?.file_name().to_string_lossy().parse() else { continue };
        let guest = with_pid(pid)?;
        if started_at(guest) < uptime
            && program_started_by(&read_proc(pid, "cmdline")?, &[]).reconnects()
        {
            return Ok(Some(guest));
        }
    }
    Ok(None)
}

/// It is empty if the process has ended, or is hidden from the gateway.
fn read_proc(pid: u64, file: &str) -> io::Result<String> {
    let is_unseen = |it| matches!(it, Errno::NOENT | Errno::SRCH | Errno::ACCESS | Errno::PERM);
    match fs::read(format!("/proc/{pid}/{file}")) {
        Err(error) if Errno::from_io_error(&error).is_some_and(is_unseen) => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).into_owned()),
    }
}

pub fn program(guest: GuestId, name: &str, id: AttachmentId) -> io::Result<Program> {
    let command_line = read_proc(pid(guest), "cmdline")?;
    // A process loses its command line before it closes its sockets. That does not make it a hidden
    // one, which might reconnect.
    let is_ending = || {
        let is_visible = fs::read(format!("/proc/{}/cmdline", pid(guest))).is_ok();
        !started_at(guest).is_zero() && (is_visible || !may_be_running(guest))
    };
    Ok(
        match program_started_by(
            &command_line,
            &[name, &id.socket_stem(), &id.lasting(name).socket_stem()],
        ) {
            Program::Unseen if is_ending() => Program::Other,
            program => program,
        },
    )
}

/// The path may stand in a URI, a list of options or JSON, and may be relative.
fn names_socket(command_line: &str, stem: &str) -> bool {
    let mut words =
        command_line.split(|it: char| !it.is_ascii_alphanumeric() && !"-_.~@".contains(it));
    words.any(|word| {
        let extension = word.strip_prefix(stem).and_then(|rest| rest.strip_prefix('.'));
        PROTOCOLS.iter().any(|&it| extension == Some(frontend::extension(it)))
    })
}

/// A QEMU that receives a migration always has `-incoming`, whoever starts it. It keeps that for as long
/// as it runs, but only the disks that it was started with are arriving with it.
fn program_started_by(command_line: &str, stems: &[&str]) -> Program {
    let mut words = command_line.split('\0');
    let name = words.next().and_then(|path| path.rsplit('/').next()).unwrap_or_default();
    let is_qemu = name.starts_with("qemu-system-")
        || ["qemu-kvm", "kvm"].contains(&name)
        || words.clone().any(|word| ["-blockdev", "-drive", "-chardev"].contains(&word));
    let is_incoming = words.any(|word| ["-incoming", "--incoming"].contains(&word));
    if name.is_empty() {
        Program::Unseen
    } else if is_incoming && stems.iter().any(|stem| names_socket(command_line, stem)) {
        Program::IncomingQemu
    } else if is_incoming || is_qemu {
        Program::BootedQemu
    } else if name.starts_with("qemu-") {
        Program::QemuTool
    } else {
        Program::Other
    }
}

/// The time of its start tells a process from a later one with the same number.
fn with_pid(pid: u64) -> io::Result<GuestId> {
    // The process's own `stat` adds up all its threads, which is slow if it has thousands.
    let stat = read_proc(pid, &format!("task/{pid}/stat"))?;
    // The second field is the command's name, which may hold anything. The start is the 22nd.
    let start = stat.rsplit_once(") ").and_then(|(_, rest)| rest.split(' ').nth(19)?.parse().ok());
    Ok(GuestId(start.unwrap_or(0_u64) << PID_BITS | pid))
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn a_command_line_shows_whether_a_guest_is_arriving() {
        for (line, program) in [
            ("/usr/bin/qemu-system-x86_64 -m 1G", Program::BootedQemu),
            ("/usr/libexec/qemu-kvm -incoming defer path=db.sock", Program::IncomingQemu),
            ("/usr/libexec/qemu-kvm -incoming defer path=/run/~3.7.vblk", Program::IncomingQemu),
            ("/usr/libexec/qemu-kvm -incoming defer path=other.sock", Program::BootedQemu),
            ("/opt/vmm -blockdev driver=nbd", Program::BootedQemu),
            ("qemu-storage-daemon --blockdev driver=nbd", Program::QemuTool),
            ("qemu-img convert", Program::QemuTool),
            ("nbdcopy", Program::Other),
            ("", Program::Unseen),
        ] {
            assert_eq!(program_started_by(&line.replace(' ', "\0"), &["db", "~3.7"]), program);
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
    fn a_process_that_is_ending_is_not_taken_for_a_hidden_one() {
        let id = AttachmentId { volume: holdfast_block::VolumeId(3), number: 7 };
        let program = |guest| program(guest, "db", id);
        let mut child = std::process::Command::new("true").spawn().unwrap();
        let guest = with_pid(child.id().into()).unwrap();
        while !read_proc(pid(guest), "stat").unwrap().contains(") Z ") {
            std::thread::sleep(TICK);
        }
        let unreaped = program(guest).unwrap();
        child.wait().unwrap();
        assert_eq!([unreaped, program(guest).unwrap()], [Program::Other; 2]);
        assert_eq!(program(GuestId(0)).unwrap(), Program::Unseen);
    }

    /// It runs itself again as the first process of a container.
    #[test]
    fn a_gateway_in_a_container_does_not_say_that_no_qemu_runs() {
        if std::process::id() == 1 {
            return assert!(qemu_started_before(uptime()).is_err());
        }
        let inner = std::process::Command::new("unshare")
            .args(["--map-root-user", "--pid", "--fork"])
            .arg(std::env::current_exe().unwrap())
            .arg("a_gateway_in_a_container_does_not_say")
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&inner.stdout).contains("1 passed"), "{inner:?}");
    }

    #[test]
    fn a_guest_is_its_process_and_not_merely_its_number() {
        let guest = at_far_end(UnixStream::pair().unwrap().0).unwrap();
        assert!(started_at(guest) <= uptime());
        assert_eq!(pid(guest), u64::from(std::process::id()));
        assert!(may_be_running(guest));
        assert!(!may_be_running(GuestId(guest.0 + (1 << PID_BITS))));
    }
}
