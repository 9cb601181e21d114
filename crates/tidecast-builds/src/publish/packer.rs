//! Writes a full title or a patch. Its bytes depend on the builds and the encoder alone, and not on the threads.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rayon::prelude::*;
use tidecast_wire::ids::{Name, ObjectId};

use super::contents::Contents;
use super::delta::Differ;
use super::frames::{self, FrameMap, MOST_FULL_FRAME_BYTES, WORTH_SHARING};
use super::signature::Signature;
use super::tally::{Report, Tally, Task};
use crate::cipher::{Derivation, PartKey};
use crate::compression::compress;
use crate::error::{Error, Result, cant};
use crate::index::Part;
use crate::manifest::{Manifest, PIECE, Piece};
use crate::pack::{Buffers, MAX_FRAME_BYTES, Recipe, Table};

/// An update holds a frame's old and new bytes at once, so a patch's frame is a small share of the build.
const FRAMES_PER_BUILD: u64 = 40;
const FULL_LEVEL: i32 = 7;
const PATCH_LEVEL: i32 = 12;
/// A patch is first made without a search of the old build, if that is over so many times its fresh bytes and 1 MiB.
const SMALL_CHANGE: u64 = 64;
/// It is kept if its frames have no more bytes than this, which is then all that a search could have saved.
const SHORT_ENOUGH: usize = 4 << 10;
/// What starts a Zstandard frame that decoders skip (RFC 8878, section 3.1.2). Its length follows.
const SKIPPABLE: u32 = 0x184d_2a50;
const SKIPPABLE_HEADER_BYTES: usize = 8;
/// So much of a title is hashed at a time, on all cores.
const HASHED_AT_ONCE: u64 = 16 << 20;

/// How titles are made. A lost one must come out the same again, so no encoder ever changes.
#[derive(Clone, Copy, PartialEq)]
pub enum Encoder {
    /// That of versions 0.5 and 0.6.
    V0_6,
    /// Its full titles share most frames with earlier builds', and are written in one pass.
    V0_7,
}

/// Makes the titles that give one build.
pub struct Packer<'a> {
    pub new: &'a Contents,
    pub owner: Name,
    pub encoder: Encoder,
    pub encryption: Option<Derivation>,
    pub report: Report<'a>,
}

/// The old build, and the means to search it.
type Base<'a> = (&'a Contents, &'a Signature);

/// A recipe, and its compressed literals.
type PackedFrame = (Recipe, Vec<u8>);

/// A title while its frames are written. Its manifest and table are known last, but a console needs them first.
struct Output<'a> {
    file: File,
    path: &'a Path,
    manifest: Vec<u8>,
    /// What was left free for the table, if its length could be bounded. Otherwise the frames are moved at the end.
    table_room: Option<usize>,
    recipes: Vec<u8>,
    frames_len: u64,
}

impl<'a> Packer<'a> {
    /// It has today's encoder, and does not encrypt.
    pub fn new(new: &'a Contents, owner: &Name, report: Report<'a>) -> Self {
        Self { new, owner: owner.clone(), encoder: Encoder::V0_7, encryption: None, report }
    }

    pub fn write_full(&self, path: &Path) -> Result<(Part, FrameMap)> {
        let manifest = &self.new.manifest;
        let pieces = frames::fresh_pieces(&Manifest::default(), manifest);
        let frames = match self.encoder {
            Encoder::V0_7 if manifest.size() >= WORTH_SHARING => {
                frames::cut_by_content(&pieces, manifest)
            }
            Encoder::V0_6 | Encoder::V0_7 => frames::filled(&pieces, MOST_FULL_FRAME_BYTES),
        };
        let mut output = Output::create(path, compress(&manifest.encode(), &[], PATCH_LEVEL))?;
        output.table_room = (self.encoder == Encoder::V0_7).then(|| longest_table(&frames));
        self.write_frames(None, &frames, &mut output)?;
        let (part, table) = self.finish(output, 0)?;
        Ok((part, FrameMap::new(manifest, &table)))
    }

    /// A patch reads the old build in many short runs, and to prove each would multiply its time. So it is made again
    /// from proven pieces only if the stamps in the old build's folder have changed.
    pub fn write_patch(&self, old: &Contents, path: &Path) -> Result<Part> {
        let part = self.write_patch_once(old, path);
        if old.listing.check_unchanged().is_ok() {
            return part;
        }
        fs::remove_file(path).map_err(cant("remove", path.display()))?;
        self.write_patch_once(&old.proving(), path)
    }

