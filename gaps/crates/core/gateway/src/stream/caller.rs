//! Who has made a request, and the way back to them.

use std::sync::Arc;

use holdfast_block::LayerId;

use crate::context::Context;
use crate::meter::Stamp;
use crate::{Answer, ClientId, Completion, Error, Pin, Receipt, Rest};

/// Whom to answer.
#[derive(Clone, Copy)]
pub enum Caller {
    Client(ClientCall),
    /// Another gateway, whose proxied request has this tag.
    Visitor(u64),
}

/// A request of one of the lane's own clients.
#[derive(Clone, Copy)]
pub struct ClientCall {
    pub client: ClientId,
    pub tag: u64,
    pub stamp: Stamp,
    /// Of a write that has started.
    pub receipt: Option<Receipt>,
    /// If this is the rest of a half-done write.
    pub pin: Option<PinKey>,
    /// A want of space is not passed on to the guest: the write is tried again.
    pub waits_for_space: bool,
}

/// Stands for a pin, which its client keeps until the request has been answered.
#[derive(Clone, Copy)]
pub struct PinKey {
    /// It has the write's other half.
    pub layer: LayerId,
    pub address: usize,
}

impl Pin {
    pub(crate) fn key(&self) -> PinKey {
        PinKey { layer: **self.0, address: Arc::as_ptr(&self.0).addr() }
    }
}

impl ClientCall {
    pub fn answer(self, cx: &mut Context, result: Result<Answer, Error>) {
        Caller::Client(self).answer(cx, result);
    }
}

impl Caller {
    pub fn client(self) -> Option<ClientCall> {
        match self {
            Self::Client(call) => Some(call),
            Self::Visitor(_) => None,
        }
    }

    pub fn answer(self, cx: &mut Context, result: Result<Answer, Error>) {
        self.answer_in_part(cx, result, None);
    }

    pub(super) fn answer_in_part(
        self,
        cx: &mut Context,
        result: Result<Answer, Error>,
        rest: Option<Rest>,
    ) {
        match self {
            Self::Visitor(tag) => cx.for_visitors.push_back((tag, result)),
            Self::Client(ClientCall { client, tag, stamp, receipt, .. }) => {
                cx.meter.answer(cx.now, stamp, result.is_ok());
                if matches!(result, Err(Error::NoSpace)) {
                    cx.meter.refuse_for_space(cx.now, stamp, client);
                }
                cx.completions.push_back(Completion { client, tag, result, rest, receipt });
            }
        }
    }
}
