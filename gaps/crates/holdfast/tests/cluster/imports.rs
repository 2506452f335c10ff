//! Imports from NBD and from pipes, resumed, and onto existing volumes.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};

use anyhow::Result;
use holdfast_campaign::{Cluster, eventually, shell};

use crate::support::{MIB, expect_at, json, noise, open, refused, save, spec};

/// In the cluster's folder. `same FILE NAME` compares an image with a volume or a snapshot.
pub fn bash(cluster: &Cluster, script: &str) -> Command {
    let same = r#"same() { qemu-img compare -q -f raw -F raw $1 "$($H volume uri $2)"; }"#;
    let mut command = Command::new("bash");
    command.args(["-ec", &format!("{same}\n{script}")]).current_dir(cluster.dir());
    command.env("H", spec().program).env("HOLDFAST_CLUSTER", cluster.dir().join("cluster.toml"));
    command
}

pub fn says(cluster: &Cluster, script: &str, words: &str) -> Result<()> {
    let said = shell::run(&mut bash(cluster, &format!("{script} 2>&1")))?;
    assert!(said.contains(words), "`{script}` said: {said}");
    Ok(())
}

#[test]
fn a_chain_of_snapshots_is_carried_over_and_only_its_changes_are_written() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    // Far larger than the cluster, and no whole number of blocks.
    let size = (64 << 30) + 512;
    let disk = File::create(cluster.dir().join("disk.raw"))?;
    disk.write_all_at(&noise(1, 10 * MIB), 4096)?;
    disk.write_all_at(&noise(2, 512), size - 512)?;
    let carry = |name: &str, import: &str, words: &str| {
        says(&cluster, import, words)?;
        shell::run(&mut bash(
            &cluster,
            &format!("$H snapshot create db@{name}; cp disk.raw {name}"),
        ))
    };
    let by_nbd = r#"nbdkit -U - -r file disk.raw --run '$H volume import "$uri" db'"#;
    carry("one", by_nbd, "Wrote 10")?;
    disk.write_all_at(&noise(3, 8192), 5 << 30)?;
    shell::run(&mut bash(&cluster, "fallocate -p -o 1M -l 3M disk.raw"))?;
    carry("two", &by_nbd.replace("db'", "db --overwrite'"), "Wrote 8K and zeroed 3M")?;
    disk.write_all_at(&[0; 4096], 8192)?;
    disk.set_len(size - 512)?;
    disk.set_len(size)?;
    let by_file =
        "qemu-img convert -O qcow2 disk.raw it.qcow2; $H volume import it.qcow2 db --overwrite";
    carry("three", by_file, "Wrote 0 and zeroed 8K")?;
    shell::run(&mut bash(&cluster, "for it in one two three; do same $it db@$it; done"))?;
    cluster.finish()
}

#[test]
fn a_broken_pipe_gives_no_volume_and_a_repeat_resumes() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    fs::write(cluster.dir().join("in"), noise(1, 20 * MIB))?;
    for (script, complaint) in [
        ("cat in | $H volume import - db", "--size"),
        ("gzip <in | head -c 1M | $H volume import - db --size 1M", "as a gzip file"),
        ("cat in | $H volume import - db --size 20M --format qcow2", "only a file"),
        ("cat in | $H volume import - db --size 1M", "more than 1048576 bytes"),
        ("$H volume import 'nbd+unix:///?socket=none' db", "cannot open"),
        ("head -c 17M in | $H volume import - db --size 20M", "ended after 17825792"),
    ] {
        refused(&mut bash(&cluster, script), complaint)?;
        refused(&mut cluster.command("volume show db"), "no volume")?;
    }
    // What was copied is not taken on trust.
    File::options().write(true).open(cluster.dir().join("in"))?.write_all(&noise(2, MIB))?;
    says(&cluster, "$H volume import <(cat in) db --size '20 MiB'", "Wrote 5M")?;
    shell::run(&mut bash(&cluster, "same in db"))?;
    refused(
        &mut bash(&cluster, "$H volume import - other --size 1M <in"),
        "or delete _importing.other",
    )?;
    cluster.run("volume delete _importing.other")?;
    cluster.finish()
}

#[test]
fn any_server_will_do_but_not_one_that_fails() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    fs::write(cluster.dir().join("in"), noise(1, 2 * MIB))?;
    let import = |server: &str, name: &str| {
        let run = format!(r#"--run '$H volume import "$uri" {name}'"#);
        bash(&cluster, &format!("nbdkit -U - -r {server} {run}; same in {name}"))
    };
    refused(
        &mut import("--filter=error file in error-pread-rate=1", "a"),
        "cannot read the image",
    )?;
    shell::run(&mut import("--no-sr file in", "a"))?;
    let strict = "--filter=blocksize-policy file in blocksize-minimum=64K blocksize-preferred=64K \
        blocksize-maximum=64K blocksize-error-policy=error";
    shell::run(&mut import(strict, "b"))?;
    cluster.finish()
}