    fn write_patch_once(&self, old: &Contents, path: &Path) -> Result<Part> {
        let manifest = &self.new.manifest;
        let pieces = frames::fresh_pieces(&old.manifest, manifest);
        let most = (self.new.size() / FRAMES_PER_BUILD).clamp(PIECE, MAX_FRAME_BYTES);
        let frames = frames::filled(&pieces, most);
        let manifest = compress(&manifest.encode(), &old.manifest.encode(), PATCH_LEVEL);
        let mut output = Output::create(path, manifest)?;
        match self.frames_without_search(old, &frames)? {
            Some(made) => output.append(made)?,
            None => {
                let signature = Signature::of(old, self.report)?;
                self.write_frames(Some((old, &signature)), &frames, &mut output)?;
            }
        }
        Ok(self.finish(output, old.size())?.0)
    }

    /// A hotfix mostly changes bytes in their places, and to index the whole old build would take most of its time.
    fn frames_without_search(
        &self,
        old: &Contents,
        frames: &[&[Piece]],
    ) -> Result<Option<Vec<PackedFrame>>> {
        let fresh = frames.iter().map(|frame| length_of(frame) as u64).sum::<u64>();
        if self.encoder == Encoder::V0_6 || SMALL_CHANGE * fresh.max(PIECE) > old.size() {
            return Ok(None);
        }
        let (signature, mut made, mut length) = (Signature::empty(old), Vec::new(), 0);
        for pieces in frames {
            let (recipe, packed) = make_frame(Some((old, &signature)), self.new, pieces)?;
            length += packed.len();
            if length > SHORT_ENOUGH {
                return Ok(None);
            }
            made.push((recipe, packed));
        }
        Ok(Some(made))
    }

    fn write_frames(
        &self,
        base: Option<Base>,
        frames: &[&[Piece]],
        output: &mut Output,
    ) -> Result<()> {
        let task = if base.is_some() { Task::Patching } else { Task::Compressing };
        let total = frames.iter().map(|frame| length_of(frame) as u64).sum();
        let (tally, mut made) = (Tally::new(self.report, task, total), Vec::new());
        // Threads wait for the slowest frame of each batch, so a batch is long even if they are few.
        for batch in frames.chunks((4 * rayon::current_num_threads()).max(32)) {
            let next = batch.par_iter().with_max_len(1).map(|pieces| {
                let frame = make_frame(base, self.new, pieces);
                tally.add(length_of(pieces) as u64);
                frame
            });
            let (written, next) = rayon::join(|| output.append(made), || next.collect());
            made = written.and(next)?;
        }
        output.append(made)
    }

    fn finish(&self, output: Output, base_size: u64) -> Result<(Part, Table)> {
        let Output { file, path, manifest, table_room, recipes, frames_len } = output;
        let cant_write = || cant::<io::Error>("write", path.display());
        let mut table = compress(&recipes, &[], PATCH_LEVEL);
        table_room.into_iter().for_each(|room| pad(&mut table, room));
        let (table_at, frames_at) = (manifest.len() as u64, (manifest.len() + table.len()) as u64);
        let length = frames_at + frames_len;
        // What no console would accept must not be published.
        let decoded = Table::decode(&table, frames_at..length, base_size, &self.new.manifest)?;
        if table_room.is_none() {
            shift(&file, frames_len, frames_at).map_err(cant_write())?;
        }
        file.write_all_at(&[manifest, table].concat(), 0).map_err(cant_write())?;
        let key = self.encryption.map(|how| PartKey::derive(how, &self.owner, &file));
        let key = key.transpose().map_err(cant_write())?;
        let object = seal(&file, length, key.as_ref()).map_err(cant_write())?;
        Ok((Part { owner: self.owner.clone(), object, length, table_at, frames_at, key }, decoded))
    }
}

impl<'a> Output<'a> {
    fn create(path: &'a Path, manifest: Vec<u8>) -> Result<Self> {
        let file = File::create_new(path).map_err(cant("write", path.display()))?;
        Ok(Self { file, path, manifest, table_room: None, recipes: Vec::new(), frames_len: 0 })
    }

    fn append(&mut self, frames: Vec<PackedFrame>) -> Result<()> {
        let start = self.table_room.map_or(0, |room| self.manifest.len() + room) as u64;
        for (recipe, packed) in frames {
            let written = self.file.write_all_at(&packed, start + self.frames_len);
            written.map_err(cant("write", self.path.display()))?;
            self.frames_len += packed.len() as u64;
            recipe.append_to(&mut self.recipes);
        }
        Ok(())
    }
}

