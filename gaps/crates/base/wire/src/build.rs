//! Which program a process runs. Invariant: only the release decides anything; the commit is for people.

use std::fmt;

use holdfast_format::Release;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Build {
    /// The newest that it speaks.
    pub release: Release,
    /// The first eight hexadecimal digits, or 0 if it was built without them.
    pub commit: u32,
}

impl Build {
    pub fn commit(self) -> String {
        if self.commit == 0 { "unknown".to_owned() } else { format!("{:08x}", self.commit) }
    }
}

impl Default for Build {
    fn default() -> Self {
        Self { release: Release::LATEST, commit: 0 }
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, commit {}", self.release, self.commit())
    }
}
