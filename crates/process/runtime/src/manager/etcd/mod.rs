//! The real etcd, behind the core's requests and events.
//!
//! Invariant: nothing waits to find out that a member is dead. A transaction that is stuck goes to
//! the next member as well, as another [`attempt`], and every member is watched at once.

mod compaction;
mod pages;
#[cfg(test)]
mod tests;

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, Error, EventType, Identity, KeyValue,
    KvClient, ResponseHeader, TlsOptions, Txn, TxnOp, TxnOpResponse, TxnResponse, WatchClient,
    WatchOptions,
};
use holdfast_manager::etcd::{Change, Entry, Event, Request, Revision, Swap, attempt};
use tokio::runtime::Runtime;
use tokio::sync::{Mutex, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout_at};

use self::compaction::Compaction;
use self::pages::Pages;
use super::inbox::{Input, Sender};
use super::{StartError, probes};
use crate::EtcdAccess;

/// What was forwarded to a leader that has just died is lost without an error, so asking again is
/// the only way to meet the new leader promptly.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(60);
/// Writes that were sent so close together may reach the leader in either order.
const OVERTAKEN_WITHIN: Duration = Duration::from_millis(5);
const MOST_ATTEMPTS: u16 = 7;
const TRANSACTION_LIFE: Duration = Duration::from_secs(6);
const KEEP_ALIVE: Duration = Duration::from_secs(2);
const REWATCH_AFTER: Duration = Duration::from_millis(200);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// Of a watch. If one that is catching up meets a larger batch, the core loads the map again.
const LARGEST_MESSAGE_BYTES: usize = 256 << 20;

pub struct Etcd {
    pub runtime: Runtime,
    cluster: Arc<Cluster>,
    /// With the id of its load.
    following: Option<(u64, JoinHandle<()>)>,
}

struct Cluster {
    members: Vec<Member>,
    /// The member that answered last.
    favourite: AtomicUsize,
    /// When the last write to be answered was sent, and when it was answered.
    progress: watch::Sender<(Instant, Instant)>,
    quiet_until: AtomicU64,
    core: Sender,
}

struct Member {
    url: String,
    kv: KvClient,
    watch: WatchClient,
}

struct Answer<'a> {
    member: &'a Member,
    revision: Revision,
    /// The member had all that the transaction required.
    was_applied: bool,
}

impl Etcd {
    /// Connects lazily, so etcd may start later.
    pub fn start(access: &EtcdAccess, runtime: Runtime, core: Sender) -> Result<Self, StartError> {
        let options = connect_options(access)?;
        let mut members = Vec::new();
        for url in &access.endpoints {
            let client = runtime.block_on(Client::connect([url], Some(options.clone())));
            let client = client.map_err(|error| StartError::Etcd(format!("{url}: {error}")))?;
            runtime.spawn(probes::follow_member(members.len(), client.clone(), core.clone()));
            members.push(Member {
                url: url.clone(),
                kv: client.kv_client(),
                watch: client.watch_client().max_decoding_message_size(LARGEST_MESSAGE_BYTES),
            });
        }
        if members.is_empty() {
            return Err(StartError::Etcd("it lists no endpoints".to_owned()));
        }
        let progress = watch::Sender::new((Instant::now(), Instant::now()));
        let cluster =
            Cluster { members, favourite: 0.into(), progress, quiet_until: 0.into(), core };
        Ok(Self { runtime, cluster: Arc::new(cluster), following: None })
    }

    /// The watch goes on there. The core sees to any change or answer that is lost in between.
    pub fn replace_with(&mut self, next: Self) {
        let Self { runtime, following, .. } = std::mem::replace(self, next);
        runtime.shutdown_background();
        following.into_iter().for_each(|(id, _)| self.send(Request::Load { id }));
    }

    pub fn send(&mut self, request: Request) {
        let cluster = Arc::clone(&self.cluster);
        match request {
            Request::Load { id } => {
                self.following.take().inspect(|(_, task)| task.abort());
                self.following = Some((id, self.runtime.spawn(cluster.follow(id))));
            }
            Request::Transact { id, requires, swaps } => {
                self.runtime.spawn(async move {
                    let answer = cluster.transact(&requires, &swaps).await;
                    let event =
                        answer.map(|Answer { revision, was_applied, .. }| match was_applied {
                            true => Event::Done { id, revision },
                            false => Event::Diverged { id },
                        });
                    cluster.tell(event.unwrap_or(Event::Failed { id })).await;
                });
            }
        }
    }
}

impl Cluster {
    async fn tell(&self, event: Event) {
        self.core.send(Input::Etcd(event)).await;
    }

