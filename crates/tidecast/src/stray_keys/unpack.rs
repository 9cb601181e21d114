//! Reads a file for the search, and whatever is compressed in it.
//!
//! The time is linear in the file and in what it unpacks to, since only so many decoders read any one byte.

use std::io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::LazyLock;

use aho_corasick::{AhoCorasick, Input, MatchKind};
use deflate64::Deflate64Decoder;
use flate2::bufread::{DeflateDecoder, GzDecoder, ZlibDecoder};
use rayon::prelude::*;
use sevenz_rust2::{ArchiveReader, Password};
use tidecast_trust::KeySearch;

use super::read_at::ReadAt;
use super::{lzma, zlib};

const CHUNK_BYTES: u64 = 1 << 20;
/// A decoder may read past its stretch of a file, so their number must not grow with the file.
const STRETCHES: u64 = 16;
const LEAST_STRETCH: u64 = 16 << 20;
/// How each form starts. Zlib has too many starts to list.
const MAGICS: [(&[u8], Form); 10] = [
    (b"\x1f\x8b\x08", Form::Gzip),
    (b"PK\x03\x04", Form::ZipEntry),
    (b"\x28\xb5\x2f\xfd", Form::Zstandard),
    (b"\xfd7zXZ\0", Form::Xz),
    (b"7z\xbc\xaf\x27\x1c", Form::SevenZip),
    (b"\x5d\0", Form::Lzma { header: 5 }),
    // In a .lzma file, the length follows the settings.
    (b"\x5d\0", Form::Lzma { header: 13 }),
    (b"LZIP\x01", Form::UsualLzma { header: 6 }),
    (b"BZh", Form::Bzip2),
    (b"\x04\x22\x4d\x18", Form::Lz4),
];
static ANY_MAGIC: LazyLock<AhoCorasick> = LazyLock::new(|| {
    let magics = MAGICS.map(|(magic, _)| magic);
    AhoCorasick::builder().match_kind(MatchKind::LeftmostFirst).build(magics).expect("they are few")
});
/// How many layers of compression are opened.
const LAYERS: u8 = 3;
/// So much is searched of something that is compressed inside something compressed.
const OF_AN_INNER_LAYER: u64 = 1 << 20;
/// Pixels or samples can repeat a magic number. It is given up after so many false starts in one chunk.
const FALSE_STARTS: usize = 64;
/// A decoder that fails after so many bytes may have read a true stream that has no mark at its end.
const LEAST_BYTES: u64 = 96;
/// No stream is opened at a byte that so many decoders for its magic number have read, and then failed.
const FAILED_READS: usize = 8;
/// The most memory that a 7z archive may ask for, in KiB.
const SEVEN_ZIP_KIB: usize = 1 << 20;
/// The largest window of Zstandard. Only as much of it takes memory as has been decoded.
const ZSTANDARD_WINDOW_LOG: u32 = 31;

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Gzip,
    ZipEntry,
    Zstandard,
    Xz,
    SevenZip,
    /// Its header starts with its settings.
    Lzma {
        header: usize,
    },
    UsualLzma {
        header: usize,
    },
    Bzip2,
    Lz4,
    Zlib,
    BareDeflate,
}

impl Form {
    /// Any data has a short magic number often, and those places must not use up the false starts.
    fn may_start(self, head: &[u8]) -> bool {
        match self {
            Self::Lzma { header } => {
                lzma::has_likely_window(head) && lzma::may_start(head.get(header..))
            }
            Self::UsualLzma { header } => lzma::may_start(head.get(header..)),
            // Each block starts with the digits of pi.
            Self::Bzip2 => head.get(4..10) == Some(b"1AY&SY"),
            _ => true,
        }
    }
}

/// What has come of one magic number's starts in a stream.
#[derive(Default)]
struct Tries {
    /// The end of the last one that was decoded whole.
    decoded_to: u64,
    /// How far those that failed have read. They may have read over a true start.
    failed_at: Vec<u64>,
    false_starts_in_chunk: usize,
}

#[derive(Default)]
struct AllTries {
    by_magic: [Tries; MAGICS.len()],
    by_zlib_header: [Tries; zlib::HEADERS],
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

/// How much a decoder has read, and whether its stream ended well.
struct Opened {
    length: u64,
    is_whole: bool,
}

/// The file at `path`, or with a `layer` above 0, something that is compressed in it.
struct Stream<'a> {
    search: &'a mut KeySearch,
    path: &'a Path,
    file: &'a dyn ReadAt,
    layer: u8,
}

