//! Sizes as people read them. Invariant: every unit is binary.

pub const UNITS: [&str; 6] = ["", "K", "M", "G", "T", "P"];

/// Formats bytes as `512M` or `5.25G`.
pub fn format_size(bytes: u64) -> String {
    let power = (bytes.max(1).ilog2() / 10).min(5);
    let number = format!("{:.2}", bytes as f64 / (1u64 << (10 * power)) as f64);
    format!("{}{}", number.trim_end_matches('0').trim_end_matches('.'), UNITS[power as usize])
}
