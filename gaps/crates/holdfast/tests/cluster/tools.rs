//! Other people's programs work on a volume, unmodified.

use std::fs;
use std::process::Command;

use anyhow::Result;
use holdfast_campaign::shell::{self, Cleanup, Running};
use holdfast_campaign::{Cluster, Drives, Spec, eventually};
use serde_json::Value;

use crate::support::{MIB, is_root, noise, spec};

/// The production drive path.
fn cluster_on_files() -> Result<Cluster> {
    Cluster::up(Spec { drives: Drives::File, drives_per_server: 1, ..spec() })
}

/// Runs `text` in the cluster's folder, with the disk in `$uri`.
fn script(cluster: &Cluster, uri: &impl ToString, text: &str) -> Result<String> {
    let mut command = Command::new("sh");
    shell::run(command.args(["-exc", text]).env("uri", uri.to_string()).current_dir(cluster.dir()))
}

#[test]
fn qemu_and_libnbd_tools() -> Result<()> {
    let mut cluster = cluster_on_files()?;
    let uri = cluster.volume("disk", "--size 64M")?;
    let sh = |text| script(&cluster, &uri, text);

    let info: Value = serde_json::from_str(&sh(r#"nbdinfo --json "$uri""#)?)?;
    assert_eq!(info["protocol"], "newstyle-fixed");
    assert_eq!(info["structured"], true);
    let export = &info["exports"][0];
    assert_eq!(export["export-size"], 64 * MIB);
    assert_eq!(export["block_size_minimum"], 512);
    assert_eq!(export["block_size_maximum"], 32 * MIB);
    for ability in ["can_flush", "can_fua", "can_trim", "can_zero", "can_multi_conn"] {
        assert_eq!(export[ability], true, "{ability}");
    }

    let image =
        [noise(1, 3 * MIB), vec![0; 29 * MIB], noise(2, 8 * MIB), vec![0; 24 * MIB]].concat();
    fs::write(cluster.dir().join("image"), &image)?;
    sh(r#"qemu-img convert -n --target-is-zero -f raw -O raw image "$uri"
          qemu-img compare -f raw -F raw image "$uri""#)?;
    let allocated = || -> Result<Vec<(usize, usize)>> {
        let map: Vec<Value> =
            serde_json::from_str(&sh(r#"qemu-img map --output json -f raw "$uri""#)?)?;
        let mebibytes = |bytes: &Value| (bytes.as_u64().unwrap() as usize).div_ceil(MIB);
        let data = map.iter().filter(|run| run["data"] == true);
        Ok(data.map(|run| (mebibytes(&run["start"]), mebibytes(&run["length"]))).collect())
    };
    assert_eq!(allocated()?, [(0, 3), (32, 8)]);
    sh(r#"qemu-io -f raw -d unmap -c 'discard 32M 4M' -c 'read -P 0 32M 4M' "$uri""#)?;
    assert_eq!(allocated()?, [(0, 3), (36, 4)]);

    // The largest request, the smallest, one that is not aligned at all, FUA and zeroes.
    sh(r#"qemu-io -f raw -c 'write -P 1 1M 32M' -c 'write -P 2 1049088 512' \
            -c 'write -f -P 3 2097151 3' -c 'write -z 3M 6144' -c flush \
            -c 'read -P 1 1M 512' -c 'read -P 2 1049088 512' -c 'read -P 1 1049600 1047551' \
            -c 'read -P 3 2097151 3' -c 'read -P 0 3M 6144' -c 'read -P 1 3151872 31451136' \
            -c 'read 1M 32M' "$uri""#)?;

    sh(r#"nbdcopy --flush --connections 4 --requests 128 --request-size 65536 image "$uri""#)?;

    // `local up` on the same folder brings the data back, under the same URI.
    cluster.run("local down")?;
    cluster.run_local_up()?;
    script(&cluster, &uri, r#"nbdcopy "$uri" copy; cmp image copy"#)?;
    cluster.finish()
}

#[test]
fn fio_verifies_its_writes() -> Result<()> {
    let cluster = cluster_on_files()?;
    for cache in ["write-back", "write-through"] {
        let uri = cluster.volume(cache, &format!("--size 32M --cache {cache}"))?;
        let report = script(
            &cluster,
            &uri,
            r#"fio --ioengine=nbd --uri="$uri" --verify=crc32c --verify_fatal=1 --rw=randwrite \
                 --size=32M --stonewall --output-format=json --output=report \
                 --name=commits --bs=4k --iodepth=128 --fsync=16 \
                 --name=mixed --bsrange=512-256k --iodepth=32 >&2
               cat report"#,
        )?;
        let report: Value = serde_json::from_str(&report[report.find('{').unwrap_or(0)..])?;
        for job in [&report["jobs"][0], &report["jobs"][1]] {
            assert_eq!(job["error"], 0);
            assert!(job["read"]["io_bytes"].as_u64() > Some(16 << 20), "fio verified too little");
        }
    }
    cluster.finish()
}

#[test]
fn ext4_through_nbdfuse_survives_a_power_cut() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let uri = cluster.volume("disk", "--size 128M")?;
    let dir = cluster.dir().to_owned();
    fs::write(dir.join("payload"), noise(1, 2 * MIB))?;
    script(&cluster, &uri, "mkdir fuse mount tree; split -b 30000 payload tree/")?;
    let with_disk = |cluster: &mut Cluster, work: &dyn Fn(&mut Cluster) -> Result<()>| {
        let _unmount = Cleanup::new(r#"umount -l "$1/mount"; fusermount3 -uz "$1/fuse""#, [&dir])?;
        let _nbdfuse = Running::start(
            Command::new("nbdfuse").arg(dir.join("fuse/disk")).arg(uri.to_string()),
        )?;
        eventually("nbdfuse", || Ok(dir.join("fuse/disk").exists().then_some(())))?;
        work(cluster)
    };
    let mounts = is_root();

    with_disk(&mut cluster, &|cluster| {
        script(cluster, &uri, "mkfs.ext4 -q -d tree fuse/disk")?;
        if mounts {
            script(cluster, &uri, "mount -o loop fuse/disk mount; cp -r tree mount/unsynced")?;
            // The file system must not notice this one.
            cluster.cut_servers(1)?;
            cluster.start(&cluster.out_of_action())?;
            script(cluster, &uri, "cp -r tree mount/synced; sync -f mount; cp -r tree mount/late")?;
        }
        cluster.cut_everything(2)
    })?;
    cluster.run_local_up()?;
    with_disk(&mut cluster, &|cluster| {
        if mounts {
            let check = "mount -o loop fuse/disk mount
                         diff -r tree mount/unsynced; diff -r tree mount/synced; umount mount";
            script(cluster, &uri, check)?;
        }
        let check = "e2fsck -fn fuse/disk; debugfs -R 'cat aa' fuse/disk | cmp - tree/aa";
        script(cluster, &uri, check).map(drop)
    })?;
    cluster.finish()
}
