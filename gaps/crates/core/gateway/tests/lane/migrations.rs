//! Guests that move between hosts, and others that try to.

use holdfast_gateway::Program::{BootedQemu, IncomingQemu, Other, QemuTool, Unseen};
use holdfast_gateway::*;
use holdfast_map::*;
use holdfast_wire::control::Tenure;

use crate::hosts::*;
use crate::rig::*;

/// A guest runs on A, and its destination has been started on B.
fn migrating(hosts: &mut Hosts) -> (Process, Process) {
    (hosts.run(A, BootedQemu), hosts.run(B, IncomingQemu))
}

#[test]
fn a_guest_goes_round_three_hosts_and_no_source_can_be_continued() {
    over_both_frontends(|mut hosts| {
        let mut source = hosts.run(A, BootedQemu);
        for host in [B, C, A, B, A] {
            let destination = hosts.run(host, IncomingQemu);
            assert_eq!(hosts.ask(source, write(1, host as u8)), DONE);
            assert_eq!(hosts.ask(destination, read(1)), filled(host as u8));
            hosts.assert_writes(destination);
            hosts.assert_is_shut_out(source);
            hosts.quit(source);
            source = destination;
        }
    });
}

#[test]
fn a_source_is_shut_out_of_the_attachment_that_its_guest_comes_back_to() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let (source, destination) = migrating(&mut hosts);
    hosts.assert_writes(destination);
    hosts.offer(A, hosts.record().holder_id());
    let back = hosts.run(A, IncomingQemu);
    hosts.assert_writes(back);
    hosts.assert_is_shut_out(source);
}

#[test]
fn a_volume_follows_an_idle_guest_when_its_source_quits() {
    over_both_frontends(|mut hosts| {
        let (source, destination) = migrating(&mut hosts);
        hosts.quit(source);
        assert_eq!((hosts.holder(), hosts.ask(destination, read(0))), (B, filled(0)));
        assert_eq!(hosts.record().deposed, []);
    });
}

#[test]
fn a_cancelled_migration_needs_no_undoing() {
    over_both_frontends(|mut hosts| {
        let (source, destination) = migrating(&mut hosts);
        hosts.quit(destination);
        hosts.assert_writes(source);
        let next = hosts.run(C, IncomingQemu);
        hosts.assert_writes(next);
    });
}

#[test]
fn a_migration_outlasts_both_gateways() {
    over_both_frontends(|mut hosts| {
        let (source, destination) = migrating(&mut hosts);
        [A, B].into_iter().for_each(|it| hosts.restart_gateway(it));
        hosts.pass(5);
        let [source, destination] = [source, destination].map(|it| hosts.redial(it));
        hosts.assert_writes(source);
        hosts.assert_writes(destination);
    });
}

/// So a guest cannot pass through destinations in another order than they were started in, and none can have
/// the volume before its guest has left the last.
#[test]
fn a_second_destination_is_refused_while_a_migration_is_open() {
    over_both_frontends(|mut hosts| {
        let (source, destination) = migrating(&mut hosts);
        for host in [A, B, C] {
            assert_eq!(hosts.start(host, IncomingQemu).verdict, refused(Refusal::MigrationIsOpen));
        }
        hosts.assert_writes(source);
        hosts.assert_writes(destination);
    });
}

#[test]
fn while_there_is_a_successor_neither_host_admits_a_new_process() {
    over_both_frontends(|mut hosts| {
        let (source, destination) = migrating(&mut hosts);
        for (host, program) in [(A, BootedQemu), (A, Other), (B, BootedQemu), (B, Other)] {
            assert_eq!(hosts.start(host, program).verdict, refused(Refusal::MigrationIsOpen));
        }
        for host in [A, B] {
            assert_eq!(hosts.start(host, None).verdict, refused(Refusal::MigrationIsOpen));
        }
        assert_eq!([source, destination].map(|it| hosts.redial(it).verdict), [ADMITTED; 2]);
    });
}

/// Its source is cut off from the managers, so that a guest which booted there would go unheard of.
#[test]
fn a_destination_that_is_forced_on_has_missed_no_other_guests_write() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let (source, destination) = migrating(&mut hosts);
    hosts.is_cut_off[A] = true;
    hosts.quit(source);
    assert_eq!(hosts.start(A, BootedQemu).verdict, refused(Refusal::MigrationIsOpen));
    let spare = hosts.new_attachment(B);
    hosts.order(|it| it.attaching_by_force(spare));
    hosts.assert_writes(destination);
}

#[test]
fn a_destination_waits_to_start_while_its_sources_gateway_is_away() {
    let mut hosts = Hosts::new(Frontend::VhostUser);
    hosts.run(A, BootedQemu);
    hosts.is_cut_off[A] = true;
    let destination = hosts.start(B, IncomingQemu);
    assert_eq!(destination.verdict, None);
    hosts.reconnect(A);
    assert_eq!(hosts.rigs[B].verdict(destination.client), ADMITTED);
}

