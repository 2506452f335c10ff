//! Prometheus metrics. docs/operating/monitoring.md lists them.
//!
//! Invariant: a scrape never makes a working thread wait. Each thread pins a copy of its figures to
//! a board every so often, and the scraper's thread reads only those copies.

mod audience;
mod gateway;
mod manager;
mod page;
mod server;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use axum::{Extension, Router};
use holdfast_block::Time;
use holdfast_trust::Keyring;

use self::audience::Audience;
pub use self::gateway::LaneFigures;
use self::page::Page;
pub use self::server::{BarrierClock, ShardFigures};
use crate::http_server::{HttpServer, Peer};
use crate::{listen, now};

const MOST_CONNECTIONS: usize = 64;
const FORMAT: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PERIOD: Duration = Duration::from_secs(1);
/// A thread spends at most one part in this many on its figures.
const THRIFT: u32 = 100;

/// What one thread knows.
pub trait Figures: Send + Sync + 'static {
    const ROLE: &str;

    fn describe(threads: &[Arc<Self>], page: &mut Page);
}

type Slot<F> = Arc<Mutex<Option<(Time, Arc<F>)>>>;

/// One thread's way to be scraped.
pub struct Board<F> {
    /// `None` if nobody looks.
    slot: Option<Slot<F>>,
    due: Time,
}

impl<F> Board<F> {
    pub fn is_due(&self, at: Time) -> bool {
        self.slot.is_some() && at >= self.due
    }

    pub fn pin_if_due(&mut self, at: Time, figures: impl FnOnce() -> F) {
        if self.is_due(at) {
            let (began, figures) = (now(), figures());
            self.pin(at, now() - began, figures);
        }
    }

    /// `cost` is how long they took to gather.
    pub fn pin(&mut self, at: Time, cost: Duration, figures: F) {
        if let Some(Ok(mut pinned)) = self.slot.as_ref().map(|it| it.try_lock()) {
            *pinned = Some((at, Arc::new(figures)));
            // A thread that wakes once a period must not miss its turn by a hair.
            self.due = at + (PERIOD / 2).max(cost * THRIFT);
        }
    }
}

/// Serves `/metrics` at `address`, if there is one, until the returned server is dropped.
pub fn serve<F: Figures>(
    address: Option<SocketAddr>,
    keyring: &Arc<Keyring>,
    threads: usize,
) -> io::Result<(Option<HttpServer>, Vec<Board<F>>)> {
    let slots: Vec<Slot<F>> = (0..threads).map(|_| Slot::default()).collect();
    let board = |slot: &Slot<F>| Board { slot: address.map(|_| slot.clone()), due: Time(0) };
    let boards = slots.iter().map(board).collect();
    let Some(address) = address else { return Ok((None, boards)) };
    let listener = listen(address).map_err(|cause| {
        io::Error::other(format!("cannot serve metrics on {address}: {cause}; choose another port"))
    })?;
    let (slots, started) = (Arc::new(slots), std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
    let (keyring, doorman) = (keyring.clone(), keyring.clone());
    let scrape = async move |Extension(peer): Extension<Peer>| match Audience::of(&peer, &keyring) {
        Ok(audience) => Ok(([(CONTENT_TYPE, FORMAT)], render(&slots, started, &keyring, audience))),
        Err(why) => Err((StatusCode::FORBIDDEN, why)),
    };
    let app = Router::new().route("/metrics", get(scrape));
    Ok((Some(HttpServer::start("metrics", listener, MOST_CONNECTIONS, doorman, app)?), boards))
}

fn render<F: Figures>(
    slots: &[Slot<F>],
    started: Duration,
    keyring: &Keyring,
    audience: Audience,
) -> String {
    let pinned = slots.iter().filter_map(|slot| slot.lock().expect("panics abort").clone());
    let (times, threads): (Vec<_>, Vec<_>) = pinned.unzip();
    let mut page = Page::new(audience);
    let own = crate::own_build();
    let build = vec![
        ("role", F::ROLE.to_owned()),
        ("version", env!("CARGO_PKG_VERSION").into()),
        ("release", own.release.number().to_string()),
        ("commit", own.commit()),
    ];
    page.gauges("build", "Always 1", [(build, 1)]);
    page.gauge("start_time_seconds", "When the process started, since 1970", started.as_secs());
    let expires = keyring.certificate().expires;
    page.gauge("credential_expiry_seconds", "When its credential expires, since 1970", expires);
    let age = times.into_iter().map(|at| now() - at).max().unwrap_or_default();
    page.seconds("figures_age_seconds", "Since the stalest thread gave figures", [(vec![], age)]);
    let busy = [(vec![], crate::workers::busy())];
    page.summed_seconds("busy_seconds", "Spent on guests' and drives' work, without polling", busy);
    F::describe(&threads, &mut page);
    page.into_text()
}

fn describe_rare_paths<'a>(counts: impl Iterator<Item = &'a (&'static str, u64)>, page: &mut Page) {
    let mut sums = BTreeMap::<_, u64>::new();
    counts.for_each(|&(name, count)| *sums.entry(name).or_default() += count);
    let rows = sums.into_iter().map(|(name, count)| (vec![("event", name.to_owned())], count));
    page.counters("events", "How often each rare thing has happened", rows);
}
