//! The file in which a manager keeps the groups' marks through a power cut.
//!
//! Invariant: the core never waits for the disk. Damage is never believed, since a false mark would stop a group.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, thread};

use holdfast_block::{ChecksumKey, Time};
use holdfast_format::{Format, Release, Unreadable};
use holdfast_manager::Manager;
use holdfast_map::{ManagerId, ProgressMarks};

const VERSIONS: Format = Format::introduced_later("marks", &[(1, Release::THREE)]);
const SAVE_EVERY: Duration = Duration::from_secs(2);

pub struct MarksFile {
    saver: mpsc::SyncSender<Vec<u8>>,
    /// While the saver is busy.
    unsaved: Option<Vec<u8>>,
    due: Time,
}

impl MarksFile {
    /// Gives the core what the last process saved.
    pub fn open(folder: &Path, manager: ManagerId, core: &mut Manager) -> io::Result<Self> {
        let path = folder.join(format!("manager-{}.marks", manager.0));
        core.handle_marks(&load(&path)?);
        let (saver, contents) = mpsc::sync_channel(1);
        thread::Builder::new().name("marks".into()).spawn(move || save_each(path, contents))?;
        Ok(Self { saver, unsaved: None, due: Time(0) })
    }

    pub fn save_if_due(&mut self, now: Time, core: &mut Manager) {
        if now >= self.due
            && let Some(bytes) = core.poll_marks().map(encode).or(self.unsaved.take())
        {
            self.due = now + SAVE_EVERY;
            if let Err(mpsc::TrySendError::Full(bytes)) = self.saver.try_send(bytes) {
                self.unsaved = Some(bytes);
            }
        }
    }
}

fn save_each(path: PathBuf, contents: mpsc::Receiver<Vec<u8>>) {
    for mut bytes in &contents {
        while let Err(error) = holdfast_trust::write_private(&path, &bytes) {
            tracing::error!("cannot save how far the groups have got: {error}");
            thread::sleep(SAVE_EVERY);
            bytes = contents.try_recv().unwrap_or(bytes);
        }
    }
}

fn checksum(body: &[u8]) -> [u8; 8] {
    ChecksumKey::new([0; 32]).of_bytes(body).0.to_le_bytes()
}

/// The checksum covers the version too, so that damage to it is not taken for a later release's work.
fn encode(marks: &ProgressMarks) -> Vec<u8> {
    let body = VERSIONS.encode(Release::THREE, marks).expect("marks are plain values");
    [&checksum(&body)[..], &body].concat()
}

fn decode(bytes: &[u8]) -> Result<ProgressMarks, Unreadable> {
    let parts = bytes.split_first_chunk().filter(|(sum, body)| **sum == checksum(body));
    VERSIONS.decode(parts.ok_or(Unreadable::Garbled)?.1)
}

fn load(path: &Path) -> io::Result<ProgressMarks> {
    let why = match fs::read(path).map(|bytes| decode(&bytes)) {
        Ok(Ok(marks)) => return Ok(marks),
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(<_>::default()),
        Ok(Err(Unreadable::Version(unknown))) => {
            return Err(io::Error::other(format!("{}: {unknown}", path.display())));
        }
        Ok(Err(damage)) => damage.to_string(),
        Err(error) => error.to_string(),
    };
    tracing::error!("cannot read {}: {why}. The groups' reports will replace it", path.display());
    Ok(ProgressMarks::default())
}

#[cfg(test)]
mod tests {
    use holdfast_block::{DriveId, Epoch, GroupId};
    use holdfast_map::{GroupRecord, RackId};

    use super::*;

    #[test]
    fn golden_bytes() {
        holdfast_golden::values::<ProgressMarks>("manager-marks");
        let record = GroupRecord::found(GroupId(0), &[1, 2].map(|it| (DriveId(it), RackId(it))));
        let mut marks = ProgressMarks::default();
        marks.raise(&record, Epoch { config: 1, round: 1 }.at(7));
        let is_read = |bytes: &[u8]| decode(bytes).as_ref() == Ok(&marks);
        holdfast_golden::still_read("manager-marks-file", &encode(&marks), is_read);
    }

    #[test]
    fn damaged_marks_are_not_believed_and_a_later_releases_are_not_overwritten() {
        let record = GroupRecord::found(GroupId(0), &[1, 2].map(|it| (DriveId(it), RackId(it))));
        let mut marks = ProgressMarks::default();
        marks.raise(&record, Epoch { config: 1, round: 1 }.at(7));
        let file = tempfile::NamedTempFile::new().unwrap();
        let reread = |bytes: &[u8]| fs::write(&file, bytes).and_then(|()| load(file.path()));
        assert_eq!(reread(&encode(&marks)).unwrap(), marks);
        for at in 0..encode(&marks).len() {
            let mut bytes = encode(&marks);
            bytes[at] ^= 8;
            assert_eq!(reread(&bytes).unwrap(), ProgressMarks::default());
        }
        let later = [&checksum(&[2])[..], &[2]].concat();
        assert!(reread(&later).unwrap_err().to_string().contains("newer release"));
    }
}
