//! The forms of compression: where a stream of each may start, and how it is read.

use std::io::{self, BufRead, Read, Seek, SeekFrom};
use std::sync::LazyLock;

use aho_corasick::{AhoCorasick, Input, MatchKind};
use deflate64::Deflate64Decoder;
use flate2::bufread::{DeflateDecoder, GzDecoder, ZlibDecoder};
use sevenz_rust2::{ArchiveReader, Password};

use super::{lzma, zlib};

/// How each form starts. Zlib, and `.lzma` files with other settings, have too many starts to list.
const MAGICS: [(&[u8], Form); 11] = [
    (b"\x1f\x8b\x08", Form::Gzip),
    (b"PK\x03\x04", Form::ZipEntry),
    (b"PK\x03\x04", Form::StoredBareDeflate),
    (b"\x28\xb5\x2f\xfd", Form::Zstandard),
    (b"\xfd7zXZ\0", Form::Xz),
    (b"7z\xbc\xaf\x27\x1c", Form::SevenZip),
    (b"\x5d\0", Form::Lzma { header: lzma::SETTINGS }),
    (b"\x5d\0", Form::Lzma { header: lzma::FILE_HEADER }),
    (b"LZIP\x01", Form::UsualLzma { header: 6 }),
    (b"BZh", Form::Bzip2),
    (b"\x04\x22\x4d\x18", Form::Lz4),
];
/// These could start at nearly any byte, so only the first of a file or a stream is tried.
const WITHOUT_MAGIC: [Form; 4] = [
    Form::BareDeflate,
    Form::UsualLzma { header: 0 },
    Form::Lzma { header: lzma::SETTINGS },
    Form::Lzma { header: lzma::FILE_HEADER },
];
static ANY_MAGIC: LazyLock<AhoCorasick> = LazyLock::new(|| {
    let magics = MAGICS.map(|(magic, _)| magic);
    AhoCorasick::builder().match_kind(MatchKind::LeftmostFirst).build(magics).expect("they are few")
});
/// The most memory that a 7z archive may ask for, in KiB.
const SEVEN_ZIP_KIB: usize = 1 << 20;
/// The largest window of Zstandard. Only as much of it takes memory as has been decoded.
const ZSTANDARD_WINDOW_LOG: u32 = 31;

#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Gzip,
    ZipEntry,
    /// A file of bare deflate, which a ZIP archive has as it is.
    StoredBareDeflate,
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

/// A place where a stream may start.
pub struct Start {
    pub at: usize,
    pub form: Form,
    /// A small number for the bytes that suggest it, by which false starts are counted.
    pub magic: usize,
}

/// Those of one magic number are in order. With `are_first`, the bytes are the start of a file or a stream.
pub fn starts(bytes: &[u8], are_first: bool) -> Vec<Start> {
    const FIRST_BYTE: usize = MAGICS.len();
    const LZMA_FILE: usize = FIRST_BYTE + WITHOUT_MAGIC.len();
    const ZLIB: usize = LZMA_FILE + 1;
    let first = (FIRST_BYTE..).zip(WITHOUT_MAGIC).filter(|it| are_first && it.1.may_start(bytes));
    let mut starts = Vec::from_iter(first.map(|(magic, form)| Start { at: 0, form, magic }));
    let zlib = zlib::starts(bytes).into_iter();
    starts.extend(zlib.map(|(at, header)| Start { at, form: Form::Zlib, magic: ZLIB + header }));
    let form = Form::Lzma { header: lzma::FILE_HEADER };
    let files = lzma::file_starts(bytes).into_iter();
    starts.extend(files.map(|at| Start { at, form, magic: LZMA_FILE }));
    let mut from = 0;
    while let Some(found) = ANY_MAGIC.find(Input::new(bytes).range(from..)) {
        let (at, head) = (found.start(), &bytes[found.start()..]);
        for (magic, (number, form)) in MAGICS.into_iter().enumerate() {
            let may_start = head.starts_with(number) && form.may_start(head);
            starts.extend(may_start.then_some(Start { at, form, magic }));
        }
        from = at + 1;
    }
    starts.retain({
        // A stream at the first byte may have been suggested twice.
        let mut at_first = Vec::new();
        move |start| {
            let is_new = start.at > 0 || !at_first.contains(&start.form);
            at_first.extend((start.at == 0).then_some(start.form));
            is_new
        }
    });
    starts
}

type ReadEach<'a> = &'a mut dyn FnMut(&mut dyn Read) -> io::Result<()>;

