//! The three ways in which a structure may change: gain a field, lose one, or be replaced.
//!
//! Invariant: a value that an earlier release cannot express is refused there, and never cut to fit,
//! unless its field asks for that with [`Since::if_spoken`].

use std::fmt;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use serde::de::DeserializeOwned;
use serde::ser::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Release;
use crate::release::{has_reached, is_in_use_before, note_conversion};

const TOO_NEW: &str = "an earlier release cannot express this value";

/// A field that release `N` added, anywhere in its structure. In earlier releases it takes no bytes,
/// and reads as the default.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Since<const N: u8, T>(pub T);

impl<const N: u8, T: Serialize + Default + PartialEq> Serialize for Since<N, T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if has_reached::<N>() {
            self.0.serialize(to)
        } else if self.0 == T::default() {
            to.serialize_unit()
        } else {
            Err(S::Error::custom(TOO_NEW))
        }
    }
}

impl<const N: u8, T: Serialize> Since<N, T> {
    /// For `#[serde(serialize_with = ...)]`, on a field of a message that is safe to go without. It is
    /// left out for a peer of an earlier release, so it can be used before its own is active.
    pub fn if_spoken<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if has_reached::<N>() { self.0.serialize(to) } else { to.serialize_unit() }
    }
}

impl<'a, const N: u8, T: Deserialize<'a> + Default> Deserialize<'a> for Since<N, T> {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        if has_reached::<N>() { T::deserialize(from).map(Self) } else { Ok(Self::default()) }
    }
}

impl<const N: u8, T> Deref for Since<N, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<const N: u8, T> DerefMut for Since<N, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<const N: u8, T> From<T> for Since<N, T> {
    fn from(value: T) -> Self {
        Self(value)
    }
}

impl<const N: u8, T: fmt::Debug> fmt::Debug for Since<N, T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The place of a field that release `N` dropped. It holds nothing. In earlier releases a `T` is read
/// and thrown away there, and the default is written.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Until<const N: u8, T>(PhantomData<T>);

impl<const N: u8, T> Until<N, T> {
    pub const GONE: Self = Self(PhantomData);
}

impl<const N: u8, T: Serialize + Default> Serialize for Until<N, T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if has_reached::<N>() { to.serialize_unit() } else { T::default().serialize(to) }
    }
}

impl<'a, const N: u8, T: Deserialize<'a>> Deserialize<'a> for Until<N, T> {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            <()>::deserialize(from)?;
        } else if !has_reached::<N>() {
            T::deserialize(from)?;
            note_conversion();
        }
        Ok(Self::GONE)
    }
}

impl<const N: u8, T> fmt::Debug for Until<N, T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("_")
    }
}

/// A type that took another's place: a whole record, one field, or a tuple of neighbouring fields.
///
/// ```
/// use holdfast_format::{Release, Replaces, replaces};
/// use serde::{Deserialize, Serialize};
///
/// #[derive(PartialEq, Serialize, Deserialize)]
/// #[serde(remote = "Self")]
/// enum Door { Open, Shut, Locked }
///
/// replaces!(Door);
/// impl Replaces for Door {
///     const SINCE: Release = Release::TWO;
///     type Old = (bool, bool);
///
///     fn from_old((is_shut, is_locked): Self::Old) -> Self {
///         if is_locked { Self::Locked } else if is_shut { Self::Shut } else { Self::Open }
///     }
///
///     fn to_old(&self) -> Option<Self::Old> {
///         Some((*self != Self::Open, *self == Self::Locked))
///     }
/// }
///
/// assert!(Release::ONE.decode(&[1, 1]) == Ok(Door::Locked));
/// ```
pub trait Replaces: PartialEq + Sized {
    const SINCE: Release;
    type Old: Clone + Serialize + DeserializeOwned;

    /// It depends on nothing else, since every reader of the bytes must get the same value.
    fn from_old(old: Self::Old) -> Self;

    /// `None` if the old type cannot express this value. An answer that [`Self::from_old`] would not
    /// turn back into this value counts as `None`.
    fn to_old(&self) -> Option<Self::Old>;
}

/// Gives its encoding to a type that implements [`Replaces`], and derives serde's traits with
/// `#[serde(remote = "Self")]`.
#[macro_export]
macro_rules! replaces {
    ($new:ty) => {
        const _: () = {
            use $crate::for_macros::serde::{Deserialize, Deserializer, Serialize, Serializer};

            impl Serialize for $new {
                fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                    $crate::for_macros::serialize(self, to, <$new>::serialize)
                }
            }

            impl<'a> Deserialize<'a> for $new {
                fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
                    $crate::for_macros::deserialize(from, <$new>::deserialize)
                }
            }
        };
    };
}

pub fn serialize<T: Replaces, S: Serializer>(
    value: &T,
    to: S,
    as_new: impl FnOnce(&T, S) -> Result<S::Ok, S::Error>,
) -> Result<S::Ok, S::Error> {
    if !is_in_use_before(T::SINCE) {
        return as_new(value, to);
    }
    let old = value.to_old().filter(|old| T::from_old(old.clone()) == *value);
    old.ok_or_else(|| S::Error::custom(TOO_NEW))?.serialize(to)
}

pub fn deserialize<'a, T: Replaces, D: Deserializer<'a>>(
    from: D,
    as_new: impl FnOnce(D) -> Result<T, D::Error>,
) -> Result<T, D::Error> {
    if !is_in_use_before(T::SINCE) {
        return as_new(from);
    }
    note_conversion();
    T::Old::deserialize(from).map(T::from_old)
}
