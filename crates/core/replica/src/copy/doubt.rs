//! Writes that a drive dropped when it started, with no seal to say whether they were torn or have rotted.
//!
//! Invariant: a group goes on without such a write only if drives that it waited for show that it was never
//! saved, if its gateway was never told that it was, or on an operator's word. Where a cut alone explains the
//! doubts, as after a release that wrote no seals, it also does so if no drive is left that could have it.

use holdfast_block::{DriveId, Epoch, Version, VolumeId};
use holdfast_map::{Claim, GroupRecord};
use holdfast_wire::control::Stall;
use holdfast_wire::peer::{Holder, ReplicaInfo};
use serde::{Deserialize, Serialize};

use super::saved_fences;
use super::second::{self, Seconded};
use super::successor::as_voter;
use super::tail::awaited_for;
use super::votes::{proves_old, votes};
use crate::context::Context;

type Answers<'a> = [(DriveId, &'a ReplicaInfo)];

/// How many operations after its last a copy may have dropped. The highest number stands for any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Doubt(u8);

impl Doubt {
    pub const NONE: Self = Self(0);

    pub fn of(operations: u64) -> Self {
        Self(operations.try_into().unwrap_or(u8::MAX))
    }

    /// As in `ReplicaInfo`. No fence was among those operations, so each volume's last claim made its writes.
    pub fn writers(self, cx: &Context) -> Option<Vec<(VolumeId, Claim)>> {
        let volumes = cx.local.store.dropped_writes(cx.group())?;
        let writer = |volume| match saved_fences::get(cx, volume)?.holder {
            Holder::Gateway(claim) => Some((volume, claim)),
            _ => None,
        };
        let is_all = volumes.len() == usize::from(self.0) && self.0 < u8::MAX;
        is_all.then(|| volumes.into_iter().map(writer).collect())?
    }

    /// As in `ReplicaInfo`, for a copy that says this of itself.
    pub fn through(self, own: &ReplicaInfo) -> Version {
        match self.0 {
            0 => Version::ZERO,
            u8::MAX => Version::MAX,
            operations => after(reached(own), operations.into()),
        }
    }
}

/// A gateway that asks for a new stream shows the last `receipt` that it got, and hears no more from its
/// old one. It will send all later writes again, so none of those is in doubt.
pub fn narrow(said: &mut ReplicaInfo, receipt: impl Fn(VolumeId, Claim) -> Option<Version>) {
    // One that shows none may have forgotten it.
    let told = |&(volume, claim): &_| {
        receipt(volume, claim).filter(|&it| it != Version::ZERO).unwrap_or(Version::MAX)
    };
    if let Some(last) = said.doubted_writers.iter().map(told).max() {
        said.doubted_through = said.doubted_through.min(last);
    }
}

/// For a group that would go on from `latest`, rolled forward from `second`. Returns the drive to roll
/// it forward from, which is another if that has writes which all the rest may have dropped.
pub fn resolve(
    record: &GroupRecord,
    answers: &Answers,
    latest: DriveId,
    second: Option<DriveId>,
) -> Result<Option<DriveId>, Stall> {
    if record.open_vote {
        return Ok(second);
    }
    let said = |drive| answers.iter().find(|it| it.0 == drive).expect("it has answered").1;
    let own = as_voter(said(latest));
    let chosen = second.map_or(reached(&own), |it| said(it).head);
    // An operator has said that the missing drives are dead. One that returns with more is left alone.
    let is_trusted = record.trusted == Some(latest);
    if is_trusted && !(votes(record, latest, said(latest)) && keeps_damaged_writes(record, answers))
    {
        return Ok(second);
    } else if !may_be_saved(record, answers, after(chosen, 1)) {
        return await_missing(record, answers, chosen).map(|()| second);
    }
    let has_more = |&&(drive, said): &&(DriveId, &ReplicaInfo)| {
        said.head > chosen
            && !said.outdated
            && awaited_for(record, said.head).any(|it| it == drive)
            && second::compare(&own, drive, said) == Some(Seconded::AfterRollingForward(drive))
    };
    match answers.iter().filter(has_more).max_by_key(|(_, said)| said.head) {
        longer if is_trusted => Ok(longer.map(|it| it.0).or(second)),
        Some(&(longer, said)) => await_missing(record, answers, said.head).map(|()| Some(longer)),
        None if may_have_rotted_everywhere(record, answers, after(chosen, 1)) => {
            Err(Stall::NewestIsDamaged { intact: latest })
        }
        None => await_missing(record, answers, chosen).map(|()| second),
    }
}

/// Whether the write after this drive's last may be saved. A longer history must then not be cut back to its own.
pub fn ends_in_doubt(record: &GroupRecord, answers: &Answers, shorter: &ReplicaInfo) -> bool {
    may_be_saved(record, answers, after(reached(shorter), 1))
}

