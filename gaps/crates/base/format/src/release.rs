//! Values as postcard, in the shape that they have in one release.
//!
//! Invariant: serde cannot pass a field any context, so the release lies in a thread-local while a
//! value is encoded or decoded, and at no other time. Other encodings, such as JSON, see the latest.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize};

/// A set of shapes, one for every stored or sent structure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Release(u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the value uses something that {0} cannot express")]
pub struct TooNew(pub Release);

/// The bytes are not a value of the type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Garbled;

thread_local! {
    static IN_USE: Cell<Release> = const { Cell::new(Release::LATEST) };
    static HAS_CONVERTED: Cell<bool> = const { Cell::new(false) };
}

/// Whether the release in use is this one or a later.
#[inline]
pub(crate) fn has_reached<const N: u8>() -> bool {
    const { assert!(1 < N && N <= Release::LATEST.0, "no release after the first has that number") };
    IN_USE.get().0 >= N
}

pub(crate) fn is_in_use_before(release: Release) -> bool {
    IN_USE.get() < release
}

pub(crate) fn note_conversion() {
    HAS_CONVERTED.set(true);
}

/// Puts the outer release back, even after a panic.
struct Outer(Release);

impl Drop for Outer {
    #[inline]
    fn drop(&mut self) {
        IN_USE.set(self.0);
    }
}

/// The first that is ever spoken. Everyone writes it until told that a later one is active.
impl Default for Release {
    fn default() -> Self {
        Self::TWO
    }
}

impl Release {
    pub const ONE: Self = Self(1);
    pub const TWO: Self = Self(2);
    pub const THREE: Self = Self(3);
    pub const FOUR: Self = Self(4);
    /// The newest that this build knows. It can express every value.
    pub const LATEST: Self = Self::FOUR;
    /// The oldest that this build speaks.
    pub const PREVIOUS: Self = Self(Self::LATEST.0 - 1);

    /// It may be later than this build knows, as a peer's can be. It then has the latest shapes here.
    pub const fn numbered(number: u8) -> Self {
        Self(number)
    }

    /// Whether a build of this release speaks `other`: its own and the one before, but never release 1.
    pub fn speaks(self, other: Self) -> bool {
        Self::ONE < other && other <= self && self.0 - other.0 <= 1
    }

    /// What builds of these two releases speak to each other, if anything.
    pub fn agreed_with(self, other: Self) -> Option<Self> {
        Some(self.min(other)).filter(|&it| self.speaks(it) && other.speaks(it))
    }

    pub const fn number(self) -> u8 {
        self.0
    }

    /// Oldest first.
    pub fn all() -> impl Iterator<Item = Self> {
        (1..=Self::LATEST.0).map(Self)
    }

    /// The earliest release that can express the value, and its bytes there. Every build that can
    /// hold the value gets the same, so these are the bytes to sign or to hash.
    pub fn earliest_for<T: Serialize + ?Sized>(value: &T) -> (Self, Vec<u8>) {
        let encoded = Self::all().find_map(|it| Some((it, it.encode(value).ok()?)));
        encoded.expect("the latest release can express every value")
    }

    /// This release, or else the first later one that can express the value. Such a value shows that the
    /// later one is active, and can reach a writer before that news does.
    pub fn raised_for<T: Serialize + ?Sized>(self, value: &T) -> Self {
        let mut earlier = (self.0..Self::LATEST.0).map(Self);
        earlier.find(|it| it.size_of(value).is_ok()).unwrap_or(self.max(Self::LATEST))
    }

    #[inline]
    fn during<T>(self, act: impl FnOnce() -> T) -> T {
        let _outer = Outer(IN_USE.replace(self));
        act()
    }

    pub fn encode<T: Serialize + ?Sized>(self, value: &T) -> Result<Vec<u8>, TooNew> {
        self.extend(Vec::with_capacity(128), value)
    }

    /// Adds the value at the end of `bytes`.
    #[inline]
    pub fn extend<T>(self, bytes: Vec<u8>, value: &T) -> Result<Vec<u8>, TooNew>
    where
        T: Serialize + ?Sized,
    {
        self.during(|| postcard::to_extend(value, bytes)).map_err(|_| TooNew(self))
    }

    #[inline]
    pub fn size_of<T: Serialize + ?Sized>(self, value: &T) -> Result<usize, TooNew> {
        self.during(|| postcard::experimental::serialized_size(value)).map_err(|_| TooNew(self))
    }

    /// The bytes must be one value and no more.
    #[inline]
    pub fn decode<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<T, Garbled> {
        let (value, rest) = self.take(bytes)?;
        if rest.is_empty() { Ok(value) } else { Err(Garbled) }
    }

    /// The value at the front, and the bytes after it.
    #[inline]
    pub fn take<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<(T, &'a [u8]), Garbled> {
        self.during(|| postcard::take_from_bytes(bytes)).map_err(|_| Garbled)
    }

    /// For tests that make up values in this release's shape.
    pub fn deserialize<'a, T: Deserialize<'a>, D: Deserializer<'a>>(
        self,
        from: D,
    ) -> Result<T, D::Error> {
        self.during(|| T::deserialize(from))
    }

    /// Whether reading these bytes meets something that has since been dropped or replaced. If not,
    /// their value encodes to the same bytes again.
    pub fn converts<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> bool {
        HAS_CONVERTED.set(false);
        self.take::<T>(bytes).is_ok() && HAS_CONVERTED.get()
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "release {}", self.0)
    }
}
