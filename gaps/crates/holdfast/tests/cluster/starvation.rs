//! A client that dawdles or floods cannot starve the others.
//!
//! Invariant: each abuse lasts until the honest client has been served, so waiting it out cannot pass.

use std::fs::File;
use std::io::{IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast_campaign::{Cluster, PATIENCE, Role, eventually};
use holdfast_nbd::client::{Address, Options, Uri};
use holdfast_vhost::{Client, Command, SOCKET_EXTENSION};
use holdfast_wire::Message;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::ioctl_fionread;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::Signal;

use crate::security::intruder::{Intruder, MANAGER, shard_of};
use crate::support::{BLOCK, MIB, connect, expect_at, json, loaded, noise, save, spec, spec_with};

const GATEWAY: [&str; 1] = ["gateway1"];
const FLOOD_DEPTH: u64 = 16;

type Abuse<'a> = Box<dyn FnOnce(&dyn Fn() -> bool) -> Result<()> + Send + 'a>;

/// Each abuse gets a thread, and a way to ask whether it should go on.
fn during<'a>(abuses: Vec<Abuse<'a>>, honest: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_over = AtomicBool::new(false);
    let (begun, all_begun) = std::sync::mpsc::channel::<()>();
    thread::scope(|scope| {
        let spawn = |abuse: Abuse<'a>| {
            let (is_over, begun) = (&is_over, std::cell::Cell::new(Some(begun.clone())));
            scope.spawn(move || {
                abuse(&|| {
                    begun.take();
                    !is_over.load(Ordering::Relaxed)
                })
            })
        };
        let abusers: Vec<_> = abuses.into_iter().map(spawn).collect();
        drop(begun);
        let _ = all_begun.recv();
        let served = honest();
        is_over.store(true, Ordering::Relaxed);
        abusers.into_iter().try_for_each(|it| it.join().expect("no panic")).and(served)
    })
}

fn socket(uri: &Uri) -> PathBuf {
    let Address::Unix(path) = &uri.address else { unreachable!("the gateway is local") };
    path.clone()
}

fn vhost_socket(uri: &Uri) -> PathBuf {
    socket(uri).with_extension(SOCKET_EXTENSION)
}

#[test]
fn floods_on_every_lane_and_on_the_wire() -> Result<()> {
    let (cluster, mut load) = loaded(spec())?;
    let mut abuses: Vec<Abuse> = Vec::new();
    // Volumes go to the lanes in turn, and a gateway has up to four unless it is told otherwise.
    for number in 0..4 {
        let uri = cluster.volume(&format!("flood{number}"), "--size 64M")?;
        let (mut nbd, mut ring) = (connect(&uri)?, Client::connect(&vhost_socket(&uri))?);
        let data = bytes::Bytes::from(noise(1, 16 * BLOCK));
        let write = Command::Write { offset: 0, data, fua: false };
        abuses.push(Box::new(move |goes_on| {
            (0..FLOOD_DEPTH).for_each(|_| ring.submit(0, write.clone()));
            while goes_on() {
                ring.wait(PATIENCE)?.context("even a flood is answered")?;
                ring.submit(0, write.clone());
            }
            Ok(())
        }));
        abuses.push(Box::new(move |goes_on| {
            while goes_on() {
                nbd.read(0, 8 * MIB as u32)?;
                (0..8).try_for_each(|_| UnixStream::connect(vhost_socket(&uri)).map(drop))?;
            }
            Ok(())
        }));
    }
    for place in [MANAGER, shard_of(&cluster, &cluster.having(Role::Server)?[0])?] {
        let mut intruder = Intruder::new(&cluster, "flooder")?;
        abuses.push(Box::new(move |goes_on| {
            while goes_on() {
                intruder.exchange(place, vec![Message::Ping { sent: 0 }; 20_000])?;
            }
            Ok(())
        }));
    }
    during(abuses, || {
        load.wait_for_service()?;
        save(&mut connect(&cluster.volume("latecomer", "--size 4M")?)?, &noise(2, MIB))?;
        load.wait_for_service()
    })?;
    load.conclude(cluster).map(drop)
}

