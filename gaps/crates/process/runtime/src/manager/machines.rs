//! Names the processes whose machines would fail them later.
//!
//! Invariant: the control plane counts as whole only while every process that this manager hears
//! goes by the same managers.

use std::collections::BTreeSet;

use holdfast_manager::api::{Problem, Severity, Status};
use holdfast_trust::Keyring;
use holdfast_wire::notice::Machine;

use crate::Reactor;

pub fn examine(reactor: &Reactor, keyring: &Keyring, status: &mut Status) {
    let (certificate, (own, others)) = (keyring.certificate(), reactor.machines());
    let all = Vec::from_iter(others.chain([(&certificate, own)]));
    let mut warn = |is_one: &dyn Fn(&Machine) -> bool, what: &str, remedy: &str| {
        let names = all.iter().filter(|it| is_one(&it.1)).map(|it| it.0.identity.to_string());
        let names = Vec::from_iter(BTreeSet::from_iter(names));
        if !names.is_empty() {
            let what = format!("{what} {}.", holdfast_manager::some("daemon", &names));
            let (severity, remedy) = (Severity::Warning, remedy.to_owned());
            status.problems.push(Problem { severity, what, remedy });
        }
        names
    };
    status.full_system_disks = warn(
        &|it| it.cannot_save,
        "The system disk is full, or refuses writes, for",
        "Free room on the file system that has its state directory. Until then it loses audit \
         entries, and relies on the managers to remember revocations.",
    );
    status.wrong_cluster_files = warn(
        &|it| it.lacks_cluster_file,
        "The cluster file is missing, damaged or another cluster's for",
        "Copy it from another machine. The daemon runs on, but could not start again.",
    );
    let outdated = warn(
        &|it| it.managers != own.managers,
        &format!("The cluster file of {} lists other managers than that of", certificate.identity),
        "Give every machine the same `managers` in its cluster file. Nothing needs a restart.",
    );
    status.control_plane_whole &= outdated.is_empty();
    status.wrong_cluster_files.extend(outdated);
    status.wrong_cluster_files.sort();
    status.wrong_cluster_files.dedup();
}
