//! The list of a build's folders, files and links.
//!
//! A file is cut into *pieces* of 1 MiB, each with a hash. The pieces of all files are numbered in
//! the manifest's order, and the files laid end to end in that order are the build's *stream*.
//!
//! A [`Manifest`] that exists has passed `rules`, whether it came from a folder or from the network.

mod encoding;
mod entries;
mod rules;
mod windows;

pub use encoding::MAX_MANIFEST_BYTES;
pub use entries::{
    BuildId, Entry, Kind, Manifest, PIECE, Piece, PieceHash, hash_piece, join, name_of, parent,
};
pub use rules::{Draft, OWNER_MAY_ENTER, WORK, folded, stays_inside};
pub use windows::check_windows_holds;
