//! Makes the titles of a build.

mod delta;
mod draft;
mod packer;
mod release;
mod scan;
mod signature;
mod tally;

pub use release::Release;
pub use scan::{Build, Listing, OutwardLinks};
pub use tally::{Report, Task};
