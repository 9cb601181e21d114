//! Running a [`Node`](crate::node::Node) on a real machine.

pub mod deadlines;
mod driver;
pub mod handle;
mod machine;
mod pause_watch;
pub mod thread;
mod upkeep;
