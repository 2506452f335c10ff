//! The server session against bytes written out by hand, with the specification's own numbers.

use bytes::{Buf, Bytes};
use holdfast_nbd::Command;
use holdfast_nbd::server::{
    Context, Event, Export, Limits, ProtocolError, Request, Segment, Session,
};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::ram;

const SIZE: u64 = 1 << 20;
const ACK: u32 = 1;
const ERROR: u32 = 1 << 31;
const CLIENT_FLAGS: [u8; 4] = [0, 0, 0, 3];

fn option(number: u32, body: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &number.to_be_bytes()[..], &(body.len() as u32).to_be_bytes(), body].concat()
}

fn request(kind: u16, flags: u16, offset: u64, length: u32) -> Vec<u8> {
    let start = [0x2560, 0x9513, flags, kind, 0, 0, 0, 77].map(u16::to_be_bytes);
    [start.as_flattened(), &offset.to_be_bytes(), &length.to_be_bytes()].concat()
}

fn select_allocation() -> Vec<u8> {
    option(10, b"\0\0\0\0\0\0\0\x01\0\0\0\x0fbase:allocation")
}

struct Guest {
    session: Session,
    export: Export,
    requests: Vec<Request>,
}

impl Guest {
    fn greeted(export: Export, limits: Limits) -> Self {
        let mut guest = Self { session: Session::new(limits), export, requests: Vec::new() };
        assert_eq!(guest.output(), &b"NBDMAGICIHAVEOPT\0\x03"[..]);
        guest.send(&CLIENT_FLAGS).unwrap();
        guest
    }

    fn opened(export: Export, limits: Limits) -> Self {
        let mut guest = Self::greeted(export, limits);
        guest.send(&option(1, b"")).unwrap();
        assert_eq!(guest.output().get_u64(), guest.export.size);
        guest
    }

    /// Feeds the session for as long as it wants input, and says how many bytes were left.
    fn send(&mut self, mut bytes: &[u8]) -> Result<usize, ProtocolError> {
        loop {
            while let Some(event) = self.session.poll(&self.export)? {
                if let Event::Request(request) = event {
                    self.requests.push(request);
                }
            }
            if bytes.is_empty() || !self.session.wants_input() {
                return Ok(bytes.len());
            }
            assert!(self.session.input_room().len() <= 32 << 20);
            self.session.read_from(&mut bytes).unwrap();
        }
    }

    fn output(&mut self) -> Bytes {
        let mut bytes = Vec::new();
        self.session.write_to(&mut bytes).unwrap();
        bytes.into()
    }

    fn last_reply_to(&mut self, option: &[u8]) -> u32 {
        self.send(option).unwrap();
        let (mut output, mut code) = (self.output(), 0);
        while output.has_remaining() {
            output.advance(12);
            code = output.get_u32();
            let length = output.get_u32();
            output.advance(length as usize);
        }
        code
    }

    fn errno_of(&mut self, request: &[u8]) -> u32 {
        assert_eq!(self.send(request), Ok(0));
        let mut reply = self.output();
        assert_eq!((reply.len(), reply.get_u32()), (16, 0x6744_6698));
        reply.get_u32()
    }
}

fn disk() -> Export {
    Export::new("disk", SIZE)
}

#[test]
fn a_stranger_gets_only_a_few_refusals_before_tls() {
    let mut guest = Guest::greeted(disk(), Limits::default());
    guest.session = Session::requiring_tls(Limits::default());
    guest.send(&CLIENT_FLAGS).unwrap();
    guest.send(&option(3, b"").repeat(16)).unwrap();
    assert!(matches!(guest.send(&option(3, b"")), Err(ProtocolError::NoTls)));
}

#[test]
fn bad_requests_get_their_error_and_the_stream_stays_in_step() {
    let mut guest = Guest::opened(disk(), Limits::default());
    let write = |offset, length| [request(1, 0, offset, length), vec![9; length as usize]].concat();
    for (what, bytes, errno) in [
        ("read past the end", request(0, 0, SIZE, 512), 22),
        ("read that wraps", request(0, 0, u64::MAX - 511, 1024), 22),
        ("unaligned read", request(0, 0, 1, 512), 22),
        ("empty read", request(0, 0, 0, 0), 22),
        ("write past the end", write(SIZE - 512, 1024), 28),
        ("unaligned write", write(0, 513), 22),
        ("oversized write", write(0, 33 << 20), 22),
        ("trim past the end", request(4, 0, SIZE, 512), 22),
        ("zeroes past the end", request(6, 0, SIZE, 512), 28),
        ("status with no context", request(7, 0, 0, 512), 22),
        ("unknown command", request(99, 0, 0, 512), 22),
        ("another command's flag", request(0, 2, 0, 512), 22),
        ("cache hint", request(5, 0, 0, 512), 0),
    ] {
        assert_eq!(guest.errno_of(&bytes), errno, "{what}");
        assert!(guest.requests.is_empty(), "{what}");
    }
    guest.session.grow(2 * SIZE);
    guest
        .send(&[write(SIZE, 512), request(6, 1 | 2 | 16, 0, 512), request(3, 1, 0, 0)].concat())
        .unwrap();
    let commands: Vec<_> = guest.requests.drain(..).map(|request| request.command).collect();
    let expected = [
        Command::Write { offset: SIZE, data: vec![9; 512].into(), fua: false },
        Command::Zero { offset: 0, length: 512, fua: true, kind: holdfast_nbd::Zeroing::Allocated },
        Command::Flush,
    ];
    assert_eq!(commands, expected);
    assert_eq!(guest.send(&[1; 28]), Err(ProtocolError::RequestMagic(0x0101_0101)));
}

