//! Who should be counted, judged while the group serves: bring absent members back, drop a copy
//! that holds the others up or is excused, and hand the group back to its first member.
//!
//! Invariant: this only proposes. A counted copy is waited for until the record says otherwise,
//! and a copy is slow only by comparison with two others, so a busy cluster drops nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use holdfast_block::{DriveId, Epoch, Time};
use holdfast_plant::planted;
use holdfast_wire::peer::Follow;

use super::seat::Seat;
use super::sequencer::Sequencer;
use crate::context::{Context, Rare};
use crate::copy::canvass::{self, Answer, Question};
use crate::copy::petition::Petition;

/// A copy is slow if it takes this many times as long as the others.
const SLOW_FACTOR: u32 = 4;
/// Bounds the operations without data that can queue at an uncounted copy.
const MAX_JOINER_LAG: u64 = 8192;

pub struct Roster {
    joiners: BTreeMap<DriveId, Joiner>,
    petition: Petition,
    last_tick: Time,
}

/// An uncounted member.
#[derive(Default)]
struct Joiner {
    invitation: Option<u64>,
    invite_at: Time,
    /// Once caught up, it must show that it keeps pace: this operation, numbered by this time.
    trial: Option<(u64, Time)>,
    has_passed: bool,
}

impl Roster {
    pub fn new(cx: &Context) -> Self {
        let record = &cx.route.record;
        let uncounted = record.members.iter().filter(|it| it.counted_since.is_none());
        let wanted = uncounted.filter(|member| !record.excused.contains(&member.drive));
        let joiners = wanted.map(|member| (member.drive, Joiner::default())).collect();
        Self { joiners, petition: Petition::default(), last_tick: cx.now() }
    }

    pub fn is_busy(&self, sequencer: &Sequencer) -> bool {
        sequencer.seats.iter().any(|seat| !seat.counted || !seat.debt.is_zero())
    }

    /// If the copy has promised too much to take this epoch, returns what it has promised.
    pub fn handle_answer(
        &mut self,
        cx: &mut Context,
        sequencer: &mut Sequencer,
        nonce: u64,
        Answer { drive, pledge, standing }: Answer,
    ) -> Option<Epoch> {
        let joiner = self.joiners.get_mut(&drive)?;
        joiner.invitation.take_if(|invitation| *invitation == nonce)?;
        let Some(pledge) = pledge else { return Some(standing.promised) };
        if standing.resting {
            cx.count(Rare::FlappingDamped);
            return None;
        }
        let (lineage, after) = (sequencer.lineage(), sequencer.last);
        let follow =
            Follow { source: cx.me(), lineage, after, background: true, may_object: false };
        sequencer.seats.push(Seat::offer(cx, sequencer.epoch, drive, pledge, follow));
        None
    }

    /// Stops sending to an uncounted copy. It is invited again later, and keeps what it has pulled.
    pub fn dismiss(&mut self, cx: &mut Context, sequencer: &mut Sequencer, drive: DriveId) {
        if let Some(joiner) = self.joiners.get_mut(&drive)
            && let Some(seat) = sequencer.seats.iter().position(|seat| seat.drive == drive)
        {
            cx.count(Rare::JoinerDismissed);
            sequencer.seats.remove(seat);
            *joiner = Joiner { invite_at: cx.now() + cx.timing().silence, ..Joiner::default() };
        }
    }

