//! One page stays open while a server dies and comes back with blank drives.
//! Its screenshots are left in `target/tmp/dashboard`.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use holdfast_campaign::{Cluster, Load, Role, Spec};

use super::browser::Browser;
use crate::support::{MIB, connect, json, noise, save, spec_with, workload};

#[test]
fn it_shows_a_failure_and_its_repair() -> Result<()> {
    let pictures = Path::new(env!("CARGO_TARGET_TMPDIR")).join("dashboard");
    std::fs::create_dir_all(&pictures)?;
    // Slow flushes make the rebuild last long enough to be seen on any machine.
    let mut cluster = Cluster::up(Spec { racks: 4, ..spec_with("--sim-latency 10ms") })?;
    save(&mut connect(&cluster.volume("archive", "--size 256M")?)?, &noise(1, 256 * MIB))?;
    let load = Load::start(&cluster, 3, &workload())?;
    let link = cluster.run("dashboard")?.trim().to_owned();
    let address = link.split('#').next().expect("there is a first part");

    let mut browser = Browser::start()?;
    browser.open(address)?;
    browser.await_text("#login", "needs a token")?;
    browser.open(&format!("{address}#token=wrong"))?;
    browser.await_text("#login", "refused")?;
    browser.await_count(".server", 0)?;

    browser.open(&link)?;
    browser.await_text("#verdict", "All is well")?;
    assert_eq!(browser.evaluate("location.href")?, address, "the token stays in the address bar");
    browser.await_count("#racks .rack", 4)?;
    browser.await_count("#racks .drive.up", 8)?;
    browser.await_text("#p99", "ms")?;
    browser.await_text("#volumes", "vol2")?;
    browser.photograph(&pictures.join("healthy.png"))?;

    cluster.kill(&["server2"])?;
    browser.await_count("#racks .drive.down", 2)?;
    browser.await_text("#verdict", "Guests are served")?;
    browser.await_text("#problems", "A copy is missing")?;
    browser.await_text("#events", "Silent: 2 drives of server server2")?;
    // That may ask another manager than the page does, and each notes events only once a second.
    let (mut top, began) = (cluster.run("top")?, Instant::now());
    while !top.contains("Silent: 2 drives") && began.elapsed() < Duration::from_secs(5) {
        top = cluster.run("top")?;
    }
    assert!(top.contains("vol0") && top.contains("Silent: 2 drives"), "{top}");
    browser.photograph(&pictures.join("failure.png"))?;

    cluster.process("server2")?.drives.iter().try_for_each(|drive| cluster.wipe_drive(drive))?;
    cluster.start(&["server2"])?;
    browser.await_text("#rebuild", "About ")?;
    browser.photograph(&pictures.join("rebuild.png"))?;
    browser.await_text("#verdict", "All is well")?;
    browser.await_text("#events", "No copy is catching up")?;
    browser.await_count("#racks .drive.up", 8)?;
    assert!(json(&cluster, "top")?["samples"].as_array().is_some_and(|it| it.len() > 3));
    browser.photograph(&pictures.join("repaired.png"))?;

    cluster.kill(&["etcd2"])?;
    browser.await_text("#problems", "If one more member stops")?;
    browser.await_text("#verdict", "something needs a look")?;
    browser.await_text("#summary", "2 of 3 etcd members ready")?;
    browser.await_count("#peers tr.bad", 1)?;
    browser.photograph(&pictures.join("member-down.png"))?;
    cluster.start(&["etcd2"])?;

    let managers = cluster.having(Role::Manager)?;
    cluster.kill(&managers)?;
    browser.await_text("#offline", "what is shown is old")?;
    cluster.start(&managers)?;
    browser.await_count("#offline[hidden]", 1)?;
    assert_eq!(browser.complaints, [""; 0]);
    load.conclude(cluster).map(drop)
}

#[test]
fn it_finds_a_tenants_volume_and_shows_its_labels_as_text() -> Result<()> {
    let pictures = Path::new(env!("CARGO_TARGET_TMPDIR")).join("dashboard");
    std::fs::create_dir_all(&pictures)?;
    let cluster = Cluster::up(crate::support::one_drive_each())?;
    for number in 0..52 {
        cluster.run(&format!("volume create filler{number:02} --size 1M"))?;
    }
    cluster.volume("shop-db", "--size 50G --label note=<b>bold</b>")?;
    cluster.run("snapshot create shop-db@monday")?;
    cluster.run("backup schedule shop-db --every 1d --keep 14")?;

    let mut browser = Browser::start()?;
    let click = |browser: &mut Browser, selector: &str| {
        browser.evaluate(&format!("document.querySelector('{selector}').click()"))
    };
    browser.open(cluster.run("dashboard")?.trim())?;
    browser.await_text("#verdict", "All is well")?;
    click(&mut browser, "nav a:nth-child(2)")?;
    browser.await_count("#page tbody tr", 50)?;
    click(&mut browser, ".more a")?;
    browser.await_count("#page tbody tr", 3)?;
    browser.photograph(&pictures.join("volumes.png"))?;
    browser.evaluate("document.querySelector('#finder input').value = 'shop'")?;
    click(&mut browser, "#finder button")?;
    browser.await_count("#page tbody tr", 1)?;
    click(&mut browser, "#page tbody a")?;
    for text in ["note=<b>bold</b>", "monday", "every 24 h, keeping 14", "gateway1"] {
        browser.await_text("#page", text)?;
    }
    browser.await_count("#page b", 0)?;
    browser.narrow()?;
    browser.photograph(&pictures.join("volume-narrow.png"))?;
    assert_eq!(browser.evaluate("document.documentElement.scrollWidth <= innerWidth")?, true);

    click(&mut browser, "nav a:nth-child(3)")?;
    browser.await_text("#page", "Incoming")?;
    click(&mut browser, "#page tbody a")?;
    browser.await_text("#page", "shop-db")?;
    browser.await_count("#page tbody tr", 1)?;
    cluster.run("volume delete filler07")?;
    cluster.run("volume create _importing.new --size 1M")?;
    for (place, text) in [(4, "Snapshots"), (5, "the command that fills it"), (6, "filler07")] {
        click(&mut browser, &format!("nav a:nth-child({place})"))?;
        browser.await_text("#page", text)?;
    }
    browser.evaluate("location.hash = 'page=volume&name=gone'")?;
    browser.await_text("#page", "gone")?;
    click(&mut browser, "nav a")?;
    browser.await_text("#verdict", "All is well")?;
    cluster.finish()
}
