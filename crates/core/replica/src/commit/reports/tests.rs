use holdfast_block::{DriveId, GroupId};
use holdfast_map::GatewayId;
use holdfast_wire::Message;
use holdfast_wire::peer::Stint;
use holdfast_wire::stream::ToLane;

use super::*;
use crate::commit::rig::{EPOCH, Rig, trim_of};
use crate::context::fixture::{A, B, C, W, record};

impl OpenStreams for Reporter {
    fn reporter(&mut self, volume: VolumeId) -> Option<&mut Reporter> {
        (self.id.volume == volume).then_some(self)
    }
}

fn stream(serial: u64) -> Reporter {
    let (group, volume, claim) = (GroupId(0), VolumeId(1), Default::default());
    let id = StreamId { group, volume, claim, number: 1 };
    Reporter::new(LaneId { gateway: GatewayId(1), index: 0 }, id, serial, EPOCH)
}

fn write(rig: &mut Rig, stream: &mut Reporter, number: u64) {
    let write = Write { number, report_held: true, ..trim_of(1, 0, 0, 1) };
    stream.receive(&write);
    stream.append(&mut rig.it.cx(), &mut rig.sequencer, write, |_| Operation::Nothing);
}

/// How far each report says that the stream's writes are held and durable, once the drive has said so.
fn told(rig: &mut Rig, stream: &mut Reporter, drive: DriveId, far: (u64, u64)) -> Vec<(u64, u64)> {
    rig.hear(drive, |ack| (ack.held, ack.durable) = far);
    for _ in Reports::default().collect(&mut rig.it.cx(), &mut rig.sequencer, stream) {
        stream.report(&mut rig.it.cx(), &rig.sequencer);
    }
    let progress = |message| match message {
        Message::ToLane(ToLane { reply: Reply::Progress(it), .. }) => (it.held, it.durable),
        other => panic!("{other:?}"),
    };
    rig.it.shared.post.outgoing.drain(..).map(|it| progress(it.message)).collect()
}

#[test]
fn a_stream_hears_that_a_write_is_saved_only_when_the_last_awaited_drive_has_it() {
    for (record, drives) in
        [(record(&[A, B, C], &[]), [A, B, C]), (record(&[A, B], &[W]), [A, B, W])]
    {
        for last in drives {
            let (mut rig, mut stream) = (Rig::of(record.clone(), &drives), stream(1));
            (1..=2).for_each(|number| write(&mut rig, &mut stream, number));
            for drive in drives.into_iter().filter(|&it| it != last) {
                assert_eq!(told(&mut rig, &mut stream, drive, (2, 2)), []);
            }
            assert_eq!(told(&mut rig, &mut stream, last, (2, 0)), [(2, 0)]);
            assert_eq!(stream.window_used, 2);
            assert_eq!(told(&mut rig, &mut stream, last, (2, 2)), [(2, 2)]);
            assert_eq!(stream.window_used, 0);
        }
    }
}

#[test]
fn a_stream_hears_nothing_of_the_writes_of_the_one_before_it() {
    let (mut rig, mut earlier, mut later) = (Rig::new(&[A, B]), stream(1), stream(2));
    (1..=2).for_each(|number| write(&mut rig, &mut earlier, number));
    write(&mut rig, &mut later, 1);
    assert_eq!(told(&mut rig, &mut later, A, (3, 3)), []);
    assert_eq!(told(&mut rig, &mut later, B, (2, 2)), []);
    assert_eq!(told(&mut rig, &mut later, B, (3, 3)), [(1, 1)]);
}

#[test]
fn a_report_has_stints_only_if_every_copy_gave_one_after_the_write_was_sent() {
    for (is_late, expected) in [(false, &[Stint(1), Stint(2)][..]), (true, &[])] {
        let (mut rig, mut stream) = (Rig::new(&[A, B]), stream(1));
        let before = rig.it.shared.now.0;
        rig.it.pass(std::time::Duration::from_millis(1));
        write(&mut rig, &mut stream, 1);
        let after = rig.it.shared.now.0;
        for (drive, stint, echo) in [(A, 1, after), (B, 2, if is_late { before } else { after })] {
            rig.hear(drive, |ack| (ack.held, ack.stint, ack.echo) = (1, Stint(stint), Some(echo)));
        }
        assert!(rig.sequencer.next_held().is_some());
        assert_eq!(rig.sequencer.stints_of_all_held().all(), expected);
    }
}
