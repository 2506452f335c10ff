//! The fleet's volumes, and the little that is written to them.
//!
//! Invariant: each stripe of each volume gets blocks in proportion to the volume's size, give or
//! take one. So the drives fill as they would if all were written in full, only a lot less.

use anyhow::{Context, Result, ensure};
use holdfast_manager::api::{Attach, VolumeInfo, VolumeState};
use holdfast_nbd::client::{self as nbd, Options};
use holdfast_runtime::client::Client;

use super::Plan;
use crate::{PATIENCE, Process, eventually, in_parallel};

const WAVE: usize = 250;
const BLOCK_BYTES: u64 = 4096;
const STRIPE_BYTES: u64 = 1 << 20;
/// One block is written for each of these in a volume's size.
const BYTES_PER_SAMPLE: u64 = 16 << 30;

pub struct Volumes<'a> {
    client: &'a Client,
    plan: &'a Plan,
    gateways: &'a [Process],
}

impl<'a> Volumes<'a> {
    pub fn new(client: &'a Client, plan: &'a Plan, gateways: &'a [Process]) -> Self {
        Self { client, plan, gateways }
    }

    /// Of 50G to 500G.
    pub fn create(&self) -> Result<()> {
        in_parallel(self.plan.callers, 0..self.plan.volumes, |number| {
            let size_bytes = (50 + number as u64 * 7919 % 451) << 30;
            Ok(self
                .client
                .create(&format!("v{number}"), size_bytes, Default::default())
                .map(drop)?)
        })
    }

    /// In waves. Each attachment puts a fence in 16 groups, and all at once would swamp one machine.
    pub fn attach(&self) -> Result<()> {
        let (volumes, gateways) = (self.plan.attached, self.gateways);
        for first in (0..volumes).step_by(WAVE) {
            let wave = first..volumes.min(first + WAVE);
            in_parallel(self.plan.callers, wave.clone(), |number| {
                let gateway = Some(gateways[number * gateways.len() / volumes].name.clone());
                let how = Attach { gateway, ..Attach::default() };
                Ok(self.client.ask_attach(&format!("v{number}"), &how).map(drop)?)
            })?;
            in_parallel(self.plan.callers, wave, |number| {
                eventually("a volume to serve", || {
                    let state = self.client.show(&format!("v{number}"))?.state;
                    Ok((state == VolumeState::Serving).then_some(()))
                })
            })?;
        }
        Ok(())
    }

    pub fn attached(&self) -> Result<Vec<VolumeInfo>> {
        Ok(self.client.list()?.into_iter().filter(|volume| volume.uri.is_some()).collect())
    }

    pub fn open(&self, volumes: &[VolumeInfo]) -> Result<()> {
        self.visit(volumes, |_, _| Ok(()))
    }

    pub fn write_samples(&self, volumes: &[VolumeInfo]) -> Result<()> {
        self.visit(volumes, |disk, volume| {
            samples(volume).try_for_each(|(offset, data)| disk.write(offset, data))?;
            Ok(disk.flush()?)
        })
    }

    pub fn check_samples(&self, volumes: &[VolumeInfo]) -> Result<()> {
        self.visit(volumes, |disk, volume| {
            samples(volume).try_for_each(|(offset, data)| {
                ensure!(disk.read(offset, data.len() as u32)? == data, "wrong data at {offset}");
                Ok(())
            })
        })
    }

    fn visit(
        &self,
        volumes: &[VolumeInfo],
        act: impl Fn(&mut nbd::Client, &VolumeInfo) -> Result<()> + Sync,
    ) -> Result<()> {
        let options = Options { timeout: PATIENCE, ..Options::default() };
        in_parallel(self.plan.callers, 0..volumes.len(), |number| {
            let volume = &volumes[number];
            let uri = volume.uri.as_deref().unwrap_or_default().parse()?;
            let mut disk = nbd::Client::connect_with(&uri, &options)?;
            act(&mut disk, volume).with_context(|| format!("volume {}", volume.name))?;
            disk.disconnect();
            Ok(())
        })
    }
}

/// Each one's offset, and contents that no other has.
fn samples(volume: &VolumeInfo) -> impl Iterator<Item = (u64, Vec<u8>)> {
    let (id, stripes) = (u64::from(volume.id.number()), volume.groups.len() as u64);
    let blocks = (volume.size_bytes + BYTES_PER_SAMPLE / 2) / BYTES_PER_SAMPLE;
    (0..stripes).filter_map(move |stripe| {
        let share = blocks / stripes + u64::from((stripe + id) % stripes < blocks % stripes);
        let word = (id << 32 | stripe).to_le_bytes();
        (share > 0)
            .then(|| (stripe * STRIPE_BYTES, word.repeat((share * BLOCK_BYTES / 8) as usize)))
    })
}
