//! Keeping up the search for damaged blocks, beyond what reads and scrubs happen to meet.
//!
//! Invariant: this only adds suspects. It finds those that the copy has forgotten, as at a restart, and
//! renews the lost ones once a drive that could not be asked for them answers, or from time to time if a
//! drive failed to read them.

use holdfast_block::{BlockSet, Epoch, ObjectKey, Time, Version};
use holdfast_wire::peer::{Body, Query, SourceKind};

use super::damage::Damage;
use crate::context::{Context, Purpose};

/// The pause between attempts to read a block doubles this often, since a bad sector is slow to fail.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub struct Search {
    /// A listing that the store has yet to answer, and the object after which it began.
    listing: Option<(u64, Option<ObjectKey>)>,
    list_at: Time,
    /// The question that the drives which could not be asked were last sent.
    call: Option<u64>,
    call_at: Time,
    /// When the blocks whose reads failed are next tried, and how often the pause has doubled.
    read_again: Option<(Time, u32)>,
}

impl Search {
    pub fn advance(&mut self, cx: &mut Context, epoch: Epoch, damage: &mut Damage) {
        let now = cx.now();
        // One object at a time, and slowly beside guests, since each is read in full.
        if let Some(after) = damage.forgotten_after().filter(|_| !damage.has_suspects())
            && self.listing.is_none()
            && now >= self.list_at
        {
            let (id, group) = (cx.shared.nonce(), cx.group());
            cx.local.list(group, after, Version::ZERO, Purpose::OwnSide { id });
            self.listing = Some((id, after));
            self.list_at = if cx.local.pace.is_busy(now) { now + cx.timing().tick() } else { now };
        }
        if now >= self.call_at && !damage.has_suspects() {
            for drive in damage.unasked(&cx.route.record) {
                let id = *self.call.get_or_insert_with(|| cx.shared.nonce());
                cx.send(
                    drive,
                    epoch,
                    Body::Pull { id, source: SourceKind::Any(None), query: nothing() },
                );
                self.call_at = now + cx.timing().patience();
            }
        }
        if !damage.has_suspects() && damage.forgotten_after().is_none() {
            self.retry_failed_reads(cx, damage);
        }
    }

    fn retry_failed_reads(&mut self, cx: &Context, damage: &mut Damage) {
        let after =
            |doublings: u32| (cx.now() + cx.timing().patience() * (1_u32 << doublings), doublings);
        self.read_again = match self.read_again {
            _ if damage.failed_readers().is_empty() => None,
            None => Some(after(0)),
            Some((at, doublings)) if cx.now() >= at => {
                damage.read_again();
                Some(after(MOST_DOUBLINGS.min(doublings + 1)))
            }
            waiting => waiting,
        };
    }

    pub fn handle_listing(&mut self, id: u64, objects: &[ObjectKey], damage: &mut Damage) {
        if let Some((_, after)) = self.listing.take_if(|(own, _)| *own == id) {
            damage.recall(after, objects.first().copied());
        }
    }

    pub fn handle_answer(&mut self, id: u64, damage: &mut Damage) {
        if self.call.take_if(|own| *own == id).is_some() {
            damage.ask_again();
        }
    }
}

/// A question that only shows whether a drive answers.
fn nothing() -> Query {
    let (object, blocks, held) = (ObjectKey::default(), BlockSet::EMPTY, Vec::new());
    Query::Blocks { object, blocks, held, newer_than: None, most_blocks: 1 }
}