impl Form {
    /// Whether bytes of other kinds often look like its start.
    pub fn is_a_guess(self) -> bool {
        matches!(self, Self::Zlib | Self::BareDeflate | Self::Lzma { .. } | Self::UsualLzma { .. })
    }

    /// Any data has a short magic number often, and those places must not use up the false starts.
    fn may_start(self, head: &[u8]) -> bool {
        match self {
            Self::Lzma { header } => {
                lzma::are_likely_settings(head) && lzma::may_start(head.get(header..))
            }
            Self::UsualLzma { header } => lzma::may_start(head.get(header..)),
            // Each block starts with the digits of pi.
            Self::Bzip2 => head.get(4..10) == Some(b"1AY&SY"),
            Self::BareDeflate => zlib::may_be_deflate(head),
            Self::StoredBareDeflate => ZipHeader::of(head)
                .filter(|header| header.method == ZipHeader::STORED)
                .and_then(|header| head.get(header.length..))
                .is_some_and(zlib::may_be_deflate),
            _ => true,
        }
    }

    /// Shows `read` each thing that `packed` holds, which begins with `head`.
    pub fn unpack(
        self,
        head: &[u8],
        packed: &mut (impl BufRead + Seek),
        read: ReadEach,
    ) -> io::Result<()> {
        match self {
            Self::Gzip => read(&mut GzDecoder::new(packed)),
            Self::Zlib => read(&mut ZlibDecoder::new(&mut *packed)).or_else(|error| {
                // Some packs leave out the checksum, and the decoder then keeps back its last bytes.
                packed.seek(SeekFrom::Start(2))?;
                read(&mut DeflateDecoder::new(packed)).and(Err(error))
            }),
            Self::BareDeflate => read(&mut DeflateDecoder::new(packed)),
            Self::Xz => read(&mut lzma_rust2::XzReader::new(packed, false)),
            Self::Bzip2 => read(&mut bzip2::bufread::BzDecoder::new(packed)),
            Self::Lz4 => read(&mut lz4_flex::frame::FrameDecoder::new(packed)),
            Self::Zstandard => {
                let mut decoder = zstd::Decoder::with_buffer(packed)?.single_frame();
                decoder.window_log_max(ZSTANDARD_WINDOW_LOG)?;
                read(&mut decoder)
            }
            Self::Lzma { header } => {
                let settings = bytes_of(packed)?;
                packed.seek(SeekFrom::Start(header as u64))?;
                lzma::read(settings, packed, read)
            }
            Self::UsualLzma { header } => {
                packed.seek(SeekFrom::Start(header as u64))?;
                lzma::read(lzma::USUAL, packed, read)
            }
            Self::ZipEntry | Self::StoredBareDeflate => self.unzip(head, packed, read),
            Self::SevenZip => {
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
        self,
        head: &[u8],
        packed: &mut (impl BufRead + Seek),
        read: ReadEach,
    ) -> io::Result<()> {
        let Some(ZipHeader { method, length }) = ZipHeader::of(head) else { return Ok(()) };
        let data = SeekFrom::Start(length as u64);
        match (self, method) {
            (Self::StoredBareDeflate, _) | (_, ZipHeader::DEFLATE) => {
                packed.seek(data)?;
                read(&mut DeflateDecoder::new(packed))
            }
            (_, ZipHeader::DEFLATE_64) => {
                packed.seek(data)?;
                read(&mut Deflate64Decoder::with_buffer(&mut *packed))?;
                // It may have read a word of the next entry's header.
                packed.seek_relative(-8)
            }
            (_, ZipHeader::LZMA) => {
                packed.seek(data)?;
                // A version and the length of the settings come first.
                let [_, _, _, _, settings @ ..] = bytes_of::<9>(packed)?;
                lzma::read(settings, packed, read)
            }
            _ => Ok(()),
        }
    }
}

/// What comes before each entry of a ZIP archive.
struct ZipHeader {
    method: usize,
    length: usize,
}

impl ZipHeader {
    const STORED: usize = 0;
    const DEFLATE: usize = 8;
    const DEFLATE_64: usize = 9;
    const LZMA: usize = 14;

    /// It has the method at 8, and the lengths of the two fields that end it at 26 and 28.
    fn of(head: &[u8]) -> Option<Self> {
        let number = |at| Some(usize::from(u16::from_le_bytes(*head.get(at..)?.first_chunk()?)));
        Some(Self { method: number(8)?, length: 30 + number(26)? + number(28)? })
    }
}

fn bytes_of<const N: usize>(stream: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes)
}
