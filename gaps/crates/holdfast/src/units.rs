//! Sizes and durations as people type and read them.
//!
//! Invariant: every unit of size is binary, and text that can be read in two ways is refused.

use std::time::{Duration, UNIX_EPOCH};

use holdfast_block::BLOCK_BYTES;
use holdfast_manager::UNITS;
pub use holdfast_manager::format_size;

const CENTURY: Duration = Duration::from_secs(36_525 * 24 * 3600);

/// Parses `4096`, `4K`, `512M`, `10 GB`, `10Gi` or `5.25GiB` into bytes. A size such as `1.2G`, which
/// is no whole number of bytes, is rounded up to whole blocks.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let bad = || format!("`{text}` is not a size; write one like 4K, 512M or 50G");
    if text.contains(',') {
        return Err(format!(
            "the comma in `{text}` could mark decimals or thousands; write 1.5G or 1500G"
        ));
    }
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit = unit.trim().to_ascii_uppercase();
    let unit = unit.strip_suffix('B').unwrap_or(&unit);
    let unit = unit.strip_suffix('I').filter(|it| !it.is_empty()).unwrap_or(unit);
    let scale = 1u128 << (10 * UNITS.iter().position(|known| *known == unit).ok_or_else(bad)?);

    let (whole, decimals) = number.trim().split_once('.').unwrap_or((number.trim(), ""));
    let digits = format!("{whole}{decimals}");
    // Rust's parsers would take `+20G` for 20G.
    let is_plain = digits.bytes().all(|it| it.is_ascii_digit());
    let digits: u64 = digits.parse().ok().filter(|_| is_plain).ok_or_else(bad)?;
    let divisor = 10u64.checked_pow(decimals.len() as u32).ok_or_else(bad)?;
    let (scaled, divisor) = (u128::from(digits) * scale, u128::from(divisor));
    let bytes = match scaled % divisor {
        0 => scaled / divisor,
        _ if unit.is_empty() => return Err(bad()),
        _ if unit == "K" => scaled.div_ceil(divisor),
        _ => scaled.div_ceil(divisor).next_multiple_of(BLOCK_BYTES as u128),
    };
    bytes.try_into().map_err(|_| bad())
}

/// Parses `90s`, `30m`, `1H`, `7 days` or `1h 30min`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!(
            "the M in `{text}` could mean minutes or months; write `min` or `months`"
        ));
    }
    match humantime::parse_duration(&text.to_lowercase()) {
        Ok(duration) if duration <= CENTURY => Ok(duration),
        Ok(_) => Err(format!("`{text}` is over 100 years")),
        Err(why) => Err(format!("`{text}` is not a duration ({why}); write one like 90s or 7d")),
    }
}

#[derive(Clone, Copy)]
pub enum NewSize {
    Exactly(u64),
    LargerBy(u64),
}

/// Parses `50G`, or `+20G`.
pub fn parse_new_size(text: &str) -> Result<NewSize, String> {
    match text.trim_start().strip_prefix('+') {
        Some(more) => parse_size(more).map(NewSize::LargerBy),
        None => parse_size(text).map(NewSize::Exactly),
    }
}

pub fn format_if_known(bytes: Option<u64>) -> String {
    bytes.map_or("?".into(), format_size)
}

/// Of seconds since 1970.
pub fn date(unix_time: u64) -> String {
    const END_OF_9999: u64 = 253_402_300_799;
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix_time.min(END_OF_9999)))
        .to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_round_trip() {
        for text in ["0", "100", "4K", "512M", "5.25G", "50T"] {
            assert_eq!(format_size(parse_size(text).unwrap()), text);
        }
    }

    #[test]
    fn nonsense_is_refused() {
        for text in
            ["", "G", "-1G", "+1G", "4X", "99999999P", "1e9", "1.5", "1.2.3G", "1 0G", "4iB"]
        {
            assert!(parse_size(text).is_err(), "{text}");
        }
        assert!(parse_size("1,500G").unwrap_err().contains("comma"));
    }

    #[test]
    fn sizes_are_read_as_people_type_them() {
        for text in ["10 GB", "10Gi", "10gib", " 10G ", "10.0 g", "10240Mi", "10\u{a0}GiB"] {
            assert_eq!(parse_size(text), Ok(10 << 30), "{text}");
        }
        assert_eq!(parse_size("1.2G"), Ok(314_573 * 4096));
        assert_eq!(parse_size("1.1T"), Ok(295_279_002 * 4096));
        assert_eq!(parse_size(".5K"), Ok(512));
    }

    #[test]
    fn a_duration_has_one_meaning_or_is_refused() {
        for text in ["1h", "1H", "60m", "60 MIN", "1 Hour", "30min 1800s"] {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(3600)), "{text}");
        }
        for text in ["30M", "30 M", "1H30M", "1y 6M 2d"] {
            assert!(parse_duration(text).unwrap_err().contains("minutes or months"), "{text}");
        }
        for text in ["", "30", "-1s", "101y", "1,5h"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
    }
}
