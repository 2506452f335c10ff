//! `holdfast credential` and `holdfast audit`.
//!
//! Invariant: nothing is revoked by surprise. A credential that a running process still uses goes
//! only when it is named or forced. What this authority did not issue
//! is a thief's: it holds up nothing, replaces nothing and is never renewed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::api::{AuditKind, Credentials};
use holdfast_runtime::client::{Client, Gathered};
use holdfast_trust::{Certificate, Identity, Role, Serial, Terms};
use serde::Serialize;

use crate::listing::{print, print_json, print_table};
use crate::units::{date, parse_duration};

const STRANGERS: &str = "of whose credentials this authority has no record. They are a thief's, unless \
    its folder was restored from a backup. In that case give them new ones with `holdfast credential issue`";

const RELEASE_WITH_LATER_KEYS: u8 = 4;
const SHARED_KEYS: &str = "Its machine also had keys that it shared with others. `holdfast credential rotate \
    --authority` replaces that of the permits, and `holdfast credential etcd` a manager's for etcd. See \
    docs/operating/security.md.";

#[derive(Subcommand)]
pub enum Credential {
    /// Sign credentials, and print where each was written. It needs the authority, not a cluster.
    Issue(Issue),
    /// List what has been issued, and what is in use, replaced, revoked or expired.
    List {
        #[arg(long)]
        json: bool,
    },
    /// Replace credentials' files. A process takes up its new one when it is copied into place.
    Rotate(Rotate),
    /// Refuse credentials for ever, and end their connections.
    Revoke(Revoke),
    /// Replace etcd-tls/ with files for the etcd members that the cluster file now lists.
    Etcd {
        /// Write a ca.pem that refuses every earlier certificate instead. First give each member the present one.
        #[arg(long)]
        retire: bool,
    },
    /// Print a read-only token for the HTTP API, which is revoked with your credential.
    Token {
        #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_duration)]
        valid_for: Duration,
    },
}

#[derive(Args)]
pub struct Issue {
    /// admin, read-only, project, manager, server, hypervisor, nbd-client or backup.
    role: Role,
    /// A server's or a gateway's --name, a manager's --index, or anything for the others.
    #[arg(required = true)]
    names: Vec<String>,
    #[arg(long, value_name = "DURATION", default_value = "730d", value_parser = parse_duration)]
    valid_for: Duration,
    /// A name or address by which browsers reach a manager, or NBD clients a hypervisor.
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    /// A volume that an nbd-client may read and write, or whose snapshots a backup may read; repeat for each. The cluster must be running.
    #[arg(long = "volume", value_name = "NAME")]
    volumes: Vec<String>,
    /// The project that a project credential is confined to. The cluster must be running. [default: the credential's name]
    #[arg(long, value_name = "NAME")]
    project: Option<String>,
}

#[derive(Args)]
#[command(group = ArgGroup::new("which").required(true))]
pub struct Rotate {
    #[arg(group = "which", value_name = "ROLE-NAME")]
    identities: Vec<Identity>,
    /// Every credential that is not revoked, even if it has expired.
    #[arg(long, group = "which")]
    all: bool,
    /// Make a new authority and a new key to the permits first, and then do as --all does.
    #[arg(long, group = "which")]
    authority: bool,
    #[arg(long, value_name = "DURATION", default_value = "730d", value_parser = parse_duration)]
    valid_for: Duration,
}

#[derive(Args)]
#[command(group = ArgGroup::new("which").required(true))]
pub struct Revoke {
    /// One credential by its serial number, or all that a ROLE-NAME has had so far.
    #[arg(group = "which", value_name = "SERIAL|ROLE-NAME")]
    named: Vec<String>,
    /// All that have been replaced, earlier authorities included. Refused while one is in use, or may be
    /// by an NBD client over TCP.
    #[arg(long, group = "which")]
    superseded: bool,
    /// Revoke those even while they are in use, as when a key has been stolen. A process that lacks its
    /// new file is cut off until it has it, and a QEMU that uses NBD over TCP until it is restarted.
    #[arg(long, conflicts_with = "named")]
    force: bool,
}

#[derive(Args)]
pub struct Audit {
    /// Only what was refused.
    #[arg(long, conflicts_with = "changes")]
    refusals: bool,
    /// Only the changes that were asked for.
    #[arg(long)]
    changes: bool,
    /// How many entries to show, counting back from the newest.
    #[arg(long, value_name = "N", default_value_t = 200)]
    last: usize,
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    certificate: Certificate,
    /// This machine has the authority, which has no record of it.
    forged: bool,
    in_use: bool,
    replaced: bool,
    revoked: bool,
    expired: bool,
}

