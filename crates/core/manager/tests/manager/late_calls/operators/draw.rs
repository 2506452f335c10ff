//! The requests that a random operator makes, about a few names.

use holdfast_manager::api::*;

use super::judge::is_trashed;
use crate::world::token_for;

/// The most volumes, and the most snapshots, that any quota allows.
pub const MOST_OF_EACH: u64 = 3;
pub const KINDS: u64 = 28;

pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, limit: u64) -> u64 {
        self.0 = token_for("dice", self.0);
        self.0 % limit
    }

    fn pick(&mut self, words: &[&str]) -> String {
        words[self.below(words.len() as u64) as usize].into()
    }
}

/// There is no wildcard, so a new request must be given a number, and then be drawn, or be left out on purpose.
pub fn kind_of(request: &Request) -> Option<u64> {
    use Request::*;
    Some(match request {
        Create(_) => 0,
        Clone { .. } => 1,
        Rename { .. } | Finish { .. } => 2,
        Set { .. } => 3,
        Resize { .. } => 4,
        Grow { .. } => 5,
        Reconnect { .. } => 6,
        Limit { .. } => 7,
        Delete { .. } => 8,
        MoveToTrash { .. } => 9,
        Trash(_) => 10,
        Attach { .. } => 11,
        Invite { .. } => 12,
        Dismiss { .. } => 13,
        Detach { .. } => 14,
        Release { .. } => 15,
        Evacuate { .. } => 16,
        RemoveGateway { .. } => 17,
        CreateSnapshot { .. } => 18,
        CreateJointSnapshot { .. } => 19,
        DeleteSnapshot { .. } => 20,
        Rollback { .. } => 21,
        Flatten { .. } => 22,
        CancelFlatten { .. } => 23,
        Export { .. } => 24,
        Unexport { .. } | EndExport { .. } => 25,
        Job(_) => 26,
        Project(_) => 27,
        // These change nothing.
        List(_)
        | Show { .. }
        | ListSlowCommits { .. }
        | CheckDelete { .. }
        | ShowAttachment { .. }
        | ListGateways
        | ShowSnapshot { .. }
        | ListSnapshots { .. }
        | ListAllSnapshots(_)
        | Status { .. }
        | ShowRevision
        | Activity
        | ShowMapRebuild
        | ShowUpgrade
        | FindToRemove { .. } => return None,
        // They are about no volume.
        Pool(_) => return None,
        // These are about drives and the map, and the servers here only pretend.
        RebuildMap(_)
        | ConfirmMap
        | GiveUpManagers
        | FinishUpgrade(_)
        | Scrub
        | Drain { .. }
        | GiveUp { .. }
        | Undrain { .. }
        | Remove { .. }
        | StartMaintenance { .. }
        | EndMaintenance { .. }
        | PauseBalancer { .. }
        | Revoke { .. }
        | TrustSurvivors(_)
        | AcceptLoss(_)
        | DismissLoss { .. } => return None,
    })
}

