//! The cluster's time of day.
//!
//! Invariant: it depends neither on this machine's clock, nor on which manager answers first.

use std::thread;
use std::time::{Instant, UNIX_EPOCH};

use holdfast_manager::api::{Error, ErrorKind};
use ureq::http::header::DATE;

use crate::client::{CALL_TIMEOUT, Client};

impl Client {
    /// The median of the managers' clocks, by the dates on their answers. It gives seconds since 1970.
    pub fn clock(&self) -> Result<impl Fn() -> u64 + Sync, Error> {
        let ask = |manager| {
            let request = self.agent.get(format!("https://{manager}/v1/ready"));
            let answer = request.config().timeout_global(Some(CALL_TIMEOUT)).build().call().ok()?;
            let date = httpdate::parse_http_date(answer.headers().get(DATE)?.to_str().ok()?);
            date.ok()?.duration_since(UNIX_EPOCH).ok()
        };
        let mut times = thread::scope(|scope| {
            let asking =
                Vec::from_iter(self.managers.iter().map(|it| scope.spawn(move || ask(it))));
            Vec::from_iter(
                asking.into_iter().filter_map(|it| it.join().expect("it does not panic")),
            )
        });
        times.sort();
        let (median, read_at) = (times.get(times.len() / 2), Instant::now());
        median.map(|&time| move || (time + read_at.elapsed()).as_secs()).ok_or_else(|| {
            ErrorKind::Unavailable.because("no manager tells the time; see `holdfast status`")
        })
    }
}
