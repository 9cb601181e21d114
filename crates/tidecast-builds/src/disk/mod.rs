//! A player's or a studio's folder, behind a trait.

mod extents;
mod folder;
mod operations;
mod parents;
pub mod users;

pub use folder::Folder;
pub use operations::{
    Change, Disk, FileStat, Proven, Room, Stat, User, Walk, read_stream, remove_all,
};
