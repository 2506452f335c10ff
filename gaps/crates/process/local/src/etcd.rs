//! The three etcd members.
//!
//! Invariant: a member that is known to have lost data never runs under its old identity, because
//! Raft counts on it to remember its votes and its log. It comes back as a new member, and gets a
//! vote only once it has caught up.
//!
//! A loss shows as a missing log, or as a data directory whose stamp is behind the copy kept
//! outside it. The stamp rises at every start and stop that goes through `holdfast local`.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::process::{Process, wait_until};
use crate::{LocalCluster, Member, Role, write_durably};

/// Managers compact etcd's history, so its own compaction is only a backstop. It keeps its log, in
/// memory too, until its next snapshot. The package's unit repeats these.
const TUNING: [&str; 7] = [
    "--pre-vote=true",
    "--auto-compaction-mode=revision",
    "--auto-compaction-retention=100000",
    "--snapshot-count=10000",
    "--quota-backend-bytes=8589934592",
    "--logger=zap",
    "--log-level=warn",
];
/// etcd refuses a change of membership until the others have been in touch for five seconds.
const CHANGE_LIMIT: Duration = Duration::from_secs(30);
const STAMP: &str = "holdfast-stamp";

pub(crate) fn client_url(member: &Member) -> String {
    format!("https://{}", member.addresses[0])
}

fn peer_url(member: &Member) -> String {
    format!("https://{}", member.addresses[1])
}

fn read_stamp(path: &Path) -> u64 {
    fs::read_to_string(path).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
}

impl LocalCluster {
    fn outer_stamp(&self, member: &Member) -> PathBuf {
        self.data_dir(member).with_extension("stamp")
    }

    /// Present from the start of a rejoin until the member has its vote.
    fn rejoin_mark(&self, member: &Member) -> PathBuf {
        self.data_dir(member).with_extension("rejoining")
    }

    pub(crate) fn has_log(&self, member: &Member) -> bool {
        let wal = fs::read_dir(self.data_dir(member).join("member/wal"));
        wal.is_ok_and(|mut files| files.next().is_some())
    }

    /// A member that has never been stamped has never got as far as having anything to lose.
    pub(crate) fn must_rejoin(&self, member: &Member) -> bool {
        let inner = read_stamp(&self.data_dir(member).join(STAMP));
        let outer = read_stamp(&self.outer_stamp(member));
        let is_old = inner < outer;
        self.rejoin_mark(member).exists() || (outer > 0 && (!self.has_log(member) || is_old))
    }

    /// Makes every earlier copy of the member's data recognisably old.
    pub(crate) fn stamp(&self, member: &Member) -> Result<()> {
        let next = (read_stamp(&self.outer_stamp(member)) + 1).to_string();
        write_durably(&self.data_dir(member).join(STAMP), &next)?;
        write_durably(&self.outer_stamp(member), &next)
    }

