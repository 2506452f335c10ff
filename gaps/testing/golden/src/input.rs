//! Turns a fuzzer's bytes into values of any type that serde can read.
//!
//! Invariant: nearly all bytes make a value, and most numbers are small or at an edge. Decoding
//! with postcard instead would spend nearly every run on a bad tag or length.

use std::collections::BTreeSet;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};

const MOST_STEPS: usize = 200;
/// In all the lists of one input, so that nested ones cannot multiply.
const MOST_ELEMENTS: usize = 4096;
const LONGEST_FILL: u64 = 1 << 17;
/// So that a list of them stays near the size that an HTTP request can have.
const LONGEST_WORD: u64 = 300;

pub struct Input<'a> {
    bytes: &'a [u8],
    /// Numbers that could never be guessed, such as ids.
    pub known: Vec<u64>,
    /// Likewise. If there are any, most text is one of them.
    pub words: Vec<String>,
    elements_left: usize,
    /// Kept only if it is asked for.
    pub(crate) met: Option<BTreeSet<Met>>,
}

/// A struct that has been made, or one variant of an enum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Met {
    pub name: &'static str,
    /// Its fields, or all its variants.
    pub parts: &'static [&'static str],
    pub variant: Option<usize>,
}

impl Met {
    pub fn kind(&self) -> &'static str {
        if self.variant.is_some() { "enum" } else { "struct" }
    }
}

impl<'a> Input<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            known: Vec::new(),
            words: Vec::new(),
            elements_left: MOST_ELEMENTS,
            met: None,
        }
    }

    pub fn knowing(self, known: Vec<u64>) -> Self {
        Self { known, ..self }
    }

    pub fn value<T: DeserializeOwned>(&mut self) -> Option<T> {
        T::deserialize(self).ok()
    }

    pub fn is_used_up(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Values, until the bytes end.
    pub fn steps<T: DeserializeOwned>(mut self) -> impl Iterator<Item = T> {
        let next = move || (!self.is_used_up()).then(|| self.value());
        std::iter::from_fn(next).take(MOST_STEPS).flatten()
    }

    fn meet(&mut self, met: Met) {
        self.met.iter_mut().for_each(|all| _ = all.insert(met));
    }

    fn take(&mut self, most: usize) -> &'a [u8] {
        self.bytes.split_off(..most.min(self.bytes.len())).expect("it is that long")
    }

    fn word(&mut self, bytes: usize) -> u64 {
        self.take(bytes).iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }

    fn number(&mut self) -> u64 {
        let code = self.word(1);
        let low = code % 8;
        match code {
            ..0x80 => low,
            0x80..0xb0 => self.word(1),
            0xb0..0xc0 => self.word(2),
            0xc0..0xd0 => self.word(1) << 9,
            0xd0..0xd8 => 1 << (self.word(1) % 64),
            0xd8..0xe0 => (1 << (self.word(1) % 64)) - 1,
            0xe0..0xe8 => u64::MAX - low,
            0xe8..0xf0 => u64::MAX << (self.word(1) % 64),
            0xf0..0xf8 if !self.known.is_empty() => self.known[low as usize % self.known.len()],
            _ => self.word(8),
        }
    }

    /// Of a list or a map.
    fn length(&mut self) -> usize {
        let length = match self.word(1) {
            code @ ..0xf8 => code as usize % 4,
            _ => self.number() as usize,
        };
        let length = length.min(self.elements_left);
        self.elements_left -= length;
        length
    }

    /// Short ones are spelt out, and long ones repeat a byte.
    fn string(&mut self, longest: u64) -> Vec<u8> {
        match self.number() {
            length @ ..256 => self.take(length as usize).to_vec(),
            length => vec![self.word(1) as u8; length.min(longest) as usize],
        }
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number() as _)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Input<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8, deserialize_u16 visit_u16,
        deserialize_u32 visit_u32, deserialize_u64 visit_u64, deserialize_u128 visit_u128,
        deserialize_i64 visit_i64,
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 f32 f64 char unit unit_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("the fuzzer's input cannot make this type yet")
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.word(1) % 2 == 1)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.word(1) % 2 == 1 { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let longest = match (!self.words.is_empty()).then(|| self.word(1) as usize) {
            Some(code @ ..0xc0) => return visitor.visit_str(&self.words[code % self.words.len()]),
            Some(_) => LONGEST_WORD,
            None => LONGEST_FILL,
        };
        visitor.visit_str(&String::from_utf8_lossy(&self.string(longest)))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.string(LONGEST_FILL))
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.length();
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Elements { left: self.length(), input: self })
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        left: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Elements { input: self, left })
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.meet(Met { name, parts: fields, variant: None });
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.word(1) as u32 % variants.len() as u32;
        self.meet(Met { name, parts: variants, variant: Some(index as usize) });
        visitor.visit_enum(Variant { input: self, index, name: variants[index as usize] })
    }
}

struct Elements<'a, 'b> {
    input: &'a mut Input<'b>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.input).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.input)
    }
}

struct Variant<'a, 'b> {
    input: &'a mut Input<'b>,
    index: u32,
    name: &'static str,
}

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.input)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.input.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.input.deserialize_struct(self.name, fields, visitor)
    }
}

/// Any number chooses one, unless there are none.
pub fn pick<T>(choices: &[T], nth: impl Into<usize>) -> Option<&T> {
    choices.get(nth.into() % choices.len().max(1))
}
