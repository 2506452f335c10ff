//! Power cuts beneath the real drive: every route by which a barrier or FUA reaches the kernel, on
//! every kind of medium, at queue depths from 1 to 128. The volatile cache is not our code.
//!
//! Invariant: a test passes only if the drive took the route that the test is named for.
//!
//! To test a new route, give it an arm in [`way_to`] and a test that names it.

mod medium;
mod writer;

use anyhow::{Context, Result, ensure};
use holdfast_campaign::shell;
use holdfast_drive::real::{self, Engine};
use holdfast_drive::{Kind, Route};
use medium::{DRIVE_BYTES, Medium, Stack};
use writer::{Pattern, Writer};

const DEPTHS: [usize; 8] = [1, 2, 4, 8, 16, 32, 64, 128];

/// What makes a drive take `route`: the engine, and the requests that it is given.
fn way_to(route: Route) -> (Engine, Pattern) {
    match route {
        Route::RingFsync => (Engine::Ring, Pattern::RareBarriers),
        Route::RingDsync => (Engine::Ring, Pattern::Fua),
        Route::Flusher => (Engine::Ring, Pattern::FrequentBarriers),
        Route::Pool => (Engine::Threads, Pattern::RareBarriers),
        Route::PoolDsync => (Engine::Threads, Pattern::Fua),
        Route::InlineDsync => (Engine::Inline, Pattern::Fua),
        Route::Inline => (Engine::Inline, Pattern::RareBarriers),
    }
}

fn cut_beneath(route: Route, (engine, pattern): (Engine, Pattern), media: &[Medium]) -> Result<()> {
    for &medium in media.iter().filter(|medium| medium.is_available()) {
        for depth in DEPTHS {
            let mut stack = Stack::build(medium)?;
            let mut drive = real::open(stack.path(), Some(engine))?;
            let syncs = Writer::new(&mut *drive, pattern, depth)
                .write_through_a_cut(&mut stack)
                .with_context(|| format!("{pattern:?} on {medium:?} at depth {depth}"))?;
            let taken = drive.syncs(route);
            ensure!(
                taken >= syncs,
                "on {medium:?} at depth {depth}, only {taken} of {syncs} syncs took {route:?}"
            );
        }
    }
    Ok(())
}

fn cut_on_every_medium(route: Route) -> Result<()> {
    cut_beneath(route, way_to(route), &Medium::ALL)
}

#[test]
fn a_busy_rings_barriers_survive_a_cut() -> Result<()> {
    cut_on_every_medium(Route::RingFsync)
}

#[test]
fn the_flushers_barriers_survive_a_cut() -> Result<()> {
    cut_on_every_medium(Route::Flusher)
}

#[test]
fn the_thread_pools_barriers_survive_a_cut() -> Result<()> {
    cut_on_every_medium(Route::Pool)
}

#[test]
fn inline_barriers_survive_a_cut() -> Result<()> {
    cut_on_every_medium(Route::Inline)
}

/// FUSE is not trusted with `RWF_DSYNC`, so there each write is followed by a sync `on_fuse`.
fn cut_fua_writes(route: Route, on_fuse: Route) -> Result<()> {
    cut_beneath(route, way_to(route), &[Medium::Device, Medium::Ext4File])?;
    cut_beneath(on_fuse, way_to(route), &[Medium::FuseFile])
}

#[test]
fn the_rings_fua_writes_survive_a_cut() -> Result<()> {
    cut_fua_writes(Route::RingDsync, Route::RingFsync)
}

#[test]
fn the_thread_pools_fua_writes_survive_a_cut() -> Result<()> {
    cut_fua_writes(Route::PoolDsync, Route::Pool)
}

#[test]
fn inline_fua_writes_survive_a_cut() -> Result<()> {
    cut_fua_writes(Route::InlineDsync, Route::Inline)
}

/// A drive file that vanished in a cut would take every saved write with it.
#[test]
fn a_new_drive_file_survives_a_cut() -> Result<()> {
    if !Medium::Ext4File.is_available() {
        return Ok(());
    }
    let mut stack = Stack::build(Medium::Ext4File)?;
    let path = stack.path().with_file_name("new");
    holdfast_drive::create(&path, DRIVE_BYTES, Kind::File)?;
    stack.cut_power();
    let replay_and_read = r#"e2fsck -y "$1" >&2; debugfs -R 'cat new' "$1" | wc -c"#;
    assert_eq!(shell::script(replay_and_read, [stack.image()])?.trim(), DRIVE_BYTES.to_string());
    Ok(())
}
