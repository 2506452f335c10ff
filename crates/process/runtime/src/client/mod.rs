//! A blocking client of the HTTP API, which finds a manager that works.
//!
//! Invariant: it repeats only requests that are safe to repeat, which all of them are, and gives
//! up in bounded time.

mod attachments;
mod changes;
mod choice;
mod clock;
mod confirmations;
mod connector;
mod credentials;
mod jobs;
mod map_rebuild;
mod places;
mod pools;
mod projects;
mod snapshots;
mod trash;
mod tunnel;
mod unfinished;
mod upgrades;
mod workflows;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use holdfast_block::{GroupId, VolumeId};
use holdfast_manager::api::{
    AcceptLoss, Activity, Affected, Error, ErrorKind, Listing, NewLimits, NewVolume, ScrubRound,
    SlowCommitInfo, Status, TrustSurvivors, VolumeInfo, VolumeSettings,
};
use holdfast_map::CacheMode;
use holdfast_trust::{Keyring, Role, distrust_in};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use ureq::Agent;
use ureq::http::{Method, Request};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, TcpConnector};

pub use self::attachments::{Guest, Opening};
use self::changes::Effect;
use self::connector::TlsConnector;
pub use self::workflows::Deletion;
use crate::api::bodies::{Detach, Rename, Resize};
use crate::api::{SEEN_HEADER, UNSAVED_HEADER, warn_of_expiry};
use crate::{ClusterFile, Encryption, entropy, tls};

/// How long to go on trying while no manager can help.
const PATIENCE: Duration = Duration::from_secs(15);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const READY_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a manager lets any call wait.
const CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// Threads may share a client, and each then keeps a connection.
const MOST_IDLE: usize = 256;
const LARGEST_RESPONSE_BYTES: u64 = 256 << 20;
const UNSAVED: &str = "The change has been made, but too few groups are serving for it to be saved on \
    the drives yet. If the map is rebuilt before they serve, order it again.";

#[derive(Clone)]
pub struct Client {
    agent: Agent,
    managers: Vec<SocketAddr>,
    /// Or why there is none, which every call then fails with.
    keyring: Result<Arc<Keyring>, Error>,
    encryption: Encryption,
    /// This machine's gateway. A hypervisor's credential names it, and otherwise the cluster file may.
    gateway: Option<String>,
    chosen: Arc<Mutex<Option<SocketAddr>>>,
    /// The revision that its changes name, if that is not to be the latest.
    seen: Option<u64>,
    /// The name and id of the one volume that it may look at and change.
    subject: Option<(String, VolumeId)>,
    tunnel: Option<Arc<tunnel::Tunnel>>,
}

#[derive(Clone)]
struct Call {
    method: Method,
    path: String,
    body: Vec<u8>,
    seen: Option<u64>,
}

impl Call {
    pub fn get(path: impl Into<String>) -> Self {
        Self { method: Method::GET, path: path.into(), body: Vec::new(), seen: None }
    }

    pub fn delete(path: impl Into<String>) -> Self {
        Self { method: Method::DELETE, ..Self::get(path) }
    }

    pub fn post(path: impl Into<String>, body: &impl Serialize) -> Self {
        let body = serde_json::to_vec(body).expect("a request is plain data");
        Self { method: Method::POST, path: path.into(), body, seen: None }
    }
}

/// What the managers that answered said, and why the others did not.
pub struct Gathered<T> {
    pub found: T,
    pub failures: Vec<Error>,
}

impl Client {
    pub fn new(cluster: &ClusterFile) -> Self {
        let refused = |why: holdfast_trust::Error| ErrorKind::Unauthorized.because(why.to_string());
        Self::with_keyring(cluster, cluster.operators_keyring().map_err(refused))
    }

    pub(crate) fn with_keyring(
        cluster: &ClusterFile,
        keyring: Result<Arc<Keyring>, Error>,
    ) -> Self {
        let config =
            Agent::config_builder().http_status_as_error(false).proxy(None).max_redirects(0);
        let config =
            config.max_idle_connections(MOST_IDLE).max_idle_connections_per_host(MOST_IDLE);
        let config = config.max_idle_age(READY_TIMEOUT).build();
        let connector = TcpConnector::default().chain(TlsConnector(keyring.clone().ok()));
        let identity = keyring.as_ref().ok().map(|keyring| keyring.certificate().identity);
        let hypervisor = identity.filter(|it| it.role == Role::Hypervisor);
        Self {
            agent: Agent::with_parts(config, connector, DefaultResolver::default()),
            managers: cluster.managers.iter().map(|manager| manager.http).collect(),
            keyring,
            encryption: cluster.encryption,
            gateway: hypervisor.map(|it| it.name().to_owned()).or(cluster.gateway.clone()),
            chosen: Arc::default(),
            seen: None,
            subject: None,
            tunnel: None,
        }
    }

