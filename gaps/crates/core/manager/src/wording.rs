//! Lists as sentences have them. Invariant: none is long, however many things there are.

use std::fmt::Display;

/// A sentence names this many things, and counts the rest.
const MOST_NAMED: usize = 6;

/// `group g1`, `groups g1, g2`, or `groups g1, ... and 94 more`.
pub fn some(noun: &str, things: &[impl Display]) -> String {
    let named: Vec<_> = things.iter().take(MOST_NAMED).map(ToString::to_string).collect();
    let text = format!("{noun}{} {}", if things.len() == 1 { "" } else { "s" }, named.join(", "));
    match things.len() - named.len() {
        0 => text,
        more => format!("{text} and {more} more"),
    }
}
