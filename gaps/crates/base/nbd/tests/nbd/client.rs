//! Our client against nbdkit, qemu-nbd and our server.

use std::process::{Child, Command as Process};
use std::time::{Duration, Instant};

use bytes::Bytes;
use holdfast_nbd::client::{Answer, Client, Error, Options, Uri};
use holdfast_nbd::server::Export;
use holdfast_nbd::{Command, Errno, Extent};
use tempfile::TempDir;

use crate::ram::serve;

const SIZE: u64 = 64 << 20;
const PATIENCE: Duration = Duration::from_secs(120);

struct Peer {
    process: Child,
    uri: Uri,
    _dir: TempDir,
}

impl Peer {
    /// Runs a command line in a folder that holds `image`, until it listens on `sock`.
    fn start(command: &str) -> Self {
        let dir = TempDir::new().unwrap();
        std::fs::File::create(dir.path().join("image")).unwrap().set_len(SIZE).unwrap();
        let socket = dir.path().join("sock").display().to_string();
        let mut words = command.split(' ').map(|word| word.replace("SOCKET", &socket));
        let mut process = Process::new(words.next().unwrap());
        let process = process.args(words).current_dir(&dir).spawn().expect("run scripts/setup");
        let uri = format!("nbd+unix:///?socket={socket}").parse().unwrap();
        let (peer, start) = (Self { process, uri, _dir: dir }, Instant::now());
        while Client::connect(&peer.uri).map(Client::disconnect).is_err() {
            assert!(start.elapsed() < PATIENCE, "{command} never listened");
            std::thread::sleep(Duration::from_millis(20));
        }
        peer
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

fn errno<T: std::fmt::Debug>(result: Result<T, Error>) -> Errno {
    match result {
        Err(Error::Failed(failure)) => failure.errno,
        other => panic!("expected a failed command, not {other:?}"),
    }
}

fn exercise(uri: &Uri) {
    for structured in [true, false] {
        let options = Options { structured, timeout: PATIENCE, ..Options::default() };
        let mut client = Client::connect_with(uri, &options).unwrap();
        assert_eq!((client.info().size, client.info().can_block_status), (SIZE, structured));

        let fill = |n: u64| Bytes::from(vec![n as u8 | 1; 65536]);
        for n in 0..200 {
            client.submit(n, Command::Write { offset: n << 17, data: fill(n), fua: n % 50 == 0 });
        }
        while client.in_flight() > 0 {
            assert_eq!(client.wait(PATIENCE).unwrap().unwrap().result, Ok(Answer::Done));
        }
        client.flush().unwrap();
        (0..200).for_each(|n| client.submit(n, Command::Read { offset: n << 17, length: 1 << 17 }));
        while client.in_flight() > 0 {
            let done = client.wait(PATIENCE).unwrap().unwrap();
            let expected = [&fill(done.cookie)[..], &[0; 65536]].concat();
            assert!(done.result == Ok(Answer::Data(expected.into())), "read {}", done.cookie);
        }

        let zero = Command::Zero {
            offset: 512,
            length: 512,
            fua: true,
            kind: holdfast_nbd::Zeroing::Allocated,
        };
        client.call(zero).unwrap();
        assert_eq!(
            client.read(0, 32 << 20).unwrap()[511..1025],
            [&[1][..], &[0; 512], &[1]].concat()
        );
        client.call(Command::trim(0, 65536, false)).unwrap();
        if structured {
            assert_eq!(client.block_status(1 << 17, 4096).unwrap()[0].flags, 0);
            assert_ne!(client.block_status(SIZE - 4096, 4096).unwrap()[0].flags & Extent::ZERO, 0);
        }
        assert_eq!(errno(client.read(SIZE, 512)), Errno::Invalid);
        // The specification prefers ENOSPC, but qemu-nbd says EINVAL.
        assert!(matches!(errno(client.write(SIZE, vec![1; 512])), Errno::NoSpace | Errno::Invalid));
        client.flush().unwrap();
        client.disconnect();
    }
}

#[test]
fn works_with_nbdkit() {
    exercise(&Peer::start("nbdkit -f --exit-with-parent -U SOCKET file image").uri);
}

#[test]
fn works_with_qemu_nbd() {
    exercise(&Peer::start("qemu-nbd --persistent --shared=0 -f raw -k SOCKET image").uri);
}

#[test]
fn works_with_our_server() {
    let server = serve(Export::new("disk", SIZE));
    exercise(&server.uri.parse().unwrap());
}

#[test]
fn refusals_say_why() {
    let server = serve(Export { read_only: true, ..Export::new("disk", SIZE) });
    let other = server.uri.replace("///disk", "///other").parse().unwrap();
    let refusal = Client::connect(&other).err().unwrap().to_string();
    assert!(refusal.contains("no export here is called \"other\""), "{refusal}");

    let mut client = Client::connect(&server.uri.parse().unwrap()).unwrap();
    assert!(client.info().read_only);
    let refusal = client.write(0, vec![1; 512]).unwrap_err().to_string();
    assert_eq!(refusal, "the server answered EPERM: the export is read-only");
}

#[test]
fn a_dead_server_is_an_error() {
    let peer = Peer::start("nbdkit -f --exit-with-parent -U SOCKET file image");
    let mut client = Client::connect(&peer.uri).unwrap();
    assert!(client.wait(Duration::from_millis(10)).unwrap().is_none());
    drop(peer);
    assert!(matches!(client.flush(), Err(Error::Closed)));
}
