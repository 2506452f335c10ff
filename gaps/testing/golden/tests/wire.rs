//! A frozen release's messages keep their bytes, since its processes run beside the next one's.

use holdfast_golden::values;
use holdfast_wire::{Message, control, notice, peer, relay, stream};

#[test]
fn golden_bytes() {
    values::<Message>("wire-message");
}

/// Their rarest variants need values of their own.
#[test]
fn golden_bytes_of_the_data_path() {
    values::<stream::ToPrimary>("wire-to-primary");
    values::<stream::ToLane>("wire-to-lane");
    values::<peer::Envelope>("wire-peer");
    values::<relay::Relay>("wire-relay");
}

#[test]
fn golden_bytes_of_the_control_plane() {
    values::<control::ToManager>("wire-to-manager");
    values::<control::FromManager>("wire-from-manager");
    values::<notice::Notice>("wire-notice");
}
