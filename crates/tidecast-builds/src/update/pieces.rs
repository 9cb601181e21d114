//! A *pieces file* keeps what a player has changed in a long file, without the pieces that a build has.
//!
//! It is [`MAGIC`], the bytes of each [`Span`] in order, a [`Table`] in CBOR, the table's length as eight
//! little-endian bytes, and the table's hash.

use std::io::{self, ErrorKind};
use std::ops::Range;

use minicbor::{Decode, Encode};

use super::guard::is_in_work;
use super::room::DISK_BLOCK;
use super::site::{Site, UNREADABLE};
use crate::disk::{Change, Disk, Proven, Stat};
use crate::error::{Error, Result, cant};
use crate::manifest::{BuildId, PIECE, PieceHash, hash_piece};

const MAGIC: &[u8] = b"tidecast pieces 1\n";
const FOOTER: u64 = 8 + size_of::<PieceHash>() as u64;
/// The most that a table takes for its names, and for each piece of the file.
const TABLE_HEAD: u64 = 2 * DISK_BLOCK;
const TABLE_ROW: u64 = 64;
/// Enough for a file of 2 TiB.
const MAX_TABLE: u64 = 128 << 20;

/// The pieces in which a long file differs from a build's.
#[derive(Clone, PartialEq)]
pub struct Difference {
    /// The build that has all its other pieces.
    pub build: BuildId,
    /// The file's length.
    pub length: u64,
    /// Their numbers in the file, in rising order.
    pub pieces: Vec<usize>,
    /// How many of them take room, as they are not all zeros.
    pub stored: u64,
}

/// What a pieces file says of the player's file.
#[derive(Debug, PartialEq, Encode, Decode)]
pub struct Table {
    /// Where the file was, from the top of the folder.
    #[n(0)]
    pub path: String,
    /// The name of the build that has its other pieces, or else that build's hash.
    #[n(1)]
    pub build: String,
    /// The file's length.
    #[n(2)]
    pub length: u64,
    /// The hashes of all its pieces, end to end.
    #[cbor(n(3), with = "minicbor::bytes")]
    hashes: Vec<u8>,
    /// In rising order.
    #[n(4)]
    pub spans: Vec<Span>,
}

/// Some of the player's bytes. They are a whole piece, unless a part of that piece could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Encode, Decode)]
pub struct Span {
    #[n(0)]
    pub offset: u64,
    #[n(1)]
    pub length: u32,
    /// Zeros have none, and are not stored.
    #[cbor(n(2), with = "minicbor::bytes")]
    hash: Option<PieceHash>,
}

impl Difference {
    /// The most room that its pieces file takes.
    pub fn room(&self) -> u64 {
        self.stored * PIECE + TABLE_HEAD + self.length.div_ceil(PIECE) * TABLE_ROW
    }
}

/// The bytes that a piece covers in a file of this length.
pub fn range_of(piece: usize, length: u64) -> Range<u64> {
    piece as u64 * PIECE..length.min((piece as u64 + 1) * PIECE)
}

/// Tells by their hashes which pieces of a file have one byte throughout.
pub struct Fill([PieceHash; 2]);

impl Fill {
    pub fn new(byte: u8, length: u64) -> Self {
        Self([PIECE, length % PIECE].map(|length| hash_piece(&vec![byte; length as usize])))
    }

    pub fn is(&self, hash: &PieceHash) -> bool {
        self.0.contains(hash)
    }
}

impl Table {
    /// One with no spans yet.
    pub fn new(path: &str, build: String, length: u64, hashes: &[PieceHash]) -> Self {
        let hashes = hashes.as_flattened().into();
        Self { path: path.into(), build, length, hashes, spans: Vec::new() }
    }

    /// Those of all the file's pieces.
    pub fn hashes(&self) -> &[PieceHash] {
        self.hashes.as_chunks().0
    }

    /// Copies these pieces of the file, which is at `from`, to a new pieces file at `to`.
    pub fn write(
        mut self,
        site: &mut Site,
        (from, pieces): (&str, &[usize]),
        to: &str,
    ) -> Result<()> {
        let (zeros, mut end) = (Fill::new(0, self.length), MAGIC.len() as u64);
        // The cache may have other bytes than those that were hashed.
        let mut read = site.disk.prove(from)?.ok_or(Error::Changed(self.path.clone()))?;
        site.disk.change(to, Change::Write(0, MAGIC))?;
        for &piece in pieces {
            let (range, hash) = (range_of(piece, self.length), self.hashes()[piece]);
            site.advance(PIECE)?;
            if zeros.is(&hash) {
                let length = (range.end - range.start) as u32;
                self.spans.push(Span { offset: range.start, length, hash: None });
                continue;
            }
            for (offset, bytes) in salvage(&mut read, range) {
                site.disk.change(to, Change::Write(end, &bytes))?;
                end += bytes.len() as u64;
                let (length, hash) = (bytes.len() as u32, Some(hash_piece(&bytes)));
                self.spans.push(Span { offset, length, hash });
            }
        }
        let table = minicbor::to_vec(&self).expect("a vector takes anything");
        let length = (table.len() as u64).to_le_bytes();
        site.disk
            .change(to, Change::Write(end, &[&table, &length[..], &hash_piece(&table)].concat()))
    }