#[test]
fn a_source_that_starts_after_its_destination_is_refused_at_its_start() {
    over_both_frontends(|mut hosts| {
        let destination = hosts.run(B, IncomingQemu);
        assert_eq!(hosts.start(A, BootedQemu).verdict, refused(Refusal::InUse));
        assert_eq!(hosts.start(B, BootedQemu).verdict, refused(Refusal::SecondGuest));
        hosts.assert_writes(destination);
    });
}

#[test]
fn a_destinations_flush_means_nothing() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let (source, destination) = migrating(&mut hosts);
    assert_eq!(hosts.ask(destination, Request::Flush), DONE);
    hosts.assert_writes(source);
    hosts.assert_writes(destination);
}

#[test]
fn a_guest_that_has_not_touched_its_disk_can_migrate() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let source = hosts.run(C, BootedQemu);
    let destination = hosts.run(B, IncomingQemu);
    assert_eq!(hosts.ask(source, Request::Flush), DONE);
    hosts.assert_writes(destination);
}

#[test]
fn a_second_guest_or_a_tool_on_another_host_is_refused_before_its_first_request() {
    over_both_frontends(|mut hosts| {
        let first = hosts.run(A, BootedQemu);
        for program in [Some(BootedQemu), Some(QemuTool), Some(Other), Some(Unseen), None] {
            assert_eq!(hosts.start(B, program).verdict, refused(Refusal::InUse), "{program:?}");
        }
        hosts.assert_writes(first);
        hosts.quit(first);
        let second = hosts.run(B, BootedQemu);
        hosts.assert_writes(second);
    });
}

#[test]
fn a_refusal_for_a_tcp_client_names_the_attachment_to_release() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let (killed, id) = (hosts.run(A, None), hosts.rigs[A].id());
    hosts.rigs[A].lane.disconnect(killed.client, Parting::CutOff);
    assert_eq!(hosts.start(B, BootedQemu).verdict, refused(Refusal::RemoteClient(id)));
    hosts.order(|it| it.releasing(id));
    let new = hosts.new_attachment(B);
    hosts.order(|it| it.attaching(new));
    hosts.run(B, BootedQemu);
}

#[test]
fn a_destination_over_tcp_or_unseen_is_one_if_it_is_declared() {
    for program in [None, Some(Unseen), Some(QemuTool)] {
        let mut hosts = Hosts::new(Frontend::Nbd);
        let source = hosts.run(A, program);
        hosts.offer(B, hosts.record().holder_id());
        let destination = hosts.run(B, program);
        hosts.restart_gateway(B);
        let destination = hosts.redial(destination);
        hosts.assert_writes(source);
        hosts.assert_writes(destination);
        hosts.assert_is_shut_out(source);
    }
}

#[test]
fn a_tool_that_comes_first_does_not_pass_for_a_qemus_destination() {
    over_both_frontends(|mut hosts| {
        let source = hosts.run(A, BootedQemu);
        hosts.offer(B, hosts.record().holder_id());
        for tool in [QemuTool, Other] {
            assert_eq!(hosts.start(B, tool).verdict, refused(Refusal::NotTheDestination));
        }
        hosts.assert_writes(source);
        let destination = hosts.run(B, Unseen);
        hosts.assert_writes(destination);
    });
}

#[test]
fn a_declaration_is_good_for_one_destination() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let source = hosts.run(A, BootedQemu);
    hosts.offer(B, hosts.record().holder_id());
    let cancelled = hosts.run(B, IncomingQemu);
    hosts.quit(cancelled);
    for program in [Unseen, QemuTool] {
        assert_eq!(hosts.start(B, program).verdict, refused(Refusal::InUse));
    }
    hosts.assert_writes(source);
}

#[test]
fn a_named_successor_outlasts_its_clients_and_takes_the_volume_at_a_write() {
    over_both_frontends(|mut hosts| {
        let source = hosts.run(A, BootedQemu);
        let named = Attachment { name: Some("vm-7".into()), ..hosts.new_attachment(B) };
        let hello = |guest| Hello {
            frontend: source.hello.frontend,
            asked: Asked::Attachment(named.id),
            ..Hello::local(VOLUME, GuestId(guest))
        };
        hosts.order(|it| it.offering(named.clone()));
        assert_eq!(hosts.dial(B, hello(4)).verdict, refused(Refusal::NotTheDestination));
        (1..=3).for_each(|it| hosts.rigs[B].host.set_program(GuestId(it), IncomingQemu));
        let cancelled = hosts.dial(B, hello(1));
        assert_eq!(hosts.dial(B, hello(2)).verdict, refused(Refusal::MigrationIsOpen));
        hosts.quit(cancelled);
        hosts.assert_writes(source);
        let destination = hosts.dial(B, hello(3));
        hosts.assert_writes(destination);
    });
}