    /// The same client, as if it ran on that gateway's machine.
    pub fn at_gateway(self, gateway: Option<String>) -> Self {
        Self { gateway: gateway.or(self.gateway), ..self }
    }

    /// For a command of several steps. If the volume is deleted meanwhile, each later step finds that
    /// it is gone, even if another has taken its name.
    pub fn about(&self, volume: &VolumeInfo) -> Self {
        Self { subject: Some((volume.name.clone(), volume.id)), ..self.clone() }
    }

    pub fn is_hypervisor(&self) -> bool {
        self.keyring.as_ref().is_ok_and(|it| it.certificate().identity.role == Role::Hypervisor)
    }

    pub fn create(
        &self,
        name: &str,
        size_bytes: u64,
        cache: CacheMode,
    ) -> Result<VolumeInfo, Error> {
        self.create_volume(NewVolume {
            name: name.to_owned(),
            size_bytes,
            cache,
            ..NewVolume::default()
        })
    }

    /// It draws the token.
    pub fn create_volume(&self, new: NewVolume) -> Result<VolumeInfo, Error> {
        self.add(&Call::post("volumes", &NewVolume { token: Some(entropy()), ..new }))
    }

    pub fn set(&self, name: &str, settings: &VolumeSettings) -> Result<VolumeInfo, Error> {
        self.change(&Call::post(volume_path(name, "/settings"), settings))
    }

    pub fn add_backup_folder(&self, name: &str, digest: u32) -> Result<VolumeInfo, Error> {
        let settings = VolumeSettings { backup_folder: Some(digest), ..VolumeSettings::default() };
        self.add(&Call::post(volume_path(name, "/settings"), &settings))
    }

    pub fn limit(&self, name: &str, limits: NewLimits) -> Result<VolumeInfo, Error> {
        self.change(&Call::post(volume_path(name, "/limits"), &limits))
    }

    pub fn reconnect(&self, name: &str) -> Result<VolumeInfo, Error> {
        self.add(&Call::post(volume_path(name, "/reconnect"), &()))
    }

    pub fn rename(&self, volume: &VolumeInfo, to: &str) -> Result<VolumeInfo, Error> {
        let rename = Rename { id: volume.id, to: to.to_owned() };
        self.add(&Call::post(volume_path(&volume.name, "/rename"), &rename))
    }

    pub fn list(&self) -> Result<Vec<VolumeInfo>, Error> {
        self.list_some(&Listing::default())
    }

    /// With a `limit`, no more than that in all.
    pub fn list_some(&self, listing: &Listing) -> Result<Vec<VolumeInfo>, Error> {
        let (most, mut volumes) = (listing.limit.map_or(usize::MAX, Into::into), Vec::new());
        let path = listing_path("volumes", listing);
        let mut pages = self.pages(path, listing.after.clone(), |volume: &VolumeInfo| &volume.name);
        while volumes.len() < most
            && let Some(page) = pages.next()
        {
            volumes.extend(page?);
        }
        volumes.truncate(most);
        Ok(volumes)
    }

    /// A listing, one answer at a time. It ends after an error. `path` has a query, and `key` orders the items.
    fn pages<T: DeserializeOwned>(
        &self,
        path: String,
        after: Option<String>,
        key: fn(&T) -> &String,
    ) -> impl Iterator<Item = Result<Vec<T>, Error>> {
        let mut next = Some(after);
        std::iter::from_fn(move || {
            let after = query(Vec::from_iter(next.take()?.map(|it| ("after", it))));
            let page = self.call::<Vec<T>>(&Call::get(format!("{path}&{after}")));
            next = page.as_ref().ok().and_then(|page| page.last()).map(|it| Some(key(it).clone()));
            Some(page)
        })
    }

    pub fn show(&self, name: &str) -> Result<VolumeInfo, Error> {
        let volume: VolumeInfo = self.call(&Call::get(volume_path(name, "")))?;
        if self.subject.as_ref().is_some_and(|&(_, id)| id != volume.id) {
            let why = format!("{name} has been deleted meanwhile, and another volume has its name");
            return Err(ErrorKind::NotFound.because(why));
        }
        Ok(volume)
    }

