//! Picks one of the designs under trial, by `TIDECAST_PARITY`.

use std::sync::LazyLock;

/// Whether the design is `shared` (all parity on the channel), `in-block` (companions with windows
/// of one block) or `rugged` (a second version of each channel, with its parity).
pub fn is(design: &str) -> bool {
    static DESIGN: LazyLock<String> =
        LazyLock::new(|| std::env::var("TIDECAST_PARITY").unwrap_or_default());
    *DESIGN == design
}
