//! How long a drive that is out of room has writes wait for a purge of the trash.
//!
//! Invariant: a wait begins anew only when no write is left from the last one, or when a purge has freed
//! something here. At the brim, room comes and goes many times a second, and that alone ends no wait.

use std::time::Duration;

use holdfast_block::Time;

/// Enough for managers to hear of a shortage, and to purge twice.
pub const WAIT_FOR_A_PURGE: Duration = Duration::from_secs(8);
/// Enough for every waiting write to be served if there is room, or to be refused if there is none.
pub const TO_ANSWER_ALL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct PurgeWait {
    /// Until when a purge of the trash may make room.
    trash_until: Time,
    began: Option<Time>,
    /// Since when the drive has had room without a break.
    room_since: Option<Time>,
    /// The store has yet to free all that has been purged.
    is_freeing: bool,
    is_on: bool,
}

impl PurgeWait {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// What has just been purged takes a while to be freed.
    pub fn hear_of_trash(&mut self, now: Time, has_trash: bool) {
        self.trash_until =
            if has_trash { Time(u64::MAX) } else { self.trash_until.min(now + WAIT_FOR_A_PURGE) };
    }

    /// The store has been told to drop a volume's data, or an object of a deleted snapshot.
    pub fn note_purge(&mut self) {
        self.is_freeing = true;
    }

    /// The drive has had no room at all from `short_since` on, and last told a primary to refuse writes at `full_at`.
    pub fn tick(
        &mut self,
        now: Time,
        short_since: Option<Time>,
        full_at: Option<Time>,
        is_reclaiming: bool,
    ) {
        let has_trash = now < self.trash_until;
        let has_served_all = self.room_since.is_some_and(|since| now - since >= TO_ANSWER_ALL);
        let has_refused_all =
            self.began.is_some_and(|at| full_at >= Some(at + WAIT_FOR_A_PURGE + TO_ANSWER_ALL));
        if !has_trash || self.is_freeing || has_served_all || has_refused_all {
            self.began = None;
        }
        self.began = self.began.or(short_since.map(|_| now));
        self.room_since = short_since.is_none().then(|| self.room_since.unwrap_or(now));
        self.is_freeing &= is_reclaiming;
        let is_recent = |since: Time| now - since < WAIT_FOR_A_PURGE;
        self.is_on =
            has_trash && short_since.is_none_or(is_recent) && self.began.is_none_or(is_recent);
    }
}

#[cfg(test)]
mod tests;
