//! A guest that migrates with two disks: the rig's own, and one that is idle.

use std::io::Read;
use std::os::unix::fs::FileExt;

use vhost::vhost_user::message::{
    FrontendReq, VhostUserConfigFlags, VhostUserHeaderFlag, VhostUserInflight,
};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostUserMemoryRegionInfo, VringConfigData};
use vmm_sys_util::eventfd::EventFd;

use super::migrations::LOG_ALL;
use super::*;
use crate::Life;
use crate::client::OWN_ADDRESS;

/// In a slot that the rig never reaches.
const IDLE_RING: u64 = OWN_ADDRESS + slot_address(SLOTS - 1);

struct Idle {
    device: Device,
    frontend: Frontend,
    memo: (VhostUserInflight, File),
}

impl Idle {
    /// As QEMU does when it connects, as far as the ring's start. A QEMU that has had the disk has a memo.
    fn start(rig: &Rig, memo: Option<(VhostUserInflight, File)>) -> Self {
        let (mut device, socket) = device_among(&rig.migrations, "idle", &rig.poll);
        let mut frontend = Frontend::from_stream(socket, 1);
        let (features, memory) = (rig.client.features & !LOG_ALL, rig.client.memory().as_raw_fd());
        let memo = obey(&mut device, || {
            frontend.get_features()?;
            let protocol = frontend.get_protocol_features()?;
            frontend.set_protocol_features(protocol)?;
            frontend.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
            frontend.set_features(features)?;
            let blank = frontend.get_inflight_fd(&VhostUserInflight::new(0, 0, 1, SLOTS))?;
            let memo = memo.unwrap_or(blank);
            frontend.set_inflight_fd(&memo.0, memo.1.as_raw_fd())?;
            frontend.set_mem_table(&[VhostUserMemoryRegionInfo {
                guest_phys_addr: 0,
                memory_size: MEMORY_BYTES,
                userspace_addr: OWN_ADDRESS,
                mmap_offset: 0,
                mmap_handle: memory,
            }])?;
            frontend.set_vring_num(0, SLOTS)?;
            let ring = VringConfigData {
                desc_table_addr: IDLE_RING,
                avail_ring_addr: IDLE_RING + AVAILABLE,
                used_ring_addr: IDLE_RING + USED,
                ..VringConfigData::default()
            };
            frontend.set_vring_addr(0, &ring)?;
            frontend.set_vring_kick(0, &EventFd::new(libc::EFD_NONBLOCK).unwrap()).map(|()| memo)
        });
        Self { device, frontend, memo }
    }

    fn share(&mut self, rig: &Rig, log: &File) {
        let (mmap_size, mmap_handle) = (log.metadata().unwrap().len(), log.as_raw_fd());
        let region = VhostUserDirtyLogRegion { mmap_size, mmap_offset: 0, mmap_handle };
        let (frontend, features) = (&self.frontend, rig.client.features | LOG_ALL);
        obey(&mut self.device, || {
            frontend.set_log_base(0, Some(region))?;
            frontend.set_features(features)
        });
    }

    fn stop(&mut self) {
        let frontend = self.frontend.clone();
        let qemu = thread::spawn(move || frontend.get_vring_base(0).unwrap());
        while !qemu.is_finished() {
            self.device.converse().unwrap();
            if let Some(Taken::Command(flush, _)) = self.device.take().unwrap() {
                self.device.finish(flush, &Outcome::Done).unwrap();
            }
            self.device.notify().unwrap();
        }
    }
}

/// Neither disk has a mark yet.
fn migrating() -> (Rig, Idle, File) {
    let mut rig = Rig::running();
    let (mut idle, log) = (Idle::start(&rig, None), rig.begin_migration());
    idle.share(&rig, &log);
    log.write_all_at(&vec![0; log.metadata().unwrap().len() as usize], 0).unwrap();
    rig.device.unmark();
    idle.device.unmark();
    (rig, idle, log)
}

/// Whether the rig's own disk, and the idle one, would each keep another QEMU from running the guest.
fn hold_a_destination(mut rig: Rig) -> [bool; 2] {
    rig.move_to_another_qemu();
    [rig.redial_is_held(), Idle::start(&rig, None).device.has_found_mark()]
}