/// Takes more slots than there are, and keeps each by asking something now and then.
fn crowd(address: SocketAddr, size: usize) -> Result<Abuse<'static>> {
    let slots: Vec<_> = (0..size).map(|_| TcpStream::connect(address)).collect::<Result<_, _>>()?;
    Ok(Box::new(move |goes_on| {
        while goes_on() {
            // Those who were shown the door fail here.
            slots.iter().for_each(|mut it| drop(it.write_all(b"GET /no HTTP/1.1\r\n\r\n")));
            thread::sleep(Duration::from_millis(500));
        }
        Ok(())
    }))
}

#[test]
fn crowds_at_the_api_and_the_metrics() -> Result<()> {
    let mut limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    limit.current = limit.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit)?;
    let cluster = Cluster::up(spec())?;
    let metrics = cluster.process(GATEWAY[0])?.metrics.context("it serves metrics")?;
    let mut crowds = vec![crowd(metrics, 100)?];
    for manager in crate::security::intruder::file_of(&cluster)?.managers {
        crowds.push(crowd(manager.http, 1050)?);
    }
    during(crowds, || {
        let (mut scraper, mut page) = (TcpStream::connect(metrics)?, String::new());
        scraper.set_read_timeout(Some(PATIENCE))?;
        scraper.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        scraper.read_to_string(&mut page)?;
        ensure!(page.contains("holdfast_"), "{page}");
        json(&cluster, "volume list").map(drop)
    })?;
    cluster.finish()
}

/// Sends a byte, and with it a socket whose last close takes an hour. Gives that socket's far end.
fn pass_lingering_socket(to: &UnixStream) -> Result<TcpStream> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    near.set_nonblocking(true)?;
    while near.write(&[0; 1 << 16]).is_ok() {}
    rustix::net::sockopt::set_socket_linger(&near, Some(Duration::from_secs(3600)))?;
    let (files, mut space) =
        ([near.as_fd()], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut extras = SendAncillaryBuffer::new(&mut space);
    extras.push(SendAncillaryMessage::ScmRights(&files));
    if sendmsg(to, &[IoSlice::new(&[0])], &mut extras, SendFlags::NOSIGNAL).is_err() {
        rustix::net::sockopt::set_socket_linger(&near, None)?;
    }
    Ok(listener.accept()?.0)
}

#[test]
fn descriptors_that_block() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    let (uri, data) = (cluster.volume("disk", "--size 64M")?, noise(1, MIB));
    let options = Options { timeout: PATIENCE / 3, ..Options::default() };
    let mut honest = holdfast_nbd::client::Client::connect_with(&uri, &options)?;

    let mut deaf = Client::connect(&vhost_socket(&uri))?;
    let mut interrupt = File::from(deaf.descriptors()[0].try_clone_to_owned()?);
    let _ = interrupt.read(&mut [0; 8]);
    interrupt.write_all(&(u64::MAX - 1).to_ne_bytes())?;
    rustix::io::ioctl_fionbio(&interrupt, false)?;
    deaf.submit(0, Command::Flush);
    deaf.send()?;

    // While it is frozen, so that the gateway's close is the last.
    cluster.freeze(&GATEWAY)?;
    let [stays, leaves] = [(); 2].map(|()| UnixStream::connect(vhost_socket(&uri)));
    let (stays, nbd) = (stays?, UnixStream::connect(socket(&uri))?);
    let mut far_ends = vec![pass_lingering_socket(&stays)?, pass_lingering_socket(&leaves?)?];
    far_ends.push(pass_lingering_socket(&nbd)?);
    cluster.start(&GATEWAY)?;

    let served = save(&mut honest, &data).and_then(|()| expect_at(&mut honest, 0, &data));
    drop(far_ends);
    served?;
    cluster.finish()
}

