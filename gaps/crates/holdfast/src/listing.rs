//! Tables and JSON on stdout. Invariant: a reader that stops early, like `head`, causes no error.

use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal, Write};
use std::os::fd::AsFd;

use serde::Serialize;

pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print(&(serde_json::to_string_pretty(value)? + "\n"))
}

pub fn print_table<const N: usize>(
    rows: impl IntoIterator<Item = [String; N]>,
) -> anyhow::Result<()> {
    print(&table(rows))
}

/// Left-aligns each column.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let mut text = String::new();
    for row in rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| {
            // `format!` panics at a width of more than 65,535.
            cell.clone() + &" ".repeat(width + 2 - cell.chars().count())
        });
        text += cells.collect::<String>().trim_end();
        text += "\n";
    }
    text
}

/// A plain enum's name, as it is in JSON.
pub fn word(value: &impl Serialize) -> String {
    let value = serde_json::to_value(value).unwrap_or_default();
    value.as_str().unwrap_or_default().to_owned()
}

pub fn print(text: &str) -> anyhow::Result<()> {
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// For a disk's bytes, whose reader must not stop early.
pub fn binary_stdout() -> anyhow::Result<File> {
    anyhow::ensure!(
        !io::stdout().is_terminal(),
        "this would write a disk to the terminal; pipe it somewhere"
    );
    Ok(io::stdout().as_fd().try_clone_to_owned()?.into())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_column_may_be_of_any_width() {
        let text = super::table([["x".repeat(70_000), "a".into()], ["y".into(), "b".into()]]);
        assert!(text.lines().all(|line| line.len() == 70_003));
    }
}
