//! How often a link speaks. Too seldom and flushes wait; too often and 40,000 volumes flood a shard.

use holdfast_map::ServerId;

use super::*;

const VOLUME: VolumeId = VolumeId(1);
const START: Time = Time(1_000_000_000_000);

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Rig {
    link: Link,
    outbox: Outbox,
    timers: Timers,
    timing: Timing,
    now: Time,
    /// How old the shard's liveness proofs are. `None` if it does not answer.
    proof_age: Option<Duration>,
    /// The microseconds since the start at which each kind of question was sent.
    challenges: Vec<u128>,
    pings: Vec<u128>,
}

impl Rig {
    fn new(proof_age: Option<Duration>) -> Self {
        let shard = ShardId { server: ServerId(1), index: 0 };
        let mut link = Link::new(START, shard, ([127, 0, 0, 1], 1).into());
        let (outbox, mut timers, timing) =
            (Outbox::default(), Timers::default(), Timing::default());
        link.wake_by(START, &mut timers);
        let (challenges, pings) = Default::default();
        Self { link, outbox, timers, timing, now: START, proof_age, challenges, pings }
    }

    fn answer(&mut self) {
        while let Some(Outgoing { message, .. }) = self.outbox.messages.pop_front() {
            let is_challenge = matches!(message, Message::Challenge { .. });
            let log = if is_challenge { &mut self.challenges } else { &mut self.pings };
            log.push((self.now - START).as_micros());
            assert!(log.len() < 1000, "the link floods its shard");
            if let Some(age) = self.proof_age {
                let vouched = is_challenge.then(|| Time(self.now.0 - age.as_nanos() as u64));
                self.link.handle_echo(self.now, vouched, &self.timing, &mut self.timers);
            }
        }
    }

    fn pass(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some((at, _)) = self.timers.pop_due(end) {
            self.now = self.now.max(at);
            self.link.handle_timeout(
                self.now,
                at,
                &self.timing,
                &mut self.outbox,
                &mut self.timers,
            );
            self.answer();
        }
        self.now = end;
    }

    fn flush(&mut self) -> bool {
        let alive = self.link.was_alive(
            (self.now, self.now),
            VOLUME,
            &self.timing,
            &mut self.outbox,
            &mut self.timers,
        );
        self.answer();
        alive
    }

    fn doubt(&mut self) -> Duration {
        let silence =
            self.link.doubt(self.now, millis(60), &self.timing, &mut self.outbox, &mut self.timers);
        self.answer();
        silence
    }
}

#[test]
fn steady_flushes_have_each_proof_renewed_once_shortly_before_it_runs_out() {
    let mut rig = Rig::new(Some(Duration::ZERO));
    for _ in 0..220 {
        rig.pass(millis(10));
        assert!(rig.flush());
    }
    assert_eq!(rig.challenges, [0, 700_000, 1_400_000, 2_100_000]);
}

#[test]
fn an_idle_link_is_only_pinged_and_seldom() {
    let mut rig = Rig::new(Some(Duration::ZERO));
    rig.pass(millis(25_000));
    assert_eq!((rig.challenges, rig.pings), (vec![0], vec![10_000_000, 20_000_000]));
}

#[test]
fn proofs_that_arrive_stale_are_asked_for_again_ever_less_often() {
    let mut rig = Rig::new(Some(millis(800)));
    rig.pass(millis(4));
    assert_eq!(rig.challenges, [0, 200, 400, 800, 1600, 3200]);

    // Fresh proofs in between start that afresh.
    rig.proof_age = Some(Duration::ZERO);
    rig.flush();
    rig.pass(millis(100));
    (rig.proof_age, rig.challenges) = (Some(millis(800)), Vec::new());
    rig.pass(millis(603));
    assert_eq!(rig.challenges.first().map(|first| first + 200), rig.challenges.get(1).copied());
}

#[test]
fn a_silent_shard_is_reminded_slowly_and_a_broken_link_is_tried_quickly() {
    let mut rig = Rig::new(None);
    rig.flush();
    rig.pass(millis(300));
    assert_eq!(rig.challenges, [0, 50_000, 150_000, 250_000]);

    let mut rig = Rig::new(Some(Duration::ZERO));
    rig.pass(millis(10));
    rig.proof_age = None;
    rig.link.handle_down(rig.now, &mut rig.timers);
    rig.pass(millis(12));
    assert_eq!(rig.challenges, [0, 11_000, 16_000, 21_000]);
}

#[test]
fn an_echo_wakes_just_the_flushes_that_waited_for_it() {
    let mut rig = Rig::new(None);
    for is_alive in [false, true] {
        assert_eq!(rig.flush(), is_alive);
        let woken = rig.link.handle_echo(rig.now, Some(rig.now), &rig.timing, &mut rig.timers);
        assert_eq!(woken.contains(&VOLUME), !is_alive);
    }
}

#[test]
fn doubt_asks_once_and_then_counts_the_silence() {
    let mut rig = Rig::new(Some(Duration::ZERO));
    rig.pass(millis(10));
    assert_eq!((rig.doubt(), rig.challenges.len()), (Duration::ZERO, 1));
    rig.pass(millis(50));
    rig.proof_age = None;
    assert_eq!((rig.doubt(), rig.challenges.len()), (Duration::ZERO, 2));
    rig.pass(millis(30));
    assert_eq!((rig.doubt(), rig.challenges.len()), (millis(30), 2));
}
