//! Several processes on the holder's own host.

use holdfast_gateway::Program::{BootedQemu, IncomingQemu, Other, QemuTool};
use holdfast_gateway::*;
use holdfast_map::{Attachments, Refusal};

use crate::hosts::*;
use crate::rig::*;

#[test]
fn a_second_guest_is_refused_for_as_long_as_the_first_has_the_disk() {
    over_both_frontends(|mut hosts| {
        let first = hosts.run(A, BootedQemu);
        assert_eq!(hosts.start(A, BootedQemu).verdict, refused(Refusal::SecondGuest));
        hosts.assert_writes(first);
        hosts.restart_gateway(A);
        assert_eq!(hosts.start(A, BootedQemu).verdict, refused(Refusal::SecondGuest));
        let first = hosts.redial(first);
        hosts.quit(first);
        let second = hosts.run(A, BootedQemu);
        hosts.unplug(second);
        hosts.run(A, BootedQemu);
    });
}

#[test]
fn a_guest_that_is_restarted_waits_for_its_last_process_to_end() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let (first, client, guest) = (hosts.run(A, BootedQemu), ClientId(1), GuestId(1));
    hosts.rigs[A].host.set_program(guest, BootedQemu);
    assert_eq!(hosts.rigs[A].lane.greet(client, Hello::local(VOLUME, guest)), None);
    hosts.pass(2);
    hosts.quit(first);
    assert_eq!(hosts.rigs[A].verdict(client), ADMITTED);
}

#[test]
fn tools_and_further_connections_share_the_volume() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    for program in [Other, BootedQemu, QemuTool] {
        let first = hosts.run(A, program);
        let second = hosts.redial(first);
        [first, second].into_iter().for_each(|it| hosts.assert_writes(it));
    }
}

#[test]
fn a_copy_has_the_volume_to_itself_and_returns_after_a_cut_only_if_it_is_free() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let alone = Hello { asked: Asked::Alone(hosts.rigs[A].id()), ..Hello::local(VOLUME, GUEST) };
    let tool = hosts.run(A, Other);
    assert_eq!(hosts.dial(A, alone).verdict, refused(Refusal::InUse));
    hosts.quit(tool);
    assert_eq!(hosts.dial(A, alone).verdict, ADMITTED);
    for program in [Some(BootedQemu), Some(IncomingQemu), Some(Other), None] {
        assert_eq!(hosts.start(A, program).verdict, refused(Refusal::BeingCopied));
    }
    assert_eq!(hosts.start(B, BootedQemu).verdict, refused(Refusal::InUse));
    hosts.restart_gateway(A);
    let tool = hosts.run(A, Other);
    assert_eq!(hosts.dial(A, alone).verdict, refused(Refusal::InUse));
    hosts.quit(tool);
    assert_eq!(hosts.dial(A, alone).verdict, ADMITTED);
    assert_eq!(hosts.start(A, Other).verdict, refused(Refusal::BeingCopied));
}

#[test]
fn a_guest_migrates_within_its_host_and_its_source_cannot_be_continued() {
    over_both_frontends(|mut hosts| {
        let mut source = hosts.run(A, BootedQemu);
        for restarts in [false, true] {
            let mut destination = hosts.run(A, IncomingQemu);
            if restarts {
                hosts.restart_gateway(A);
                [source, destination] = [source, destination].map(|it| hosts.redial(it));
            }
            assert_eq!(hosts.ask(source, write(1, 7)), DONE);
            assert_eq!(hosts.ask(destination, read(1)), filled(7));
            hosts.assert_writes(destination);
            hosts.assert_is_shut_out(source);
            hosts.quit(source);
            source = hosts.redial(destination);
        }
    });
}

#[test]
fn a_guest_that_has_not_written_since_it_arrived_does_not_shut_its_next_destination_out() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let (first, second) = (hosts.run(A, BootedQemu), hosts.run(A, IncomingQemu));
    hosts.quit(first);
    let third = hosts.run(A, IncomingQemu);
    [second, third].into_iter().for_each(|it| hosts.assert_writes(it));
    hosts.assert_is_shut_out(second);
}

#[test]
fn no_other_migration_starts_while_either_of_two_processes_could_leave() {
    over_both_frontends(|mut hosts| {
        let (source, destination) = (hosts.run(A, BootedQemu), hosts.run(A, IncomingQemu));
        let are_refused = |hosts: &mut Hosts| {
            [A, B].map(|it| {
                matches!(hosts.start(it, IncomingQemu).verdict, Some(Verdict::Refused(_)))
            })
        };
        assert_eq!(are_refused(&mut hosts), [true; 2]);
        hosts.assert_writes(destination);
        assert_eq!(are_refused(&mut hosts), [true; 2]);
        hosts.offer(B, hosts.record().holder_id());
        assert_eq!(are_refused(&mut hosts), [true; 2]);
        assert_eq!(hosts.start(B, IncomingQemu).verdict, refused(Refusal::CalledOff));
        hosts.quit(source);
        let next = hosts.run(B, IncomingQemu);
        hosts.assert_writes(next);
    });
}

/// Afterwards nothing would stop it from migrating to a destination on any host.
#[test]
fn a_detach_waits_for_a_vhost_user_source_that_has_been_shut_out() {
    let mut hosts = Hosts::new(Frontend::VhostUser);
    let (source, destination) = (hosts.run(A, BootedQemu), hosts.run(A, IncomingQemu));
    hosts.assert_writes(destination);
    hosts.quit(destination);
    hosts.order(Attachments::detaching);
    assert!(hosts.record().holder.is_some());
    hosts.quit(source);
    hosts.order(Attachments::detaching);
    assert!(hosts.record().holder.is_none());
}

#[test]
fn a_holder_admits_no_guest_that_arrives_by_a_bare_name() {
    let mut hosts = Hosts::new(Frontend::VhostUser);
    hosts.run(A, BootedQemu);
    let restored = hosts.start_by_bare_name(A, IncomingQemu);
    assert_eq!(restored.verdict, refused(Refusal::ArrivesByName));
    let asked = Asked::Attachment(hosts.rigs[A].id().lasting("db"));
    assert_eq!(hosts.dial(A, Hello { asked, ..restored.hello }).verdict, ADMITTED);
    assert!(*hosts.rigs[A].lane.report().volumes[0].has_two_machines);
}

#[test]
fn an_offer_admits_a_guest_by_a_bare_name_only_if_it_says_where_that_is_from() {
    over_both_frontends(|mut hosts| {
        hosts.run(A, BootedQemu);
        assert_eq!(
            hosts.start_by_bare_name(B, IncomingQemu).verdict,
            refused(Refusal::ArrivesByName)
        );
        hosts.offer(B, hosts.record().holder_id());
        let destination = hosts.run(B, IncomingQemu);
        hosts.assert_writes(destination);
    });
}
