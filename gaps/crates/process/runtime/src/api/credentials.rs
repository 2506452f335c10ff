//! What the API says of credentials.
//!
//! Invariant: a credential that is in use is warned of for a month before it expires.

use std::collections::BTreeSet;

use holdfast_manager::api::{Problem, Severity, Status};
use holdfast_trust::{Certificate, Serial, unix_time};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

const MOST_NAMED: usize = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Credentials {
    /// By the manager itself, and by the processes that are connected to it.
    pub in_use: BTreeSet<Certificate>,
    pub revoked: BTreeSet<Serial>,
}

pub(crate) fn warn_of_expiry<'a>(
    status: &mut Status,
    certificates: impl Iterator<Item = &'a Certificate>,
) {
    let soon = certificates.filter(|it| it.expires_soon()).map(|it| (it.expires, &it.identity));
    let soon: BTreeSet<_> = soon.collect();
    let Some(&(first, _)) = soon.first() else { return };
    let mut names: Vec<_> = soon.iter().take(MOST_NAMED).map(|(_, it)| it.to_string()).collect();
    if soon.len() > MOST_NAMED {
        names.push(format!("{} more", soon.len() - MOST_NAMED));
    }
    let hours = first.saturating_sub(unix_time()) / 3600;
    let left = if hours < 48 { format!("{hours} hours") } else { format!("{} days", hours / 24) };
    status.problems.push(Problem {
        severity: Severity::Warning,
        what: format!("Credentials expire soon, the first in {left}: {}.", names.join(", ")),
        remedy: "Run `holdfast credential rotate` for them, and copy the new files to their \
                 machines. Nothing needs a restart."
            .to_owned(),
    });
}