    /// Whether a manager says at once that it is ready.
    pub fn is_ready(&self) -> bool {
        let ask = |it| self.send::<IgnoredAny>(it, &Call::get("ready"), READY_TIMEOUT);
        self.choose().is_ok_and(|it| matches!(ask(it), Ok(Ok(_))))
    }

    /// With `fresh`, only reports written after the request count. See [`Status::healthy`].
    pub fn status(&self, fresh: bool) -> Result<Status, Error> {
        let mut status = self.call(&Call::get(format!("status?fresh={fresh}")))?;
        warn_of_expiry(&mut status, [self.keyring.clone()?.certificate()].iter());
        Ok(status)
    }

    pub fn activity(&self) -> Result<Activity, Error> {
        self.call(&Call::get("activity"))
    }

    /// For questions to which each manager has an answer of its own.
    pub fn of_each_manager(&self) -> Vec<Self> {
        let only = |&it| Self { managers: vec![it], chosen: Arc::default(), ..self.clone() };
        self.managers.iter().map(only).collect()
    }

    /// Asks the first manager, once. The outer error is for no answer, the inner for its hindrance.
    pub fn readiness(&self, timeout: Duration) -> Result<Result<(), Error>, Error> {
        Ok(self.send(self.managers[0], &Call::get("ready"), timeout)?.map(|IgnoredAny| ()))
    }

    /// Likewise. `None` if it gives none, for whatever reason.
    pub fn revocations(&self, timeout: Duration) -> Option<Vec<holdfast_trust::Serial>> {
        self.send(self.managers[0], &Call::get("revocations"), timeout).ok()?.ok()
    }

    /// Likewise. A manager of release 3 lacks the route, and counts as having none.
    pub fn marks(&self, timeout: Duration) -> Option<holdfast_map::ProgressMarks> {
        match self.send(self.managers[0], &Call::get("marks"), timeout).ok()? {
            Err(Error { kind: ErrorKind::Forbidden | ErrorKind::NotFound, .. }) => {
                Some(Default::default())
            }
            marks => marks.ok(),
        }
    }

    pub fn start_scrub(&self) -> Result<u64, Error> {
        self.add(&Call::post("scrub", &())).map(|ScrubRound { round }| round)
    }

    pub fn trust_survivors(&self, groups: Vec<GroupId>) -> Result<(), Error> {
        let call = Call::post("groups/trust-survivors", &TrustSurvivors { groups });
        self.change(&call).map(|IgnoredAny| ())
    }

    pub fn accept_loss(&self, loss: &AcceptLoss) -> Result<Affected, Error> {
        self.change(&Call::post("groups/accept-loss", loss))
    }

    pub fn dismiss_loss(&self, name: &str) -> Result<VolumeInfo, Error> {
        self.add(&Call::post(volume_path(name, "/dismiss-loss"), &()))
    }

    fn ask_resize(&self, name: &str, size_bytes: u64) -> Result<VolumeInfo, Error> {
        // Only a size that was worked out from an earlier look is spoilt by another resize.
        let token = self.seen.map(|_| entropy());
        let call = Call::post(volume_path(name, "/resize"), &Resize { size_bytes, token });
        if self.seen.is_some() { self.change(&call) } else { self.add(&call) }
    }

    pub fn ask_detach(&self, name: &str, force: bool) -> Result<VolumeInfo, Error> {
        self.change(&Call::post(volume_path(name, "/detach"), &Detach { force }))
    }

    fn ask_delete(&self, name: &str, id: VolumeId, how: Deletion) -> Result<(), Error> {
        let Deletion { with_snapshots, purge, .. } = how;
        let query = format!("?id={id}&with_snapshots={with_snapshots}&purge={purge}");
        self.change(&Call::delete(volume_path(name, &query))).map(|IgnoredAny| ())
    }

    pub fn slow_commits(&self, name: &str) -> Result<Vec<SlowCommitInfo>, Error> {
        self.call(&Call::get(volume_path(name, "/slow")))
    }

    fn check_delete(&self, name: &str, with_snapshots: bool) -> Result<(), Error> {
        let path = volume_path(name, &format!("/deletable?with_snapshots={with_snapshots}"));
        self.call(&Call::get(path)).map(|IgnoredAny| ())
    }

    /// Makes the next call choose a manager afresh.
    fn forget_manager(&self) {
        self.remember(None);
    }