#[test]
fn every_disk_that_has_yet_to_stop_bears_the_guests_mark() {
    for (busy_stops, idle_stops) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut rig, mut idle, _) = migrating();
        rig.write_once();
        if busy_stops {
            rig.stop();
        }
        if idle_stops {
            idle.stop();
        }
        assert_eq!(hold_a_destination(rig), [!busy_stops, !idle_stops]);
    }
}

#[test]
fn no_disk_is_marked_for_nothing_or_for_another_guest() {
    let (rig, _idle, _) = migrating();
    let mut other = Rig::running();
    let socket;
    (other.device, socket) = device_among(&rig.migrations, "other", &other.poll);
    obey(&mut other.device, || other.client.reconnect(socket));
    other.begin_migration();
    other.write_once();
    assert_eq!(rig.migrations.close_if_none(), 2);
    assert_eq!(hold_a_destination(rig), [false; 2]);
}

#[test]
fn a_disk_that_joins_a_log_late_gets_its_mark() {
    let mut rig = Rig::running();
    let log = rig.begin_migration();
    rig.write_once();
    let mut idle = Idle::start(&rig, None);
    idle.device.may_be_paused = true;
    idle.share(&rig, &log);
    assert_eq!(hold_a_destination(rig), [true; 2]);
}

#[test]
fn a_disk_keeps_its_mark_while_one_that_was_cut_off_may_have_the_log() {
    for redials in [false, true] {
        let (mut rig, Idle { device, memo, .. }, log) = migrating();
        drop(device);
        rig.write_once();
        let mut idle = redials.then(|| Idle::start(&rig, Some(memo)));
        idle.iter_mut().for_each(|it| it.share(&rig, &log));
        rig.stop();
        idle.iter_mut().for_each(Idle::stop);
        assert_eq!(hold_a_destination(rig), [!redials, false]);
    }
}

/// The rig's own disk changes a page and stops. The gateway of the other is killed before that does.
fn is_held_for_a_last_disk(is_at_another_gateway: bool, may_be_paused: bool) -> bool {
    let mut rig = Rig::running();
    let log = rig.begin_migration();
    if is_at_another_gateway {
        rig.migrations = Migrations::default();
    }
    let mut idle = Idle::start(&rig, None);
    idle.device.may_be_paused = may_be_paused;
    if !is_at_another_gateway {
        idle.device.mark_as_lost().unwrap();
    }
    idle.share(&rig, &log);
    rig.write_once();
    rig.stop();
    rig.move_to_another_qemu();
    rig.redial_is_held() || Idle::start(&rig, None).device.is_stale
}

#[test]
fn a_last_disk_bears_the_mark_at_another_gateway_or_when_it_is_lost() {
    assert!(is_held_for_a_last_disk(true, false));
    assert!(is_held_for_a_last_disk(false, false) && is_held_for_a_last_disk(false, true));
}

#[test]
#[should_panic = "nothing holds the guest"]
fn known_bug_a_last_disk_that_may_be_paused_bears_no_mark_at_another_gateway() {
    assert!(is_held_for_a_last_disk(true, true), "nothing holds the guest");
}

#[test]
fn a_lost_disk_that_has_stopped_holds_no_guest_and_stays_lost() {
    let (mut rig, mut idle, _) = migrating();
    rig.write_once();
    idle.device.mark_as_lost().unwrap();
    rig.stop();
    idle.stop();
    rig.move_to_another_qemu();
    let arrived = Idle::start(&rig, None).device;
    assert!(arrived.has_found_mark() && !arrived.is_stale);
}

#[test]
fn an_idle_disk_does_not_take_its_own_guests_mark_for_a_strangers() {
    let mut rig = Rig::running();
    drop(Idle::start(&rig, None));
    // It has arrived, and has never seen a sign of life.
    let (mut idle, log) = (Idle::start(&rig, None), rig.begin_migration());
    assert_eq!(idle.device.life(), Life::MayNotHaveBegun);
    idle.share(&rig, &log);
    rig.write_once();
    assert!(!Idle::start(&rig, Some(idle.memo)).device.has_found_mark());
}

