//! Takes a meddler's choices from bytes, so that a fuzzer can steer it.

use minicbor::Decoder;
use minicbor::data::Type;
use tidecast_wire::message::{Addition, MAX_NOTICE_LEN, Message};
use tidecast_wire::varint::{self, Reader};

/// The powers of two at which numbers tend to overflow, with a few between them.
const POWERS: [u32; 16] = [0, 1, 4, 7, 8, 10, 15, 16, 20, 24, 31, 32, 40, 53, 62, 63];
/// How many elements a lengthened list gets.
const LENGTHS: [u64; 6] = [0, 1, 2, 65, 300, 3000];

/// The choices that are left. Once they run out, nothing more is altered.
pub(super) struct Tape {
    bytes: std::vec::IntoIter<u8>,
    /// For each kind of traffic, the longest gap between alterations, and what is left of this one.
    gaps: [(u16, u16); 4],
}

/// A kind of traffic. Each is altered at its own pace, as their numbers differ widely.
#[derive(Clone, Copy)]
pub(super) enum Traffic {
    Control,
    Data,
    /// Answers to probes for an edge.
    Probe,
    Channel,
}

impl Tape {
    pub fn new(bytes: &[u8]) -> Self {
        let mut tape = Self { bytes: Vec::from(bytes).into_iter(), gaps: Default::default() };
        tape.gaps = [6, 8, 3, 14].map(|powers| {
            let longest = 1 << tape.below(powers);
            (longest, tape.below(longest.into()) as u16)
        });
        tape
    }

    /// Whether to alter the next item of this kind.
    pub fn strikes(&mut self, traffic: Traffic) -> bool {
        let (longest, left) = self.gaps[traffic as usize];
        self.gaps[traffic as usize].1 =
            left.checked_sub(1).unwrap_or_else(|| self.below(longest.into()) as u16);
        left == 0 && self.bytes.len() > 0
    }

    pub fn below(&mut self, bound: usize) -> usize {
        let width = if bound > 256 { 2 } else { 1 };
        self.bytes.by_ref().take(width).fold(0, |sum, byte| sum << 8 | usize::from(byte)) % bound
    }

    /// A number at the edge of some range, or next to `usual`.
    pub fn extreme(&mut self, usual: u64) -> u64 {
        let power = 1_u64 << POWERS[self.below(POWERS.len())];
        match self.below(8) {
            0 => 0,
            1 => u64::MAX,
            2 => power,
            3 => power - 1,
            4 => usual.wrapping_add(power),
            5 => usual.saturating_sub(power),
            6 => usual.saturating_mul(power),
            _ => usual / power,
        }
    }

    /// Puts an extreme number somewhere in the first `within` bytes.
    pub fn overwrite(&mut self, bytes: &mut [u8], within: usize) {
        let at = self.below(within.min(bytes.len()));
        let field = bytes[at..].chunks_mut(1 << self.below(4)).next().expect("it is within them");
        let usual = field.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
        field.copy_from_slice(&self.extreme(usual).to_be_bytes()[8 - field.len()..]);
    }

    /// Changes one number, flag or list of an encoded message, such that it is still well formed.
    /// It knows no message's layout, so new fields are covered as they are added.
    pub fn alter<Own: Addition>(&mut self, message: &mut Vec<u8>) {
        let body = Reader::new(message).prefixed().expect("it was just encoded").to_vec();
        let decoded = Message::<Own>::decode(&mut &message[..], MAX_NOTICE_LEN);
        let (is_cbor, fields) = match decoded {
            Ok(Some(Message::Own(_))) => (true, body.len()),
            Ok(Some(Message::Block { bytes, .. } | Message::Hashes { bytes, .. })) => {
                (false, body.len() - bytes.len() + 1)
            }
            _ => (false, body.len()),
        };
        let start = self.below(fields);
        for at in (start..fields).chain(0..start).take(16) {
            let field = if is_cbor { self.cbor(&body[at..]) } else { self.varint(&body[at..]) };
            let Some((replaced, field)) = field else { continue };
            let mut altered = Vec::new();
            let body = [&body[..at], &field, &body[at + replaced..]].concat();
            varint::put_prefixed(&mut altered, &body);
            if let Ok(Some(_)) = Message::<Own>::decode(&mut &altered[..], MAX_NOTICE_LEN) {
                return *message = altered;
            }
        }
    }

    /// The length of the varint that `bytes` begin with, and another.
    fn varint(&mut self, bytes: &[u8]) -> Option<(usize, Vec<u8>)> {
        let (mut reader, mut field) = (Reader::new(bytes), Vec::new());
        varint::put(&mut field, self.extreme(reader.varint().ok()?).min(varint::MAX));
        Some((bytes.len() - reader.len(), field))
    }

    /// The length of the CBOR item that `bytes` begin with, and another of its type.
    fn cbor(&mut self, bytes: &[u8]) -> Option<(usize, Vec<u8>)> {
        let (mut decoder, mut field) = (Decoder::new(bytes), minicbor::Encoder::new(Vec::new()));
        match decoder.datatype().ok()? {
            Type::U8 | Type::U16 | Type::U32 | Type::U64 => {
                field.u64(self.extreme(decoder.u64().ok()?)).ok()?
            }
            Type::Bool => field.bool(!decoder.bool().ok()?).ok()?,
            Type::Bytes => {
                let mut string = decoder.bytes().ok()?.to_vec();
                string.resize(LENGTHS[self.below(LENGTHS.len())] as usize, self.below(256) as u8);
                field.bytes(&string).ok()?
            }
            Type::Array => {
                let mut inside = decoder.clone();
                decoder.skip().ok()?;
                let first = inside.array().ok().and(Some(inside.position()))?;
                inside.skip().ok()?;
                let length = LENGTHS[self.below(LENGTHS.len())];
                field.array(length).ok()?;
                field.writer_mut().extend(bytes[first..inside.position()].repeat(length as usize));
                &mut field
            }
            _ => return None,
        };
        Some((decoder.position(), field.into_writer()))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tidecast_wire::message::{Request, ToEdge};

    use super::*;

    #[test]
    fn a_number_in_a_message_reaches_both_ends_of_its_range() {
        let mut tape =
            Tape::new(&Vec::from_iter(SmallRng::seed_from_u64(0).random_iter().take(9999)));
        let altered: Vec<_> = (0..200)
            .map(|_| {
                let mut bytes = Vec::new();
                ToEdge::Own(Request::HasKeys(7)).encode(&mut bytes);
                tape.alter::<Request>(&mut bytes);
                bytes
            })
            .collect();
        for number in [0, u64::MAX] {
            let wanted = Ok(Some(ToEdge::Own(Request::HasKeys(number))));
            assert!(altered.iter().any(|bytes| ToEdge::decode(&mut &bytes[..], 99) == wanted));
        }
    }
}
