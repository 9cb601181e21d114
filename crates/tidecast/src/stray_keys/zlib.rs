//! Finds where zlib data may start (RFC 1950).
//!
//! Its header is two bytes, which random data has every 2 KB. To start a decoder takes microseconds, so the start of
//! the first deflate block (RFC 1951) is checked here, which takes some tens of nanoseconds.

/// So many places are tested in one loop with no branch, which the compiler turns into vector instructions.
const TILE: usize = 8 << 10;
/// Random bytes break a rule of the fixed code within a few symbols.
const SYMBOLS_CHECKED: usize = 64;
/// No key is shorter, in any form and however it is compressed.
const SHORTEST_KEY: u32 = 32;

/// The places that have a header and then a sound start of a block, each with its header's number. There are
/// eight sizes of window, at four levels each.
pub fn starts(bytes: &[u8]) -> Vec<(usize, usize)> {
    let (mut starts, mut marks) = (Vec::new(), [0; TILE]);
    for first in (0..bytes.len()).step_by(TILE) {
        let (methods, flags) = (&bytes[first..], &bytes[first + 1..]);
        let marks = &mut marks[..TILE.min(flags.len())];
        for ((mark, method), flags) in marks.iter_mut().zip(methods).zip(flags) {
            *mark = is_header(*method, *flags).into();
        }
        for at in memchr::memchr_iter(1, marks).filter(|at| may_be_deflate(&flags[at + 1..])) {
            starts.push((first + at, usize::from((methods[at] >> 4) * 4 + (flags[at] >> 6))));
        }
    }
    starts
}

/// The method is deflate, the window is 32 KiB at most, no dictionary is needed, and the two bytes make a multiple
/// of 31. So do a number's digits in base 32 when they are added up, and that takes no wider type than a byte.
fn is_header(method: u8, flags: u8) -> bool {
    let digits = (method >> 2).wrapping_add(flags >> 5).wrapping_add(flags & 31);
    (method & 0x8f == 8) & (flags & 0x20 == 0) & ((digits == 31) | (digits == 62))
}

/// Whether these bytes are a sound start of a block.
pub fn may_be_deflate(bytes: &[u8]) -> bool {
    let mut bits = Bits { bytes, at: 0 };
    let is_last = bits.take(1) == 1;
    match bits.take(2) {
        0 => {
            bits.take(5);
            bits.take(16) ^ bits.take(16) == 0xffff
        }
        1 => may_be_fixed(bits, is_last),
        2 => may_be_dynamic(bits),
        _ => false,
    }
}

/// The code in which the other codes' lengths are written must use up its space exactly (section 3.2.7).
fn may_be_dynamic(mut bits: Bits) -> bool {
    let [literals, distances, lengths] = [5, 5, 4].map(|width| bits.take(width));
    let lengths = (0..lengths + 4).map(|_| bits.take(3)).filter(|length| *length > 0);
    literals < 30 && distances < 30 && lengths.map(|length| 128 >> length).sum::<u32>() == 128
}

/// No match may reach back before the start of the stream (sections 3.2.5 and 3.2.6).
fn may_be_fixed(mut bits: Bits, is_last: bool) -> bool {
    const END: u32 = 256;
    let mut produced = 0;
    for _ in 0..SYMBOLS_CHECKED {
        let symbol = match bits.take_code(7) {
            code @ ..0x18 => END + code,
            code => match code << 1 | bits.take(1) {
                code @ ..0xc0 => code - 0x30,
                code @ ..0xc8 => code - 0xc0 + 280,
                code => (code << 1 | bits.take(1)) - 0x190 + 144,
            },
        };
        produced += match symbol {
            ..END => 1,
            END => return !is_last || produced >= SHORTEST_KEY,
            257..=285 => {
                let length = if symbol == 285 { 258 } else { 3 + bits.widen(symbol - 257, 2) };
                let code = bits.take_code(5);
                if code >= 30 || 1 + bits.widen(code, 1) > produced {
                    return false;
                }
                length
            }
            _ => return false,
        };
    }
    true
}

/// Past their end, they are zeros.
struct Bits<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl Bits<'_> {
    /// A number of up to 16 bits, the lowest first.
    fn take(&mut self, width: u32) -> u32 {
        let byte = |nth| self.bytes.get(self.at / 8 + nth).copied().unwrap_or(0);
        let number = u32::from_le_bytes([byte(0), byte(1), byte(2), 0]) >> (self.at % 8);
        self.at += width as usize;
        number & ((1 << width) - 1)
    }

    /// A Huffman code has its highest bit first.
    fn take_code(&mut self, width: u32) -> u32 {
        self.take(width).reverse_bits() >> (u32::BITS - width)
    }

    /// Codes of lengths and distances are floating-point numbers, which keep so many bits after their leading one.
    /// The lower bits follow in the stream.
    fn widen(&mut self, code: u32, kept: u32) -> u32 {
        match (code >> kept).checked_sub(1) {
            None => code,
            Some(extra) => (1 << kept | code & ((1 << kept) - 1)) << extra | self.take(extra),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use flate2::Compression;
    use flate2::write::ZlibEncoder;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_stream_that_an_encoder_writes_is_found() {
        let (mut rng, mut kinds) = (SmallRng::seed_from_u64(1), [0; 3]);
        for round in 0..3000 {
            let (mut plain, letters) = (vec![0], rng.random_range(1..=u8::MAX));
            while plain.len() < 32 << (round % 7) {
                match rng.random_range(0..4 << (round % 9)) {
                    0 => {
                        let from = rng.random_range(0..plain.len());
                        (0..rng.random_range(3..300)).for_each(|at| plain.push(plain[from + at]));
                    }
                    _ => plain.push(rng.random_range(0..=letters)),
                }
            }
            let lead = rng.random_range(0..200);
            let mut encoder = ZlibEncoder::new(vec![0; lead], Compression::new(round % 10));
            encoder.write_all(&plain).unwrap();
            let mut pack = encoder.finish().unwrap();
            let header =
                u16::from_be_bytes([rng.random_range(0..8) << 4 | 8, pack[lead + 1] & 0xc0]);
            pack[lead..][..2].copy_from_slice(&header.next_multiple_of(31).to_be_bytes());
            kinds[usize::from(pack[lead + 2] >> 1 & 3)] += 1;
            assert!(
                starts(&pack).into_iter().any(|(at, header)| at == lead && header < 32),
                "{round}"
            );
        }
        assert!(kinds.iter().all(|count| *count > 50), "{kinds:?}");
    }

    #[test]
    fn a_header_is_what_the_standard_says() {
        for both in 0..=u16::MAX {
            let [method, flags] = both.to_be_bytes();
            assert_eq!(is_header(method, flags), both & 0x8f20 == 0x0800 && both % 31 == 0);
        }
    }

    #[test]
    fn random_bytes_have_few_starts() {
        let mut bytes = vec![0; 16 << 20];
        SmallRng::seed_from_u64(1).fill(&mut bytes[..]);
        let count = starts(&bytes).len();
        assert!(count < 16 * 8, "{count}");
    }
}
