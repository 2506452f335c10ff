//! A duplicate that has stood aside, when its groups return before its original has enrolled.

use std::time::Duration;

use holdfast_block::Time;
use holdfast_drive::sim::SimDrive;
use holdfast_replica::{Device, Shard};
use holdfast_wire::control::{Claim, DriveState, FromManager, Holder, Medium, Standing, ToManager};
use holdfast_wire::{Message, Node};

use crate::scrub::MANAGER;
use crate::{BLOCKS, formatted, new_shard, run_answering};

struct Rig {
    shard: Shard,
    drives: [SimDrive; 1],
    now: Time,
    /// As the managers have counted them.
    starts: u64,
}

fn started_on(medium: u128) -> Shard {
    let mut shard = new_shard();
    let bay = shard.add_failed_drive("slot".into(), String::new());
    let device = Device { blocks: BLOCKS, medium: Medium(medium), ..Device::default() };
    shard.try_drive_again(bay, "slot".into(), Ok(device));
    shard
}

impl Rig {
    fn standing_aside() -> Self {
        let mut rig =
            Self { shard: started_on(1), drives: [formatted(1)], now: Time(0), starts: 0 };
        rig.run(1, Standing::Clear, None);
        rig.shard = started_on(2);
        rig.run(5, Standing::OriginalIsNeeded, None);
        assert!(matches!(rig.state(), DriveState::Unopened(_)) && rig.starts == 1);
        rig
    }

    /// The managers give these answers meanwhile.
    fn run(&mut self, seconds: u32, standing: Standing, holder: Option<&Holder>) {
        for _ in 0..seconds * 50 {
            self.now = self.now + Duration::from_millis(20);
            run_answering(&mut self.shard, &mut self.drives, &mut self.now, |_, _| {});
            while let Some(outgoing) = self.shard.poll_message() {
                let answer = match outgoing.message {
                    Message::ToManager(ToManager::Claim(Claim { nonce, drive, .. })) => {
                        FromManager::Holder {
                            nonce,
                            drive,
                            holder: holder.cloned(),
                            marks: <_>::default(),
                        }
                    }
                    Message::ToManager(ToManager::Enrol(said)) => {
                        self.starts = self.starts.max(said.starts);
                        let (nonce, drive, starts) = (said.nonce, said.drive, self.starts);
                        let (routes, versions) = Default::default();
                        FromManager::Enrolled {
                            marks: <_>::default(),
                            nonce,
                            drive,
                            starts,
                            standing,
                            routes,
                            versions,
                        }
                    }
                    _ => continue,
                };
                self.shard.handle_message(self.now, MANAGER, Message::FromManager(answer));
            }
        }
    }

    fn state(&mut self) -> DriveState {
        self.shard.report().drives.remove(0).state
    }
}

#[test]
fn a_duplicate_makes_way_for_an_original_that_starts_just_after_the_others() {
    let mut rig = Rig::standing_aside();
    rig.run(2, Standing::Clear, None);
    let (server, slot) = ("server".into(), "original".into());
    let original = Holder { server, slot, address: None, silent_for: Duration::ZERO };
    rig.run(10, Standing::Clear, Some(&original));
    assert_eq!((rig.starts, rig.shard.is_name_taken()), (1, true));
}

#[test]
fn a_duplicate_steps_in_if_only_the_others_return() {
    let mut rig = Rig::standing_aside();
    rig.run(5, Standing::Clear, None);
    assert_eq!((rig.starts, rig.state()), (2, DriveState::Up));
}