impl Credential {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let cluster = ClusterFile::find(cluster)?;
        match self {
            Self::Issue(issue) => issue.run(&cluster),
            Self::List { json } => list(&cluster, json),
            Self::Rotate(rotate) => rotate.run(&cluster),
            Self::Revoke(revoke) => revoke.run(&cluster),
            Self::Etcd { retire: true } => {
                cluster.authority()?;
                let retired = cluster.etcd.retire_earlier_authorities();
                let count = retired.context("cannot retire etcd's earlier certificates")?;
                eprintln!(
                    "Retired {count}. Each etcd member refuses them once it has been restarted with this file."
                );
                print(&format!("{}\n", cluster.etcd.ca.display()))
            }
            Self::Etcd { retire: false } => {
                cluster.authority()?;
                cluster.etcd.reissue_certificate().context("cannot write etcd's certificate")?;
                eprintln!(
                    "Every etcd member must trust the new ca.pem before any uses the new certificate."
                );
                print(&format!("{}\n", cluster.etcd.ca.display()))
            }
            Self::Token { valid_for } => {
                print(&(Client::new(&cluster).token(valid_for)?.token + "\n"))
            }
        }
    }
}

impl Issue {
    fn run(self, cluster: &ClusterFile) -> Result<()> {
        let is_client = self.role.is_for_nbd();
        ensure!(
            is_client != self.volumes.is_empty(),
            "an nbd-client needs --volume, as does a backup; no other may"
        );
        let is_confined = self.role == Role::Project;
        ensure!(
            is_confined || self.project.is_none(),
            "only the role `project` can be confined with --project"
        );
        let (authority, client) = (cluster.authority()?, Client::new(cluster));
        let volumes = self.volumes.iter().map(|name| Ok(client.show(name)?.id));
        let volumes = volumes.collect::<Result<_>>()?;
        let terms = Terms { valid_for: self.valid_for, hosts: self.hosts, volumes, project: None };
        let named = self.names.iter().map(|name| Identity::new(self.role, name));
        for identity in named.collect::<Result<Vec<_>, _>>().map_err(anyhow::Error::msg)? {
            let name = self.project.as_deref().unwrap_or(identity.name());
            let project =
                is_confined.then(|| client.show_project(name)).transpose()?.map(|it| it.id);
            cluster.issue(&authority, &identity, Terms { project, ..terms.clone() })?;
            print(&format!("{}\n", cluster.credential_path(&identity).display()))?;
        }
        Ok(())
    }
}

impl Rotate {
    fn run(self, cluster: &ClusterFile) -> Result<()> {
        let is_sweeping = self.all || self.authority;
        // Only the managers know who has been revoked, and so must not be let back in.
        let asked = is_sweeping.then(|| Client::new(cluster).current_credentials());
        let known = asked.transpose()?.unwrap_or_default();
        let upgrade = self.authority.then(|| Client::new(cluster).upgrade_status()).transpose()?;
        let mut authority = cluster.authority()?;
        let mut chosen = survey(authority.issued()?, &known);
        let strangers = names_of(chosen.extract_if(.., |it| it.forged));
        chosen.retain(|it| match is_sweeping {
            true => !it.replaced && !it.revoked,
            false => !it.replaced && self.identities.contains(&it.certificate.identity),
        });
        for identity in &self.identities {
            let is_known = chosen.iter().any(|it| it.certificate.identity == *identity);
            ensure!(is_known, "{identity} has never been issued; see `holdfast credential list`");
        }
        match upgrade.map(|it| it.active_release >= RELEASE_WITH_LATER_KEYS) {
            Some(true) => authority = authority.rotate()?,
            Some(false) => {
                authority = authority.rotate_keeping_permit_key()?;
                eprintln!(
                    "warning: the key to the permits stays as it is. Repeat this after `holdfast upgrade finish`."
                );
            }
            None => {}
        }
        for Listed { certificate: Certificate { identity, hosts, volumes, project, .. }, .. } in
            chosen
        {
            let terms = Terms { valid_for: self.valid_for, hosts, volumes, project };
            cluster.issue(&authority, &identity, terms)?;
            print(&format!("{}\n", cluster.credential_path(&identity).display()))?;
        }
        eprintln!(
            "Copy each to its machine, in any order. The old ones work until you run `holdfast \
             credential revoke --superseded`."
        );
        ensure!(strangers.is_empty(), "not renewed: {strangers}, {STRANGERS}");
        Ok(())
    }
}

