//! Searches a file, and searches again whatever in it can be decoded or unpacked.
//!
//! The time is linear in the file and in what it decodes to, since only so many decoders read any one byte.

use std::io::{self, BufReader, Read, Seek};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use rayon::prelude::*;
use tidecast_trust::KeySearch;

use super::allowance::{Allowance, Metered, Reserve};
use super::read_at::{ReadAt, Tail, Unpacked};
use super::unpack::{self, Form, Start};

const CHUNK_BYTES: u64 = 1 << 20;
/// A decoder may read past its stretch of a file, so their number must not grow with the file.
const STRETCHES: u64 = 16;
const LEAST_STRETCH: u64 = 16 << 20;
/// How many layers of text and compression are undone.
const LAYERS: u8 = 8;
/// How many of those may be guesses. A false start of zlib can pass bytes through as they are, with the same false
/// starts in them, so each further guess multiplies the time for some tables of numbers.
const GUESSES: u8 = 3;
/// Text is decoded from each alignment, and in several ways, so only a share of that counts as unpacked.
const TEXT_DISCOUNT: u64 = 16;
/// Digits that repeat can decode to sound deflate from every alignment, and use up the allowance. So longer text than
/// this is opened only by a magic number.
const SHORT_TEXT: usize = 16 << 10;
/// To start a decoder takes about as long as to search so many bytes.
const COST_OF_A_START: u64 = 4 << 10;
/// Pixels or samples can repeat a magic number. It is given up after so many false starts in one chunk.
const FALSE_STARTS: usize = 64;
/// A decoder that fails after so many bytes may have read a true stream that has no mark at its end.
const LEAST_BYTES: u64 = 96;
/// No stream is opened at a byte that so many decoders for its magic number have read, and then failed.
const FAILED_READS: usize = 8;

/// A file, or with a `depth` above 0, something that was decoded from it.
#[derive(Clone, Copy)]
struct Layer<'a> {
    bytes: &'a dyn ReadAt,
    depth: u8,
    /// How many of the layers around it have no sure magic number.
    guesses: u8,
    path: &'a Path,
    allowance: &'a Allowance<'a>,
}

/// Some of a layer's bytes. What starts in the first `own` of them belongs to it, and the rest to the next.
struct Chunk<'a> {
    bytes: &'a [u8],
    offset: u64,
    own: usize,
    /// Whether a stream with no magic number is tried at its first byte.
    may_lack_header: bool,
}

/// What has come of one magic number's starts in a layer.
#[derive(Default)]
struct Tries {
    /// The end of the last one that was decoded whole.
    decoded_to: u64,
    /// How far those that failed have read. They may have read over a true start.
    failed_at: Vec<u64>,
    false_starts_in_chunk: usize,
}

/// How much a decoder has read, and whether its stream ended well.
struct Opened {
    length: u64,
    is_whole: bool,
}

/// The `search`, with what a file holds. Its stretches are read side by side.
pub fn search_file(
    search: &KeySearch,
    bytes: &(dyn ReadAt + Sync),
    path: &Path,
    reserve: &Reserve,
) -> Result<KeySearch> {
    let length = bytes.length()?;
    let (stretch, allowance) =
        (length.div_ceil(STRETCHES).max(LEAST_STRETCH), &Allowance::new(length, reserve));
    let search_stretch = |nth| {
        let (mut search, start) = (search.clone(), nth * stretch);
        let range = start..start + stretch + KeySearch::LONGEST as u64;
        Layer { bytes, depth: 0, guesses: 0, path, allowance }.search(&mut search, range)?;
        io::Result::Ok(search)
    };
    let stretches = (0..length.div_ceil(stretch)).into_par_iter().map(search_stretch);
    let search = stretches.try_reduce(|| search.clone(), |a, b| Ok(a.followed_by(b)))?;
    allowance.check().map(|()| search)
}

impl Layer<'_> {
    fn search(self, search: &mut KeySearch, range: Range<u64>) -> io::Result<()> {
        let (mut bytes, mut offset, mut tries) = (Vec::new(), range.start, Vec::new());
        loop {
            let next = offset + bytes.len() as u64;
            let mut rest = Tail::new(self.bytes, next, &[]).take(CHUNK_BYTES.min(range.end - next));
            // What came before an error is searched too, since a pack may cut a stream short.
            let outcome = rest.read_to_end(&mut bytes);
            let has_more = outcome.as_ref().is_ok_and(|length| *length as u64 == CHUNK_BYTES);
            let own = bytes.len() - if has_more { KeySearch::LONGEST } else { 0 };
            let chunk = Chunk { bytes: &bytes, offset, own, may_lack_header: offset == 0 };
            self.search_chunk(search, &chunk, &mut tries);
            if !has_more {
                return outcome.map(drop);
            }
            let kept_from = self.bytes.forget_before(offset + own as u64);
            bytes.drain(..bytes.len().min((kept_from - offset) as usize));
            offset = kept_from;
        }
    }

    fn search_chunk(self, search: &mut KeySearch, chunk: &Chunk, tries: &mut Vec<Tries>) {
        let may_go_deeper = |cost| self.depth < LAYERS && self.allowance.spend(cost);
        search.note(chunk.bytes, self.path, &mut |search, bytes| {
            if may_go_deeper(bytes.len() as u64 / TEXT_DISCOUNT) {
                let inner = Layer { bytes: &bytes, depth: self.depth + 1, ..self };
                let whole = Chunk {
                    bytes,
                    offset: 0,
                    own: bytes.len(),
                    may_lack_header: bytes.len() <= SHORT_TEXT,
                };
                inner.search_chunk(search, &whole, &mut Vec::new());
            }
        });
        tries.iter_mut().for_each(|tries| tries.false_starts_in_chunk = 0);
        let starts = unpack::starts(chunk.bytes, chunk.may_lack_header && self.guesses == 0);
        for Start { at, form, magic } in starts.into_iter().filter(|start| start.at < chunk.own) {
            tries.resize_with(tries.len().max(magic + 1), Tries::default);
            let start = chunk.offset + at as u64;
            let may_guess = self.guesses < GUESSES || !form.is_a_guess();
            if may_guess && tries[magic].allows(start) && may_go_deeper(COST_OF_A_START) {
                tries[magic].note(start, self.open(search, form, start, &chunk.bytes[at..]));
            }
        }
    }

    /// Searches what is packed at `start`, which begins with `head`.
    fn open(self, search: &mut KeySearch, form: Form, start: u64, head: &[u8]) -> Opened {
        let mut packed = BufReader::new(Tail::new(self.bytes, start, head));
        let outcome = form.unpack(head, &mut packed, &mut |decoder| {
            let bytes = &Unpacked::new(Metered { decoder, allowance: self.allowance });
            let guesses = self.guesses + u8::from(form.is_a_guess());
            Layer { bytes, depth: self.depth + 1, guesses, ..self }.search(search, 0..u64::MAX)
        });
        Opened { length: packed.stream_position().unwrap_or(0), is_whole: outcome.is_ok() }
    }
}

impl Tries {
    fn allows(&mut self, start: u64) -> bool {
        self.failed_at.retain(|end| *end > start);
        start >= self.decoded_to
            && self.failed_at.len() < FAILED_READS
            && self.false_starts_in_chunk < FALSE_STARTS
    }

    fn note(&mut self, start: u64, Opened { length, is_whole }: Opened) {
        if is_whole {
            self.decoded_to = start + length;
        } else {
            self.failed_at.push(start + length);
            self.false_starts_in_chunk += usize::from(length < LEAST_BYTES);
        }
    }
}
