//! The Tidecast edge server.
//!
//! One thread sends channels, one for each core serves consoles, and a tokio runtime has the
//! fleet's log, the store's filling and healing, admin commands and metrics.

pub mod admin;
mod block_cache;
mod context;
mod data_dir;
mod disk;
mod download_log;
mod feed;
mod fingerprints;
mod https;
mod key_log;
mod link_metrics;
mod load;
pub mod memory;
pub mod metrics;
mod pass_keys;
mod relay_metrics;
mod repeaters;
mod run;
mod sender;
mod shard;
mod title_metrics;
mod totals;
mod traffic;
mod vmclock;
mod warmer;

pub use block_cache::BlockCache;
pub use data_dir::lock as lock_data_dir;
pub use disk::Disk;
pub use fingerprints::Fingerprints;
pub use https::{HttpsLimits, HttpsServer, Peer};
pub use run::{Error, run, start_unicast_disk};
pub use shard::{Surroundings, start_shards};
pub use tidecast_sender::stats::{self, Stats, StatsSnapshot};
