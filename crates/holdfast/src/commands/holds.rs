//! The named attachments by which an import keeps a volume to itself.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use holdfast_manager::api::{Attach, AttachmentInfo, AttachmentState, VolumeInfo, is_of_an_import};
use holdfast_runtime::client::Client;

/// How the name begins under which an import holds an existing volume.
const HOLDER: &str = "unfinished-import/";
const REPORTS_WITHIN: Duration = Duration::from_secs(1);

/// The try that holds the volume, whether or not it is still running.
pub fn last_try(volume: &VolumeInfo) -> Option<&AttachmentInfo> {
    volume
        .attachments
        .first()
        .filter(|it| it.holder.as_ref().is_some_and(|it| it.starts_with(HOLDER)))
}

/// The same try must still hold it.
fn check_has_stopped(client: &Client, volume: &VolumeInfo, timeout: Duration) -> Result<()> {
    // Its gateway may not yet have reported that it has hung up.
    if volume.clients > 0 {
        std::thread::sleep(REPORTS_WITHIN);
    }
    let now = client.count_clients(&volume.name, timeout)?;
    let has_stopped =
        now.clients == 0 && now.generation == volume.generation && now.gateway.is_some();
    ensure!(has_stopped, "{} is in use by another import; wait for it, or stop it", volume.name);
    Ok(())
}

/// Lets an unfinished volume be deleted. Once free, it is never resumed by comparing.
pub fn end_stopped_try(client: &Client, name: &str, timeout: Duration) -> Result<()> {
    if is_of_an_import(name)
        && let Ok(volume) = client.show(name)
        && let Some(stopped) = last_try(&volume)
    {
        check_has_stopped(client, &volume, timeout)?;
        give_back(client, stopped, timeout)?;
    }
    Ok(())
}

/// Each try has a name of its own, and takes the volume straight from the last. So it is never free between
/// two tries, and one that was only slow can write no more.
pub fn hold(client: &Client, volume: &VolumeInfo, timeout: Duration) -> Result<AttachmentInfo> {
    let (last_try, mut taker) = (last_try(volume), client.clone());
    if last_try.is_some() {
        // So the managers refuse the force if anyone else has had the volume since the check.
        taker = client.as_of_now()?;
        check_has_stopped(client, volume, timeout)?;
    } else if volume.gateway.is_some() {
        client.detach(&volume.name, false, timeout)?;
    }
    let holder = Some(format!("{HOLDER}{}", humantime::format_rfc3339_nanos(SystemTime::now())));
    let how = Attach { holder, force: last_try.is_some(), ..Attach::default() };
    let own = taker.attach_guest(&volume.name, how, timeout)?.attachment;
    if let Some(last_try) = last_try {
        client.release(last_try.id.parse()?, true, timeout)?;
    }
    Ok(own)
}

/// Succeeds only if the volume was still held, and every write has been saved.
pub fn give_back(client: &Client, own: &AttachmentInfo, timeout: Duration) -> Result<()> {
    let was = client.release(own.id.parse()?, false, timeout)?;
    let was_held = was.is_some_and(|it| it.state == AttachmentState::Active);
    ensure!(was_held, "it was taken from this import meanwhile");
    // It stays among the deposed if its gateway has yet to report the goodbye of a client over TCP.
    Ok(client.release(own.id.parse()?, true, timeout).map(drop)?)
}
