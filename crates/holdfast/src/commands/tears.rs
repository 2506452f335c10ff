//! `--tears`, which declares what a power cut leaves on a drive, and `--clean`, which simulates that.
//!
//! Invariant: a drive is taken to tear dirtily unless somebody says otherwise.

use clap::{Args, ValueEnum};
use holdfast_drive::sim::Cut;

#[derive(Clone, Copy, Default, PartialEq, ValueEnum)]
pub enum Tears {
    /// A power cut may leave garbage or unreadable sectors. A commit takes two flushes.
    #[default]
    Dirtily,
    /// A power cut leaves each sector old or new. A commit takes one flush, and small ones are
    /// written twice. If that is untrue, a cut can make groups wait for an operator.
    // Saves a commit one of its two flushes. Not the default, because on a drive whose cuts leave
    // garbage it makes groups wait. Choose it for a model that flushes slowly, and that `pull-test`
    // has never found dirty. See journal/shadows.md.
    Cleanly,
}

#[derive(Args)]
pub struct CutFlag {
    /// Leave each sector old or new, and none garbled or unreadable.
    // Models a drive that tears cleanly; there is no gain to measure. Off because a dirty cut is the
    // harder test. Give it to test drives that are declared so. See journal/shadows.md.
    #[arg(long)]
    clean: bool,
}

impl CutFlag {
    pub fn get(&self) -> Cut {
        if self.clean { Cut::Clean } else { Cut::Dirty }
    }
}
