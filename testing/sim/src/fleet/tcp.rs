//! Connections through queues that fill and drop, as TCP and the transport would have them.
//!
//! Messages that leave together share packets. A sender keeps to a window of packets, which halves at a loss,
//! and repeats a lost one after a timeout that doubles. Acknowledgements take room, but are never lost.
//!
//! Invariant: messages arrive once and in order, or else both ends are told that their link went down.

use std::collections::VecDeque;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;
use holdfast_wire::Message;
use holdfast_wire::lateness::Losses;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::network::{Connection, DIAL_LIMIT, UNACKNOWLEDGED_LIMIT};
use super::queue::Queue;
use super::world::{Event, STEP, World};
use crate::dice::millis;
use crate::world::{Input, Pid};

/// Ethernet's, IP's and TCP's.
const PACKET_HEADER_BYTES: u64 = 66;
const PACKET_BYTES: u64 = 8948;
const FIRST_WINDOW: f32 = 10.0;
/// As `holdfast tune-tcp` sets it.
const LEAST_TIMEOUT: Duration = millis(8);
/// One way of a round trip each: TCP's, the greetings, TLS's with its certificates, and the proofs.
const HANDSHAKE_BYTES: [u64; 4] = [200, 300, 3500, 300];
/// The transport acknowledges this soon.
const ACK_DELAY: Duration = millis(1);
/// It tells a lane of a connection's losses so often, if that has sent so many packets and has no long queue.
const LOSSES_TOLD_EVERY: Duration = millis(1000);
const FEWEST_PACKETS_TOLD: u32 = 30;
const LONG_QUEUE: Duration = millis(20);

/// From the first to the second.
type Way = (Pid, Pid);

#[derive(Default)]
pub struct Tcp {
    /// Until then, messages take one step and no room.
    pub is_modelled: bool,
    pub queues: Vec<Queue>,
    /// The chance that a packet is lost even though there is room for it.
    pub loss: f64,
    /// What a packet takes besides its time in queues.
    pub one_way: Duration,
    flows: FxHashMap<Way, Flow>,
    /// Those that have been given messages in this step.
    written: Vec<Way>,
    flows_begun: u64,
}

pub struct TcpEvent {
    way: Way,
    flow: u64,
    segment: u64,
    what: What,
}

enum What {
    Arrived,
    Acknowledged,
    TimedOut,
}

struct Flow {
    id: u64,
    connection: Connection,
    unsent: VecDeque<(Option<Message>, u64)>,
    /// Round trips of the handshake that have yet to end. Nothing else is sent meanwhile.
    greetings: usize,
    /// From the oldest that has not been delivered, whose number is `delivered`.
    segments: VecDeque<Segment>,
    delivered: u64,
    unacknowledged: u32,
    window: f32,
    halved_at: Time,
    round_trip: Duration,
    acknowledged_at: Time,
    /// When its losses were last told, and how many packets it has sent and repeated since.
    tally: (Time, u32, u32),
}

struct Segment {
    messages: SmallVec<[Message; 1]>,
    bytes: u64,
    first_sent: Time,
    tries: u32,
    has_arrived: bool,
}

impl World {
    /// The message leaves at the end of the step. `is_new` if it has made its sender dial.
    pub(super) fn write(
        &mut self,
        (way, connection, is_new): (Way, Connection, bool),
        message: Message,
        bytes: u64,
    ) {
        let Tcp { flows, written, flows_begun, one_way, .. } = &mut self.tcp;
        if is_new || flows.get(&way).is_none_or(|it| it.connection != connection) {
            *flows_begun += 1;
            let handshake = HANDSHAKE_BYTES.iter().filter(|_| is_new);
            let unsent = VecDeque::from_iter(handshake.map(|&bytes| (None, bytes)));
            let flow = Flow {
                id: *flows_begun,
                connection,
                greetings: unsent.len(),
                unsent,
                segments: VecDeque::new(),
                delivered: 0,
                unacknowledged: 0,
                window: FIRST_WINDOW,
                halved_at: self.now,
                round_trip: (STEP + *one_way) * 2,
                acknowledged_at: Time(0),
                tally: (self.now, 0, 0),
            };
            flows.insert(way, flow);
        }
        flows.get_mut(&way).expect("it has a flow").unsent.push_back((Some(message), bytes));
        written.push(way);
    }

    pub(super) fn send_written(&mut self) {
        std::mem::take(&mut self.tcp.written).into_iter().for_each(|way| self.fill_window(way));
    }

    fn fill_window(&mut self, way: Way) {
        while let Some(flow) = self.tcp.flows.get_mut(&way) {
            let window = if flow.greetings > 0 { 1 } else { flow.window as u32 };
            if flow.unsent.is_empty() || flow.unacknowledged >= window {
                return;
            }
            let (mut messages, mut bytes) = (SmallVec::new(), 0);
            while let Some((message, more)) = flow.unsent.pop_front_if(|it| {
                bytes == 0 || (flow.greetings == 0 && bytes + it.1 <= PACKET_BYTES)
            }) {
                messages.extend(message);
                bytes += more;
            }
            let number = flow.delivered + flow.segments.len() as u64;
            let first_sent = self.now;
            flow.segments.push_back(Segment {
                messages,
                bytes,
                first_sent,
                tries: 0,
                has_arrived: false,
            });
            flow.unacknowledged += 1;
            self.transmit(way, number);
        }
    }

