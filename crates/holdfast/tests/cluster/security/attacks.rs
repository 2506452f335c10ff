//! The attacks by which a hypervisor with a valid credential once hurt other tenants, on real processes.
//!
//! Each first shows that what the attacker has been granted works, or that it is heard, so that no attack
//! can fail only because the protocol has moved on.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use holdfast_block::{Content, Epoch, Extent, GroupId, LayerId, Layers, ObjectKey, VolumeId};
use holdfast_campaign::{Cluster, Role, eventually, shell};
use holdfast_manager::api::Attach;
use holdfast_map::{
    Claim, Endpoint, GatewayId, Grant, ManagerId, Move, Right, Route, SavedReceipt, Signed,
};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;
use holdfast_wire::Message;
use holdfast_wire::control::{
    FromManager, GatewayInfo, LaneReport, Parents, ToManager, VolumeReport, VolumeState,
};
use holdfast_wire::notice::{Culprit, Notice, Refusal, Renewal};
use holdfast_wire::stream::{Closure, Read, Reply, Request, StreamId, ToPrimary};

use super::intruder::{Intruder, MANAGER, Place, file_of, shard_of};
use super::{await_audit, soon};
use crate::map_rebuild::{destroy_etcd, rebuild};
use crate::support::{BLOCK, MIB, connect, expect_at, noise, one_drive_each, open, save};

const EVIL: &str = "evil";
const OPEN: Request = Request::Open { saved: SavedReceipt::NONE, handed_over: false };

struct Hypervisor {
    file: ClusterFile,
    lane: Intruder,
    streams: u64,
}

/// A permit, and the way to the group that has its volume's first object.
#[derive(Clone)]
struct Key {
    signed: Signed,
    route: Route,
}

impl Key {
    fn place(&self) -> Place {
        let site = self.route.sites.iter().find(|it| it.drive == self.route.record.primary);
        site.map(|it| (Endpoint::Shard(it.shard), Some(it.address))).expect("it has a primary")
    }

    fn stream(&self, number: u64) -> StreamId {
        let (group, permit) = (self.route.record.id, &self.signed.permit);
        let generation = match permit.right {
            Right::Attachment { generation, .. } => generation,
            _ => 0,
        };
        StreamId { group, volume: permit.volume, claim: Claim { generation, start: 1 }, number }
    }

    fn message(&self, stream: StreamId, request: Request) -> Message {
        let (drive, permit) = (self.route.record.primary, Some(Box::new(self.signed.clone())));
        Message::ToPrimary(ToPrimary { drive, start: Default::default(), stream, request, permit })
    }

    fn read(&self, layer: LayerId, below: Layers, count: u16) -> Read {
        let object = ObjectKey { volume: self.signed.permit.volume, layer, index: 0 };
        Read {
            id: 1,
            extent: Extent { object, first: 0, count },
            below,
            with_data: true,
            heavy: false,
            looks_ahead: false,
        }
    }
}

fn start_lane(name: &str, nonce: u64, socket_dir: &str) -> Message {
    let (name, socket_dir) = (name.into(), socket_dir.into());
    let gateway =
        GatewayInfo { name, host: 1, incarnation: Default::default(), lanes: 1, socket_dir };
    Message::ToManager(ToManager::StartLane { nonce, gateway, receipt: None, old_guests: vec![] })
}

fn report(revision: u64, volumes: Vec<VolumeReport>) -> Message {
    let report = LaneReport { revision, volumes, ..LaneReport::default() };
    Message::ToManager(ToManager::LaneReport(report))
}

fn serving(volume: VolumeId, generation: u64, step: Option<Move>) -> VolumeReport {
    VolumeReport {
        volume,
        generation,
        size_bytes: MIB as u64,
        state: VolumeState::Serving,
        clients: 1,
        is_writing: false,
        vacated_below: LayerId(0),
        left_jointly: None,
        has_two_machines: false.into(),
        parents: Parents::Needed,
        remote_clients: 0,
        serial: 0,
        step,
        has_opened: Default::default(),
    }
}

fn managers(file: &ClusterFile) -> Vec<Place> {
    (0..file.managers.len() as u16).map(|it| (Endpoint::Manager(ManagerId(it)), None)).collect()
}

impl Hypervisor {
    fn start(cluster: &Cluster) -> Result<Self> {
        cluster.run("balancer pause")?;
        let mut it =
            Self { file: file_of(cluster)?, lane: Intruder::new(cluster, EVIL)?, streams: 0 };
        it.register(1, "/run/evil")?;
        Ok(it)
    }

