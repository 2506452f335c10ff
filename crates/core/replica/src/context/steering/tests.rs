use super::*;

/// A shard that leads 2,000 commits a second. Each takes what a queue of that load would make it.
struct Shard {
    steering: Steering,
    now: Time,
    /// What a commit takes on an idle shard.
    alone: Duration,
    /// The shares of its time that guests take, and background work at its usual rate.
    guests: f32,
    background: f32,
}

impl Shard {
    fn new(alone: Duration, background: f32) -> Self {
        let mut it =
            Self { steering: Steering::default(), now: Time(0), alone, guests: 0.4, background };
        for _ in 0..2000 {
            it.commit(0.0);
        }
        it
    }

    /// Returns how many times as long it took as without the work.
    fn commit(&mut self, speed: f32) -> f32 {
        let idle = (1.0 - self.guests - speed * self.background).max(0.01);
        self.now = self.now + Duration::from_micros(500);
        self.steering.note_write(self.now, 1, self.alone.div_f32(idle));
        (1.0 - self.guests) / idle
    }

    /// The mean speed, and the mean of what commits felt.
    fn work_for(&mut self, seconds: u16) -> (f32, f32) {
        let (mut speeds, mut felt, commits) = (0.0, 0.0, u32::from(seconds) * 2000);
        for _ in 0..commits {
            let speed = self.steering.speed(self.now);
            (speeds, felt) = (speeds + speed, felt + self.commit(speed));
        }
        (speeds / commits as f32, felt / commits as f32)
    }
}

const QUICK: Duration = Duration::from_micros(200);

#[test]
fn work_takes_what_commits_can_spare_on_quick_drives_and_slow_ones() {
    for alone in [QUICK, Duration::from_millis(5)] {
        for background in [0.1, 0.2, 0.5] {
            let (speed, felt) = Shard::new(alone, background).work_for(60);
            assert!(felt < 1.5 && speed * background > 0.13, "{background}: {speed} {felt}");
        }
    }
}

#[test]
fn work_that_nobody_feels_goes_at_its_fastest_within_a_second() {
    let mut shard = Shard::new(QUICK, 0.01);
    shard.work_for(1);
    assert_eq!(shard.work_for(1).0, FASTEST);
}

#[test]
fn guests_that_surge_slow_the_work_down_but_neither_stop_it_nor_keep_it_slow() {
    let mut shard = Shard::new(QUICK, 0.02);
    shard.work_for(2);
    shard.guests = 0.8;
    shard.work_for(1);
    assert_eq!(shard.work_for(1).0, SLOWEST);
    shard.work_for(20);
    assert!(shard.work_for(1).0 > SLOWEST);
}

#[test]
fn large_writes_and_one_long_wait_slow_nothing_down() {
    let mut shard = Shard::new(QUICK, 0.01);
    shard.work_for(1);
    shard.steering.note_write(shard.now, 1, Duration::from_millis(100));
    for _ in 0..100 {
        shard.steering.note_write(shard.now, 64, Duration::from_millis(5));
    }
    assert_eq!(shard.work_for(1).0, FASTEST);
}

#[test]
fn a_shard_that_leads_no_commits_goes_by_its_fetches() {
    let (mut steering, mut now, mut fastest) = (Steering::default(), Time(0), 0.0_f32);
    for _ in 0..10_000 {
        let speed = steering.speed(now);
        (now, fastest) = (now + Duration::from_micros(500), fastest.max(speed));
        steering.note_fetch(now, QUICK.div_f32((1.0 - speed * 0.5).max(0.01)));
    }
    assert!((1.0..1.5).contains(&fastest), "{fastest}");
}
