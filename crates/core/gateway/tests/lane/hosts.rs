//! Three lanes on three hosts, and the record that they share. Each has scripted primaries of its own.

use holdfast_gateway::*;
use holdfast_map::*;
use holdfast_wire::control::LaneReport;

use crate::moving::relay_from;
use crate::rig::*;

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;

pub struct Hosts {
    pub rigs: [Rig; 3],
    /// Any gateway's, with the whole record.
    grant: Grant,
    /// These neither hear from the managers nor are heard.
    pub is_cut_off: [bool; 3],
    pub frontend: Frontend,
    last_id: u64,
}

/// A process, and its one connection.
#[derive(Clone, Copy)]
pub struct Process {
    pub host: usize,
    pub client: ClientId,
    pub hello: Hello,
    pub verdict: Option<Verdict>,
}

pub fn gateway(host: usize) -> GatewayId {
    GatewayId(host as u64 + 1)
}

pub fn over_both_frontends(test: impl Fn(Hosts)) {
    [Frontend::Nbd, Frontend::VhostUser].into_iter().for_each(|it| test(Hosts::new(it)));
}

impl Hosts {
    /// The volume is held by A.
    pub fn new(frontend: Frontend) -> Self {
        let mut rigs = [A, B, C].map(|it| Rig::unstarted(gateway(it), Limits::default()));
        let grant = rigs[A].grant.clone().unwrap();
        rigs.iter_mut().for_each(|rig| rig.follow(grant.clone()));
        Self { rigs, grant, is_cut_off: [false; 3], frontend, last_id: 1000 }
    }

    pub fn record(&self) -> &Attachments {
        &self.grant.attachments
    }

    pub fn holder(&self) -> usize {
        self.record().holder.as_ref().unwrap().gateway.0 as usize - 1
    }

    pub fn new_attachment(&mut self, host: usize) -> Attachment {
        self.last_id += 1;
        Attachment::new(AttachmentId { volume: VOLUME, number: self.last_id }, gateway(host))
    }

    pub fn order(&mut self, order: impl FnOnce(&Attachments) -> Option<Attachments>) {
        self.adopt(order(self.record()).expect("the order changes nothing"));
        self.settle();
    }

    /// The groups shut every other gateway out at once.
    pub fn adopt(&mut self, record: Attachments) {
        self.grant.generation += u64::from(record.holder_id() != self.record().holder_id());
        self.grant.attachments = record;
        for host in [A, B, C] {
            if self.record().at(gateway(host)).is_none_or(|it| it.0 != Role::Holder) {
                let fence = Claim::end_of(self.grant.generation - 1);
                self.rigs[host].groups.iter_mut().for_each(|it| it.fence = it.fence.max(fence));
            }
            if !self.is_cut_off[host] {
                self.tell(host);
            }
        }
    }

    pub fn tell(&mut self, host: usize) {
        self.rigs[host].follow(self.grant.clone());
    }

    pub fn reconnect(&mut self, host: usize) {
        self.is_cut_off[host] = false;
        self.order(|it| Some(it.clone()));
    }

    /// Until the managers have no move left to make, and every write is durable.
    pub fn settle(&mut self) {
        for _ in 0..100 {
            if ![A, B, C].map(|host| self.serve(host)).contains(&true) {
                return;
            }
        }
        panic!("the lanes never rest: {:?}", self.record());
    }

    /// Returns whether it had anything to relay.
    pub fn run_servers(&mut self, host: usize) -> bool {
        self.rigs[host].settle();
        self.rigs[host].save();
        let relayed = std::mem::take(&mut self.rigs[host].relayed);
        let has_relayed = !relayed.is_empty();
        for relay in relayed {
            let to = &mut self.rigs[relay.peer.gateway.0 as usize - 1];
            relay_from(to, gateway(host), relay.id, relay.body);
        }
        has_relayed
    }

    /// What the managers would make of a report.
    pub fn after(&self, host: usize, mut report: LaneReport) -> Option<Attachments> {
        let (by, record) = (gateway(host), self.record());
        let moved = report.volumes.pop().and_then(|it| record.after(by, it.serial, it.step?));
        moved.or_else(|| record.forgetting(by, report.forgotten.pop()?))
    }

