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
    static CONTEXT: RefCell<Option<Context>> = RefCell::new(Context::new().inspect_err(|error| {
        tracing::warn!("without the kernel's AIO, a hostile QEMU could stall this lane: {error}");
    }).ok());
}

struct Context {
    id: c_ulong,
    null: File,
    uncollected: usize,
}

pub fn raise(event: BorrowedFd) -> io::Result<()> {
    CONTEXT.with_borrow_mut(|context| match context {
        Some(context) => context.raise(event),
        _ => match rustix::io::write(event, &1_u64.to_ne_bytes()) {
            // One that is full has been raised already.
            Ok(_) | Err(rustix::io::Errno::AGAIN) => Ok(()),
            Err(error) => Err(error.into()),
        },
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
