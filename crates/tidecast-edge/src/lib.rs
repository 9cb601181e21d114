//! The Tidecast edge server.

pub use tidecast_proto::edge::stats::{self, Stats, StatsSnapshot};
