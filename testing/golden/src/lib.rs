//! Golden bytes: what each stored or sent format looks like at its present version.
//!
//! Invariant: no format changes unless `formats.txt` does, so whoever changes one is made to raise
//! its version. That file keeps a digest of each format's bytes.

pub mod input;

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twox_hash::XxHash3_64;

use crate::input::Input;

const RECORDED: &str = include_str!("../formats.txt");
/// Enough to reach the rarest variant of a message many times.
const SAMPLES: u64 = 20_000;
const INPUT_WORDS: u64 = 64;

/// Many values of the type, always the same. Each is there as its bytes and as text, since two fields
/// of one type could otherwise change places unnoticed.
pub fn samples<T: Debug + Serialize + DeserializeOwned>() -> Vec<u8> {
    let sample = |seed| {
        let words =
            (0..INPUT_WORDS).map(|at| XxHash3_64::oneshot_with_seed(seed, &at.to_le_bytes()));
        // Larger bytes would ask for long lists and strings, which show nothing more.
        let input: Vec<_> = words.flat_map(u64::to_le_bytes).map(|byte| byte % 0xb0).collect();
        let value: T = Input::new(&input).value()?;
        let bytes = postcard::to_extend(&value, format!("{value:?}").into_bytes());
        Some(XxHash3_64::oneshot(&bytes.expect("it is plain data")).to_le_bytes())
    };
    let digests: Vec<_> = (0..SAMPLES).filter_map(sample).collect();
    assert!(digests.len() as u64 > SAMPLES / 10, "too few inputs make a value");
    digests.concat()
}

/// Panics unless `formats.txt` has these bytes for this version of the format.
pub fn check(format: &str, version: impl Into<u64>, bytes: &[u8]) {
    let line = format!("{format} {} {:016x}", version.into(), XxHash3_64::oneshot(bytes));
    assert!(
        RECORDED.lines().any(|it| it == line),
        "testing/golden/formats.txt lacks the line\n{line}\nIf the format's bytes or their meaning have \
         changed, raise its version first. If only names have changed, just replace its line."
    );
}
