//! What the transport adds to TCP: a write goes out on loopback and a short answer comes back.
//!
//! `cargo run --release -p holdfast-runtime --example round_trip`

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::thread;
use std::time::Duration;

use holdfast_block::{
    BLOCK_BYTES, Checksum, DriveId, Epoch, Extent, GroupId, LayerId, ObjectKey, Payload, VolumeId,
};
use holdfast_map::{Claim, Endpoint, ManagerId};
use holdfast_runtime::{ClusterFile, Encryption, Incoming, ManagerAddress, Reactor, listen, now};
use holdfast_trust::Role;
use holdfast_wire::stream::{self, Request, StreamId, ToPrimary};
use holdfast_wire::{Message, Outgoing};
use rustix::time::{ClockId, clock_gettime};

const ROUNDS: usize = 10_000;
const ANSWER_BYTES: usize = 32;
const ECHO: Endpoint = Endpoint::Manager(ManagerId(0));

fn main() -> io::Result<()> {
    println!("{:<22}{:>8}{:>8}{:>8}  (microseconds)", "", "p50", "p99", "CPU");
    let folder = tempfile::tempdir()?;
    for blocks in [1, 64] {
        let size = format!("{}K", blocks * 4);
        measure(&format!("{size} blocking TCP"), bare(blocks)?)?;
        for (name, encryption) in [("transport", Encryption::Never), ("TLS", Encryption::Always)] {
            measure(
                &format!("{size} {name}"),
                transport(blocks, encryption, &folder.path().join(format!("{size}-{name}")))?,
            )?;
        }
    }
    let mut idle = reactor(&cluster(folder.path(), Vec::new())?, 0, None)?;
    measure("a 50 us timer", || {
        let due = now() + Duration::from_micros(50);
        while idle.wait(Some(due))? < due {}
        Ok(())
    })
}

fn measure(name: &str, mut round: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let before = cpu();
    let timed = |_| {
        let began = now();
        round().map(|()| now() - began)
    };
    let mut waits = (0..ROUNDS).map(timed).collect::<io::Result<Vec<_>>>()?;
    waits.sort();
    let figures = [waits[ROUNDS / 2], waits[ROUNDS * 99 / 100], (cpu() - before) / ROUNDS as u32];
    let [p50, p99, cpu] = figures.map(|span| span.as_secs_f64() * 1e6);
    println!("{name:<22}{p50:>8.1}{p99:>8.1}{cpu:>8.1}");
    Ok(())
}

fn bare(blocks: u16) -> io::Result<impl FnMut() -> io::Result<()>> {
    let listener = listen(([127, 0, 0, 1], 0).into())?;
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    let mut far = listener.accept()?.0;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let data = vec![1; usize::from(blocks) * BLOCK_BYTES];
    let mut buffer = data.clone();
    thread::spawn(move || {
        while far.read_exact(&mut buffer).and_then(|()| far.write_all(&[0; ANSWER_BYTES])).is_ok() {
        }
    });
    Ok(move || near.write_all(&data).and_then(|()| near.read_exact(&mut [0; ANSWER_BYTES])))
}

fn cluster(folder: &Path, managers: Vec<ManagerAddress>) -> io::Result<ClusterFile> {
    let cluster = ClusterFile::generate(folder, managers, Vec::new());
    cluster.found_authority().map(|()| cluster).map_err(io::Error::other)
}

fn reactor(
    cluster: &ClusterFile,
    index: u16,
    listener: Option<TcpListener>,
) -> io::Result<Reactor> {
    let keyring = cluster.keyring(Role::Manager, &index.to_string()).map_err(io::Error::other)?;
    Reactor::new(Endpoint::Manager(ManagerId(index)), cluster, &keyring, listener)
}

fn transport(
    blocks: u16,
    encryption: Encryption,
    folder: &Path,
) -> io::Result<impl FnMut() -> io::Result<()> + use<>> {
    let listener = listen(([127, 0, 0, 1], 0).into())?;
    let wire = listener.local_addr()?;
    let cluster =
        ClusterFile { encryption, ..cluster(folder, vec![ManagerAddress { wire, http: wire }])? };
    let mut far = reactor(&cluster, 0, Some(listener))?;
    thread::spawn(move || {
        while far.wait(None).is_ok() {
            while let Some(Incoming::Message(to, _)) = far.receive() {
                far.send(Outgoing { to, address: None, message: Message::Pong { sent: 0 } });
            }
            far.flush();
        }
    });
    let mut near = reactor(&cluster, 1, None)?;
    let message = write_of(blocks);
    Ok(move || {
        near.send(Outgoing { to: ECHO, address: None, message: message.clone() });
        near.flush();
        while near.receive().is_none() {
            near.wait(None)?;
        }
        Ok(())
    })
}

fn write_of(count: u16) -> Message {
    let (volume, blocks) = (VolumeId(1), usize::from(count));
    let bytes = vec![1; blocks * BLOCK_BYTES].into();
    let write = stream::Write {
        epoch: Epoch::default(),
        number: 1,
        extent: Extent {
            object: ObjectKey { volume, layer: LayerId(0), index: 0 },
            first: 0,
            count,
        },
        payload: Some(Payload { checksums: vec![Checksum(1); blocks], bytes }),
        merge: None,
        parent_relation: stream::ParentRelation::Ground,
        proof: None,
        acknowledged: false,
        report_held: false,
        heavy: false,
    };
    let stream = StreamId { group: GroupId(1), volume, claim: Claim::default(), number: 1 };
    Message::ToPrimary(ToPrimary {
        drive: DriveId(1),
        start: Default::default(),
        stream,
        request: Request::Write(write),
        permit: None,
    })
}
