//! Settings that outlast the volume or the snapshot that they were printed for.

use anyhow::{Result, ensure};
use holdfast_campaign::{Cluster, eventually};

use crate::libvirt::{attribute, run_hook};
use crate::qemu::{FRONTENDS, INCOMING, Qemu, arguments, expect_refusal};
use crate::support::spec;

#[test]
fn a_domain_gets_no_namesake_of_its_volume_or_its_snapshot() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let create = || {
        cluster
            .run("volume create disk --size 4M")
            .and_then(|_| cluster.run("snapshot create disk@s"))
    };
    create()?;
    let mut domains = Vec::new();
    for disk in ["disk", "disk --vhost-user", "disk@s --vhost-user"] {
        let xml = cluster.run(&format!("volume libvirt-xml {disk}"))?;
        cluster.run(&format!("volume detach {}", disk.trim_end_matches(" --vhost-user")))?;
        run_hook(&cluster, "prepare", &xml, "cluster.toml")?;
        domains.push(xml);
    }
    let sockets = || domains[1..].iter().map(|it| std::path::Path::new(attribute(it, "path=")));
    sockets().try_for_each(|it| holdfast_vhost::Client::connect(it).map(drop))?;
    cluster.run("volume detach disk@s")?;
    eventually("the delete", || cluster.run("volume delete disk --with-snapshots").map(Some))?;
    create()?;
    ["disk", "disk@s"]
        .iter()
        .try_for_each(|it| cluster.run(&format!("volume uri {it}")).map(drop))?;
    for xml in &domains {
        for operation in ["prepare", "migrate"] {
            let said = format!("{:?}", run_hook(&cluster, operation, xml, "cluster.toml"));
            ensure!(said.contains("has been deleted or renamed"), "{said}");
        }
    }
    eventually("their sockets to go", || Ok((!sockets().any(|it| it.exists())).then_some(())))?;
    cluster.finish()
}

#[test]
fn a_guest_is_restored_only_with_settings_that_have_its_volumes_id() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    cluster.run("volume create disk --size 4M")?;
    for frontend in FRONTENDS {
        let disk = arguments(&cluster, 1, frontend)?;
        let bare = without_id(&disk);
        expect_refusal(&cluster, 1, || Qemu::with(&bare, INCOMING), "only by a name")?;
        Qemu::with(&disk, INCOMING)?.quit()?;
    }
    cluster.finish()
}

/// A guest that was saved with release 2's settings looks just like one that migrates with them.
#[test]
fn an_offer_takes_old_settings_only_from_an_attachment_that_it_names() -> Result<()> {
    let cluster = Cluster::up(crate::support::spec_with("--gateways 2"))?;
    cluster.volume("disk", "--size 4M")?;
    let owner = Qemu::with(&arguments(&cluster, 1, FRONTENDS[0])?, "")?;
    let bare = without_id(&arguments(&cluster, 2, FRONTENDS[0])?);
    expect_refusal(&cluster, 2, || Qemu::with(&bare, INCOMING), "only by a name")?;
    let volume: serde_json::Value = serde_json::from_str(&cluster.run("volume show disk --json")?)?;
    let holder = volume["attachments"][0]["id"].as_str().expect("it has a holder");
    cluster.run(&format!("volume uri disk --gateway gateway2 --from {holder}"))?;
    Qemu::with(&bare, INCOMING)?.quit()?;
    owner.quit()?;
    cluster.finish()
}

fn without_id(disk: &str) -> String {
    let id = &disk[disk.find('~').expect("it has an id")..];
    match id.split_once(".vblk") {
        Some((stem, _)) => disk.replace(stem, "disk"),
        None => disk.replace(id.split(',').next().expect("it has a beginning"), ""),
    }
}
