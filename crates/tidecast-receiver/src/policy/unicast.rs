//! The rule for unicast. The edge rations whatever is asked of it, so this only says when to ask.

use crate::tuning::{MOSTLY, STEADY_SPAN, TOP_UP};

/// Whether so few blocks are missing that they come sooner than a channel could start.
pub(crate) fn is_small(unproven_bytes: u64, slowest_line_bps: f64) -> bool {
    8.0 * unproven_bytes as f64 <= STEADY_SPAN.as_secs_f64() * slowest_line_bps
}

/// Whether to fetch the last `bytes` that a channel has to bring, when only `needy` of its
/// `generations` lack any, so that it would mostly bring what the console has.
pub(crate) fn is_top_up((bytes, needy): (u64, usize), generations: usize, length: u64) -> bool {
    bytes as f64 <= TOP_UP * length as f64 && (needy as f64) < (1.0 - MOSTLY) * generations as f64
}
