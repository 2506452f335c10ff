//! What a libvirt domain's description says of its disks.
//!
//! Invariant: it finds every socket that [`Disk::libvirt_xml`](crate::Disk::libvirt_xml) can name.
//! Whose sockets they are is for the caller to decide.

use std::path::PathBuf;

use anyhow::{Context, Result};
use roxmltree::{Document, Node};

#[derive(Debug, PartialEq, Eq)]
pub struct SocketDisk {
    pub socket: PathBuf,
    /// What it asks an NBD server for.
    pub export: Option<String>,
}

/// The disks that the domain reaches through Unix sockets.
pub fn socket_disks(xml: &str) -> Result<Vec<SocketDisk>> {
    let document = Document::parse(xml).context("libvirt's description of the guest is not XML")?;
    let disk = |node: Node| {
        let (socket, export) = match node.tag_name().name() {
            "source" if node.attribute("type") == Some("unix") => (node.attribute("path")?, None),
            "host" => (node.attribute("socket")?, node.parent()?.attribute("name")),
            _ => return None,
        };
        Some(SocketDisk { socket: socket.into(), export: export.map(str::to_owned) })
    };
    let disks = document.descendants().filter(|node| node.has_tag_name("disk"));
    Ok(disks.flat_map(|disk| disk.descendants()).filter_map(disk).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Connection, Disk};

    #[test]
    fn both_kinds_of_disk_are_found_and_no_other_socket() {
        let uri = "nbd+unix:///db?socket=/a%26b/db.sock".parse().unwrap();
        let disks = [Connection::VhostUser("/a&b/db.vblk".into()), Connection::Nbd(uri)].map(
            |connection| {
                Disk {
                    connection,
                    target: "vda".into(),
                    read_only: false,
                    serial: "db".into(),
                    is_named: false,
                }
                .libvirt_xml(None)
            },
        );
        let network = "<interface><source type='unix' path='/net.sock'/></interface>";
        let xml = format!("<domain><devices>{}{network}</devices></domain>", disks.concat());
        let found = [("/a&b/db.vblk", None), ("/a&b/db.sock", Some("db".into()))];
        let found = found.map(|(socket, export)| SocketDisk { socket: socket.into(), export });
        assert_eq!(socket_disks(&xml).unwrap(), found);
        assert!(socket_disks("<domain>").is_err());
    }
}
