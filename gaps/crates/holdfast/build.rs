//! Gives the command its commit: `HOLDFAST_COMMIT` if that is set, or else this clone's, or else none.

use std::path::Path;
use std::process::Command;

/// A repository that merely contains the sources, such as a packager's, is not asked.
fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--git-dir=../../.git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    println!("cargo::rerun-if-env-changed=HOLDFAST_COMMIT");
    // It grows whenever HEAD moves. Cargo would take a missing file for one that always changes.
    if let Some(log) =
        git(&["rev-parse", "--git-path", "logs/HEAD"]).filter(|it| Path::new(it).exists())
    {
        println!("cargo::rerun-if-changed={log}");
    }
    let given = std::env::var("HOLDFAST_COMMIT").ok().filter(|it| !it.is_empty());
    let commit = given.or_else(|| git(&["rev-parse", "HEAD"])).map_or(0, |hash| {
        let digits = hash.get(..8).and_then(|it| u32::from_str_radix(it, 16).ok());
        digits.expect("HOLDFAST_COMMIT must begin with eight hexadecimal digits")
    });
    println!("cargo::rustc-env=HOLDFAST_COMMIT_NUMBER={commit}");
}
