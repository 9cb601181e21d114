//! Runs the fleet's real state machine on a virtual clock, with a simulated network, disks and archive.
//!
//! [`Cluster`] is the machinery, on which tests play single faults. [`run`] draws many from a seed, and checks the
//! fleet's promises throughout. The same seed and build always give the same run.

mod access;
mod checkpoints;
mod checks;
mod cluster;
mod faults;
mod feed;
mod feed_process;
mod limits;
mod machine;
mod map_file;
mod mix;
mod network;
mod operator;
mod rivals;
mod store;
mod studio;
mod trial;
mod upgrade;

pub use access::Access;
pub use checks::Breach;
pub use cluster::{Cluster, edge};
pub use faults::Fault;
pub use feed::Feeds;
pub use machine::{Disk, Machine};
pub use map_file::MapFile;
pub use mix::{Kind, Mix};
pub use network::Network;
pub use store::{Contents, MemoryStore, Mishap};
pub use trial::{Tally, run, run_breaking_feed};
