//! Guests that may have lost a disk, and of which their gateway has no note.

use std::time::Duration;

use holdfast_gateway::Program::{BootedQemu, IncomingQemu};
use holdfast_gateway::*;
use holdfast_map::*;
use holdfast_wire::control::Tenure;

use crate::hosts::*;
use crate::rig::*;

const LOSS: Duration = Duration::from_secs(60);

fn take_by_force(hosts: &mut Hosts, host: usize, name: Option<&str>) -> AttachmentId {
    let new = Attachment { name: name.map(String::from), ..hosts.new_attachment(host) };
    hosts.order(|it| it.attaching_by_force(new));
    hosts.rigs[host].id()
}

/// The guest is idle, so it does not redial.
fn with_lost_memory() -> (Hosts, Process) {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let old = hosts.run(A, BootedQemu);
    hosts.rigs[A].host.lose_memory();
    hosts.rigs[A].tenure = Tenure { since: 2, unknown_before: LOSS };
    hosts.restart_gateway(A);
    (hosts, old)
}

#[test]
fn a_named_attachment_that_was_taken_from_a_tcp_client_stays_listed() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let lost = take_by_force(&mut hosts, B, Some("vm-7"));
    hosts.run(B, None);
    take_by_force(&mut hosts, A, Some("vm-7"));
    let destination = Attachment { name: Some("vm-7".into()), ..hosts.new_attachment(C) };
    assert_eq!(hosts.record().may_open(&destination, true), Err(Refusal::Deposed(lost)));
}

#[test]
fn a_named_migration_over_tcp_needs_one_release_however_it_ends() {
    for has_failed in [true, false] {
        let mut hosts = Hosts::new(Frontend::Nbd);
        let source = take_by_force(&mut hosts, B, Some("vm-7"));
        hosts.run(B, None);
        let destination = Attachment { name: Some("vm-7".into()), ..hosts.new_attachment(C) };
        let left = if has_failed { destination.id } else { source };
        hosts.order(|it| it.offering(destination));
        hosts.run(C, None);
        hosts.order(|it| it.releasing(left));
        assert_eq!((hosts.record().live().count(), &hosts.record().deposed), (1, &vec![]));
    }
}

#[test]
fn a_guest_whose_note_was_lost_keeps_its_attachment_listed_while_it_runs() {
    for end in [Attachments::detaching_by_force, Attachments::detaching] {
        let (mut hosts, old) = with_lost_memory();
        let lost = hosts.rigs[A].id();
        hosts.order(end);
        take_by_force(&mut hosts, B, None);
        hosts.run(B, BootedQemu);
        assert_eq!(hosts.start(C, IncomingQemu).verdict, refused(Refusal::Deposed(lost)));
        hosts.quit(old);
        hosts.run(C, IncomingQemu);
    }
}

#[test]
fn no_guest_leaves_an_attachment_that_one_whose_note_was_lost_may_have_had() {
    let (mut hosts, old) = with_lost_memory();
    hosts.rigs[A].host.set_program(GuestId(1), BootedQemu);
    hosts.rigs[A].host.set_started_at(GuestId(1), LOSS);
    let new = hosts.dial(A, Hello::local(VOLUME, GuestId(1)));
    hosts.assert_writes(new);
    assert_eq!(hosts.start(B, IncomingQemu).verdict, refused(Refusal::CalledOff));
    hosts.quit(old);
    hosts.run(B, IncomingQemu);
}
