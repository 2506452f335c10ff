//! Cores that an operator has set aside for one process's workers.
//!
//! Invariant: only workers stay pinned. A thread inherits its parent's core, so one that a worker
//! starts for lasting work begins with [`unpin`].

use std::collections::BTreeSet;
use std::str::FromStr;
use std::{io, thread};

use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// At least one, written as `taskset -c` takes them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(pub(super) Vec<usize>);

impl FromStr for Cores {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |text: &str| text.parse().ok().filter(|&core| core < CpuSet::MAX_CPU);
        let range = |text: &str| {
            let (first, last) = text.split_once('-').unwrap_or((text, text));
            Some(number(first)?..=number(last)?).filter(|range| !range.is_empty())
        };
        let parts = text.split([',', ' ']).filter(|part| !part.is_empty());
        let ranges = parts.map(range).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty());
        let ranges = ranges.ok_or_else(|| {
            format!("give the numbers of cores, below {}, such as 2,3 or 8-11", CpuSet::MAX_CPU)
        })?;
        Ok(Self(Vec::from_iter(BTreeSet::from_iter(ranges.into_iter().flatten()))))
    }
}

impl Cores {
    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }

    /// Fails unless the kernel lets this process use every one.
    pub fn check(&self) -> io::Result<()> {
        let try_each = || self.0.iter().try_for_each(|&core| pin(core));
        thread::scope(|scope| scope.spawn(try_each).join().expect("it does not panic"))
    }
}

pub(super) fn pin(core: usize) -> io::Result<()> {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only).map_err(|error| {
        io::Error::other(format!(
            "cannot run on core {core}: {error}. Dedicate only cores that this machine has, \
             and that the process's control group allows"
        ))
    })
}

/// Lets this thread run wherever the main thread may.
pub(crate) fn unpin() {
    // Where this is refused, no thread has been pinned either.
    let _ = sched_getaffinity(Some(getpid())).and_then(|all| sched_setaffinity(None, &all));
}

#[cfg(test)]
mod tests {
    use rustix::thread::sched_getcpu;

    use super::*;

    #[test]
    fn lists_are_read_as_taskset_and_systemd_write_them() {
        for text in ["2-4,7", "7, 2-4", "2 3 4 7", "2-3,3-4,7,"] {
            assert_eq!(text.parse(), Ok(Cores(vec![2, 3, 4, 7])), "{text}");
        }
        for text in ["", ",", "4-2", "-1", "1-", "two", "0-99999999999", "1024"] {
            assert!(text.parse::<Cores>().unwrap_err().contains("such as"), "{text}");
        }
    }

    #[test]
    fn a_core_that_the_machine_lacks_is_named() {
        assert!(Cores(vec![sched_getcpu()]).check().is_ok());
        let error = Cores(vec![sched_getcpu(), 1023]).check().unwrap_err();
        assert!(error.to_string().contains("core 1023"), "{error}");
    }

    #[test]
    fn a_pinned_threads_child_can_leave_its_core() {
        let all = sched_getaffinity(None).unwrap();
        let child = || {
            unpin();
            sched_getaffinity(None).unwrap()
        };
        let parent = move || pin(sched_getcpu()).map(|()| thread::spawn(child).join().unwrap());
        assert_eq!(thread::spawn(parent).join().unwrap().unwrap(), all);
    }
}
