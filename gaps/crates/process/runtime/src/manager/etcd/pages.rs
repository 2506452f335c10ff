//! Reads all of etcd's keys at one revision, a page at a time.
//!
//! Invariant: no size of map makes a page too large. etcd limits a page by its number of keys and
//! not by its bytes, so that number follows the size of the values, and falls if a page is refused.

use etcd_client::{Error, GetOptions, KvClient};
use holdfast_manager::etcd::{Entry, Revision};

use super::key_of;

const USUAL_BYTES: usize = 4 << 20;
/// Ten times the largest value that etcd takes by default, so that a page of one key always fits.
const LARGEST_BYTES: usize = 16 << 20;
/// etcd counts all the remaining keys for each page, so small pages would be slow.
const MOST_KEYS: usize = 16_384;
/// The code that gRPC gives to a message that is too large, and etcd to a compacted revision.
const OUT_OF_RANGE: i32 = 11;

pub struct Pages {
    kv: KvClient,
    revision: Revision,
    /// `None` after the last page.
    from: Option<Vec<u8>>,
    keys: usize,
}

impl Pages {
    pub fn new(kv: KvClient, revision: Revision) -> Self {
        let kv = kv.max_decoding_message_size(LARGEST_BYTES);
        Self { kv, revision, from: Some(vec![0]), keys: MOST_KEYS }
    }

    /// A page may be empty, if it has to be asked for again.
    pub async fn next(&mut self) -> Result<Option<Vec<Entry>>, Error> {
        let Some(from) = self.from.clone() else { return Ok(None) };
        let options = GetOptions::new().with_from_key().with_limit(self.keys as i64);
        let mut page =
            match self.kv.get(from, Some(options.with_revision(self.revision as i64))).await {
                Err(Error::GRpcStatus(why))
                    if why.code() as i32 == OUT_OF_RANGE && self.keys > 1 =>
                {
                    self.keys = self.keys.div_ceil(8);
                    return Ok(Some(Vec::new()));
                }
                page => page?,
            };
        self.from = page.kvs().last().filter(|_| page.more()).map(|it| [it.key(), &[0]].concat());
        let entry = |kv: etcd_client::KeyValue| Entry {
            key: key_of(&kv),
            modified: kv.mod_revision() as Revision,
            value: kv.into_key_value().1,
        };
        let entries: Vec<_> = page.take_kvs().into_iter().map(entry).collect();
        let bytes: usize = entries.iter().map(Entry::size_bytes).sum();
        let fitting = entries.len() * USUAL_BYTES / bytes.max(1);
        self.keys = fitting.clamp(1, MOST_KEYS.min(self.keys * 2));
        Ok(Some(entries))
    }
}
