//! Unmodified NBD tools against our server.

use std::process::Command;

use holdfast_nbd::server::{Context, Export};

use crate::ram::serve;

fn run(program: &str, arguments: &[&str]) -> String {
    let output = Command::new(program).args(arguments).output().expect("run scripts/setup first");
    let text = [output.stdout, output.stderr].concat();
    let text = String::from_utf8_lossy(&text).into_owned();
    assert!(output.status.success(), "{program} {arguments:?} failed:\n{text}");
    text
}

fn qemu_io(uri: &str, commands: &[&str]) {
    let commands = commands.iter().flat_map(|command| ["-c", command]);
    let text = run("qemu-io", &["-f", "raw", uri].into_iter().chain(commands).collect::<Vec<_>>());
    assert!(!text.contains("failed"), "{text}");
}

fn words(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

#[test]
fn nbdinfo_sees_every_feature() {
    let server = serve(Export::new("disk", 1 << 20));
    let info = run("nbdinfo", &["--list", &server.uri]);
    for expected in [
        "export=\"disk\"",
        "export-size: 1048576",
        "base:allocation",
        "is_read_only: false",
        "can_fast_zero: true",
        "can_flush: true",
        "can_fua: true",
        "can_multi_conn: true",
        "can_trim: true",
        "can_zero: true",
        "block_size_minimum: 512",
        "block_size_preferred: 4096",
        "block_size_maximum: 33554432",
    ] {
        assert!(info.contains(expected), "no {expected} in:\n{info}");
    }
}

#[test]
fn qemu_io_reads_what_it_wrote() {
    let server = serve(Export::new("disk", 64 << 20));
    qemu_io(
        &server.uri,
        &[
            "write -P 1 0 32M",
            "write -f -P 2 512 512",
            "write -P 3 5000 100",
            "write -z 1M 64k",
            "write -z -u -n 2M 64k",
            "discard 3M 1M",
            "flush",
            "read -P 2 512 512",
            "read -P 3 5000 100",
            "read -P 0 1M 64k",
            "read -P 0 2M 64k",
            "read -P 1 4M 28M",
            "read -P 0 32M 32M",
        ],
    );
}

#[test]
fn nbdcopy_and_qemu_img_agree_on_a_sparse_image() {
    let server = serve(Export::new("disk", 16 << 20));
    let image = server.dir.path().join("image");
    let byte =
        |at: u32| if at >> 18 & 3 == 1 { 0 } else { (at.wrapping_mul(2654435761) >> 24) as u8 };
    std::fs::write(&image, (0..16 << 20).map(byte).collect::<Vec<_>>()).unwrap();
    let image = image.to_str().unwrap();
    run("nbdcopy", &["--connections=4", "--threads=4", "--flush", image, &server.uri]);
    run("qemu-img", &["compare", "-f", "raw", "-F", "raw", image, &server.uri]);
    let map = run("qemu-img", &["map", "-f", "raw", "--output=json", &server.uri]);
    assert_eq!(map.matches("\"zero\": true").count(), 16, "{map}");
}

#[test]
fn each_context_has_its_own_map() {
    let mut export = Export::new("disk", 1 << 20);
    export.contexts.push(Context::dirty_bitmap("monday", 1));
    let server = serve(export);
    qemu_io(&server.uri, &["write 4k 8k"]);
    assert_eq!(
        words(&run("nbdinfo", &["--map", &server.uri])),
        "0 4096 3 hole,zero 4096 8192 0 data 12288 1036288 3 hole,zero"
    );
    assert_eq!(
        words(&run("nbdinfo", &["--map=qemu:dirty-bitmap:monday", &server.uri])),
        "0 4096 0 clean 4096 8192 1 dirty 12288 1036288 0 clean"
    );
}
