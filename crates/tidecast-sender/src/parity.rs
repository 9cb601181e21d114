//! How much parity goes on a channel.
//!
//! A parity packet costs every member of the channel a packet's time, and saves a unicast packet
//! for each member that lacks one. It is sent when one member in [`WORTHWHILE`] gains.

use std::time::Duration;

use tidecast_wire::message::LOSS_BUCKETS;

const WORTHWHILE: u32 = 16;
/// Fewer members than this are cheaper to mend by unicast, and two liars can't reach it.
const FEWEST_TO_GAIN: u32 = 3;
/// So few members can add at most one parity symbol for this many source symbols.
const FOR_THE_FEW: usize = 32;
/// How long reported loss is remembered.
const MEMORY: Duration = Duration::from_secs(4);

/// How many members must be short before a channel sends them parity.
pub(super) fn repair_threshold(members: u32) -> u32 {
    (members / WORTHWHILE).max(FEWEST_TO_GAIN)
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
        let total: f32 = self.0.iter().sum();
        let needed_by = |weight: f32| {
            let gain = |nth: &usize| mendable[*nth..].iter().sum::<f32>() > weight;
            (1..mendable.len()).take_while(gain).count()
        };
        // A member that keeps reporting weighs as many seconds as are remembered.
        let vouched = needed_by(FEWEST_TO_GAIN as f32 * MEMORY.as_secs_f32());
        let most = (vouched + source_symbols.div_ceil(FOR_THE_FEW)).min(source_symbols.div_ceil(4));
        needed_by(total / WORTHWHILE as f32).min(most) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parity_follows_the_crowd_and_not_its_worst_member() {
        let mut record = LossRecord::default();
        assert_eq!(record.parity(94), 0);
        record.add(&[60.0, 25.0, 10.0, 2.0, 0.0, 0.0, 0.0, 0.0, 3.0]);
        assert_eq!(record.parity(94), 2);
    }

    #[test]
    fn two_liars_in_a_small_crowd_add_little() {
        let mut record = LossRecord::default();
        let mut losses = [0.0; LOSS_BUCKETS];
        (losses[0], losses[20]) = (16.0, 8.0);
        record.add(&losses);
        assert_eq!(record.parity(94), 3);
        record.add(&losses);
        assert_eq!(record.parity(94), 20);
    }

    #[test]
    fn a_burst_is_forgotten() {
        let mut record = LossRecord::default();
        record.add(&[0.0, 0.0, 100.0]);
        assert_eq!(record.parity(94), 2);
        record.age(MEMORY * 3);
        record.add(&[100.0]);
        assert_eq!(record.parity(94), 0);
    }
}
