//! Command lines, sizes, durations, ids, libvirt's descriptions, and the notes that gateways keep of guests.
//!
//! Invariant: what is accepted means the same when it has been written out and read again.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use clap::Parser;
use holdfast::{Cli, units};
use holdfast_block::VolumeId;
use holdfast_gateway::Program;
use holdfast_map::AttachmentId;
use holdfast_runtime::Cores;
use holdfast_runtime::gateway::{Ledger, recall_notes};
use holdfast_wire::notice::Serial;

const LONGEST_NOTE_BYTES: usize = 248;

/// The first byte says what the rest is. It is text, so that the corpus can start from real examples.
pub fn run(bytes: &[u8]) {
    let Some((&kind, rest)) = bytes.split_first() else { return };
    let text = &*String::from_utf8_lossy(rest);
    match kind {
        b'$' => drop(Cli::try_parse_from(text.split(' ')).map_err(|it| it.to_string())),
        b'x' => drop(holdfast_hypervisor::socket_disks(text)),
        b'n' => recall(text),
        _ => {
            if let Ok(bytes) = units::parse_size(text) {
                assert_eq!(units::parse_size(&bytes.to_string()), Ok(bytes));
            }
            if let Ok(time) = units::parse_duration(text) {
                let written = format!("{}s {}ns", time.as_secs(), time.subsec_nanos());
                assert_eq!(units::parse_duration(&written), Ok(time));
            }
            let _ = (units::parse_new_size(text), text.parse().map(units::date));
            let _ = (text.parse::<Cores>(), AttachmentId::split(text));
            reread::<VolumeId>(text);
            reread::<AttachmentId>(text);
            reread::<Serial>(text);
            reread::<holdfast_nbd::client::Uri>(text);
        }
    }
}

fn reread<T: FromStr + Display + Debug + PartialEq>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

fn recall(text: &str) {
    let (_file, path) = crate::config::in_memory(&[]);
    let ledger = Ledger::create(&path).unwrap();
    let fits = |line: &&str| (1..=LONGEST_NOTE_BYTES).contains(&line.len()) && !line.contains('\0');
    text.lines().filter(fits).for_each(|line| ledger.put(None, line).unwrap());
    let before = ledger.after("");
    let notes = recall_notes(&ledger, |_| Ok(Program::Other));

    let ledger = Ledger::open(&path).unwrap().expect("nothing has damaged it");
    match notes {
        Ok(notes) => assert_eq!(recall_notes(&ledger, |_| Ok(Program::Other)).unwrap(), notes),
        Err(_) => assert_eq!(ledger.after(""), before),
    }
}
