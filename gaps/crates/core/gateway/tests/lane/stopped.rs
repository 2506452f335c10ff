//! Requests that were found in the rings of a guest that may be stopped.

use holdfast_gateway::Life::{Here, MayHaveLeft, MayNotHaveBegun, Unknown};
use holdfast_gateway::Program::{BootedQemu, IncomingQemu, Unseen};
use holdfast_gateway::*;

use crate::hosts::*;
use crate::rig::*;

fn takes(hosts: &mut Hosts, process: Process, life: Life) -> bool {
    hosts.rigs[process.host].lane.note_life(process.client, life)
}

#[test]
fn a_found_write_takes_no_volume() {
    for host in [A, B] {
        let mut hosts = Hosts::new(Frontend::VhostUser);
        let (source, destination) = (hosts.run(A, BootedQemu), hosts.run(host, IncomingQemu));
        assert!(
            takes(&mut hosts, source, MayHaveLeft)
                && takes(&mut hosts, destination, Unknown) == (host == B)
        );
        if takes(&mut hosts, destination, Unknown) {
            assert_eq!(hosts.ask(destination, read(0)), filled(0));
            assert_eq!((hosts.ask(destination, write(0, 1)), hosts.holder()), (None, A));
        }
        hosts.quit(source);
        assert!(!takes(&mut hosts, destination, MayNotHaveBegun), "its source may have gone on");
        assert!(!takes(&mut hosts, destination, Life::MayHaveArrived));
        assert!(takes(&mut hosts, destination, Unknown) && takes(&mut hosts, destination, Here));
    }
}

#[test]
fn a_found_write_keeps_no_volume() {
    let mut hosts = Hosts::new(Frontend::VhostUser);
    let (source, destination) = (hosts.run(A, BootedQemu), hosts.run(B, IncomingQemu));
    hosts.is_cut_off[A] = true;
    assert_eq!(hosts.ask(destination, write(0, 2)), None);
    hosts.is_cut_off[A] = false;
    hosts.tell(A);
    assert!(!takes(&mut hosts, source, MayHaveLeft));
    // As if it had been taken earlier, and had been waiting behind another.
    assert_eq!(hosts.ask(source, write(0, 1)), Some(Err(Error::Revoked)));
    assert_eq!(hosts.ask(destination, read(0)), filled(2));
}

#[test]
fn an_unseen_source_may_have_a_destination_beside_it() {
    let mut hosts = Hosts::new(Frontend::VhostUser);
    let guest = hosts.run(A, Unseen);
    assert!(takes(&mut hosts, guest, Unknown) && !takes(&mut hosts, guest, MayHaveLeft));
    hosts.run(B, IncomingQemu);
    assert!(!takes(&mut hosts, guest, MayHaveLeft), "the migration may be its twin's");
}

#[test]
fn a_guest_that_is_seen_to_stay_is_nobodys_source() {
    for (host, is_migration) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut hosts = Hosts::new(Frontend::VhostUser);
        let (first, second) = (hosts.run(A, BootedQemu), hosts.run(host, IncomingQemu));
        hosts.rigs[A].lane.note_stay(first.client, true);
        hosts.rigs[A].lane.note_stay(first.client, !is_migration);
        hosts.rigs[host].lane.note_stay(second.client, true);
        let has_written = hosts.ask(second, write(0, 2)) == DONE;
        assert_eq!(has_written, is_migration, "a restored guest takes a running one's disk");
        let (winner, loser) = if is_migration { (second, first) } else { (first, second) };
        hosts.assert_writes(winner);
        hosts.assert_is_shut_out(loser);
    }
}
