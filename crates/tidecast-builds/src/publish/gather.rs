//! Gets the earlier builds that patches start from, without installing them.
//!
//! Most of an earlier build's pieces are in the new one, and are read there. Only the frames that have the others are
//! fetched, from a patch if the build before has one to it, and otherwise from its full title.

use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;

use super::contents::{Contents, Place, Scattered, start_of};
use super::frames::FrameMap;
use super::scan::Build;
use crate::compression::inflate_within;
use crate::error::{Error, Result, cant, require};
use crate::index::{Index, Part, Patch};
use crate::manifest::{BuildId, MAX_MANIFEST_BYTES, Manifest, PIECE, PieceHash, hash_piece};
use crate::pack::{Buffers, Frame, Table};

/// So many bytes of frames wait on the disk at a time.
const BATCH_BYTES: u64 = 1 << 30;

/// Gives a publisher the proven bytes of titles.
pub trait Titles {
    /// Why it could not.
    type Error: From<Error>;

    /// Writes these ranges of a part end to end. They are in rising order.
    fn fetch(
        &self,
        part: &Part,
        ranges: &[Range<u64>],
        to: &File,
    ) -> std::result::Result<(), Self::Error>;

    /// Whether the fleet serves a part.
    fn has(&self, part: &Part) -> bool;
}

/// Gathers builds one after another. Go from the newest to the oldest.
pub struct Gatherer<'a, T> {
    titles: &'a T,
    new: &'a Contents,
    /// Where each of the new build's pieces starts in its stream.
    lent: HashMap<PieceHash, u64>,
    /// The folder for its files, which have no names.
    spool: &'a Path,
    /// The last build that it gathered, and that one's patches.
    last: Option<(Arc<Contents>, Vec<Patch>)>,
}

/// A title, and the build that its recipes read.
#[derive(Clone, Copy)]
struct Origin<'a> {
    part: &'a Part,
    base: Option<&'a Contents>,
}

type Fetched<V, T> = std::result::Result<V, <T as Titles>::Error>;
/// The offset in the spool of each piece that has yet to be written there.
type Lacking = HashMap<PieceHash, u64>;

impl<'a, T: Titles> Gatherer<'a, T> {
    /// The builds that it gives read `new`'s folder.
    pub fn new(titles: &'a T, new: &'a Build, spool: &'a Path) -> Self {
        let new = new.as_ref();
        let pieces = new.manifest.files().flat_map(|file| file.pieces());
        let lent = pieces.map(|it| (new.manifest.hashes()[it.number], start_of(it))).collect();
        Self { titles, new, lent, spool, last: None }
    }

    /// The build that an index stands for.
    pub fn gather(&mut self, index: &Index) -> Fetched<Arc<Contents>, T> {
        let patched = self.last.as_ref().and_then(|(last, patches)| {
            let leads_here = |it: &&Patch| (it.from, it.to) == (last.id, index.build);
            let patch = patches.iter().filter(leads_here).find(|it| self.titles.has(&it.part))?;
            self.gather_from(Origin { part: &patch.part, base: Some(last) }, index).ok()
        });
        let contents = Arc::new(match patched {
            Some(contents) => contents,
            None => self.gather_from(Origin { part: &index.full, base: None }, index)?,
        });
        self.last = Some((contents.clone(), index.patches.clone()));
        Ok(contents)
    }

    /// The frames of a build's full title, which a later one may [share](super::Release::shared_with), if they can be had.
    pub fn frames_of(&self, index: &Index) -> Option<FrameMap> {
        let origin =
            self.titles.has(&index.full).then_some(Origin { part: &index.full, base: None })?;
        let (manifest, table) = self.fetch_head(origin, index).ok()?;
        Some(FrameMap::new(&manifest, &table))
    }

    fn gather_from(&self, origin: Origin, index: &Index) -> Fetched<Contents, T> {
        let (manifest, table) = self.fetch_head(origin, index)?;
        let (places, mut lacking) = self.place(&manifest);
        let spool = self.new_file()?;
        if let Some((last, _)) = &self.last {
            copy_pieces(last, &mut lacking, &spool)?;
        }
        let hashes_of = |frame: &Frame| {
            Vec::from_iter(frame.recipe.piece_numbers().map(|number| manifest.hashes()[number]))
        };
        let is_needed = |frame: &Frame| hashes_of(frame).iter().any(|it| lacking.contains_key(it));
        let frames = Vec::from_iter(table.frames().filter(is_needed));
        for batch in frames.chunk_by(|a, b| a.at.start / BATCH_BYTES == b.at.start / BATCH_BYTES) {
            let packed = self.new_file()?;
            let ranges = Vec::from_iter(batch.iter().map(|frame| frame.at.clone()));
            self.titles.fetch(origin.part, &ranges, &packed)?;
            origin.unpack((batch, &packed), &manifest, (&lacking, &spool))?;
        }
        frames.iter().flat_map(hashes_of).for_each(|hash| _ = lacking.remove(&hash));
        require(lacking.is_empty(), "a title leaves out some of its build")?;
        let scattered = Some(Scattered { lender: self.new.manifest.clone(), spool, places }.into());
        let (folder, listing) = (self.new.folder.reader(), self.new.listing.clone());
        Ok(Contents {
            manifest: manifest.into(),
            id: index.build,
            folder,
            scattered,
            listing,
            proves: false,
        })
    }

