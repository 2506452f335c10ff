//! What a release stored opens, whole, in every later build.
//!
//! Invariant: each test runs on every `testing/golden/release-N`, and uses only documented commands.
//! If one fails, the build has broken its promise: a release's bytes are never made again.

use std::collections::BTreeMap;
use std::fs;
use std::iter::repeat_n;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use holdfast_campaign::{Cluster, Process, Role, Spec, eventually, shell};
use holdfast_drive::sim::Cut;
use holdfast_nbd::client::Client;
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::api::refuses;
use crate::map_rebuild::rebuild;
use crate::support::{BLOCK, MIB, connect, expect_at, json, noise, open, refused, save, spec};

/// `manifest.json`, which testing/golden/README.md describes.
#[derive(Deserialize)]
struct Manifest {
    folder: String,
    away: String,
    listings: BTreeMap<String, Vec<Map<String, Value>>>,
    guests: Vec<Guest>,
    disks: BTreeMap<String, Vec<Run>>,
    #[serde(default)]
    put_away: Vec<PutAway>,
    #[serde(default)]
    repeats: Vec<Repeat>,
    /// Commands, and words of their refusals.
    #[serde(default)]
    refused: BTreeMap<String, String>,
    /// Volumes, and the pools that they are on their way to.
    #[serde(default)]
    moving: BTreeMap<String, String>,
    /// The servers whose drives are declared to tear cleanly.
    #[serde(default)]
    shadowed: Vec<String>,
}

/// A call whose token has taken effect.
#[derive(Deserialize)]
struct Repeat {
    path: String,
    body: Value,
    refusal: String,
}

/// A volume that can be read only after a command, such as one in the trash or in a backup.
#[derive(Deserialize)]
struct PutAway {
    name: String,
    command: String,
    runs: Vec<Run>,
}

/// Neighbouring blocks, and the tags that they may hold.
#[derive(Deserialize)]
struct Run {
    blocks: usize,
    with_memory: Vec<String>,
    without_memory: Vec<String>,
}

#[derive(Deserialize)]
struct Guest {
    pid: u32,
    volume: String,
    uri: String,
    front_end: String,
    role: GuestRole,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum GuestRole {
    Holder,
    Destination,
    Deposed,
}

/// The tag of each block, by volume or snapshot.
type Found = BTreeMap<String, Vec<String>>;

struct Release {
    cluster: Cluster,
    manifest: Manifest,
    has_memory: bool,
    number: u8,
    /// Once the server that was away has returned. Whatever is written from then on has the newest shapes.
    finishes_the_upgrade: bool,
}

fn with_each_release(test: fn(&mut Release) -> Result<()>) -> Result<()> {
    let golden = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/golden");
    let folders = (1..).map(|number| (number, golden.join(format!("release-{number}"))));
    let folders: Vec<_> = folders.take_while(|it| it.1.join("cluster.tar.xz").exists()).collect();
    ensure!(!folders.is_empty(), "{} has no release", golden.display());
    for (number, folder) in folders {
        // From release 4, some drives are declared to tear cleanly.
        let cut = if number < 4 { Cut::Dirty } else { Cut::Clean };
        let cluster = Cluster::unpack(Spec { cut, ..spec() }, &folder)?;
        let manifest = serde_json::from_slice(&fs::read(cluster.dir().join("manifest.json"))?)?;
        let mut release =
            Release { cluster, manifest, has_memory: true, number, finishes_the_upgrade: false };
        test(&mut release).with_context(|| format!("with {}", folder.display()))?;
        release.cluster.finish()?;
    }
    Ok(())
}

/// As in testing/golden/maker/disks.py.
fn contents(tag: &str, block: usize) -> Vec<u8> {
    let line = if tag.is_empty() { "\0".to_owned() } else { format!("{tag} {block}\n") };
    line.repeat(BLOCK.div_ceil(line.len())).as_bytes()[..BLOCK].to_vec()
}

impl Release {
    fn guests(&self, role: GuestRole) -> impl Iterator<Item = &Guest> {
        self.manifest.guests.iter().filter(move |it| it.role == role)
    }

    /// The guest runs for as long as this exists.
    fn process_of(&self, guest: &Guest) -> PathBuf {
        self.cluster.dir().join(format!("host/proc/{}", guest.pid))
    }

    fn end_guests(&self) -> Result<()> {
        Ok(self
            .manifest
            .guests
            .iter()
            .try_for_each(|it| fs::remove_dir_all(self.process_of(it)))?)
    }

