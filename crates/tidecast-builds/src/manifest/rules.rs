//! What a manifest may hold. A publisher and a console apply the same rules.

use icu_normalizer::DecomposingNormalizerBorrowed;

use super::entries::{Kind, Manifest, PIECE, PieceHash, hash_piece, join, parent};
use crate::error::{Error, Result};

/// The folder, at the top of an install, in which an update keeps its own files.
pub const WORK: &str = ".tidecast";

/// Without these rights, only root could check an install.
pub const OWNER_MAY_ENTER: u16 = 0o500;
const OWNER_MAY_READ: u16 = 0o400;

const MAX_ENTRIES: usize = 2_000_000;
const MAX_BYTES: u64 = 1 << 40;
/// Of all paths and targets together.
const MAX_TEXT: usize = 160 << 20;
/// Linux's limits.
const MAX_PATH: usize = 4095;
const MAX_NAME: usize = 255;

/// A manifest whose entries have not been checked against each other yet.
#[derive(Default)]
pub struct Draft(Manifest);

impl Draft {
    /// Entries must come in the manifest's order, each file with the hashes of all its pieces.
    pub fn push(&mut self, path: &str, kind: Kind, hashes: &[PieceHash]) -> Result<()> {
        check_next(&self.0, path, kind, hashes.len()).map(|()| self.0.push(path, kind, hashes))
    }

    pub fn finish(self) -> Result<Manifest> {
        check_whole(&self.0).map(|()| self.0)
    }
}

/// Checks an entry against those that come before it.
fn check_next(before: &Manifest, path: &str, kind: Kind, hashes: usize) -> Result<()> {
    let names = || path.split('/');
    let why = match kind {
        _ if names().any(|name| matches!(name, "" | "." | "..")) => {
            "a path must be relative, and may not leave the folder"
        }
        _ if path.contains('\0') => "a path may not have a zero byte",
        _ if path.len() > MAX_PATH || names().any(|name| name.len() > MAX_NAME) => {
            "a path may have 4,095 bytes, and each name in it 255"
        }
        _ if parent(path).is_empty() && fold(path) == WORK => {
            "an unfinished update keeps its files under that name"
        }
        _ if before.entries().next_back().is_some_and(|last| last.path >= path) => {
            "it is listed twice, or out of order"
        }
        _ if !is_beside_last(before, path) && !is_folder(before, parent(path)) => {
            "it is not in one of the build's folders"
        }
        _ if before.entries().len() >= MAX_ENTRIES => "a build may have 2,000,000 entries",
        _ if before.text.len() > MAX_TEXT => "a build's paths may have 160 MiB in all",
        _ if kind.size() > MAX_BYTES - before.size() => "a build may have 1 TiB",
        _ if kind.size().div_ceil(PIECE) != hashes as u64 => "its hashes don't match its size",
        Kind::Folder { mode } | Kind::File { mode, .. } if mode > 0o777 => {
            "a mode may only give the rights to read, write and run"
        }
        Kind::Folder { mode } if mode & OWNER_MAY_ENTER != OWNER_MAY_ENTER => {
            "a folder's mode must let its owner list and enter it"
        }
        Kind::File { mode, .. } if mode & OWNER_MAY_READ == 0 => {
            "a file's mode must let its owner read it"
        }
        Kind::Link { target }
            if target.is_empty() || target.len() > MAX_PATH || target.contains('\0') =>
        {
            "the link's target is no path"
        }
        _ => return Ok(()),
    };
    Err(forbidden(path, why.into()))
}

fn check_whole(manifest: &Manifest) -> Result<()> {
    for entry in manifest.entries() {
        if let Kind::Link { target } = entry.kind
            && !stays_inside(entry.path, target, |path| is_folder(manifest, path))
        {
            return Err(Error::LinkLeadsOut { path: entry.path.into(), target: target.into() });
        }
    }
    let mut keys = Vec::from_iter(manifest.entries().map(|it| (folded(it.path), it.number as u32)));
    keys.sort_unstable();
    let Some(pair) = keys.windows(2).find(|pair| pair[0].0 == pair[1].0) else { return Ok(()) };
    let [first, second] = [0, 1].map(|which| manifest.entry(pair[which].1 as usize).path);
    Err(forbidden(second, format!("it collides with {first:?} on a disk that ignores case")))
}

/// Whether a link at `path` leads to somewhere in the build, provided that every other link does.
///
/// `..` is allowed only from a real folder. After another link, it could lead anywhere.
pub fn stays_inside(path: &str, target: &str, is_folder: impl Fn(&str) -> bool) -> bool {
    let step = |at: String, name| match name {
        "" | "." => Some(at),
        ".." => (!at.is_empty() && is_folder(&at)).then(|| parent(&at).to_owned()),
        name => Some(join(&at, name)),
    };
    !target.starts_with('/') && target.split('/').try_fold(parent(path).to_owned(), step).is_some()
}

fn is_beside_last(before: &Manifest, path: &str) -> bool {
    before.entries().next_back().is_some_and(|last| parent(last.path) == parent(path))
}

fn is_folder(manifest: &Manifest, path: &str) -> bool {
    path.is_empty() || manifest.find(path).is_some_and(|entry| entry.kind.is_folder())
}

/// The same key for all paths that a disk may take for one, by case or by how accents are composed.
pub fn folded(path: &str) -> PieceHash {
    hash_piece(fold(path).as_bytes())
}

fn fold(path: &str) -> String {
    if path.is_ascii() {
        return path.to_ascii_lowercase();
    }
    let nfd = DecomposingNormalizerBorrowed::new_nfd();
    nfd.normalize(&nfd.normalize(path).to_lowercase().to_uppercase().to_lowercase()).into_owned()
}

fn forbidden(path: &str, why: String) -> Error {
    Error::Forbidden { path: path[..path.floor_char_boundary(MAX_PATH)].into(), why }
}
