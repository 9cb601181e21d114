//! Makes the titles of a build.

mod contents;
mod delta;
mod draft;
mod frames;
mod gather;
mod listing;
mod packer;
mod proven;
mod release;
mod scan;
mod signature;
mod tally;

pub use contents::Contents;
pub use frames::FrameMap;
pub use gather::{Gatherer, Titles};
pub use listing::Listing;
pub use proven::{ProvenFile, ProvenFiles};
pub use release::Release;
pub use scan::{Build, OutwardLinks};
pub use tally::{Report, Task};
