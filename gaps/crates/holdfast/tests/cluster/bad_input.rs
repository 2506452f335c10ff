//! Bad input earns a clear error. Nothing crashes, and the guests of other volumes do not notice.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use anyhow::{Result, bail};
use holdfast_campaign::shell::{self, Running};
use holdfast_campaign::{Cluster, Load, PATIENCE, Role, eventually};
use holdfast_nbd::client::{Address, Client, Error, Uri};
use holdfast_nbd::{Command as Nbd, Errno};

use crate::support::{BLOCK, MIB, connect, expect_at, loaded, noise, refused, save, spec};

fn with_bystanders(abuse: impl FnOnce(&mut Cluster, &mut Load) -> Result<()>) -> Result<()> {
    let (mut cluster, mut load) = loaded(spec())?;
    abuse(&mut cluster, &mut load)?;
    load.wait_for_service()?;
    for guest in &mut load.guests {
        assert_eq!(guest.progress()?.connections_lost, 0);
    }
    load.conclude(cluster).map(drop)
}

/// Sends `bytes`, and reads until the other end hangs up.
fn until_hung_up(mut stream: impl Read + Write, bytes: &[u8]) -> Result<String> {
    // The other end may hang up before it has taken it all.
    let _ = stream.write_all(bytes);
    let mut answer = Vec::new();
    match stream.read_to_end(&mut answer) {
        Err(error) if error.kind() != ErrorKind::ConnectionReset => bail!("no hang-up: {error}"),
        _ => Ok(String::from_utf8_lossy(&answer).into()),
    }
}

fn dial(address: SocketAddr) -> Result<TcpStream> {
    let stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.set_write_timeout(Some(PATIENCE))?;
    Ok(stream)
}

fn nbd_request(kind: u16, cookie: u64, offset: u64, length: u32) -> Vec<u8> {
    let start = [0x25, 0x60, 0x95, 0x13, 0, 0];
    let (kind, cookie) = (kind.to_be_bytes(), cookie.to_be_bytes());
    [&start[..], &kind, &cookie, &offset.to_be_bytes(), &length.to_be_bytes()].concat()
}

/// Connects, then goes behind the client's back.
fn send_raw(uri: &Uri, bytes: &[u8]) -> Result<Client> {
    let client = connect(uri)?;
    File::from(client.as_fd().try_clone_to_owned()?).write_all(bytes)?;
    Ok(client)
}

#[test]
fn malformed_nbd() -> Result<()> {
    with_bystanders(|cluster, load| {
        const SIZE: u64 = 64 << 20;
        let uri = cluster.volume("victim", &format!("--size {SIZE}"))?;
        let (mut disk, data) = (connect(&uri)?, noise(1, MIB));
        save(&mut disk, &data)?;

        let write = |offset, bytes| Nbd::Write { offset, data: noise(2, bytes).into(), fua: false };
        for (command, expected) in [
            (Nbd::Read { offset: SIZE, length: 512 }, Errno::Invalid),
            (Nbd::Read { offset: u64::MAX - 511, length: 1024 }, Errno::Invalid),
            (Nbd::Read { offset: 1, length: 512 }, Errno::Invalid),
            (Nbd::Read { offset: 0, length: 33 << 20 }, Errno::Overflow),
            (Nbd::trim(0, 65 << 20, false), Errno::Invalid),
            (Nbd::Status { offset: SIZE, length: 512 }, Errno::Invalid),
            (write(SIZE - 512, BLOCK), Errno::NoSpace),
            (write(0, 100), Errno::Invalid),
            (write(0, 33 * MIB), Errno::Overflow),
        ] {
            let Err(Error::Failed(failure)) = disk.call(command) else { bail!("no {expected}") };
            assert!([expected, Errno::Invalid].contains(&failure.errno), "{failure}");
            assert!(!failure.message.is_empty(), "{failure}");
        }

        let mut out_of_step = send_raw(&uri, &noise(3, 28))?;
        assert!(matches!(out_of_step.wait(PATIENCE), Err(Error::Closed)));
        let half_a_write = [nbd_request(1, 1, 0, BLOCK as u32), noise(4, BLOCK / 2)].concat();
        drop(send_raw(&uri, &half_a_write)?);
        drop(send_raw(&uri, &nbd_request(1, 1, 0, u32::MAX))?);
        drop(send_raw(&uri, &nbd_request(999, 1, 0, 512))?);

        let Address::Unix(socket) = &uri.address else { bail!("NBD over TCP is on unasked") };
        let stream = UnixStream::connect(socket)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        until_hung_up(stream, &noise(5, 1000))?;
        let mut stranger = uri.clone();
        stranger.export = "vol0".into();
        assert!(matches!(Client::connect(&stranger), Err(Error::Refused(_))));

        // Clients that ask for 16 GiB and never listen, or never finish what they began.
        let greed: Vec<u8> =
            (0..512).flat_map(|cookie| nbd_request(0, cookie, 0, 32 << 20)).collect();
        let loiterers =
            (send_raw(&uri, &greed)?, send_raw(&uri, &half_a_write)?, UnixStream::connect(socket)?);
        load.wait_for_service()?;
        expect_at(&mut disk, 0, &data)?;
        drop(loiterers);
        expect_at(&mut disk, 0, &data)
    })
}