#[test]
fn a_paused_guests_disks_all_lose_the_mark_once_the_log_has_been_read() {
    let mut rig = Rig::new(true);
    rig.offer([write(0)]);
    rig.restart_gateway();
    let (mut idle, log) = (Idle::start(&rig, None), rig.begin_migration());
    idle.share(&rig, &log);
    rig.take_all().0.into_iter().for_each(|it| rig.finish(it));
    assert!(idle.device.has_unsent_pages());
    log.write_all_at(&vec![0; log.metadata().unwrap().len() as usize], 0).unwrap();
    for device in [&mut rig.device, &mut idle.device] {
        device.may_be_paused = true;
        device.review_log().unwrap();
    }
    assert_eq!(hold_a_destination(rig), [false; 2]);
}

#[test]
fn a_reload_waits_for_the_last_disk_and_then_lets_no_migration_begin() {
    let (mut rig, mut idle, _) = migrating();
    assert_eq!(rig.migrations.close_if_none(), 1);
    rig.stop();
    assert_eq!(rig.migrations.close_if_none(), 1);
    idle.stop();
    assert_eq!(rig.migrations.close_if_none(), 0);

    let (client, device) = (&mut rig.client, &mut rig.device);
    obey(device, || client.start());
    client.frontend.set_hdr_flags(VhostUserHeaderFlag::empty());
    client.frontend.set_features(client.features | LOG_ALL).unwrap();
    assert!(matches!(device.converse(), Err(Error::Reloading)));
}

#[test]
fn a_reload_waits_while_a_stale_guests_qemu_is_held() {
    let (mut rig, _idle, _) = migrating();
    rig.write_once();
    rig.migrations = Migrations::default();
    let Idle { mut device, mut frontend, .. } = Idle::start(&rig, None);
    let qemu = thread::spawn(move || frontend.set_vring_enable(0, true));
    while device.hold.is_none() {
        device.converse().unwrap();
    }
    assert_eq!(rig.migrations.close_if_none(), 1);
    drop(device);
    assert!(qemu.join().unwrap().is_err() && rig.migrations.close_if_none() == 0);
}

/// Its other disk may be marked alone, if an older gateway or another one served that.
#[test]
fn a_destinations_requests_wait_until_qemu_has_started_every_disk() {
    let mut rig = Rig::running();
    rig.stop();
    rig.offer([write(1)]);
    rig.move_to_another_qemu();
    let (mut back_channel, theirs) = UnixStream::pair().unwrap();
    let read_size = |client: &mut Client| {
        client.frontend.get_config(0, 8, VhostUserConfigFlags::empty(), &[0; 8]).map(drop)
    };
    obey(&mut rig.device, || {
        read_size(&mut rig.client)?;
        rig.client.frontend.set_backend_request_fd(&theirs)?;
        rig.client.start()
    });
    assert_eq!(rig.device.life(), Life::MayNotHaveBegun);
    back_channel.set_nonblocking(true).unwrap();
    back_channel.read_exact(&mut [0; 12]).expect("QEMU is told to read the size");
    obey(&mut rig.device, || read_size(&mut rig.client));
    assert_eq!(rig.device.life(), Life::Here);
}

#[test]
fn qemu_sees_a_plain_end_though_its_request_was_unread() {
    let (device, mut qemu) = device(&Poll::new().unwrap());
    let message = [FrontendReq::SET_FEATURES.into(), 1, 8, 0, 0].map(u32::to_ne_bytes);
    qemu.write_all(message.as_flattened()).unwrap();
    drop(device);
    assert_eq!(qemu.read(&mut [0]).map_err(|it| it.kind()), Ok(0));
}

#[test]
fn a_stop_is_not_wholly_read_until_it_has_been_answered() {
    let (mut rig, _idle, _) = migrating();
    let frontend = rig.client.frontend.clone();
    let qemu = thread::spawn(move || frontend.get_vring_base(0).unwrap());
    while !rig.device.has_requests() {
        rig.device.converse().unwrap();
    }
    let flush = rig.take_all().0[0];
    rig.finish(flush);
    assert!(rig.device.notify().unwrap() && qemu.join().unwrap() == 1);
    assert_eq!(rustix::io::ioctl_fionread(&rig.device.socket), Ok(1));
    rig.device.converse().unwrap();
    assert_eq!(rustix::io::ioctl_fionread(&rig.device.socket), Ok(0));
}