    pub fn tick(&mut self, cx: &mut Context, sequencer: &mut Sequencer) {
        // Capped, so that a pause of our own is not charged to anyone.
        let elapsed = (cx.now() - self.last_tick).min(cx.timing().tick() * 3);
        self.last_tick = cx.now();
        charge_debts(cx, sequencer, elapsed);

        for drive in self.joiners.keys().copied().collect::<Vec<_>>() {
            self.tend_joiner(cx, sequencer, drive);
        }
        let is_slow = |seat: &Seat| seat.debt > cx.timing().silence;
        let keeping: Vec<_> =
            sequencer.counted().filter(|seat| !is_slow(seat)).map(|seat| seat.drive).collect();
        let joining = self.joiners.iter().filter(|(_, it)| it.has_passed).map(|(&drive, _)| drive);
        let record = &cx.route.record;
        let first = record.members[0].drive;

        if keeping.len() < sequencer.counted().count() && record.suffices(&keeping) {
            self.petition.recount(cx, keeping, Rare::SlowCopyDropped);
        } else if joining.clone().next().is_some() {
            let counted = cx.route.record.counted().chain(joining).collect();
            self.petition.recount(cx, counted, Rare::JoinerCounted);
        } else if let Some(staying) = without_excused(cx, sequencer) {
            self.petition.recount(cx, staying, Rare::ExcusedCopyDropped);
        } else if first != cx.me()
            && !record.excused.contains(&first)
            && cx.now() >= cx.local.keeps_office_until
            && sequencer.counted().any(|seat| seat.drive == first && seat.debt.is_zero())
            && cx.now() - sequencer.started > cx.timing().silence
        {
            self.petition.hand_over(cx, first, Rare::PrimaryHandedBack);
        }
    }

    fn tend_joiner(&mut self, cx: &mut Context, sequencer: &mut Sequencer, drive: DriveId) {
        let (now, tolerance) = (cx.now(), tolerance(cx, sequencer.latency));
        let joiner = self.joiners.get_mut(&drive).expect("the caller took it from the map");
        let Some(seat) = sequencer.seats.iter().find(|seat| seat.drive == drive) else {
            if now >= joiner.invite_at && !cx.suspects(drive) {
                let nonce = *joiner.invitation.get_or_insert_with(|| cx.shared.nonce());
                joiner.invite_at = now + cx.timing().heartbeat;
                canvass::ask(cx, drive, Question::Prepare(sequencer.epoch), nonce);
            }
            return;
        };
        if seat.debt > tolerance || cx.suspects(drive) {
            return self.dismiss(cx, sequencer, drive);
        }
        if seat.ack.ready {
            match joiner.trial {
                Some((sequence, _)) if seat.ack.durable < sequence => {}
                Some((_, since)) if now - since <= tolerance => joiner.has_passed = true,
                _ if joiner.has_passed => {}
                _ => {
                    sequencer.sound_out(cx);
                    joiner.trial = Some((sequencer.last, now));
                }
            }
        }
    }
}

/// The copies to count instead, if some are excused and the others are all keeping up.
fn without_excused(cx: &Context, sequencer: &Sequencer) -> Option<Vec<DriveId>> {
    let record = &cx.route.record;
    if !record.excused.iter().any(|&drive| record.counts(drive)) || planted("excuse-ignored") {
        return None;
    }
    let staying = || sequencer.counted().filter(|seat| !record.excused.contains(&seat.drive));
    let drives: Vec<_> = staying().map(|seat| seat.drive).collect();
    (record.suffices(&drives) && staying().all(|seat| seat.debt.is_zero())).then_some(drives)
}

/// How much later than the others a copy may be without counting as slow.
fn tolerance(cx: &Context, others_took: Duration) -> Duration {
    (others_took * SLOW_FACTOR).max(cx.timing().retry())
}

fn charge_debts(cx: &Context, sequencer: &mut Sequencer, elapsed: Duration) {
    let straggler = sequencer.straggler(cx.now());
    let slow = straggler.filter(|it| it.waited > tolerance(cx, it.others_took)).map(|it| it.drive);
    let last = sequencer.last;
    for seat in &mut sequencer.seats {
        // An uncounted copy holds the group up only by withholding room.
        let is_hindrance = !seat.counted
            && (seat.ack.allowance < seat.wanted || last - seat.ack.durable > MAX_JOINER_LAG);
        seat.debt = if is_hindrance || slow == Some(seat.drive) {
            seat.debt + elapsed
        } else {
            seat.debt.saturating_sub(elapsed / 4)
        };
    }
}
