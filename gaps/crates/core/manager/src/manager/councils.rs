//! Bringing the map's [`Council`] into line with the cluster files.
//!
//! Invariant: a change ends only once the drives have noted its beginning, and most of the old members and
//! most of the new, asked after that, follow it. No map that lacks it can then find most of the old ones.
//! testing/model/src/councils.rs checks this.

use holdfast_block::Time;

use super::Manager;
use crate::api::{Error, ErrorKind};
use crate::decide::Step;
use crate::decide::quorum::Quorum;
use crate::etcd::Revision;
use crate::mirror::{Council, Edit, Key, Record, Saving};

#[derive(Default)]
pub struct Councils {
    /// How many changes the council has had, and since when this manager has known that.
    changed: Option<(u64, Time)>,
    /// The revision that began a change, and the time of the first question since it was noted.
    noted: Option<(Revision, Time)>,
}

impl Councils {
    /// An earlier council may have endorsed a drop of which most of this one know nothing. So what was
    /// heard before this counts for no more than what was heard before they all restarted.
    pub fn changed_at(&self) -> Option<Time> {
        self.changed.map(|(_, at)| at)
    }

    pub fn observe(&mut self, now: Time, council: Option<&Council>) {
        let changes = council.map_or(0, |it| it.changes);
        if self.changed.map_or(0, |(known, _)| known) != changes {
            self.changed = Some((changes, now));
        }
    }
}

impl Manager {
    pub(super) fn plan_council(&mut self, now: Time) -> Option<Edit> {
        let listed = self.knows_the_managers().then_some(&self.fleet.listed)?;
        let Some(council) = &self.map.council else {
            let is_agreed = self.do_most_list_the_same(now, listed);
            let first = || self.map.put(Record::Council(listed.clone())).saved(Saving::Afterwards);
            return is_agreed.then(first);
        };
        let Some(next) = &council.next else {
            if council.members == listed.members {
                return None;
            }
            // Nothing needs this, except that a change which could not end would stop every command.
            let begun = Council { next: Some(listed.members.clone()), ..council.clone() };
            let can_end =
                self.do_most_list_the_same(now, &begun) && self.view(now).has_quorum(Quorum::Read);
            return can_end.then(|| self.map.put(Record::Council(begun)));
        };
        let (ended, revision) =
            (council.followed_by(next.clone()), self.map.modified(Key::Council));
        self.seek_note_of(revision, Quorum::Write).then_some(())?;
        let known = self.councils.noted.filter(|it| it.0 == revision);
        let noted = known.unwrap_or_else(|| (revision, self.testimonies.call_for(now)));
        self.councils.noted = Some(noted);
        let is_followed = self.do_most_managers_follow(revision, noted.1);
        is_followed.then(|| self.map.put(Record::Council(ended)))
    }

    /// For an operator whose cluster file has too few of the council for them ever to agree to it.
    /// The command reaches every manager, and one may still have the file that lists the lost ones.
    pub(super) fn give_up_council(&self, now: Time) -> Result<Step<()>, Error> {
        let listed = &self.fleet.listed.members;
        let is_lost = |it: &&Council| self.knows_the_managers() && !it.is_mostly_among(listed);
        let Some(lost) = self.map.council.as_ref().filter(is_lost) else {
            return Ok(Step::Done(()));
        };
        if !self.do_most_run_with_this_file(now) {
            return Err(ErrorKind::Unavailable.because(
                "too few of the managers in this one's cluster file are running with that file to take \
                 the old ones' place. Start them with the same file, and try again in a few seconds",
            ));
        }
        let edit = self.map.put(Record::Council(lost.followed_by(listed.clone())));
        Ok(Step::Edit(edit.saved(Saving::Afterwards)))
    }
}
