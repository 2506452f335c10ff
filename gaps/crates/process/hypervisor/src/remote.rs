//! A disk over one NBD connection, which is all that some servers allow.
//!
//! Invariant: a call has many requests in flight, and returns only when all are answered.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use holdfast_nbd::client::{Answer, Client, Error};
use holdfast_nbd::{Command, Errno, Extent};

pub const REQUEST_BYTES: u64 = 256 << 10;
/// The most that is asked about, or zeroed, at once.
pub const SPAN_BYTES: u64 = 1 << 30;
/// For each answer.
const PATIENCE: Duration = Duration::from_secs(120);

pub fn parts(range: Range<u64>, bytes: u64) -> impl Iterator<Item = Range<u64>> {
    range.clone().step_by(bytes as usize).map(move |start| start..range.end.min(start + bytes))
}

/// The answers are in the order of the commands. After a command's failure, the connection can still be used.
pub fn call_all(disk: &mut Client, commands: impl Iterator<Item = Command>) -> Result<Vec<Answer>> {
    (0..).zip(commands).for_each(|(cookie, command)| disk.submit(cookie, command));
    let mut answers = vec![Ok(Answer::Done); disk.in_flight()];
    while disk.in_flight() > 0 {
        let done = disk.wait(PATIENCE)?.ok_or(Error::TimedOut)?;
        answers[done.cookie as usize] = done.result;
    }
    Ok(Result::from_iter(answers).map_err(Error::Failed)?)
}

/// `None` if the disk has answered with an I/O error.
pub fn if_readable<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome.as_ref().map_err(|why| why.downcast_ref()) {
        Err(Some(Error::Failed(failure))) if failure.errno == Errno::Io => Ok(None),
        _ => outcome.map(Some),
    }
}

pub fn read(disk: &mut Client, range: Range<u64>) -> Result<Vec<u8>> {
    let requests =
        parts(range.clone(), REQUEST_BYTES.min(disk.info().maximum_payload.max(1).into()));
    let read =
        |it: Range<u64>| Command::Read { offset: it.start, length: (it.end - it.start) as u32 };
    let answers = call_all(disk, requests.map(read));
    let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
    for answer in answers.with_context(|| format!("at bytes {range:?}"))? {
        let Answer::Data(data) = answer else { unreachable!("a read ended in {answer:?}") };
        bytes.extend_from_slice(&data);
    }
    Ok(bytes)
}

/// Takes some of the front off `rest`, and gives the runs of that which are not known to be zeros.
pub fn take_data_runs(disk: &mut Client, rest: &mut Range<u64>) -> Result<Vec<Range<u64>>> {
    let (first, end) = (rest.start, rest.end.min(rest.start + SPAN_BYTES));
    let length = (end - first) as u32;
    let extents = match disk.info().can_block_status {
        true => disk.block_status(first, length).with_context(|| format!("at byte {first}"))?,
        false => vec![Extent::data(length)],
    };
    let mut runs = Vec::new();
    for Extent { length, flags } in extents {
        let run = rest.start..end.min(rest.start + u64::from(length));
        rest.start = run.end;
        // A hole need not read as zeros: in an overlay, it shows what lies beneath.
        runs.extend((flags & Extent::ZERO == 0 && !run.is_empty()).then_some(run));
    }
    ensure!(rest.start > first, "the server maps nothing at byte {first}");
    Ok(runs)
}