#[test]
fn a_read_only_export_refuses_every_change() {
    let mut guest = Guest::opened(Export { read_only: true, ..disk() }, Limits::default());
    assert_eq!(guest.errno_of(&[request(1, 0, 0, 512), vec![0; 512]].concat()), 1);
    assert_eq!(guest.errno_of(&request(4, 0, 0, 512)), 1);
    assert_eq!(guest.errno_of(&request(6, 0, 0, 512)), 1);
}

#[test]
fn bad_options_are_refused_and_negotiation_goes_on() {
    let mut guest = Guest::greeted(disk(), Limits::default());
    for (what, bytes, code) in [
        ("TLS", option(5, b""), ERROR | 1),
        ("list with a body", option(3, b"x"), ERROR | 3),
        ("a name longer than its option", option(7, b"\xff\xff\xff\xffdisk\0\0"), ERROR | 3),
        ("another export", option(7, b"\0\0\0\x01x\0\0"), ERROR | 6),
        ("a huge option", option(7, &vec![0; 1 << 20]), ERROR | 9),
        ("contexts too early", select_allocation(), ERROR | 3),
        ("structured replies", option(8, b""), ACK),
        ("billions of queries", option(10, b"\0\0\0\0\xff\xff\xff\xff"), ERROR | 3),
        ("contexts", select_allocation(), ACK),
        ("info", option(6, b"\0\0\0\x04disk\0\0"), ACK),
        ("abort", option(2, b""), ACK),
    ] {
        assert_eq!(guest.last_reply_to(&bytes), code, "{what}");
    }
    assert!(guest.session.is_finished());
    let unknown = Guest::greeted(disk(), Limits::default()).send(&option(1, b"x"));
    assert_eq!(unknown, Err(ProtocolError::UnknownExport("x".into())));
}

#[test]
fn a_flood_waits_for_replies_and_for_them_to_be_sent() {
    let mut guest = Guest::opened(disk(), Limits { requests: 8, bytes: 1 << 20 });
    assert!(guest.send(&request(3, 0, 0, 0).repeat(100_000)).unwrap() > 2_000_000);
    assert_eq!(guest.requests.len(), 8);
    guest.session.reply_done(guest.requests.pop().unwrap().ticket);
    guest.send(&[]).unwrap();
    assert_eq!(guest.requests.len(), 8);

    let mut guest = Guest::opened(disk(), Limits { requests: 8, bytes: 1 << 20 });
    guest.send(&request(0, 0, 0, 1 << 20).repeat(3)).unwrap();
    let [read] = std::mem::take(&mut guest.requests).try_into().unwrap();
    guest.session.reply_data(read.ticket, &[Segment::Zeros(1 << 20)]);
    guest.send(&[]).unwrap();
    assert!(guest.requests.is_empty(), "the client has not taken its data");
    guest.output();
    guest.send(&[]).unwrap();
    assert_eq!(guest.requests.len(), 1);
}

#[test]
fn a_goodbye_waits_for_the_replies_before_it() {
    let mut guest = Guest::opened(disk(), Limits::default());
    guest.send(&[request(3, 0, 0, 0), request(2, 0, 0, 0), request(3, 0, 0, 0)].concat()).unwrap();
    let [flush] = std::mem::take(&mut guest.requests).try_into().unwrap();
    assert!(!guest.session.is_finished());
    guest.session.reply_done(flush.ticket);
    assert!(!guest.session.is_finished());
    guest.output();
    assert!(guest.session.is_finished());
}

#[test]
fn block_status_is_charged_for_the_answers_that_it_may_get() {
    const LENGTH: u32 = 32 << 20;
    for count in [1, 30] {
        let contexts: Vec<_> =
            (0..count).map(|id| Context::dirty_bitmap(&id.to_string(), id)).collect();
        let mut selection = [[0; 4], count.to_be_bytes()].concat();
        for Context { name, .. } in &contexts {
            selection.extend((name.len() as u32).to_be_bytes().into_iter().chain(name.bytes()));
        }
        let export = Export { contexts, ..Export::new("", LENGTH.into()) };
        let mut guest = Guest::greeted(export, Limits::default());
        guest.send(&[option(8, b""), option(10, &selection), option(7, &[0; 6])].concat()).unwrap();
        guest.send(&request(7, 0, 0, LENGTH).repeat(1024)).unwrap();
        // Each block may be an extent of 8 bytes, in a list and then in the reply.
        let most_bytes = guest.requests.len() * (count * LENGTH / 4096 * 16) as usize;
        assert!((1..=68 << 20).contains(&most_bytes), "{most_bytes} bytes for {count} contexts");
        assert!(guest.session.held_bytes() >= most_bytes);
    }
}

