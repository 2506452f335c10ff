//! The thread that looks at the whole fleet, so that the core's never has to.
//!
//! Invariant: every look comes back, and the core hands out one at a time.

use std::sync::mpsc;
use std::{io, thread};

use holdfast_manager::Look;

use super::inbox::{Input, Sender};
use crate::now;

pub struct Looker(mpsc::SyncSender<Look>);

impl Looker {
    pub fn start(core: Sender) -> io::Result<Self> {
        let (sender, looks) = mpsc::sync_channel::<Look>(1);
        thread::Builder::new().name("looks".into()).spawn(move || {
            for look in looks {
                let began = now();
                let findings = Box::new(look.take());
                core.send_blocking(Input::Findings(findings, now() - began));
            }
        })?;
        Ok(Self(sender))
    }

    pub fn send(&self, look: Look) {
        self.0.try_send(look).expect("the last look has come back");
    }
}