    pub(crate) fn launch_etcd(&self, member: &Member) -> Result<Process> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(self.data_dir(member))?;
        let everyone = self.layout.with_role(Role::Etcd);
        let everyone: Vec<_> = everyone.map(|m| format!("{}={}", m.name(), peer_url(m))).collect();
        let state = if self.rejoin_mark(member).exists() { "existing" } else { "new" };
        let mut etcd = self.command(member, "etcd".as_ref());
        etcd.current_dir(self.dir.join("run")).args(self.election_flags(member));
        etcd.args(TUNING).arg("--data-dir").arg(self.data_dir(member)).args([
            format!("--name={}", member.name()),
            format!("--listen-client-urls={}", client_url(member)),
            format!("--advertise-client-urls={}", client_url(member)),
            format!("--listen-peer-urls={}", peer_url(member)),
            format!("--initial-advertise-peer-urls={}", peer_url(member)),
            format!("--initial-cluster={}", everyone.join(",")),
            format!("--initial-cluster-token={}", self.file.id),
            format!("--initial-cluster-state={state}"),
        ]);
        for side in ["--", "--peer-"] {
            etcd.arg(format!("{side}client-cert-auth"));
            etcd.arg(format!("{side}trusted-ca-file")).arg(&self.file.etcd.ca);
            etcd.arg(format!("{side}cert-file")).arg(&self.file.etcd.certificate);
            etcd.arg(format!("{side}key-file")).arg(&self.file.etcd.key);
        }
        self.spawn(member, &mut etcd)
    }

    /// Replaces the member with a learner, and promotes that once it has caught up.
    pub(crate) fn rejoin(&self, member: &Member) -> Result<()> {
        let name = member.name();
        let refusal = || {
            format!(
                "{name} has lost some or all of its data, so it may not vote until it has caught \
                 up. That takes both other etcd members, running and intact; then start it again"
            )
        };
        let mut others = self.layout.with_role(Role::Etcd).filter(|other| *other != member);
        ensure!(others.all(|other| self.running(other).is_some()), refusal());
        eprintln!("{name} has lost some or all of its data, and will rejoin as a new member");

        write_durably(&self.rejoin_mark(member), "")?;
        persist(|| self.enlist_as_learner(member)).with_context(refusal)?;
        // It is of no use to Raft any more, but it may be all that an operator has left one day.
        let (data, kept) =
            (self.data_dir(member), self.data_dir(member).with_extension("outdated"));
        if data.exists() {
            fs::remove_dir_all(&kept).ok();
            fs::rename(data, kept)?;
        }
        let process = self.launch_etcd(member)?;
        self.await_start(member, &process)?;
        if let Err(error) = persist(|| self.promote(member)) {
            self.halt(&[member])?;
            return Err(error.context(refusal()));
        }
        Ok(fs::remove_file(self.rejoin_mark(member))?)
    }

    fn enlist_as_learner(&self, member: &Member) -> Result<()> {
        if let Some((id, _)) = self.enlisted(member)? {
            self.etcdctl(member, &["member", "remove", &id])?;
        }
        let (name, urls) = (member.name(), format!("--peer-urls={}", peer_url(member)));
        self.etcdctl(member, &["member", "add", &name, &urls, "--learner"]).map(drop)
    }

    fn promote(&self, member: &Member) -> Result<()> {
        match self.enlisted(member)?.context("it is not in etcd's list of members")? {
            (id, true) => self.etcdctl(member, &["member", "promote", &id]).map(drop),
            (_, false) => Ok(()),
        }
    }

    /// The id under which etcd lists the member's address, and whether as a learner.
    fn enlisted(&self, member: &Member) -> Result<Option<(String, bool)>> {
        let parse = |line: &str| match line.split(", ").collect::<Vec<_>>()[..] {
            [id, _, _, url, _, learner] if url == peer_url(member) => {
                Some((id.to_string(), learner == "true"))
            }
            _ => None,
        };
        Ok(self.etcdctl(member, &["member", "list"])?.lines().find_map(parse))
    }

    /// Asks the members other than `member`.
    fn etcdctl(&self, member: &Member, arguments: &[&str]) -> Result<String> {
        let others = self.layout.with_role(Role::Etcd).filter(|other| *other != member);
        let endpoints = others.map(client_url).collect::<Vec<_>>().join(",");
        let tls = &self.file.etcd;
        let mut etcdctl = self.command(member, "etcdctl".as_ref());
        etcdctl.args(["--endpoints", &endpoints]).arg("--cacert").arg(&tls.ca);
        etcdctl.arg("--cert").arg(&tls.certificate).arg("--key").arg(&tls.key).args(arguments);
        let output = etcdctl.output().context("cannot run etcdctl; scripts/setup installs it")?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "etcdctl: {}", complaint.lines().last().unwrap_or(""));
        Ok(String::from_utf8_lossy(&output.stdout).into())
    }
}

fn persist(attempt: impl Fn() -> Result<()>) -> Result<()> {
    let mut outcome = Ok(());
    wait_until(CHANGE_LIMIT, || {
        outcome = attempt();
        outcome.is_ok()
    });
    outcome
}
