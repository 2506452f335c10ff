//! Why a manager will not use the map that etcd has. Invariant: each reason names its remedy.

use holdfast_block::{DriveId, GroupId};

use super::some;
use crate::api::{Problem, Severity};
use crate::mirror::Refusal;

pub fn refused(refusal: &Refusal) -> Problem {
    let what = format!("This manager refuses to act: {refusal}.");
    Problem { severity: Severity::Critical, what, remedy: refusal.remedy().to_owned() }
}

const START_OR_CONFIRM: &str = "Start the servers. If they are gone for good, run `holdfast map \
    confirm`. Guests can then read old data if etcd has been restored from a copy, or if it later is \
    and those servers return.";

pub fn unconfirmed(percent_heard: u128) -> Problem {
    waits_for_drives(format!(
        "This manager changes nothing until the drives have confirmed that the map is current. The \
         drives that have answered have {percent_heard}% of the votes, and more than half are needed."
    ))
}

pub fn no_write_quorum() -> Problem {
    let what = "So few drives are running that the others could later confirm a map from before now. \
                No volume can be changed, no gateway can start, no copy is rebuilt, and no group goes \
                on from a single copy or after an accepted loss.";
    waits_for_drives(what.to_owned())
}

pub fn no_read_quorum() -> Problem {
    let what = "The drives that are running have no more than half of the votes, so no volume can be \
                changed. The others could be changing it under another etcd.";
    waits_for_drives(what.to_owned())
}

pub fn unsurveyed(drives: &[DriveId]) -> Option<Problem> {
    (!drives.is_empty()).then(|| Problem {
        severity: Severity::Critical,
        what: format!(
            "The map was rebuilt without {}, now running again. It may lack volumes or revocations.",
            some("drive", drives)
        ),
        remedy: "Run `holdfast map rebuild` again, before you accept any loss. If you want nothing \
                 from there, drain and remove those drives instead."
            .to_owned(),
    })
}

pub fn held_back(groups: &[&GroupId]) -> Problem {
    waits_for_drives(format!(
        "The last running copy of {} may not serve. The other copies have been silent since this \
         manager read the map, or the other managers are silent or have restarted. So they may know \
         of a newer one.",
        some("group", groups)
    ))
}

fn waits_for_drives(what: String) -> Problem {
    Problem { severity: Severity::Critical, what, remedy: START_OR_CONFIRM.to_owned() }
}
