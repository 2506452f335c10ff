//! The named attachments by which an import keeps a volume to itself.
//!
//! Invariant: the managers call a volume unfinished from its first hold until it is [finished](finishing).

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use holdfast_manager::api::{Attach, AttachmentInfo, AttachmentState, FILLER, Finish, VolumeInfo};
use holdfast_runtime::client::{Client, Opening};

const REPORTS_WITHIN: Duration = Duration::from_secs(1);

/// The try that holds the volume, whether or not it is still running.
pub fn last_try(volume: &VolumeInfo) -> Option<&AttachmentInfo> {
    volume
        .attachments
        .first()
        .filter(|it| it.holder.as_ref().is_some_and(|it| it.starts_with(FILLER)))
}

/// The same try must still hold it.
fn check_has_stopped(client: &Client, volume: &VolumeInfo, timeout: Duration) -> Result<()> {
    // Its gateway may not yet have reported that it has hung up.
    if volume.clients > 0 {
        std::thread::sleep(REPORTS_WITHIN);
    }
    let now = client.count_clients(&volume.name, timeout)?;
    // A client over TCP that has left without a goodbye is still counted.
    let has_left = last_try(&now).is_some_and(|it| it.has_remote_clients && it.remote_clients == 0);
    let has_stopped = now.clients <= has_left.into()
        && now.generation == volume.generation
        && now.gateway.is_some();
    ensure!(has_stopped, "{} is in use by another import; wait for it, or stop it", volume.name);
    Ok(())
}

/// Lets an unfinished volume be deleted or accepted.
pub fn end_stopped_try(client: &Client, name: &str, timeout: Duration) -> Result<()> {
    if let Ok(volume) = client.show(name)
        && let Some(stopped) = last_try(&volume)
    {
        check_has_stopped(client, &volume, timeout)?;
        give_back(client, stopped, timeout)?;
    }
    Ok(())
}

/// Each try has a name of its own, and takes the volume straight from the last. So it is never free between
/// two tries, and one that was only slow can write no more.
pub fn hold(client: &Client, volume: &VolumeInfo, timeout: Duration) -> Result<Opening> {
    let (last_try, mut taker) = (last_try(volume), client.clone());
    if last_try.is_some() {
        // So the managers refuse the force if anyone else has had the volume since the check.
        taker = client.as_of_now()?;
        check_has_stopped(client, volume, timeout)?;
    } else if volume.gateway.is_some() {
        client.detach(&volume.name, false, timeout)?;
    }
    // The time alone would pass for release 2's hold.
    let holder =
        Some(format!("{FILLER}since-{}", humantime::format_rfc3339_nanos(SystemTime::now())));
    let how = Attach { holder: holder.clone(), force: last_try.is_some(), ..Attach::default() };
    let own = taker
        .attach_guest(&volume.name, how, timeout)
        .inspect_err(|_| drop(withdraw(client, volume, holder.as_deref(), timeout)))?;
    if let Some(last_try) = last_try {
        client.release(last_try.id.parse()?, true, timeout)?;
    }
    Ok(own)
}

/// Undoes a hold whose gateway never answered, if the volume was whole just before it.
fn withdraw(
    client: &Client,
    before: &VolumeInfo,
    holder: Option<&str>,
    timeout: Duration,
) -> Result<()> {
    let now = client.show(&before.name)?;
    if let Some(own) = last_try(&now).filter(|it| it.holder.as_deref() == holder)
        && before.unfinished.is_none()
        && last_try(before).is_none()
        && now.generation == before.generation + 1
    {
        client.release(own.id.parse()?, true, timeout)?;
        let how = finishing(&now, &now.name, false);
        client.finish(&now.name, &Finish { accept_partial: true, ..how })?;
    }
    Ok(())
}

/// Succeeds only if the volume was still held, and every write has been saved.
pub fn give_back(client: &Client, own: &AttachmentInfo, timeout: Duration) -> Result<()> {
    let was = client.release(own.id.parse()?, false, timeout)?;
    let was_held = was.is_some_and(|it| it.state == AttachmentState::Active);
    ensure!(was_held, "it was taken from this import by force meanwhile");
    // It stays among the deposed if its gateway has yet to report the goodbye of a client over TCP.
    Ok(client.release(own.id.parse()?, true, timeout).map(drop)?)
}

/// Says that the volume got all of its image in the generation that it shows. It is named and protected in the
/// same step.
pub fn finishing(volume: &VolumeInfo, name: &str, protect: bool) -> Finish {
    let VolumeInfo { id, generation, .. } = *volume;
    Finish { id, generation, name: Some(name.to_owned()), protect, accept_partial: false }
}

pub fn accept_partial(
    client: &Client,
    name: &str,
    new_name: Option<String>,
    timeout: Duration,
) -> Result<VolumeInfo> {
    let volume = client.show(name)?;
    end_stopped_try(&client.about(&volume), name, timeout)?;
    let how = finishing(&volume, new_name.as_deref().unwrap_or(name), false);
    Ok(client.finish(name, &Finish { accept_partial: true, ..how })?)
}
