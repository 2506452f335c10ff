//! What operators hand in: the cluster file, `--config` files, sizes and credentials.
//!
//! Invariant: each is refused with an error or accepted, and what is accepted can be used.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use holdfast::{Cli, units};
use holdfast_golden::input::Input;
use holdfast_manager::api::SnapshotName;
use holdfast_runtime::ClusterFile;
use holdfast_trust::{Authority, Identity, Keyring, Role, Terms};
use pem::Pem;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::edit::Edit;

static CREDENTIAL: LazyLock<Vec<Pem>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().expect("a temporary folder");
    let authority = Authority::create(&folder.path().join("authority")).expect("an authority");
    let identity = Identity::new(Role::Manager, "0").expect("a plain name");
    let terms = Terms { hosts: vec!["host".into(), "10.0.0.1".into()], ..Terms::default() };
    let path = folder.path().join("credential");
    authority.issue(&identity, &terms).and_then(|it| it.save(&path)).expect("a credential");
    pem::parse_many(std::fs::read(path).expect("it was saved")).expect("as PEM")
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

pub fn in_memory(bytes: &[u8]) -> (File, PathBuf) {
    let mut file = File::from(memfd_create("input", MemfdFlags::CLOEXEC).expect("a memfd"));
    file.write_all(bytes).expect("room for the input");
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    (file, path.into())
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
    let chain = trust.renewal(&[0; 32]).into_iter().flat_map(|it| it.chain);
    if let Ok(own) = trust.judge(&Vec::from_iter(chain.map(Into::into))) {
        let _ = trust.token_for(&own, Duration::MAX).map(|it| trust.judge_token(&it.token));
    }
}
