//! A player's or a studio's folder, behind a trait.

mod copies;
mod extents;
mod folder;
mod moves;
mod operations;
mod parents;
mod queue;
mod read_back;
mod records;
mod spare;
pub mod users;
mod writing;

pub use copies::Uncopyable;
pub use folder::Folder;
pub use operations::{
    Change, Disk, FileStat, GoOn, Hashed, Hashing, Marks, PAGE, Proven, Room, Stat, ToHash, Traces,
    User, Walk, is_folder, read_stream, remove_all,
};
pub use records::RECORD_MAGIC;
pub use spare::{Spare, aside};
