//! Writes made-up snapshots straight into etcd.
//!
//! Invariant: each volume is written in one transaction, so running managers never see half of one.

use anyhow::{Result, anyhow};
use etcd_client::{Client, GetOptions, KeyValue, Txn, TxnOp};
use holdfast_manager::etcd::{Change, Entry};
use holdfast_manager::synthetic;
use holdfast_runtime::EtcdAccess;
use holdfast_runtime::manager::connect_options;

/// etcd's default limit.
const MOST_OPERATIONS: usize = 128;
const ATTEMPTS: usize = 20;

/// Gives the number of keys and of bytes that it wrote.
pub fn add_snapshots(
    access: &EtcdAccess,
    wanted: impl Fn(&str) -> usize,
) -> Result<(usize, usize)> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let mut etcd = Client::connect(&access.endpoints, Some(connect_options(access)?)).await?;
        let mut reader = etcd.kv_client().max_decoding_message_size(usize::MAX);
        let young = reader.get("", Some(GetOptions::new().with_all_keys())).await?;
        let entries: Vec<_> = young.kvs().iter().map(entry_of).collect();
        let revision = entries.iter().map(|entry| entry.modified).max().unwrap_or(0);
        let volumes =
            synthetic::add_snapshots(revision, &entries, wanted).map_err(|it| anyhow!(it))?;
        let (mut batch, mut keys, mut bytes) = (Vec::new(), 0, 0);
        for changes in volumes {
            if batch.len() + changes.len() > MOST_OPERATIONS {
                write(&mut etcd, std::mem::take(&mut batch)).await?;
            }
            keys += changes.len();
            bytes += changes.iter().map(Change::size_bytes).sum::<usize>();
            batch.extend(changes);
        }
        write(&mut etcd, batch).await?;
        Ok((keys, bytes))
    })
}

fn entry_of(kv: &KeyValue) -> Entry {
    let key = String::from_utf8_lossy(kv.key()).into_owned();
    Entry { key, value: kv.value().to_vec(), modified: kv.mod_revision().unsigned_abs() }
}

/// An election fails the writes that are under way, and these are safe to repeat.
async fn write(etcd: &mut Client, changes: Vec<Change>) -> Result<()> {
    let puts = changes.into_iter().filter_map(|it| Some(TxnOp::put(it.key, it.value?, None)));
    let transaction = Txn::new().and_then(Vec::from_iter(puts));
    for _ in 1..ATTEMPTS {
        if etcd.txn(transaction.clone()).await.is_ok() {
            return Ok(());
        }
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    }
    Ok(etcd.txn(transaction).await.map(drop)?)
}
