//! Tells a lane how many packets its connections lose, each way. [Recovery](super::recovery) repairs
//! a loss so soon that no timing in a core could tell it from a busy server.
//!
//! Invariant: a connection costs at most one system call a second here, and an idle one none.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::Endpoint;
use holdfast_wire::lateness::Losses;
use holdfast_wire::{Message, Outgoing};
use mio::Token;

use super::{Incoming, Transport, socket};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const FEWEST_PACKETS: u32 = 30;
/// Packets that are lost behind a queue this long were too many, and the path is sound.
const CONGESTED_MICROS: u32 = 20_000;

/// The kernel's counts, as of the last report.
#[derive(Default)]
pub(super) struct Tally {
    look_at: Time,
    packets: u32,
    resent: u32,
    resent_in_vain: u32,
}

impl Transport {
    pub(super) fn report_losses(&mut self, now: Time, token: Token) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let towards_lane = match (self.own, connection.peer) {
            _ if now < connection.recovery.losses.look_at => return,
            (Endpoint::Shard(_), Endpoint::Lane(_)) => true,
            (Endpoint::Lane(_), Endpoint::Shard(_)) => false,
            _ => return,
        };
        let Some(info) = socket::info(connection.socket()) else { return };
        let (peer, tally) = (connection.peer, &mut connection.recovery.losses);
        tally.look_at = now + LOOK_EVERY;
        if info.tcpi_data_segs_out.wrapping_sub(tally.packets) < FEWEST_PACKETS {
            return;
        }
        let since = |last: &mut u32, count: u32| count.wrapping_sub(std::mem::replace(last, count));
        let packets = since(&mut tally.packets, info.tcpi_data_segs_out);
        let lost = since(&mut tally.resent, info.tcpi_total_retrans)
            .saturating_sub(since(&mut tally.resent_in_vain, info.tcpi_dsack_dups));
        if info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt) > CONGESTED_MICROS {
            return;
        }
        let message = Message::Losses(Losses { towards_lane, packets, lost });
        match towards_lane {
            true => self.send(Outgoing { to: peer, address: None, message }),
            false => self.inbox.push_back(Incoming::Message(peer, message)),
        }
    }
}
