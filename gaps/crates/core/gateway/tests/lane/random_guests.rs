//! QEMUs that boot, migrate and quit at random on three lanes, which hear late, are heard late, and restart.
//!
//! No guest may read or write once another has written, and none gets an error that nobody has forced out.

use holdfast_gateway::*;
use holdfast_map::{Attachment, AttachmentId, Attachments};
use holdfast_wire::control::LaneReport;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::hosts::*;
use crate::rig::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Life {
    Starting,
    /// A destination that no guest has reached.
    Waiting,
    Running,
    /// Its guest has gone to the QEMU with this id.
    Left(u64),
}

#[derive(Debug)]
struct Qemu {
    host: usize,
    id: u64,
    is_incoming: bool,
    from: Option<AttachmentId>,
    life: Life,
    client: Option<ClientId>,
    is_greeted: bool,
    attachment: Option<AttachmentId>,
    /// It is sent again after a restart. A flush is the last before the guest leaves.
    request: Option<(Request, Option<u64>)>,
    has_flushed: bool,
    /// Nobody else has written since its guest booted.
    is_fresh: bool,
    is_excused: bool,
}

struct World {
    hosts: Hosts,
    qemus: Vec<Qemu>,
    /// Each lane's report that is on its way.
    reports: [Option<LaneReport>; 3],
    random: Xoshiro256PlusPlus,
    last_id: u64,
    story: Vec<String>,
    /// From one host to another.
    migrations: u64,
}

impl World {
    fn check(&self, holds: bool, what: &str, qemu: &Qemu) {
        assert!(holds, "{what}: {qemu:?}\n{:?}\n{}", self.hosts.record(), self.story.join("\n"));
    }

    fn order(&mut self, order: impl FnOnce(&Attachments) -> Option<Attachments>) {
        if let Some(record) = order(self.hosts.record()) {
            self.hosts.adopt(record);
        }
    }

    fn start(&mut self, host: usize) {
        let has_guest = self.qemus.iter().any(|it| it.life == Life::Running && it.is_fresh);
        let is_incoming = self.random.random_bool(if has_guest { 0.8 } else { 0.1 });
        let running = self.qemus.iter().find(|it| it.life == Life::Running && it.is_fresh);
        let from =
            running.and_then(|it| it.attachment).filter(|_| is_incoming && self.random.random());
        let new = Attachment { from, ..self.hosts.new_attachment(host) };
        self.order(|it| it.attaching(new.clone()).or_else(|| it.offering(new)));
        if self.random.random_bool(0.9) {
            self.hosts.tell(host);
        }
        self.last_id += 1;
        let program = if is_incoming { Program::IncomingQemu } else { Program::BootedQemu };
        self.hosts.rigs[host].host.set_program(GuestId(self.last_id), program);
        self.story
            .push(format!("q{} starts on {host} as {program:?}, from {from:?}", self.last_id));
        self.qemus.push(Qemu {
            host,
            id: self.last_id,
            is_incoming,
            from,
            life: Life::Starting,
            client: None,
            is_greeted: false,
            attachment: None,
            request: None,
            has_flushed: false,
            is_fresh: false,
            is_excused: false,
        });
        self.dial(self.qemus.len() - 1);
    }

    fn dial(&mut self, place: usize) {
        self.last_id += 1;
        let (qemu, client) = (&mut self.qemus[place], ClientId(self.last_id));
        let hello =
            Hello { frontend: self.hosts.frontend, ..Hello::local(VOLUME, GuestId(qemu.id)) };
        qemu.client = Some(client);
        if let Some(verdict) = self.hosts.rigs[qemu.host].lane.greet(client, hello) {
            self.hear_verdict(client, verdict);
        }
    }

    fn hear_verdict(&mut self, client: ClientId, verdict: Verdict) {
        let Some(place) = self.qemus.iter().position(|it| it.client == Some(client)) else {
            return;
        };
        let qemu = &mut self.qemus[place];
        self.story.push(format!("q{} is told {verdict:?}", qemu.id));
        qemu.is_greeted = true;
        match (qemu.life, verdict) {
            (Life::Starting, Verdict::Admitted) => {
                qemu.life = if qemu.is_incoming { Life::Waiting } else { Life::Running };
                qemu.attachment = self.hosts.rigs[qemu.host].lane.attachment(VOLUME);
                qemu.is_fresh = !qemu.is_incoming;
                // Its gateway may not have heard of a force.
                qemu.is_excused =
                    qemu.attachment.and_then(|it| self.hosts.record().get(it)).is_none();
                // A source's last flush comes after its destination has started.
                self.qemus.iter_mut().for_each(|it| it.has_flushed = false);
            }
            (Life::Starting, _) => self.quit(place),
            _ => {
                self.check(!matches!(verdict, Verdict::Refused(_)), "it waits", &self.qemus[place])
            }
        }
    }

