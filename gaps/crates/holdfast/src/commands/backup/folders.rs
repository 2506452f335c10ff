//! Telling a new folder from the bare mount point of one that is not mounted.
//!
//! Invariant: the cluster knows a folder before it has a backup. From then on, only the operator can call it new.

use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, bail};
use holdfast_backup::Repository;
use holdfast_manager::api::VolumeInfo;
use holdfast_runtime::client::Client;
use twox_hash::XxHash3_64;

fn digest(repository: &Repository) -> Option<u32> {
    repository.folder().map(|it| XxHash3_64::oneshot(it.as_os_str().as_bytes()) as u32)
}

/// For the start of a command. The repository then notices if its folder is replaced.
pub fn check_is_mounted(repository: &Repository, client: &Client) -> Result<()> {
    let Some(own) = digest(repository) else { return Ok(()) };
    let knows_it = |it: &VolumeInfo| it.backup_folders.iter().flatten().any(|&it| it == own);
    if repository.is_a_bare_folder()?
        && let Some(VolumeInfo { name, .. }) = client.list()?.into_iter().find(knows_it)
    {
        bail!(
            "{0} has no backups, although {name} has been backed up there. See that it is mounted on this \
             machine. If you mean to begin there afresh, run `holdfast backup create {name} --to {0} --new-folder` once",
            repository.url()
        );
    }
    Ok(())
}

/// The volume's series must have been begun, or a failure would leave a folder that is known and bare.
pub fn record(repository: &Repository, client: &Client, volume: &VolumeInfo) -> Result<()> {
    let is_news = |own: &u32| volume.backup_folders.as_ref().is_some_and(|it| !it.contains(own));
    if let Some(own) = digest(repository).filter(is_news) {
        client.add_backup_folder(&volume.name, own)?;
    }
    Ok(())
}
