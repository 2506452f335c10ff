//! Two etcds run at once, and the rest of the cluster starts around them in any order.
//!
//! Invariant: a fork ends with the operator keeping either side, and rebuilding the map if the
//! managers ask for that. So whatever the two sides did meanwhile is judged in the next calm.

use super::Undo;
use crate::dice::{micros, millis};
use crate::trace::trace;
use crate::world::{Contents, Fork, Role, World};

impl World<'_> {
    /// `contents` may be empty, old, or the same as the first etcd's. If every manager is led to the
    /// second and the operator keeps the first, this is an old etcd that is put right in time.
    pub(super) fn fork_etcd(&mut self, contents: Contents) {
        let odds = self.dice.pick(&[&[1.0][..], &[0.0, 1.0], &[0.0, 0.5, 1.0]]);
        let managers = self.machines_of(Role::Manager).into_iter();
        let pids: Vec<_> = managers.map(|id| self.machines[id].pids.start).collect();
        let shares = pids.into_iter().map(|pid| (pid, self.dice.pick(odds))).collect();
        trace!(self, "nemesis", "etcd forks: {shares:?}");
        self.tally.add("fault", "etcd-forked", 1);
        self.etcd.fork = Some(Fork { contents, shares });
        let span = self.dice.span(millis(20), millis(8000));
        self.undo_after(span, Undo::Fork);
    }

    pub(super) fn end_fork(&mut self) {
        let fork = self.etcd.fork.take().expect("one has begun");
        if self.dice.chance(0.5) {
            trace!(self, "operator", "keeps the second etcd");
            self.etcd.contents = fork.contents;
        }
        self.note_end_of_fork();
        self.begin_rebuild_of_map();
    }

    /// Managers, gateways and servers each come back together, or each machine by itself. A gateway
    /// is only killed, so that it still has retained writes to lose.
    pub(super) fn restart_in_any_order(&mut self) {
        self.tally.add("fault", "starts-in-any-order", 1);
        let is_by_role = self.dice.chance(0.5);
        for role in [Role::Manager, Role::Gateway, Role::Server] {
            let shared = self.dice.span(micros(100), millis(3000));
            for id in self.machines_of(role) {
                let span =
                    if is_by_role { shared } else { self.dice.span(micros(100), millis(3000)) };
                if role == Role::Gateway { self.kill_for(id, span) } else { self.cut_for(id, span) }
            }
        }
    }
}
