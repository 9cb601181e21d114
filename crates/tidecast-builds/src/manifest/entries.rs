//! A manifest in memory, and the views of its entries and pieces.

use std::cmp::Ordering;
use std::fmt;
use std::ops::Range;
use std::sync::OnceLock;

use minicbor::{Decode, Encode};
use tidecast_wire::ids::ObjectId;

/// The length of every piece but a file's last.
pub const PIECE: u64 = 1 << 20;

/// The first half of a piece's BLAKE3 hash. The titles that carry it are proven with whole hashes.
pub type PieceHash = [u8; 16];

pub fn hash_piece(bytes: &[u8]) -> PieceHash {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// A build's identity: the BLAKE3 hash of its manifest. Equal folders have the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Encode, Decode)]
#[cbor(transparent)]
pub struct BuildId(#[cbor(with = "minicbor::bytes")] pub [u8; 32]);

impl fmt::Display for BuildId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&ObjectId(self.0).to_string())
    }
}

/// A build's entries, sorted by the bytes of their paths. The default is the empty build.
#[derive(Default)]
pub struct Manifest {
    /// Each path, followed by its target if it is a link. One string saves an allocation an entry.
    pub(super) text: String,
    rows: Vec<Row>,
    hashes: Vec<PieceHash>,
    pub(super) id: OnceLock<BuildId>,
}

struct Row {
    stream: Range<u64>,
    text_start: u32,
    first_piece: u32,
    path_len: u16,
    shape: Shape,
}

#[derive(Clone, Copy)]
enum Shape {
    Folder { mode: u16 },
    File { mode: u16 },
    Link { target_len: u16 },
}

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Kind<'a> {
    Folder { mode: u16 },
    File { mode: u16, size: u64 },
    Link { target: &'a str },
}

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    /// Its place in the manifest.
    pub number: usize,
    pub path: &'a str,
    pub kind: Kind<'a>,
    /// Where it starts in the stream.
    pub start: u64,
    first_piece: usize,
}

#[derive(Clone, Copy)]
pub struct Piece<'a> {
    pub number: usize,
    pub file: Entry<'a>,
    /// Where it starts in its file.
    pub offset: u64,
    pub len: usize,
}

impl Manifest {
    /// The caller has checked the entry.
    pub(super) fn push(&mut self, path: &str, kind: Kind, hashes: &[PieceHash]) {
        let (shape, target) = match kind {
            Kind::Folder { mode } => (Shape::Folder { mode }, ""),
            Kind::File { mode, .. } => (Shape::File { mode }, ""),
            Kind::Link { target } => (Shape::Link { target_len: target.len() as u16 }, target),
        };
        self.rows.push(Row {
            stream: self.size()..self.size() + kind.size(),
            text_start: self.text.len() as u32,
            first_piece: self.hashes.len() as u32,
            path_len: path.len() as u16,
            shape,
        });
        self.text.extend([path, target]);
        self.hashes.extend(hashes);
    }

    /// The bytes in all files.
    pub fn size(&self) -> u64 {
        self.rows.last().map_or(0, |row| row.stream.end)
    }

    pub fn entries(&self) -> impl DoubleEndedIterator<Item = Entry<'_>> + ExactSizeIterator {
        (0..self.rows.len()).map(|number| self.entry(number))
    }

    pub fn files(&self) -> impl Iterator<Item = Entry<'_>> {
        self.entries().filter(|entry| entry.kind.is_file())
    }

    pub fn entry(&self, number: usize) -> Entry<'_> {
        let row = &self.rows[number];
        let path = self.path(row);
        let kind = match row.shape {
            Shape::Folder { mode } => Kind::Folder { mode },
            Shape::File { mode } => Kind::File { mode, size: row.stream.end - row.stream.start },
            Shape::Link { target_len } => Kind::Link {
                target: &self.text[row.text_start as usize + path.len()..][..target_len.into()],
            },
        };
        Entry { number, path, kind, start: row.stream.start, first_piece: row.first_piece as usize }
    }

    pub fn find(&self, path: &str) -> Option<Entry<'_>> {
        Some(self.entry(self.rows.binary_search_by(|row| self.path(row).cmp(path)).ok()?))
    }

    /// The number of the first entry after all that is in this folder, at any depth.
    pub fn end_of(&self, folder: &str) -> usize {
        // That digit comes just after the slash.
        let bound = format!("{folder}0");
        self.rows.partition_point(|row| self.path(row) < bound.as_str())
    }

    /// The file that has this byte of the stream.
    pub fn file_at(&self, offset: u64) -> Entry<'_> {
        self.entry(self.rows.partition_point(|row| row.stream.end <= offset))
    }

    pub fn hashes(&self) -> &[PieceHash] {
        &self.hashes
    }

    pub fn piece(&self, number: usize) -> Piece<'_> {
        let after = self.rows.partition_point(|row| row.first_piece as usize <= number);
        self.entry(after - 1).piece(number)
    }

    /// For each path that either has, in order, its entry here and its entry in `other`.
    pub fn pair_with<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (Option<Entry<'a>>, Option<Entry<'a>>)> {
        let (mut own, mut others) = (self.entries().peekable(), other.entries().peekable());
        std::iter::from_fn(move || {
            let order = match (own.peek(), others.peek()) {
                (None, None) => return None,
                (Some(own), Some(other)) => own.path.cmp(other.path),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
            };
            Some((own.next_if(|_| order.is_le()), others.next_if(|_| order.is_ge())))
        })
    }

    /// For each piece, whether `base` has the same bytes at the same place in the same file.
    pub fn unchanged_since(&self, base: &Self) -> Vec<bool> {
        let mut unchanged = vec![false; self.hashes.len()];
        for (new, old) in self.pair_with(base).filter_map(|(new, old)| new.zip(old)) {
            for (new, old) in new.piece_numbers().zip(old.piece_numbers()) {
                unchanged[new] = self.hashes[new] == base.hashes[old];
            }
        }
        unchanged
    }

    fn path(&self, row: &Row) -> &str {
        &self.text[row.text_start as usize..][..row.path_len.into()]
    }
}

impl Kind<'_> {
    pub fn is_folder(self) -> bool {
        matches!(self, Self::Folder { .. })
    }

    pub fn is_file(self) -> bool {
        matches!(self, Self::File { .. })
    }

    pub fn size(self) -> u64 {
        if let Self::File { size, .. } = self { size } else { 0 }
    }
}

impl<'a> Entry<'a> {
    pub fn piece_numbers(self) -> Range<usize> {
        self.first_piece..self.first_piece + self.kind.size().div_ceil(PIECE) as usize
    }

    pub fn pieces(self) -> impl Iterator<Item = Piece<'a>> {
        self.piece_numbers().map(move |number| self.piece(number))
    }

    fn piece(self, number: usize) -> Piece<'a> {
        let offset = (number - self.first_piece) as u64 * PIECE;
        Piece { number, file: self, offset, len: (self.kind.size() - offset).min(PIECE) as usize }
    }
}

impl Piece<'_> {
    /// Where it ends in its file.
    pub fn end(self) -> u64 {
        self.offset + self.len as u64
    }
}

/// The folder that has `path`, which is empty for the top of the build.
pub fn parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

pub fn name_of(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

pub fn join(folder: &str, name: &str) -> String {
    if folder.is_empty() { name.to_owned() } else { format!("{folder}/{name}") }
}
