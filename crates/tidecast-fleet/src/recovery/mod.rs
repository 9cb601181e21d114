//! The rules for coming back from a restart with a disk that may be old.
//!
//! Raft is safe only if a member remembers its votes and entries. So a restarted edge takes no part
//! until it has surveyed enough others to find everything that it can have forgotten. The highest
//! vote and log among them are its floor, and the gate makes it act as if it held them.

pub mod contradiction;
pub mod gate;
pub mod survey;
pub mod wait;