    fn transmit(&mut self, way: Way, number: u64) {
        let flow = self.tcp.flows.get_mut(&way).expect("it has a segment");
        let segment = &mut flow.segments[(number - flow.delivered) as usize];
        let timeout = (flow.round_trip * 2).max(LEAST_TIMEOUT) * (1 << segment.tries.min(8));
        flow.tally = (flow.tally.0, flow.tally.1 + 1, flow.tally.2 + u32::from(segment.tries > 0));
        segment.tries += 1;
        let (id, bytes) = (flow.id, segment.bytes);
        let (at, what) = match self.carry(way, bytes) {
            Some(at) => (at, What::Arrived),
            None => (self.now + timeout, What::TimedOut),
        };
        self.event_queue.push(at, Event::Tcp(TcpEvent { way, flow: id, segment: number, what }));
    }

    fn tell_losses(&mut self, way: Way) {
        let flow = self.tcp.flows.get_mut(&way).expect("it has been acknowledged");
        let (told_at, packets, lost) = flow.tally;
        if self.now - told_at < LOSSES_TOLD_EVERY || packets < FEWEST_PACKETS_TOLD {
            return;
        }
        flow.tally = (self.now, 0, 0);
        let (lane, shard, towards_lane) = match [way.0, way.1].map(|it| self.endpoints[it]) {
            _ if flow.round_trip > self.tcp.one_way * 2 + LONG_QUEUE => return,
            [Endpoint::Lane(_), Endpoint::Shard(_)] => (way.0, way.1, false),
            [Endpoint::Shard(_), Endpoint::Lane(_)] => (way.1, way.0, true),
            _ => return,
        };
        let losses = Message::Losses(Losses { towards_lane, packets, lost });
        self.give(lane, Input::Message(shard, losses));
    }

    fn queues_on(&self, (from, to): Way) -> SmallVec<[usize; 4]> {
        let (leaving, entering) = (&self.processes[from].queues, &self.processes[to].queues);
        leaving.iter().chain(entering.iter().filter(|it| !leaving.contains(it))).copied().collect()
    }

    /// When it arrives, unless it is lost.
    fn carry(&mut self, way: Way, bytes: u64) -> Option<Time> {
        let (now, queues) = (self.now, self.queues_on(way));
        let packets = bytes.div_ceil(PACKET_BYTES).max(1);
        let bytes = bytes + packets * PACKET_HEADER_BYTES;
        if queues.iter().any(|&it| self.tcp.queues[it].is_full(now))
            || self.dice.chance(self.tcp.loss)
        {
            self.costs.packets_lost += packets;
            return None;
        }
        self.costs.packets += packets;
        self.costs.wire_bytes += bytes;
        let passed = queues.iter().map(|&it| self.tcp.queues[it].pass(now, packets, bytes)).max();
        Some(passed.unwrap_or(now) + self.tcp.one_way + self.processes[way.0].limp.delay)
    }

    pub(super) fn handle_tcp(&mut self, TcpEvent { way, flow: id, segment, what }: TcpEvent) {
        let (now, queues) = (self.now, self.queues_on(way));
        let delay = queues.iter().map(|&it| self.tcp.queues[it].delay(now)).max().unwrap_or(STEP);
        let delay = delay + self.tcp.one_way;
        let Some(flow) = self.tcp.flows.get_mut(&way).filter(|it| it.id == id) else { return };
        let position = segment.saturating_sub(flow.delivered) as usize;
        match what {
            What::Arrived => {
                let arrived = &mut flow.segments[position];
                arrived.has_arrived = true;
                if arrived.tries == 1 {
                    flow.round_trip =
                        (flow.round_trip * 3 + (now - arrived.first_sent) + delay) / 4;
                }
                let mut messages = Vec::new();
                while let Some(next) = flow.segments.pop_front_if(|it| it.has_arrived) {
                    messages.extend(next.messages);
                    flow.delivered += 1;
                }
                // An answer that leaves at once carries it for nothing.
                let is_answered = messages.iter().any(is_answered_at_once);
                let lives = flow.connection;
                if !is_answered && now - flow.acknowledged_at >= ACK_DELAY {
                    flow.acknowledged_at = now;
                    self.carry((way.1, way.0), 0);
                }
                let acknowledged = TcpEvent { way, flow: id, segment, what: What::Acknowledged };
                self.event_queue.push(now + delay, Event::Tcp(acknowledged));
                if self.is_current(way, lives) {
                    messages
                        .into_iter()
                        .for_each(|it| self.arrive(way.1, Input::Message(way.0, it)));
                }
            }
            What::Acknowledged => {
                flow.unacknowledged -= 1;
                flow.greetings = flow.greetings.saturating_sub(1);
                flow.window += 1.0 / flow.window;
                self.tell_losses(way);
                self.fill_window(way);
            }
            What::TimedOut => {
                let limit = if flow.greetings == HANDSHAKE_BYTES.len() {
                    DIAL_LIMIT
                } else {
                    UNACKNOWLEDGED_LIMIT
                };
                if now - flow.segments[position].first_sent >= limit {
                    let connection = flow.connection;
                    self.tcp.flows.remove(&way);
                    self.tcp.flows.remove(&(way.1, way.0));
                    return self.break_off(way, connection);
                }
                if now - flow.halved_at > flow.round_trip {
                    (flow.window, flow.halved_at) = ((flow.window / 2.0).max(1.0), now);
                }
                self.transmit(way, segment);
            }
        }
    }
}

fn is_answered_at_once(message: &Message) -> bool {
    matches!(message, Message::Ping { .. } | Message::RollCall { .. } | Message::Hail { .. })
}
