//! Processes that share a volume, and send their unanswered writes again when they redial.

use holdfast_gateway::Program::{BootedQemu, Other, QemuTool};
use holdfast_gateway::*;

use crate::hosts::*;
use crate::rig::*;

const READ_ONLY: Option<Result<Answer, Error>> = Some(Err(Error::ReadOnly));

/// Its write takes effect, and the gateway is killed before the answer has left.
fn leave_unanswered(hosts: &mut Hosts, process: Process) {
    hosts.rigs[A].undelivered = Some(Vec::new());
    hosts.ask(process, write(0, 1));
    hosts.rigs[A].undelivered = None;
    hosts.restart_gateway(A);
}

#[test]
fn a_tool_that_redials_does_not_repeat_its_write_over_anothers() {
    for (writer, is_back_first) in [(BootedQemu, false), (QemuTool, true), (Other, false)] {
        let mut hosts = Hosts::new(Frontend::Nbd);
        let mut tool = hosts.run(A, QemuTool);
        leave_unanswered(&mut hosts, tool);
        if is_back_first {
            tool = hosts.redial(tool);
        }
        let writer = hosts.run(A, writer);
        assert_eq!((hosts.ask(writer, read(0)), hosts.ask(writer, write(0, 2))), (filled(1), DONE));
        hosts.quit(writer);
        if !is_back_first {
            hosts.restart_gateway(A);
            tool = hosts.redial(tool);
        }
        assert_eq!(hosts.ask(tool, write(0, 1)), READ_ONLY, "a write was done twice");
        assert_eq!(hosts.ask(tool, read(0)), filled(2));
    }
}

#[test]
fn no_tool_writes_beside_a_guest_that_may_repeat_a_write() {
    over_both_frontends(|mut hosts| {
        let guest = hosts.run(A, BootedQemu);
        leave_unanswered(&mut hosts, guest);
        hosts.frontend = Frontend::Nbd;
        let tool = hosts.run(A, QemuTool);
        assert_eq!(
            (hosts.ask(tool, read(0)), hosts.ask(tool, write(0, 2))),
            (filled(1), READ_ONLY)
        );
        let guest = hosts.redial(guest);
        assert_eq!(hosts.ask(tool, write(0, 2)), READ_ONLY, "its repeat may be on its way");
        hosts.assert_writes(guest);
        hosts.quit(guest);
        hosts.assert_writes(tool);
    });
}

#[test]
fn a_tool_that_redials_goes_on_writing_beside_readers() {
    let mut hosts = Hosts::new(Frontend::Nbd);
    let both = [hosts.run(A, QemuTool), hosts.run(A, QemuTool)];
    leave_unanswered(&mut hosts, both[0]);
    let [writer, reader] = both.map(|it| hosts.redial(it));
    for _ in 0..2 {
        assert_eq!(hosts.ask(reader, read(0)), filled(1));
        hosts.assert_writes(writer);
    }
}
