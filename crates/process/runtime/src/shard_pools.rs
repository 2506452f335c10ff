//! Which of a server's shards gets each drive.
//!
//! A shard's drives share its timers and its liveness proofs, so a slow pool's would hold up a fast one's.
//!
//! Invariant: this is only about speed. Any drive works in any shard, so a pool that cannot be read in time is guessed.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use holdfast_block::BLOCK_BYTES;
use holdfast_map::PoolId;

/// A drive that hangs must not hold up the others' start.
const READ_LIMIT: Duration = Duration::from_millis(250);

/// Of each drive. One that does not say is taken to be like the first that does.
pub fn pools_of(paths: &[PathBuf]) -> Vec<PoolId> {
    let begin = |path: &PathBuf| {
        let (path, (sender, receiver)) = (path.clone(), mpsc::channel());
        thread::spawn(move || {
            let mut start = [0; 2 * BLOCK_BYTES];
            File::open(path).ok()?.read_exact_at(&mut start, 0).ok()?;
            sender.send(PoolId::named(&holdfast_store::pool_in(&start)?)).ok()
        });
        receiver
    };
    let (begun, deadline) = (Vec::from_iter(paths.iter().map(begin)), Instant::now() + READ_LIMIT);
    let said = begun
        .iter()
        .map(|it| it.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok());
    let said = Vec::from_iter(said);
    let usual = said.iter().flatten().next().copied().unwrap_or_default();
    said.into_iter().map(|it| it.unwrap_or(usual)).collect()
}

/// Each drive's shard. Pools share one only if there are fewer shards than pools.
pub fn deal(drives: &[PoolId], shards: usize) -> Vec<usize> {
    let mut own = BTreeMap::from_iter(drives.iter().map(|&it| (it, Vec::new())));
    let pools = own.len();
    for shard in 0..shards.max(pools) {
        let drives_in = |pool| drives.iter().filter(|&&it| it == pool).count();
        let crowding = |(pool, its): &(&PoolId, &mut Vec<usize>)| {
            (its.is_empty(), drives_in(**pool) * shards / its.len().max(1))
        };
        own.iter_mut().max_by_key(crowding).into_iter().for_each(|it| it.1.push(shard % shards));
    }
    let shard_of = |(at, pool): (usize, &PoolId)| {
        own[pool][drives[..at].iter().filter(|it| *it == pool).count() % own[pool].len()]
    };
    drives.iter().enumerate().map(shard_of).collect()
}

#[test]
fn shards_are_shared_out_by_pool() {
    let deal =
        |pools: &[u32], shards| deal(&Vec::from_iter(pools.iter().map(|&it| PoolId(it))), shards);
    assert_eq!(deal(&[0; 6], 4), [0, 1, 2, 3, 0, 1]);
    assert_eq!(deal(&[0, 0, 0, 0, 0, 0, 7, 7], 4), [0, 2, 3, 0, 2, 3, 1, 1]);
    assert_eq!(deal(&[0, 7, 9], 1), [0, 0, 0]);
}