/// Requests that are often valid, and otherwise wrong in one or two ways.
fn any_request() -> impl Strategy<Value = Vec<u8>> {
    let offset = prop_oneof![8 => (0..2100u64).prop_map(|n| n * 512), 1 => any::<u64>()];
    let length = prop_oneof![8 => (0..300u32).prop_map(|n| n * 512), 1 => 0..9999u32];
    let kind = prop::sample::select(&[0, 1, 1, 3, 4, 5, 6, 7, 8][..]);
    let flags = prop_oneof![4 => 0..2u16, 1 => 0..64u16];
    (kind, flags, offset, length, any::<u8>()).prop_map(|(kind, flags, offset, length, fill)| {
        let payload = vec![fill; if kind == 1 { length as usize } else { 0 }];
        [request(kind, flags, offset, length), payload].concat()
    })
}

/// Serves a stream that arrives in pieces. The disk in memory panics at a range that is not valid.
fn serve(stream: &[u8], piece: usize) -> (Vec<u8>, Vec<u8>) {
    let mut guest = Guest::greeted(disk(), Limits { requests: 1, ..Limits::default() });
    let mut disk = vec![0; SIZE as usize];
    for mut piece in stream.chunks(piece) {
        while let Ok(left) = guest.send(piece)
            && let Some(request) = guest.requests.pop()
        {
            ram::answer(&mut guest.session, request, &mut disk);
            piece = &piece[piece.len() - left..];
        }
    }
    (guest.output().into(), disk)
}

fn structured_opening() -> Vec<u8> {
    [option(8, b""), select_allocation(), option(7, &[0; 6])].concat()
}

proptest! {
    #[test]
    fn how_the_stream_is_cut_makes_no_difference(
        requests in vec(any_request(), 1..20),
        piece in prop_oneof![7..40usize, 40..200_000usize],
    ) {
        let stream = [structured_opening(), requests.concat()].concat();
        prop_assert!(serve(&stream, piece) == serve(&stream, stream.len()));
    }

    #[test]
    fn damage_anywhere_causes_no_panic(
        options in vec((0..12u32, vec(prop_oneof![Just(0), any::<u8>()], 0..24)), 0..3),
        requests in vec(any_request(), 0..6),
        damage in vec((0..300usize, any::<u8>()), 0..4),
    ) {
        let options: Vec<_> = options.iter().map(|(number, body)| option(*number, body)).collect();
        let mut stream = [options.concat(), structured_opening(), requests.concat()].concat();
        for (at, byte) in damage {
            let at = at % stream.len();
            stream[at] = byte;
        }
        serve(&stream, 1000);
    }

    #[test]
    fn noise_opens_nothing(noise in vec(any::<u8>(), 20..200)) {
        let mut session = Session::new(Limits::default());
        session.read_from(&mut &noise[..]).unwrap();
        prop_assert!(session.poll(&disk()).is_err());
    }
}

fn chooses(option: &[u8]) -> Guest {
    let mut guest = Guest::greeted(disk(), Limits::default());
    guest.session.read_from(&mut &option[..]).unwrap();
    assert!(matches!(guest.session.poll(&guest.export), Ok(Some(Event::Opened(_)))));
    assert!(!guest.session.has_output() && !guest.session.wants_input(), "it does not wait");
    guest
}

#[test]
fn a_client_that_has_chosen_waits_and_can_be_told_why_it_is_refused() {
    let mut guest = chooses(&option(7, &[0; 6]));
    guest.session.refuse("stop the other guest");
    assert_eq!(guest.send(&request(0, 0, 0, 512)), Ok(28));
    let mut reply = guest.output().split_off(12);
    assert_eq!((reply.get_u32(), &reply[4..]), (ERROR | 2, &b"stop the other guest"[..]));
    assert!(guest.session.is_finished() && !guest.session.has_said_goodbye());

    let mut oldest = chooses(&option(1, b""));
    oldest.session.refuse("it has no way to hear this");
    assert!(oldest.session.is_finished());

    let mut late = chooses(&option(1, b""));
    late.session.grow(2 * SIZE);
    late.send(&[]).unwrap();
    assert_eq!(late.output().get_u64(), 2 * SIZE);
}

#[test]
fn only_a_disconnect_is_a_goodbye() {
    let mut guest = Guest::opened(disk(), Limits::default());
    guest.send(&request(2, 0, 0, 0)).unwrap();
    assert!(guest.session.is_finished() && guest.session.has_said_goodbye());

    let mut broken = Guest::opened(disk(), Limits::default());
    assert!(broken.send(&[1; 28]).is_err() && !broken.session.has_said_goodbye());
    let mut aborted = Guest::greeted(disk(), Limits::default());
    aborted.send(&option(2, b"")).unwrap();
    assert!(!aborted.session.has_said_goodbye());
}
