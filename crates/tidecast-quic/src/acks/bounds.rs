//! What both ends must agree on.

use std::time::Duration;

/// The time between two acknowledgements while the edge coasts.
pub(crate) const STRIDE: Duration = Duration::from_millis(200);
/// The longest that a console then waits for another packet before it acknowledges.
pub(super) const LONGEST_GAP: Duration = Duration::from_millis(80);
/// A packet this large carries data.
pub const DATA_BYTES: usize = 1000;
