//! A build's manifest and bytes, wherever those are.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crate::disk::{Folder, read_stream};
use crate::error::{Result, cant};
use crate::manifest::{BuildId, Manifest, PIECE, Piece};

/// What titles are made from: a folder, or a build that was [gathered](super::Gatherer) from the fleet.
pub struct Contents {
    pub(super) manifest: Arc<Manifest>,
    pub(super) id: BuildId,
    pub(super) folder: Folder,
    /// Unless the folder is this build.
    pub(super) scattered: Option<Scattered>,
}

/// Where a build's pieces are, if its folder is another build.
pub(super) struct Scattered {
    /// That of the folder.
    pub lender: Arc<Manifest>,
    pub spool: File,
    /// One for each piece.
    pub places: Vec<Place>,
}

#[derive(Clone, Copy)]
pub(super) enum Place {
    /// At this offset in the lender's stream.
    Lent(u64),
    Spooled(u64),
}

/// One thread's access to the bytes.
pub(super) struct Reader<'a> {
    contents: &'a Contents,
    folder: Folder,
}

impl Contents {
    /// Its identity.
    pub fn id(&self) -> BuildId {
        self.id
    }

    /// The bytes in its files.
    pub fn size(&self) -> u64 {
        self.manifest.size()
    }

    pub(super) fn reader(&self) -> Reader<'_> {
        Reader { contents: self, folder: self.folder.reader() }
    }
}

impl AsRef<Self> for Contents {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl Reader<'_> {
    /// Fills a buffer from an offset in the stream of all files.
    pub fn read(&mut self, mut offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        let Contents { manifest, scattered, .. } = self.contents;
        let Some(Scattered { lender, spool, places }) = scattered else {
            return read_stream(&mut self.folder, manifest, offset, buffer);
        };
        while !buffer.is_empty() {
            let file = manifest.file_at(offset);
            let (in_file, left) = (offset - file.start, buffer.len() as u64);
            let length = (PIECE - in_file % PIECE).min(file.kind.size() - in_file).min(left);
            let part = buffer.split_off_mut(..length as usize).expect("it is no longer than that");
            match places[file.piece_numbers().start + (in_file / PIECE) as usize] {
                Place::Lent(at) => {
                    read_stream(&mut self.folder, lender, at + in_file % PIECE, part)?
                }
                Place::Spooled(at) => spool
                    .read_exact_at(part, at + in_file % PIECE)
                    .map_err(cant("read", "the spool"))?,
            }
            offset += length;
        }
        Ok(())
    }
}

/// Where a piece starts in its build's stream.
pub(super) fn start_of(piece: Piece) -> u64 {
    piece.file.start + piece.offset
}
