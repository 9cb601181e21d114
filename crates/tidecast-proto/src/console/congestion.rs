//! How much a console may take: its line's rate, less what loss says that others need.

use std::time::Duration;

use crate::time::Time;

/// Loss is judged over at least this long, and this many packets unless it is severe.
const WINDOW: Duration = Duration::from_millis(400);
const WINDOW_PACKETS: u64 = 400;
const SEVERE_PACKETS: u64 = 60;
/// Loss above this share, twice running, is congestion. Parity and repair mend less than that.
const TOLERATED: f64 = 0.04;
/// Loss above this share is congestion at once.
const SEVERE: f64 = 0.25;
/// After backing off, the console waits this long before it takes more, by this share a second.
const HOLD: Duration = Duration::from_secs(4);
const GROWTH: f64 = 0.05;
/// A break in all channels of this long, and of this many packets, is an outage or a stall of the
/// console itself. Congestion spreads its losses, or else brings such breaks close together.
const BREAK: Duration = Duration::from_millis(15);
const BREAK_BITS: f64 = 40.0 * 12_000.0;
const BREAKS_APART: Duration = Duration::from_millis(300);
/// Packets already queued for the old rate say nothing of the new one.
const SETTLE: Duration = Duration::from_millis(300);

pub(super) struct Congestion {
    /// What channels may take while something other than the line holds them back.
    pub ceiling_bps: Option<f64>,
    /// The most that channels have brought cleanly since the last back-off, if there was one. The
    /// ceiling rises with time alone, so it is no sign that they can bring more.
    pub carried_bps: Option<f64>,
    last_packet: Time,
    last_break: Time,
    window_from: Time,
    expected: u64,
    received: u64,
    lossy_before: bool,
    tolerated: f64,
    /// The last back-off, until it has been judged: the loss that caused it, and the old ceiling.
    backed_off: Option<(f64, Option<f64>)>,
    grows_from: Time,
}

impl Congestion {
    pub fn new(now: Time) -> Self {
        Self {
            ceiling_bps: None,
            carried_bps: None,
            last_packet: now,
            last_break: Time::default(),
            window_from: now,
            expected: 0,
            received: 0,
            lossy_before: false,
            tolerated: TOLERATED,
            backed_off: None,
            grows_from: now,
        }
    }

    /// Notes when a packet came, while channels may take `budget_bps`.
    pub fn note_arrival(&mut self, now: Time, budget_bps: f64) {
        let silence = now - std::mem::replace(&mut self.last_packet, now);
        if silence > BREAK
            && silence.as_secs_f64() * budget_bps > BREAK_BITS
            && now - std::mem::replace(&mut self.last_break, now) > silence + BREAKS_APART
        {
            // Each channel shows its gap with its next packet.
            self.window_from = self.window_from.max(now + silence.min(SETTLE));
        }
    }

    pub fn note(&mut self, arrived: Time, expected: u64, received: u64) {
        if arrived >= self.window_from {
            self.expected += expected;
            self.received += received;
        }
    }

    /// Forgets the loss so far, because its cause has been dealt with.
    pub fn excuse(&mut self, now: Time) {
        (self.window_from, self.expected, self.received) = (now + SETTLE, 0, 0);
        self.lossy_before = false;
    }

    /// The share lost, if the window just ended shows congestion.
    pub fn verdict(&mut self, now: Time, flowing_bps: f64) -> Option<f64> {
        let loss = 1.0 - self.received as f64 / self.expected.max(1) as f64;
        let enough = if loss > SEVERE { SEVERE_PACKETS } else { WINDOW_PACKETS };
        if now < self.window_from + WINDOW || self.expected < enough {
            return None;
        }
        (self.window_from, self.expected, self.received) = (now, 0, 0);
        if let Some((before, ceiling)) = self.backed_off.take()
            && before < SEVERE
            && loss > 0.8 * before
        {
            // Taking less did not help, so the loss is the line's own.
            self.tolerated = (1.5 * before).min(SEVERE);
            self.ceiling_bps = ceiling;
        }
        self.tolerated = (self.tolerated * 0.99).max(TOLERATED);
        let lossy = loss > self.tolerated;
        if !lossy {
            self.carried_bps = self.carried_bps.map(|carried| carried.max(flowing_bps));
        }
        let twice = std::mem::replace(&mut self.lossy_before, lossy) && lossy;
        (twice || loss > SEVERE).then_some(loss)
    }

    /// Holds channels to a little less than what got through of `flowing_bps`.
    pub fn back_off(&mut self, now: Time, loss: f64, flowing_bps: f64) {
        self.backed_off = Some((loss, self.ceiling_bps));
        self.ceiling_bps = Some(flowing_bps * (1.0 - loss) * 0.95);
        self.carried_bps = self.ceiling_bps;
        self.grows_from = now + HOLD;
        self.excuse(now);
    }

    /// Raises the ceiling a step a second, until it is the line's rate again.
    pub fn recover(&mut self, now: Time, line_bps: f64) {
        if let Some(ceiling) = self.ceiling_bps.filter(|_| now >= self.grows_from) {
            let steps = (now - self.grows_from).as_secs_f64().clamp(1.0, 2.0);
            let raised = ceiling + (ceiling + line_bps * 0.2) * GROWTH * steps;
            self.ceiling_bps = (raised < line_bps).then_some(raised);
            self.grows_from = now + Duration::from_secs(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a 10 Mbit/s line for a minute, and returns the mean rate taken in its second half.
    fn mean_rate(loss_at: impl Fn(f64) -> f64) -> f64 {
        let mut congestion = Congestion::new(Time::default());
        let rates = (0..600).map(|tenth| {
            let now = Time(Duration::from_millis(100 * tenth));
            let rate = congestion.ceiling_bps.unwrap_or(10e6);
            let packets = rate / 12e4;
            congestion.note(
                now,
                packets as u64,
                (packets.floor() * (1.0 - loss_at(rate))).round() as u64,
            );
            if let Some(loss) = congestion.verdict(now, rate) {
                congestion.back_off(now, loss, rate);
            }
            congestion.recover(now, 10e6);
            rate
        });
        rates.collect::<Vec<_>>()[300..].iter().sum::<f64>() / 300.0
    }

    #[test]
    fn it_leaves_the_household_its_share() {
        let taken = mean_rate(|rate| (1.0 - 6e6 / rate).max(0.0));
        assert!((5.2e6..6.6e6).contains(&taken), "{taken}");
    }

    #[test]
    fn loss_that_is_not_congestion_does_not_starve_it() {
        assert!(mean_rate(|_| 0.08) > 9e6);
    }
}
