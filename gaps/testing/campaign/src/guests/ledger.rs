//! What the database confirmed, as recorded outside the guest.
//!
//! Invariant: the ledger may lack a transaction that was confirmed as the guest died, but never
//! holds one that was not confirmed.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};

/// For each run and each client, the number of its last confirmed transaction.
#[derive(Default)]
pub struct Ledger(BTreeMap<(u64, u64), u64>);

impl Ledger {
    /// Reads `run N` lines, each followed by a log like pgbench's: a client, a number and four more fields.
    pub fn parse(text: &str) -> Result<Self> {
        let (mut ledger, mut run) = (Self::default(), None);
        for line in text.lines() {
            if let Some(number) = line.strip_prefix("run ") {
                run = number.parse().ok();
            } else if let (Some(run), Some([client, number, _, _, _, _])) = (run, numbers(line)) {
                let last = ledger.0.entry((run, client)).or_default();
                ensure!(number == *last + 1, "the ledger skips to `{line}` in run {run}");
                *last = number;
            }
        }
        Ok(ledger)
    }

    pub fn confirmed(&self) -> u64 {
        self.0.values().sum()
    }

    /// `listing` has a line for each run and client in the database: those two, how many
    /// transactions it has, and the highest number among them.
    pub fn check(&self, listing: &str) -> Result<()> {
        let mut present = BTreeMap::new();
        for line in listing.lines() {
            let [run, client, count, highest] =
                numbers(line).with_context(|| format!("the guest listed `{line}`"))?;
            ensure!(
                count == highest,
                "run {run}, client {client}: only {count} of {highest} are left"
            );
            present.insert((run, client), count);
        }
        for (&(run, client), &confirmed) in &self.0 {
            let found = present.get(&(run, client)).copied().unwrap_or(0);
            if found < confirmed {
                bail!(
                    "confirmed transactions were lost: client {client} of run {run} was told of \
                     {confirmed}, and the database has {found}"
                );
            }
        }
        Ok(())
    }
}

fn numbers<const N: usize>(line: &str) -> Option<[u64; N]> {
    let fields = line.split_whitespace().map(|field| field.parse().ok());
    fields.collect::<Option<Vec<_>>>()?.try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unconfirmed_transactions_may_be_missing() -> Result<()> {
        let ledger = Ledger::parse("run 1\n0 1 9 0 9 9\n0 2 9 0 9 9\n0 3 9\nrun 2\n0 1 9 0 9 9\n")?;
        assert_eq!(ledger.confirmed(), 3);
        ledger.check("1 0 2 2\n2 0 1 1")?;
        ledger.check("1 0 3 3\n2 0 1 1")?;
        for lossy in ["1 0 1 1\n2 0 1 1", "1 0 2 3\n2 0 1 1", "1 0 2 2"] {
            assert!(ledger.check(lossy).is_err(), "{lossy}");
        }
        Ok(())
    }
}
