//! What a guest reads after an operator has given up every group's data.

use holdfast_block::DriveId;
use holdfast_gateway::{self as guest, Answer, ClientId, GuestId, Origin};
use holdfast_manager::api::AcceptLoss;
use holdfast_wire::control::{CopyState, Stall, ToManager};

use super::*;

const A_WHILE: Duration = Duration::from_secs(5);

impl Cluster {
    /// A loss is accepted only for a stalled group, so the reports are made to say that all are.
    fn give_up_every_group(&mut self) {
        self.tamper = Box::new(|_, mut outgoing| {
            if let Message::ToManager(ToManager::Report(report)) = &mut outgoing.message {
                for copy in report.drives.iter_mut().flat_map(|drive| &mut drive.copies) {
                    copy.state = CopyState::Stalled(Stall::NewestIsDamaged { intact: DriveId(0) });
                }
            }
            Some(outgoing)
        });
        self.run_until(A_WHILE, |_| false);
        let groups = self.manager.groups().map(|group| group.id).collect();
        let loss = AcceptLoss { groups, distrust_survivors: true, ..AcceptLoss::default() };
        self.call(Request::AcceptLoss(loss)).unwrap();
        self.tamper = Box::new(|_, outgoing| Some(outgoing));
        self.run_until(A_WHILE, |_| false);
    }

    /// `None` if the guest gets an I/O error.
    fn guest_reads(&mut self, volume: VolumeId, offset: u64) -> Option<Answer> {
        self.run_until(A_WHILE, |_| false);
        self.lane.connect(ClientId(0), volume, Origin::Local(GuestId(1))).unwrap();
        self.lane.submit(self.now, ClientId(0), 0, guest::Request::Read { offset, length: 512 });
        let mut completion = None;
        self.run_until(A_WHILE, |it| {
            completion = it.lane.poll_completion();
            completion.is_some()
        });
        self.lane.disconnect(ClientId(0));
        match completion.expect("the read is answered").result {
            Ok(answer) => Some(answer),
            Err(guest::Error::Damaged) => None,
            Err(other) => panic!("{other:?}"),
        }
    }
}

/// The record of a loss names the volumes that there were, but not how large they were.
#[test]
#[should_panic(expected = "space that was added after the loss reads as an error")]
fn known_bug_a_volume_that_grows_after_an_accepted_loss_reads_errors_in_its_new_space() {
    let (mut cluster, zeros) = (Cluster::healthy(), Some(Answer::Data(vec![0; 512].into())));
    let volume = cluster.create("old", HONEST);
    cluster.give_up_every_group();
    let later = cluster.create("later", HONEST);
    assert!(cluster.guest_reads(later, 0) == zeros);
    assert!(cluster.guest_reads(volume, 0).is_none());

    cluster.call(Request::Resize { name: "old".into(), size_bytes: 2 * VOLUME_BYTES }).unwrap();
    assert!(
        cluster.guest_reads(volume, VOLUME_BYTES) == zeros,
        "space that was added after the loss reads as an error"
    );
}

/// The parent's groups take every absent block for a lost one, and do not know where the parent ends.
#[test]
fn a_clone_of_a_volume_that_has_lost_data_reads_zeros_in_its_new_space() {
    let (mut cluster, zeros) = (Cluster::healthy(), Some(Answer::Data(vec![0; 512].into())));
    cluster.create("old", HONEST);
    let snapshot: api::SnapshotName = "old@a".parse().unwrap();
    let take = Request::CreateSnapshot { snapshot: snapshot.clone(), token: None, unix_time: 0 };
    cluster.call(take).unwrap();
    cluster.run_until(A_WHILE, |_| false);
    cluster.give_up_every_group();
    let (name, gateway) = (|| "clone".to_owned(), Some(HONEST.into()));
    let clone = api::NewClone { name: name(), cache: Default::default(), token: None };
    let made = cluster.call(Request::Clone { snapshot, clone });
    let Ok(Response::Volume(clone)) = made else { panic!("{made:?}") };
    cluster.call(Request::Resize { name: name(), size_bytes: 2 * VOLUME_BYTES }).unwrap();
    cluster
        .call(Request::Attach { name: name(), how: Attach { gateway, ..Attach::default() } })
        .unwrap();
    assert!(cluster.guest_reads(clone.id, VOLUME_BYTES) == zeros);
    assert!(cluster.guest_reads(clone.id, VOLUME_BYTES - 512).is_none(), "a loss is hidden");
}