    fn remember(&self, manager: Option<SocketAddr>) -> Option<SocketAddr> {
        std::mem::replace(&mut self.chosen.lock().expect("no panic under this lock"), manager)
    }

    /// What [`Self::send`] gives for every manager.
    fn ask_each<T: DeserializeOwned + Send>(
        &self,
        call: &Call,
    ) -> Vec<Result<Result<T, Error>, Error>> {
        thread::scope(|scope| {
            let ask = |&manager| scope.spawn(move || self.send(manager, call, CALL_TIMEOUT));
            let asking = Vec::from_iter(self.managers.iter().map(ask));
            asking.into_iter().map(|it| it.join().expect("it does not panic")).collect()
        })
    }

    /// Fails only if none answers.
    fn ask_all<T: DeserializeOwned + Send>(&self, call: &Call) -> Result<Gathered<Vec<T>>, Error> {
        let (mut found, mut failures) = (Vec::new(), Vec::new());
        for outcome in self.ask_each(call) {
            match outcome.flatten() {
                Ok(answer) => found.push(answer),
                Err(error) => failures.push(error),
            }
        }
        if found.is_empty() {
            Err(failures.swap_remove(0))
        } else {
            Ok(Gathered { found, failures })
        }
    }

    /// The outer error is for no answer, the inner for the manager's refusal.
    fn send<T: DeserializeOwned>(
        &self,
        manager: SocketAddr,
        call: &Call,
        timeout: Duration,
    ) -> Result<Result<T, Error>, Error> {
        self.exchange(manager, call, timeout).map_err(|(error, _)| error)
    }

    /// Likewise, and says whether a request that got no answer may have arrived.
    fn exchange<T: DeserializeOwned>(
        &self,
        manager: SocketAddr,
        call: &Call,
        timeout: Duration,
    ) -> Result<Result<T, Error>, (Error, Effect)> {
        let own = self.keyring.clone().map_err(|it| (it, Effect::None))?.certificate();
        let exchange = || -> Result<_, Box<dyn std::error::Error>> {
            let seen = call.seen.into_iter();
            let request = seen
                .fold(Request::builder(), |it, seen| it.header(SEEN_HEADER, seen))
                .method(&call.method)
                .uri(format!("https://{manager}/v1/{}", call.path))
                .header("content-type", "application/json")
                .body(call.body.as_slice())?;
            let request = self.agent.configure_request(request).timeout_global(Some(timeout));
            let mut response = self.agent.run(request.build())?;
            if response.headers().contains_key(UNSAVED_HEADER) {
                tracing::warn!("{UNSAVED}");
            }
            let body =
                response.body_mut().with_config().limit(LARGEST_RESPONSE_BYTES).read_to_vec()?;
            Ok(if response.status().is_success() {
                Ok(serde_json::from_slice(&body)?)
            } else {
                Err(serde_json::from_slice(&body)?)
            })
        };
        exchange().or_else(|why| {
            let cause = why.downcast_ref().and_then(|why| match why {
                ureq::Error::Io(cause) => Some(cause),
                _ => None,
            });
            let is_unsent = cause.is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused);
            let effect = if is_unsent { Effect::None } else { Effect::Unknown };
            let complaint = match cause.map(|cause| (tls::is_refusal(cause), distrust_in(cause))) {
                Some((true, _)) if own.has_expired() => format!("the credential {} has expired; have it rotated", own.identity),
                Some((true, _)) => format!("{manager} refuses the credential {}, which must have been revoked; have a new one issued", own.identity),
                Some((_, Some(distrust))) => return Err((ErrorKind::Unauthorized.because(format!("{manager} is not trusted, because {distrust}")), Effect::None)),
                _ => return Err((ErrorKind::Unavailable.because(format!("{manager}: {why}")), effect)),
            };
            Ok(Err(ErrorKind::Unauthorized.because(complaint)))
        })
    }
}

fn volume_path(name: &str, rest: &str) -> String {
    format!("volumes/{}{rest}", utf8_percent_encode(name, NON_ALPHANUMERIC))
}

fn query(fields: impl Serialize) -> String {
    serde_urlencoded::to_string(fields).expect("a query is flat")
}

/// Without its `after`.
fn listing_path(path: &str, listing: &Listing) -> String {
    let labels = Vec::from_iter(listing.labels.iter().map(|it| ("label", it)));
    format!("{path}?{}&{}", query(Listing { after: None, ..listing.clone() }), query(labels))
}
