//! Who may ask what of the API.
//!
//! Invariant: a route is closed to all but administrators unless it only reads, and to a project's
//! credential unless it says otherwise. Every change
//! that is let through gets an entry in the audit log, even if its caller hangs up. A manager that
//! starts lets nobody in until it has tried to learn what was revoked while it was down.

mod transcript;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use axum::body::to_bytes;
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::http::header::{AUTHORIZATION, CONNECTION};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use holdfast_manager::api::{self, ErrorKind, VolumeInfo};
use holdfast_trust::{Accepted, Distrust, Keyring, Role};
use holdfast_wire::notice::{Culprit, Refusals};
use tokio::sync::watch;

use super::responses::{LARGEST_BYTES, failure};
use crate::api::SEEN_HEADER;
use crate::api::audit::{AuditEntry, AuditKind, AuditLog};
use crate::http_server::{Doorman, Peer};
use crate::{Encryption, now};

/// What managers ask each other. Those that start together must not wait for each other to answer.
const AMONG_MANAGERS: [&str; 3] = ["/v1/ready", "/v1/revocations", "/v1/marks"];

pub(super) struct Access {
    pub keyring: Arc<Keyring>,
    pub audit: AuditLog,
    encryption: Encryption,
    own: String,
    /// Each is a method and a route.
    open_to_projects: BTreeSet<String>,
    refusals: Mutex<Refusals>,
    /// How many other managers are still to be asked for their revocations.
    unasked: watch::Sender<usize>,
}

/// Handlers find it among the request's extensions.
#[derive(Clone)]
pub(super) struct Caller {
    pub certificate: Accepted,
    /// It has only a token, which that certificate's holder asked for.
    has_token: bool,
}

impl Caller {
    fn may(&self, method: &Method, path: &str, is_open_to_projects: bool) -> bool {
        let reads = method == Method::GET;
        let is_one_volume = path.strip_prefix("/v1/volumes/").is_some_and(|it| !it.contains('/'));
        match self.certificate.identity.role {
            Role::Project => is_open_to_projects && !self.has_token,
            role if path.starts_with("/v1/map") => role == Role::Admin && !self.has_token,
            _ if self.has_token => {
                reads && !["/v1/audit", "/v1/credentials", "/v1/revocations"].contains(&path)
            }
            Role::Admin => true,
            Role::ReadOnly => reads || path == "/v1/tokens",
            Role::Hypervisor if reads && (is_one_volume || path == "/v1/volumes") => true,
            Role::Manager if reads && AMONG_MANAGERS.contains(&path) => true,
            _ => reads && ["/v1/ready", "/v1/revision"].contains(&path),
        }
    }

    /// A hypervisor is shown only the volumes that it holds or has been invited to.
    pub fn sees(&self, volume: &VolumeInfo) -> bool {
        let identity = &self.certificate.identity;
        !self.is_confined() || volume.attachments.iter().any(|it| it.gateway == identity.name())
    }

    pub fn is_confined(&self) -> bool {
        self.certificate.identity.role == Role::Hypervisor
    }
}

impl Access {
    pub fn new(
        keyring: Arc<Keyring>,
        audit: AuditLog,
        encryption: Encryption,
        other_managers: usize,
    ) -> Self {
        let own = keyring.certificate().identity.to_string();
        let open_to_projects = super::routes::all().open_to_projects();
        let unasked = watch::Sender::new(other_managers);
        Self {
            keyring,
            audit,
            encryption,
            own,
            open_to_projects,
            refusals: Mutex::default(),
            unasked,
        }
    }

    /// One more has given its revocations, or has failed to.
    pub fn note_manager_asked(&self) {
        self.unasked.send_modify(|count| *count = count.saturating_sub(1));
    }

    /// That has them all.
    pub fn note_current_map(&self) {
        self.unasked.send_if_modified(|count| std::mem::take(count) > 0);
    }

    pub fn note_refusal(&self, who: Culprit, what: &str, why: &str) {
        let mut refusals = self.refusals.lock().expect("no panic under this lock");
        if refusals.note(now(), who.clone(), what, why).is_some() {
            let who = if let Culprit::Named(name) = &who { name } else { "a stranger" };
            self.audit.record(AuditEntry::now(AuditKind::Refusal, [who, what, why, &self.own]));
        }
    }

    fn identify(&self, peer: &Peer, request: &Request) -> Result<Caller, Distrust> {
        let trust = self.keyring.trust();
        if peer.has_certificate() {
            return Ok(Caller { certificate: peer.judge(&trust)?, has_token: false });
        }
        let header = request.headers().get(AUTHORIZATION).and_then(|it| it.to_str().ok());
        let token = header.and_then(|it| it.strip_prefix("Bearer ")).ok_or(Distrust::Absent)?;
        Ok(Caller { certificate: trust.judge_token(token)?, has_token: true })
    }

