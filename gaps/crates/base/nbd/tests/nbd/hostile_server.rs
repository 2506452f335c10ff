//! Our client against replies written out by hand.

use std::io::Write;
use std::net::TcpListener;

use bytes::Bytes;
use holdfast_nbd::client::{Client, Error};
use holdfast_nbd::server::{Event, Export, Limits, Session};
use proptest::prelude::*;

/// Reads 8 bytes at offset 512 from a server that answers with `reply` and hangs up.
fn read_answered_by(reply: Vec<u8>) -> Result<Bytes, Error> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let uri = format!("nbd://{}", listener.local_addr().unwrap()).parse().unwrap();
    std::thread::spawn(move || {
        let (mut socket, mut session) =
            (listener.accept().unwrap().0, Session::new(Limits::default()));
        while !matches!(session.poll(&Export::new("", 4096)).unwrap(), Some(Event::Opened(_))) {
            session.write_to(&mut socket).unwrap();
            session.read_from(&mut socket).unwrap();
        }
        assert!(session.poll(&Export::new("", 4096)).unwrap().is_none());
        session.write_to(&mut socket).unwrap();
        session.read_from(&mut socket).unwrap();
        socket.write_all(&reply).unwrap();
    });
    Client::connect(&uri)?.read(512, 8)
}

fn chunk(last: bool, kind: u16, offset: u64, rest: &[u8]) -> Vec<u8> {
    let start = [0x668e, 0x33ef, last.into(), kind, 0, 0, 0, 0, 0, 8 + rest.len() as u16];
    [start.map(u16::to_be_bytes).as_flattened(), &offset.to_be_bytes(), rest].concat()
}

fn data_then_hole() -> Vec<u8> {
    [chunk(false, 1, 516, b"data"), chunk(true, 2, 512, &[0, 0, 0, 4])].concat()
}

#[test]
fn chunks_may_come_in_any_order() {
    assert_eq!(read_answered_by(data_then_hole()).unwrap(), &b"\0\0\0\0data"[..]);
}

#[test]
fn a_read_with_a_gap_or_an_overlap_is_not_passed_off_as_data() {
    for reply in [
        chunk(true, 1, 512, b"half"),
        [chunk(false, 1, 512, b"same"), chunk(true, 1, 512, b"same")].concat(),
        chunk(true, 1, 513, b"too late"),
        chunk(true, 1, 0, b"too soon"),
        chunk(true, 2, 512, &[255; 4]),
    ] {
        assert!(matches!(read_answered_by(reply), Err(Error::Protocol(_))));
    }
}

proptest! {
    #[test]
    fn a_damaged_reply_causes_no_panic(damage in prop::collection::vec((0..64usize, any::<u8>()), 1..4)) {
        let mut reply = data_then_hole();
        damage.into_iter().for_each(|(at, byte)| reply[at] = byte);
        if let Ok(data) = read_answered_by(reply) {
            prop_assert_eq!(data.len(), 8);
        }
    }
}