    fn reboot_hypervisors(&mut self) -> Result<()> {
        self.end_guests()?;
        let reboot =
            r#"cd "$1"; rm -r memory/*; id=proc/sys/kernel/random/boot_id; cp /$id host/$id"#;
        shell::script(reboot, [self.cluster.dir()])?;
        self.has_memory = false;
        Ok(())
    }

    /// The server that was away stays away.
    fn start(&mut self, roles: &[Role]) -> Result<()> {
        let names =
            |role| self.cluster.names(|it| it.role == role && it.name != self.manifest.away);
        let names: Vec<_> = roles.iter().copied().map(names).collect::<Result<_>>()?;
        self.cluster.start(&names.concat())
    }

    fn start_every_role(&mut self) -> Result<()> {
        self.start(&[Role::Etcd, Role::Manager, Role::Server, Role::Gateway])
    }

    fn await_service(&self) -> Result<()> {
        eventually("every group and gateway to serve", || {
            self.cluster.check_for_crashes()?;
            let status = json(&self.cluster, "status")?;
            let gateways = status["gateways"].as_array().context("it lists gateways")?;
            let serves = status["map_current"] == true
                && status["groups"]["not_serving"] == 0
                && gateways.iter().all(|it| it["up"] == true);
            ensure!(serves, "{}", status["problems"]);
            Ok(Some(()))
        })
    }

    fn check_listings(&self) -> Result<()> {
        for (command, entries) in &self.manifest.listings {
            let listed = json(&self.cluster, command)?;
            let all = listed.as_array().context("a listing is an array")?;
            ensure!(all.len() == entries.len(), "`{command}` has another length: {listed}");
            for mut entry in entries.iter().cloned() {
                // Once both ends of a migration have gone, either host may have the volume.
                let has_gone =
                    |it: &Guest| entry["name"] == it.volume && !self.process_of(it).exists();
                if command == "volume list" && self.guests(GuestRole::Destination).any(has_gone) {
                    entry.remove("gateway");
                }
                let is_listed = all.iter().any(|it| entry.iter().all(|(key, v)| it[key] == *v));
                ensure!(is_listed, "`{command}` lacks {entry:?}: {listed}");
            }
        }
        for Repeat { path, body, refusal } in &self.manifest.repeats {
            refuses(&self.cluster, &format!("POST {path}"), body.clone(), 409, refusal)?;
        }
        for (command, words) in &self.manifest.refused {
            refused(&mut self.cluster.command(command), words)?;
        }
        let list_as = |holder: &str| {
            let mut list = self.cluster.command("volume list");
            let file = self.cluster.dir().join(format!("credentials/{holder}.pem"));
            list.env("HOLDFAST_CREDENTIAL", file);
            list
        };
        shell::run(&mut list_as("read-only-monitor"))?;
        refused(&mut list_as("admin-former"), "revoked")
    }

    /// Checks every block against the manifest.
    fn read(&self, name: &str, disk: &mut Client) -> Result<Vec<String>> {
        let runs = self.manifest.disks[name].iter();
        let runs: Vec<_> = runs.flat_map(|run| repeat_n(run, run.blocks)).collect();
        ensure!(disk.info().size == (runs.len() * BLOCK) as u64, "{name} has another size");
        let mut tags = Vec::new();
        for runs in runs.chunks(MIB / BLOCK) {
            let data = disk.read((tags.len() * BLOCK) as u64, (runs.len() * BLOCK) as u32);
            let data = data.with_context(|| format!("cannot read {name}"))?;
            for (run, bytes) in runs.iter().zip(data.chunks(BLOCK)) {
                let allowed = if self.has_memory { &run.with_memory } else { &run.without_memory };
                let block = tags.len();
                let tag = allowed.iter().find(|tag| contents(tag, block) == bytes);
                tags.push(tag.cloned().with_context(|| {
                    let found = bytes[..40].escape_ascii();
                    format!(
                        "block {block} of {name} begins \"{found}\", and is none of {allowed:?}"
                    )
                })?);
            }
        }
        Ok(tags)
    }

    /// At the gateway that has it, if any.
    fn open(&self, name: &str) -> Result<Client> {
        let listed = json(&self.cluster, "volume list")?;
        let volume = listed.as_array().into_iter().flatten().find(|it| it["name"] == name);
        assert!(
            self.number > 1 || volume.is_none_or(|it| it["project"] == "default"),
            "{volume:?}"
        );
        match volume.and_then(|it| it["gateway"].as_str()) {
            Some(gateway) => open(&self.cluster, &format!("{name} --gateway {gateway}")),
            None => open(&self.cluster, name),
        }
    }

    fn read_everything(&self) -> Result<Found> {
        let read = |name: &String| Ok((name.clone(), self.read(name, &mut self.open(name)?)?));
        self.manifest.disks.keys().map(read).collect()
    }