    fn quit(&mut self, place: usize) {
        let Qemu { host, id, client, .. } = self.qemus.remove(place);
        self.story.push(format!("q{id} quits"));
        self.hosts.rigs[host].host.end_guest(GuestId(id));
        client
            .into_iter()
            .for_each(|it| self.hosts.rigs[host].lane.disconnect(it, Parting::HangUp));
    }

    fn restart(&mut self, host: usize) {
        self.story.push(format!("gateway {host} restarts"));
        self.hosts.rigs[host].kill();
        self.hosts.tell(host);
        self.reports[host] = None;
        self.qemus.retain(|it| (it.host, it.life) != (host, Life::Starting));
        for qemu in self.qemus.iter_mut().filter(|it| it.host == host) {
            (qemu.client, qemu.is_greeted) = (None, false);
            qemu.request.iter_mut().for_each(|it| it.1 = None);
        }
    }

    fn force(&mut self, host: usize) {
        self.story.push(format!("it is forced onto {host}"));
        let new = self.hosts.new_attachment(host);
        self.order(|it| it.attaching_by_force(new));
        for qemu in &mut self.qemus {
            qemu.is_excused |= qemu.attachment != self.hosts.record().holder_id();
        }
    }

    fn act(&mut self, place: usize) {
        let qemu = &self.qemus[place];
        let (id, host, choice) = (qemu.id, qemu.host, self.random.random_range(0..4));
        // QEMU does not flush a read-only disk.
        let leaves_silently = self.hosts.frontend != Frontend::Nbd || id % 2 == 0;
        match qemu.life {
            Life::Running if qemu.request.is_some() => {}
            Life::Running if choice < 2 && (qemu.has_flushed || leaves_silently) => {
                let suits = |it: &Qemu| it.from.is_none() || it.from == qemu.attachment;
                let to = self.qemus.iter().position(|it| it.life == Life::Waiting && suits(it));
                let Some(to) = to else { return };
                let (is_fresh, is_excused) = (qemu.is_fresh, qemu.is_excused);
                let to = &mut self.qemus[to];
                (to.life, to.is_fresh, to.is_excused) =
                    (Life::Running, is_fresh, is_excused || to.is_excused);
                self.migrations += u64::from(to.host != host);
                self.story.push(format!("q{id} migrates to q{}", to.id));
                self.qemus[place].life = Life::Left(to.id);
                let next = self.qemus[place].life;
                self.qemus
                    .iter_mut()
                    .filter(|it| it.life == Life::Left(id))
                    .for_each(|it| it.life = next);
            }
            Life::Running => {
                let request =
                    [Request::Flush, Request::Flush, read(0), write(0, 1)][choice].clone();
                for left in self.qemus.iter_mut().filter(|it| it.life == Life::Left(id)) {
                    left.is_excused |= request.is_write();
                }
                self.story.push(format!(
                    "q{id} asks {}",
                    ["a flush", "a flush", "a read", "a write"][choice]
                ));
                (self.qemus[place].request, self.qemus[place].has_flushed) =
                    (Some((request, None)), false);
            }
            // Beside a destination that has not written it would be run twice, which storage cannot see.
            Life::Left(to) if choice == 0 && !(qemu.is_fresh && self.has_twin(id, to)) => {
                self.story.push(format!("q{id} is continued"));
                let qemu = &mut self.qemus[place];
                (qemu.life, qemu.has_flushed) = (Life::Running, false);
                qemu.is_excused |= !qemu.is_fresh;
            }
            _ => {}
        }
    }

    fn has_twin(&self, id: u64, to: u64) -> bool {
        self.qemus
            .iter()
            .any(|it| it.id != id && it.is_fresh && (it.id == to || it.life != Life::Waiting))
    }

