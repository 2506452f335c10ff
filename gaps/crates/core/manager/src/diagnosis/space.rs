//! How soon the drives will be full, and who is filling them.
//!
//! Invariant: it warns while guests can still write, so that there is time to add drives.

use std::cmp::Reverse;

use holdfast_block::BLOCK_BYTES;

use super::some;
use crate::api::{DriveCondition, DriveStatus, Status};
use crate::decide::usage;
use crate::fleet::View;
use crate::format_size;

const WARNED_PERCENT: u64 = 75;
/// A cluster that is less full than this is told of no forecast, which any import would set off.
const FORECAST_PERCENT: u64 = 50;
const FORECAST_S: u64 = 7 * 24 * 3600;
const MOST_GROWING: usize = 5;

/// The drives must have been listed.
pub fn examine(view: View, status: &mut Status) {
    let ledger = &view.fleet.ledger;
    let rate = ledger.cluster.rate(view.now) * BLOCK_BYTES as f64;
    status.room_bytes = usage::room_bytes(view);
    status.full_in_seconds = (rate > 0.0).then(|| (status.room_bytes as f64 / rate) as u64);
    let mut rates =
        Vec::from_iter(ledger.rates(view.now).map(|(id, rate)| (Reverse(rate.to_bits()), id)));
    rates.sort_unstable();
    let volumes = rates
        .iter()
        .filter_map(|(_, id)| view.map.volumes.get(id))
        .filter(|it| it.trashed.is_none());
    status.growing =
        volumes.filter_map(|it| usage::describe(view, it)).take(MOST_GROWING).collect();

    let over = |percent| {
        let is_over = move |it: &&DriveStatus| it.used_bytes > it.capacity_bytes / 100 * percent;
        status
            .drives
            .iter()
            .filter(|it| it.condition == DriveCondition::Up && !it.full)
            .filter(is_over)
    };
    let crowded =
        Vec::from_iter(over(WARNED_PERCENT).map(|it| format!("{}:{}", it.server, it.slot)));
    let is_half_full =
        over(FORECAST_PERCENT).next().is_some() || status.drives.iter().any(|it| it.full);
    if !crowded.is_empty() {
        status.warn(
            format!("Over {WARNED_PERCENT}% of the space is used on {}.", some("drive", &crowded)),
            "Add drives, or purge what is not needed. `holdfast volume list` and `holdfast trash list` show what uses it.",
        );
    }
    let Some(seconds) = status.full_in_seconds.filter(|&it| is_half_full && it < FORECAST_S) else {
        return;
    };
    if status.room_bytes > 0 {
        let percent = usage::PROMISED_PERCENT;
        status.notes.push(format!(
            "At the present rate, the cluster will be {percent}% full in {}.",
            about(seconds)
        ));
    }
    let growing = status.growing.iter().map(|it| {
        format!("{} ({}/s, in {})", it.name, format_size(it.bytes_per_second), it.project)
    });
    let growing = Vec::from_iter(growing);
    status.notes.extend(
        (!growing.is_empty()).then(|| format!("Growing fastest: {}.", some("volume", &growing))),
    );
}

fn about(seconds: u64) -> String {
    let units = [(24 * 3600, "days"), (3600, "hours"), (60, "minutes")];
    let unit = units.into_iter().find(|(length, _)| seconds >= 2 * length);
    unit.map_or("under 2 minutes".to_owned(), |(length, name)| {
        format!("about {} {name}", seconds / length)
    })
}
