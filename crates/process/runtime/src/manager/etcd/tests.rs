//! Transactions against a real etcd, since the simulator's has no nested ones.

use std::net::{Ipv4Addr, TcpListener};
use std::process::{Child, Command, Stdio};

use etcd_client::GetOptions;
use tempfile::TempDir;

use super::*;

struct LoneMember {
    process: Child,
    kv: KvClient,
    _data: TempDir,
}

impl LoneMember {
    async fn start() -> Self {
        // No other process uses this loopback address, so none takes the ports before etcd does.
        let own = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
        let free = [(); 2].map(|()| TcpListener::bind((own, 0)).unwrap());
        let [url, peer] = free.map(|it| format!("http://{}", it.local_addr().unwrap()));
        let kv = Client::connect([&url], None).await.unwrap().kv_client();
        let (data, mut etcd) = (TempDir::new().unwrap(), Command::new("etcd"));
        etcd.current_dir(&data).stderr(Stdio::null()).args([
            format!("--listen-client-urls={url}"),
            format!("--advertise-client-urls={url}"),
            format!("--listen-peer-urls={peer}"),
            format!("--initial-advertise-peer-urls={peer}"),
            format!("--initial-cluster=default={peer}"),
        ]);
        let process = etcd.spawn().expect("scripts/setup installs etcd");
        let mut member = Self { process, kv, _data: data };
        let deadline = Instant::now() + Duration::from_secs(30);
        while let Err(error) = member.kv.get("any", None).await {
            assert!(Instant::now() < deadline, "etcd has not started: {error}");
            sleep(Duration::from_millis(20)).await;
        }
        member
    }

    /// Whether etcd had the requirements, and the keys that were written.
    async fn transact(&mut self, requires: Guards<'_>, swaps: &[Swap]) -> (bool, String) {
        let before = revision_of(self.kv.get("any", None).await.unwrap().header()).unwrap();
        let answer = self.kv.txn(transaction(owned(requires), swaps.to_vec())).await.unwrap();
        let newer = GetOptions::new().with_all_keys().with_min_mod_revision(before as i64 + 1);
        let written = self.kv.get("", Some(newer)).await.unwrap();
        assert_eq!(revision_of(answer.header()).unwrap(), revision_of(written.header()).unwrap());
        (had_requirements(&answer), written.kvs().iter().map(key_of).collect())
    }
}

impl Drop for LoneMember {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).expect("etcd is our child");
    }
}

type Guards<'a> = &'a [(&'a str, Revision)];

fn owned(guards: Guards) -> Vec<(String, Revision)> {
    guards.iter().map(|&(key, at)| (key.to_owned(), at)).collect()
}

fn put(key: &str, guards: Guards) -> Swap {
    Swap { guards: owned(guards), writes: vec![Change { key: key.into(), value: Some(vec![1]) }] }
}

#[test]
fn a_conflict_on_a_shared_guard_is_told_from_a_diverged_etcd() {
    Runtime::new().unwrap().block_on(async {
        let mut etcd = LoneMember::start().await;
        let at = revision_of(etcd.kv.put("last", "", None).await.unwrap().header()).unwrap();
        let requirements: [(Guards, bool); 5] = [
            (&[], true),
            (&[("last", at - 1)], true),
            (&[("last", at)], true),
            (&[("last", at + 1)], false),
            (&[("last", at), ("absent", 1)], false),
        ];
        let (holds, fails, free) = (("last", at), ("last", 0), ("absent", 0));
        let batches = [
            (vec![], ""),
            (vec![put("a", &[holds])], "a"),
            (vec![put("a", &[fails])], ""),
            (vec![put("a", &[holds]), put("b", &[holds, ("absent", 0)])], "ab"),
            (vec![put("a", &[holds, fails]), put("b", &[fails])], ""),
            (vec![put("a", &[holds, fails]), put("b", &[holds])], "b"),
            (vec![put("a", &[holds]), put("b", &[holds, fails])], "a"),
            (vec![put("a", &[free, holds]), put("b", &[fails, holds]), put("c", &[])], "ac"),
            (vec![put("a", &[free, fails]), put("b", &[holds, fails]), put("c", &[])], "c"),
            (
                Vec::from_iter(
                    (0..119).map(|it| put(&it.to_string(), &[fails, holds])).chain([put("c", &[])]),
                ),
                "c",
            ),
        ];
        for (requires, has_them) in requirements {
            for (swaps, written) in &batches {
                let expected = (has_them, if has_them { written } else { "" }.to_owned());
                assert_eq!(
                    etcd.transact(requires, swaps).await,
                    expected,
                    "{requires:?} {swaps:?}"
                );
            }
        }
    });
}
