//! What a guest reads after an operator has given up every group's data.

use holdfast_block::DriveId;
use holdfast_gateway::{self as guest, Answer, ClientId, GuestId, Hello, Parting};
use holdfast_manager::api::{AcceptLoss, ErrorKind};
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

    /// Like the command, it tries again if the answer is to do so.
    fn grow(&mut self, name: &str, size_bytes: u64) {
        let request = Request::Resize { name: name.into(), size_bytes };
        if let Err(error) = self.call(request.clone()) {
            assert_eq!(error.kind, ErrorKind::Unavailable, "{error}");
            self.run_until(A_WHILE, |_| false);
            self.call(request).unwrap();
        }
    }

    /// `None` if the guest gets an I/O error.
    fn guest_reads(&mut self, volume: VolumeId, offset: u64) -> Option<Answer> {
        self.run_until(A_WHILE, |_| false);
        self.admit(ClientId(0), Hello::local(volume, GuestId(1)));
        self.lane.submit(self.now, ClientId(0), 0, guest::Request::Read { offset, length: 512 });
        let mut completion = None;
        self.run_until(A_WHILE, |it| {
            completion = it.lane.poll_completion();
            completion.is_some()
        });
        self.lane.disconnect(ClientId(0), Parting::Goodbye);
        match completion.expect("the read is answered").result {
            Ok(answer) => Some(answer),
            Err(guest::Error::Damaged) => None,
            Err(other) => panic!("{other:?}"),
        }
    }
}

#[test]
fn space_that_is_added_after_an_accepted_loss_reads_zeros_until_the_next_loss() {
    let (mut cluster, zeros) = (Cluster::healthy(), Some(Answer::Data(vec![0; 512].into())));
    let volume = cluster.create("old", HONEST);
    cluster.give_up_every_group();
    let later = cluster.create("later", HONEST);
    assert!(cluster.guest_reads(later, 0) == zeros);
    assert!(cluster.guest_reads(volume, 0).is_none());

    for times in [2, 3] {
        cluster.grow("old", times * VOLUME_BYTES);
        assert!(
            cluster.guest_reads(volume, VOLUME_BYTES) == zeros,
            "space that was added after the loss reads as an error"
        );
        assert!(cluster.guest_reads(volume, times * VOLUME_BYTES - 512) == zeros);
        assert!(cluster.guest_reads(volume, VOLUME_BYTES - 512).is_none(), "a loss is hidden");
    }

    cluster.give_up_every_group();
    assert!(cluster.guest_reads(volume, VOLUME_BYTES).is_none(), "the second loss is hidden");
}

/// The parent's groups take every absent block for a lost one, and do not know where the parent ends.
#[test]
fn a_clone_of_a_volume_that_has_lost_data_reads_zeros_in_its_new_space() {
    let (mut cluster, zeros) = (Cluster::healthy(), Some(Answer::Data(vec![0; 512].into())));
    cluster.create("old", HONEST);
    let snapshot: api::SnapshotName = "old@a".parse().unwrap();
    let take = Request::CreateSnapshot {
        snapshot: snapshot.clone(),
        owners: [].into(),
        token: None,
        unix_time: 0,
    };
    cluster.call(take).unwrap();
    cluster.run_until(A_WHILE, |_| false);
    cluster.give_up_every_group();
    let (name, gateway) = (|| "clone".to_owned(), Some(HONEST.into()));
    let clone = api::NewClone {
        name: name(),
        cache: Default::default(),
        token: None,
        ..Default::default()
    };
    let made = cluster.call(Request::Clone { snapshot, clone });
    let Ok(Response::Volume(clone)) = made else { panic!("{made:?}") };
    cluster.call(Request::Resize { name: name(), size_bytes: 2 * VOLUME_BYTES }).unwrap();
    cluster
        .call(Request::Attach { name: name(), how: Attach { gateway, ..Attach::default() } })
        .unwrap();
    assert!(cluster.guest_reads(clone.id, VOLUME_BYTES) == zeros);
    assert!(cluster.guest_reads(clone.id, VOLUME_BYTES - 512).is_none(), "a loss is hidden");
}
