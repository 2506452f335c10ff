//! What a lane has to say to other processes.
//!
//! Invariant: a request that needs a permit leaves with the newest that the lane has for it.

use std::collections::VecDeque;

use holdfast_map::{Endpoint, Signed, Site};
use holdfast_wire::stream::{Request, StreamId, ToPrimary};
use holdfast_wire::{Message, Outgoing};

use crate::permits::Permits;

/// Messages to send, and the permits that go with them.
#[derive(Default)]
pub struct Outbox {
    pub messages: VecDeque<Outgoing>,
    pub permits: Permits,
}

impl Outbox {
    /// Not for opening a stream, whose permit only its volume can name.
    pub fn ask(&mut self, site: &Site, mut stream: StreamId, request: Request) {
        let permit = match request {
            Request::Locate { .. } => self.permits.in_group(stream.group),
            _ => None,
        };
        stream.volume = permit.as_ref().map_or(stream.volume, |it| it.permit.volume);
        self.ask_with(site, stream, request, permit);
    }

    pub fn ask_with(
        &mut self,
        site: &Site,
        stream: StreamId,
        request: Request,
        permit: Option<Box<Signed>>,
    ) {
        self.messages.push_back(Outgoing {
            to: Endpoint::Shard(site.shard),
            address: Some(site.address),
            message: Message::ToPrimary(ToPrimary {
                drive: site.drive,
                start: site.start,
                stream,
                request,
                permit,
            }),
        });
    }
}
