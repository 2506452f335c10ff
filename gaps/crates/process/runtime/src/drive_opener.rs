//! Opens a server's drives, including those that are not there yet when it starts.
//!
//! After a power cut an SSD can take minutes to appear, or to answer its first read.
//!
//! Invariant: no drive keeps the others out of service for long, and one that cannot be opened is
//! tried again for as long as waiting may help.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{env, fs, io, process, thread};

use holdfast_drive::{AccessError, Drive, Kind, Names, blocking};
use holdfast_store::{Identify, Label, OpenError};

use crate::Log;

/// A drive that hangs while it is opened must not keep the others out of service.
const OPEN_LIMIT: Duration = Duration::from_secs(10);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A file that has changed more lately may be one that somebody is still copying into place.
const AT_REST_FOR: Duration = Duration::from_secs(2);
/// A path that is younger may have appeared between the start of the service and our first look.
const JUST_APPEARED: Duration = Duration::from_secs(5);

pub type OpenDrive = Box<dyn Drive + Send>;
/// With the names of its medium.
pub type Opened = Result<(OpenDrive, Names), AccessError>;

#[derive(Clone, Copy)]
pub struct How {
    pub kind: Kind,
    /// The server's.
    pub ip: IpAddr,
}

/// What has come of opening each drive so far, and where any later news of it arrives.
pub fn open_drives(paths: &[PathBuf], how: How) -> Vec<(Opened, Receiver<Opened>)> {
    let deadline = Instant::now() + OPEN_LIMIT;
    let begin = |path: &PathBuf| (path.clone(), begin_opening(path.clone(), how));
    let finish = |(path, receiver): (PathBuf, Receiver<_>)| {
        let error = io::ErrorKind::TimedOut.into();
        let opened = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        (opened.unwrap_or(Err(AccessError::Io { action: "open", path, error })), receiver)
    };
    let begun: Vec<_> = paths.iter().map(begin).collect();
    begun.into_iter().map(finish).collect()
}

pub fn begin_opening(path: PathBuf, how: How) -> Receiver<Opened> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || keep_trying(&path, how, &sender));
    receiver
}

/// Lets go of a drive that is not for this server, so that `drive format` or `drive adopt` can have it, and
/// sends it back once its superblock has changed. It watches only while the server lists that path.
pub fn await_change(path: Weak<Path>, how: How, mut drive: OpenDrive) -> Receiver<Opened> {
    let (news, receiver) = mpsc::channel();
    thread::spawn(move || {
        crate::workers::unpin();
        let declined = identify(&mut drive);
        drop(drive);
        loop {
            let watched = path.upgrade()?.to_path_buf();
            pause(&watched);
            if let Ok((mut drive, medium)) = open(&path.upgrade()?, how)
                && identify(&mut drive) != declined
            {
                return news.send(Ok((drive, medium))).ok();
            }
        }
    });
    receiver
}

fn open(path: &Path, how: How) -> Opened {
    Ok((holdfast_drive::open(path, how.kind)?, Names::of(path, how.ip)?))
}

fn identify(drive: &mut OpenDrive) -> Result<Label, OpenError> {
    let identify = Identify::new(drive.blocks(), None);
    blocking::run(&mut **drive, &mut crate::now(), identify)
}

/// Sends each outcome that differs from the last. A drive that is locked is somebody else's, and is not
/// taken from under them. Only a reload tries it again.
fn keep_trying(path: &Path, how: How, news: &Sender<Opened>) {
    let (mut last_error, mut is_late) = (None, false);
    loop {
        let opened = open(path, how);
        is_late |= matches!(opened, Err(AccessError::Missing { .. }))
            || has_changed_within(fs::symlink_metadata(path), JUST_APPEARED);
        let may_yet_open = match &opened {
            Err(AccessError::Io { error, .. }) => {
                if is_late && is_refused_by_systemd(error) {
                    restart_for(path);
                }
                true
            }
            Err(AccessError::Missing { .. }) => true,
            _ => false,
        };
        let error = opened.as_ref().err().map(ToString::to_string);
        if (error.is_none() || error != last_error) && news.send(opened).is_err() || !may_yet_open {
            return;
        }
        last_error = error;
        pause(path);
    }
}

fn pause(path: &Path) {
    thread::sleep(TRY_AGAIN_AFTER);
    while has_changed_within(fs::metadata(path), AT_REST_FOR) {
        thread::sleep(TRY_AGAIN_AFTER);
    }
}

fn has_changed_within(metadata: io::Result<fs::Metadata>, span: Duration) -> bool {
    metadata.and_then(|it| it.modified()).is_ok_and(|at| at.elapsed().is_ok_and(|age| age < span))
}

/// It looks up the paths in `DeviceAllow` only when it starts the service, and forbids all other devices.
fn is_refused_by_systemd(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EPERM) && env::var_os("INVOCATION_ID").is_some()
}

/// The packaged service is always started again, and the drive is then no longer late.
fn restart_for(path: &Path) -> ! {
    tracing::warn!(drive = %path.display(), "a drive has appeared late; exiting, so that systemd allows it");
    Log::drain();
    process::exit(75)
}
