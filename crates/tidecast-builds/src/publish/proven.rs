//! Reads a build's files for a check, and proves each piece, so that the check is of the bytes that players get.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use super::contents::Contents;
use super::gather::decode_head;
use super::packer::read_checked;
use super::scan::Build;
use crate::error::{Result, cant, require};
use crate::index::{Index, Part};
use crate::lock::lock;
use crate::manifest::{BuildId, Entry, Manifest, PIECE, PieceHash, hash_piece};
use crate::pack::{Buffers, Frame};

/// A thread reads on in one frame, while its decoders read ahead or return to a piece that the build repeats.
const KEPT_FOR_EACH_THREAD: usize = 3;

/// A build's files, in its folder or in its full title. Any thread may read anywhere in them.
pub struct ProvenFiles<'a> {
    manifest: Arc<Manifest>,
    id: BuildId,
    origin: Origin<'a>,
    /// What was read last comes first.
    kept: Mutex<VecDeque<Arc<Batch>>>,
}

/// One of [`ProvenFiles`].
pub struct ProvenFile<'a> {
    all: &'a ProvenFiles<'a>,
    entry: Entry<'a>,
}

enum Origin<'a> {
    Folder(&'a Contents),
    Title { part: &'a Part, file: File, frames: Vec<Frame>, frame_of: HashMap<PieceHash, usize> },
}

/// Pieces that were read and proven together.
struct Batch {
    bytes: Vec<u8>,
    places: HashMap<PieceHash, Range<usize>>,
}

impl<'a> ProvenFiles<'a> {
    /// Those of a folder, as they were when it was hashed.
    pub fn in_folder(build: &'a Build) -> Self {
        let contents: &Contents = build.as_ref();
        let (manifest, origin) = (contents.manifest.clone(), Origin::Folder(contents));
        Self { manifest, id: contents.id, origin, kept: Mutex::default() }
    }

    /// Those of the index's full title, which `file` has.
    pub fn in_title(index: &'a Index, file: File) -> Result<Self> {
        let part = &index.full;
        let head = read_plain(part, &file, 0..part.frames_at)?;
        let (manifest, table) = decode_head(&head, part, None, index.build)?;
        let (frames, mut frame_of) = (Vec::from_iter(table.frames()), HashMap::new());
        for (nth, frame) in frames.iter().enumerate() {
            frame_of.extend(frame.recipe.piece_numbers().map(|it| (manifest.hashes()[it], nth)));
        }
        let is_whole = manifest.hashes().iter().all(|hash| frame_of.contains_key(hash));
        require(is_whole, "a title leaves out some of its build")?;
        let origin = Origin::Title { part, file, frames, frame_of };
        Ok(Self { manifest: manifest.into(), id: index.build, origin, kept: Mutex::default() })
    }

    /// The build's identity.
    pub fn id(&self) -> BuildId {
        self.id
    }

    /// The first of each set of files that have the same bytes.
    pub fn distinct(&self) -> Vec<ProvenFile<'_>> {
        let mut seen = HashSet::new();
        let is_first = |entry: &Entry| seen.insert(&self.manifest.hashes()[entry.piece_numbers()]);
        let files = self.manifest.files().filter(is_first);
        files.map(|entry| ProvenFile { all: self, entry }).collect()
    }

    fn batch_with(&self, piece: usize) -> Result<Arc<Batch>> {
        let (hash, mut kept) = (self.manifest.hashes()[piece], lock(&self.kept));
        let at = kept.iter().position(|batch| batch.places.contains_key(&hash));
        let batch = match at.and_then(|at| kept.remove(at)) {
            Some(batch) => batch,
            None => {
                drop(kept);
                let batch = self.read_batch(piece)?.into();
                kept = lock(&self.kept);
                batch
            }
        };
        kept.push_front(batch.clone());
        kept.truncate(KEPT_FOR_EACH_THREAD * rayon::current_num_threads());
        Ok(batch)
    }

    fn read_batch(&self, piece: usize) -> Result<Batch> {
        let (manifest, hashes) = (&*self.manifest, self.manifest.hashes());
        match &self.origin {
            Origin::Folder(contents) => {
                let bytes = read_checked(contents, &[manifest.piece(piece)])?;
                Ok(Batch { places: [(hashes[piece], 0..bytes.len())].into(), bytes })
            }
            Origin::Title { part, file, frames, frame_of } => {
                let Frame { recipe, at, .. } = &frames[frame_of[&hashes[piece]]];
                let (packed, mut buffers) =
                    (read_plain(part, file, at.clone())?, Buffers::default());
                let bytes = recipe.follow(&packed, manifest, &mut buffers, |_, _| {})?.to_vec();
                let (mut places, mut end) = (HashMap::new(), 0);
                for number in recipe.piece_numbers() {
                    let place = end..end + manifest.piece(number).len;
                    let is_right = hash_piece(&bytes[place.clone()]) == hashes[number];
                    require(is_right, "a frame gives the wrong bytes")?;
                    end = place.end;
                    places.insert(hashes[number], place);
                }
                Ok(Batch { bytes, places })
            }
        }
    }
}

impl ProvenFile<'_> {
    /// From the top of the build.
    pub fn path(&self) -> &str {
        self.entry.path
    }

    /// Its length.
    pub fn size(&self) -> u64 {
        self.entry.kind.size()
    }

    /// Reads up to the end of a piece, and returns how many bytes that was.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        if offset >= self.size() {
            return Ok(0);
        }
        let piece = self.entry.piece_numbers().start + (offset / PIECE) as usize;
        let batch = self.all.batch_with(piece)?;
        let bytes = &batch.bytes[batch.places[&self.all.manifest.hashes()[piece]].clone()];
        let rest = bytes.get((offset % PIECE) as usize..).unwrap_or_default();
        let length = rest.len().min(buffer.len());
        buffer[..length].copy_from_slice(&rest[..length]);
        Ok(length)
    }
}

fn read_plain(part: &Part, file: &File, range: Range<u64>) -> Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map_err(cant("read", "the full title"))?;
    Ok(part.open(range.start, bytes))
}