/// Whether an operator has trusted a copy whose own last writes have rotted with their seal. That it is no old
/// image does not show them to be unsaved. So a longer history is kept, and its damaged blocks read as errors.
pub fn keeps_damaged_writes(record: &GroupRecord, answers: &Answers) -> bool {
    answers
        .iter()
        .any(|&(it, said)| record.trusted == Some(it) && has_rotted(record, answers, said))
}

/// Whether this copy's own last writes may be saved, and have rotted with their seal. No cut does that.
pub fn has_rotted(record: &GroupRecord, answers: &Answers, said: &ReplicaInfo) -> bool {
    *said.seals && said.doubted_through > reached(said) && ends_in_doubt(record, answers, said)
}

/// Fails if a drive that does not answer may have a saved write after `last`.
fn await_missing(record: &GroupRecord, answers: &Answers, last: Version) -> Result<(), Stall> {
    // A damaged end of a journal can hide whole epochs, whose writes waited for other drives.
    let edges = record.terms().flat_map(|term| [term.since, term.until]);
    let later =
        Vec::from_iter(edges.filter(|&config| last.config() < config && config <= record.config));
    // Or it can hide a change within this one, unless drives show that the next operation was never saved.
    let next = after(last, 1);
    let may_go_on =
        may_be_saved(record, answers, next) || lacking(record, answers, next).1.is_empty();
    let changed = (later.iter().copied().filter(|&config| may_go_on && config <= *record.planned))
        .map(|config| {
            last.epoch
                .at_after(next.number(), (config - last.epoch.config).min(Epoch::MOST_CHANGES))
        });
    let writes = later
        .iter()
        .map(|&config| Epoch { config, round: 0 }.at(1))
        .chain([after(last, 1)])
        .chain(changed);
    let mut missing: Vec<_> = writes
        .filter(|&write| may_be_saved(record, answers, write))
        .flat_map(|write| awaited_for(record, write))
        .filter(|&drive| answers.iter().all(|&(it, _)| it != drive))
        .collect();
    missing.sort_unstable();
    missing.dedup();
    match record.can_spare_the_tails_of(&missing) {
        true => Ok(()),
        false => Err(Stall::TailInDoubt { missing }),
    }
}

/// Whether some drive that it waited for may have dropped it, and too few show that they never had it.
fn may_be_saved(record: &GroupRecord, answers: &Answers, write: Version) -> bool {
    let (doubting, denying) = lacking(record, answers, write);
    match denying[..] {
        [] => !doubting.is_empty(),
        // One drive may have lost it without a trace.
        [only] => !only.unbroken && doubting.iter().any(|it| *it.seals && !it.outdated),
        _ => false,
    }
}

/// Whether it may have rotted with its seal on every drive that is left. One drive's damage never shows that.
fn may_have_rotted_everywhere(record: &GroupRecord, answers: &Answers, write: Version) -> bool {
    let (doubting, denying) = lacking(record, answers, write);
    let has_no_more_to_say =
        |drive| answers.iter().any(|it| it.0 == drive) || record.can_spare_the_tails_of(&[drive]);
    denying.is_empty()
        && doubting.iter().filter(|it| *it.seals).count() > 1
        && awaited_for(record, write).all(has_no_more_to_say)
}

/// The drives that it waited for and that lack it: those that doubt it, and the rest but for known old images.
fn lacking<'a>(
    record: &GroupRecord,
    answers: &Answers<'a>,
    write: Version,
) -> (Vec<&'a ReplicaInfo>, Vec<&'a ReplicaInfo>) {
    // A drive knows how many operations it has dropped, but not whether a change was among them.
    let place = |version: Version| (version.epoch, version.number());
    let doubts = |said: &ReplicaInfo| place(said.doubted_through) >= place(write);
    let is_old = |drive, said: &ReplicaInfo| {
        said.outdated
            || (votes(record, drive, said) && answers.iter().any(|(_, it)| proves_old(it, said)))
    };
    let lacking = answers.iter().filter(|&&(drive, said)| {
        said.head < write
            && awaited_for(record, write).any(|it| it == drive)
            && (doubts(said) || !is_old(drive, said))
    });
    lacking.map(|it| it.1).partition(|said| doubts(said))
}

/// Its last operation, or the start of its last epoch if it has none of that.
pub fn reached(said: &ReplicaInfo) -> Version {
    said.head.max(said.delta.map_or(said.activated, |delta| delta.epoch).at(0))
}

fn after(version: Version, operations: u64) -> Version {
    version.epoch.at(version.sequence.saturating_add(operations))
}

#[cfg(test)]
mod tests;
