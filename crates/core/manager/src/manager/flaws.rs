//! Refusing an edit that no decision should have made.
//!
//! Invariant: the manager goes on. All plan the same upkeep from the same map, so a crash would end every one
//! of them at every start.

use std::time::Duration;

use holdfast_block::Time;

use crate::api::{Error, ErrorKind, Problem, Severity};
use crate::mirror::Edit;

const SHOWN_FOR: Duration = Duration::from_secs(3600);
const REMEDY: &str = "This is a bug in Holdfast. Please report it, with this manager's log.";

/// The latest, and when it was last refused.
#[derive(Default)]
pub struct Flaws(Option<(Time, String)>);

impl Flaws {
    pub fn check(&mut self, now: Time, edit: &Edit) -> Result<(), Error> {
        let Some(flaw) = edit.flaw() else { return Ok(()) };
        let what = format!("This manager has refused its own change of the map, since {flaw}.");
        if self.0.replace((now, what.clone())).is_none_or(|(_, last)| last != what) {
            tracing::error!("{what}");
        }
        Err(ErrorKind::Conflict.because(format!("{what} {REMEDY}")))
    }

    pub fn problem(&self, now: Time) -> Option<Problem> {
        let (_, what) = self.0.as_ref().filter(|(at, _)| now - *at < SHOWN_FOR)?;
        Some(Problem { severity: Severity::Warning, what: what.clone(), remedy: REMEDY.into() })
    }
}

#[test]
fn a_manager_refuses_a_bad_edit_and_says_so() {
    use holdfast_format::Release;

    use super::{Job, Manager, Task};
    use crate::mirror::Record;

    let config = crate::Config { is_strict: false, ..Default::default() };
    let mut manager = Manager::new(Time(0), config, holdfast_map::PermitKey::new([7; 32]), 1);
    let edit = manager.map.put(Record::ActiveRelease(Release::ONE));
    let job = Job::PostDelete(Default::default());
    manager.submit(Time(0), Task { job, deadline: Time(1), current: true, place: None }, edit);
    assert_eq!(manager.session.tasks_held(), 0);
    let status = manager.status(Time(0));
    assert!(status.problems.iter().any(|it| it.what.contains("the release fell")));
}