impl Revoke {
    fn run(self, cluster: &ClusterFile) -> Result<()> {
        let client = Client::new(cluster);
        let Gathered { found: known, failures } = client.credentials()?;
        let issued = issued(cluster)?;
        let knows_all = !issued.is_empty();
        let all = survey(issued, &known);
        let mut serials = BTreeSet::new();
        for name in &self.named {
            if let Ok(serial) = name.parse::<Serial>() {
                serials.insert(serial);
                continue;
            }
            let identity: Identity = name.parse().map_err(anyhow::Error::msg)?;
            let mut theirs = all.iter().filter(|it| it.certificate.identity == identity).peekable();
            theirs.peek().with_context(|| format!("no credential of {identity} is known here"))?;
            serials.extend(theirs.map(|it| it.certificate.serial));
        }
        let is_hit = |serials: &BTreeSet<Serial>, it: &Certificate| {
            serials.contains(&it.serial) || serials.contains(&it.authority)
        };
        if self.superseded {
            serials.extend(cluster.authority()?.predecessors());
            let replaced = all.iter().filter(|it| it.replaced && !it.expired);
            serials.extend(replaced.map(|it| it.certificate.serial));
            if let Some(failure) = failures.first().filter(|_| !self.force) {
                bail!("what is in use is not known while a manager is away ({failure})");
            }
            let is_late =
                |it: &&Listed| it.in_use && !it.forged && is_hit(&serials, &it.certificate);
            let late = all.iter().filter(is_late).map(|it| it.certificate.identity.to_string());
            let late: Vec<_> = late.collect();
            ensure!(
                late.is_empty() || self.force,
                "still in use by {}; copy their new files. If a thief may be keeping one in use, add --force",
                late.join(", ")
            );
            if !self.force {
                let going = all.iter().filter(|it| !it.forged && !it.revoked && !it.expired);
                let going = going.map(|it| &it.certificate).filter(|it| is_hit(&serials, it));
                check_no_nbd_client_needs(&client, going)?;
            }
        }
        let authorities = if knows_all {
            Vec::from_iter(cluster.authority()?.predecessors())
        } else {
            Vec::new()
        };
        let is_known = |serial: &Serial| {
            let has_it =
                |it: &Listed| [it.certificate.serial, it.certificate.authority].contains(serial);
            authorities.contains(serial) || all.iter().any(has_it)
        };
        let unknown =
            Vec::from_iter(serials.iter().filter(|it| !is_known(it)).map(Serial::to_string));
        let hit = all.iter().filter(|it| !it.revoked && is_hit(&serials, &it.certificate));
        let new: Vec<_> = serials.difference(&known.revoked).copied().collect();
        client.revoke(&new)?;
        eprintln!("Revoked {} for ever.", new.len());
        let mut roles = BTreeSet::new();
        for Listed { certificate: Certificate { serial, identity, .. }, .. } in hit {
            eprintln!("  {serial} of {identity}");
            roles.extend((!self.superseded).then_some(identity.role));
        }
        if roles.contains(&Role::Server) || roles.contains(&Role::Manager) {
            eprintln!("{SHARED_KEYS}");
        }
        let strangers =
            names_of(all.into_iter().filter(|it| it.forged && is_hit(&serials, &it.certificate)));
        if !strangers.is_empty() {
            eprintln!("Cut off: {strangers}, {STRANGERS}.");
        }
        ensure!(
            unknown.is_empty(),
            "no credential that is known here has the serial {}. If that is mistyped, the one that you \
             meant still works. See `holdfast credential list`, on the machine that has the authority",
            unknown.join(" or ")
        );
        ensure!(
            knows_all || self.named.iter().all(|name| name.parse::<Serial>().is_ok()),
            "those are only the ones in use, and any other of that name still works. Repeat this on the \
             machine that has the authority, which knows them all"
        );
        Ok(())
    }
}

/// QEMU reads its certificate only as it starts, and hangs once that is revoked. Nobody reports which
/// certificate a client has, least of all an idle one that has yet to reconnect. So any that opens a
/// volume with clients over TCP may be needed, until the operator says otherwise by naming it.
fn check_no_nbd_client_needs<'a>(
    client: &Client,
    going: impl Iterator<Item = &'a Certificate>,
) -> Result<()> {
    let volumes = client.list()?;
    let mut names: BTreeMap<_, _> = volumes
        .iter()
        .filter(|it| it.has_remote_clients)
        .map(|it| (it.id, it.name.clone()))
        .collect();
    let mut backed_up = BTreeMap::new();
    for snapshot in client.list_snapshots(None)? {
        let is_read = snapshot.exports.iter().any(|it| it.remote_clients > 0);
        let name = format!("{}@{}", snapshot.volume, snapshot.name);
        if is_read && let Some(volume) = volumes.iter().find(|it| it.name == snapshot.volume) {
            backed_up.insert(volume.id, name.clone());
        }
        let exports = snapshot.exports.iter().map(|it| it.id).filter(|_| is_read);
        names.extend(exports.map(|id| (id, name.clone())));
    }
    let (mut lines, mut serials) = (String::new(), String::new());
    for Certificate { identity, serial, volumes, .. } in going {
        let opened: Vec<_> = match identity.role {
            Role::Admin if !names.is_empty() => vec!["any volume"],
            Role::Backup => {
                volumes.iter().filter_map(|id| backed_up.get(id).map(String::as_str)).collect()
            }
            _ => volumes.iter().filter_map(|id| names.get(id).map(String::as_str)).collect(),
        };
        if !opened.is_empty() {
            lines += &format!("\n  {serial} of {identity}, for {}", opened.join(", "));
            serials += &format!(" {serial}");
        }
    }
    ensure!(
        serials.is_empty(),
        "NBD clients over TCP may still be using:{lines}\nA running QEMU never reads its new files, and \
         would hang. Restart or migrate each such client that was started with its old ones. Then run \
         `holdfast credential revoke{serials}`, and this again"
    );
    Ok(())
}

