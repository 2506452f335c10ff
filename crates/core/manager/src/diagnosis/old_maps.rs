//! Why a manager will not use the map that etcd has. Invariant: each reason names its remedy.

use crate::api::{Problem, Severity};
use crate::decide::confirmation::Tally;
use crate::mirror::Refusal;

pub fn refused(refusal: &Refusal) -> Problem {
    let what = format!("This manager refuses to act: {refusal}.");
    Problem { severity: Severity::Critical, what, remedy: refusal.remedy().to_owned() }
}

pub fn unconfirmed(Tally { confirming, possible, .. }: Tally) -> Problem {
    let what = format!(
        "This manager changes nothing until the drives have confirmed that the map is current. The \
         drives that have answered hold {confirming} of {possible} copies. More than half are \
         needed, and nearly all outside any one dark rack."
    );
    let remedy = "Start the servers. If they are gone for good, and etcd has not been restored from \
                  a copy, run `holdfast map confirm`.";
    Problem { severity: Severity::Critical, what, remedy: remedy.to_owned() }
}
