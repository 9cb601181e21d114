//! Reads LZMA outside xz and 7z. Most formats put its five bytes of settings before it, and keep its length elsewhere.

use std::io::{self, Read, Seek};

use lzma_rust2::LzmaReader;

/// Nearly every encoder's first byte of settings, and the largest window that one uses.
pub const USUAL: [u8; 5] = [0x5d, 0, 0, 0, 0x60];
/// No encoder writes so many zeros in a row. They would decode to many times their length.
const PADDING: usize = 32;

/// The length of the settings.
pub const SETTINGS: usize = 5;
/// In a `.lzma` file, the length of what it unpacks to follows them, or all ones.
pub const FILE_HEADER: usize = SETTINGS + 8;
/// So many places are tested in one loop with no branch, which the compiler turns into vector instructions.
const TILE: usize = 1 << 10;

/// The places that have the header of a `.lzma` file with unusual settings, and then a sound start of a stream.
/// Tables of numbers have many such headers, so the stream must also have as few zeros as compressed data does.
pub fn file_starts(bytes: &[u8]) -> Vec<usize> {
    const SEEN: usize = 32;
    let is_header = |head: &[u8]| {
        let length = head[SETTINGS..].first_chunk().map(|length| u64::from_le_bytes(*length));
        matches!(length, Some(32..0x100_0000_0000 | u64::MAX))
            && head[0] != USUAL[0]
            && are_likely_settings(head)
            && may_start(head.get(FILE_HEADER..))
            && head[FILE_HEADER + 2..SEEN].iter().filter(|byte| **byte == 0).count() <= 2
    };
    let (mut starts, places) = (Vec::new(), bytes.len().saturating_sub(SEEN));
    for first in (0..places).step_by(TILE) {
        let count = TILE.min(places - first);
        let column = |offset: usize| &bytes[first + offset..][..count];
        // The window is even, the length's top bytes are alike, and the stream starts with a zero.
        let [window, high, top, stream] = [1, 11, 12, FILE_HEADER].map(column);
        let flaws = |at: usize| window[at] | (high[at] ^ top[at]) | stream[at];
        if (0..count).map(flaws).fold(u8::MAX, u8::min) != 0 {
            continue;
        }
        let ([a, b, c, d], mut marks) = ([16, 17, 18, 19].map(column), [0; TILE]);
        for (at, mark) in marks[..count].iter_mut().enumerate() {
            let zeros = [a[at], b[at], c[at], d[at]].map(|byte| u8::from(byte == 0));
            *mark = u8::from((flaws(at) == 0) & (zeros[0] + zeros[1] + zeros[2] + zeros[3] <= 1));
        }
        let marked = memchr::memchr_iter(1, &marks).map(|at| first + at);
        starts.extend(marked.filter(|at| is_header(&bytes[*at..])));
    }
    starts
}

/// Whether encoders use these settings. The first byte has three numbers, each within its bounds. The window is two or
/// three times a power of two, or a file's length in whole MiB. Tables of small numbers are full of other multiples
/// of 16 MiB.
pub fn are_likely_settings(settings: &[u8]) -> bool {
    let Some([..225, window @ ..]) = settings.first_chunk::<SETTINGS>() else { return false };
    let window = u32::from_le_bytes(*window);
    match window.trailing_zeros() {
        20..24 => true,
        zeros @ 11..32 => window >> zeros <= 3,
        _ => false,
    }
}

/// A stream starts with a zero, and then with a literal.
pub fn may_start(stream: Option<&[u8]>) -> bool {
    matches!(stream, Some([0, ..0x80, ..]))
}

/// Shows `read` the stream, and leaves `packed` after the last byte that was decoded. One with no mark at its end is
/// read until it fails.
pub fn read(
    settings: [u8; 5],
    packed: &mut (impl Read + Seek),
    read: &mut dyn FnMut(&mut dyn Read) -> io::Result<()>,
) -> io::Result<()> {
    let ([first, window @ ..], start) = (settings, packed.stream_position()?);
    let input = UntilPadding { inner: &mut *packed, zeros: 0, length: 0 };
    let mut plain =
        LzmaReader::new_with_props(input, u64::MAX, first, u32::from_le_bytes(window), None)?;
    plain.set_defer_errors(true);
    let outcome = read(&mut plain);
    let (input, unused) = plain.into_parts();
    let end = start + input.length - unused.len() as u64;
    packed.seek(io::SeekFrom::Start(end)).and(outcome)
}

struct UntilPadding<R> {
    inner: R,
    zeros: usize,
    length: u64,
}

impl<R: Read> Read for UntilPadding<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.inner.read(buffer)?;
        let kept = buffer[..length].iter().take_while(|byte| {
            let goes_on = self.zeros < PADDING;
            self.zeros = if **byte == 0 || !goes_on { self.zeros + 1 } else { 0 };
            goes_on
        });
        let length = kept.count();
        self.length += length as u64;
        Ok(length)
    }
}