/// A guest on A has had the volume taken from it, and another has booted on B.
fn with_deposed_guest(hosts: &mut Hosts) -> (Process, AttachmentId, Process) {
    let (deposed, id, new) =
        (hosts.run(A, BootedQemu), hosts.rigs[A].id(), hosts.new_attachment(B));
    hosts.order(|it| it.attaching_by_force(new));
    (deposed, id, hosts.run(B, BootedQemu))
}

/// Over NBD it sends no last flush if its disk is read-only.
#[test]
fn a_deposed_guest_that_could_leave_unseen_finds_no_destination() {
    over_both_frontends(|mut hosts| {
        let (deposed, id, rightful) = with_deposed_guest(&mut hosts);
        hosts.assert_is_shut_out(deposed);
        for host in [A, B, C] {
            assert_eq!(hosts.start(host, IncomingQemu).verdict, refused(Refusal::Deposed(id)));
        }
        hosts.quit(deposed);
        hosts.assert_writes(rightful);
        let destination = hosts.run(C, IncomingQemu);
        hosts.assert_writes(destination);
    });
}

/// The destination was waiting at its handshake when the volume was forced onto its host.
#[test]
fn a_destination_is_looked_at_again_when_its_handshake_is_answered() {
    let mut hosts = Hosts::new(Frontend::VhostUser);
    hosts.run(A, BootedQemu);
    let id = hosts.rigs[A].id();
    hosts.offer(B, None);
    hosts.is_cut_off[B] = true;
    let (destination, spare) = (hosts.start(B, IncomingQemu), hosts.new_attachment(B));
    hosts.order(|it| it.attaching_by_force(spare));
    hosts.reconnect(B);
    assert_eq!(hosts.rigs[B].verdict(destination.client), refused(Refusal::Deposed(id)));
}

/// The operator has said that the deposed guest is the holder's, and migrates it.
#[test]
fn after_a_false_declaration_only_one_guest_goes_on() {
    let mut hosts = Hosts::new(Frontend::VhostUser);
    let (deposed, _, rightful) = with_deposed_guest(&mut hosts);
    hosts.offer(C, hosts.record().holder_id());
    let destination = hosts.run(C, IncomingQemu);
    hosts.assert_writes(destination);
    [deposed, rightful].into_iter().for_each(|it| hosts.assert_is_shut_out(it));
}

/// The operator has continued the source while its destination runs.
#[test]
fn of_a_guest_that_runs_twice_only_one_goes_on_once_both_have_written() {
    for is_source_busy in [false, true] {
        let mut hosts = Hosts::new(Frontend::VhostUser);
        let (source, destination) = migrating(&mut hosts);
        hosts.is_cut_off[B] = is_source_busy;
        let tag = hosts.rigs[B].submit_as(destination.client, write(0, 2));
        if is_source_busy {
            hosts.is_cut_off[A] = true;
            hosts.reconnect(B);
            hosts.is_cut_off[B] = true;
            hosts.reconnect(A);
            assert_eq!(hosts.ask(source, write(0, 1)), DONE);
        }
        hosts.reconnect(B);
        assert_eq!(hosts.rigs[B].answer(tag), if is_source_busy { REVOKED } else { DONE });
        let (winner, loser) =
            if is_source_busy { (source, destination) } else { (destination, source) };
        hosts.assert_is_shut_out(loser);
        hosts.assert_writes(winner);
    }
}

#[test]
fn a_destination_that_has_only_read_does_not_go_on_once_it_is_dismissed_or_rolled_back() {
    for order in [Attachments::dismissing, Attachments::detaching_by_force] {
        let mut hosts = Hosts::new(Frontend::Nbd);
        let (_, destination) = migrating(&mut hosts);
        hosts.is_cut_off[B] = true;
        hosts.order(order);
        let tag = hosts.rigs[B].submit_as(destination.client, read(0));
        hosts.pass(1);
        assert_eq!(hosts.rigs[B].answer(tag), None, "it reads before it has heard");
        hosts.reconnect(B);
        let new = hosts.new_attachment(B);
        hosts.order(|it| it.attaching_by_force(new));
        hosts.assert_is_shut_out(destination);
    }
}

#[test]
fn a_disk_that_is_unplugged_and_used_elsewhere_can_be_plugged_in_again() {
    over_both_frontends(|mut hosts| {
        let mut guests = [A, B].map(|host| {
            let guest = hosts.run(host, BootedQemu);
            hosts.unplug(guest);
            guest
        });
        for host in [A, B, A, B] {
            hosts.offer(host, None);
            guests[host] = hosts.redial(guests[host]);
            hosts.assert_writes(guests[host]);
            hosts.unplug(guests[host]);
        }
    });
}

