//! Tells a console what it may take from its mirror in an outage.

use tidecast_wire::allowance::Allowance;
use tidecast_wire::message::{Notice, ToConsole};

use super::Session;
use crate::sessions::connections::Tell;

/// Allowances add up to this share of a link's room. The rest is for consoles that came since they were given, for
/// newcomers, and for the handshakes and keys of a crowd that returns.
const SHARE_OF_ROOM: f64 = 0.75;

impl Session {
    /// Answers its request, if it has made one.
    pub fn give_allowance(&mut self, tell: Tell<'_>) {
        if std::mem::take(&mut self.is_owed_allowance) {
            let wait = self.attachment.table().map.outage_wait();
            let rate_bps = (self.attachment.even_share_bps() as f64 * SHARE_OF_ROOM) as u64;
            // A rate of 0 would forbid the mirror.
            tell(ToConsole::Own(Notice::Allowance(Allowance { wait, rate_bps: rate_bps.max(1) })));
        }
    }
}
