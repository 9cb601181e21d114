//! How far one edge has counted one download.

use serde::{Deserialize, Serialize};

/// A hash of a download and of the time in an edge's offer to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StayId(pub(crate) u64);

/// A console's bytes from channels and by unicast, since its download began.
pub type Bytes = (u64, u64);

/// How far a stay has been counted. It has none before its first report.
pub type Mark = Option<Bytes>;
