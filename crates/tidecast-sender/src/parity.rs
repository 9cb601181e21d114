//! How much parity goes on a channel itself, where every member pays for it.
//!
//! A parity packet costs every member of the channel a packet's time, and saves a unicast packet
//! for each member that lacks one. It is sent when one member in [`UNICAST_COST`] gains, and only
//! up to two symbols of a full-sized block. Lines that need more join a companion.

use std::time::Duration;

use tidecast_wire::companion::UNICAST_COST;
use tidecast_wire::message::LOSS_BUCKETS;

/// Fewer members than this are cheaper to mend by unicast, and two liars can't reach it.
const FEWEST_TO_GAIN: u32 = 3;
/// A block has at most one parity symbol for this many source symbols, rounded up.
const SOURCES_PER_PARITY: usize = 128;
/// How long reported loss is remembered.
const MEMORY: Duration = Duration::from_secs(4);

/// How many members must be short before a channel sends them parity.
pub(super) fn repair_threshold(members: u32) -> u32 {
    (members / UNICAST_COST).max(FEWEST_TO_GAIN)
}

/// The loss that a title's members have reported lately, fleet-wide.
#[derive(Default)]
pub(super) struct LossRecord([f32; LOSS_BUCKETS]);

impl LossRecord {
    pub fn add(&mut self, losses: &[f32]) {
        for (sum, weight) in self.0.iter_mut().zip(losses) {
            *sum += weight.clamp(0.0, 1e9).max(0.0);
        }
    }

    pub fn age(&mut self, elapsed: Duration) {
        let kept = (-elapsed.div_duration_f32(MEMORY)).exp();
        self.0.iter_mut().for_each(|sum| *sum *= kept);
    }

    /// Parity symbols to send with every block of `source_symbols`.
    pub fn parity(&self, source_symbols: usize) -> u8 {
        // Losses in the last bucket are outages, which no standing parity would mend.
        let mendable = &self.0[..LOSS_BUCKETS - 1];
        let enough = self.0.iter().sum::<f32>() / UNICAST_COST as f32;
        let gains = |nth: &usize| mendable[*nth..].iter().sum::<f32>() > enough;
        (1..=source_symbols.div_ceil(SOURCES_PER_PARITY)).take_while(gains).count() as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parity_follows_the_crowd_and_not_its_worst_member() {
        let mut record = LossRecord::default();
        assert_eq!(record.parity(201), 0);
        record.add(&[70.0, 25.0, 1.0, 1.0, 0.0, 0.0, 0.0, 0.0, 3.0]);
        assert_eq!(record.parity(201), 1);
    }

    #[test]
    fn no_crowd_costs_a_clean_line_over_a_percent() {
        let mut record = LossRecord::default();
        let mut losses = [0.0; LOSS_BUCKETS];
        losses[20] = 1000.0;
        record.add(&losses);
        assert_eq!((record.parity(101), record.parity(201)), (1, 2));
    }

    #[test]
    fn a_burst_is_forgotten() {
        let mut record = LossRecord::default();
        record.add(&[0.0, 0.0, 100.0]);
        assert_eq!(record.parity(201), 2);
        record.age(MEMORY * 3);
        record.add(&[100.0]);
        assert_eq!(record.parity(201), 0);
    }
}