#[test]
fn no_guest_has_a_volume_while_it_is_overwritten() -> Result<()> {
    let cluster = Cluster::up(spec())?;
    let (old, new) = (noise(1, 16 * MIB), noise(2, 16 * MIB));
    fs::write(cluster.dir().join("in"), &new)?;
    let import = "$H volume import - db --size 16M --overwrite <in";
    cluster.volume("db", "--size 16M")?;
    let mut guest = open(&cluster, "db")?;
    save(&mut guest, &old)?;
    refused(&mut bash(&cluster, import), "in use")?;
    expect_at(&mut guest, 0, &old)?;
    guest.disconnect();
    refused(&mut bash(&cluster, &format!("$H volume protect db; {import}")), "is protected")?;
    cluster.run("volume unprotect db")?;
    refused(&mut bash(&cluster, &import.replace("16M", "8M")), "cannot shrink")?;
    refused(&mut bash(&cluster, &import.replace("16M", "32M")), "volume resize")?;

    let mut slow = cluster.command("volume import - db --size 16M --overwrite");
    let mut slow = slow.stdin(Stdio::piped()).spawn()?;
    let mut pipe = slow.stdin.take().unwrap();
    pipe.write_all(&noise(3, 9 * MIB))?;
    eventually("it to be counted", || {
        Ok((json(&cluster, "volume show db")?["clients"] == 1).then_some(()))
    })?;
    refused(&mut bash(&cluster, import), "another import")?;
    slow.kill().and_then(|()| slow.wait())?;
    refused(&mut cluster.command("volume uri db"), "mixture")?;
    refused(
        &mut bash(&cluster, &import.replace("<in", "< <(head -c 9M in)")),
        "part of the image",
    )?;
    refused(&mut cluster.command("volume uri db"), "mixture")?;
    says(&cluster, import, "Wrote 8M")?;
    expect_at(&mut open(&cluster, "db")?, 0, &new)?;
    eventually("no import to be listed", || {
        Ok((!json(&cluster, "volume show db")?.to_string().contains("-import/")).then_some(()))
    })?;
    cluster.finish()
}

/// Runs the script once for each of a command's first messages, with `$v` as a name of its own. `stop ARGUMENTS`
/// begins that command, and stops it after the message. `go` lets it end, and gives its status.
/// The images `a` and `b` take 1 MiB each.
fn at_each_step(steps: usize, script: &str) -> Result<()> {
    let cluster = Cluster::up(spec())?;
    fs::write(cluster.dir().join("a"), noise(1, MIB))?;
    fs::write(cluster.dir().join("b"), noise(2, MIB))?;
    let functions = r#"
        stop() {
            strace -o $v.trace -e trace=sendto -e inject=sendto:signal=STOP:when=$step $H "$@" <a &
            until grep -qs 'stopped by\|exited with' $v.trace; do sleep 0.05; done
        }
        go() { kill -CONT $(pgrep -P $!) || true; wait $!; }"#;
    std::thread::scope(|scope| {
        let runs = Vec::from_iter((1..=steps).map(|step| {
            let mut run = bash(&cluster, &format!("step={step} v=v{step}{functions}\n{script}"));
            scope.spawn(move || shell::run(&mut run))
        }));
        runs.into_iter().try_for_each(|it| it.join().unwrap().map(drop))
    })?;
    cluster.finish()
}

#[test]
fn a_slow_import_never_names_what_a_rival_has_written() -> Result<()> {
    at_each_step(
        24,
        r#"for source in 'a --format raw' '- --size 1M'; do
            v=${v}x
            stop volume import $source $v
            cat b b | $H volume import - $v --size 1M || sleep 0.3
            if go; then same a $v; fi
        done"#,
    )
}

#[test]
fn a_slow_overwrite_takes_nothing_from_a_guest() -> Result<()> {
    at_each_step(
        10,
        "$H volume create $v --size 1M
        cat b b | $H volume import - $v --size 1M --overwrite || sleep 0.5
        stop volume import - $v --size 1M --overwrite
        if $H volume import - $v --size 1M --overwrite <b && $H volume attach $v --holder vm; then
            go || true
            $H volume show $v | grep 'active on gateway1 for vm'
            same b \"$v --holder vm\"
        else
            go || true
        fi",
    )
}

#[test]
fn an_overwrite_that_has_written_nothing_leaves_the_volume_as_it_was() -> Result<()> {
    let mut cluster = Cluster::up(spec())?;
    cluster.run("volume create db --size 1M")?;
    let import = "$H volume import - db --size 1M --overwrite </dev/null";
    cluster.kill(&["gateway1"])?;
    refused(&mut bash(&cluster, &format!("{import} --timeout 1s")), "gateway1")?;
    cluster.start(&["gateway1"])?;
    refused(&mut bash(&cluster, import), "ended after 0")?;
    cluster.run("volume uri db")?;
    for import in [&import.replace("null", "urandom"), import] {
        refused(&mut bash(&cluster, import), "part of the image")?;
        refused(&mut cluster.command("volume uri db"), "mixture")?;
    }
    cluster.run("volume accept-partial db")?;
    cluster.run("volume uri db")?;
    cluster.finish()
}
