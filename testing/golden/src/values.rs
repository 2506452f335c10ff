//! Values of each stored type, as a frozen release encoded them.
//!
//! Invariant: a file is gzipped text. Its lines name the fields and variants of every type within the
//! value, and then give values in hex, among which each of those variants occurs.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use holdfast_format::Release;
use serde::Serialize;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_64;

use crate::input::{Input, Met};

/// Enough to reach every type many times.
const CANDIDATES: u64 = 20_000;
/// A freeze tries up to so many further lots of them, until it has the rarest variant too.
const LOTS: u64 = 100;
/// Beyond these, a value is kept only if it has a variant that none before had.
const ALWAYS_KEPT: usize = 200;
const INPUT_WORDS: u64 = 64;
const ADVICE: &str = "What a frozen release stored must open for ever. Wrap a new field in `Since`, \
    leave `Until` in a dropped one's place, use `Replaces` for a new type, and only append variants. \
    docs/design/formats.md explains them.";

/// Panics unless every frozen release's values of this name are still read as they were meant.
pub fn values<T: Serialize + DeserializeOwned>(name: &str) {
    for (release, text) in frozen(name, freeze::<T>) {
        let today = BTreeSet::from_iter(candidates::<T>(release, 0).flat_map(|(_, met)| met));
        let mut unclaimed =
            BTreeSet::from_iter(today.iter().map(|it| (it.kind(), it.name, it.parts)));
        // The longest choose first, or a type could claim a namesake that has all its parts and more.
        let mut lines = Vec::from_iter(text.lines());
        lines.sort_by_key(|line| Reverse(line.split(' ').count()));
        for line in lines {
            let outcome = match line.split(' ').collect::<Vec<_>>()[..] {
                ["value", bytes] => check_value::<T>(release, &hex::decode(bytes).unwrap()),
                [kind, name, ref parts @ ..] => check_order(&mut unclaimed, kind, name, parts),
                _ => Err("is not understood"),
            };
            if let Err(fault) = outcome {
                panic!("`{name}` of {release} {fault}: {line}\n{ADVICE}");
            }
        }
    }
}

/// For structures of fixed layout. Panics unless each frozen release gave these same bytes.
pub fn fixed(name: &str, bytes: &[u8]) {
    for (release, text) in frozen(name, |_| hex::encode(bytes)) {
        assert_eq!(text, hex::encode(bytes), "`{name}` of {release} has changed. {ADVICE}");
    }
}

/// Likewise, where a later release may write other bytes. Each frozen release's must satisfy `is_read`.
pub fn still_read(name: &str, bytes: &[u8], is_read: impl Fn(&[u8]) -> bool) {
    for (release, text) in frozen(name, |_| hex::encode(bytes)) {
        assert!(is_read(&hex::decode(text).unwrap()), "`{name}` of {release} is misread. {ADVICE}");
    }
}

fn check_value<T>(release: Release, bytes: &[u8]) -> Result<(), &'static str>
where
    T: Serialize + DeserializeOwned,
{
    let value: T = release.decode(bytes).map_err(|_| "no longer decodes")?;
    if !release.converts::<T>(bytes) && release.encode(&value).as_deref() != Ok(bytes) {
        return Err("no longer encodes to the same bytes");
    }
    let latest = Release::LATEST.encode(&value).map_err(|_| "cannot be written again")?;
    let again = Release::LATEST.decode::<T>(&latest).map(|it| Release::LATEST.encode(&it));
    if again == Ok(Ok(latest)) { Ok(()) } else { Err("does not survive being written again") }
}

/// Bytes cannot show that two fields of one type, or two empty variants, have changed places. Names
/// that are gone have been renamed. Types of different modules may share a name, so each of today's
/// answers for only one frozen type.
fn check_order(
    unclaimed: &mut BTreeSet<(&'static str, &'static str, &'static [&'static str])>,
    kind: &str,
    name: &str,
    before: &[&str],
) -> Result<(), &'static str> {
    let is_in_order = |now: &[&str]| {
        let place = |part: &&str| now.iter().position(|it| it == part);
        match kind {
            "enum" => (0..).zip(before).all(|(was, it)| place(it).is_none_or(|is| is == was)),
            _ => before.iter().filter_map(place).is_sorted(),
        }
    };
    let likeness = |now: &[&str]| before.iter().filter(|it| now.contains(it)).count();
    let namesakes = unclaimed.iter().filter(|it| (it.0, it.1) == (kind, name));
    let best = namesakes.max_by_key(|it| (likeness(it.2), Reverse(it.2.len()), is_in_order(it.2)));
    let Some(&best) = best else { return Ok(()) };
    unclaimed.remove(&best);
    if is_in_order(best.2) { Ok(()) } else { Err("has a part that has moved") }
}

