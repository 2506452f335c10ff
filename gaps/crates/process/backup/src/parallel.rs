//! Working on several files at once.
//!
//! Invariant: results come in order, and few wait in memory. Nothing is taken from a source that has failed,
//! and nothing follows an error, so no result can pass for the successor of one that is missing.

use std::collections::VecDeque;
use std::panic::resume_unwind;
use std::thread::Scope;

use anyhow::Result;

/// S3 gives each connection only a small part of a network's speed.
const WIDTH: usize = 8;

/// Ends with the first error, and drops its source there.
pub fn until_error<T>(items: impl Iterator<Item = Result<T>>) -> impl Iterator<Item = Result<T>> {
    let mut source = Some(items);
    std::iter::from_fn(move || {
        let item = source.as_mut()?.next();
        if !matches!(item, Some(Ok(_))) {
            source = None;
        }
        item
    })
}

/// As [`Iterator::map`], but it works ahead on other threads.
pub fn map<'scope, T: Send + 'scope, U: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<U> + Copy + Send + 'scope,
) -> impl Iterator<Item = Result<U>> {
    and_then(scope, items.into_iter().map(Ok), work)
}

/// Likewise, from a source that can fail.
pub fn and_then<'scope, T: Send + 'scope, U: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    items: impl Iterator<Item = Result<T>>,
    work: impl Fn(T) -> Result<U> + Copy + Send + 'scope,
) -> impl Iterator<Item = Result<U>> {
    let (mut items, mut running) = (until_error(items), VecDeque::new());
    until_error(std::iter::from_fn(move || {
        for item in items.by_ref().take(WIDTH - running.len()) {
            running.push_back(scope.spawn(move || item.and_then(work)));
        }
        Some(running.pop_front()?.join().unwrap_or_else(|panic| resume_unwind(panic)))
    }))
}
