//! The `holdfast volume` commands that deal with QEMU, libvirt and their images.
//!
//! Invariant: an image's format is never guessed from its contents.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use holdfast_hypervisor::{Connection, Disk, Format, KeyFile};
use holdfast_manager::api::{AttachmentInfo, SnapshotName, serial_for};
use holdfast_map::AttachmentId;
use holdfast_nbd::client::Uri;
use holdfast_runtime::client::{Client, Guest};

use super::via::Via;
use crate::listing::{print_json, print_table};

#[derive(Subcommand)]
pub enum Action {
    /// Make a volume from an image file, an NBD export or a pipe. It gets its name once it is complete, and is left
    /// detached. Zeros take no space. Repeat an import from NBD or a pipe to resume it.
    Import {
        #[command(flatten)]
        import: super::import::Import,
        #[command(flatten)]
        via: Via,
    },
    /// Let guests have a volume that an import or a restore has left unfinished, although it holds only part of
    /// the image. Its schedules then go on, and replace its older snapshots and backups.
    AcceptPartial {
        name: String,
        /// Under this name, which a new volume needs.
        #[arg(long = "name", value_name = "NEW")]
        new_name: Option<String>,
    },
    /// Copy a snapshot, or a volume that no guest is using, to a new sparse image file.
    Export {
        #[arg(value_name = "VOLUME[@NAME]")]
        name: String,
        /// Or - for raw bytes on standard output.
        file: PathBuf,
        #[command(flatten)]
        via: Via,
        /// [default: by the file's extension, .raw or .qcow2]
        #[arg(long, value_enum)]
        format: Option<FormatName>,
    },
    /// Print the QEMU arguments that give a guest this volume, attaching it as `uri` does.
    QemuArgs {
        #[command(flatten)]
        named: GuestDisk,
        /// The volume is encrypted, with the passphrase in this file.
        #[arg(long, value_name = "FILE", value_parser = parse_key_file, conflicts_with = "vhost_user")]
        key_file: Option<KeyFile>,
    },
    /// Print the libvirt <disk> element for this volume, attaching it as `uri` does.
    LibvirtXml {
        #[command(flatten)]
        named: GuestDisk,
        /// The volume is encrypted, with the passphrase in this secret of libvirt's.
        #[arg(long, value_name = "UUID", conflicts_with = "vhost_user")]
        secret: Option<String>,
    },
}

#[derive(Args)]
pub struct GuestDisk {
    #[arg(value_name = "VOLUME[@NAME]")]
    name: String,
    /// Each of a guest's disks needs its own.
    #[arg(long, default_value = "vda")]
    target: String,
    /// Connect by vhost-user-blk, which bypasses QEMU. The guest's memory must be shared:
    /// give QEMU `-object memory-backend-memfd,id=ram,size=SIZE,share=on -machine memory-backend=ram`.
    // The median commit was 11 to 17% shorter than over NBD, and the client used a fifth less CPU.
    // A database's p99 was 39% longer, which later runs did not repeat; the gain in a real guest
    // was not measured. NBD is the default and asks nothing of the guest's setup, whereas this lets
    // the gateway read and write all its memory (docs/operating/hypervisors.md). Turn it on where
    // commit waits matter and that is acceptable. See journal/vhost-user.md.
    #[arg(long)]
    vhost_user: bool,
    #[command(flatten)]
    guest: GuestArgs,
}

#[derive(Args)]
pub struct GuestArgs {
    /// The gateway of the guest's host [default: this machine's]
    #[arg(long)]
    pub gateway: Option<String>,
    /// Name the guest, as a platform does. The volume is then in use until `volume release`, even while
    /// the guest is switched off. The same name on another gateway begins a migration.
    #[arg(long, value_name = "NAME")]
    pub holder: Option<String>,
    /// Begin a migration from the attachment with this id, where the guest is now. `volume show` lists the ids.
    #[arg(long, value_name = "ID")]
    pub from: Option<AttachmentId>,
}

pub struct Opened {
    pub uri: String,
    vhost_user_socket: String,
    is_named: bool,
}

