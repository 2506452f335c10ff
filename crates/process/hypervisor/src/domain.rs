//! What a libvirt domain's description says of its disks.
//!
//! Invariant: it finds every socket that [`Disk::libvirt_xml`](crate::Disk::libvirt_xml) can name.
//! Whose sockets they are is for the caller to decide.

use std::path::PathBuf;

use anyhow::{Context, Result};
use roxmltree::{Document, Node};

/// The Unix sockets through which the domain reaches its disks.
pub fn disk_sockets(xml: &str) -> Result<Vec<PathBuf>> {
    let document = Document::parse(xml).context("libvirt's description of the guest is not XML")?;
    let socket = |node: Node| match node.tag_name().name() {
        "source" if node.attribute("type") == Some("unix") => {
            node.attribute("path").map(PathBuf::from)
        }
        "host" => node.attribute("socket").map(PathBuf::from),
        _ => None,
    };
    let disks = document.descendants().filter(|node| node.has_tag_name("disk"));
    Ok(disks.flat_map(|disk| disk.descendants()).filter_map(socket).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Connection, Disk};

    #[test]
    fn both_kinds_of_disk_are_found_and_no_other_socket() {
        let uri = "nbd+unix:///db?socket=/a%26b/db.sock".parse().unwrap();
        let disks =
            [Connection::vhost_user(&uri).unwrap(), Connection::Nbd(uri)].map(|connection| {
                Disk { connection, target: "vda".into(), read_only: false }.libvirt_xml()
            });
        let network = "<interface><source type='unix' path='/net.sock'/></interface>";
        let xml = format!("<domain><devices>{}{network}</devices></domain>", disks.concat());
        assert_eq!(
            disk_sockets(&xml).unwrap(),
            ["/a&b/db.vblk", "/a&b/db.sock"].map(PathBuf::from)
        );
        assert!(disk_sockets("<domain>").is_err());
    }
}
