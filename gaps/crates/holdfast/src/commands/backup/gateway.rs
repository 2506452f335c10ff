//! The gateway through which a backup's data passes, on this machine or another.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use holdfast_backup::disk::{Pipeline, Reader};
use holdfast_nbd::BASE_ALLOCATION;
use holdfast_nbd::client::{self as nbd, Options};
use holdfast_runtime::ClusterFile;
use holdfast_runtime::client::Client;

use super::progress;
use crate::commands::via::Via;
use crate::units::parse_duration;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    via: Via,
    /// How long to wait for each answer from the cluster.
    #[arg(long, default_value = "120s", value_parser = parse_duration)]
    timeout: Duration,
}

pub struct Gateway {
    pub cluster: ClusterFile,
    pub client: Client,
    pub timeout: Duration,
}

impl Args {
    pub fn find(self, cluster: Option<&Path>) -> Result<Gateway> {
        let cluster = ClusterFile::find(cluster)?;
        let client = self.via.apply(&Client::new(&cluster))?;
        Ok(Gateway { cluster, client, timeout: self.timeout })
    }
}

/// Block status reports `context`.
pub fn connect(uri: &str, context: &str, timeout: Duration) -> Result<nbd::Client> {
    let options = Options { timeout, context: context.into(), ..Options::default() };
    nbd::Client::connect_with(&uri.parse()?, &options).with_context(|| {
        format!(
            "cannot open {uri} (if its gateway is on another machine, give --gateway and --via)"
        )
    })
}

/// The disk's size, and all its data in order.
pub fn read_whole(uri: &str, doing: String, timeout: Duration) -> Result<(u64, Reader)> {
    let [data, allocation] = [(); 2].map(|()| connect(uri, BASE_ALLOCATION, timeout));
    let (data, progress) = (data?, progress(doing));
    let size = data.info().size;
    Ok((
        size,
        Reader::new(Pipeline::new(data, timeout), allocation?, None, 0, move |at| {
            progress(at, size)
        }),
    ))
}
