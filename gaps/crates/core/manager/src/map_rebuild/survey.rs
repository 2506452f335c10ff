//! Asking the drives what they hold: first each for its copies, then each group's best copy for its
//! catalog.
//!
//! Invariant: only each group's newest entry of a subject is kept, and few questions are out at a time,
//! so a survey needs little more memory than the map. If a drive stops answering, it begins again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use holdfast_block::{DriveId, GroupId, Time, VolumeId};
use holdfast_map::{MapVersion, ShardId};
use holdfast_wire::catalog::{
    self, Answer, CatalogPart, DriveDescription, Entry, Fragment, Inquiry, Question, Subject,
};
use holdfast_wire::control::DriveState;
use holdfast_wire::notice::Serial;
use holdfast_wire::peer::Fence;

use super::groups::FoundGroups;
use crate::fleet::View;
use crate::mirror::{Key, Record, check_format, read_entry};
use crate::openings::{LONG_WAIT, Opening, SHORT_WAIT};

const MOST_QUESTIONS_OUT: usize = 128;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// A drive that has left a question unanswered for this long is not asked again in this survey.
const SILENCE: Duration = Duration::from_secs(5);
/// Long enough for every server that runs to have reported.
const ROLL_CALL: Duration = Duration::from_millis(2500);
/// How long to wait for another drive to appear, when some group needs one.
const PATIENCE: Duration = Duration::from_secs(8);
const REVIEW_PERIOD: Duration = Duration::from_millis(250);

pub struct Survey {
    nonce: u64,
    /// See [`Inquiry::embargo`].
    embargo: Option<MapVersion>,
    pub drives: BTreeMap<DriveId, DriveDescription>,
    pub shards: BTreeMap<DriveId, ShardId>,
    /// The different ones that groups have, newest first.
    pub entries: BTreeMap<Subject, Vec<Entry>>,
    /// From every entry, and not only the newest. After a fork, or a rebuild that went on without
    /// some drives, the newest need not have all that older ones do.
    pub revoked: BTreeSet<Serial>,
    /// Of each group's copies whose catalogs have been read, each in order.
    pub fences: BTreeMap<GroupId, Vec<Vec<(VolumeId, Fence)>>>,
    /// Groups of which no copy could give the whole catalog.
    pub damaged: BTreeSet<GroupId>,
    /// Why a catalog, or an entry, could not be understood. It may hold anything.
    pub unknown_format: Option<String>,
    silent: BTreeSet<DriveId>,
    /// `None` until the drives have described themselves.
    readings: Option<BTreeMap<GroupId, Reading>>,
    unasked: VecDeque<(DriveId, Question)>,
    /// When each was first and last asked.
    asked: BTreeMap<(DriveId, Question), (Time, Time)>,
    last_news: Time,
    /// What to do about the drive whose opening holds up the roll call.
    advice: Option<String>,
    review_at: Time,
}

/// One group's catalog, while it is being read.
struct Reading {
    /// The first is being read. The others are for if it proves to be damaged.
    sources: VecDeque<DriveId>,
    /// These are read after a whole catalog, because they have later writes to it.
    ahead: Vec<DriveId>,
    /// The last object of any catalog so far. A witness lacks those that it has seen no write to.
    last_object: u32,
    fragments: Vec<Fragment>,
    is_damaged: bool,
}