#[test]
fn garbage_on_every_port() -> Result<()> {
    with_bystanders(|cluster, load| {
        let mut loiterers = Vec::new();
        for process in cluster.processes()? {
            assert_eq!(process.addresses.is_empty(), process.role == Role::Gateway, "{process:?}");
            for &address in &process.addresses {
                for garbage in [noise(1, 1 << 16), vec![0; 1 << 16], vec![0xff; MIB]] {
                    until_hung_up(dial(address)?, &[&garbage[..], b"\r\n\r\n"].concat())?;
                }
                until_hung_up(
                    dial(address)?,
                    &[&b"GET /nothing HTTP/1.0\r\n\r\n"[..], &[b' '; 200]].concat(),
                )?;
                for bytes in 0..20 {
                    let mut stream = dial(address)?;
                    stream.write_all(&noise(2, bytes % 4))?;
                    loiterers.push(stream);
                }
            }
        }
        load.wait_for_service()?;
        cluster.volume("afterwards", "--size 1M").map(drop)
    })
}

/// The cluster's file, beside credentials from another authority.
fn with_wrong_authority(cluster: &Cluster) -> Result<std::path::PathBuf> {
    let folder = cluster.dir().join("wrong");
    cluster.run(&format!("init --manager 127.0.0.1 --dir {}", folder.display()))?;
    fs::copy(cluster.dir().join("cluster.toml"), folder.join("cluster.toml"))?;
    Ok(folder.join("cluster.toml"))
}

#[test]
fn wrong_credentials() -> Result<()> {
    with_bystanders(|cluster, load| {
        let wrong = with_wrong_authority(cluster)?;
        let mut create = cluster.command("volume create intruder --size 1M");
        refused(create.env("HOLDFAST_CLUSTER", &wrong), "another cluster")?;
        assert!(!cluster.run("volume list")?.contains("intruder"));

        let curl = |url: String| {
            let mut curl = Command::new("curl");
            curl.args(["--silent", "--show-error", "--fail", "--insecure", "--noproxy", "*", &url]);
            shell::attempt(&mut curl)
        };
        let api = cluster.process("manager1")?.addresses[1];
        assert!(curl(format!("http://{api}/v1/volumes"))?.stderr.contains("401"));
        for (etcd, scheme) in
            cluster.process("etcd1")?.addresses.iter().flat_map(|it| [(it, "http"), (it, "https")])
        {
            assert_ne!(
                curl(format!("{scheme}://{etcd}/version"))?.code,
                Some(0),
                "etcd lets anyone in"
            );
        }

        // An impostor takes a server's place: its configuration and its ports, but not its key.
        cluster.kill(&["server3"])?;
        let mut impostor = cluster.command("server --config");
        impostor.arg(cluster.process("server3")?.config.expect("a server has a configuration"));
        let log = cluster.dir().join("impostor.log");
        impostor.arg("--cluster").arg(wrong).stderr(File::create(&log)?);
        let impostor = Running::start(&mut impostor)?;
        eventually("the impostor to be told", || {
            Ok(fs::read_to_string(&log)?.contains("from another cluster").then_some(()))
        })?;
        load.wait_for_service()?;
        eventually("server3 to be missed", || Ok((!cluster.status()?.healthy).then_some(())))?;
        drop(impostor);
        cluster.start(&["server3"])
    })
}

#[test]
fn bad_commands() -> Result<()> {
    with_bystanders(|cluster, _| {
        for (arguments, needle) in [
            ("volume create vol0 --size 1G", "vol0"),
            ("volume create ../escape --size 1G", "name"),
            ("volume create empty --size 0", "multiple of 4K"),
            ("volume create odd --size 1000", "multiple of 4K"),
            ("volume create huge --size 8000P", "256T"),
            ("volume create vague --size lots", "size"),
            ("credential token --valid-for 30M", "minutes or months"),
            ("volume uri missing", "missing"),
            ("volume delete vol0", "in use"),
            ("volume resize vol0 --size 1M", "grow"),
            ("local start nobody", "nobody"),
        ] {
            refused(&mut cluster.command(arguments), needle)?;
        }
        let volumes: Vec<serde_json::Value> =
            serde_json::from_str(&cluster.run("volume list --json")?)?;
        assert_eq!(volumes.len(), 3);

        // Of many who want one name at once, exactly one gets it.
        let rivals = std::thread::scope(|scope| {
            let create = || shell::attempt(&mut cluster.command("volume create prize --size 1M"));
            [(); 6].map(|()| scope.spawn(create)).map(|rival| rival.join().unwrap().unwrap().code)
        });
        assert_eq!(rivals.iter().filter(|&&code| code == Some(0)).count(), 1, "{rivals:?}");
        Ok(())
    })
}

#[test]
fn bad_configuration() -> Result<()> {
    with_bystanders(|cluster, _| {
        let bad = cluster.dir().join("bad.toml");
        for (role, name) in
            [("server", "server1"), ("gateway", "gateway1"), ("manager", "manager1")]
        {
            let good = cluster.process(name)?.config.expect("it has a configuration");
            let start = |path| {
                let mut command = cluster.command(&format!("{role} --config"));
                command.arg(path);
                command
            };
            refused(&mut start(cluster.dir().join("absent.toml")), "absent.toml")?;
            fs::write(&bad, noise(1, 100))?;
            refused(&mut start(bad.clone()), "bad.toml")?;
            fs::write(&bad, format!("misspelt = 1\n{}", fs::read_to_string(&good)?))?;
            refused(&mut start(bad.clone()), "misspelt")?;
            // A second copy of a running process must not disturb the first.
            refused(&mut start(good), "holdfast: ")?;
        }
        fs::write(&bad, "managers = 3")?;
        refused(cluster.command("status").env("HOLDFAST_CLUSTER", &bad), "bad.toml")?;
        let mut up = cluster.command("local up --detach --racks 1 --dir");
        refused(up.arg(cluster.dir().join("tiny")), "rack")?;
        refused(cluster.command("drive format").arg(&cluster.drive_paths()?[0]), "server1-drive1")
    })
}
