//! A volume as a guest's disk.
//!
//! Invariant: with these settings every flush reaches the gateway, and trouble pauses a guest and
//! never shows it an error.

use holdfast_nbd::client::{Address, Uri};

/// QEMU has no value for "for ever". After a day it pauses the guest instead.
const RECONNECT_SECONDS: u32 = 24 * 60 * 60;

pub struct Disk {
    pub uri: Uri,
    /// The guest's name for it, such as `vda`. No two disks of a guest may share one.
    pub target: String,
    pub read_only: bool,
}

impl Disk {
    pub fn qemu_arguments(&self) -> Vec<String> {
        let Self { uri, target, read_only } = self;
        let escape = |text: &str| text.replace(',', ",,");
        let server = match &uri.address {
            Address::Unix(path) => {
                format!("server.type=unix,server.path={}", escape(&path.to_string_lossy()))
            }
            Address::Tcp { host, port } => {
                format!("server.type=inet,server.host={host},server.port={port}")
            }
        };
        let (export, target) = (escape(&uri.export), escape(target));
        let access = if *read_only { "read-only=on" } else { "discard=unmap" };
        vec![
            "-blockdev".into(),
            format!(
                "driver=nbd,node-name=holdfast-{target},{server},export={export},\
                 reconnect-delay={RECONNECT_SECONDS},cache.no-flush=off,{access}"
            ),
            "-device".into(),
            format!(
                "virtio-blk-pci,id={target},drive=holdfast-{target},write-cache=on,\
                 physical_block_size=4096,werror=stop,rerror=stop"
            ),
        ]
    }

    /// For a domain's `<devices>`.
    pub fn libvirt_xml(&self) -> String {
        let host = match &self.uri.address {
            Address::Unix(path) => {
                format!("transport='unix' socket='{}'", escape_xml(&path.to_string_lossy()))
            }
            Address::Tcp { host, port } => format!("name='{}' port='{port}'", escape_xml(host)),
        };
        let (export, target) = (escape_xml(&self.uri.export), escape_xml(&self.target));
        let read_only = if self.read_only { "\n  <readonly/>" } else { "" };
        format!(
            "<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{export}'>
    <host {host}/>
    <reconnect delay='{RECONNECT_SECONDS}'/>
  </source>
  <blockio logical_block_size='512' physical_block_size='4096'/>
  <target dev='{target}' bus='virtio'/>{read_only}
</disk>"
        )
    }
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
        let disk = Disk { uri, target: "vdb".into(), read_only: true };
        assert!(disk.qemu_arguments()[1].contains("server.path=/a,,b'<&.sock,export=db,"));
        assert!(disk.libvirt_xml().contains("socket='/a,b&apos;&lt;&amp;.sock'"));
    }
}