    /// Passes on what the lane has to say to its clients, and they to it.
    fn converse(&mut self, host: usize) {
        while let Some(event) = self.hosts.rigs[host].lane.poll_event() {
            if let Event::Verdict(client, verdict) = event {
                self.hear_verdict(client, verdict);
            }
        }
        for place in 0..self.qemus.len() {
            let (qemu, rig) = (&mut self.qemus[place], &mut self.hosts.rigs[host]);
            match (qemu.client, &mut qemu.request) {
                _ if qemu.host != host => {}
                (None, Some(_)) => self.dial(place),
                (Some(client), Some((request, tag @ None))) if qemu.is_greeted => {
                    *tag = Some(rig.submit_as(client, request.clone()));
                }
                (_, Some((_, Some(tag)))) => {
                    if let Some(answer) = rig.answers.remove(tag) {
                        self.judge(place, answer.is_ok());
                    }
                }
                _ => {}
            }
        }
    }

    fn judge(&mut self, place: usize, is_served: bool) {
        let (request, _) = self.qemus[place].request.take().unwrap();
        self.qemus[place].has_flushed = is_served && request == Request::Flush;
        let qemu = &self.qemus[place];
        self.story.push(format!("q{} is served: {is_served}", qemu.id));
        self.check(is_served || qemu.is_excused, "a rightful guest gets errors", qemu);
        self.check(!is_served || qemu.is_fresh, "a stale guest is served", qemu);
        if is_served && request.is_write() {
            let id = qemu.id;
            self.qemus.iter_mut().for_each(|it| it.is_fresh &= it.id == id);
        }
    }

    /// The servers answer at once, so that no answer is older than another guest's write.
    fn run_servers(&mut self) {
        for host in [A, B, C, A, B, C] {
            self.converse(host);
            self.hosts.run_servers(host);
            [A, B, C].into_iter().for_each(|it| self.converse(it));
        }
    }

    fn step(&mut self) {
        let (host, count) = (self.random.random_range(0..3), self.qemus.len());
        let place = self.random.random_range(0..count.max(1));
        let is_done = |it: &Qemu| matches!(it.life, Life::Left(_)) || it.is_excused;
        match self.random.random_range(0..1000) {
            0 => self.force(host),
            1..6 => self.restart(host),
            6..11 if count > 0 => self.quit(place),
            11..50 if self.qemus.get(place).is_some_and(is_done) => self.quit(place),
            50..80 if count < 4 => self.start(host),
            80..100 => self.hosts.rigs[host].pass(1000),
            100..330 => self.hosts.tell(host),
            330..560 => self.reports[host] = Some(self.hosts.rigs[host].lane.report()),
            560..790 => {
                let report = self.reports[host].take();
                if let Some(record) = report.and_then(|it| self.hosts.after(host, it)) {
                    self.story.push(format!("a move of {host} lands: {:?}", record.phase()));
                    self.hosts.adopt(record);
                }
            }
            790.. if count > 0 => self.act(place),
            _ => {}
        }
        self.run_servers();
    }
}

fn run(seed: u64) -> u64 {
    let frontend = [Frontend::Nbd, Frontend::VhostUser][seed as usize % 2];
    let mut world = World {
        hosts: Hosts::new(frontend),
        qemus: Vec::new(),
        reports: Default::default(),
        random: Xoshiro256PlusPlus::seed_from_u64(seed),
        last_id: 0,
        story: vec![format!("seed {seed}, {frontend:?}")],
        migrations: 0,
    };
    world.hosts.is_cut_off = [true; 3];
    (0..2000).for_each(|_| world.step());
    [A, B, C].into_iter().for_each(|it| world.hosts.reconnect(it));
    for _ in 0..8 {
        world.hosts.pass(1);
        world.run_servers();
    }
    for qemu in &world.qemus {
        world.check(qemu.life != Life::Starting, "its handshake hangs", qemu);
        world.check(
            !qemu.request.as_ref().is_some_and(|it| it.0.is_write()),
            "its write hangs",
            qemu,
        );
    }
    world.migrations
}

#[test]
fn no_stale_guest_is_served_and_no_rightful_one_fails() {
    let seeds = std::env::var("SEEDS").map_or(200, |it| it.parse().unwrap());
    let migrations: u64 = (0..seeds).map(run).sum();
    assert!(migrations > seeds, "only {migrations} guests left their hosts");
}
