//! A build's manifest and bytes, wherever those are.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use super::listing::Listing;
use crate::disk::{Folder, read_stream};
use crate::error::{Error, Result, cant};
use crate::manifest::{BuildId, Manifest, PIECE, Piece, hash_piece};

/// What titles are made from: a folder, or a build that was [gathered](super::Gatherer) from the fleet.
pub struct Contents {
    pub(super) manifest: Arc<Manifest>,
    pub(super) id: BuildId,
    pub(super) folder: Folder,
    /// Unless the folder is this build.
    pub(super) scattered: Option<Arc<Scattered>>,
    /// What the folder held when it was hashed.
    pub(super) listing: Arc<Listing>,
    /// Whether its readers prove each piece, which makes short reads slow.
    pub(super) proves: bool,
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
    /// The last piece that it proved, by its number.
    proven: Option<(usize, Vec<u8>)>,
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
        Reader { contents: self, folder: self.folder.reader(), proven: None }
    }

    /// The same, for when its folder may no longer have the bytes that were hashed.
    pub(super) fn proving(&self) -> Self {
        Self {
            manifest: self.manifest.clone(),
            id: self.id,
            folder: self.folder.reader(),
            scattered: self.scattered.clone(),
            listing: self.listing.clone(),
            proves: true,
        }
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
        if !self.contents.proves {
            return self.read_unproven(offset, buffer);
        }
        let manifest = &self.contents.manifest;
        while !buffer.is_empty() {
            let file = manifest.file_at(offset);
            let piece = manifest
                .piece(file.piece_numbers().start + ((offset - file.start) / PIECE) as usize);
            let bytes = match self.proven.take_if(|(number, _)| *number == piece.number) {
                Some((_, bytes)) => bytes,
                None => {
                    let mut bytes = vec![0; piece.len];
                    self.read_piece(piece, &mut bytes).map(|()| bytes)?
                }
            };
            let rest = &bytes[(offset - start_of(piece)) as usize..];
            let part =
                buffer.split_off_mut(..rest.len().min(buffer.len())).expect("it is no longer");
            part.copy_from_slice(&rest[..part.len()]);
            offset += part.len() as u64;
            self.proven = Some((piece.number, bytes));
        }
        Ok(())
    }

    /// Fills a buffer with a whole piece, and proves it.
    pub fn read_piece(&mut self, piece: Piece, buffer: &mut [u8]) -> Result<()> {
        self.read_unproven(start_of(piece), buffer)?;
        match hash_piece(buffer) == self.contents.manifest.hashes()[piece.number] {
            true => Ok(()),
            false => Err(Error::Changed(piece.file.path.into())),
        }
    }

    fn read_unproven(&mut self, mut offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        let Contents { manifest, scattered, .. } = self.contents;
        let Some(Scattered { lender, spool, places }) = scattered.as_deref() else {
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