impl Audit {
    pub fn run(self, cluster: Option<&Path>) -> Result<()> {
        let Gathered { mut found, failures } =
            Client::new(&ClusterFile::find(cluster)?).audit(self.last)?;
        failures.iter().for_each(|why| eprintln!("One manager's entries are missing: {why}"));
        found.retain(
            |it| if it.kind == AuditKind::Refusal { !self.changes } else { !self.refusals },
        );
        found.drain(..found.len().saturating_sub(self.last));
        if self.json {
            return print_json(&found);
        }
        let rows = found.into_iter().map(|it| {
            let refused = if it.kind == AuditKind::Refusal { "refused: " } else { "" };
            [
                date(it.unix_millis / 1000),
                it.who,
                it.by,
                format!("{} => {refused}{}", it.what, it.outcome),
            ]
        });
        print_table([["WHEN", "WHO", "AT", "WHAT"].map(String::from)].into_iter().chain(rows))
    }
}

fn list(cluster: &ClusterFile, json: bool) -> Result<()> {
    let issued = issued(cluster)?;
    let known = match Client::new(cluster).credentials() {
        Ok(Gathered { found, .. }) => found,
        Err(why) if issued.is_empty() => return Err(why.into()),
        Err(why) => {
            eprintln!("What is in use or revoked is not shown: {why}");
            Credentials::default()
        }
    };
    let all = survey(issued, &known);
    if json {
        return print_json(&all);
    }
    let rows = all.iter().map(|it| {
        let Certificate { identity, serial, authority, expires, .. } = &it.certificate;
        let flags = [
            (it.forged, "not issued here"),
            (it.in_use, "in use"),
            (it.replaced, "replaced"),
            (it.revoked, "revoked"),
            (it.expired, "expired"),
        ];
        let state: Vec<_> = flags.iter().filter(|flag| flag.0).map(|flag| flag.1).collect();
        [
            identity.to_string(),
            serial.to_string(),
            authority.to_string(),
            date(*expires),
            state.join(", "),
        ]
    });
    let heading = ["IDENTITY", "SERIAL", "AUTHORITY", "EXPIRES", "STATE"].map(String::from);
    print_table([heading].into_iter().chain(rows))
}

/// Nothing, on a machine without the authority.
fn issued(cluster: &ClusterFile) -> Result<Vec<Certificate>> {
    match cluster.authority() {
        Err(holdfast_trust::Error::NoAuthority(_)) => Ok(Vec::new()),
        authority => Ok(authority?.issued()?),
    }
}

fn survey(issued: Vec<Certificate>, known: &Credentials) -> Vec<Listed> {
    let issued = BTreeSet::from_iter(issued);
    let is_forged = |it: &Certificate| !issued.is_empty() && !issued.contains(it);
    let mut all = Vec::from_iter(BTreeSet::from_iter(issued.iter().chain(&known.in_use).cloned()));
    all.sort_by_key(|it| (it.identity.clone(), it.serial));
    let genuine = all.iter().filter(|it| !is_forged(it));
    let newest: BTreeMap<_, _> = genuine.map(|it| (it.identity.clone(), it.serial)).collect();
    let describe = |it: Certificate| Listed {
        forged: is_forged(&it),
        in_use: known.in_use.contains(&it),
        replaced: !is_forged(&it) && newest[&it.identity] != it.serial,
        revoked: known.revoked.contains(&it.serial) || known.revoked.contains(&it.authority),
        expired: it.has_expired(),
        certificate: it,
    };
    all.into_iter().map(describe).collect()
}

fn names_of(credentials: impl Iterator<Item = Listed>) -> String {
    Vec::from_iter(credentials.map(|it| it.certificate.identity.to_string())).join(", ")
}
