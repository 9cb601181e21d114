//! How much of its line a console's channels may take, and how much is left for unicast.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::ceiling::{Cause, Ceiling};
use super::flood::Flood;
use super::gateway::Gateway;
use super::line::Line;
use super::path::{Load, Path, Rates, Verdict};
use tidecast_wire::message::CROWDED_PERCENT;
use tidecast_wire::time::Time;

/// The least and most of the line that is kept free of channels, for repair.
const RESERVE: RangeInclusive<f64> = 0.008..=0.25;
/// The budget for channels is left alone until it is this far out, since a change costs a switch.
const STEP: f64 = 0.012;
/// Packets that are spaced at under this share of what flows may have been thinned by a cap.
const THINNED: f64 = 0.75;
/// The share of its line that it asks for by unicast while a shared link may be swamped.
const TRICKLE: f64 = 0.02;
/// How long a queue of other traffic keeps unicast from filling the line.
const YIELD: Duration = Duration::from_secs(8);
/// How long the other consoles take to hear that channels have closed, and to leave them.
const SHEDDING: Duration = Duration::from_secs(2);

pub(super) struct Budget {
    /// The line's rate, as far as it is known.
    pub line_bps: f64,
    /// What channels may take of it.
    pub channels_bps: f64,
    /// The application's limit on channels and unicast together.
    pub cap_bps: Option<u64>,
    pub path: Path,
    pub flood: Flood,
    ceiling: Ceiling,
    /// Until when the ceiling is for other traffic's sake, so that unicast must keep to it too.
    yields_until: Time,
    fastest_bps: f64,
    measured: bool,
    /// Repair lately.
    repair_bps: f64,
}

impl Budget {
    pub fn new(slowest_line_bps: u64, fastest_line_bps: u64) -> Self {
        Self {
            line_bps: slowest_line_bps.max(1) as f64,
            channels_bps: 0.0,
            cap_bps: None,
            path: Path::default(),
            flood: Flood::default(),
            ceiling: Ceiling::default(),
            yields_until: Time::default(),
            fastest_bps: fastest_line_bps.max(1) as f64,
            measured: false,
            repair_bps: 0.0,
        }
    }

    /// Brings it up to date while channels bring `flowing_bps`, and returns whether to plan again.
    pub fn review(
        &mut self,
        now: Time,
        line: &mut Line,
        flowing_bps: f64,
        gateway: &mut Gateway,
    ) -> bool {
        let leave_delay = gateway.leave_delay(now);
        if self.measure_line(line, flowing_bps) {
            // That explains whatever has been lost.
            self.ceiling = Ceiling::default();
            self.path.excuse(now);
            gateway.acquit(now);
        }
        let rates = Rates { line_bps: self.line_bps, flowing_bps };
        if let Some(verdict) = self.path.review(now, line, rates, self.ceiling.is_recent(now)) {
            self.heed(now, &verdict, flowing_bps, gateway);
        }
        self.ceiling.raise(now, self.line_bps);

        let bps = self.usable_bps() * (1.0 - self.reserve()) * (1.0 - self.flood.share());
        let bps = bps.min(self.ceiling.bps.unwrap_or(f64::MAX));
        let moved = (bps / self.channels_bps - 1.0).abs() > STEP;
        if moved {
            self.channels_bps = bps;
        }
        moved || gateway.leave_delay(now) != leave_delay
    }

    /// Notes the repair that was ordered in the last `elapsed`.
    pub fn note_repair(&mut self, bits: u64, elapsed: Duration) {
        let bps = bits as f64 / elapsed.as_secs_f64().max(0.05);
        let bps = bps.min(self.repair_bps * 2.0 + self.line_bps * 0.03);
        self.repair_bps += (bps - self.repair_bps) * (elapsed.as_secs_f64() / 10.0).min(0.5);
    }

    /// Once the fleet rations a shared link, backing off for it only wastes time.
    pub fn note_rationing(&mut self, now: Time) {
        self.path.note_rationing();
        self.path.excuse(now + SHEDDING);
        if now < self.yields_until {
            self.ceiling = Ceiling::default();
        }
    }

    /// Whether something holds channels back that would not hold unicast back.
    pub fn is_multicast_capped(&self, now: Time) -> bool {
        self.ceiling.bps.is_some() && now >= self.yields_until
    }

