//! The rule for unicast. The edge rations whatever is asked of it, so this only says when to ask.

use crate::blocks::Need;
use crate::tuning::{STEADY_SPAN, TOP_UP};

/// Each byte of a top-up must save this many of the channel.
const TOP_UP_SAVING: u64 = 16;

/// Whether so few blocks are missing that they come sooner than a channel could start.
pub(crate) fn is_small(unproven_bytes: u64, slowest_line_bps: f64) -> bool {
    8.0 * unproven_bytes as f64 <= STEADY_SPAN.as_secs_f64() * slowest_line_bps
}

/// Whether to fetch the last that is needed of a channel that `covers` so many bytes, as it would
/// nearly only bring what the console has.
pub(crate) fn is_top_up(need: Need, covers: f64) -> bool {
    need.in_blocks as f64 <= TOP_UP * covers && TOP_UP_SAVING * need.in_blocks <= need.carried
}
