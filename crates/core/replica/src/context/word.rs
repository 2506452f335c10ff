//! What a shard knows of its followers' shards, so that word which one group has had serves them all.
//!
//! Invariant: word is dated from when its question was sent, and speaks only for the copies that have
//! followed under the [`Stint`] that came with it. So it needs no message to arrive, or to keep its order.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use holdfast_block::{DriveId, GroupId, Time};
use holdfast_map::ShardId;
use holdfast_wire::peer::Stint;
use rustc_hash::FxHashMap;

/// A primary that has checks to answer.
type Listener = (DriveId, GroupId);

pub struct Word {
    own_stint: Arc<AtomicU64>,
    shards: FxHashMap<ShardId, Follower>,
    /// Those whose word has come.
    woken: Vec<Listener>,
}

#[derive(Default)]
struct Follower {
    /// It has had that stint at that time, or since.
    heard: Option<(Stint, Time)>,
    hailed_at: Option<Time>,
    /// Each with the oldest word that is of use to it.
    listeners: Vec<(Listener, Time)>,
}

/// A copy holds one while it follows an epoch. However that ends, its shard's stint ends too.
pub struct Presence(Arc<AtomicU64>);

impl Drop for Presence {
    fn drop(&mut self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

impl Word {
    pub fn new(entropy: u64) -> Self {
        let own_stint = Arc::new(entropy.into());
        Self { own_stint, shards: FxHashMap::default(), woken: Vec::new() }
    }

    pub fn own_stint(&self) -> Stint {
        Stint(self.own_stint.load(Ordering::Relaxed))
    }

    pub fn presence(&self) -> Presence {
        Presence(self.own_stint.clone())
    }

    /// Nobody's word of this shard then speaks for any of its copies, until each has been heard again.
    pub fn end_stint(&self) {
        drop(self.presence());
    }

    pub fn of(&self, shard: ShardId) -> Option<(Stint, Time)> {
        self.shards.get(&shard)?.heard
    }

    /// The shard has answered something that this process sent at `as_of`.
    pub fn note(&mut self, shard: ShardId, stint: Stint, as_of: Time) {
        let follower = self.shards.entry(shard).or_default();
        if follower.heard.is_none_or(|(_, known)| known <= as_of) {
            follower.heard = Some((stint, as_of));
            let served = follower.listeners.extract_if(.., |(_, needs)| *needs <= as_of);
            self.woken.extend(served.map(|(listener, _)| listener));
        }
    }

    pub fn handle_hailed(&mut self, shard: ShardId, stint: Stint, sent: Time) {
        // Any other was meant for an earlier process.
        if self.shards.get(&shard).is_some_and(|it| Some(sent) <= it.hailed_at) {
            self.note(shard, stint, sent);
        }
    }

    /// Has the listener woken by word as of `needs` or later. Returns when the shard was last hailed.
    pub fn listen(&mut self, shard: ShardId, listener: Listener, needs: Time) -> &mut Option<Time> {
        let follower = self.shards.entry(shard).or_default();
        if follower.listeners.iter().all(|&(it, _)| it != listener) {
            follower.listeners.push((listener, needs));
        }
        &mut follower.hailed_at
    }

    pub fn next_woken(&mut self) -> Option<Listener> {
        self.woken.pop()
    }

    pub fn retain(&mut self, is_peer: impl Fn(&ShardId) -> bool) {
        self.shards.retain(|shard, _| is_peer(shard));
    }
}
