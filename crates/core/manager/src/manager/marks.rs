//! The marks of the groups' progress, which a manager gathers from reports, its own file and the other managers.
//!
//! Invariant: no drive starts on the word of a manager that has yet to merge the marks of most. Its own file
//! is old if it was off, but any two majorities share a manager.

use std::collections::BTreeSet;

use holdfast_map::ProgressMarks;

use super::Manager;

#[derive(Default)]
pub struct Gathering {
    /// How many other managers make a majority with this one.
    needed: usize,
    heard: BTreeSet<usize>,
    have_risen: bool,
}

impl Gathering {
    pub fn is_complete(&self) -> bool {
        self.heard.len() >= self.needed
    }
}

impl Manager {
    /// For the start of a process, which is one of so many.
    pub fn await_marks_of_most(&mut self, managers: usize) {
        self.marks.needed = managers / 2;
    }

    /// From a report, or as an earlier process saved them.
    pub fn handle_marks(&mut self, marks: &ProgressMarks) {
        self.marks.have_risen |= self.fleet.marks.merge(marks);
    }

    pub fn handle_marks_of(&mut self, manager: usize, marks: &ProgressMarks) {
        self.handle_marks(marks);
        self.marks.heard.insert(manager);
    }

    pub fn marks(&self) -> &ProgressMarks {
        &self.fleet.marks
    }

    /// All of them, to be saved, if any has risen since the last call.
    pub fn poll_marks(&mut self) -> Option<&ProgressMarks> {
        std::mem::take(&mut self.marks.have_risen).then_some(&*self.fleet.marks)
    }
}
