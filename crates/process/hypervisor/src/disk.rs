//! A volume as a guest's disk.
//!
//! Invariant: with these settings every flush reaches the gateway, and trouble pauses a guest and
//! never shows it an error.

use std::path::{Path, PathBuf};

use holdfast_map::AttachmentId;
use holdfast_nbd::client::{Address, Uri};

use crate::KeyFile;

/// QEMU has no value for "for ever". After a day it pauses the guest instead.
const RECONNECT_SECONDS: u32 = 24 * 60 * 60;

/// How QEMU reaches the gateway.
pub enum Connection {
    Nbd(Uri),
    /// The guest's memory must be shared.
    VhostUser(PathBuf),
}

pub struct Disk {
    pub connection: Connection,
    /// The guest's name for it, such as `vda`. No two disks of a guest may share one.
    pub target: String,
    pub read_only: bool,
    /// Over vhost-user, the gateway itself tells the guest.
    pub serial: String,
    /// Its attachment has a holder's name, and so admits only clients that give its id.
    pub is_named: bool,
}

impl Disk {
    /// Only an NBD disk can have a key.
    pub fn qemu_arguments(&self, key: Option<&KeyFile>) -> Vec<String> {
        match (&self.connection, key) {
            (Connection::Nbd(uri), _) => self.nbd_arguments(uri, key),
            (Connection::VhostUser(socket), None) => self.vhost_user_arguments(socket),
            (Connection::VhostUser(_), Some(_)) => panic!("QEMU cannot encrypt what bypasses it"),
        }
    }

    /// For a domain's `<devices>`. Only an NBD disk can have the UUID of a secret.
    pub fn libvirt_xml(&self, secret: Option<&str>) -> String {
        match (&self.connection, secret) {
            (Connection::Nbd(uri), _) => self.nbd_xml(uri, secret),
            (Connection::VhostUser(socket), None) => self.vhost_user_xml(socket),
            (Connection::VhostUser(_), Some(_)) => panic!("QEMU cannot encrypt what bypasses it"),
        }
    }

    /// QEMU gives the disk a queue for each of the guest's processors.
    fn vhost_user_arguments(&self, socket: &Path) -> Vec<String> {
        let (path, target) = (escape(&socket.to_string_lossy()), escape(&self.target));
        // QEMU 9.2 added `reconnect-ms`, and deprecated the older spelling.
        let reconnect = match qemu_version() {
            Some(version) if version < (9, 2) => "reconnect=1",
            _ => "reconnect-ms=100",
        };
        vec![
            "-chardev".into(),
            format!("socket,id=holdfast-{target},path={path},{reconnect}"),
            "-device".into(),
            format!("vhost-user-blk-pci,id={target},chardev=holdfast-{target}"),
        ]
    }

    /// libvirt refuses `<readonly/>` here. The gateway itself tells the guest.
    fn vhost_user_xml(&self, socket: &Path) -> String {
        let (path, target) = (escape_xml(&socket.to_string_lossy()), escape_xml(&self.target));
        format!(
            "<disk type='vhostuser' device='disk' snapshot='no'>
  <driver name='qemu' type='raw'/>
  <source type='unix' path='{path}'>
    <reconnect enabled='yes' timeout='1'/>
  </source>
  <target dev='{target}' bus='virtio'/>
</disk>"
        )
    }

    fn nbd_arguments(&self, uri: &Uri, key: Option<&KeyFile>) -> Vec<String> {
        let (target, serial) = (escape(&self.target), escape(&self.serial));
        let (node, server) = (format!("holdfast-{target}"), nbd_options(uri).join(","));
        let access = if self.read_only { "read-only=on" } else { "discard=unmap" };
        let nbd = |node: &str| {
            format!(
                "driver=nbd,node-name={node},{server},\
                 reconnect-delay={RECONNECT_SECONDS},cache.no-flush=off,{access}"
            )
        };
        let mut options = match key {
            None => vec![("-blockdev", nbd(&node))],
            Some(key) => {
                let (below, secret) = (format!("{node}-nbd"), format!("{node}-key"));
                let luks = format!(
                    "driver=luks,node-name={node},file={below},key-secret={secret},{access}"
                );
                vec![
                    ("-object", key.object(&secret)),
                    ("-blockdev", nbd(&below)),
                    ("-blockdev", luks),
                ]
            }
        };
        // Otherwise all the guest's disks share QEMU's main loop, with each other and with its monitor.
        options.push(("-object", format!("iothread,id={node}-io")));
        let device = format!(
            "virtio-blk-pci,id={target},drive={node},iothread={node}-io,write-cache=on,\
             physical_block_size=4096,werror=stop,rerror=stop,serial={serial}"
        );
        options.push(("-device", device));
        options.into_iter().flat_map(|(option, value)| [option.into(), value]).collect()
    }

