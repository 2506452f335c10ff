//! Raises an eventfd that somebody else shares. A plain write would wait for ever once they had
//! filled it and made it blocking, so the kernel is asked to raise it: at the end of an empty
//! asynchronous read.
//!
//! Invariant: it never waits.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use libc::{c_long, c_ulong};

const ROOM: usize = 64;
const IOCB_FLAG_RESFD: u32 = 1;

thread_local! {
    /// Never destroyed, since that takes milliseconds and workers last as long as their process.
    static CONTEXT: RefCell<Option<Context>> = const { RefCell::new(None) };
}

struct Context {
    id: c_ulong,
    null: File,
    uncollected: usize,
}

pub fn raise(event: BorrowedFd) -> io::Result<()> {
    CONTEXT.with_borrow_mut(|context| match context {
        Some(context) => context.raise(event),
        None => {
            let new = Context::new().map_err(|error| {
                io::Error::other(format!(
                    "vhost-user needs the kernel's AIO ({error}); check fs.aio-max-nr, or use NBD"
                ))
            })?;
            context.insert(new).raise(event)
        }
    })
}

fn checked(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

impl Context {
    fn new() -> io::Result<Self> {
        let (mut id, null): (c_ulong, _) = (0, File::open("/dev/null")?);
        // SAFETY: the kernel writes one word, to `id`.
        checked(unsafe { libc::syscall(libc::SYS_io_setup, ROOM, &raw mut id) })?;
        Ok(Self { id, null, uncollected: 0 })
    }

    fn raise(&mut self, event: BorrowedFd) -> io::Result<()> {
        // The kernel's `struct iocb`, as words. Zeros ask for a read of no bytes at offset 0.
        let mut request = [0_u64; 8];
        let words: &mut [u32] = zerocopy::transmute_mut!(&mut request[..]);
        (words[5], words[14], words[15]) =
            (self.null.as_raw_fd() as u32, IOCB_FLAG_RESFD, event.as_raw_fd() as u32);
        let requests = [request.as_mut_ptr()];
        // SAFETY: the kernel reads and tags the request during the call, and it names no buffer.
        checked(unsafe {
            libc::syscall(libc::SYS_io_submit, self.id, 1_usize, requests.as_ptr())
        })?;
        self.uncollected += 1;
        if self.uncollected >= ROOM {
            let (mut ends, none) = ([[0_u64; 4]; ROOM], 0_usize);
            // SAFETY: `ends` has room for that many `struct io_event`. Asked for at least none, the
            // call does not wait, and so needs no timeout.
            self.uncollected -= checked(unsafe {
                libc::syscall(libc::SYS_io_getevents, self.id, none, ROOM, ends.as_mut_ptr(), none)
            })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use rustix::event::{EventfdFlags, eventfd};

    use super::*;

    /// For this thread alone.
    fn forbid_aio() {
        let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
        let mut steps = [
            step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
            step(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_io_setup as u32),
            step(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32),
            step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
        ];
        let filter = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        rustix::thread::set_no_new_privs(true).unwrap();
        let mode = c_ulong::from(libc::SECCOMP_MODE_FILTER);
        // SAFETY: the kernel copies the filter during the call.
        assert_eq!(unsafe { libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const filter) }, 0);
    }

    #[test]
    fn without_aio_it_fails_and_does_not_risk_a_write() {
        let raised = std::thread::spawn(|| {
            forbid_aio();
            raise(eventfd(0, EventfdFlags::CLOEXEC).unwrap().as_fd())
        });
        assert!(raised.join().unwrap().is_err());
    }
}