    fn admit(&self, request: &Request) -> Result<(Caller, String), api::Error> {
        let peer: &Peer = request.extensions().get().expect("the server adds it");
        let what = format!(
            "{} {} from {}",
            request.method(),
            transcript::of_target(request.uri()),
            peer.address.ip()
        );
        let refuse = |kind: ErrorKind, who, why: &str, advice: &str| {
            self.note_refusal(who, &what, why);
            kind.because(format!("the request is refused, because {why}; {advice}"))
        };
        if !peer.is_encrypted && self.encryption.is_needed_by_clients(peer.address) {
            let why = "it is not encrypted";
            return Err(refuse(ErrorKind::Unauthorized, Culprit::Stranger, why, "use https"));
        }
        let caller = self.identify(peer, request).map_err(|why| {
            let advice = "present a certificate, or a token from `holdfast dashboard`";
            refuse(ErrorKind::Unauthorized, why.culprit(), &why.to_string(), advice)
        })?;
        let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
        let is_open = self.open_to_projects.contains(&format!("{} {route}", request.method()));
        if caller.may(request.method(), request.uri().path(), is_open) {
            return Ok((caller, what));
        }
        let token = if caller.has_token { "'s token" } else { "" };
        let who = format!("{}{token}", caller.certificate.identity);
        let advice = format!("use a stronger credential than {who}");
        let why = "its role does not allow it";
        Err(refuse(ErrorKind::Forbidden, Culprit::Named(who), why, &advice))
    }
}

impl Doorman for Access {
    fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    fn handle_refusal(&self, from: SocketAddr, why: Distrust) {
        self.note_refusal(why.culprit(), &format!("the API to {}", from.ip()), &why.to_string());
    }
}

pub(super) async fn guard(
    State(access): State<Arc<Access>>,
    mut request: Request,
    next: Next,
) -> Response {
    if !AMONG_MANAGERS.contains(&request.uri().path()) {
        access.unasked.subscribe().wait_for(|&count| count == 0).await.ok();
    }
    let (caller, what) = match access.admit(&request) {
        Ok(admitted) => admitted,
        Err(error) => return ([(CONNECTION, "close")], failure(error)).into_response(),
    };
    let who = caller.certificate.identity.to_string();
    // Others can only ask for tokens, and must not be able to push changes out of the log with that.
    let may_change = matches!(caller.certificate.identity.role, Role::Admin | Role::Project);
    let kind = if caller.certificate.project.is_some() {
        AuditKind::ProjectChange
    } else {
        AuditKind::Change
    };
    request.extensions_mut().insert(caller.certificate.clone());
    request.extensions_mut().insert(caller);
    if request.method() == Method::GET || !may_change {
        let response = next.run(request).await;
        // What lies outside a project is refused as if it did not exist.
        let is_refusal =
            |it: &&api::Error| matches!(it.kind, ErrorKind::Forbidden | ErrorKind::NotFound);
        if let Some(error) = response.extensions().get().filter(is_refusal)
            && kind == AuditKind::ProjectChange
        {
            access.note_refusal(Culprit::Named(who), &what, &error.message);
        }
        return response;
    }
    let (head, body) = request.into_parts();
    let Ok(body) = to_bytes(body, LARGEST_BYTES).await else {
        let why = "the request's body is too long, or cut short";
        access.note_refusal(Culprit::Named(who), &what, why);
        return failure(ErrorKind::Invalid.because(why));
    };
    // A thief can hold back the body's last byte until his credential has ended.
    let request = Request::from_parts(head, body.clone().into());
    if let Err(error) = access.admit(&request) {
        return ([(CONNECTION, "close")], failure(error)).into_response();
    }
    let seen =
        request.headers().get(SEEN_HEADER).and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
    let seen = seen.map(|revision| format!(" as of revision {revision}")).unwrap_or_default();
    let what = format!("{what}{seen} {}", transcript::of_body(&body));
    let outcome = "no answer was given, so it may or may not have taken effect".to_owned();
    let mut change = Change { access, kind, who, what, outcome };
    let response = next.run(request).await;
    change.outcome = match response.extensions().get::<api::Error>() {
        Some(error) => format!("failed: {error}"),
        None if response.status().is_success() => "done".to_owned(),
        None => format!("failed: {}", response.status()),
    };
    response
}

/// It is recorded when it is dropped.
struct Change {
    access: Arc<Access>,
    kind: AuditKind,
    who: String,
    what: String,
    outcome: String,
}

impl Drop for Change {
    fn drop(&mut self) {
        let Self { access, kind, who, what, outcome } = self;
        let texts = [who, what.trim_end(), outcome, &access.own];
        access.audit.record(AuditEntry::now(*kind, texts));
    }
}
