//! The Tidecast edge server.

pub mod admin;
pub mod metrics;

pub use tidecast_proto::edge::stats::{self, Stats, StatsSnapshot};
