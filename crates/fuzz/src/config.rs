//! What operators hand in: the cluster file, `--config` files, sizes, credentials and backups.
//!
//! Invariant: each is refused with an error or accepted, and what is accepted can be used.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use holdfast::{Cli, units};
use holdfast_manager::api::{Records, Request, SnapshotName, Testimony};
use holdfast_manager::backup::plan_restore;
use holdfast_runtime::ClusterFile;
use holdfast_runtime::manager::Backup;
use holdfast_trust::{Authority, Identity, Keyring, Role, Terms};
use pem::Pem;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::cluster::{Cluster, Etcd, HONEST};
use crate::edit::Edit;
use crate::input::Input;

static CREDENTIAL: LazyLock<Vec<Pem>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().expect("a temporary folder");
    let authority = Authority::create(&folder.path().join("authority")).expect("an authority");
    let identity = Identity::new(Role::Manager, "0").expect("a plain name");
    let terms = Terms { hosts: vec!["host".into(), "10.0.0.1".into()], ..Terms::default() };
    let path = folder.path().join("credential");
    authority.issue(&identity, &terms).and_then(|it| it.save(&path)).expect("a credential");
    pem::parse_many(std::fs::read(path).expect("it was saved")).expect("as PEM")
});

/// Of a cluster with an attached volume and a snapshot.
static MAP: LazyLock<Etcd> = LazyLock::new(|| {
    let mut cluster = Cluster::healthy();
    cluster.create("volume", HONEST);
    cluster.call(take_snapshot("first")).expect("a snapshot can be taken");
    cluster.run_until(Duration::from_secs(2), |_| false);
    cluster.etcd
});

/// The first byte says what the rest is. It is text, so that the corpus can start from real files.
pub fn run(bytes: &[u8]) {
    let Some((&kind, rest)) = bytes.split_first() else { return };
    let (_file, path) = in_memory(rest);
    let daemon = |name: &str| {
        let arguments = ["holdfast", name, "--config"].map(Into::into);
        drop(Cli::read(arguments.into_iter().chain([path.clone().into()]).collect()));
    };
    match kind {
        b's' => daemon("server"),
        b'g' => daemon("gateway"),
        b'm' => daemon("manager"),
        b'c' => {
            drop(ClusterFile::load(&path).map(|file| (file.manager_ids(), file.checksum_key())))
        }
        b'b' => load_backup(rest),
        b'p' => use_credential(&path, ""),
        b'e' => edit_credential(rest),
        _ => {
            let text = String::from_utf8_lossy(rest);
            let _ = units::parse_size(&text).map(units::format_size);
            let _ = (text.parse::<Identity>(), text.parse::<SnapshotName>());
            let _ = text.parse::<holdfast_nbd::client::Uri>();
        }
    }
}

fn in_memory(bytes: &[u8]) -> (File, PathBuf) {
    let mut file = File::from(memfd_create("input", MemfdFlags::CLOEXEC).expect("a memfd"));
    file.write_all(bytes).expect("room for the input");
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    (file, path.into())
}

fn load_backup(body: &[u8]) {
    let heading = format!("holdfast map backup 1 sha256:{}\n", hex::encode(Sha256::digest(body)));
    let (_file, path) = in_memory(&[heading.as_bytes(), body].concat());
    let mut cluster = ClusterFile::generate(Path::new(""), Vec::new(), Vec::new());
    cluster.id.0 = 1;
    drop(Backup::load(&path, &cluster));
}

fn edit_credential(bytes: &[u8]) {
    let (mut input, mut blocks) = (Input::new(bytes), CREDENTIAL.clone());
    let token: String = input.value().unwrap_or_default();
    for (nth, edit) in input.steps::<(u8, Edit)>().take(8) {
        let block = &mut blocks[usize::from(nth) % CREDENTIAL.len()];
        let mut der = block.contents().to_vec();
        edit.apply(&mut der);
        *block = Pem::new(block.tag(), der);
    }
    let (_file, path) = in_memory(pem::encode_many(&blocks).as_bytes());
    use_credential(&path, &token);
}

fn use_credential(path: &Path, token: &str) {
    let Ok(keyring) = Keyring::open(path, Path::new("/nonexistent")) else { return };
    let (trust, certificate) = (keyring.trust(), keyring.certificate());
    let _ = (certificate.expires_soon(), trust.judge_token(token));
    let _ = trust.token_for(&certificate, Duration::MAX).map(|it| trust.judge_token(&it.token));
    let _ = trust
        .renewal(&[0; 32])
        .map(|it| trust.judge(&Vec::from_iter(it.chain.into_iter().map(Into::into))));
}

#[derive(Deserialize)]
enum Damage {
    Value(Edit),
    Key(Edit),
    Loss,
}

/// A backup whose records were edited is restored if it may be, and then a cluster runs on it.
pub fn run_backup(bytes: &[u8]) {
    let mut entries: Vec<_> = MAP.entries.values().cloned().collect();
    for (nth, damage) in Input::new(bytes).steps::<(u8, Damage)>().take(8) {
        let nth = usize::from(nth) % entries.len();
        match damage {
            Damage::Value(edit) => edit.apply(&mut entries[nth].value),
            Damage::Key(edit) => {
                let mut key = entries[nth].key.clone().into_bytes();
                edit.apply(&mut key);
                entries[nth].key = String::from_utf8_lossy(&key).into();
            }
            Damage::Loss if entries.len() > 1 => drop(entries.remove(nth)),
            Damage::Loss => {}
        }
    }
    let records: Records = entries.into_iter().map(|it| (it.key, hex::encode(it.value))).collect();
    let drive_in =
        |key: &String| u64::from_str_radix(key.strip_prefix("holdfast/drives/")?, 16).ok();
    let drives = MAP.entries.keys().filter_map(drive_in).map(holdfast_block::DriveId).collect();
    let plan = plan_restore(MAP.revision, &records, &[Testimony { revision: 0, drives }], 0);
    assert!(plan.is_ok() || !bytes.is_empty(), "{plan:?}");
    let Ok(mut plan) = plan else { return };

    let mut etcd = Etcd { revision: MAP.revision, ..Etcd::default() };
    plan.records.push(plan.last);
    etcd.apply(plan.records);
    let mut cluster = Cluster::new(etcd);
    cluster.run_until(Duration::from_millis(300), |_| false);
    let name = || "volume".to_owned();
    for request in [
        Request::List { after: None },
        Request::Status { fresh: false },
        Request::ListAllSnapshots { after: None },
        take_snapshot("second"),
        Request::Detach { name: name(), force: true },
        Request::Delete { name: name(), id: None },
    ] {
        let _ = cluster.call(request);
    }
}

fn take_snapshot(name: &str) -> Request {
    let snapshot = SnapshotName { volume: "volume".into(), name: name.into() };
    Request::CreateSnapshot { snapshot, token: None, unix_time: 0 }
}