/// The `search`, with what a file holds. Its stretches are read side by side.
pub fn search_file(
    search: &KeySearch,
    file: &(dyn ReadAt + Sync),
    length: u64,
    path: &Path,
) -> io::Result<KeySearch> {
    let stretch = length.div_ceil(STRETCHES).max(LEAST_STRETCH);
    let search_stretch = |nth| {
        let (mut search, start) = (search.clone(), nth * stretch);
        let mut bytes = Tail { file, start, position: 0 }.take(stretch + KeySearch::LONGEST as u64);
        Stream { search: &mut search, path, file, layer: 0 }.read(&mut bytes, start)?;
        Ok(search)
    };
    let stretches = (0..length.div_ceil(stretch)).into_par_iter().map(search_stretch);
    stretches.try_reduce(|| search.clone(), |first, next| Ok(first.followed_by(next)))
}

impl Stream<'_> {
    /// Searches the `stream`, which is this one from an offset on.
    fn read(&mut self, stream: &mut dyn Read, mut offset: u64) -> io::Result<()> {
        let (mut bytes, mut tries) = (Vec::new(), AllTries::default());
        loop {
            // What came before an error is searched too, since a pack may cut a stream short.
            let outcome = (&mut *stream).take(CHUNK_BYTES).read_to_end(&mut bytes);
            let has_more = outcome.as_ref().is_ok_and(|length| *length as u64 == CHUNK_BYTES);
            let done = bytes.len() - if has_more { KeySearch::LONGEST } else { 0 };
            self.search.note(&bytes, self.path);
            if self.layer < LAYERS {
                self.unpack_chunk(&bytes, offset, done, &mut tries)?;
            }
            if !has_more {
                return outcome.map(drop);
            }
            bytes.drain(..done);
            offset += done as u64;
        }
    }

    /// Opens what starts in the first `done` bytes of the chunk at `offset`.
    fn unpack_chunk(
        &mut self,
        bytes: &[u8],
        offset: u64,
        done: usize,
        tries: &mut AllTries,
    ) -> io::Result<()> {
        // A stream with no header could start at nearly any byte, so only a file's first is tried.
        if offset == 0 && self.layer == 0 {
            let forms = [Form::BareDeflate, Form::UsualLzma { header: 0 }].into_iter();
            for form in forms.filter(|form| form.may_start(bytes)) {
                self.open(form, bytes, 0)?;
            }
        }
        let all = tries.by_magic.iter_mut().chain(&mut tries.by_zlib_header);
        all.for_each(|tries| tries.false_starts_in_chunk = 0);
        for (at, header) in zlib::starts(bytes).into_iter().take_while(|(at, _)| *at < done) {
            let (tries, start) = (&mut tries.by_zlib_header[header], offset + at as u64);
            if tries.allows(start) {
                tries.note(start, self.open(Form::Zlib, &bytes[at..], start)?);
            }
        }
        let mut from = 0;
        while let Some(found) = ANY_MAGIC.find(Input::new(bytes).range(from..))
            && found.start() < done
        {
            let (head, start) = (&bytes[found.start()..], offset + found.start() as u64);
            for ((magic, form), tries) in MAGICS.iter().zip(&mut tries.by_magic) {
                if head.starts_with(magic) && form.may_start(head) && tries.allows(start) {
                    tries.note(start, self.open(*form, head, start)?);
                }
            }
            from = found.start() + 1;
        }
        Ok(())
    }

    /// Searches what is packed at `start`, which begins with `head`.
    fn open(&mut self, form: Form, head: &[u8], start: u64) -> io::Result<Opened> {
        match self.layer {
            0 => {
                let rest = BufReader::new(Tail { file: self.file, start, position: 0 });
                self.open_in(form, head, rest, u64::MAX)
            }
            _ => self.open_in(form, head, Cursor::new(head), OF_AN_INNER_LAYER),
        }
    }

    fn open_in(
        &mut self,
        form: Form,
        head: &[u8],
        mut packed: impl BufRead + Seek,
        most: u64,
    ) -> io::Result<Opened> {
        let mut inner = Stream { search: self.search, layer: self.layer + 1, ..*self };
        let outcome = unpack(form, head, &mut packed, &mut |it| inner.read(&mut it.take(most), 0));
        Ok(Opened { length: packed.stream_position()?, is_whole: outcome.is_ok() })
    }
}