/// The most that a full title's table can take, with the header of its padding. Only the frames' lengths are unknown.
fn longest_table(frames: &[&[Piece]]) -> usize {
    let mut recipes = Vec::new();
    for pieces in frames {
        Recipe { packed_len: u32::MAX, ..recipe_for(pieces) }.append_to(&mut recipes);
    }
    // Zstandard's own bound may change with its version, and this must not.
    recipes.len() + recipes.len() / 128 + 64 + SKIPPABLE_HEADER_BYTES
}

fn pad(table: &mut Vec<u8>, room: usize) {
    let spare = room.checked_sub(table.len() + SKIPPABLE_HEADER_BYTES).expect("it was bounded");
    table.extend([SKIPPABLE, spare as u32].map(u32::to_le_bytes).as_flattened());
    table.resize(room, 0);
}

/// Encrypts a title if it has a key, and returns the hash of what the file then has.
fn seal(file: &File, length: u64, key: Option<&PartKey>) -> io::Result<ObjectId> {
    let (mut hasher, mut ready, mut next) = (blake3::Hasher::new(), Vec::new(), Vec::new());
    for offset in (0..length).step_by(HASHED_AT_ONCE as usize) {
        let prepare = || {
            next.resize(HASHED_AT_ONCE.min(length - offset) as usize, 0);
            file.read_exact_at(&mut next, offset)?;
            let Some(key) = key else { return Ok(()) };
            key.apply(offset, &mut next);
            file.write_all_at(&next, offset)
        };
        rayon::join(prepare, || _ = hasher.update_rayon(&ready)).0?;
        std::mem::swap(&mut ready, &mut next);
    }
    Ok(ObjectId(hasher.update_rayon(&ready).finalize().into()))
}

fn recipe_for(pieces: &[Piece]) -> Recipe {
    let runs = pieces.chunk_by(|a, b| a.number + 1 == b.number);
    let runs = runs.map(|run| run[0].number as u32..(run[0].number + run.len()) as u32);
    Recipe { pieces: runs.collect(), ..Recipe::default() }
}

fn make_frame(base: Option<Base>, new: &Contents, pieces: &[Piece]) -> Result<PackedFrame> {
    let (bytes, mut recipe) = (read_checked(new, pieces)?, recipe_for(pieces));
    let packed = match base {
        None => compress(&bytes, &[], FULL_LEVEL),
        Some((old, signature)) => {
            let (mut differ, mut rest) = (Differ::new(old, signature), &bytes[..]);
            for run in pieces.chunk_by(|a, b| a.number + 1 == b.number && b.offset > 0) {
                differ.add(run[0], rest.split_off(..length_of(run)).expect("they were read"))?;
            }
            let (literals, mut reader) = (differ.finish(&mut recipe), old.reader());
            let mut failure = Ok(());
            let mut read_old = |offset, buffer: &mut [u8]| {
                if let Err(error) = reader.read(offset, buffer) {
                    failure = Err(error);
                }
            };
            let mut buffers = Buffers::default();
            let context = recipe.read_context(&mut buffers.context, &mut read_old);
            let packed = compress(&literals, context, PATCH_LEVEL);
            let again = recipe.follow(&packed, &new.manifest, &mut buffers, read_old)?;
            failure?;
            if again != bytes {
                return Err(Error::Changed(old.folder.path().display().to_string()));
            }
            packed
        }
    };
    recipe.packed_len = packed.len() as u32;
    Ok((recipe, packed))
}

pub(super) fn read_checked(build: &Contents, pieces: &[Piece]) -> Result<Vec<u8>> {
    let (mut reader, mut bytes, mut at) = (build.reader(), vec![0; length_of(pieces)], 0);
    for piece in pieces {
        reader.read_piece(*piece, &mut bytes[at..][..piece.len])?;
        at += piece.len;
    }
    Ok(bytes)
}

fn length_of(pieces: &[Piece]) -> usize {
    pieces.iter().map(|piece| piece.len).sum()
}

/// Moves a file's `length` bytes up by so many, without room for a second copy.
fn shift(file: &File, mut length: u64, by: u64) -> io::Result<()> {
    let mut buffer = vec![0; PIECE as usize];
    while length > 0 {
        let bytes = &mut buffer[..length.min(PIECE) as usize];
        length -= bytes.len() as u64;
        file.read_exact_at(bytes, length)?;
        file.write_all_at(bytes, length + by)?;
    }
    Ok(())
}
