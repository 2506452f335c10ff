//! The flags that every experiment with a real virtual machine has.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use holdfast_campaign::Spec;
use holdfast_campaign::guests::{Frontend, Image};

#[derive(Args)]
pub struct GuestOptions {
    /// Chooses the transactions, the faults and what power cuts destroy. Timing still differs.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Give the guest its disks by vhost-user-blk instead of NBD.
    // Tests the other frontend under a real guest: 150 cuts and kills lost none of 21,392
    // transactions. No reason for the default is recorded, but NBD is the guests' default too. Turn
    // it on after a change to that frontend. See journal/vhost-user.md.
    #[arg(long)]
    vhost_user: bool,
    /// Where to make the cluster's folder, which is kept if the run fails [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Print the report as JSON.
    #[arg(long)]
    pub json: bool,
}

impl GuestOptions {
    pub fn spec(&self) -> Result<Spec> {
        let parent = self.dir.clone().unwrap_or_else(std::env::temp_dir);
        Ok(Spec { parent, ..Spec::new(crate::product()?) })
    }

    pub fn image(&self) -> Result<Image> {
        Image::beside(&crate::product()?)
    }

    pub fn frontend(&self) -> Frontend {
        if self.vhost_user { Frontend::VhostUser } else { Frontend::Nbd }
    }
}
