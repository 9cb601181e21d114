//! Writes a full title or a patch. Its bytes depend on the builds alone, and not on the threads.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rayon::prelude::*;
use tidecast_wire::ids::{Name, ObjectId};

use super::delta::Differ;
use super::scan::Build;
use super::signature::Signature;
use super::tally::{Report, Tally, Task};
use crate::cipher::{Derivation, PartKey};
use crate::compression::compress;
use crate::disk::{Disk, read_stream};
use crate::error::{Error, Result, cant};
use crate::index::Part;
use crate::manifest::{Manifest, PIECE, Piece, hash_piece};
use crate::pack::{Buffers, MAX_FRAME_BYTES, Recipe, Table};

/// A repair fetches whole frames of the full title, so they are short.
const FULL_FRAME_BYTES: u64 = 3 << 20;
/// An update holds a frame's old and new bytes at once, so a patch's frame is a small share of the build.
const FRAMES_PER_BUILD: u64 = 40;
const FULL_LEVEL: i32 = 7;
const PATCH_LEVEL: i32 = 12;

/// Writes to `path` the title that gives `new`, which is named `owner`, to a console that has `old`.
pub fn write(
    old: Option<&Build>,
    (new, owner): (&Build, &Name),
    (path, encryption): (&Path, Option<Derivation>),
    report: Report,
) -> Result<Part> {
    let nothing = Manifest::default();
    let base = old.map_or(&nothing, |old| &old.manifest);
    let signature = old.map(|old| Signature::of(old, report)).transpose()?;
    let (task, frame_bytes) = match old {
        Some(_) => (Task::Patching, (new.size() / FRAMES_PER_BUILD).clamp(PIECE, MAX_FRAME_BYTES)),
        None => (Task::Compressing, FULL_FRAME_BYTES),
    };
    let (groups, bytes) = group(base, &new.manifest, frame_bytes);
    let tally = Tally::new(report, task, bytes);
    let cant_write = || cant::<io::Error>("write", path.display());
    let file = File::create_new(path).map_err(cant_write())?;

    let (mut recipes, mut frames_len) = (Vec::new(), 0);
    for batch in groups.chunks(4 * rayon::current_num_threads()) {
        let frames = batch.par_iter().with_max_len(1).map(|group| {
            let pieces = Vec::from_iter(group.iter().map(|it| new.manifest.piece(*it as usize)));
            let frame = make_frame(old.zip(signature.as_ref()), new, &pieces);
            tally.add(length_of(&pieces) as u64);
            frame
        });
        for (recipe, packed) in frames.collect::<Result<Vec<_>>>()? {
            file.write_all_at(&packed, frames_len).map_err(cant_write())?;
            frames_len += packed.len() as u64;
            recipe.append_to(&mut recipes);
        }
    }

    let manifest = compress(&new.manifest.encode(), &base.encode(), PATCH_LEVEL);
    let table = compress(&recipes, &[], PATCH_LEVEL);
    let (table_at, frames_at) = (manifest.len() as u64, (manifest.len() + table.len()) as u64);
    let length = frames_at + frames_len;
    // What no console would accept must not be published.
    Table::decode(&table, frames_at..length, base.size(), &new.manifest)?;
    prepend(&file, frames_len, &[manifest, table].concat()).map_err(cant_write())?;
    let key = encryption.map(|how| PartKey::derive(how, owner, &file));
    let key = key.transpose().map_err(cant_write())?;
    let hash = match &key {
        Some(key) => encrypt(&file, length, key).map_err(cant_write())?,
        None => blake3::Hasher::new().update_reader(&file).map_err(cant_write())?.finalize(),
    };
    Ok(Part {
        owner: owner.clone(),
        object: ObjectId(hash.into()),
        length,
        table_at,
        frames_at,
        key,
    })
}

/// Returns the hash of what the file then has.
fn encrypt(file: &File, length: u64, key: &PartKey) -> io::Result<blake3::Hash> {
    let (mut hasher, mut bytes) = (blake3::Hasher::new(), Vec::new());
    for offset in (0..length).step_by(PIECE as usize) {
        bytes.resize(PIECE.min(length - offset) as usize, 0);
        file.read_exact_at(&mut bytes, offset)?;
        key.apply(offset, &mut bytes);
        file.write_all_at(&bytes, offset)?;
        hasher.update(&bytes);
    }
    Ok(hasher.finalize())
}

/// The numbers of the pieces in each frame, and the bytes in them all.
fn group(base: &Manifest, target: &Manifest, frame_bytes: u64) -> (Vec<Vec<u32>>, u64) {
    let (unchanged, mut seen) = (target.unchanged_since(base), HashSet::new());
    let (mut groups, mut room, mut total) = (Vec::<Vec<u32>>::new(), 0, 0);
    for piece in target.files().flat_map(|file| file.pieces()) {
        if unchanged[piece.number] || !seen.insert(&target.hashes()[piece.number]) {
            continue;
        }
        let length = piece.len as u64;
        if length > room {
            groups.push(Vec::new());
            room = frame_bytes;
        }
        groups.last_mut().expect("there is one with room").push(piece.number as u32);
        (room, total) = (room - length, total + length);
    }
    (groups, total)
}

fn make_frame(
    old: Option<(&Build, &Signature)>,
    new: &Build,
    pieces: &[Piece],
) -> Result<(Recipe, Vec<u8>)> {
    let bytes = read_checked(new, pieces)?;
    let runs = pieces.chunk_by(|a, b| a.number + 1 == b.number);
    let runs = runs.map(|run| run[0].number as u32..(run[0].number + run.len()) as u32);
    let mut recipe = Recipe { pieces: runs.collect(), ..Recipe::default() };
    let packed = match old {
        None => compress(&bytes, &[], FULL_LEVEL),
        Some((old, signature)) => {
            let (mut differ, mut rest) = (Differ::new(old, signature), &bytes[..]);
            for run in pieces.chunk_by(|a, b| a.number + 1 == b.number && b.offset > 0) {
                differ.add(run[0], rest.split_off(..length_of(run)).expect("they were read"))?;
            }
            let (literals, mut folder) = (differ.finish(&mut recipe), old.folder.reader());
            let mut failure = Ok(());
            let mut read_old = |offset, buffer: &mut [u8]| {
                if let Err(error) = read_stream(&mut folder, &old.manifest, offset, buffer) {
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

fn read_checked(build: &Build, pieces: &[Piece]) -> Result<Vec<u8>> {
    let (mut folder, mut bytes, mut at) = (build.folder.reader(), vec![0; length_of(pieces)], 0);
    for piece in pieces {
        let own = &mut bytes[at..][..piece.len];
        folder.read(piece.file.path, piece.offset, own)?;
        if hash_piece(own) != build.manifest.hashes()[piece.number] {
            return Err(Error::Changed(piece.file.path.into()));
        }
        at += piece.len;
    }
    Ok(bytes)
}

fn length_of(pieces: &[Piece]) -> usize {
    pieces.iter().map(|piece| piece.len).sum()
}

/// Puts `head` before the file's `length` bytes, without room for a second copy. The head is known
/// last, but a console needs it first.
fn prepend(file: &File, mut length: u64, head: &[u8]) -> io::Result<()> {
    let mut buffer = vec![0; PIECE as usize];
    while length > 0 {
        let bytes = &mut buffer[..length.min(PIECE) as usize];
        length -= bytes.len() as u64;
        file.read_exact_at(bytes, length)?;
        file.write_all_at(bytes, length + head.len() as u64)?;
    }
    file.write_all_at(head, 0)
}