/// Shows `read` each thing that `packed` holds.
fn unpack(
    form: Form,
    head: &[u8],
    packed: &mut (impl BufRead + Seek),
    read: &mut dyn FnMut(&mut dyn Read) -> io::Result<()>,
) -> io::Result<()> {
    match form {
        Form::Gzip => read(&mut GzDecoder::new(packed)),
        Form::Zlib => read(&mut ZlibDecoder::new(&mut *packed)).or_else(|error| {
            // Some packs leave out the checksum, and the decoder then keeps back its last bytes.
            packed.seek(SeekFrom::Start(2))?;
            read(&mut DeflateDecoder::new(packed)).and(Err(error))
        }),
        Form::BareDeflate => read(&mut DeflateDecoder::new(packed)),
        Form::Xz => read(&mut lzma_rust2::XzReader::new(packed, false)),
        Form::Bzip2 => read(&mut bzip2::bufread::BzDecoder::new(packed)),
        Form::Lz4 => read(&mut lz4_flex::frame::FrameDecoder::new(packed)),
        Form::Zstandard => {
            let mut decoder = zstd::Decoder::with_buffer(packed)?.single_frame();
            decoder.window_log_max(ZSTANDARD_WINDOW_LOG)?;
            read(&mut decoder)
        }
        Form::Lzma { header } => {
            let settings = bytes_of(packed)?;
            packed.seek(SeekFrom::Start(header as u64))?;
            lzma::read(settings, packed, read)
        }
        Form::UsualLzma { header } => {
            packed.seek(SeekFrom::Start(header as u64))?;
            lzma::read(lzma::USUAL, packed, read)
        }
        Form::ZipEntry => unzip(head, packed, read),
        Form::SevenZip => {
            ArchiveReader::new_with_memory_limit(packed, Password::empty(), SEVEN_ZIP_KIB)
                .and_then(|mut archive| {
                    archive.for_each_entries(|_, entry| Ok(read(entry).map(|()| true)?))
                })
                .map_err(io::Error::other)
        }
    }
}

/// An entry in bzip2, xz or Zstandard is found by its own magic number.
fn unzip(
    head: &[u8],
    packed: &mut (impl BufRead + Seek),
    read: &mut dyn FnMut(&mut dyn Read) -> io::Result<()>,
) -> io::Result<()> {
    const DEFLATE: u64 = 8;
    const DEFLATE_64: u64 = 9;
    const LZMA: u64 = 14;
    let number = |at| Some(u64::from(u16::from_le_bytes(*head.get(at..)?.first_chunk()?)));
    // The header has the method at 8, and the lengths of the two fields that follow it at 26 and 28.
    let [Some(method @ (DEFLATE | DEFLATE_64 | LZMA)), Some(name), Some(extra)] =
        [8, 26, 28].map(number)
    else {
        return Ok(());
    };
    packed.seek(SeekFrom::Start(30 + name + extra))?;
    match method {
        DEFLATE => read(&mut DeflateDecoder::new(packed)),
        DEFLATE_64 => {
            read(&mut Deflate64Decoder::with_buffer(&mut *packed))?;
            // It may have read a word of the next entry's header.
            packed.seek_relative(-8)
        }
        _ => {
            // A version and the length of the settings come first.
            let [_, _, _, _, settings @ ..] = bytes_of::<9>(packed)?;
            lzma::read(settings, packed, read)
        }
    }
}

fn bytes_of<const N: usize>(stream: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

/// A file from an offset on, as if that were its start.
struct Tail<'a> {
    file: &'a dyn ReadAt,
    start: u64,
    position: u64,
}

impl Read for Tail<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read_at(buffer, self.start + self.position)?;
        self.position += length as u64;
        Ok(length)
    }
}

impl Seek for Tail<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let position = match to {
            SeekFrom::Start(at) => Some(at),
            SeekFrom::Current(by) => self.position.checked_add_signed(by),
            SeekFrom::End(by) => {
                self.file.length()?.saturating_sub(self.start).checked_add_signed(by)
            }
        };
        let in_range = position.filter(|at| self.start.checked_add(*at).is_some());
        self.position = in_range.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