    fn register(&mut self, nonce: u64, socket_dir: &str) -> Result<()> {
        eventually("a start", || {
            let heard = self.lane.exchange(MANAGER, [start_lane(EVIL, nonce, socket_dir)])?;
            Ok(heard.into_iter().flatten().find_map(|message| match message {
                Message::FromManager(FromManager::LaneStarted { nonce: it, .. }) => {
                    (it == nonce).then_some(())
                }
                _ => None,
            }))
        })
    }

    /// Gives the permits of its parents, if it is a clone, and then its own.
    fn attach(&mut self, name: &str) -> Result<(Grant, Vec<Key>)> {
        let how = Attach { gateway: Some(EVIL.into()), ..Default::default() };
        // It will not confirm, so waiting for it would be in vain.
        Client::new(&self.file).attach(name, how, Duration::ZERO).ok();
        let lost_groups = (0..256).map(GroupId).collect();
        let report = ToManager::LaneReport(LaneReport { lost_groups, ..LaneReport::default() });
        eventually("the grant", || {
            let heard = self.lane.exchange(MANAGER, [Message::ToManager(report.clone())])?;
            Ok(heard.into_iter().flatten().find_map(|message| {
                let Message::FromManager(FromManager::Grants { grants, permits, routes, .. }) =
                    message
                else {
                    return None;
                };
                let grant = grants.into_iter().find(|it| it.volume.name == name)?;
                let keys =
                    permits.into_iter().filter(|it| it.0 == grant.volume.id).map(|(_, signed)| {
                        let route =
                            routes.iter().find(|it| it.record.id == signed.permit.groups[0])?;
                        Some(Key { signed, route: route.clone() })
                    });
                let keys = keys.collect::<Option<_>>()?;
                Some((grant, keys))
            }))
        })
    }

    fn ask(&mut self, key: &Key, stream: StreamId, request: Request) -> Result<Reply> {
        let mut unsent = Some(key.message(stream, request));
        eventually("an answer", || {
            let heard = self.lane.exchange(key.place(), unsent.take())?;
            Ok(heard.into_iter().flatten().find_map(|message| match message {
                Message::ToLane(it) if it.stream == stream => Some(it.reply),
                _ => None,
            }))
        })
    }

    fn ask_anew(&mut self, key: &Key, request: Request) -> Result<(StreamId, Reply)> {
        self.streams += 1;
        let stream = key.stream(self.streams);
        Ok((stream, self.ask(key, stream, request)?))
    }

    fn open(&mut self, key: &Key) -> Result<(StreamId, Epoch)> {
        match self.ask_anew(key, OPEN)? {
            (stream, Reply::Opened { epoch, .. }) => Ok((stream, epoch)),
            (_, other) => bail!("its volume does not open: {other:?}"),
        }
    }

    /// The first block of a clone's parent, with whatever pass it can get for `clone`.
    fn read_parent(&mut self, parent: &Key, clone: &Key) -> Result<Option<Vec<u8>>> {
        let read = parent.read(LayerId(0), Layers::default(), 1);
        let request =
            |pass| Request::ReadSealed { read: read.clone(), shape: u64::MAX, attest: false, pass };
        let mut reply = self.ask_anew(parent, request(None))?.1;
        if let Reply::Closed(Closure::Challenged(challenge)) = reply
            && let (_, Reply::Countersigned(pass)) =
                self.ask_anew(clone, Request::Countersign { challenge, shape: 0 })?
        {
            reply = self.ask_anew(parent, request(Some(Box::new(pass))))?.1;
        }
        Ok(data_in(reply))
    }
}

fn data_in(reply: Reply) -> Option<Vec<u8>> {
    let Reply::Blocks { blocks, .. } = reply else { return None };
    Some(match &blocks[0].content {
        Content::Data { bytes, .. } => bytes.to_vec(),
        _ => vec![0; BLOCK],
    })
}

/// Runs `attack` over and over against each place, on a lane of its own, until `work` is done.
fn under_attack<T>(
    (file, places): (&ClusterFile, &[Place]),
    attack: impl Fn(&mut Intruder, Place) -> Result<()> + Sync,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    struct End<'a>(&'a AtomicBool);
    impl Drop for End<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (is_over, (begun, beginnings)) = (AtomicBool::new(false), std::sync::mpsc::channel());
    thread::scope(|scope| {
        let _end = End(&is_over);
        for (index, &place) in (1..).zip(places) {
            let (is_over, attack, begun) = (&is_over, &attack, begun.clone());
            scope.spawn(move || {
                let mut lane = Intruder::lane(file, EVIL, index).expect("it has a credential");
                let first = soon("it to be heard", || Ok(lane.is_heard_by(place)?.then_some(())));
                begun.send(first.and_then(|()| attack(&mut lane, place))).ok();
                while !is_over.load(Relaxed) {
                    attack(&mut lane, place).ok();
                    thread::sleep(Duration::from_millis(20));
                }
            });
        }
        beginnings.iter().take(places.len()).collect::<Result<()>>()?;
        work()
    })
}

