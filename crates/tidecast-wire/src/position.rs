//! Where a channel is in its loop, when no packet says so.

use std::time::Duration;

use crate::catalogue::Stripe;
use crate::layout::Layout;

/// Blocks that a channel passes in a second, repair aside.
pub fn blocks_per_second(layout: &Layout, stripe: &Stripe, parity: u8) -> f64 {
    let packets = layout.source_symbols(0) as u64 + u64::from(parity);
    stripe.rate_bps as f64 / (packets * layout.packet_bits()) as f64
}

/// The position, in blocks into the stripe, of a channel that was at `from` `elapsed` ago.
/// A silent channel moves on too, so that consoles can plan without knowing which are silent.
pub fn advance(layout: &Layout, stripe: &Stripe, parity: u8, from: f64, elapsed: Duration) -> f64 {
    let passed = elapsed.as_secs_f64() * blocks_per_second(layout, stripe, parity);
    (from + passed) % f64::from(stripe.blocks)
}
