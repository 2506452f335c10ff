//! Carrying a session over to another program, on the same connection.
//!
//! Invariant: the client is owed nothing by then, and every byte that has been read from it and is no
//! request yet goes along. So it cannot tell.

use bytes::BufMut;

use super::{Context, Limits, Session, State, Terms};
use crate::buffers::Outbox;
use crate::protocol::REQUEST_MAGIC;

pub struct Suspended {
    pub size: u64,
    pub read_only: bool,
    pub structured: bool,
    pub contexts: Vec<Context>,
    /// It begins with a request's first byte.
    pub input: Vec<u8>,
}

impl Session {
    /// `None` unless the handshake is over, and every request that was handed out is answered and sent.
    pub fn suspend(&self) -> Option<Suspended> {
        if self.requests_in_flight > 0 || self.has_output() {
            return None;
        }
        let mut input = Vec::new();
        match &self.state {
            State::AwaitingRequest => {}
            State::AwaitingPayload(header) => {
                input.put_u32(REQUEST_MAGIC);
                header.put(&mut input);
            }
            _ => return None,
        }
        input.extend_from_slice(self.inbox.unparsed());
        let Terms { size, read_only, structured, ref contexts } = self.terms;
        Some(Suspended { size, read_only, structured, contexts: contexts.clone(), input })
    }

    pub fn resume(limits: Limits, suspended: Suspended) -> Self {
        let Suspended { size, read_only, structured, contexts, input } = suspended;
        Self {
            state: State::AwaitingRequest,
            terms: Terms { size, read_only, structured, contexts },
            inbox: input.into(),
            outbox: Outbox::default(),
            ..Self::new(limits)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Command;
    use crate::protocol::request as kind;
    use crate::server::request::Header;
    use crate::server::{Event, Export};

    fn give(session: &mut Session, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            session.read_from(&mut bytes).unwrap();
        }
    }

    fn open() -> Session {
        let (contexts, input) = Default::default();
        let terms =
            Suspended { size: 1 << 20, read_only: false, structured: true, contexts, input };
        Session::resume(Limits::default(), terms)
    }

    fn write(offset: u64, byte: u8) -> Vec<u8> {
        let mut bytes = REQUEST_MAGIC.to_be_bytes().to_vec();
        Header { flags: 0, kind: kind::WRITE, cookie: offset, offset, length: 512 }.put(&mut bytes);
        bytes.extend([byte; 512]);
        bytes
    }

    /// Answers the writes that it has, and returns them.
    fn serve(session: &mut Session) -> Vec<(u64, Vec<u8>)> {
        let mut writes = Vec::new();
        while let Some(Event::Request(request)) = session.poll(&Export::new("db", 0)).unwrap() {
            assert!(session.suspend().is_none(), "a request is unanswered");
            let Command::Write { offset, data, .. } = request.command else { panic!() };
            writes.push((offset, data.to_vec()));
            session.reply_done(request.ticket);
            assert!(session.suspend().is_none(), "an answer is unsent");
            session.write_to(&mut Vec::new()).unwrap();
        }
        writes
    }

    #[test]
    fn each_request_is_served_once_wherever_the_stream_is_cut() {
        let stream = [write(0, 1), write(4096, 2)].concat();
        for (cut, has_parsed) in (0..=stream.len()).flat_map(|it| [(it, false), (it, true)]) {
            let mut first = open();
            give(&mut first, &stream[..cut]);
            let mut writes = if has_parsed { serve(&mut first) } else { Vec::new() };
            let mut second = Session::resume(Limits::default(), first.suspend().unwrap());
            assert!(!second.has_output());
            give(&mut second, &stream[cut..]);
            writes.extend(serve(&mut second));
            assert_eq!(writes, [(0, vec![1; 512]), (4096, vec![2; 512])]);
        }
    }

    #[test]
    fn the_rest_of_a_refused_write_is_never_taken_for_requests() {
        let mut session = open();
        give(&mut session, &write(1 << 30, 1)[..100]);
        assert_eq!(serve(&mut session), []);
        assert!(session.suspend().is_none());
    }
}
