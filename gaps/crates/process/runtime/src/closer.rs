//! Frees a dead server's ports and drives, even if one of its threads cannot die.
//!
//! A thread that waits in the kernel for a hung device outlives even SIGKILL. It may be one of ours or
//! one of io_uring's. Threads share one table of descriptors, which the kernel closes only when the
//! last of them has gone, so no new server could listen, or lock the drives that are sound. The closer
//! is a process that shares that table too, and empties it when the server's main thread has ended.
//!
//! Invariant: nothing is closed while the server lives. A request in flight has its own hold on its
//! drive, so the hung drive stays locked until that has ended.
#![allow(unsafe_code)]

use std::mem::MaybeUninit;
use std::{io, ptr};

/// The calling thread must last as long as the process. Call it early, since memory is copied.
pub fn start_closer() -> io::Result<()> {
    let server = rustix::process::getpid().as_raw_nonzero().get();
    // SAFETY: without CLONE_VM this is a fork. The child makes only system calls, and never returns.
    match unsafe { libc::syscall(libc::SYS_clone, libc::CLONE_FILES, 0, 0, 0, 0) } {
        0 => close_after(server),
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

fn close_after(server: libc::pid_t) -> ! {
    let (mut all, mut signal) = (MaybeUninit::uninit(), MaybeUninit::<libc::siginfo_t>::zeroed());
    // SAFETY: `all` is filled before it is read, and zeros are a valid `signal`. Descriptors that
    // Rust code owns are closed only once no thread is left that can return to that code.
    unsafe {
        // What is sent to the server's whole group or service must leave the closer its turn.
        libc::sigfillset(all.as_mut_ptr());
        libc::sigprocmask(libc::SIG_SETMASK, all.as_ptr(), ptr::null_mut());
        libc::setsid();
        libc::prctl(libc::PR_SET_NAME, c"holdfast-closer".as_ptr());
        let death = libc::SIGRTMAX();
        if libc::prctl(libc::PR_SET_PDEATHSIG, death as libc::c_ulong) == 0 {
            while libc::getppid() == server {
                let number = libc::sigwaitinfo(all.as_ptr(), signal.as_mut_ptr());
                if number == death && signal.assume_init_ref().si_pid() == server {
                    break;
                }
            }
            libc::syscall(libc::SYS_close_range, 0, libc::c_uint::MAX, 0);
        }
        libc::_exit(0)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::net::UnixStream;
    use std::time::Duration;

    use super::*;

    /// Echoes bytes. A process that shares its descriptors stands in for a thread that cannot die.
    fn serve(mut socket: UnixStream) -> ! {
        let mut byte = [0];
        let _ = start_closer();
        // SAFETY: as in `start_closer`.
        unsafe {
            if libc::syscall(libc::SYS_clone, libc::CLONE_FILES, 0, 0, 0, 0) == 0 {
                libc::sleep(20);
                libc::_exit(0);
            }
            while socket.read_exact(&mut byte).and_then(|()| socket.write_all(&byte)).is_ok() {}
            libc::_exit(0)
        }
    }

    #[test]
    fn descriptors_are_closed_when_the_server_dies_though_their_table_lives_on() {
        let (mut ours, theirs) = UnixStream::pair().unwrap();
        ours.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        // SAFETY: the child makes only system calls, and never returns.
        let server = match unsafe { libc::fork() } {
            0 => serve(theirs),
            pid => rustix::process::Pid::from_raw(pid).unwrap(),
        };
        drop(theirs);
        for _ in 0..100 {
            ours.write_all(&[7]).and_then(|()| ours.read_exact(&mut [0])).unwrap();
        }
        rustix::process::kill_process(server, rustix::process::Signal::KILL).unwrap();
        assert_eq!(ours.read(&mut [0]).unwrap(), 0);
    }
}
