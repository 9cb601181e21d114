//! The bytes of a published object, at any offset, without holding them.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use tidecast_wire::code::{Coding, Generation};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::{BLOCK_LOG2, Layout};

use crate::scenario::Scenario;
use crate::seeded::Seeded;

/// Bytes compared at a time, on the stack.
const PIECE: usize = 8192;

/// What an object really contains.
#[derive(Debug)]
pub struct ObjectBytes {
    size: u64,
    source: Source,
}

#[derive(Debug)]
enum Source {
    Seeded(Seeded),
    /// Seeded in this share of its generations.
    Sparse(Seeded, Coding, f64),
    File(File),
}

impl ObjectBytes {
    /// The scenario's `object`th object.
    pub fn open(scenario: &Scenario, object: usize) -> io::Result<Self> {
        let object = &scenario.objects[object];
        match &object.file {
            Some(path) => Self::file(path),
            None => Ok(Self::seeded(scenario.seed, object.name.as_str(), object.size)
                .filled(object.filled)),
        }
    }

    /// Incompressible bytes that depend only on `seed`, `name` and their offset.
    pub fn seeded(seed: u64, name: &str, size: u64) -> Self {
        Self { size, source: Source::Seeded(Seeded::new(seed, "object bytes", name)) }
    }

    /// Keeps seeded bytes in this share of the generations, and has zeros in the rest. Those precode
    /// to zeros too, and so need no room on a disk.
    pub fn filled(self, share: f64) -> Self {
        match (&self.source, coding_of(self.size)) {
            (&Source::Seeded(words), Some(coding)) if share < 1.0 => {
                Self { source: Source::Sparse(words, coding, share), ..self }
            }
            _ => self,
        }
    }

    /// Whether an object that is [`filled`](Self::filled) to `share` has seeded bytes in this generation.
    pub fn fills(share: f64, generation: Generation) -> bool {
        (f64::from(generation + 1) * share).ceil() > (f64::from(generation) * share).ceil()
    }

    /// The bytes of a file.
    pub fn file(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        Ok(Self { size: file.metadata()?.len(), source: Source::File(file) })
    }

    /// How many bytes it has.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Fills `out` from `offset` on. The range must lie within the object.
    pub fn fill(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        if out.len() as u64 > self.size.saturating_sub(offset) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        match &self.source {
            Source::Seeded(words) => generate(*words, offset, out),
            Source::Sparse(words, coding, share) => {
                let (mut at, mut rest) = (offset, out);
                while !rest.is_empty() {
                    let block = (at >> BLOCK_LOG2.end()) as u32;
                    let length = (coding.span_range(coding.span_of(block)).end - at) as usize;
                    let (piece, later) = rest.split_at_mut(length.min(rest.len()));
                    match Self::fills(*share, coding.generation_of(block)) {
                        true => generate(*words, at, piece),
                        false => piece.fill(0),
                    }
                    (at, rest) = (at + piece.len() as u64, later);
                }
            }
            Source::File(file) => file.read_exact_at(out, offset)?,
        }
        Ok(())
    }

    /// How many of `bytes` differ from the object's at `offset`. Any past its end do.
    pub fn differing(&self, offset: u64, bytes: &[u8]) -> io::Result<u64> {
        let inside = self.size.saturating_sub(offset).min(bytes.len() as u64) as usize;
        let mut differing = (bytes.len() - inside) as u64;
        if matches!(self.source, Source::Seeded(words) if matches(words, offset, &bytes[..inside]))
        {
            return Ok(differing);
        }
        let mut buffer = [0; PIECE];
        for (index, piece) in bytes[..inside].chunks(PIECE).enumerate() {
            let expected = &mut buffer[..piece.len()];
            self.fill(offset + (index * PIECE) as u64, expected)?;
            if expected != piece {
                differing += expected.iter().zip(piece).filter(|(a, b)| a != b).count() as u64;
            }
        }
        Ok(differing)
    }

    /// Writes the whole object.
    pub fn write_to(&self, out: &mut impl Write) -> io::Result<()> {
        let mut buffer = vec![0; 1 << 20];
        for offset in (0..self.size).step_by(buffer.len()) {
            let length = (self.size - offset).min(buffer.len() as u64) as usize;
            self.fill(offset, &mut buffer[..length])?;
            out.write_all(&buffer[..length])?;
        }
        Ok(())
    }
}

/// The spans and generations of an object of this size, with the largest blocks.
pub(crate) fn coding_of(size: u64) -> Option<Coding> {
    Some(Coding::new(
        &Layout::new(ObjectId::of_nothing(), size, *BLOCK_LOG2.end()).ok()?.in_runs_of_a_file(),
    ))
}

fn byte_at(words: Seeded, offset: u64) -> u8 {
    words.word(offset / 8).to_le_bytes()[(offset % 8) as usize]
}

/// How many of `length` bytes at `offset` come before the first whole word.
fn unaligned(offset: u64, length: usize) -> usize {
    ((offset.wrapping_neg() % 8) as usize).min(length)
}

fn generate(words: Seeded, offset: u64, out: &mut [u8]) {
    let end = offset + out.len() as u64;
    let (head, rest) = out.split_at_mut(unaligned(offset, out.len()));
    let (whole, tail) = rest.as_chunks_mut::<8>();
    for (index, word) in (offset.div_ceil(8)..).zip(whole) {
        *word = words.word(index).to_le_bytes();
    }
    for (at, byte) in (offset..).zip(head).chain((end - tail.len() as u64..).zip(tail)) {
        *byte = byte_at(words, at);
    }
}

/// The usual case, with no stores. With a branch every four words it runs twice as fast as with none.
fn matches(words: Seeded, offset: u64, bytes: &[u8]) -> bool {
    if bytes.is_empty() {
        return true;
    }
    let end = offset + bytes.len() as u64;
    let (head, rest) = bytes.split_at(unaligned(offset, bytes.len()));
    let (whole, tail) = rest.as_chunks::<8>();
    let same = |first: u64, run: &[[u8; 8]]| {
        let wrong_bits =
            |(n, word): (usize, &[u8; 8])| u64::from_le_bytes(*word) ^ words.word(first + n as u64);
        run.iter().enumerate().map(wrong_bits).fold(0, |all, bits| all | bits) == 0
    };
    let first = offset.div_ceil(8);
    let (fours, last_words) = whole.as_chunks::<4>();
    let mut ends = (offset..).zip(head).chain((end - tail.len() as u64..).zip(tail));
    fours.iter().enumerate().all(|(n, four)| same(first + 4 * n as u64, four))
        && same(first + 4 * fours.len() as u64, last_words)
        && ends.all(|(at, byte)| *byte == byte_at(words, at))
}
