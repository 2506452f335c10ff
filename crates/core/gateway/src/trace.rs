//! A trial: every request's class and waits, to a file for each thread.
use std::cell::RefCell;
use std::io::{BufWriter, Write};
thread_local! {
    static OUT: RefCell<Option<BufWriter<std::fs::File>>> = RefCell::new(std::env::var("HF_TRACE").ok().map(|dir| {
        BufWriter::with_capacity(16 << 10, std::fs::File::create(format!("{dir}/{}-{:?}", std::process::id(), std::thread::current().id())).unwrap())
    }));
}
pub fn put(args: std::fmt::Arguments) {
    OUT.with_borrow_mut(|it| it.as_mut().map(|it| writeln!(it, "{args}")));
}
