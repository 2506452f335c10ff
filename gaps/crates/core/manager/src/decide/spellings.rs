//! Names of racks and servers that a person would take for one, such as `rack1`, `Rack1` and `rack-01`.
//!
//! Invariant: no drive is enrolled under a new spelling of a name that is in use. Two spellings would count
//! as two racks, and could each be given a copy of one block.

use std::collections::{BTreeMap, BTreeSet};

use holdfast_block::DriveId;
use holdfast_wire::control::Enrolment;

use crate::api::{Duty, PlaceKind};
use crate::fleet::View;
use crate::mirror::{DriveRecord, Mirror};

/// Cyrillic and Greek capitals, and the Latin ones that they look like. No two of one script share a twin.
const TWINS: [(&str, &str); 2] =
    [("АВЕКМНОРСТХІЈЅ", "ABEKMHOPCTXIJS"), ("ΑΒΕΖΗΙΚΜΝΟΡΤΥΧ", "ABEZHIKMNOPTYX")];

fn latin_twin(capital: char) -> char {
    let mut pairs = TWINS.iter().flat_map(|(other, latin)| other.chars().zip(latin.chars()));
    pairs.find(|it| it.0 == capital).map_or(capital, |it| it.1)
}

/// Its letters in lower case, in Latin if they look so, and its numbers without leading zeros. Only numbers are kept apart, since
/// `r1-11` is not `r11-1`.
pub fn plain(name: &str) -> String {
    let (mut plain, chars) = (String::new(), Vec::from_iter(name.chars()));
    for run in chars.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()) {
        if run[0].is_ascii_digit() {
            plain.push('#');
            plain.extend(run.iter().skip_while(|&&digit| digit == '0'));
        } else {
            let capitals =
                run.iter().filter(|it| it.is_alphanumeric()).flat_map(|it| it.to_uppercase());
            plain.extend(capitals.map(latin_twin).flat_map(char::to_lowercase));
        }
    }
    plain
}

fn name_in(record: &DriveRecord, kind: PlaceKind) -> &str {
    if kind == PlaceKind::Rack { &record.rack } else { &record.server }
}

fn unremoved(map: &Mirror) -> impl Iterator<Item = (DriveId, &DriveRecord)> {
    let drives = map.drives.iter().map(|(&id, record)| (id, record));
    drives.filter(|&(id, record)| !record.is_stand_in() && map.duty(id) != Duty::Removed)
}

/// Why the drive may not enrol. A new drive is recorded before it counts its first start, so of two that
/// bring two spellings at once, at least one sees the other.
pub fn objection(map: &Mirror, enrolment: &Enrolment) -> Option<String> {
    let own = map.drives.get(&enrolment.drive);
    let names = [(PlaceKind::Rack, &enrolment.rack), (PlaceKind::Server, &enrolment.server)];
    names.into_iter().find_map(|(kind, name)| {
        let has_it = |it: &DriveRecord| it.starts > 0 && name_in(it, kind) == name;
        if own.is_some_and(has_it) || unremoved(map).any(|(_, it)| has_it(it)) {
            return None;
        }
        // A server may change the spelling of its own name, and of a rack that it has to itself.
        let own_server = own.map_or(&enrolment.server, |own| &own.server);
        let mut others = unremoved(map).filter(|(_, it)| it.server != *own_server);
        let wanted = plain(name);
        let is_alike = |other: &str| other != name && plain(other) == wanted;
        let (_, other) = others.find(|(_, it)| is_alike(name_in(it, kind)))?;
        let other = name_in(other, kind);
        Some(match kind {
            PlaceKind::Rack => format!(
                "its server is in rack {name:?}, and there is a rack {other:?}. If they are one rack, \
                 spell it {other:?}. If not, choose a name that differs more. Then restart the server"
            ),
            _ => format!(
                "its server is named {name:?}, and there is a server {other:?}. Choose a name that \
                 differs more, or retire the other with `holdfast remove --server {other}`"
            ),
        })
    })
}

/// The names that have several spellings nevertheless, as release 1 allowed.
pub fn in_use(view: View<'_>, kind: PlaceKind) -> impl Iterator<Item = BTreeSet<&str>> {
    let used = unremoved(view.map).filter(|&(id, _)| view.map.load(id) > 0 || view.is_up(id));
    let mut spellings = BTreeMap::<String, BTreeSet<&str>>::new();
    for name in BTreeSet::from_iter(used.map(|(_, record)| name_in(record, kind))) {
        spellings.entry(plain(name)).or_default().insert(name);
    }
    spellings.into_values().filter(|names| names.len() > 1)
}
