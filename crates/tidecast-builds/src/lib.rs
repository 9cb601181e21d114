//! Ships folders on top of titles.
//!
//! A *build* is one version of a folder. A publisher makes a [`Release`] of it: one full title,
//! patches from earlier builds, and an [`Index`] that lists them. On a console, an [`Install`]
//! takes the cheapest of those and applies them in place. A [`Launcher`] picks where they come from.
//!
//! ```no_run
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let token = String::new();
//! use tidecast_builds::Install;
//! use tidecast_console::{ConsoleProfile, Options};
//!
//! let profile = ConsoleProfile::load("console.toml")?;
//! let install = Install::new(Options { profile, token, name: "kestrel-1.2".parse()?, multicast: true });
//! let install = install.expect_product("kestrel/game".parse()?);
//! let installed = install.run("games/kestrel", &mut |_event| {})?;
//! # Ok(()) }
//! ```

mod cipher;
mod compression;
mod disk;
mod error;
mod in_place;
mod index;
mod install;
mod launcher;
mod lock;
#[doc(hidden)]
mod manifest;
#[doc(hidden)]
mod pack;
mod publish;
mod update;

pub use cipher::PartKey;
pub use error::Error;
pub use in_place::InPlaceSink;
pub use index::{Index, Part, Patch};
pub use install::{Install, InstallControl, InstallProgress, Installed};
pub use launcher::{InvalidUrl, Launcher};
pub use manifest::BuildId;
pub use publish::{
    Build, Contents, FrameMap, Gatherer, Listing, OutwardLinks, ProvenFile, ProvenFiles, Release,
    Report, Task, Titles,
};
pub use tidecast_wire::product::Product;
pub use update::{Need, Onto, Plan, Replaced, Stage, put_back};

/// The formats, and the update apart from its disk and network. They are public for tests and
/// benchmarks that need no fleet.
#[doc(hidden)]
pub mod internals {
    pub use crate::compression::compress;
    pub use crate::disk::{
        Change, Disk, FileStat, Folder, Hashing, Marks, Proven, Room, Stat, ToHash, Traces,
        Uncopyable, User,
    };
    pub use crate::manifest::{Draft, Kind, Manifest, hash_piece};
    pub use crate::pack::{Buffers, Copy, Extent, Recipe, Table};
    pub use crate::update::{
        Labour, Outcome, PiecesTable, Record, Request, Source, Stamp, Unpacker, inquire, preload,
        put_back_on, update,
    };
}