fn volume_with(cluster: &Cluster, name: &str, data: &[u8]) -> Result<()> {
    let mut disk = connect(&cluster.volume(name, &format!("--size {}", data.len()))?)?;
    save(&mut disk, data)?;
    disk.disconnect();
    Ok(())
}

#[test]
fn a_hypervisor_reads_no_snapshot_and_keeps_no_permit() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    let (public, secret) = (noise(1, MIB), noise(2, MIB));
    cluster.run("volume create db --size 1M")?;
    cluster.run("snapshot create db@blank")?;
    save(&mut open(&cluster, "db")?, &secret)?;
    volume_with(&cluster, "image", &public)?;
    cluster.run("snapshot create db@archive")?;
    eventually("the detach", || cluster.run("volume detach db").map(Some))?;
    cluster.run("snapshot rollback db@blank --purge")?;
    cluster.run("snapshot create image@public")?;
    cluster.run("volume clone image@public own")?;
    let mut evil = Hypervisor::start(&cluster)?;

    let (grant, keys) = evil.attach("db")?;
    let db = &keys[0];
    for (layer, expected) in [(0, Some(vec![0; BLOCK])), (1, None)] {
        let (stream, epoch) = evil.open(db)?;
        let read = db.read(grant.volume.layer, Layers::default().with(LayerId(layer)), 1);
        let found = data_in(evil.ask(db, stream, Request::Read { epoch, read })?);
        ensure!(found == expected, "it read a snapshot that it was never granted");
    }

    let [parent, own] = &evil.attach("own")?.1[..] else { bail!("a clone has two permits") };
    ensure!(eventually("the parent", || evil.read_parent(parent, own))? == public[..BLOCK]);
    let (stream, epoch) = evil.open(db)?;
    for command in
        ["volume detach db --force", "volume detach own --force", "volume delete own --purge"]
    {
        cluster.run(command)?;
    }
    soon("its stream to be closed", || {
        let reply =
            evil.ask(db, stream, Request::Check { epoch, id: 1, within: Default::default() })?;
        Ok(matches!(reply, Reply::Closed(_)).then_some(()))
    })?;
    assert_eq!(evil.ask_anew(db, OPEN)?.1, Reply::Closed(Closure::Fenced));

    save(&mut open(&cluster, "image")?, &secret)?;
    cluster.run("snapshot delete image@public")?;
    crate::support::await_merge(&cluster, "image")?;
    ensure!(evil.read_parent(parent, own)?.is_none(), "it reads a deleted clone's parent");
    cluster.finish()
}

