//! Adding servers and drives to a local cluster, and taking servers out of it.
//!
//! Invariant: a server's files are deleted only after the managers have said that no group names it.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use holdfast_manager::plain_name;
use holdfast_runtime::client::Client;

use crate::layout::{Member, check_drives};
use crate::ports::Ports;
use crate::{LAYOUT, Layout, LocalCluster, Role, write_durably};

impl LocalCluster {
    /// Gives the new server's name. It has yet to be started. The rack may be a new one.
    pub fn add_server(
        &mut self,
        rack: &str,
        pool: Option<String>,
        drives: u16,
        drive_bytes: u64,
    ) -> Result<String> {
        check_drives(drives.into(), drive_bytes)?;
        let dir = self.dir.clone();
        self.change_layout(|layout| {
            let is_alike = |other: &&str| *other != rack && plain_name(other) == plain_name(rack);
            let racks = || layout.members.iter().filter_map(|member| member.rack.as_deref());
            if let Some(other) = racks().find(is_alike).filter(|_| racks().all(|it| it != rack)) {
                bail!("there is a rack `{other}`; spell it so, or choose a name that differs more");
            }
            let last = layout.with_role(Role::Server).map(|server| server.number).max();
            let host = layout.shape.rack_addresses.get(rack).copied();
            let host = host.unwrap_or(Ipv4Addr::LOCALHOST.into());
            let mut ports = Ports::for_cluster(&dir)?;
            let shards = ports.take(layout.shape.shards_for(drives)?)?;
            let server = Member {
                role: Role::Server,
                pool,
                number: last.unwrap_or(0) + 1,
                rack: Some(rack.to_owned()),
                addresses: shards.map(|port| (host, port).into()).collect(),
                metrics: Some((host, ports.take(1)?.start).into()),
                drive_bytes: Some(vec![drive_bytes; drives.into()]),
            };
            let name = server.name();
            layout.members.push(server);
            Ok(name)
        })
    }

    /// The server finds them when it next starts.
    pub fn add_drives(&mut self, server: &str, drives: u16, drive_bytes: u64) -> Result<()> {
        self.change_layout(|layout| {
            let position = layout.server_named(server)?;
            let mut sizes = layout.drive_sizes(&layout.members[position]);
            sizes.extend(std::iter::repeat_n(drive_bytes, drives.into()));
            check_drives(sizes.len(), drive_bytes)?;
            layout.members[position].drive_bytes = Some(sizes);
            Ok(())
        })
    }

    pub fn remove_server(&mut self, name: &str) -> Result<()> {
        let drives = self.drives(&self.layout.members[self.layout.server_named(name)?]);
        let status = Client::new(&self.file).wait_for_current_map(Duration::from_secs(30))?;
        let is_unused = status.drives.iter().all(|it| it.server != name || it.groups == 0);
        ensure!(
            is_unused,
            "{name} may still hold copies; run `holdfast remove --server {name}` first"
        );
        self.stop(&[name.to_owned()])?;
        self.change_layout(|layout| Ok(layout.members.remove(layout.server_named(name)?)))?;
        for drive in drives.iter().filter(|drive| drive.exists()) {
            // A simulated drive has further files, whose names begin with its own.
            let is_ours =
                |file: &Path| file.to_string_lossy().starts_with(&*drive.to_string_lossy());
            let files = fs::read_dir(drive.with_file_name(""))?.flatten().map(|entry| entry.path());
            for file in files.filter(|file| is_ours(file)) {
                fs::remove_file(&file)
                    .with_context(|| format!("cannot delete {}", file.display()))?;
            }
        }
        Ok(())
    }

    fn change_layout<T>(&mut self, change: impl FnOnce(&mut Layout) -> Result<T>) -> Result<T> {
        let _lock = self.lock()?;
        self.layout = Self::open(&self.dir)?.layout;
        let outcome = change(&mut self.layout)?;
        write_durably(&self.dir.join(LAYOUT), &serde_json::to_string_pretty(&self.layout)?)?;
        Ok(outcome)
    }
}
