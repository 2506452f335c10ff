//! TRIAL
#![allow(missing_docs, clippy::all)]
use std::collections::BTreeMap;
use std::sync::{Mutex, Once, OnceLock};
use holdfast_wire::{Message, peer::*, stream::*};
static COUNTS: Mutex<BTreeMap<&'static str, u64>> = Mutex::new(BTreeMap::new());
pub fn flag(bit: u32) -> bool {
    static F: OnceLock<u64> = OnceLock::new();
    *F.get_or_init(|| std::env::var("TRIAL").ok().and_then(|it| it.parse().ok()).unwrap_or(0)) >> bit & 1 == 1
}
pub fn count(what: &'static str) {
    static O: Once = Once::new();
    O.call_once(|| { if let Ok(dir) = std::env::var("TRIAL_DIR") { std::thread::spawn(move || loop {
        std::thread::sleep(std::time::Duration::from_millis(200));
        let text: String = COUNTS.lock().unwrap().iter().map(|(k, v)| format!("{k} {v}\n")).collect();
        let p = format!("{dir}/{}", std::process::id());
        std::fs::write(format!("{p}.t"), text).ok(); std::fs::rename(format!("{p}.t"), format!("{p}.c")).ok();
    }); } });
    *COUNTS.lock().unwrap().entry(what).or_default() += 1;
}
pub fn message(m: &Message) {
    count(match m {
        Message::Ping{..} => "m.ping", Message::Pong{..} => "m.pong",
        Message::ToPrimary(it) => match it.request { Request::Write(_) => "m.write", Request::Check{..} => "m.check", Request::Locate{..} => "m.locate", Request::Read{..} => "m.read", _ => "m.toprimary" },
        Message::ToLane(it) => match it.reply { Reply::Progress(_) => "m.progress", Reply::Checked{..} => "m.checked", _ => "m.tolane" },
        Message::Peer(it) => match &it.body { Body::Order{order: Order::Append{..},..} => "m.append", Body::Order{..} => "m.order", Body::Ack{..} => "m.ack", _ => "m.peer" },
        Message::ToManager(_) | Message::FromManager(_) => "m.manager",
        Message::Notice(_) => "m.notice", Message::Challenge{..} => "m.challenge", Message::LivenessProof{..} => "m.proof",
        Message::RollCall{..} | Message::Heard{..} => "m.rollcall", Message::Hail{..} => "m.hail", Message::Hailed{..} => "m.hailed", _ => "m.other",
    })
}
