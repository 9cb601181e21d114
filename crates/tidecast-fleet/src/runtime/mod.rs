//! Running a [`Node`](crate::node::Node) on a real machine.

pub mod deadlines;
pub mod driver;
mod machine;
mod pause_watch;
pub mod thread;
mod upkeep;
