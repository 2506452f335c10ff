//! Lowers TCP's retransmission timer from 200 ms, for the losses that a probe cannot repair.
//!
//! Linux 6.15 has a socket option for that. Older kernels, such as Debian 12's, have the same setting,
//! but only a BPF program may change it. So a privileged step attaches a small one to the service's
//! cgroup, and it changes the setting whenever an unprivileged process there asks.
//!
//! Invariant: the program touches only sockets that ask for an option which the kernel itself would
//! refuse, so no other program on the machine is affected.

use std::fs::{self, File};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::socket::set_option;

/// The least that Debian's 250 Hz kernels accept.
const LEAST_TIMEOUT_US: i32 = 8000;

// From linux/tcp.h and linux/bpf.h.
const TCP_RTO_MIN_US: i32 = 45;
const TCP_BPF_RTO_MIN: i32 = 1004;
const BPF_PROG_LOAD: i32 = 5;
const BPF_PROG_ATTACH: i32 = 8;
const BPF_PROG_TYPE_CGROUP_SOCKOPT: u32 = 25;
const BPF_CGROUP_SETSOCKOPT: u32 = 22;
const BPF_F_ALLOW_MULTI: u32 = 2;
const BPF_FUNC_SETSOCKOPT: i32 = 49;

pub(super) fn shorten(socket: &impl AsRawFd) -> io::Result<()> {
    set_option(socket, TCP_RTO_MIN_US, LEAST_TIMEOUT_US)
        .or_else(|_| set_option(socket, TCP_BPF_RTO_MIN, LEAST_TIMEOUT_US))
}

/// Keeps the timer well above the time for which acknowledgements are held back. Returns how long that
/// may be, which is less than `ack_delay` on a kernel whose timer cannot be chosen.
pub(super) fn allow_for(socket: &impl AsRawFd, ack_delay: Duration) -> Duration {
    let timeout = (ack_delay.as_micros() as i32 * 4).max(LEAST_TIMEOUT_US);
    match set_option(socket, TCP_RTO_MIN_US, timeout) {
        Ok(()) => ack_delay,
        Err(_) => ack_delay.min(Duration::from_micros(LEAST_TIMEOUT_US as u64 / 2)),
    }
}

/// Whether this process can shorten the timer of its sockets.
pub fn has_short_timer() -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).and_then(|socket| shorten(&socket)).is_ok()
}

/// Lets every process in this one's cgroup do so, for as long as the cgroup exists. It needs root.
pub fn allow_short_timer() -> io::Result<()> {
    let cgroup = File::open(own_cgroup()?)?;
    let program = load(&program())?;
    let [cgroup_fd, program_fd] = [cgroup.as_raw_fd(), program.as_raw_fd()].map(i32::cast_unsigned);
    bpf(BPF_PROG_ATTACH, &[cgroup_fd, program_fd, BPF_CGROUP_SETSOCKOPT, BPF_F_ALLOW_MULTI])?;
    Ok(())
}

fn own_cgroup() -> io::Result<PathBuf> {
    let (mounts, own) =
        (fs::read_to_string("/proc/mounts")?, fs::read_to_string("/proc/self/cgroup")?);
    let mount = mounts.lines().find(|it| it.split(' ').nth(2) == Some("cgroup2"));
    let root = mount.and_then(|it| it.split(' ').nth(1));
    let path = root.zip(own.lines().find_map(|it| it.strip_prefix("0::/")));
    let path = path.map(|(root, own)| Path::new(root).join(own));
    path.ok_or_else(|| io::Error::other("no cgroup2 file system is mounted"))
}

#[repr(C)]
struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    immediate: i32,
}

/// It runs before each `setsockopt`, with a `struct bpf_sockopt` in r1. In C it would be:
///
/// ```c
/// int timeout = LEAST_TIMEOUT_US;
/// bool is_done = ctx->level == IPPROTO_TCP && ctx->optname == TCP_BPF_RTO_MIN
///     && bpf_setsockopt(ctx->sk, IPPROTO_TCP, TCP_BPF_RTO_MIN, &timeout, 4) == 0;
/// ctx->optlen = is_done ? -1 : 0;  // Skip the kernel's own handling, or leave the call as it is.
/// return 1;
/// ```
fn program() -> Vec<Instruction> {
    let [set, copy, add, load_32, load_64, store_32] = [0xb7, 0xbf, 0x07, 0x61, 0x79, 0x63];
    let [skip_unless, call, exit] = [0x55, 0x85, 0x95];
    let [sk, level, optname, optlen] = [0, 24, 28, 32];
    let (context, new_optlen, stack) = (6, 7, 10);
    // The operation, the register that it sets or tests, the one that it reads, an offset, a number.
    let rows: [(u8, u8, u8, i16, i32); _] = [
        (copy, context, 1, 0, 0),
        (set, new_optlen, 0, 0, 0),
        (load_32, 2, context, level, 0),
        (skip_unless, 2, 0, 11, libc::IPPROTO_TCP),
        (load_32, 3, context, optname, 0),
        (skip_unless, 3, 0, 9, TCP_BPF_RTO_MIN),
        (load_64, 1, context, sk, 0),
        (set, 4, 0, 0, LEAST_TIMEOUT_US),
        (store_32, stack, 4, -4, 0),
        (copy, 4, stack, 0, 0),
        (add, 4, 0, 0, -4),
        (set, 5, 0, 0, 4),
        (call, 0, 0, 0, BPF_FUNC_SETSOCKOPT),
        (skip_unless, 0, 0, 1, 0),
        (set, new_optlen, 0, 0, -1),
        (store_32, context, new_optlen, optlen, 0),
        (set, 0, 0, 0, 1),
        (exit, 0, 0, 0, 0),
    ];
    let encode = |(code, to, from, offset, immediate)| Instruction {
        code,
        registers: from << 4 | to,
        offset,
        immediate,
    };
    rows.map(encode).into()
}

/// The start of `union bpf_attr`, as `BPF_PROG_LOAD` reads it.
#[repr(C)]
#[derive(Default)]
struct Load {
    kind: u32,
    length: u32,
    instructions: u64,
    licence: u64,
    log_flags_and_name: [u32; 11],
    attach_type: u32,
}

#[allow(unsafe_code)]
fn load(program: &[Instruction]) -> io::Result<OwnedFd> {
    let attributes = Load {
        kind: BPF_PROG_TYPE_CGROUP_SOCKOPT,
        length: program.len() as u32,
        instructions: program.as_ptr() as u64,
        licence: c"".as_ptr() as u64,
        attach_type: BPF_CGROUP_SETSOCKOPT,
        ..Load::default()
    };
    // SAFETY: the call has just opened this descriptor, and nothing else owns it.
    bpf(BPF_PROG_LOAD, &attributes).map(|fd| unsafe { OwnedFd::from_raw_fd(fd) })
}

#[allow(unsafe_code)]
fn bpf<T>(command: i32, attributes: &T) -> io::Result<i32> {
    // SAFETY: for these commands the kernel only reads the attributes and what they point to.
    match unsafe { libc::syscall(libc::SYS_bpf, command, &raw const *attributes, size_of::<T>()) } {
        ..0 => Err(io::Error::last_os_error()),
        result => Ok(result as i32),
    }
}
