//! The command line and NBD, used by someone who tries again.
//!
//! Invariant: only a lost connection or a command's failure is tried again. An error from a read
//! of a snapshot is final.

use std::process::Command;

use anyhow::{Result, bail, ensure};
use holdfast_checker::Extent;
use holdfast_nbd::client::{self, Client, Options, Uri};
use holdfast_nbd::{DIRTY_BITMAP, Extent as Run};
use serde_json::Value;

use crate::{Cluster, eventually, shell};

const PIECE: u64 = 1 << 20;

pub struct Tools {
    /// `holdfast` with no arguments, aimed at the cluster.
    model: Command,
}

impl Tools {
    pub fn new(cluster: &Cluster) -> Self {
        Self { model: cluster.command("") }
    }

    fn attempt(&self, arguments: &str) -> Result<shell::Finished> {
        let mut command = Command::new(self.model.get_program());
        command.args(self.model.get_args()).args(arguments.split(' '));
        command.envs(self.model.get_envs().filter_map(|(name, value)| Some((name, value?))));
        shell::attempt(&mut command)
    }

    /// A command that failed may have taken effect, and its repeat then says `done_before`.
    pub fn insist(&self, arguments: &str, done_before: Option<&str>) -> Result<String> {
        let mut is_repeat = false;
        eventually(arguments, || {
            let shell::Finished { code, stdout, stderr } = self.attempt(arguments)?;
            let was_done = is_repeat && done_before.is_some_and(|words| stderr.contains(words));
            is_repeat = true;
            ensure!(code == Some(0) || was_done, "{stderr}");
            Ok(Some(stdout))
        })
    }

    pub fn json(&self, arguments: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.insist(&format!("{arguments} --json"), None)?)?)
    }

    /// Of a volume or a snapshot.
    pub fn uri(&self, name: &str) -> Result<Uri> {
        Ok(self.insist(&format!("volume uri {name}"), None)?.trim().parse()?)
    }

    /// Gives `record` each piece of the snapshot's first `span` bytes, with its offset.
    pub fn read(
        &self,
        snapshot: &str,
        span: u64,
        mut record: impl FnMut(u64, &[u8]),
    ) -> Result<()> {
        let (uri, mut offset) = (self.uri(snapshot)?, 0);
        let failure = eventually(&format!("all of {snapshot} to be read"), || {
            let mut disk = Client::connect(&uri)?;
            while offset < span {
                match disk.read(offset, PIECE.min(span - offset) as u32) {
                    Ok(data) => record(offset, &data),
                    Err(client::Error::Failed(failure)) => return Ok(Some(Some(failure))),
                    Err(lost) => return Err(lost.into()),
                }
                offset += PIECE;
            }
            Ok(Some(None))
        })?;
        match failure {
            Some(failure) => bail!("reading byte {offset} of {snapshot}: {failure}"),
            None => Ok(()),
        }
    }

    /// The parts of the first `span` bytes that have not changed since the snapshot `baseline`.
    pub fn clean_extents(&self, snapshot: &str, baseline: &str, span: u64) -> Result<Vec<Extent>> {
        let uri = self.uri(snapshot)?;
        let options =
            Options { context: format!("{DIRTY_BITMAP}{baseline}"), ..Options::default() };
        eventually(&format!("the changes from {baseline} to {snapshot}"), || {
            let (mut disk, mut offset) = (Client::connect_with(&uri, &options)?, 0);
            let mut clean = Vec::new();
            while offset < span {
                for Run { length, flags } in
                    disk.block_status(offset, (span - offset).min(1 << 30) as u32)?
                {
                    let extent = Extent { offset, length: length.into() };
                    clean.extend((flags & Run::DIRTY == 0).then_some(extent));
                    offset += extent.length;
                }
            }
            Ok(Some(clean))
        })
    }
}
