//! One shard on simulated drives, with no cluster around it.

mod embargoes;
mod formats;
mod old_maps;
mod opening;
mod probes;
mod scrub;
mod shared_device;
mod twins;

use holdfast_block::{ChecksumKey, ClusterId, DriveId, Time};
use holdfast_drive::sim::{SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_map::{ManagerId, PermitKey, ServerId, ShardId};
use holdfast_replica::{Bay, Claims, Config, Shard, Timing};
use holdfast_store::{Format, Identity};
use holdfast_wire::Node;

const BLOCKS: u64 = 1024;
const CLUSTER: ClusterId = ClusterId(1);

fn key() -> ChecksumKey {
    ChecksumKey::new([7; 32])
}

fn formatted(id: u64) -> SimDrive {
    let mut drive = SimDrive::new(BLOCKS, SimConfig::default());
    let identity = Identity { cluster: CLUSTER, drive: DriveId(id), key: key() };
    blocking::run(&mut drive, &mut Time(0), Format::new(BLOCKS, identity).unwrap()).unwrap();
    drive
}

/// It bears the mark of [`new_shard`], which will not wait for it whatever is written to its store.
fn marked() -> SimDrive {
    let (mut shard, mut drives) = (new_shard(), [formatted(1)]);
    shard.add_drive("new".into(), BLOCKS, Default::default());
    run(&mut shard, &mut drives, &mut Time(0));
    let [drive] = drives;
    drive
}

fn run(shard: &mut Shard, drives: &mut [SimDrive], now: &mut Time) {
    loop {
        shard.advance(*now);
        while let Some((bay, request)) = shard.poll_io() {
            drives[bay.0].submit(*now, request);
        }
        let mut is_idle = true;
        for (bay, drive) in drives.iter_mut().enumerate() {
            if let Some(completion) = blocking::wait(drive, now) {
                shard.handle_completion(*now, Bay(bay), completion);
                is_idle = false;
            }
        }
        if is_idle {
            return;
        }
    }
}

fn new_shard() -> Shard {
    shard_of(&Claims::default(), 0)
}

/// One of the shards of the server that has these claims.
fn shard_of(claims: &Claims, index: u16) -> Shard {
    shard_on("server", claims, index)
}

fn shard_on(server: &str, claims: &Claims, index: u16) -> Shard {
    shard_at(server, [127, 0, 0, 1], 0, claims, index)
}

fn shard_at(server: &str, ip: [u8; 4], place: u64, claims: &Claims, index: u16) -> Shard {
    let config = Config {
        id: ShardId { server: ServerId::named(server), index },
        server: server.into(),
        rack: "rack".into(),
        address: (ip, 7400).into(),
        place,
        shards: 1,
        cluster: CLUSTER,
        key: key(),
        permits: PermitKey::new([7; 32]),
        managers: vec![ManagerId(0)],
        timing: Timing::default(),
        tuning: holdfast_store::Tuning::for_drive,
        recover: holdfast_replica::recover_in_place,
        claims: claims.clone(),
        entropy: 1 + (u64::from(index) << 32),
    };
    Shard::new(Time(0), config)
}