#[test]
fn what_a_hypervisor_says_of_itself_misleads_no_operator_and_no_destination() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    let others = cluster.volume("db", "--size 1M")?.to_string();
    cluster.run("volume create own --size 1M")?;
    let mut evil = Hypervisor::start(&cluster)?;
    let (file, grant) = (evil.file.clone(), evil.attach("own")?.0);

    // The destination has the common cluster file and its own credential, as the guide installs it.
    let (host, credential) = (tempfile::tempdir()?, "credentials/hypervisor-gateway1.pem");
    std::fs::create_dir(host.path().join("credentials"))?;
    std::fs::copy(cluster.dir().join(credential), host.path().join(credential))?;
    let text = std::fs::read_to_string(cluster.dir().join("cluster.toml"))?;
    let common: Vec<_> = text.lines().filter(|line| !line.starts_with("gateway =")).collect();
    std::fs::write(host.path().join("cluster.toml"), common.join("\n"))?;
    let own = VolumeReport { serial: u64::MAX, ..serving(grant.volume.id, grant.generation, None) };
    let seems_to_serve = report(u64::MAX, vec![own]);
    // A command gives up on a holder that does not report.
    let run = |evil: &mut Hypervisor, arguments: &str| {
        let mut command = cluster.command(arguments);
        let running = std::thread::spawn(move || shell::run(&mut command));
        while !running.is_finished() {
            for manager in managers(&file) {
                evil.lane.exchange(manager, [seems_to_serve.clone()])?;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        running.join().expect("it does not panic")
    };
    let there = |evil: &mut Hypervisor| {
        let own = format!("own --cluster {}/cluster.toml", host.path().display());
        anyhow::Ok((
            run(evil, &format!("volume uri {own}"))?,
            run(evil, &format!("volume qemu-args {own}"))?,
        ))
    };
    run(&mut evil, "volume uri own --gateway gateway1")?;
    let honest = there(&mut evil)?;
    let socket = others.split_once("socket=").context("no socket")?.1;
    ensure!(honest.0.contains(&socket.replace("db.sock", "own.sock")), "{honest:?}");
    evil.register(2, socket)?;
    evil.lane.exchange(MANAGER, [start_lane(EVIL, 3, "/x -drive file=/etc/shadow -name x")])?;
    await_audit(&cluster, "hypervisor-evil", "odd characters")?;
    assert_eq!(there(&mut evil)?, honest);

    // A gateway's id is no cryptographic hash, so another text can be found that has it too.
    let padding = "x".repeat(1_400_832 - 68);
    let alias =
        format!("\x1b[2J{padding}mmihbilpiafaofimfengcejickpooiccclhofajimlgcidohedlgbfdlmbmoecpd");
    assert_eq!(GatewayId::named(&alias), GatewayId::named(EVIL));
    ensure!(evil.lane.exchange(MANAGER, [start_lane(&alias, 4, "/run")])?.is_none());

    // No core sees these, so the fuzzer's test of every field does not send them.
    let shard = shard_of(&cluster, "server1")?;
    for text in [String::new(), "\x1b[2J\n".repeat(800), "x".repeat(200_000)] {
        let culprits = [
            Culprit::Stranger,
            Culprit::Named(text.clone()),
            Culprit::Gateway(GatewayId(u64::MAX)),
        ];
        let refusals = culprits.into_iter().zip([0, 1, u64::MAX]).map(|(who, at)| {
            Notice::Refusal(Refusal { at, who, what: text.clone(), why: text.clone() })
        });
        let renewals = [0, 1, 65].map(|length| {
            let chain = vec![text.as_bytes()[..text.len().min(3000)].to_vec(); length];
            Notice::Renewal(Renewal {
                chain,
                signature: text.as_bytes()[..text.len() / 4].to_vec(),
            })
        });
        for notice in refusals.chain(renewals).chain([Notice::Probe]) {
            for place in [MANAGER, shard] {
                soon("it to be heard", || Ok(evil.lane.is_heard_by(place)?.then_some(())))?;
                evil.lane.exchange(place, [Message::Notice(notice.clone())])?;
            }
        }
    }

    cluster.run("credential revoke hypervisor-evil")?;
    for command in ["status", "volume list", "status --json", "audit"] {
        let shell::Finished { stdout, stderr, .. } = shell::attempt(&mut cluster.command(command))?;
        let is_tame = stdout.len() < MIB && !stdout.contains('\x1b');
        ensure!(is_tame && !stderr.contains("panicked"), "`{command}` is spoilt");
    }
    save(&mut open(&cluster, "db")?, &noise(1, MIB))?;
    cluster.finish()
}

/// The most by which any process of this role has grown during `work`, at any instant.
fn growth(cluster: &Cluster, role: Role, work: impl FnOnce() -> Result<()>) -> Result<u64> {
    let mut processes = cluster.processes()?;
    processes.retain(|it| it.role == role);
    let peaks = || processes.iter().map(|it| it.memory_bytes("VmHWM").context("it has stopped"));
    let before = peaks().collect::<Result<Vec<_>>>()?;
    work()?;
    peaks().zip(before).try_fold(0, |most, (now, before)| Ok(most.max(now?.saturating_sub(before))))
}

#[test]
fn a_hypervisor_neither_exhausts_nor_stalls_servers() -> Result<()> {
    let cluster = Cluster::up(one_drive_each())?;
    let (mut neighbour, data) = (connect(&cluster.volume("db", "--size 8M")?)?, noise(1, 8 * MIB));
    save(&mut neighbour, &data)?;
    volume_with(&cluster, "own", &noise(2, MIB))?;
    eventually("the detach", || cluster.run("volume detach own").map(Some))?;
    let mut evil = Hypervisor::start(&cluster)?;
    let key = evil.attach("own")?.1.remove(0);

    // It needs no permit, and each empty list takes 24 bytes once it is decoded.
    let chain = vec![Vec::new(); 8 << 20];
    let frame = Message::Notice(Notice::Renewal(Renewal { chain, signature: Vec::new() }));
    let grown = growth(&cluster, Role::Server, || {
        let attack = |lane: &mut Intruder, place| lane.exchange(place, [frame.clone()]).map(drop);
        under_attack((&evil.file, &[key.place()]), attack, || save(&mut neighbour, &data))
    })?;
    ensure!(grown < 128 << 20, "a frame took {grown} bytes of a server");

    // Eight lanes ask for 2 GiB, and collect nothing. The first keeps within the stream's window.
    let mut lanes =
        (1..=8).map(|it| Intruder::lane(&evil.file, EVIL, it)).collect::<Result<Vec<_>>>()?;
    for lane in &mut lanes {
        soon("it to be heard", || Ok(lane.is_heard_by(key.place())?.then_some(())))?;
    }
    let (mut stream, epoch) = evil.open(&key)?;
    let read =
        |count| Request::Read { epoch, read: key.read(LayerId(0), Layers::default(), count) };
    ensure!(data_in(evil.ask(&key, stream, read(256))?).is_some());
    let grown = growth(&cluster, Role::Server, || {
        for turn in 0..512 {
            lanes[turn % 8].send(key.place(), vec![key.message(stream, read(256)); 4]);
            evil.lane.send(key.place(), [key.message(stream, read(1))]);
            // Once the gateway is over its budget, nothing more is read from it.
            if let Some(Message::ToLane(answer)) = evil.lane.listen(Duration::from_millis(10))?
                && answer.stream == stream
                && matches!(answer.reply, Reply::Closed(_))
            {
                // A busy server has let it overrun the window after all.
                stream.number += 1;
                evil.lane.send(key.place(), [key.message(stream, OPEN)]);
                while evil.lane.listen(Duration::from_millis(50))?.is_some() {}
            }
        }
        save(&mut neighbour, &data)
    })?;
    eprintln!("reads that nobody collects took {} MiB of a server", grown >> 20);
    ensure!(grown < 768 << 20, "reads that nobody collects took {grown} bytes of a server");
    expect_at(&mut neighbour, 0, &data)?;
    cluster.finish()
}

/// Each step for a volume that does not exist once became a task that waited for etcd.
#[test]
fn a_hypervisor_does_not_starve_managers() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let (uri, data) = (cluster.volume("db", "--size 16M")?, noise(1, 16 * MIB));
    let file = Hypervisor::start(&cluster)?.file;
    let flood = report(u64::MAX, vec![serving(VolumeId(1), 0, Some(Move::Withdraw)); 40_000]);
    let attack = |lane: &mut Intruder, place| {
        lane.exchange(place, [flood.clone()])?.context("it is not heard").map(drop)
    };
    under_attack((&file, &vec![managers(&file); 4].concat()), attack, || {
        for (victim, is_restarted) in [("gateway1", true), ("server1", false)] {
            cluster.kill(&[victim])?;
            let began = Instant::now();
            if is_restarted {
                cluster.start(&[victim])?;
            }
            soon("a commit in every group", || save(&mut connect(&uri)?, &data).map(Some))?;
            let waited = began.elapsed();
            ensure!(waited < Duration::from_secs(20), "after {victim}, a guest waited {waited:?}");
        }
        Ok(())
    })?;
    cluster.finish()
}

/// Nothing signs the revision in a lane's report, and a rebuilt map was once numbered from above it.
#[test]
fn a_hypervisor_does_not_number_a_rebuilt_map() -> Result<()> {
    let mut cluster = Cluster::up(one_drive_each())?;
    let data = noise(1, MIB);
    volume_with(&cluster, "db", &data)?;
    let file = Hypervisor::start(&cluster)?.file;
    let lie = report(u64::MAX - (1 << 32) - 29, Vec::new());
    let attack = |lane: &mut Intruder, place| lane.exchange(place, [lie.clone()]).map(drop);
    for places in [managers(&file), Vec::new()] {
        under_attack((&file, &places), attack, || {
            let members = destroy_etcd(&mut cluster)?;
            cluster.start(&members)?;
            rebuild(&cluster)
        })?;
        cluster.wait_healthy()?;
        for number in 0..30 {
            cluster.run(&format!("volume create new{}-{number} --size 1M", places.len()))?;
        }
    }
    cluster.kill(&["gateway1"])?;
    cluster.start(&["gateway1"])?;
    expect_at(&mut open(&cluster, "db")?, 0, &data)?;
    cluster.finish()
}
