//! Does for a [summary](crate::summary) what `Transfer::hear_channel` does for a packet.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::Transfer;
use crate::outbox::Outbox;
use crate::summary::Summary;
use crate::tuning::{QUEUE, SAMPLE, SILENCE};

/// A console on a calm line takes its turns this far apart. After a second it would seem to have been paused.
const CALM: Duration = Duration::from_millis(800);
/// The ledger is large and cold, so packets wait to be counted until they come to the first share
/// of what their channel has yet to bring, or the second of the title.
const UNCOUNTED: (f64, f64) = (0.25, 0.03);

impl Transfer {
    /// Returns whether the summary counted.
    pub fn hear_summary(&mut self, summary: &mut Summary, outbox: &mut Outbox) -> Option<()> {
        let until = summary.slices.last()?.during.end;
        let needed = self.needed_from_channel()?;
        let channel = self.membership.granted_mut()?;
        channel.hear_summary(summary, &mut self.ledger.uncounted)?;
        self.monitor.note_slices(&summary.slices);
        for slice in &summary.slices {
            self.breaker.note_packets(slice.delay, slice.received);
            self.account.bits += u64::from(slice.received) * self.layout.packet_bits();
            self.account.channel_packets += u64::from(slice.received);
            self.account.lost += u64::from(slice.lost);
        }
        let waiting = self.ledger.uncounted.iter().map(|run| run.numbers.end - run.numbers.start);
        let waiting = (waiting.sum::<u64>() * self.layout.symbol_size() as u64) as f64;
        let most = (UNCOUNTED.0 * needed as f64).min(UNCOUNTED.1 * self.layout.length() as f64);
        if waiting < most || self.ledger.count_runs() {
            self.note_progress(until, outbox);
        }
        self.membership.read_delay.latest = until;
        Some(())
    }

    pub fn next_summary(&mut self, now: Time) -> Option<Time> {
        let known = self.membership.read_delay.unread_from.unwrap_or(now);
        // Unicast is about to be ordered by what the ledger says.
        let is_fed = self.membership.granted().is_some_and(|it| it.silence(known) < SILENCE);
        if (self.is_by_unicast || !is_fed) && !self.ledger.uncounted.is_empty() {
            self.ledger.count_runs();
        }
        let (needed, channel) = (self.needed_from_channel()?, self.membership.granted()?);
        let is_calm = channel.delivering() > 0
            && self.monitor.last_queue < QUEUE.0
            && channel.silence(known) < SILENCE / 4;
        let seconds_left = 8.0 * needed as f64 / channel.joined_bps().max(1.0);
        let pause = match !self.rate.is_at_rest() || self.rate.follows_housemate() {
            true => SAMPLE.0,
            false if is_calm => Duration::from_secs_f64(seconds_left / 2.0).clamp(SAMPLE.0, CALM),
            false => SILENCE / 4,
        };
        Some(self.membership.deadline()?.min(now + pause))
    }

    fn needed_from_channel(&mut self) -> Option<u64> {
        let index = usize::from(self.membership.granted()?.index);
        Some(self.ledger.needed_from(&self.membership.plan().channels[index]).bytes)
    }
}
