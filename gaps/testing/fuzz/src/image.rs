//! qcow2 files that have been edited or cut short, to the checks before an import.
//!
//! Invariant: a file that was only cut short is refused, unless it still gives the whole disk.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use holdfast_golden::input::Input;
use holdfast_hypervisor::{Format, Image};

use crate::edit::Edit;

const OPTIONS: [&[&str]; 5] = [
    &["-o", "cluster_size=512"],
    &["-o", "cluster_size=512,compat=0.10"],
    &["-o", "cluster_size=512", "-c"],
    &["-o", "cluster_size=512,compression_type=zstd", "-c"],
    &["-o", "cluster_size=16k,extended_l2=on"],
];

static IMAGES: LazyLock<[Vec<u8>; OPTIONS.len()]> = LazyLock::new(|| {
    let folder = folder_with_disk();
    OPTIONS.map(|options| {
        let arguments = [&["convert", "-f", "raw", "-O", "qcow2"], options, &["disk", "image"]];
        assert!(qemu_img(folder.path(), &arguments.concat()));
        fs::read(folder.path().join("image")).unwrap()
    })
});

pub fn run(bytes: &[u8]) {
    let mut input = Input::new(bytes);
    let (nth, cut_bytes): (usize, u16) = input.value().unwrap_or_default();
    let edits: Vec<Edit> = input.steps().take(8).collect();
    let mut image = IMAGES[nth % IMAGES.len()].clone();
    edits.iter().for_each(|edit| edit.apply(&mut image));
    image.truncate(image.len().saturating_sub(cut_bytes.into()));

    let folder = folder_with_disk();
    let path = folder.path().join("image");
    fs::write(&path, image).unwrap();
    let opened = Image::open(&path, Format::Qcow2);
    let compare = ["compare", "-q", "-f", "raw", "-F", "qcow2", "disk", "image"];
    match opened {
        _ if !edits.is_empty() => {}
        Ok(_) => assert!(qemu_img(folder.path(), &compare), "a part of the disk is missing"),
        Err(error) => assert!(cut_bytes > 0, "{error:#}"),
    }
}

fn folder_with_disk() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("disk"), [[1; 4096], [0; 4096], [2; 4096]].concat()).unwrap();
    folder
}

fn qemu_img(folder: &Path, arguments: &[&str]) -> bool {
    let status = Command::new("qemu-img").args(arguments).current_dir(folder).status();
    status.expect("qemu-img is installed").success()
}
