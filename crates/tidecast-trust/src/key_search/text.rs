//! Finds the text in any bytes, and undoes one layer of each way to write bytes as text.
//!
//! Nothing here knows what a key looks like. What is decoded is searched again, so the layers may come in any order,
//! and a wrong guess costs only time.

use memchr::memmem::find_iter;

use super::decoded::{Decoded, Tell};
use super::digits::{self, Alphabet};
use super::escapes;
use super::stretches::Stretches;

/// Bytes are judged so many at a time, which the compiler does with a few vector instructions.
const BLOCK: usize = 16;
/// No key or certificate in PEM is longer.
const LONGEST_PEM: usize = 16 << 10;
/// A stretch of text takes in so many bytes on each side, and so reaches over what a pack puts between its strings.
const MARGIN: usize = 4 * BLOCK;

pub(super) fn decode(bytes: &[u8], tell: Tell) {
    let [mut narrow, mut little_endian, mut big_endian] = <[Stretches; 3]>::default();
    for (nth, block) in bytes.as_chunks::<BLOCK>().0.iter().enumerate() {
        let number = u128::from_le_bytes(*block);
        if number & u128::from_le_bytes([0x80; BLOCK]) != 0 || number == 0 {
            continue;
        }
        let even_bytes = u128::MAX / 0xffff * 0xff;
        let (stretches, letters) = match (number & even_bytes, number & !even_bytes) {
            (_, 0) => (&mut little_endian, BLOCK / 2),
            (0, _) => (&mut big_endian, BLOCK / 2),
            _ => (&mut narrow, BLOCK),
        };
        if usize::from(block.iter().map(|byte| u8::from(is_text(*byte))).sum::<u8>()) == letters {
            stretches.add(nth * BLOCK..(nth + 1) * BLOCK, MARGIN, bytes);
        }
    }
    for stretch in narrow.0 {
        let text = &bytes[stretch];
        escapes::undo(text).iter().for_each(|plain| tell(Decoded::Bytes(plain)));
        digits::decode(text, Alphabet::Base64, tell);
        digits::decode(text, Alphabet::Hex, tell);
    }
    for (low_byte, stretches) in [little_endian, big_endian].into_iter().enumerate() {
        for stretch in stretches.0 {
            let letters = bytes[stretch].iter().skip(low_byte).step_by(2);
            tell(Decoded::Bytes(&Vec::from_iter(letters.copied())));
        }
    }
    in_armour(bytes, tell);
}

/// PEM says where its base64 is, so its lines may be of any width, and lie anywhere.
fn in_armour(bytes: &[u8], tell: Tell) {
    for start in find_iter(bytes, "-----BEGIN ") {
        let block = &bytes[start..bytes.len().min(start + LONGEST_PEM)];
        let mut dashes = find_iter(block, "-----").skip(1);
        if let Some((open, close)) = dashes.next().zip(dashes.next()) {
            // It never has the digits for URLs, so those are a diff's or a list's marks.
            let body =
                block[open..close].iter().map(|it| if b"-_".contains(it) { b' ' } else { *it });
            digits::decode_whole(&Vec::from_iter(body), tell);
        }
    }
}

fn is_text(byte: u8) -> bool {
    (b' '..=b'~').contains(&byte) | (b'\t'..=b'\r').contains(&byte)
}