    fn fetch_head(&self, origin: Origin, index: &Index) -> Fetched<(Manifest, Table), T> {
        let (part, file, range) = (origin.part, self.new_file()?, 0..origin.part.frames_at);
        self.titles.fetch(part, std::slice::from_ref(&range), &file)?;
        let head = origin.read(&file, 0, &range)?;
        Ok(decode_head(&head, part, origin.base, index.build)?)
    }

    /// Gives a place in the spool to each piece that the new build does not have.
    fn place(&self, manifest: &Manifest) -> (Vec<Place>, Lacking) {
        let (mut places, mut lacking, mut end) = (Vec::new(), Lacking::new(), 0);
        for piece in manifest.files().flat_map(|file| file.pieces()) {
            let hash = manifest.hashes()[piece.number];
            places.push(match self.lent.get(&hash) {
                Some(at) => Place::Lent(*at),
                None => Place::Spooled(*lacking.entry(hash).or_insert_with(|| {
                    end += piece.len as u64;
                    end - piece.len as u64
                })),
            });
        }
        (places, lacking)
    }

    fn new_file(&self) -> Result<File> {
        tempfile::tempfile_in(self.spool).map_err(cant("write in", self.spool.display()))
    }
}

impl Origin<'_> {
    /// Proves and spools the lacking pieces of some frames, which a file has end to end.
    fn unpack(
        self,
        (frames, packed): (&[Frame], &File),
        manifest: &Manifest,
        (lacking, spool): (&Lacking, &File),
    ) -> Result<()> {
        let offsets = frames.iter().scan(0, |end, frame| {
            Some(std::mem::replace(end, *end + u64::from(frame.recipe.packed_len)))
        });
        let frames = Vec::from_iter(frames.iter().zip(offsets)).into_par_iter();
        frames.try_for_each_init(Buffers::default, |buffers, (frame, offset)| {
            let (mut base, packed) =
                (self.base.map(Contents::reader), self.read(packed, offset, &frame.at)?);
            // Whatever can't be read fails its hash.
            let read_old = |at, buffer: &mut [u8]| _ = base.as_mut().map(|it| it.read(at, buffer));
            let mut bytes: &[u8] = frame.recipe.follow(&packed, manifest, buffers, read_old)?;
            for number in frame.recipe.piece_numbers() {
                let piece =
                    bytes.split_off(..manifest.piece(number).len).expect("it gives them all");
                let hash = manifest.hashes()[number];
                if let Some(at) = lacking.get(&hash) {
                    require(hash_piece(piece) == hash, "a frame gives the wrong bytes")?;
                    spool.write_all_at(piece, *at).map_err(cant("write", "the spool"))?;
                }
            }
            Ok(())
        })
    }

    /// The plain bytes of a range of the title, which a file has at `offset`.
    fn read(self, file: &File, offset: u64, range: &Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.read_exact_at(&mut bytes, offset).map_err(cant("read", "the spool"))?;
        Ok(self.part.open(range.start, bytes))
    }
}

/// The manifest and the table at the start of a title that gives `build` to those who have `base`.
pub(super) fn decode_head(
    head: &[u8],
    part: &Part,
    base: Option<&Contents>,
    build: BuildId,
) -> Result<(Manifest, Table)> {
    let (manifest, table) = head.split_at(part.table_at as usize);
    let context = base.map(|base| base.manifest.encode()).unwrap_or_default();
    let manifest = Manifest::decode(&inflate_within(manifest, &context, MAX_MANIFEST_BYTES)?)?;
    require(manifest.id() == build, "a title has another build than its index says")?;
    let base_size = base.map_or(0, Contents::size);
    let table = Table::decode(table, part.frames_at..part.length, base_size, &manifest)?;
    Ok((manifest, table))
}

/// Takes what is lacking from another build. Each has its own spool, so that its room is freed with it.
fn copy_pieces(other: &Contents, lacking: &mut Lacking, spool: &File) -> Result<()> {
    let (mut reader, mut buffer) = (other.reader(), vec![0; PIECE as usize]);
    for piece in other.manifest.files().flat_map(|file| file.pieces()) {
        if let Some(at) = lacking.remove(&other.manifest.hashes()[piece.number]) {
            reader.read(start_of(piece), &mut buffer[..piece.len])?;
            spool.write_all_at(&buffer[..piece.len], at).map_err(cant("write", "the spool"))?;
        }
    }
    Ok(())
}
