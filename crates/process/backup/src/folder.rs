//! What `object_store` leaves out for a folder. It drops from a listing whatever it cannot examine, and
//! takes the bare mount point of a share for an empty store.
//!
//! Invariant: a listing has every name or fails, and a command never goes on in another file system.

use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rustix::fs::{Mode, OFlags, Stat};
use rustix::io::Errno;
use walkdir::{DirEntry, WalkDir};

pub(crate) struct Folder {
    pub root: PathBuf,
    /// As it was given, but absolute. Its links may lie in the share, and so be gone with that.
    pub name: PathBuf,
    /// The root, or as much of it as existed. While it is held open, no other can have its identity.
    anchor: (PathBuf, OwnedFd),
}

impl Folder {
    /// The store makes the folder when it first writes, but takes no `..` in its name.
    pub fn open(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let known = path.ancestors().find(|it| it.exists()).expect("the root exists");
        let anchor = known.canonicalize()?;
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let held = rustix::fs::open(&anchor, flags, Mode::empty())?;
        let root = anchor.components().chain(path.strip_prefix(known)?.components()).collect();
        Ok(Self { root, name: path.components().collect(), anchor: (anchor, held) })
    }

    pub fn check_is_in_place(&self) -> Result<()> {
        let ((path, held), identity) = (&self.anchor, |it: Stat| (it.st_dev, it.st_ino));
        let both = [rustix::fs::stat(path), rustix::fs::fstat(held)].map(|it| it.map(identity));
        ensure!(
            matches!(both, [Ok(now), Ok(before)] if now == before),
            "{} has been unmounted or replaced meanwhile, or does not answer",
            path.display()
        );
        Ok(())
    }

    /// The folders in the root, which must exist.
    pub fn children(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in std::fs::read_dir(&self.root)? {
            let entry = entry?;
            if !entry.file_type()?.is_file() {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        Ok(names)
    }

    /// Whether a backup of any volume has been begun here.
    pub fn has_series(&self) -> io::Result<bool> {
        let children = if self.root.try_exists()? { self.children()? } else { Vec::new() };
        Ok(children.iter().any(|it| self.has_series_of(it)))
    }

    pub fn has_series_of(&self, volume: &str) -> bool {
        self.root.join(volume).join("catalog").is_dir()
    }

    /// Paths and lengths, at any depth. A file that cannot be examined has a length of 0.
    pub fn files(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let files = self.walk(folder)?.into_iter().filter(|it| !is_litter(it));
        Ok(files.map(|it| (self.name_of(&it), it.metadata().map_or(0, |it| it.len()))).collect())
    }

    /// What [`Self::files`] leaves out. Each comes before the folder that it is in.
    pub fn litter(&self, folder: &str, is_own: impl Fn(&str) -> bool) -> Vec<PathBuf> {
        let found = self.walk(folder).into_iter().flatten();
        let own = found.filter(|it| is_litter(it) && is_own(&self.name_of(it)));
        own.map(DirEntry::into_path).collect()
    }

    /// The folder may not exist yet, and others may delete from it meanwhile.
    fn walk(&self, folder: &str) -> io::Result<Vec<DirEntry>> {
        let walk = WalkDir::new(self.root.join(folder)).follow_links(true).contents_first(true);
        let entries = walk.into_iter().map(|it| it.map_err(io::Error::from));
        entries
            .filter(|it| !matches!(it, Err(why) if why.kind() == io::ErrorKind::NotFound))
            .collect()
    }

    fn name_of(&self, entry: &DirEntry) -> String {
        entry.path().strip_prefix(&self.root).expect("it was found there").to_string_lossy().into()
    }
}

/// A folder, or the `NAME#1` of a write that was cut off.
fn is_litter(entry: &DirEntry) -> bool {
    entry.file_type().is_dir() || entry.file_name().to_string_lossy().contains('#')
}

/// What the kernel said, if the store's error comes from a file system.
pub(crate) fn errno_in(error: &object_store::Error) -> Option<Errno> {
    anyhow::Chain::new(error).find_map(|it| Errno::from_io_error(it.downcast_ref()?))
}