    /// Whether it stands for a file with these hashes, and has a span for each of these pieces that was readable.
    pub fn covers(&self, hashes: &[PieceHash], pieces: &[usize]) -> bool {
        let zeros = Fill::new(0, self.length);
        let has = |piece: &usize| {
            let at = self.spans.binary_search_by_key(piece, Span::piece);
            let is_whole = |span: Span| match span.hash {
                Some(hash) => hash == hashes[*piece],
                None => zeros.is(&hashes[*piece]),
            };
            hashes[*piece] == UNREADABLE || at.is_ok_and(|at| is_whole(self.spans[at]))
        };
        self.hashes() == hashes && pieces.iter().all(has)
    }

    /// It is `None` unless the table keeps the format's rules.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let table: Self = minicbor::decode(bytes).ok()?;
        let is_inside = table.path.split('/').all(|name| !matches!(name, "" | "." | ".."));
        let fits = |span: &Span| {
            let is_in_file = span.offset < table.length && span.length > 0;
            is_in_file && span.end() <= range_of(span.piece(), table.length).end
        };
        let hashed = table.length.div_ceil(PIECE) * size_of::<PieceHash>() as u64;
        let is_sound = is_inside
            && !is_in_work(&table.path)
            && table.hashes.len() as u64 == hashed
            && table.spans.iter().all(fits)
            && table.spans.windows(2).all(|pair| pair[0].end() <= pair[1].offset);
        is_sound.then_some(table)
    }
}

impl Span {
    pub fn piece(&self) -> usize {
        (self.offset / PIECE) as usize
    }

    fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

/// All that can be read of a range, with its offsets. Halving it meets a bad sector only a few times.
fn salvage(read: &mut Proven, range: Range<u64>) -> Vec<(u64, Vec<u8>)> {
    let length = range.end - range.start;
    let mut bytes = vec![0; length as usize];
    if read(range.start, &mut bytes) {
        return vec![(range.start, bytes)];
    } else if length <= DISK_BLOCK {
        return Vec::new();
    }
    let middle = range.start + (length / 2).next_multiple_of(DISK_BLOCK);
    let halves = [range.start..middle, middle..range.end];
    halves.into_iter().flat_map(|half| salvage(read, half)).collect()
}

/// A pieces file that has been synced, and is read from the disk itself.
pub struct PiecesFile {
    pub table: Table,
    path: String,
    read: Proven,
}

impl PiecesFile {
    pub fn open(disk: &mut dyn Disk, path: &str) -> Result<Self> {
        let Some(Stat::File(found)) = disk.stat(path)? else {
            return Err(cant("find", path)(ErrorKind::NotFound));
        };
        let denied = || cant("read", path)(ErrorKind::PermissionDenied);
        let mut read = disk.prove(path)?.ok_or_else(denied)?;
        let table = read_table(&mut read, found.size).ok_or_else(|| damaged(path))?;
        Ok(Self { table, path: path.into(), read })
    }

    /// Gives `take` each span with its bytes, and fails at the first that is damaged.
    pub fn each_span(&mut self, mut take: impl FnMut(Span, &[u8]) -> Result<()>) -> Result<()> {
        let mut at = MAGIC.len() as u64;
        for span in &self.table.spans {
            let mut bytes = vec![0; span.length as usize];
            if let Some(hash) = span.hash {
                if !(self.read)(at, &mut bytes) || hash_piece(&bytes) != hash {
                    return Err(damaged(&self.path));
                }
                at += u64::from(span.length);
            }
            take(*span, &bytes)?;
        }
        Ok(())
    }
}

fn read_table(read: &mut Proven, size: u64) -> Option<Table> {
    let mut bytes_before = |end: u64, length: u64| {
        let (start, mut bytes) = (end.checked_sub(length)?, vec![0; length as usize]);
        read(start, &mut bytes).then_some(bytes)
    };
    bytes_before(MAGIC.len() as u64, MAGIC.len() as u64).filter(|it| it == MAGIC)?;
    let footer = bytes_before(size, FOOTER)?;
    let (length, hash) = footer.split_first_chunk()?;
    let length = Some(u64::from_le_bytes(*length)).filter(|it| *it <= MAX_TABLE)?;
    Table::decode(&bytes_before(size - FOOTER, length).filter(|it| hash_piece(it) == hash)?)
}

fn damaged(path: &str) -> Error {
    let why = "it is damaged, or is no file of kept pieces";
    cant("read", path)(io::Error::new(ErrorKind::InvalidData, why))
}
