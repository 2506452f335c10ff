//! What a benchmark prints. Invariant: every figure is printed before it fails for any of them.

use anyhow::{Result, ensure};
use serde::Serialize;

use holdfast::listing::{print_json, print_table};

/// A name, a value, and the most that it may be.
pub type Figure = (&'static str, f64, Option<f64>);

/// Prints the figures as a table, or else `json` if that is given.
pub fn conclude(figures: &[Figure], json: Option<&impl Serialize>) -> Result<()> {
    let row = |(name, value, budget): &Figure| {
        let budget = budget.map_or(String::new(), |budget| format!("at most {budget}"));
        [(*name).to_owned(), ((value * 1000.0).round() / 1000.0).to_string(), budget]
    };
    json.map_or_else(|| print_table(figures.iter().map(row)), print_json)?;
    let within = |(_, value, budget): &Figure| budget.is_none_or(|budget| *value <= budget);
    ensure!(figures.iter().all(within), "a figure was over its budget");
    Ok(())
}
