//! A process has one clock, which its first keyring sets. So this test has a process to itself.

use std::fs;
use std::time::Duration;

use holdfast_trust::{Authority, Keyring, Terms, unix_time};

/// By its note, the process last ran three years before what the machine's clock now says.
#[test]
fn a_start_goes_by_the_date_that_the_last_one_noted() {
    let dir = tempfile::tempdir().unwrap();
    let (file, note) = (dir.path().join("own.pem"), dir.path().join("server-a.clock"));
    let authority = Authority::create(dir.path()).unwrap();
    let terms = Terms { valid_for: Duration::ZERO, ..Terms::default() };
    authority.issue(&"server-a".parse().unwrap(), &terms).unwrap().save(&file).unwrap();
    let day = unix_time() / (24 * 3600) - 1000;
    fs::write(&note, format!("{day}\n")).unwrap();
    std::thread::sleep(Duration::from_secs(2));

    let keyring = Keyring::open(&file, dir.path()).unwrap();
    assert!(keyring.certificate().has_expired());
    let own = keyring.trust().renewal(&[0; 32]).unwrap();
    assert_eq!(keyring.trust().judge_renewal(own, &[0; 32]).map(drop), Ok(()));
    let noted = fs::read_to_string(&note).unwrap();
    let days: Vec<u64> = noted.lines().map(|it| it.parse().unwrap()).collect();
    assert!(matches!(days[..], [trusted, doubted] if trusted == day && doubted >= day + 1000));
}
