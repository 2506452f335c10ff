//! A window of work under way, and the line of those who wait for it.
//!
//! Invariant: reads and writes never share one.

use holdfast_block::VolumeId;
use holdfast_share::{Line, Window};

use crate::timers::RouteUser;

/// The two use different halves of a link, and take very different times.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Read,
    Write,
}

pub struct Gate {
    pub window: Window,
    pub line: Line<VolumeId, RouteUser>,
}

impl Gate {
    /// One for each direction.
    pub fn pair(size: u32) -> [Self; 2] {
        [(); 2].map(|()| Self { window: Window::new(size), line: Line::default() })
    }
}
