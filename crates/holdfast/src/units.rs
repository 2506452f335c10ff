//! Sizes as people type and read them. Invariant: every unit is binary.

const UNITS: [&str; 6] = ["", "K", "M", "G", "T", "P"];

/// Parses `4096`, `4K`, `512M`, `5.25G` or `50GiB` into bytes.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let bad = || format!("`{text}` is not a size; write one like 4K, 512M or 50G");
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    // Rust's parsers would take `+20G` for 20G.
    if number.starts_with(['+', '-']) {
        return Err(bad());
    }
    let unit = unit.to_ascii_uppercase();
    let unit = unit.strip_suffix("IB").or_else(|| unit.strip_suffix('B')).unwrap_or(&unit);
    let scale = 1u64 << (10 * UNITS.iter().position(|known| *known == unit).ok_or_else(bad)?);
    if let Ok(whole) = number.parse::<u64>() {
        return whole.checked_mul(scale).ok_or_else(bad);
    }
    let bytes = number.parse::<f64>().map_err(|_| bad())? * scale as f64;
    (0.0..u64::MAX as f64).contains(&bytes).then_some(bytes as u64).ok_or_else(bad)
}

#[derive(Clone, Copy)]
pub enum NewSize {
    Exactly(u64),
    LargerBy(u64),
}

/// Parses `50G`, or `+20G`.
pub fn parse_new_size(text: &str) -> Result<NewSize, String> {
    match text.strip_prefix('+') {
        Some(more) => parse_size(more).map(NewSize::LargerBy),
        None => parse_size(text).map(NewSize::Exactly),
    }
}

/// Formats bytes as `512M` or `5.25G`.
pub fn format_size(bytes: u64) -> String {
    let power = (bytes.max(1).ilog2() / 10).min(5);
    let number = format!("{:.2}", bytes as f64 / (1u64 << (10 * power)) as f64);
    format!("{}{}", number.trim_end_matches('0').trim_end_matches('.'), UNITS[power as usize])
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
        for text in ["", "G", "-1G", "+1G", "4X", "99999999P", "1e9"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