pub fn draw(dice: &mut Dice, volumes: &[VolumeInfo]) -> Option<Request> {
    let (number, flag, force) = (dice.below(u64::MAX), dice.below(2) == 0, dice.below(3) == 0);
    let (token, serial) = (Some(number), Some(format!("{number:x}")));
    let (other, project) =
        (dice.pick(&["db", "wal", "tmp"]), Some(dice.pick(&["default", "acme"])));
    let gateway = dice.pick(&["a", "a", "a", "b"]);
    let Some(volume) = volumes.get(dice.below(volumes.len() as u64 + 1) as usize) else {
        let (name, most) = ("acme".into(), Some(MOST_OF_EACH - dice.below(2)));
        return Some(match dice.below(12) {
            0 => {
                let quota = Quota { size_bytes: None, volumes: most, snapshots: most };
                Request::Project(ProjectRequest::Create(NewProject {
                    tier_quotas: Default::default(),
                    name,
                    quota,
                    trash_seconds: None,
                    token,
                }))
            }
            1 => {
                let quota =
                    NewQuota { size_bytes: None, volumes: Some(most), snapshots: Some(most) };
                Request::Project(ProjectRequest::Set {
                    name,
                    settings: ProjectSettings { quota, ..Default::default() },
                })
            }
            2 => Request::Project(ProjectRequest::Delete { name }),
            3 => Request::Evacuate { gateway, force },
            4 => Request::RemoveGateway { gateway: "b".into() },
            _ => Request::Create(NewVolume {
                name: if force { import_name(&other).unwrap() } else { other },
                size_bytes: 1 << 30,
                project,
                serial,
                token,
                ..Default::default()
            }),
        });
    };
    let (name, id) = (volume.name.clone(), volume.id);
    if is_trashed(volume) {
        return Some(Request::Trash(match dice.below(4) {
            0 => TrashRequest::Undelete { id: id.to_string(), name: flag.then_some(other) },
            1 => TrashRequest::Purge { id: id.to_string() },
            _ => return None,
        }));
    }
    let snapshot = SnapshotName { volume: name.clone(), name: dice.pick(&["s", "t"]) };
    // A guess, which is often right.
    let snapshot_id = u64::from(id.number()) << 32 | dice.below(2);
    let begin = |job| Request::Job(JobRequest::Begin { volume: volume.name.clone(), job });
    let set = |settings| Request::Set { name: volume.name.clone(), settings };
    let (with_snapshots, size_bytes, blank) =
        (true, volume.size_bytes + 4096, VolumeSettings::default());
    Some(match dice.below(44) {
        0 => Request::Clone {
            snapshot,
            clone: NewClone { name: other, project, serial, token, ..Default::default() },
        },
        1..9 if is_of_an_import(&name) => {
            let how = Finish {
                id,
                generation: volume.generation,
                name: Some(other),
                protect: force,
                accept_partial: flag,
            };
            Request::Finish { name, how }
        }
        1 => Request::Rename { name, id, to: other },
        2 | 3 => set(VolumeSettings { protected: Some(force), ..blank }),
        4 => set(VolumeSettings { project, ..blank }),
        5 => set(VolumeSettings { labels: [("owner".into(), Some(other))].into(), ..blank }),
        6 => {
            let schedule =
                Schedule { every_seconds: 60.try_into().unwrap(), keep: 1.try_into().unwrap() };
            set(VolumeSettings { snapshot_schedule: Some(flag.then_some(schedule)), ..blank })
        }
        7 if flag => Request::Resize { name, size_bytes },
        7 => Request::Grow { name, size_bytes, token: number },
        8 if flag => Request::Reconnect { name },
        8 => {
            let limits = holdfast_map::RateLimits {
                iops: (100 + number % 2).try_into().ok(),
                ..Default::default()
            };
            Request::Limit { name, limits: limits.into() }
        }
        9 if flag => Request::Delete { name, id: Some(id), with_snapshots },
        9 => Request::MoveToTrash { name, id: Some(id), with_snapshots },
        10..13 => Request::Attach {
            name,
            how: Attach { gateway: Some(gateway), force, ..Default::default() },
        },
        13 => Request::Invite { name, gateway: Some(gateway) },
        14 => Request::Dismiss { name },
        15 | 16 => Request::Detach { name, force },
        17 => Request::Release {
            id: volume.attachments.iter().chain(&volume.deposed).next()?.id.clone(),
            force,
        },
        18..22 => Request::CreateSnapshot { snapshot, owners: [].into(), token, unix_time: 0 },
        22 => Request::CreateJointSnapshot {
            snapshot,
            with: vec![other],
            owners: [].into(),
            token,
            unix_time: 0,
        },
        23 => Request::DeleteSnapshot { snapshot, id: None },
        24..30 => Request::Rollback { snapshot, id: Some(snapshot_id), token, purge: flag },
        30 if flag => Request::Flatten { name },
        30 => begin(NewJob::Flatten { gateway: Some(gateway) }),
        31 => Request::CancelFlatten { name },
        32 => Request::Export { snapshot, gateway: Some(gateway) },
        33 => Request::Unexport { snapshot },
        34 => begin(NewJob::Delete { id, with_snapshots, purge: flag, force }),
        35 => begin(NewJob::Rename { id, to: other }),
        36..40 => begin(NewJob::Rollback {
            snapshot: snapshot.name,
            id: snapshot_id,
            token: number,
            purge: flag,
            force,
        }),
        _ => Request::Job(JobRequest::Cancel { id: format!("delete:{id}") }),
    })
}