/// Its first opening has not reconnected, and the gateway cannot tell that from one that has.
#[test]
fn no_goodbye_speaks_for_an_opening_that_was_cut_off() {
    for (program, restarts) in [(BootedQemu, true), (BootedQemu, false), (QemuTool, true)] {
        over_both_frontends(|mut hosts| {
            let first = hosts.run(A, program);
            match restarts {
                true => hosts.restart_gateway(A),
                false => hosts.rigs[A].lane.disconnect(first.client, Parting::CutOff),
            }
            let second = hosts.redial(first);
            hosts.unplug(second);
            assert_eq!(hosts.start(B, BootedQemu).verdict, refused(Refusal::InUse));
            let first = hosts.redial(first);
            hosts.assert_writes(first);
            hosts.quit(first);
            hosts.run(B, BootedQemu);
        });
    }
}

/// Its command line still has `-incoming` and the socket.
#[test]
fn a_disk_that_is_plugged_into_a_migrated_guest_again_is_not_arriving() {
    over_both_frontends(|mut hosts| {
        let (source, migrated) = migrating(&mut hosts);
        hosts.quit(source);
        hosts.unplug(migrated);
        let other = hosts.run(C, BootedQemu);
        hosts.restart_gateway(B);
        hosts.offer(B, None);
        assert_eq!(hosts.redial(migrated).verdict, refused(Refusal::InUse));
        hosts.assert_writes(other);
    });
}

/// They all share one id, and never seem to end.
#[test]
fn a_guest_that_cannot_be_seen_comes_back_to_a_host_once_its_source_has_hung_up() {
    over_both_frontends(|mut hosts| {
        let hello = Hello { frontend: hosts.frontend, ..Hello::local(VOLUME, GuestId(0)) };
        hosts.rigs.iter().for_each(|it| it.host.set_program(GuestId(0), Unseen));
        let mut source = hosts.dial(A, hello);
        for host in [B, A, B] {
            hosts.offer(host, hosts.record().holder_id());
            let destination = hosts.dial(host, hello);
            hosts.assert_writes(destination);
            hosts.unplug(std::mem::replace(&mut source, destination));
            hosts.pass(2);
            assert_eq!(hosts.record().deposed, []);
        }
    });
}

/// As after a migration that was cancelled.
#[test]
fn a_guest_that_boots_is_no_destination_even_where_one_has_been_declared() {
    over_both_frontends(|mut hosts| {
        let first = hosts.run(A, BootedQemu);
        hosts.offer(B, hosts.record().holder_id());
        assert_eq!(hosts.start(B, BootedQemu).verdict, refused(Refusal::InUse));

        let named = Attachment { name: Some("vm-7".into()), ..hosts.new_attachment(C) };
        let hello = Hello { asked: Asked::Attachment(named.id), ..first.hello };
        hosts.order(|it| it.offering(named));
        hosts.rigs[C].host.set_program(GuestId(1), BootedQemu);
        let second = hosts.dial(C, Hello { origin: Origin::Local(GuestId(1)), ..hello });
        assert_eq!(second.verdict, refused(Refusal::NotTheDestination));
        hosts.assert_writes(first);
    });
}

/// It is paused, so no request of its own fails, and its rings are not marked.
#[test]
fn a_guest_whose_writes_were_lost_with_the_shared_memory_finds_no_destination() {
    for program in [BootedQemu, holdfast_gateway::Program::Other] {
        let mut hosts = Hosts::new(Frontend::VhostUser);
        let (source, id) = (hosts.run(A, program), hosts.rigs[A].id());
        hosts.rigs[A].host.lose_memory();
        hosts.rigs[A].tenure =
            Tenure { since: 2, unknown_before: std::time::Duration::from_secs(60) };
        hosts.restart_gateway(A);
        assert_eq!(hosts.redial(source).verdict, ERRORS_ONLY);
        assert_eq!(hosts.start(B, IncomingQemu).verdict, refused(Refusal::Deposed(id)));
    }
}

/// Or an operator who forced the volume onto that destination would hide the loss.
#[test]
fn a_holder_that_has_lost_its_file_of_retained_writes_hears_of_no_migration() {
    let mut hosts = Hosts::new(Frontend::VhostUser);
    let source = hosts.run(A, BootedQemu);
    hosts.assert_writes(source);
    hosts.rigs[A].host.lose_region(VOLUME);
    hosts.restart_gateway(A);
    assert_eq!(hosts.start(B, IncomingQemu).verdict, None);
}
