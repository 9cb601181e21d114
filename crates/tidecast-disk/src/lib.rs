//! How long a console's storage waits for its disk, for the lab and the simulation.
//!
//! [`Files`] makes the reads, writes and syncs that the console library's file sink does, with the library's own sizes
//! and intervals. They go through a model of Linux's page cache and of ext4, to one of the fabric's drives. No byte is
//! stored and no clock is read: each call is given the time, and returns the time at which it would have returned.
//!
//! `tests/real_storage.rs` counts the real storage's system calls, and fails if the model no longer makes the same.

mod files;
mod rows;
mod volume;

pub use files::{Files, Step};
pub use volume::Calls;
