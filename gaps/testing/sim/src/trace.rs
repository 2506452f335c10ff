//! One line for each thing that happens.
//!
//! Invariant: tracing only looks. A seed runs the same with it and without it.

use std::fmt::{self, Write};

use holdfast_block::Time;

/// Where the lines go.
pub type Trace<'a> = &'a mut dyn FnMut(&str);

pub(crate) fn line(now: Time, who: &str, what: fmt::Arguments<'_>) -> String {
    let (seconds, nanos) = (now.0 / 1_000_000_000, now.0 % 1_000_000_000);
    let mut line = WithoutPayloads {
        text: format!("{seconds:3}.{nanos:09} {who:8} "),
        in_payload: false,
        escaped: false,
    };
    line.write_fmt(what).expect("a string takes any text");
    line.text
}

/// Leaves out what is between the quotes of a byte string.
struct WithoutPayloads {
    text: String,
    in_payload: bool,
    escaped: bool,
}

impl Write for WithoutPayloads {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for letter in text.chars() {
            if !self.in_payload {
                self.in_payload = letter == '"' && self.text.ends_with(" b");
                self.text.push(letter);
            } else if letter == '"' && !self.escaped {
                self.in_payload = false;
                self.text.push(letter);
            } else {
                self.escaped = letter == '\\' && !self.escaped;
            }
        }
        Ok(())
    }
}

/// Formats nothing unless the run is traced.
macro_rules! trace {
    ($world:expr, $who:expr, $($what:tt)*) => {
        if $world.trace.is_some() {
            let line = $crate::trace::line($world.now, &$who, format_args!($($what)*));
            $world.trace.iter_mut().for_each(|sink| sink(&line));
        }
    };
}
pub(crate) use trace;
