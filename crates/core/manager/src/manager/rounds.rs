//! When a large fleet is asked to [note](super::noting) a version, and which of its servers are.
//!
//! An idle drive has ten turns a second for that. So servers take turns at being left out, and all managers share
//! one rate of rounds, which keeps each drive below that. A note then never waits for a drive's turn.
//!
//! Invariant: this bears only on how soon a quorum answers. If it has not, everybody is asked.

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::ServerId;
use rustc_hash::FxHashMap;

use crate::etcd::Revision;
use crate::mirror::shuffle;

/// The rest of that is for servers that are slow, and for racks of uneven weight.
const PERCENT_ASKED: usize = 55;
const PERIOD: Duration = Duration::from_millis(56);
/// So that a lone command waits for neither of its two.
const SAVED_FOR: Duration = Duration::from_millis(112);
/// Of managers that ask at the same moment, one soon hears another's answers first. It then lets that one go first.
const JITTER: Duration = Duration::from_millis(10);
/// The others' rounds may not be reaching a quorum.
const LONGEST_PAUSE: Duration = Duration::from_millis(180);

#[derive(Default)]
pub struct Rounds {
    /// When all the saved turns will be back.
    full_at: Time,
    /// Of any manager, and of this one.
    last: Time,
    own: Time,
    /// When the last quorum was complete.
    completed: Time,
}

impl Rounds {
    /// `entropy` is the manager's own.
    pub fn next_at(&self, entropy: u64) -> Time {
        let turn = Time(self.full_at.0.saturating_sub(SAVED_FOR.as_nanos() as u64));
        let jitter = Duration::from_nanos(shuffle(turn.0, entropy) % JITTER.as_nanos() as u64);
        (turn + jitter).min(self.own.max(self.completed) + LONGEST_PAUSE)
    }

    pub fn begin(&mut self, now: Time) {
        self.full_at = self.full_at.clamp(now, now + SAVED_FOR) + PERIOD;
        (self.last, self.own) = (now, now);
    }

    /// Drives answer all managers. So long after the last round, an answer is to another's.
    pub fn hear_answer(&mut self, now: Time) {
        if now - self.last > PERIOD * 3 / 4 {
            (self.last, self.full_at) = (now, now + SAVED_FOR + PERIOD + JITTER);
        }
    }

    pub fn complete(&mut self, now: Time) {
        self.completed = now;
    }
}

/// Given what each drive has noted: enough of the running servers, beginning with those that were asked longest ago.
pub fn whose_turn(
    drives: impl Iterator<Item = (ServerId, Revision)>,
    is_running: impl Fn(ServerId) -> bool,
) -> BTreeSet<ServerId> {
    let mut servers = FxHashMap::<_, Revision>::default();
    for (server, noted) in drives {
        servers.entry(server).and_modify(|it| *it = noted.max(*it)).or_insert(noted);
    }
    let mut running = Vec::from_iter(servers.iter().filter(|it| is_running(*it.0)));
    running.sort_by_cached_key(|&(server, &noted)| (noted, shuffle(server.0, noted)));
    running
        .into_iter()
        .take((servers.len() * PERCENT_ASKED).div_ceil(100))
        .map(|it| *it.0)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_busy_managers_ask_no_server_more_often_than_its_drives_can_write() {
        let (mut managers, mut noted) = (<[Rounds; 3]>::default(), [0; 300]);
        let (mut asked, mut rounds, mut answers_at) = ([0; 300], 0, Vec::new());
        for now in (0..10_000).map(|ms| Time(0) + Duration::from_millis(ms)) {
            if answers_at.contains(&now) {
                managers.iter_mut().for_each(|it| it.hear_answer(now));
                managers.iter_mut().for_each(|it| it.complete(now));
            }
            let busy = managers.iter_mut();
            for (_, manager) in (0..).zip(busy).filter(|(entropy, it)| it.next_at(*entropy) <= now)
            {
                manager.begin(now);
                rounds += 1;
                answers_at.push(now + Duration::from_millis(3));
                let servers = whose_turn((0..).map(ServerId).zip(noted), |it| it.0 >= 10);
                assert!(servers.len() > 160 && servers.first() >= Some(&ServerId(10)));
                for ServerId(server) in servers {
                    (noted[server as usize], asked[server as usize]) =
                        (rounds, asked[server as usize] + 1);
                }
            }
        }
        let most = asked.into_iter().max().unwrap();
        assert!(rounds > 170 && most <= 115, "{rounds} rounds, and {most} of one server");
    }
}