    /// The percentage that channels lose, if a shared link seems to be crowded.
    pub fn crowding(&self, now: Time) -> Option<u8> {
        // Backing off sends the edge word, so an answer is then owed.
        self.ceiling.bps.and(self.path.swamping(now)).or(self.path.crowding())
    }

    /// What channels and unicast may take together.
    pub fn usable_bps(&self) -> f64 {
        self.line_bps.min(self.cap_bps.map_or(f64::MAX, |cap| cap.max(1) as f64))
    }

    /// What unicast may take, while channels take `taken_bps`.
    pub fn unicast_bps(&self, now: Time, taken_bps: f64, stalled: bool) -> f64 {
        let usable = self.usable_bps();
        if self.path.may_be_swamped(now) {
            return usable * TRICKLE;
        }
        let least = if stalled { 0.5 } else { self.reserve() };
        (usable * 0.998 - taken_bps / (1.0 - self.flood.share())).max(usable * least)
    }

    /// Takes in the line's latest measurement, and returns whether the line has slowed.
    fn measure_line(&mut self, line: &mut Line, flowing_bps: f64) -> bool {
        let full = line.measurement();
        self.measured |= full.is_some();
        let Some(bps) = full.or_else(|| line.glance().filter(|_| !self.measured)) else {
            return false;
        };
        let bps = f64::from(bps).min(self.fastest_bps);
        if bps > self.line_bps * 1.002 {
            self.line_bps = bps;
        }
        // A low reading may only mean that no pair came. Below what is flowing, it can't.
        let latest = f64::from(line.latest());
        let thinned = latest < flowing_bps * THINNED && self.path.carried_bps * THINNED < latest;
        let slowed = full.is_some() && !thinned && latest < flowing_bps.min(self.line_bps * 0.998);
        if slowed {
            self.line_bps = latest.max(1e4);
        }
        slowed
    }

    fn heed(&mut self, now: Time, verdict: &Verdict, flowing_bps: f64, gateway: &mut Gateway) {
        let crowded = self.path.crowding().is_some_and(|loss| loss >= CROWDED_PERCENT);
        if crowded && (verdict.load == Load::Queued || now < self.yields_until) {
            self.yields_until = now + YIELD;
        }
        if let Some(loss) = self.ceiling.lift_if_useless(verdict.tally) {
            return self.path.accept_loss(loss);
        }
        if matches!(verdict.load, Load::Queued | Load::Sudden { .. })
            && self.ceiling.bps.is_none()
            && let Some(over) = gateway.blame_slow_leave(now)
        {
            return self.path.excuse(over);
        }
        let yields = now < self.yields_until;
        let cause = match verdict.load {
            Load::Clear if !yields => return self.ceiling.lift_if_passing(now),
            // The channels that lost packets have since been left.
            _ if flowing_bps == 0.0 => return self.path.excuse(now),
            Load::Clear | Load::Doubtful | Load::Sudden { lasting: false } => return,
            _ if yields => Cause::Traffic,
            Load::Sudden { lasting: true } => Cause::Passing,
            Load::Queued | Load::Capped => Cause::Cap,
        };
        gateway.acquit(now);
        self.ceiling.lower(now, verdict.tally.loss(), flowing_bps, cause);
        self.path.excuse(now);
    }

    fn reserve(&self) -> f64 {
        (1.2 * self.repair_bps / self.line_bps).clamp(*RESERVE.start(), *RESERVE.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blocks::Step;

    /// Runs a 10 Mbit/s line for a minute, and returns the mean rate taken in its second half.
    fn mean_rate(loss_at: impl Fn(f64) -> f64) -> f64 {
        let (mut budget, mut gateway) = (Budget::new(10_000_000, 10_000_000), Gateway::new());
        let mut line = Line::new();
        let rates = (0..600).map(|tenth| {
            let (now, rate) = (Time(Duration::from_millis(100 * tenth)), budget.channels_bps);
            let expected = (rate / 12e4) as u64;
            let received = (expected as f64 * (1.0 - loss_at(rate))).round() as u64;
            let step = Step { expected, received, missed: expected - received, ..Step::default() };
            budget.path.note_packet(now, &step, 0.0);
            budget.review(now, &mut line, rate, &mut gateway);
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
        assert!(mean_rate(|_| 0.18) > 9e6);
    }
}
