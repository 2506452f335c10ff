//! What of a lane's report each manager is sent.
//!
//! Invariant: the first report after a broken link is whole, and so are the regular ones after any change. Every move goes to every manager
//! once it has waited for [`MOVE_PATIENCE`].

use std::collections::BTreeSet;
use std::time::Duration;

use holdfast_block::Time;
use holdfast_map::{ManagerId, Move};
use holdfast_wire::control::{LaneReport, Sequel, VolumeReport, pause_between_whole_reports};

/// Guests wait for a move, so a lost one is soon repeated.
pub const MOVE_PATIENCE: Duration = Duration::from_millis(100);
/// A manager whose map was behind has passed a change over, and one that has failed to record it waits to be told again.
const WHOLE_AFTER_A_CHANGE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Reporting {
    /// The last report's number, and all its volumes in the order of their ids.
    last: Option<(u64, Vec<VolumeReport>)>,
    /// Those that have been sent that.
    up_to_date: BTreeSet<ManagerId>,
    /// The first to bring the last grants. It alone is asked to admit a client at first, or all would race to.
    pub quickest: Option<ManagerId>,
    /// Of the moves that are outstanding.
    pub repeat_at: Option<Time>,
    /// How many the map has.
    pub groups: u32,
    /// Regular reports are whole before the first of these, and from the second on.
    whole_until: Time,
    whole_at: Time,
}

impl Reporting {
    pub fn handle_down(&mut self, manager: ManagerId) {
        self.owe_whole_report(manager);
        self.quickest.take_if(|it| *it == manager);
    }

    pub fn owe_whole_report(&mut self, manager: ManagerId) {
        self.up_to_date.remove(&manager);
    }

    pub fn share_out(
        &mut self,
        now: Time,
        mut report: LaneReport,
        is_regular: bool,
        managers: &[ManagerId],
    ) -> Vec<(ManagerId, LaneReport)> {
        *report.sequel = Sequel { number: now.0, follows: None };
        let volumes = std::mem::take(&mut report.volumes);
        let repeats = is_regular || self.repeat_at.is_some_and(|at| at <= now);
        let repeat_at = self.repeat_at.filter(|_| !repeats).unwrap_or(now + MOVE_PATIENCE);
        self.repeat_at = volumes.iter().any(|it| it.step.is_some()).then_some(repeat_at);
        let mut changes = (self.last.take())
            .and_then(|(number, old)| Some((number, changed(&old, &volumes, repeats)?)));
        if changes.as_ref().is_none_or(|(_, changed)| !changed.is_empty()) {
            self.whole_until = now + WHOLE_AFTER_A_CHANGE;
        }
        if is_regular && !(self.whole_until..self.whole_at).contains(&now) {
            (changes, self.whole_at) = (None, now + pause_between_whole_reports(self.groups));
        }
        let for_one = |&manager: &ManagerId| {
            let is_up_to_date = !self.up_to_date.insert(manager);
            let Some((number, changed)) = changes.as_ref().filter(|_| is_up_to_date) else {
                return (manager, LaneReport { volumes: volumes.clone(), ..report.clone() });
            };
            let mut told = LaneReport { volumes: changed.clone(), ..report.clone() };
            told.sequel.follows = Some(*number);
            if !repeats && self.quickest.is_some_and(|it| it != manager) {
                let is_admission = |step: &mut Move| matches!(step, Move::Admit { .. });
                told.volumes.iter_mut().for_each(|it| _ = it.step.take_if(is_admission));
            }
            (manager, told)
        };
        let reports = managers.iter().map(for_one).collect();
        self.last = Some((now.0, volumes));
        reports
    }
}

/// `None` if a volume has gone.
fn changed(old: &[VolumeReport], new: &[VolumeReport], repeats: bool) -> Option<Vec<VolumeReport>> {
    let mut old = old.iter().peekable();
    let is_news = |it: &&VolumeReport| {
        old.next_if(|old| old.volume == it.volume) != Some(it) || (repeats && it.step.is_some())
    };
    let changed = new.iter().filter(is_news).cloned().collect();
    old.next().is_none().then_some(changed)
}

#[cfg(test)]
mod tests {
    use holdfast_block::VolumeId;
    use holdfast_map::AttachmentId;
    use holdfast_wire::control::{Parents, VolumeState};

    use super::*;

    const MANAGERS: [ManagerId; 2] = [ManagerId(0), ManagerId(1)];

    /// The last volume may have a new client. Gives how many volumes, and how many moves, each manager is told of.
    fn tell(it: &mut Reporting, ms: u64, volumes: u64, is_opening: bool) -> Vec<(usize, usize)> {
        let volume = |id| VolumeReport {
            volume: VolumeId(id),
            generation: 1,
            size_bytes: 4096,
            state: VolumeState::Serving,
            clients: 0,
            remote_clients: 0,
            is_writing: false,
            vacated_below: Default::default(),
            left_jointly: None,
            parents: Parents::Needed,
            serial: 1,
            step: (is_opening && id == volumes)
                .then(|| Move::Admit { id: AttachmentId::drawn(VolumeId(id), 1), ticket: 1 }),
            has_two_machines: false.into(),
            has_opened: Default::default(),
        };
        let report = LaneReport { volumes: (1..=volumes).map(volume).collect(), ..<_>::default() };
        let now = Time(0) + Duration::from_millis(ms);
        let reports = it.share_out(now, report, ms.is_multiple_of(1000), &MANAGERS);
        let moves = |it: &LaneReport| it.volumes.iter().filter(|it| it.step.is_some()).count();
        reports.iter().map(|(_, it)| (it.volumes.len(), moves(it))).collect()
    }

    #[test]
    fn an_opening_is_told_alone_and_asked_of_one_manager_and_then_of_all() {
        for volumes in [10, 1000] {
            let it = &mut Reporting { quickest: Some(MANAGERS[1]), ..Reporting::default() };
            assert_eq!(tell(it, 1000, volumes, false), [(volumes as usize, 0); 2]);
            assert_eq!(tell(it, 1010, volumes, true), [(1, 0), (1, 1)]);
            assert_eq!(tell(it, 1100, volumes, true), [(0, 0); 2]);
            assert_eq!(tell(it, 1110, volumes, true), [(1, 1); 2]);
        }
    }

    #[test]
    fn in_a_large_fleet_few_regular_reports_are_whole_unless_something_has_changed() {
        for (groups, whole) in
            [(1000, Vec::from_iter(1..30)), (38_400, vec![1, 2, 3, 13, 20, 21, 22])]
        {
            let it = &mut Reporting { groups, ..Reporting::default() };
            let is_whole =
                |&second: &u64| tell(it, second * 1000, 10 + second / 20, false)[0].0 > 1;
            assert_eq!(Vec::from_iter((1..30).filter(is_whole)), whole);
        }
    }

    #[test]
    fn a_report_is_whole_after_a_broken_link_and_when_a_volume_has_gone() {
        let it = &mut Reporting::default();
        tell(it, 1000, 10, false);
        it.handle_down(MANAGERS[0]);
        assert_eq!(tell(it, 1010, 11, false), [(11, 0), (1, 0)]);
        assert_eq!(tell(it, 1020, 10, false), [(10, 0); 2]);
    }
}
