//! A stolen authority, and the order of credentials.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use holdfast_trust::{Authority, Chain, Credential, Presented, Serial, Terms, Trust};

fn issue(authority: &Authority, identity: &str) -> Credential {
    authority.issue(&identity.parse().unwrap(), &Terms::default()).unwrap()
}

fn trust(own: &Credential, revoked: &[Serial]) -> Arc<Trust> {
    Arc::new(Trust { own: own.clone(), revoked: BTreeSet::from_iter(revoked.iter().copied()) })
}

fn chain_from(authority: &Authority) -> Chain {
    let renewal = trust(&issue(authority, "admin-a"), &[]).renewal(&[0; 32]).unwrap();
    renewal.chain.into_iter().map(Into::into).collect()
}

#[test]
fn revoking_any_link_of_a_chain_ends_its_connections_and_tokens() {
    let (dir, loot) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let first = Authority::create(dir.path()).unwrap();
    let (stolen, old_manager) = (first.serial(), issue(&first, "manager-0"));
    fs::copy(dir.path().join("secrets.pem"), loot.path().join("secrets.pem")).unwrap();
    let middle = Authority::open(loot.path()).unwrap().rotate().unwrap();
    let links = [stolen, middle.serial()];
    let (thiefs, second) = (middle.rotate().unwrap(), first.rotate().unwrap());
    let manager = issue(&second, "manager-0");

    for (authority, survives) in [(&thiefs, false), (&second, true)] {
        for link in links {
            let (chain, before) = (chain_from(authority), trust(&manager, &[]));
            let asker = before.judge(&chain).unwrap();
            let token = before.token_for(&asker, Duration::MAX).unwrap().token;
            assert!(trust(&old_manager, &[]).judge_token(&token).is_ok());
            let mut open = Presented::new(&trust(&old_manager, &[]), chain.clone()).unwrap();

            let after = trust(&manager, &[link]);
            assert_eq!(after.judge(&chain).is_ok(), survives);
            assert_eq!(after.judge_token(&token).is_ok(), survives);
            assert_eq!(open.review(&after).is_ok(), survives);
        }
    }
}

#[test]
fn a_serial_is_higher_than_one_that_a_wrong_clock_made() {
    let dir = tempfile::tempdir().unwrap();
    issue(&Authority::create(dir.path()).unwrap(), "admin-a");
    // Release 2 made serials of the date. This one is of the year 2096.
    let mut highest = Serial(1 << 62 | 4_000_000_000_000 << 20);
    fs::write(dir.path().join(format!("issued/{highest}.pem")), "").unwrap();
    for _ in 0..3 {
        let authority = Authority::open(dir.path()).unwrap().rotate().unwrap();
        for _ in 0..3 {
            let serial = issue(&authority, "admin-a").certificate.serial;
            assert!(serial > std::mem::replace(&mut highest, serial));
        }
    }
}

#[test]
fn commands_that_overlap_give_out_rising_serials() {
    let (dir, given) = (tempfile::tempdir().unwrap(), std::sync::Mutex::new(Vec::new()));
    Authority::create(dir.path()).unwrap();
    std::thread::scope(|threads| {
        for _ in 0..4 {
            threads.spawn(|| {
                let authority = Authority::open(dir.path()).unwrap();
                for _ in 0..10 {
                    let serial = issue(&authority, "admin-a").certificate.serial;
                    given.lock().unwrap().push(serial);
                }
            });
        }
    });
    assert!(given.into_inner().unwrap().is_sorted());
}