/// Each of these connections is made before any lane has the socket. So it can pass a descriptor,
/// as every connection can before Linux 6.16.
#[test]
fn lingering_sockets_over_nbd_or_where_nobody_accepts_them() -> Result<()> {
    let mut cluster = Cluster::up(spec_with("--set gateway.lanes=1"))?;
    let make = |name| cluster.volume(name, "--size 8M");
    let (honest, hostile, gone) = (make("honest")?, make("hostile")?, make("gone")?);
    cluster.kill(&GATEWAY)?;
    cluster.run("volume delete gone --force --purge")?;
    let managers = cluster.having(Role::Manager)?;
    cluster.freeze(&managers)?;
    let gateway = crate::gateway::replace_gateway(&mut cluster, "")?;
    let dial = |path: PathBuf| eventually("a socket", || Ok(UnixStream::connect(&path).ok()));
    let mut far_ends = Vec::new();
    let [stays, leaves] = [dial(socket(&hostile))?, dial(socket(&hostile))?];
    for connection in [&stays, &{ leaves }, &dial(socket(&gone))?] {
        far_ends.push(pass_lingering_socket(connection)?);
    }
    let early = thread::scope(|scope| {
        let options = Options { timeout: PATIENCE / 3, ..Options::default() };
        let early =
            scope.spawn(move || holdfast_nbd::client::Client::connect_with(&honest, &options));
        cluster.start(&managers)?;
        anyhow::Ok(early.join().expect("it does not panic")?)
    });
    let (mut disk, data) = (early?, noise(1, 4 * MIB));
    save(&mut disk, &data)?;

    // So many are stuck that the volume's next connection is left in its socket's backlog.
    cluster.run("volume uri hostile")?;
    gateway.freeze()?;
    for _ in 0..32 {
        far_ends.push(pass_lingering_socket(&dial(vhost_socket(&hostile))?)?);
    }
    gateway.signal(Signal::CONT)?;
    expect_at(&mut disk, 0, &data)?;
    cluster.run("volume detach hostile --force")?;
    eventually("the sockets to go", || Ok((!socket(&hostile).exists()).then_some(())))?;
    expect_at(&mut disk, 0, &data)?;
    drop(far_ends);
    cluster.finish()
}

#[test]
fn clients_that_read_no_replies_share_one_allowance() -> Result<()> {
    let cluster = Cluster::up(spec_with("--set gateway.lanes=1"))?;
    let (uri, data) = (cluster.volume("hostile", "--size 32M")?, noise(1, MIB));
    let mut honest = connect(&cluster.volume("honest", "--size 8M")?)?;
    let mut deaf = (0..24).map(|_| connect(&uri)).collect::<Result<Vec<_>>>()?;
    for client in &mut deaf {
        client.submit(0, holdfast_nbd::Command::Read { offset: 0, length: 32 << 20 });
        client.send()?;
    }
    let is_answered = |it: &holdfast_nbd::client::Client| ioctl_fionread(it).is_ok_and(|n| n > 0);
    while !deaf.is_empty() {
        let answered = || deaf.iter().filter(|it| is_answered(it)).count();
        eventually("replies", || Ok((answered() >= deaf.len().min(8)).then_some(())))?;
        save(&mut honest, &data)?;
        connect(&uri).context("a handshake waits behind unread replies")?;
        thread::sleep(Duration::from_secs(1));
        ensure!(answered() <= 9, "the gateway holds {} replies of 32 MiB", answered());
        deaf.retain(|it| !is_answered(it));
    }
    cluster.finish()
}

#[test]
fn deaf_clients_of_past_attachments_do_not_add_up() -> Result<()> {
    let cluster = Cluster::up(spec_with("--set gateway.lanes=1"))?;
    let (mut honest, data) = (connect(&cluster.volume("honest", "--size 8M")?)?, noise(1, MIB));
    let mut deaf = Vec::new();
    for name in ["a", "b", "c", "d"] {
        let uri = cluster.volume(name, "--size 32M")?;
        for _ in 0..7 {
            let mut client = connect(&uri)?;
            client.submit(0, holdfast_nbd::Command::Read { offset: 0, length: 32 << 20 });
            client.send()?;
            eventually("a reply", || Ok((ioctl_fionread(&client)? > 0).then_some(())))?;
            deaf.push(client);
        }
        cluster.run(&format!("volume detach {name} --force"))?;
    }
    let is_open = |it: &&holdfast_nbd::client::Client| {
        let mut hang_up = [PollFd::new(*it, PollFlags::empty())];
        poll(&mut hang_up, Some(&Timespec::default())) == Ok(0)
    };
    let open = || deaf.iter().filter(is_open).count();
    eventually("the gateway to hold 512 MiB at most", || Ok((open() <= 16).then_some(())))?;
    save(&mut honest, &data)?;
    ensure!(open() >= 15, "only {} clients are left to be told", open());
    cluster.finish()
}
