//! Spreads a crowd's keys evenly over the epoch. Each key draws its member's one report.
//!
//! A session's *slot* follows from its ID, so the schedule takes no memory and no search.

use std::time::Duration;

use tidecast_wire::catalogue::KEY_LEAD;

use super::connections::SessionId;
use super::grants::current_and_coming;
use crate::base::moment::Moment;
use crate::base::tuning::{KEY_SPREAD, LONG_ABSENCE};

const SLOTS: usize = 1 << 10;
/// Keys that were committed late go out this many times as fast, which makes up for 4 s by the last slot.
const CATCH_UP: f64 = 2.0;

#[derive(Default)]
pub(super) struct KeySlots {
    /// The slots that have been served, counted through all epochs.
    served: u64,
}

/// How long before its epoch a session's key is due.
pub(super) fn lead_of(session_id: SessionId) -> Duration {
    KEY_LEAD - KEY_SPREAD * mirrored(session_id) as u32 / SLOTS as u32
}

impl KeySlots {
    /// The IDs below `sessions` whose slots have come since the last call, which was `elapsed` ago.
    pub fn take_due(
        &mut self,
        moment: Moment<'_>,
        elapsed: Duration,
        sessions: usize,
    ) -> Vec<SessionId> {
        let Some((epoch, now)) = current_and_coming(moment).last().zip(moment.fleet_now) else {
            return Vec::new();
        };
        let slots_in = |span: Duration| span.div_duration_f64(KEY_SPREAD).min(1.0) * SLOTS as f64;
        // A shard that has been away for seconds may be again, so it serves the slots of that time too.
        let ahead = if elapsed > LONG_ABSENCE { elapsed } else { Duration::ZERO };
        let due =
            epoch.sequence * SLOTS as u64 + slots_in(KEY_LEAD + ahead - (epoch.start - now)) as u64;
        let first = self.served.clamp(due.saturating_sub(SLOTS as u64), due);
        self.served = due.min(first + (CATCH_UP * slots_in(elapsed)).ceil() as u64);
        let ids = |slot| (mirrored(slot as usize)..sessions).step_by(SLOTS);
        (first..self.served).flat_map(ids).collect()
    }
}

/// Turns an ID into its slot, and a slot into its first ID. Any run of IDs is spread evenly.
fn mirrored(number: usize) -> usize {
    number.reverse_bits() >> (usize::BITS - SLOTS.ilog2())
}