    /// The first answer that any member gives.
    async fn transact(
        &self,
        requires: &[(String, Revision)],
        swaps: &[Swap],
    ) -> Option<Answer<'_>> {
        let (first, sent) = (self.favourite.load(Relaxed), Instant::now());
        let mut attempts = JoinSet::new();
        for number in 0..MOST_ATTEMPTS {
            let index = (first + usize::from(number)) % self.members.len();
            let mut kv = self.members[index].kv.clone();
            let txn = transaction(requires.to_vec(), attempt(swaps, number));
            attempts.spawn(async move { (index, kv.txn(txn).await) });
            let last = number + 1 == MOST_ATTEMPTS;
            let patience = if last { TRANSACTION_LIFE } else { ASK_AGAIN_AFTER };
            let mut deadline = Instant::now() + patience;
            while Instant::now() < deadline {
                let Ok(joined) = timeout_at(deadline, attempts.join_next()).await else {
                    // Behind earlier writes that are being answered, a repeat would only lengthen the queue.
                    let (earlier, answered) = *self.progress.borrow();
                    if earlier < sent + OVERTAKEN_WITHIN {
                        deadline = answered + ASK_AGAIN_AFTER;
                    }
                    continue;
                };
                let Some(Ok((index, answer))) = joined else { break };
                match answer.and_then(|it| Ok((revision_of(it.header())?, had_requirements(&it)))) {
                    Ok((revision, was_applied)) => {
                        self.favourite.store(index, Relaxed);
                        if !swaps.is_empty() {
                            self.progress.send_replace((sent, Instant::now()));
                        }
                        return Some(Answer {
                            member: &self.members[index],
                            revision,
                            was_applied,
                        });
                    }
                    Err(error) => self.complain(&self.members[index], &error),
                }
                if !last {
                    break;
                }
            }
        }
        None
    }

    /// Sends a snapshot, and then changes until it is aborted.
    async fn follow(self: Arc<Self>, id: u64) {
        let Some((revision, entries)) = self.snapshot(id).await else {
            return self.tell(Event::Failed { id }).await;
        };
        self.tell(Event::Snapshot { id, revision, entries }).await;
        let told = Arc::new(Mutex::new((revision, Compaction::after(revision))));
        let mut watches = JoinSet::new();
        for index in 0..self.members.len() {
            let (cluster, told) = (Arc::clone(&self), Arc::clone(&told));
            watches.spawn(async move {
                loop {
                    if let Err(error) = cluster.watch(&cluster.members[index], &told).await {
                        cluster.complain(&cluster.members[index], &error);
                    }
                    sleep(REWATCH_AFTER).await;
                }
            });
        }
        watches.join_next().await;
    }

    async fn snapshot(&self, id: u64) -> Option<(Revision, Vec<Entry>)> {
        // If the members have forked and this side's map is refused, the next load tries another.
        self.favourite.fetch_add(1, Relaxed);
        let Answer { member, revision, .. } = self.transact(&[], &[]).await?;
        let (mut pages, mut entries, mut bytes) =
            (Pages::new(member.kv.clone(), revision), Vec::new(), 0);
        self.tell(Event::Loading { id, bytes }).await;
        while let Some(page) =
            pages.next().await.inspect_err(|it| self.complain(member, it)).ok()?
        {
            bytes += page.iter().map(Entry::size_bytes).sum::<usize>();
            entries.extend(page);
            self.tell(Event::Loading { id, bytes }).await;
        }
        Some((revision, entries))
    }

    /// `told` is the last revision that any member's watch has passed on. All keys are watched,
    /// ours or not, so that the core sees every revision and can tell a gap.
    async fn watch(
        &self,
        member: &Member,
        told: &Mutex<(Revision, Compaction)>,
    ) -> Result<(), Error> {
        let next = told.lock().await.0 as i64 + 1;
        let options = WatchOptions::new().with_all_keys().with_start_revision(next);
        let mut stream = member.watch.clone().watch("", Some(options)).await?;
        while let Some(message) = stream.message().await?.filter(|message| !message.canceled()) {
            let modified =
                |event: &etcd_client::Event| event.kv().map_or(0, KeyValue::mod_revision);
            for events in message.events().chunk_by(|a, b| modified(a) == modified(b)) {
                let revision = modified(&events[0]) as Revision;
                // Held while waiting to tell, or another member's next revision could get in first.
                let (told, compaction) = &mut *told.lock().await;
                if *told < revision {
                    *told = revision;
                    let changes: Vec<_> = events.iter().filter_map(change_of).collect();
                    if let Some(old) = compaction.note(revision, &changes) {
                        // It fails if another manager has gone further, or else the next makes up.
                        let mut kv = member.kv.clone();
                        tokio::spawn(async move { kv.compact(old as i64, None).await.is_ok() });
                    }
                    self.tell(Event::Changed { revision, changes }).await;
                }
            }
        }
        Ok(())
    }

    fn complain(&self, member: &Member, error: &Error) {
        let now = crate::now();
        if now.0 >= self.quiet_until.load(Relaxed) {
            self.quiet_until.store((now + COMPLAIN_EVERY).0, Relaxed);
            tracing::warn!("etcd member {}: {}", member.url, probes::reason(error));
        }
    }
}