/// Always the same ones, for as long as the type is.
fn candidates<T: DeserializeOwned>(
    release: Release,
    lot: u64,
) -> impl Iterator<Item = (T, BTreeSet<Met>)> {
    (lot * CANDIDATES..(lot + 1) * CANDIDATES).filter_map(move |seed| {
        let words =
            (0..INPUT_WORDS).map(|at| XxHash3_64::oneshot_with_seed(seed, &at.to_le_bytes()));
        // Larger bytes would ask for long lists and strings, which show nothing more.
        let bytes: Vec<_> = words.flat_map(u64::to_le_bytes).map(|byte| byte % 0xb0).collect();
        let mut input = Input::new(&bytes);
        input.met = Some(BTreeSet::new());
        Some((release.deserialize(&mut input).ok()?, input.met?))
    })
}

fn freeze<T: Serialize + DeserializeOwned>(release: Release) -> String {
    let (mut values, mut all) = (BTreeSet::new(), BTreeSet::new());
    for lot in 0.. {
        for (value, met) in candidates::<T>(release, lot) {
            if values.len() < ALWAYS_KEPT || !met.is_subset(&all) {
                values.insert(format!("value {}\n", hex::encode(release.encode(&value).unwrap())));
                all.extend(met);
            }
        }
        let lacks_a_variant = |met: &&Met| {
            let is_there = |index| all.contains(&Met { variant: Some(index), ..**met });
            met.variant.is_some() && !(0..met.parts.len()).all(is_there)
        };
        let Some(met) = all.iter().find(lacks_a_variant) else { break };
        assert!(lot < LOTS, "a variant of {} is missing", met.name);
    }
    assert!(values.len() > 1, "too few inputs make a value");
    let names = all.iter().map(|it| format!("{} {} {}\n", it.kind(), it.name, it.parts.join(" ")));
    BTreeSet::from_iter(names).into_iter().chain(values).collect()
}

/// The text of each release that has this name. `HOLDFAST_FREEZE=N` first makes release N's.
fn frozen(name: &str, make: impl Fn(Release) -> String) -> Vec<(Release, String)> {
    let is_freezing =
        |it: &Release| std::env::var("HOLDFAST_FREEZE") == Ok(it.number().to_string());
    if let Some(release) = Release::all().find(is_freezing) {
        let (path, text) = (path(release, name), make(release));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let file = File::create_new(path).expect("a frozen file never changes");
        let mut zipped = GzEncoder::new(file, Compression::best());
        zipped.write_all(text.as_bytes()).and_then(|()| zipped.try_finish()).unwrap();
    }
    let read = |it| io::read_to_string(GzDecoder::new(File::open(path(it, name))?));
    let releases = Release::all().filter(|&it| path(it, name).exists());
    let texts: Vec<_> = releases.map(|it| (it, read(it).unwrap())).collect();
    assert!(!texts.is_empty(), "no frozen release has `{name}`");
    texts
}

fn path(release: Release, name: &str) -> PathBuf {
    let file = format!("release-{}/values/{name}.gz", release.number());
    Path::new(env!("CARGO_MANIFEST_DIR")).join(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_namesake_does_not_excuse_swapped_fields() {
        let check = |short: &'static [&'static str]| {
            let long = &["a", "b", "c"][..];
            let mut today = BTreeSet::from([("struct", "Write", long), ("struct", "Write", short)]);
            [long, &["a", "b"]].map(|it| check_order(&mut today, "struct", "Write", it).is_ok())
        };
        assert_eq!(check(&["a", "b", "x", "y"]), [true, true]);
        assert_eq!(check(&["b", "a"]), [true, false]);
        assert_eq!(check(&["b", "a", "x", "y"]), [true, false]);
    }
}
