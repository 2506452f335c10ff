//! Carries the lanes' receipts for saved writes across a reload.
//!
//! Invariant: only a reload leaves any, and they are read once, by the program that it starts. So a restart still
//! sheds a receipt that has grown too old for its group to check, and none outlasts a spell of release 2.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::{fs, io};

use holdfast_format::{Format, Release};
use holdfast_gateway::{Lane, SavedReceipts};

const VERSIONS: Format = Format::introduced_later("receipts", &[(1, Release::THREE)]);
const THIS_PROGRAM: &str = "/proc/self/exe";

/// Of a program's file.
type Identity = (u64, u64, i64);

/// Those of the lanes that have stopped.
#[derive(Default)]
pub struct Bequest(Mutex<SavedReceipts>);

impl Bequest {
    pub fn add(&self, lane: &Lane) {
        let mut all = self.0.lock().expect("a panic ends the process");
        for (group, receipt) in lane.saved_receipts() {
            let highest = all.entry(group).or_default();
            *highest = receipt.max(*highest);
        }
    }

    pub fn leave_at(&self, path: &Path, heir: &Path) -> io::Result<()> {
        let all = (identity(heir)?, self.0.lock().expect("a panic ends the process").clone());
        fs::write(path, VERSIONS.encode(Release::THREE, &all).expect("receipts are plain values"))
    }
}

pub fn inherit(path: &Path) -> io::Result<SavedReceipts> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(SavedReceipts::new()),
        bytes => bytes?,
    };
    fs::remove_file(path)?;
    let (heir, receipts): (Identity, _) = VERSIONS.decode(&bytes).map_err(io::Error::other)?;
    Ok(if heir == identity(Path::new(THIS_PROGRAM))? { receipts } else { SavedReceipts::new() })
}

fn identity(program: &Path) -> io::Result<Identity> {
    fs::metadata(program).map(|it| (it.ino(), it.len(), it.mtime()))
}

#[test]
fn only_the_program_that_a_reload_starts_inherits() -> io::Result<()> {
    let folder = tempfile::tempdir()?;
    let receipts = [(holdfast_block::GroupId(1), Default::default())];
    let (path, bequest) = (folder.path().join("receipts"), Bequest(Mutex::new(receipts.into())));
    for (heir, count) in [("/bin/sh", 0), (THIS_PROGRAM, 1)] {
        bequest.leave_at(&path, Path::new(heir))?;
        assert_eq!((inherit(&path)?.len(), inherit(&path)?.len()), (count, 0));
    }
    Ok(())
}

#[test]
fn golden_bytes() {
    holdfast_golden::values::<(Identity, SavedReceipts)>("reload-receipts");
}