impl Survey {
    pub fn new(now: Time, nonce: u64, embargo: Option<MapVersion>) -> Self {
        Self {
            nonce,
            embargo,
            drives: BTreeMap::new(),
            shards: BTreeMap::new(),
            entries: BTreeMap::new(),
            revoked: BTreeSet::new(),
            fences: BTreeMap::new(),
            damaged: BTreeSet::new(),
            unknown_format: None,
            silent: BTreeSet::new(),
            readings: None,
            unasked: VecDeque::new(),
            asked: BTreeMap::new(),
            last_news: now,
            advice: None,
            review_at: now,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.readings.as_ref().is_some_and(BTreeMap::is_empty)
    }

    pub fn progress(&self) -> String {
        match (&self.readings, &self.advice) {
            (None, None) => format!("{} drives have answered", self.drives.len()),
            (None, Some(advice)) => format!("{} drives have answered. {advice}", self.drives.len()),
            (Some(left), _) => {
                format!("the catalogs of {} groups are still to be read", left.len())
            }
        }
    }

    pub fn wake_at(&self) -> Time {
        self.review_at
    }

    /// Gives the questions to send.
    pub fn advance(&mut self, view: View) -> Vec<(ShardId, Inquiry)> {
        let (now, mut due) = (view.now, Vec::new());
        if now >= self.review_at {
            self.review_at = now + REVIEW_PERIOD;
            self.give_up_on_silent_drives(now);
            if self.readings.is_none() {
                self.call_the_roll(view);
            }
            for (&question, (_, last)) in &mut self.asked {
                if now - *last >= ASK_AGAIN_AFTER {
                    *last = now;
                    due.push(question);
                }
            }
        }
        while self.asked.len() < MOST_QUESTIONS_OUT
            && let Some(question) = self.unasked.pop_front()
        {
            self.asked.insert(question, (now, now));
            due.push(question);
        }
        let (nonce, embargo) = (self.nonce, self.embargo);
        let inquiry =
            |(drive, question)| (self.shards[&drive], Inquiry { nonce, drive, question, embargo });
        due.into_iter().map(inquiry).collect()
    }

    fn give_up_on_silent_drives(&mut self, now: Time) {
        let unanswered = self.asked.iter().filter(|(_, (first, _))| now - *first >= SILENCE);
        let newly_silent: Vec<_> = unanswered.map(|(&(drive, _), _)| drive).collect();
        if !newly_silent.is_empty() {
            let mut silent = std::mem::take(&mut self.silent);
            silent.extend(newly_silent);
            *self = Self { silent, ..Self::new(now, self.nonce.wrapping_add(1), self.embargo) };
        }
    }

    /// Asks every drive that is reported, and goes on to the catalogs when no more are to be expected.
    fn call_the_roll(&mut self, view: View) {
        for (shard, report) in view.reports() {
            for bay in &report.drives {
                let can_answer = matches!(bay.state, DriveState::Up | DriveState::Starting);
                let drive = bay.drive.filter(|it| can_answer && !self.silent.contains(it));
                if let Some(drive) = drive.filter(|it| !self.shards.contains_key(it)) {
                    self.shards.insert(drive, shard);
                    self.unasked.push_back((drive, Question::Copies));
                }
            }
        }
        if !self.unasked.is_empty() || !self.asked.is_empty() {
            return;
        }
        let (found, quiet) = (FoundGroups::provisional(&self.drives), view.now - self.last_news);
        let is_everyone_here = found.absent.is_empty() && view.listened_for() >= ROLL_CALL / 2;
        let is_enough = found.are_all_certain() && found.holes().next().is_none();
        let wait = if is_enough { SHORT_WAIT } else { LONG_WAIT };
        self.advice = view.fleet.openings.unknown(view.now, wait).map(Opening::advice);
        if self.advice.is_some() {
            return;
        }
        if quiet >= PATIENCE || (is_enough && (is_everyone_here || quiet >= ROLL_CALL)) {
            self.begin_readings(found);
        }
    }

    fn begin_readings(&mut self, found: FoundGroups) {
        let readings = self.readings.insert(BTreeMap::new());
        for (group, found) in found.groups {
            let (mut sources, mut ahead) = (VecDeque::from(found.sources), found.ahead);
            sources.retain(|drive| !ahead.contains(drive));
            sources.extend(ahead.pop_if(|_| sources.is_empty()));
            let Some(&best) = sources.front() else { continue };
            let reading = Reading {
                sources,
                ahead,
                last_object: 0,
                fragments: Vec::new(),
                is_damaged: false,
            };
            readings.insert(group, reading);
            self.unasked.push_back((best, Question::Catalog { group, object: 0 }));
        }
    }

    pub fn handle_answer(&mut self, now: Time, inquiry: Inquiry, answer: Answer) {
        let Inquiry { nonce, drive, question, .. } = inquiry;
        if nonce != self.nonce || self.asked.remove(&(drive, question)).is_none() {
            return;
        }
        self.last_news = now;
        match (question, answer) {
            (Question::Copies, Answer::Copies(description)) => {
                self.drives.insert(drive, *description);
            }
            (Question::Catalog { group, object }, Answer::Catalog(part)) => {
                self.take_part(group, object, part);
            }
            _ => self.unasked.push_back((drive, question)),
        }
    }

    fn take_part(&mut self, group: GroupId, object: u32, part: CatalogPart) {
        let Some(readings) = &mut self.readings else { return };
        let Some(mut reading) = readings.remove(&group) else { return };
        self.unknown_format = self.unknown_format.take().or(part.unknown_format);
        reading.fragments.extend(part.fragments);
        reading.is_damaged |= part.is_damaged;
        let mut next = Some(object.saturating_add(1));
        if part.is_last && object >= reading.last_object {
            self.fences.entry(group).or_default().push(part.fences);
            reading.sources.pop_front();
            reading.last_object = object;
            let is_damaged = std::mem::take(&mut reading.is_damaged);
            if !is_damaged || reading.sources.is_empty() {
                self.damaged.extend(is_damaged.then_some(group));
                reading.sources = reading.ahead.pop().into_iter().collect();
            }
            next = (!reading.sources.is_empty()).then_some(0);
        }
        // A reading's next question goes first, so that few readings are half done at a time.
        if let Some(object) = next {
            self.unasked.push_front((reading.sources[0], Question::Catalog { group, object }));
            readings.insert(group, reading);
            return;
        }
        catalog::assemble(reading.fragments.iter()).into_values().for_each(|it| self.keep(it));
    }

    fn keep_revocations(&mut self, entry: &Entry) {
        if Some(entry.subject) == Key::Revoked.subject()
            && let Some([Record::Revoked(serials)]) = read_entry(entry).as_deref()
        {
            self.revoked.extend(serials);
        }
    }

    fn keep(&mut self, entry: Entry) {
        self.keep_revocations(&entry);
        if let Err(unknown) = check_format(&entry) {
            self.unknown_format = Some(unknown.to_string());
        }
        let known = self.entries.entry(entry.subject).or_default();
        if !known.iter().any(|it| are_alike(it, &entry)) {
            let place = known.partition_point(|it| it.version >= entry.version);
            known.insert(place, entry);
        }
    }
}

/// Two releases may each have saved one entry, in their own encodings.
fn are_alike(a: &Entry, b: &Entry) -> bool {
    a.version == b.version
        && (a.bytes == b.bytes || read_entry(a).is_some_and(|it| Some(it) == read_entry(b)))
}

#[test]
fn one_entry_in_two_encodings_is_kept_once() {
    let mut survey = Survey::new(Time(0), 0, None);
    let subject = Key::ScrubRound.subject().unwrap();
    for (format, round) in [(13, 5), (crate::MAP_FORMAT, 5), (crate::MAP_FORMAT, 6)] {
        survey.keep(Entry { subject, version: 1, bytes: vec![format, 1, 6, round].into() });
    }
    assert_eq!(survey.entries[&subject].len(), 2);
}