    fn serve(&mut self, host: usize) -> bool {
        let has_relayed = self.run_servers(host);
        let next = self.after(host, self.rigs[host].lane.report());
        next.filter(|_| !self.is_cut_off[host]).map(|it| self.adopt(it)).is_some() || has_relayed
    }

    pub fn pass(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.rigs.iter_mut().for_each(|rig| rig.pass(1000));
            self.settle();
        }
    }

    /// As `holdfast volume uri` does.
    pub fn offer(&mut self, host: usize, from: Option<AttachmentId>) {
        if from.is_some() || self.record().at(gateway(host)).is_none() {
            let offer = Attachment { from, ..self.new_attachment(host) };
            self.order(|it| it.offering(offer));
        }
    }

    /// `None` is a client over TCP. It waits for longer than any obstacle may last.
    pub fn start(&mut self, host: usize, program: impl Into<Option<Program>>) -> Process {
        let program = program.into();
        self.start_by(host, program, program == Some(Program::IncomingQemu))
    }

    pub fn start_by_bare_name(&mut self, host: usize, program: Program) -> Process {
        self.start_by(host, Some(program), false)
    }

    fn start_by(&mut self, host: usize, program: Option<Program>, full_name: bool) -> Process {
        self.offer(host, None);
        self.last_id += 1;
        let hello = match program {
            Some(program) => {
                let guest = GuestId(self.last_id);
                self.rigs[host].host.set_program(guest, program);
                let full = full_name.then(|| self.rigs[host].by_full_name(guest));
                Hello { frontend: self.frontend, ..full.unwrap_or(Hello::local(VOLUME, guest)) }
            }
            None => Hello::remote(self.rigs[host].id()),
        };
        self.dial(host, hello)
    }

    pub fn dial(&mut self, host: usize, hello: Hello) -> Process {
        self.last_id += 1;
        let client = ClientId(self.last_id);
        let verdict = self.rigs[host].lane.greet(client, hello).or_else(|| {
            self.settle();
            self.pass(4);
            self.rigs[host].verdict(client)
        });
        Process { host, client, hello, verdict }
    }

    #[track_caller]
    pub fn run(&mut self, host: usize, program: impl Into<Option<Program>>) -> Process {
        let process = self.start(host, program);
        assert_eq!(process.verdict, ADMITTED);
        process
    }

    pub fn restart_gateway(&mut self, host: usize) {
        self.rigs[host].kill();
        self.settle();
    }

    pub fn redial(&mut self, process: Process) -> Process {
        self.dial(process.host, process.hello)
    }

    pub fn unplug(&mut self, process: Process) {
        let is_nbd = process.hello.frontend == Frontend::Nbd;
        let how = if is_nbd { Parting::Goodbye } else { Parting::HangUp };
        self.rigs[process.host].lane.disconnect(process.client, how);
        self.settle();
    }

    pub fn quit(&mut self, process: Process) {
        if let Origin::Local(guest) = process.hello.origin {
            self.rigs[process.host].host.end_guest(guest);
        }
        self.unplug(process);
    }

    pub fn ask(&mut self, process: Process, request: Request) -> Option<Result<Answer, Error>> {
        let tag = self.rigs[process.host].submit_as(process.client, request);
        self.settle();
        self.rigs[process.host].answer(tag)
    }

    #[track_caller]
    pub fn assert_writes(&mut self, process: Process) {
        assert_eq!(self.ask(process, write(0, 1)), DONE, "a rightful guest gets errors");
        assert_eq!(self.holder(), process.host);
    }

    /// Also by a new connection, and after its gateway's restart.
    #[track_caller]
    pub fn assert_is_shut_out(&mut self, process: Process) {
        let again = self.redial(process);
        assert_eq!(again.verdict, ERRORS_ONLY, "a stale guest is let in");
        for request in [read(0), write(0, 2), Request::Flush] {
            let answers = [process, again].map(|it| self.ask(it, request.clone()));
            assert!(answers.iter().all(|it| matches!(it, Some(Err(_)))), "a stale guest is served");
        }
        self.restart_gateway(process.host);
        assert_eq!(self.redial(process).verdict, ERRORS_ONLY, "a stale guest is let in");
    }
}
