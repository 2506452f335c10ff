//! Strangers, wrong roles, stolen credentials and hostile tenants are refused, and logged.

mod attacks;
mod credentials;
mod hostile;
pub mod intruder;
mod nbd;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use holdfast_campaign::{Cluster, Spec, eventually};
use holdfast_runtime::api::AuditEntry;

use crate::support::{BLOCK, MIB, connect, expect_at, json, noise, save, spec, used_bytes};

/// For what takes a message or two. A defence that is missing must not cost minutes to show.
fn soon<T>(what: &str, mut look: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let began = Instant::now();
    let is_late = || began.elapsed() > Duration::from_secs(40);
    let found =
        eventually(what, || Ok(look().ok().flatten().map(Some).or(is_late().then_some(None))))?;
    found.with_context(|| format!("gave up waiting for {what}"))
}

/// Waits for an entry about `who` whose outcome or subject holds `words`.
fn await_audit(cluster: &Cluster, who: &str, words: &str) -> Result<AuditEntry> {
    soon(&format!("the audit log to say `{words}` of {who}"), || {
        let entries: Vec<AuditEntry> = serde_json::from_str(&cluster.run("audit --json")?)?;
        let says = |it: &AuditEntry| it.outcome.contains(words) || it.what.contains(words);
        Ok(entries.into_iter().find(|it| it.who == who && says(it)))
    })
}

/// Each tenant takes a third of the room, so the later ones get the blocks of the earlier.
#[test]
fn a_new_volume_never_shows_an_earlier_tenants_bytes() -> Result<()> {
    let cluster = Cluster::up(Spec { drives_per_server: 1, ..spec() })?;
    let capacity = json(&cluster, "status")?["drives"][0]["capacity_bytes"].as_u64();
    let drive_bytes = capacity.context("no drive")? as usize;
    let size = drive_bytes / 3 / MIB * MIB;
    for tenant in 0..4 {
        let mut disk = connect(&cluster.volume("disk", &format!("--size {size}"))?)?;
        let mut model = vec![0; size];
        // What surrounds a small write, in its block and in its object, must be blank too.
        for at in (0..size).step_by(MIB).map(|at| at + BLOCK + 512) {
            model[at..][..512].fill(0xAA);
            disk.write(at as u64, vec![0xAA; 512])?;
        }
        expect_at(&mut disk, 0, &model)?;
        save(&mut disk, &noise(tenant, size))?;
        // This process plays the next tenant too, and would be barred if its disk were taken from it.
        disk.disconnect();
        let clients =
            || Ok::<_, anyhow::Error>(json(&cluster, "volume show disk")?["clients"].take());
        eventually("the tenant to have left", || Ok((clients()? == 0).then_some(())))?;
        cluster.run("volume delete disk --force --purge")?;
        eventually("the purge", || Ok((used_bytes(&cluster)? < size / 4).then_some(())))?;
    }
    cluster.finish()
}
