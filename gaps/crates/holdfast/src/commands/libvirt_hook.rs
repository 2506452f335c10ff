//! `holdfast libvirt-hook`, which libvirt runs before a guest starts on this host or migrates to it.
//!
//! Invariant: it prints nothing, since libvirt would take that for a new description of the guest,
//! and a guest whose sockets are already here starts even if no manager answers.

use std::io;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use holdfast_block::VolumeId;
use holdfast_manager::api::{self, AttachmentState, ErrorKind, VolumeInfo};
use holdfast_map::AttachmentId;
use holdfast_runtime::client::{Client, Guest};
use holdfast_runtime::{ClusterFile, gateway};

/// For each step. libvirt holds the guest's lock meanwhile.
const TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A guest that has just been stopped counts until its gateway's next report.
const CLIENTS_SETTLE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct LibvirtHook {
    /// How long a guest's start may wait for the managers and this host's gateway. libvirt tries
    /// a guest that starts automatically only once.
    #[arg(long, default_value = "1h", value_parser = crate::units::parse_duration)]
    wait: Duration,
    guest: String,
    /// Only `prepare` and `migrate` are acted on.
    operation: String,
    #[arg(allow_hyphen_values = true, hide = true)]
    rest: Vec<String>,
}

impl LibvirtHook {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let xml = io::read_to_string(io::stdin())?;
        let is_migrating = match self.operation.as_str() {
            "migrate" => true,
            "prepare" => false,
            _ => return Ok(()),
        };
        let (began, guest) = (Instant::now(), &self.guest);
        for disk in holdfast_hypervisor::socket_disks(&xml)? {
            let Some(name) = volume_at(&disk.socket) else { continue };
            let client = || ClusterFile::find(cluster).map(|it| Client::new(&it));
            let id = AttachmentId::split(disk.export.as_deref().unwrap_or(name)).1;
            let may_be_named = |&id: &AttachmentId| {
                !id.is_lasting()
                    && !name.contains('@')
                    && !client().is_ok_and(|it| is_unnamed(&it, name, id))
            };
            let is_snapshot = name.contains('@') || id.is_some_and(|it| it.volume == VolumeId(0));
            let prepare = || {
                // It may neither list nor export one. The gateway checks that this is the guest's snapshot.
                if is_snapshot
                    && disk.socket.exists()
                    && client().is_ok_and(|it| it.is_hypervisor())
                {
                    return Ok(());
                }
                let name = match id {
                    Some(id) if may_be_named(&id) => {
                        return check_named(client().ok(), id, &disk.socket);
                    }
                    Some(id) if id.is_lasting() => {
                        if !is_migrating
                            && disk.socket.exists()
                            && !client().is_ok_and(|it| it.is_ready())
                        {
                            return Ok(());
                        }
                        name_of(&client()?, id, AttachmentId::split(name).0)?
                    }
                    _ => name.to_owned(),
                };
                match is_migrating {
                    true => offer(&client()?, &name),
                    false => prepare(client().map_err(Into::into), &name, &disk.socket),
                }
            };
            let may_wait = || !is_migrating && began.elapsed() < self.wait;
            loop {
                match prepare() {
                    Err(error) if is_passing(&error) && may_wait() => sleep(RETRY_AFTER),
                    outcome => {
                        break outcome
                            .with_context(|| format!("{guest} cannot have {name} on this host"))?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// Just after a boot, the gateway may have yet to make its directory.
fn volume_at(socket: &Path) -> Option<&str> {
    let is_in_default_dir = socket.parent() == Some(Path::new(super::gateway::SOCKET_DIR));
    gateway::volume_at(socket).or(socket.file_stem()?.to_str().filter(|_| is_in_default_dir))
}

fn is_passing(error: &anyhow::Error) -> bool {
    error.downcast_ref::<api::Error>().is_some_and(|it| it.kind == ErrorKind::Unavailable)
}

/// Of the volume or snapshot that has this lasting id. An NBD disk has `named` it too, and cannot follow a rename.
fn name_of(client: &Client, id: AttachmentId, named: &str) -> Result<String> {
    let volumes = if named.is_empty() { client.list()? } else { vec![client.show(named)?] };
    let name = |it: VolumeInfo| match id.top_in(it.id) {
        Some(top) => Some(format!("@{}", u64::from(it.id.number()) << 32 | u64::from(top.0))),
        None => (it.id == id.volume).then_some(it.name),
    };
    volumes.into_iter().find_map(name).context(
        "the volume that it had has been deleted or renamed, or is not offered to this host. To give it \
         another, run `holdfast volume libvirt-xml` again",
    )
}

/// Whether the managers say that no platform has the volume. Any of its full names then does for the bare one.
fn is_unnamed(client: &Client, name: &str, id: AttachmentId) -> bool {
    let volume = client.is_ready().then(|| client.glance_at(name)).flatten();
    volume
        .is_some_and(|it| it.id == id.volume && it.attachments.iter().all(|it| it.holder.is_none()))
}

/// A platform has made this attachment, so there is nothing to offer. A socket can outlast it.
fn check_named(client: Option<Client>, id: AttachmentId, socket: &Path) -> Result<()> {
    let shown = client.filter(Client::is_ready).and_then(|it| it.show_attachment(id).ok());
    let has_ended =
        shown.is_some_and(|it| it.is_none_or(|it| it.state == AttachmentState::Deposed));
    ensure!(!has_ended, "attachment {id} has ended; run `holdfast volume libvirt-xml` again");
    let why = "its socket is missing; start this host's gateway, and see `holdfast status`";
    Ok(socket.exists().then_some(()).ok_or(ErrorKind::Unavailable.because(why))?)
}

/// For a guest that is migrating here. An offer left from earlier may be about to lapse, so it is renewed.
fn offer(client: &Client, name: &str) -> Result<()> {
    let name = &spell_out(client, name)?;
    if let Ok(snapshot) = name.parse() {
        return Ok(client.export(&snapshot, TIMEOUT).map(drop)?);
    }
    // libvirt cannot say where the guest is, but an administrator may have. That word must not end a
    // migration that has begun since.
    let attachments = client.show(name)?.attachments;
    let is_quiet = attachments.iter().all(|it| it.state != AttachmentState::Incoming);
    let own = attachments.into_iter().find(|it| is_quiet && Some(&*it.gateway) == client.gateway());
    let from = own.and_then(|it| it.from?.parse().ok());
    let bar = client.open(name, &Guest { holder: None, from }, TIMEOUT)?.bar_to_a_destination();
    bar.map_or(Ok(()), |why| Err(anyhow!(why)))
}

/// For a guest that is about to start. libvirt says that of one that is migrating here too, after [`offer`].
fn prepare(client: Result<Client>, name: &str, socket: &Path) -> Result<()> {
    let is_volume = !name.contains('@');
    if socket.exists() {
        // A socket may be left from a volume that has moved on, or an export that has ended.
        let Ok(client) = &client else { return Ok(()) };
        if (is_volume && may_use_socket(client, name)?)
            || (!is_volume && may_use_export(client, name))
        {
            return Ok(());
        }
    }
    let client = client?;
    let name = &spell_out(&client, name)?;
    if is_volume {
        let is_here = |it: &VolumeInfo| it.gateway.as_deref() == client.gateway();
        // This host's own gateway is worth waiting for. Another's host may be dead.
        let volume = match client.count_clients(name, TIMEOUT) {
            Err(silent) if client.glance_at(name).is_some_and(|it| !is_here(&it)) => {
                bail!("{silent}")
            }
            counted => counted?,
        };
        check_unused(&volume)?;
    }
    super::hypervisor::uri(&client, name, TIMEOUT).map(drop)
}

/// Without the managers the answer is yes, and the gateway alone keeps a second guest out.
fn may_use_socket(client: &Client, name: &str) -> Result<bool> {
    let began = Instant::now();
    loop {
        let Some((here, volume)) = client.gateway().zip(client.glance_at(name)) else {
            return Ok(true);
        };
        let Some(own) = volume.attachments.iter().find(|it| it.gateway == here) else {
            return Ok(false);
        };
        match check_unused(&volume) {
            _ if own.state != AttachmentState::Active => return Ok(true),
            Err(_) if began.elapsed() < CLIENTS_SETTLE => sleep(RETRY_AFTER),
            checked => return checked.map(|()| true),
        }
    }
}

fn check_unused(volume: &VolumeInfo) -> Result<()> {
    ensure!(
        volume.clients == 0,
        "{} is in use through gateway {}. Stop the guest there, or migrate it",
        volume.name,
        volume.gateway.as_deref().unwrap_or_default()
    );
    Ok(())
}

/// Without the managers the answer is yes, and is not waited for.
fn may_use_export(client: &Client, name: &str) -> bool {
    let snapshot = client.is_ready().then(|| spell_out(client, name).ok()?.parse().ok());
    let Some(snapshot) = snapshot.flatten() else { return true };
    let is_there = !client.lacks_export(&snapshot);
    if is_there {
        client.share_export(&snapshot);
    }
    is_there
}

/// The socket of a snapshot with a long name is called `@` and the snapshot's id.
fn spell_out(client: &Client, name: &str) -> Result<String> {
    let Some(id) = name.strip_prefix('@').and_then(|id| id.parse::<u64>().ok()) else {
        return Ok(name.to_owned());
    };
    for page in client.all_snapshots(&Default::default()) {
        if let Some(snapshot) = page?.iter().find(|it| it.id == id) {
            return Ok(format!("{}@{}", snapshot.volume, snapshot.name));
        }
    }
    bail!("the snapshot that the socket {name} served has been deleted")
}
