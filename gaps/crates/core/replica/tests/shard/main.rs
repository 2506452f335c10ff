//! One shard on simulated drives, with no cluster around it.

mod duplicates;
mod embargoes;
mod formats;
mod old_maps;
mod opening;
mod probes;
mod scrub;
mod shared_device;
mod starts;
mod stints;
mod twins;

use holdfast_block::{ChecksumKey, ClusterId, DriveId, Time};
use holdfast_drive::sim::{SimConfig, SimDrive};
use holdfast_drive::{Drive, blocking};
use holdfast_map::{Endpoint, ManagerId, PermitKey, ServerId, ShardId};
use holdfast_replica::{Bay, Claims, Config, Shard, Timing};
use holdfast_store::{Format, Identity, Owner, Tuning};
use holdfast_wire::control::{Claim, FromManager, Holder, ToManager};
use holdfast_wire::{Message, Node};

const BLOCKS: u64 = 1024;
const CLUSTER: ClusterId = ClusterId(1);
const HOST: &str = "host";

fn key() -> ChecksumKey {
    ChecksumKey::new([7; 32])
}

/// For [`new_shard`], or any other server on its host.
fn formatted(id: u64) -> SimDrive {
    formatted_for(Some(Owner { host: HOST.into(), server: None }), id)
}

fn formatted_for(owner: Option<Owner>, id: u64) -> SimDrive {
    formatted_as(owner, id, BLOCKS)
}

fn formatted_as(owner: Option<Owner>, id: u64, blocks: u64) -> SimDrive {
    let mut drive = SimDrive::new(blocks, SimConfig::default());
    let identity = Identity { cluster: CLUSTER, drive: DriveId(id), key: key() };
    let format = Format::owned_by(owner, blocks, identity, Tuning::for_drive(blocks)).unwrap();
    blocking::run(&mut drive, &mut Time(0), format).unwrap();
    drive
}

/// As a manager would. The shard's other messages are dropped while a drive waits for that.
fn answer_claims(shard: &mut Shard, now: Time, holder: Option<&Holder>) {
    let drives = shard.report().drives;
    if !drives.iter().any(|bay| bay.arrival.is_some_and(|it| !it.is_admitted)) {
        return;
    }
    for outgoing in Vec::from_iter(std::iter::from_fn(|| shard.poll_message())) {
        if let Message::ToManager(ToManager::Claim(Claim { nonce, drive, .. })) = outgoing.message {
            let answer = FromManager::Holder {
                nonce,
                drive,
                holder: holder.cloned(),
                marks: <_>::default(),
            };
            shard.handle_message(
                now,
                Endpoint::Manager(ManagerId(0)),
                Message::FromManager(answer),
            );
            shard.advance(now);
        }
    }
}

fn run(shard: &mut Shard, drives: &mut [SimDrive], now: &mut Time) {
    run_answering(shard, drives, now, |shard, now| answer_claims(shard, now, None));
}

fn run_answering(
    shard: &mut Shard,
    drives: &mut [SimDrive],
    now: &mut Time,
    answer: fn(&mut Shard, Time),
) {
    loop {
        shard.advance(*now);
        answer(shard, *now);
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
    shard_at((server, HOST), [127, 0, 0, 1], 0, claims, index)
}

fn shard_at(
    (server, host): (&str, &str),
    ip: [u8; 4],
    place: u64,
    claims: &Claims,
    index: u16,
) -> Shard {
    let config = Config {
        id: ShardId { server: ServerId::named(server), index },
        server: server.into(),
        host: host.into(),
        rack: "rack".into(),
        address: (ip, 7400).into(),
        place,
        cluster: CLUSTER,
        key: key(),
        permits: PermitKey::new([7; 32]),
        managers: vec![ManagerId(0)],
        timing: Timing::default(),
        recover: holdfast_replica::recover_in_place,
        claims: claims.clone(),
        entropy: 1 + (u64::from(index) << 32),
        build: Default::default(),
    };
    Shard::new(Time(0), config)
}
