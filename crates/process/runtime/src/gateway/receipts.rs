//! Carries the lanes' receipts for saved writes across a reload.
//!
//! Invariant: only a reload leaves any, and they are read once. So a restart still sheds a receipt that has
//! grown too old for its group to check.

use std::path::Path;
use std::sync::Mutex;
use std::{fs, io};

use holdfast_format::{Format, Release};
use holdfast_gateway::{Lane, SavedReceipts};

const VERSIONS: Format = Format::introduced_later("receipts", &[(1, Release::THREE)]);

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

    pub fn leave_at(&self, path: &Path) -> io::Result<()> {
        let all = self.0.lock().expect("a panic ends the process");
        fs::write(path, VERSIONS.encode(Release::THREE, &*all).expect("receipts are plain values"))
    }
}

pub fn inherit(path: &Path) -> io::Result<SavedReceipts> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(SavedReceipts::new()),
        bytes => bytes?,
    };
    fs::remove_file(path)?;
    VERSIONS.decode(&bytes).map_err(io::Error::other)
}
