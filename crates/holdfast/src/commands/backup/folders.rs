//! Telling a new folder from the bare mount point of one that is not mounted.
//!
//! Invariant: the cluster knows a folder before it has a backup. From then on, only the operator can call it new.

use std::os::unix::ffi::OsStrExt;

use anyhow::{Result, anyhow};
use holdfast_backup::Repository;
use holdfast_manager::api::VolumeInfo;
use holdfast_runtime::client::Client;
use twox_hash::XxHash3_64;

fn digest(repository: &Repository) -> Option<u32> {
    repository.folder().map(|it| XxHash3_64::oneshot(it.as_os_str().as_bytes()) as u32)
}

fn knows(volume: &VolumeInfo, folder: u32) -> bool {
    volume.backup_folders.iter().flatten().any(|&it| it == folder)
}

fn not_mounted(repository: &Repository, name: &str) -> anyhow::Error {
    anyhow!(
        "{0} has no backup of {name}, although that has been backed up there. See that it is mounted on this \
         machine. If you mean to begin there afresh, run `holdfast backup create {name} --to {0} --new-folder` once",
        repository.url()
    )
}

/// For the start of a command. The repository then notices if its folder is replaced.
pub fn check_is_mounted(repository: &Repository, client: &Client) -> Result<()> {
    if let Some(own) = digest(repository)
        && repository.is_a_bare_folder()?
        && let Some(volume) = client.list()?.into_iter().find(|it| knows(it, own))
    {
        return Err(not_mounted(repository, &volume.name));
    }
    Ok(())
}

/// Other volumes' backups prove nothing, since they may lie beneath the mount point.
pub fn check_has_backups_of(repository: &Repository, volume: &VolumeInfo) -> Result<()> {
    if !digest(repository).is_some_and(|own| knows(volume, own))
        || repository.is_begun_in_folder(&volume.name)?
    {
        return Ok(());
    }
    let is_former_name = |name: &String| {
        let origins = repository.series(name).and_then(|it| it.origins());
        origins.is_ok_and(|all| all.iter().any(|it| it.volume_id == volume.id.0))
    };
    match repository.volumes()?.iter().any(is_former_name) {
        true => Ok(()),
        false => Err(not_mounted(repository, &volume.name)),
    }
}

/// The volume's series must have been begun, or a failure would leave a folder that is known and bare.
pub fn record(repository: &Repository, client: &Client, volume: &VolumeInfo) -> Result<()> {
    let is_news = |own: &u32| volume.backup_folders.as_ref().is_some_and(|it| !it.contains(own));
    if let Some(own) = digest(repository).filter(is_news) {
        client.add_backup_folder(&volume.name, own)?;
    }
    Ok(())
}
