//! Keeps asking the other managers and etcd's members how they are, and tells the core.
//!
//! Invariant: each is asked by a task of its own, so one that is frozen delays news of no other.
//! Silence counts against a peer only if this process was running to hear it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use etcd_client::{Client as EtcdClient, Error};
use holdfast_manager::api::{EtcdDatabase, Peer, PeerCondition, PeerState};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::access::Access;
use super::inbox::{Input, Sender};
use crate::client::Client;
use crate::{ClusterFile, now};

/// Between questions that nobody is waiting for. The client drops a connection that idles for longer.
const PERIOD: Duration = Duration::from_millis(1500);
/// However many calls are waiting.
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(2);

/// The connection is kept, because handshakes would be most of a manager's work. It is made afresh
/// when the keyring changes, or it would go on showing this manager's old credential.
pub async fn follow_manager(index: usize, cluster: ClusterFile, access: Arc<Access>, core: Sender) {
    let (keyring, mut is_first) = (&access.keyring, true);
    let connect = || {
        let client = Client::with_keyring(&cluster, Ok(keyring.clone()));
        (keyring.changes(), client.of_each_manager().swap_remove(index))
    };
    let (mut kept, has_given_marks) = (connect(), &AtomicBool::new(false));
    let inbox = &core.clone();
    let probe = || {
        if kept.0 != keyring.changes() {
            kept = connect();
        }
        let client = kept.1.clone();
        let (access, is_first) = (access.clone(), std::mem::take(&mut is_first));
        async move {
            let wants_marks = !has_given_marks.load(Ordering::Relaxed);
            let ask = move || {
                let readiness = client.readiness(PATIENCE);
                // etcd may be out of reach, or have lost them.
                let revoked = readiness.is_ok().then(|| client.revocations(PATIENCE)).flatten();
                access.keyring.revoke(revoked.into_iter().flatten());
                if is_first {
                    access.note_manager_asked();
                }
                let marks = (wants_marks && readiness.is_ok()).then(|| client.marks(PATIENCE));
                (readiness, marks.flatten())
            };
            let Ok((readiness, marks)) = spawn_blocking(ask).await else {
                return PeerState::default();
            };
            if let Some(marks) = marks {
                inbox.send(Input::MarksOf(index, marks)).await;
                has_given_marks.store(true, Ordering::Relaxed);
            }
            match readiness {
                Ok(Ok(())) => PeerState::ready(),
                Ok(Err(refusal)) => PeerCondition::NotReady.because(refusal.message),
                Err(silence) => PeerCondition::Silent.because(silence.message),
            }
        }
    };
    follow(Peer::Manager(index), probe, core).await;
}

/// `client` knows only that member.
pub async fn follow_member(index: usize, client: EtcdClient, core: Sender) {
    follow(Peer::EtcdMember(index), || probe_member(client.clone()), core).await;
}

async fn follow<F: Future<Output = PeerState>>(
    peer: Peer,
    mut probe: impl FnMut() -> F,
    mut core: Sender,
) {
    loop {
        let asked = now();
        let state = probe().await;
        let was_paused = now() - asked > PATIENCE * 3 / 2;
        if !was_paused {
            core.send(Input::Probe { peer, asked, state }).await;
        }
        sleep(SHORTEST_PAUSE).await;
        timeout(PERIOD - SHORTEST_PAUSE, core.probes_wanted()).await.ok();
    }
}

/// Only a member that is in a quorum, and has caught up, can answer a linearizable read.
async fn probe_member(mut client: EtcdClient) -> PeerState {
    let mut kv = client.kv_client();
    let (status, read) = tokio::join!(
        timeout(PATIENCE, client.status()),
        timeout(PATIENCE, kv.get("holdfast", None))
    );
    let status = match status {
        Ok(Ok(status)) => status,
        Ok(Err(error)) => return PeerCondition::Silent.because(reason(&error)),
        Err(_) => return PeerCondition::Silent.because("no answer came in time"),
    };
    let state = match read {
        _ if status.is_learner() => {
            PeerCondition::NotReady.because("it is a learner, with no vote")
        }
        Ok(Ok(_)) => PeerState::ready(),
        Ok(Err(error)) => PeerCondition::NotReady.because(reason(&error)),
        Err(_) => PeerCondition::NotReady.because("it is catching up, or reaches no majority"),
    };
    let database = EtcdDatabase {
        is_leader: status.header().is_some_and(|it| it.member_id() == status.leader()),
        file_bytes: status.db_size().unsigned_abs(),
        used_bytes: status.raft_used_db_size().unsigned_abs(),
        is_full: status.errors().iter().any(|error| error.contains("NOSPACE")),
    };
    PeerState { database: Some(database), ..state }
}

pub fn reason(error: &Error) -> String {
    match error {
        Error::GRpcStatus(status) => status.message().to_owned(),
        other => other.to_string(),
    }
}