    fn nbd_xml(&self, uri: &Uri, secret: Option<&str>) -> String {
        let host = match &uri.address {
            Address::Unix(path) => {
                format!("transport='unix' socket='{}'", escape_xml(&path.to_string_lossy()))
            }
            Address::Tcp { host, port } => format!("name='{}' port='{port}'", escape_xml(host)),
        };
        // A domain outlasts attachments that have no name. A snapshot's full name holds on every host.
        let name = match AttachmentId::split(&uri.export) {
            (name, Some(id)) if !self.read_only && !self.is_named => {
                id.lasting(name).full_name(name)
            }
            _ => uri.export.clone(),
        };
        let (export, target) = (escape_xml(&name), escape_xml(&self.target));
        let serial = escape_xml(&self.serial);
        let read_only = if self.read_only { "\n  <readonly/>" } else { "" };
        let encryption = secret.map(escape_xml).map_or(String::new(), |uuid| {
            format!(
                "
    <encryption format='luks'>
      <secret type='passphrase' uuid='{uuid}'/>
    </encryption>"
            )
        });
        format!(
            "<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{export}'>
    <host {host}/>
    <reconnect delay='{RECONNECT_SECONDS}'/>{encryption}
  </source>
  <blockio logical_block_size='512' physical_block_size='4096'/>
  <serial>{serial}</serial>
  <target dev='{target}' bus='virtio'/>{read_only}
</disk>"
        )
    }
}

/// Of the QEMU on this host, which is where a gateway's sockets can be used.
fn qemu_version() -> Option<(u32, u32)> {
    let program = format!("qemu-system-{}", std::env::consts::ARCH);
    let said = std::process::Command::new(program).arg("--version").output().ok()?.stdout;
    let mut numbers = str::from_utf8(&said).ok()?.split_once("version ")?.1.split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?))
}

/// What QEMU's NBD driver needs to find this export.
pub(crate) fn nbd_options(uri: &Uri) -> Vec<String> {
    let mut options = match &uri.address {
        Address::Unix(path) => {
            vec![
                "server.type=unix".into(),
                format!("server.path={}", escape(&path.to_string_lossy())),
            ]
        }
        Address::Tcp { host, port } => {
            vec![
                "server.type=inet".into(),
                format!("server.host={host}"),
                format!("server.port={port}"),
            ]
        }
    };
    options.push(format!("export={}", escape(&uri.export)));
    options
}

pub(crate) fn escape(text: &str) -> String {
    text.replace(',', ",,")
}

fn escape_xml(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('\'', "&apos;")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn odd_characters_stay_inside_their_values() {
        let uri = "nbd+unix:///db?socket=/a,b%27%3C%26.sock".parse().unwrap();
        let connection = Connection::VhostUser("/a,b'<&.vblk".into());
        let disk = Disk {
            connection,
            target: "vdb".into(),
            read_only: true,
            serial: "db".into(),
            is_named: false,
        };
        assert!(disk.qemu_arguments(None)[1].contains("path=/a,,b'<&.vblk,reconnect"));
        assert!(disk.libvirt_xml(None).contains("path='/a,b&apos;&lt;&amp;.vblk'"));
        let disk = Disk {
            connection: Connection::Nbd(uri),
            target: "vdb".into(),
            read_only: true,
            serial: "db".into(),
            is_named: false,
        };
        assert!(disk.qemu_arguments(None)[1].contains("server.path=/a,,b'<&.sock,export=db,"));
        assert!(disk.libvirt_xml(None).contains("socket='/a,b&apos;&lt;&amp;.sock'"));
        assert!(
            disk.libvirt_xml(Some("1'")).contains("<secret type='passphrase' uuid='1&apos;'/>")
        );
    }
}