pub fn connect_options(access: &EtcdAccess) -> Result<ConnectOptions, StartError> {
    let read = |path: &Path| {
        fs::read(path).map_err(|cause| StartError::Credential { path: path.into(), cause })
    };
    let tls = TlsOptions::new()
        .ca_certificate(Certificate::from_pem(read(&access.ca)?))
        .identity(Identity::from_pem(read(&access.certificate)?, read(&access.key)?));
    Ok(ConnectOptions::new()
        .with_tls(tls)
        .with_connect_timeout(KEEP_ALIVE)
        .with_keep_alive(KEEP_ALIVE * 3, KEEP_ALIVE))
}

/// Each swap is a transaction of its own inside the batch, so that one conflict sinks no other. A guard costs
/// etcd a read, so those that swaps share are checked only once.
fn transaction(requires: Vec<(String, Revision)>, mut swaps: Vec<Swap>) -> Txn {
    let since = |(key, at)| Compare::mod_revision(key, CompareOp::Greater, at as i64 - 1);
    let exactly = |(key, at)| Compare::mod_revision(key, CompareOp::Equal, at as i64);
    let requires = Vec::from_iter(requires.into_iter().map(since));
    let Some(last) = swaps.last() else {
        // etcd would answer an empty transaction from the member's own state, however old.
        return Txn::new().when(requires).and_then([TxnOp::get("holdfast", None)]);
    };
    let mut shared = last.guards.clone();
    shared.retain(|guard| swaps.iter().all(|swap| swap.guards.contains(guard)));
    swaps.iter_mut().for_each(|swap| swap.guards.retain(|it| !shared.contains(it)));
    let nest = |guards: &[(String, Revision)], operations: Vec<TxnOp>| {
        let guards = Vec::from_iter(guards.iter().cloned().map(exactly));
        TxnOp::txn(Txn::new().when(guards).and_then(operations))
    };
    let operation = |change: Change| match change.value {
        Some(value) => TxnOp::put(change.key, value, None),
        None => TxnOp::delete(change.key, None),
    };
    let writes = |swap: &mut Swap| Vec::from_iter(swap.writes.drain(..).map(operation));
    // A drive's proposals come together, and each has that drive's start as its second guard.
    let is_plain = |it: &Swap| (it.guards.len(), it.writes.len()) == (2, 1);
    let are_alike = |a: &Swap, b: &Swap| is_plain(a) && is_plain(b) && a.guards[1] == b.guards[1];
    let nested = Vec::from_iter(swaps.chunk_by_mut(are_alike).map(|alike| {
        let common = usize::from(alike.len() > 1);
        let mut each = Vec::from_iter(alike.iter_mut().map(|swap| {
            let writes = writes(swap);
            nest(&swap.guards[..swap.guards.len() - common], writes)
        }));
        if common == 0 { each.remove(0) } else { nest(&alike[0].guards[1..], each) }
    }));
    let all = Vec::from_iter(requires.iter().cloned().chain(shared.into_iter().map(exactly)));
    Txn::new().when(all).and_then(nested).or_else([TxnOp::txn(Txn::new().when(requires))])
}

fn had_requirements(answer: &TxnResponse) -> bool {
    let has_succeeded = |it| matches!(it, TxnOpResponse::Txn(it) if it.succeeded());
    answer.succeeded() || answer.op_responses().into_iter().any(has_succeeded)
}

fn revision_of(header: Option<&ResponseHeader>) -> Result<Revision, Error> {
    let revision = header.and_then(|header| Revision::try_from(header.revision()).ok());
    revision.ok_or_else(|| Error::Internal("an answer without a revision".to_owned()))
}

fn change_of(event: &etcd_client::Event) -> Option<Change> {
    let kv = event.kv()?;
    let value = (event.event_type() == EventType::Put).then(|| kv.value().to_vec());
    Some(Change { key: key_of(kv), value })
}

fn key_of(kv: &KeyValue) -> String {
    String::from_utf8_lossy(kv.key()).into_owned()
}