    fn finish_the_upgrade(&self) -> Result<()> {
        let active = || anyhow::Ok(json(&self.cluster, "upgrade status")?["active_release"].take());
        if self.number == holdfast_wire::Release::LATEST.number() {
            ensure!(active()? == self.number, "the cluster is not at its own release");
            return Ok(());
        }
        let previous = holdfast_wire::Release::PREVIOUS.number();
        ensure!(active()? == previous, "the cluster is not at the release before this build's");
        self.cluster.run("upgrade finish")?;
        ensure!(active()? == previous + 1, "the upgrade is not finished");
        Ok(())
    }

    /// They have waited for the server that was away.
    fn await_the_moves(&self) -> Result<()> {
        for (name, pool) in &self.manifest.moving {
            eventually("a move to end", || {
                let shown = json(&self.cluster, &format!("volume show {name}"))?;
                ensure!(shown["pool"] == *pool && shown["moving_to"].is_null(), "{shown}");
                Ok(Some(()))
            })?;
        }
        Ok(())
    }

    fn check_the_declarations(&self) -> Result<()> {
        let status = json(&self.cluster, "status")?;
        for drive in status["drives"].as_array().context("it lists drives")? {
            let is_declared = self.manifest.shadowed.iter().any(|it| drive["server"] == *it);
            ensure!((drive["tears"] == "cleanly") == is_declared, "a drive has changed: {drive}");
        }
        Ok(())
    }

    /// Everything is there without the server that was away, with it, and after a further cut.
    fn check_everything(&mut self) -> Result<()> {
        self.await_service()?;
        self.check_listings()?;
        let found = self.read_everything()?;

        self.cluster.start(&[&self.manifest.away])?;
        self.cluster.wait_healthy()?;
        self.await_the_moves()?;
        self.check_the_declarations()?;
        self.cluster.run("scrub --wait")?;
        let status = self.cluster.status()?;
        ensure!(status.lost_blocks.is_empty(), "blocks are lost: {:?}", status.lost_blocks);
        let repaired: u64 = status.drives.iter().map(|it| it.counters.repaired_blocks).sum();
        ensure!(repaired == 0, "{repaired} blocks needed repair");
        if self.finishes_the_upgrade {
            self.finish_the_upgrade()?;
        }

        // The server that was away must now answer for its share, since another rack stays dark.
        self.cluster.freeze_servers_while_healthy()?;
        self.cluster.cut_everything(9)?;
        let is_lit = |it: &Process| it.role != Role::Server || !it.is_in_rack(2);
        self.cluster.start(&self.cluster.names(is_lit)?)?;
        self.await_service()?;
        ensure!(self.read_everything()? == found, "a block has changed since it was read");

        for PutAway { name, command, runs } in std::mem::take(&mut self.manifest.put_away) {
            ensure!(self.open(&name).is_err(), "{name} can be opened before `{command}`");
            let folder = self.cluster.dir().to_string_lossy();
            self.cluster.run(&command.replace(&self.manifest.folder, &folder))?;
            self.manifest.disks.insert(name.clone(), runs);
            self.read(&name, &mut self.open(&name)?)?;
        }

        let data = noise(1, MIB);
        for name in self.manifest.disks.keys().filter(|name| !name.contains('@')) {
            let shown = json(&self.cluster, &format!("volume show {name}"))?;
            if shown["has_remote_clients"] == true {
                // Its client over TCP never said goodbye, and could yet repeat a write.
                let is_refused = save(&mut self.open(name)?, &data).is_err();
                ensure!(is_refused, "{name} is written beside its client over TCP");
                let id = shown["attachments"][0]["id"].as_str().context("it is attached")?;
                self.cluster.run(&format!("volume release {id}"))?;
            }
            let mut disk = self.open(name)?;
            save(&mut disk, &data).and_then(|()| expect_at(&mut disk, 0, &data))?;
        }
        for name in self.manifest.disks.keys().filter(|name| name.contains('@')) {
            self.read(name, &mut self.open(name)?)?;
        }
        Ok(())
    }

