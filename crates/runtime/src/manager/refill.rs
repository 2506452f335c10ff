//! Writes a backup into an empty etcd, many transactions' worth.
//!
//! Invariant: from the first transaction until the last, one record is such that managers refuse
//! the map. So none acts on a part of it, and a restore that was cut can be run again.

use etcd_client::{Client, DeleteOptions, Error, GetOptions, Txn, TxnOp};
use holdfast_manager::backup::{self, Plan, UNFINISHED};
use holdfast_manager::etcd::Change;

use super::backup::BackupError;
use super::etcd::connect_options;
use crate::EtcdAccess;

/// Within etcd's default limits of 128 operations and 1.5 MiB.
const BATCH_RECORDS: usize = 100;
const BATCH_BYTES: usize = 512 << 10;

pub fn write(access: &EtcdAccess, plan: Plan) -> Result<(), BackupError> {
    let options = connect_options(access)?.with_timeout(std::time::Duration::from_secs(30));
    let runtime = crate::http_server::worker("etcd").map_err(super::StartError::from)?;
    let outcome = runtime.block_on(async {
        let mut etcd = Client::connect(&access.endpoints, Some(options)).await?;
        if holds_a_map(&mut etcd, &plan.last.key).await? {
            return Ok(Err(BackupError::NotEmpty));
        }
        fill(&mut etcd, plan).await.map(Ok)
    });
    outcome.map_err(Box::new)?
}

async fn holds_a_map(etcd: &mut Client, last_key: &str) -> Result<bool, Error> {
    if etcd.get(last_key, None).await?.kvs().iter().any(|kv| kv.value() == UNFINISHED) {
        return Ok(false);
    }
    let all = Some(GetOptions::new().with_all_keys().with_keys_only());
    let found = etcd.kv_client().max_decoding_message_size(usize::MAX).get("", all).await?;
    Ok(found.kvs().iter().any(|kv| kv.key_str().is_ok_and(backup::is_part_of_a_map)))
}

async fn fill(etcd: &mut Client, plan: Plan) -> Result<(), Error> {
    let last_key = plan.last.key.as_bytes();
    let all_but_last = [
        TxnOp::delete([0], Some(DeleteOptions::new().with_range(last_key))),
        TxnOp::delete([last_key, &[0]].concat(), Some(DeleteOptions::new().with_from_key())),
    ];
    etcd.put(last_key, UNFINISHED, None).await?;
    etcd.txn(Txn::new().and_then(all_but_last)).await?;

    let (mut batch, mut bytes) = (Vec::new(), 0);
    for Change { key, value } in plan.records.into_iter().chain([plan.last]) {
        let value = value.expect("a plan deletes nothing");
        if batch.len() == BATCH_RECORDS || (bytes > 0 && bytes + value.len() > BATCH_BYTES) {
            etcd.txn(Txn::new().and_then(std::mem::take(&mut batch))).await?;
            bytes = 0;
        }
        bytes += value.len();
        batch.push(TxnOp::put(key, value, None));
    }
    etcd.txn(Txn::new().and_then(batch)).await.map(drop)
}
