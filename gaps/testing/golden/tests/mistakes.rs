//! The check notices each wrong way to change a stored type, and allows each right way.

use holdfast_format::{Since, Until};
use holdfast_golden::values;
use serde::{Deserialize, Serialize};

macro_rules! example {
    ($(#[$mark:meta])* $test:ident: { $($field:tt)* } [$($variant:ident),*]) => {
        #[test]
        $(#[$mark])*
        fn $test() {
            #[derive(Serialize, Deserialize)]
            struct Example { $($field)* }
            #[derive(Serialize, Deserialize)]
            enum Kind { $($variant),* }
            values::<Example>("example");
        }
    };
}

example!(unchanged: { a: u32, b: u32, kind: Kind } [X, Y]);
example!(renamed: { first: u32, b: u32, kind: Kind } [X, Z]);
example!(added_to: { a: u32, new: Since<2, u8>, b: u32, kind: Kind } [X, Y, Z]);
example!(dropped_from: { a: Until<2, u32>, b: u32, kind: Kind } [X, Y]);
example!(#[should_panic(expected = "Wrap a new field in `Since`")]
    a_plain_new_field: { a: u32, b: u32, kind: Kind, new: bool } [X, Y]);
example!(#[should_panic(expected = "no longer decodes")]
    a_deleted_field: { a: u32, kind: Kind } [X, Y]);
example!(#[should_panic(expected = "has moved")]
    swapped_fields: { b: u32, a: u32, kind: Kind } [X, Y]);
example!(#[should_panic(expected = "has moved")]
    an_inserted_variant: { a: u32, b: u32, kind: Kind } [X, Z, Y]);
