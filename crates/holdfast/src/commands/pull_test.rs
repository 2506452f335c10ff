//! `holdfast drive pull-test`. Invariant: it passes only a drive of which something was checked.

use std::io::{self, BufRead, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use holdfast_drive::{Kind, SyncMethod};
use holdfast_offline::pull_test::{self, Findings, Receipt, Writer};
use holdfast_runtime::entropy;

use super::sync_method::SyncMethodFlag;
use crate::listing::print_json;

#[derive(clap::Subcommand)]
pub enum Step {
    /// Write and flush until the power is cut, printing receipts. Keep them on another machine.
    Write {
        path: PathBuf,
        /// Erase whatever the drive holds.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        sync: SyncMethodFlag,
    },
    /// Read the receipts from stdin, and fail if the drive has lost a write that it had flushed.
    /// Also says whether the cut was clean.
    Check { path: PathBuf },
}

impl Step {
    pub fn run(self, as_json: bool) -> Result<()> {
        let (Self::Write { path, .. } | Self::Check { path }) = &self;
        let mut drive = holdfast_drive::open(path, Kind::File)?;
        if let Self::Write { force, sync, .. } = self {
            let sync_method = drive.sync_method(sync.wanted());
            eprintln!("Writing up to 4 GiB first.");
            let mut writer = Writer::start(&mut *drive, entropy(), sync_method, force)?;
            if sync_method == SyncMethod::Fua {
                eprintln!("Checkpoints rely on barriers, so also test with --sync-method barrier.");
            }
            eprintln!("Committing by {sync_method}. Cut the power in ten seconds or more.");
            loop {
                writeln!(io::stdout(), "{}", writer.commit()?)
                    .context("nobody takes the receipts")?;
            }
        }
        let mut last = None;
        for line in io::stdin().lock().split(b'\n') {
            let line = line.context("cannot read the receipts")?;
            if let Ok(receipt) = String::from_utf8_lossy(&line).trim().parse::<Receipt>() {
                last = Some(receipt.after(last));
            }
        }
        let last = last.context("stdin has no receipt; give it what `pull-test write` printed")?;
        let findings @ Findings { checked, lost, torn, garbled } =
            pull_test::check(&mut *drive, last)?;
        if as_json {
            print_json(&findings)?;
        }
        ensure!(checked > 0, "the receipts count no writes; run the test again, for longer");
        ensure!(
            lost == 0,
            "the drive has lost {lost} of the last {checked} writes that it had flushed. If these \
             are its own receipts, do not use this model with this firmware and cache setting"
        );
        eprintln!("All of the last {checked} flushed writes are there.");
        match garbled {
            0 => eprintln!(
                "This cut was clean: every sector is old or new, and {torn} blocks have both. If all \
                 cuts of this model are, it may be given --tears cleanly."
            ),
            _ => eprintln!(
                "This model tears dirtily: {garbled} blocks are garbled or unreadable. It is safe to \
                 use, but do not give it --tears cleanly."
            ),
        }
        Ok(())
    }
}