impl GuestArgs {
    pub fn open(self, client: &Client, name: &str, timeout: Duration) -> Result<Opened> {
        let Self { gateway, holder, from } = self;
        let client = client.clone().at_gateway(gateway);
        if let Ok(snapshot) = name.parse() {
            ensure!(
                holder.is_none() && from.is_none(),
                "any number of guests may read a snapshot, so it takes neither --holder nor --from"
            );
            let export = client.ask_export(&snapshot)?;
            let uri = client.await_export(&snapshot, &export, timeout)?;
            return Ok(Opened {
                uri,
                vhost_user_socket: export.vhost_user_socket,
                is_named: false,
            });
        }
        let opening = client.open(name, &Guest { holder, from }, timeout)?;
        if let Some(why) = opening.bar_to_a_destination() {
            eprintln!("warning: a migration of {name} to this host would be refused now: {why}");
        }
        let AttachmentInfo { uri, vhost_user_socket, holder, .. } = opening.attachment;
        Ok(Opened { uri, vhost_user_socket, is_named: holder.is_some() })
    }
}

#[derive(Clone, Copy, ValueEnum)]
pub enum FormatName {
    Raw,
    Qcow2,
}

impl Action {
    pub fn run(self, client: &Client, timeout: Duration, json: bool) -> Result<()> {
        let disk = |GuestDisk { name, target, vhost_user, guest }| -> Result<Disk> {
            let read_only = name.parse::<SnapshotName>().is_ok();
            let Opened { uri, vhost_user_socket, is_named } = guest.open(client, &name, timeout)?;
            let uri: Uri = uri.parse()?;
            let connection = match vhost_user {
                true => Connection::VhostUser(vhost_user_socket.into()),
                false => Connection::Nbd(uri),
            };
            let serial = if read_only {
                serial_for(&name).unwrap_or(name.replace('@', "-"))
            } else {
                client.show(&name)?.serial
            };
            Ok(Disk { connection, target, read_only, serial, is_named })
        };
        match self {
            Self::Import { import, via } => import.run(&via.apply(client)?, timeout, json),
            Self::AcceptPartial { name, new_name } => {
                let volume = super::holds::accept_partial(client, &name, new_name, timeout)?;
                eprintln!("Guests may have {} as it is", volume.name);
                if json { print_json(&volume) } else { Ok(()) }
            }
            Self::Export { name, file, via, format } => {
                let format = choose(format, &file)?;
                super::export::run(&via.apply(client)?, &name, (&file, format), timeout)?;
                eprintln!("Exported {name} to {}", file.display());
                Ok(())
            }
            Self::QemuArgs { named, key_file } => {
                let arguments = disk(named)?.qemu_arguments(key_file.as_ref());
                if json { print_json(&arguments) } else { print_table([[arguments.join(" ")]]) }
            }
            Self::LibvirtXml { named, secret } => {
                let xml = disk(named)?.libvirt_xml(secret.as_deref());
                if json { print_json(&xml) } else { print_table([[xml]]) }
            }
        }
    }
}

pub fn uri(client: &Client, name: &str, timeout: Duration) -> Result<Uri> {
    let uri = match name.parse() {
        Ok(snapshot) => client.export(&snapshot, timeout)?,
        Err(_) => client.uri(name, timeout)?,
    };
    Ok(uri.parse()?)
}

pub fn parse_key_file(text: &str) -> Result<KeyFile, String> {
    KeyFile::at(Path::new(text)).map_err(|error| format!("{error:#}"))
}

pub fn choose(named: Option<FormatName>, file: &Path) -> Result<Format> {
    if file == Path::new("-") {
        ensure!(
            !matches!(named, Some(FormatName::Qcow2)),
            "only raw bytes can go through a pipe; for qcow2, name a file"
        );
        return Ok(Format::Raw);
    }
    match named {
        Some(FormatName::Raw) => Ok(Format::Raw),
        Some(FormatName::Qcow2) => Ok(Format::Qcow2),
        None => Format::by_extension(file).with_context(|| {
            format!("the name {} does not tell its format: give --format", file.display())
        }),
    }
}
