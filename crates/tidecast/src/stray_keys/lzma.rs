//! Reads LZMA outside xz and 7z. Most formats put its five bytes of settings before it, and keep its length elsewhere.

use std::io::{self, Read, Seek};

use lzma_rust2::LzmaReader;

/// Nearly every encoder's first byte of settings, and the largest window that one uses.
pub const USUAL: [u8; 5] = [0x5d, 0, 0, 0, 0x60];
/// No encoder writes so many zeros in a row. They would decode to many times their length.
const PADDING: usize = 32;

/// Whether encoders use the window that these settings name. It is two or three times a power of two, or a file's
/// length in whole MiB. Tables of small numbers are full of other multiples of 16 MiB.
pub fn has_likely_window(settings: &[u8]) -> bool {
    let Some([_, window @ ..]) = settings.first_chunk::<5>() else { return false };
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
