//! CBOR (RFC 8949) with numbered kinds and fields, so that builds of different ages can talk.
//!
//! A struct is a map from field numbers to values. A kind is an array of its number and such a map.
//! A reader skips the fields and kinds that it doesn't know. To stay readable by every build:
//!
//! - Give a new field the next number, and a default for peers that don't send it:
//!   `#[cbor(n(7), default)]`.
//! - Never use a number again, nor change its type, once it has been released.
//! - Read a field that is a plain enum with [`known_or_default`].

use minicbor::{Decode, Decoder, Encode, decode};

use crate::varint::{Reader, WireError};

/// Appends one value.
pub fn put(out: &mut Vec<u8>, value: &impl Encode<()>) {
    minicbor::encode(value, out).expect("a vector takes any value");
}

/// Takes one value, which is `None` if it is of a kind that this build doesn't know.
pub fn take<T: for<'b> Decode<'b, ()>>(reader: &mut Reader<'_>) -> Result<Option<T>, WireError> {
    let mut decoder = Decoder::new(reader.clone().rest());
    let value = decode_known(&mut decoder)
        .map_err(|_| WireError::Invalid("a tagged field is missing or malformed"))?;
    reader.bytes(decoder.position())?;
    Ok(value)
}

/// Reads an enum, and gives its default in place of a variant that this build doesn't know.
pub fn known_or_default<'b, C, T: Decode<'b, ()> + Default>(
    decoder: &mut Decoder<'b>,
    _: &mut C,
) -> Result<T, decode::Error> {
    decode_known(decoder).map(Option::unwrap_or_default)
}

fn decode_known<'b, T: Decode<'b, ()>>(
    decoder: &mut Decoder<'b>,
) -> Result<Option<T>, decode::Error> {
    let start = decoder.position();
    match decoder.decode() {
        Err(error) if error.is_unknown_variant() => {
            decoder.set_position(start);
            decoder.skip().map(|()| None)
        }
        known => known.map(Some),
    }
}