    /// Dials the URI that the guest was given, and passes for its process.
    fn reconnect(&self, guest: &Guest) -> Result<Client> {
        let (dir, caller) = (self.cluster.dir(), self.cluster.dir().join("host/caller"));
        let uri = guest.uri.replace(&self.manifest.folder, &dir.to_string_lossy()).parse()?;
        fs::write(&caller, guest.pid.to_string())?;
        let disk = eventually("the guest's socket", || connect(&uri).map(Some));
        fs::remove_file(caller)?;
        disk
    }
}

#[test]
fn everything_is_read_back_and_the_server_that_was_away_returns() -> Result<()> {
    with_each_release(|release| {
        release.end_guests()?;
        release.start_every_role()?;
        release.check_everything()
    })
}

#[test]
fn everything_saved_is_read_back_after_the_hypervisors_have_rebooted() -> Result<()> {
    with_each_release(|release| {
        release.finishes_the_upgrade = true;
        release.reboot_hypervisors()?;
        release.start_every_role()?;
        release.check_everything()
    })
}

/// Those journals have no seals, and no gateway is left to say what was saved. The server that was away
/// returns, and one that was serving when the power failed never does.
#[test]
fn nothing_is_lost_with_a_drive_that_died_in_the_cut() -> Result<()> {
    with_each_release(|release| {
        release.reboot_hypervisors()?;
        let serving = release
            .cluster
            .names(|it| it.role == Role::Server && it.name != release.manifest.away)?;
        release.manifest.away = serving[0].clone();
        release.start_every_role()?;
        release.await_service()?;
        release.read_everything()?;
        let lost = release.cluster.status()?.lost_blocks;
        ensure!(lost.is_empty(), "blocks are lost: {lost:?}");
        Ok(())
    })
}

#[test]
fn the_map_is_rebuilt_from_the_drives() -> Result<()> {
    with_each_release(|release| {
        release.end_guests()?;
        shell::script(r#"cd "$1"; rm -r etcd state/*.revoked"#, [release.cluster.dir()])?;
        release.start_every_role()?;
        eventually("enough drives for a rebuild", || rebuild(&release.cluster).map(Some))?;
        release.check_everything()
    })
}

#[test]
fn the_power_is_cut_again_and_again_during_the_first_start() -> Result<()> {
    type Moment<'a> = &'a dyn Fn(&Cluster) -> Result<bool>;
    with_each_release(|release| {
        release.end_guests()?;
        let drives = release.cluster.drive_paths()?;
        let last_write = || drives.iter().flat_map(|it| it.metadata()?.modified()).max();
        let unpacked = last_write();
        let moments: [Moment; 4] = [
            &|_| Ok(true),
            &|_| Ok(last_write() != unpacked),
            &|cluster| Ok(cluster.status()?.drives.iter().any(|it| it.condition == "up")),
            &|cluster| Ok(json(cluster, "status")?["groups"]["healthy"].as_u64() > Some(0)),
        ];
        for (seed, has_come) in (0..).zip(moments) {
            release.start(&[Role::Etcd, Role::Manager, Role::Gateway])?;
            // The first cut finds the managers alone.
            if seed > 0 {
                release.start(&[Role::Server])?;
            }
            let cluster = &mut release.cluster;
            let processes = cluster.processes()?;
            eventually("the moment for the cut", || Ok(has_come(cluster)?.then_some(())))?;
            cluster.freeze_at_once(&processes)?;
            cluster.cut_everything(seed)?;
        }
        release.start_every_role()?;
        release.check_everything()
    })
}

#[test]
fn running_guests_keep_their_disks_and_deposed_ones_stay_out() -> Result<()> {
    with_each_release(|release| {
        release.start_every_role()?;
        release.await_service()?;
        let guests = |role| release.guests(role);
        // None has reconnected, so only its note tells of it.
        for guest in guests(GuestRole::Holder) {
            let detach = format!("volume detach {}", guest.volume);
            refused(&mut release.cluster.command(&detach), "")?;
            let shown = json(&release.cluster, &format!("volume show {}", guest.volume))?;
            let is_kept = shown["state"] != "detaching" && shown["clients"].as_u64() > Some(0);
            ensure!(is_kept, "a running guest does not keep its volume: {shown}");
        }
        release.check_listings()?;
        // Its source runs on a host that has no attachment, and could migrate without a word.
        let shown = json(&release.cluster, "volume show migrated")?;
        ensure!(shown["deposed"][0]["state"] == "deposed", "a source is not listed: {shown}");
        for guest in guests(GuestRole::Deposed).filter(|it| it.front_end == "nbd") {
            let mut disk = release.reconnect(guest)?;
            let is_out = disk.write(0, noise(1, BLOCK)).is_err() && disk.read(0, 512).is_err();
            ensure!(is_out, "the deposed guest of {} is let in", guest.volume);
        }
        for guest in guests(GuestRole::Holder).filter(|it| it.front_end == "nbd") {
            let mut disk = release.reconnect(guest)?;
            release.read(&guest.volume, &mut disk)?;
            save(&mut disk, &noise(2, BLOCK))?;
        }
        Ok(())
    })
}
