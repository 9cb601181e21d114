//! Reads a file for the search, and whatever is compressed in it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;

use deflate64::Deflate64Decoder;
use flate2::bufread::{DeflateDecoder, GzDecoder, ZlibDecoder};
use memchr::memmem::find_iter;
use sevenz_rust2::{ArchiveReader, Password};
use tidecast_trust::KeySearch;

use super::{bare_deflate, lzma};

const CHUNK_BYTES: u64 = 1 << 20;
/// How each form starts. Zlib has a start for each of its levels.
const MAGICS: [(&[u8], Form); 14] = [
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
    (b"\x78\x01", Form::Zlib),
    (b"\x78\x5e", Form::Zlib),
    (b"\x78\x9c", Form::Zlib),
    (b"\x78\xda", Form::Zlib),
];
/// How many layers of compression are opened.
const LAYERS: u8 = 3;
/// So much is searched of something that is compressed inside something compressed.
const OF_AN_INNER_LAYER: u64 = 1 << 20;
/// Pixels or samples can repeat a magic number. It is given up after so many false starts in one chunk.
const FALSE_STARTS: usize = 64;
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

/// The file at `path`, or with a `layer` above 0, something that is compressed in it.
struct Stream<'a> {
    search: &'a mut KeySearch,
    path: &'a Path,
    layer: u8,
}

pub fn search_file(search: &mut KeySearch, path: &Path) -> io::Result<()> {
    Stream { search, path, layer: 0 }.read(&mut File::open(path)?)
}

impl Stream<'_> {
    fn read(&mut self, stream: &mut dyn Read) -> io::Result<()> {
        let (mut bytes, mut offset, mut unpacked) = (Vec::new(), 0, Vec::new());
        loop {
            // What came before an error is searched too, since a pack may cut a stream short.
            let outcome = (&mut *stream).take(CHUNK_BYTES).read_to_end(&mut bytes);
            let has_more = outcome.as_ref().is_ok_and(|length| *length as u64 == CHUNK_BYTES);
            let done = bytes.len() - if has_more { KeySearch::LONGEST } else { 0 };
            self.search.note(&bytes, self.path);
            if self.layer < LAYERS {
                self.unpack_chunk((&bytes, offset), done, &mut unpacked)?;
            }
            if !has_more {
                return outcome.map(drop);
            }
            bytes.drain(..done);
            offset += done as u64;
            unpacked.retain(|(_, range)| range.end > offset);
        }
    }

    /// Opens what starts in the first `done` bytes of a chunk. `unpacked` has what decoders have read already.
    fn unpack_chunk(
        &mut self,
        (bytes, offset): (&[u8], u64),
        done: usize,
        unpacked: &mut Vec<(Form, Range<u64>)>,
    ) -> io::Result<()> {
        for (magic, form) in MAGICS {
            let starts = find_iter(bytes, magic).take_while(|start| *start < done);
            self.open_each(form, starts, (bytes, offset), unpacked)?;
        }
        let first = (offset == 0).then_some(0).into_iter();
        self.open_each(Form::UsualLzma { header: 0 }, first, (bytes, offset), unpacked)?;
        // Whatever has a header is not searched again for the stream behind it.
        let mut known = Vec::from_iter(unpacked.iter().map(|it| it.1.clone()));
        known.sort_by_key(|range| range.start);
        let end = offset + done as u64;
        let (mut starts, mut from) = (Vec::new(), offset);
        for range in known.into_iter().chain(Some(end..end)) {
            let gap = [from, range.start].map(|at| (at.clamp(offset, end) - offset) as usize);
            let gap = gap[0]..gap[1].max(gap[0]);
            starts.extend(bare_deflate::starts(bytes, gap.clone()));
            bare_deflate::small_files(bytes, gap).for_each(|it| self.search.note(&it, self.path));
            from = from.max(range.end);
        }
        // Other bytes can pass for a short stream, so this try must hide no later start.
        let first = (offset == 0 && starts.first() != Some(&0)).then_some(0).into_iter();
        self.open_each(Form::BareDeflate, first, (bytes, offset), &mut Vec::new())?;
        self.open_each(Form::BareDeflate, starts.into_iter(), (bytes, offset), unpacked)
    }

    fn open_each(
        &mut self,
        form: Form,
        starts: impl Iterator<Item = usize>,
        (bytes, offset): (&[u8], u64),
        unpacked: &mut Vec<(Form, Range<u64>)>,
    ) -> io::Result<()> {
        let earlier = unpacked.iter().filter(|it| it.0 == form && it.1.start < offset);
        let (mut until, mut false_starts) = (earlier.map(|it| it.1.end).max().unwrap_or(0), 0);
        for start in starts {
            let (head, at) = (&bytes[start..], offset + start as u64);
            if false_starts == FALSE_STARTS {
                break;
            } else if at < until || !form.may_start(head) {
                continue;
            }
            let length = match self.layer {
                0 => self.open(form, head, BufReader::new(Tail::of(File::open(self.path)?, at)?)),
                _ => self.open(form, head, Cursor::new(head)),
            };
            // A false start may have read over a true one.
            match length {
                Ok(length) => {
                    until = at + length;
                    unpacked.push((form, at..until));
                }
                Err(_) => false_starts += 1,
            }
        }
        Ok(())
    }

    /// Searches what `packed` holds, which begins with `head`. Returns where it ended, if it ended well.
    fn open(
        &mut self,
        form: Form,
        head: &[u8],
        mut packed: impl BufRead + Seek,
    ) -> io::Result<u64> {
        let most = if self.layer == 0 { u64::MAX } else { OF_AN_INNER_LAYER };
        let mut inner = Stream { search: self.search, path: self.path, layer: self.layer + 1 };
        unpack(form, head, &mut packed, &mut |plain| inner.read(&mut plain.take(most)))?;
        packed.stream_position()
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
        Form::Zlib => read(&mut ZlibDecoder::new(packed)),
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
struct Tail {
    file: File,
    start: u64,
}

impl Tail {
    fn of(mut file: File, start: u64) -> io::Result<Self> {
        file.seek(SeekFrom::Start(start)).map(|start| Self { file, start })
    }
}

impl Read for Tail {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer)
    }
}

impl Seek for Tail {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let to = match to {
            SeekFrom::Start(at) => SeekFrom::Start(self.start.saturating_add(at)),
            relative => relative,
        };
        Ok(self.file.seek(to)?.saturating_sub(self.start))
    }
}
