//! A link's *room*: what it can carry now, where that is less than the map says.
//!
//! A link that overflows carries exactly its room, so each cut is a reading of a rate, and errors don't
//! add up. The room then grows with time alone, until the link overflows again or has the map's rate.

use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::crowding::SETTLING;
use tidecast_wire::time::Time;

/// A link that has been full is *crowded* for this long.
const CROWDED: Duration = Duration::from_secs(60);
/// An estimate holds for this long before it grows, and up to the second if growth keeps failing.
const HOLD: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(16));
/// After so many failures in a row, each doubles it. Most troubles have ended by then.
const PATIENT_FAILURES: u8 = 3;
/// It grows in steps this far apart, which is about how long an overflow takes to show.
const STEP: Duration = Duration::from_millis(1200);
/// Neighbours' bursts starve a lower-effort class at any load, and its overflow harms nobody. So it
/// is left full while it loses under the first share, and keeps the second of the map's rate to fill the lulls.
const LOWER_EFFORT: (f64, f64) = (0.1, 0.15);
/// Neighbours who take up whatever is left to them cause no more loss than this.
const MILD: f64 = 0.12;
/// To them it gives way by this share in all.
const YIELD: f64 = 0.5;
/// The least of several readings is a little low, by about this factor.
const LOW_READING: f64 = 1.03;
/// A reading within this share of the estimate changes nothing.
const NOISE: f64 = 0.06;
/// One within this share finds the link as it was.
const STEADY: f64 = 0.12;

#[derive(Default)]
pub(super) struct Room {
    map_bps: u64,
    pub lower_effort: bool,
    /// The latest estimate, and when it was made.
    latest: Option<(Estimate, Time)>,
    /// The room before this edge's last run of cuts, and when that began.
    before: (u64, Time),
}

/// A link's room as edges tell each other of it. The greater of two holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(map)]
pub(super) struct Estimate {
    #[n(0)]
    serial: u64,
    #[n(1)]
    rate_bps: u64,
    /// The least to which it gives way, if neighbours take up all that it leaves.
    #[n(2)]
    floor_bps: u64,
    // Version 0.6 sends fields 3 to 5.
    /// How long it holds before it grows.
    #[cbor(n(6), default)]
    hold_ms: u32,
    /// How often in a row growth has found the link as it was.
    #[cbor(n(7), default)]
    failures: u8,
}

/// That a link has overflowed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Overflow {
    /// When that was first heard of.
    pub heard: Time,
    pub carried_bps: f64,
    pub loss: f64,
    /// No cut goes lower. A link that can't carry so much is left to its consoles' circuit breakers.
    pub least_bps: f64,
}

impl Room {
    pub fn new(map_bps: u64, lower_effort: bool) -> Self {
        Self { map_bps, lower_effort, ..Self::default() }
    }

    pub fn bps(&self, now: Time) -> u64 {
        self.latest.map_or(self.map_bps, |(estimate, at)| {
            let hold = Duration::from_millis(estimate.hold_ms.into());
            let (grown, rate_bps) = (now - (at + hold), estimate.rate_bps.max(1) as f64);
            let steps = grown.div_duration_f64(STEP).ceil();
            // The steps add 8%, 20%, 40%, 76% and 140%.
            let doublings = 0.11 * steps + 0.0058 * steps.powi(3);
            self.map_bps.min((rate_bps * doublings.exp2()) as u64)
        })
    }

    pub fn is_cut(&self, now: Time) -> bool {
        self.bps(now) < self.map_bps
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        self.latest.is_some_and(|(_, at)| now < at + CROWDED) || self.is_cut(now)
    }

    /// Whether the layers that the last cut closed may still be on the link.
    pub fn is_settling(&self, now: Time) -> bool {
        self.latest.is_some_and(|(_, at)| now < at + SETTLING)
    }

    /// Takes in an overflow. The estimate holds for `least_hold` at least.
    pub fn note(&mut self, now: Time, overflow: Overflow, least_hold: Duration) {
        let (room_bps, map_bps) = (self.bps(now) as f64, self.map_bps as f64);
        let (last, made) = self.latest.unwrap_or_default();
        let is_settling = self.is_settling(overflow.heard);
        // Cuts that don't end an overflow only hand the link to its neighbours.
        let has_lasted = self.latest.is_some() && overflow.heard < made + SETTLING * 3 / 2;
        let floor_bps = match overflow {
            _ if self.lower_effort && overflow.loss < LOWER_EFFORT.0 => room_bps,
            _ if self.lower_effort => (overflow.carried_bps / 3.0).max(LOWER_EFFORT.1 * map_bps),
            Overflow { loss: ..MILD, .. } if has_lasted => last.floor_bps as f64,
            _ => YIELD * overflow.carried_bps,
        };
        let rate_bps = (LOW_READING * overflow.carried_bps)
            .max(floor_bps)
            .max(overflow.least_bps)
            .min(room_bps);
        if is_settling && rate_bps > (1.0 - NOISE) * room_bps {
            return;
        }
        if !is_settling {
            self.before = (room_bps as u64, now);
        }
        let is_steady = (rate_bps / last.rate_bps as f64 - 1.0).abs() < STEADY;
        let failures =
            if is_steady { last.failures.saturating_add((!is_settling).into()) } else { 0 };
        let hold =
            (HOLD.0 * (1 << failures.saturating_sub(PATIENT_FAILURES - 1).min(4))).min(HOLD.1);
        let estimate = Estimate {
            serial: last.serial.saturating_add(1),
            rate_bps: rate_bps as u64,
            floor_bps: floor_bps as u64,
            hold_ms: hold.max(least_hold).as_millis() as u32,
            failures,
        };
        self.latest = Some((estimate, now));
    }

    /// The link is jammed, so it has no more room than was last read, and nothing would show that it had.
    pub fn note_jam(&mut self, now: Time) {
        let is_cut = self.is_cut(now);
        if let Some((estimate, at)) = self.latest.as_mut().filter(|_| is_cut) {
            *at = (*at).max(now + STEP - Duration::from_millis(estimate.hold_ms.into()));
        }
    }

    /// Takes back the cuts that began after `since`, as the loss was not this link's overflow.
    pub fn take_back(&mut self, now: Time, since: Time) {
        let (rate_bps, began) = std::mem::take(&mut self.before);
        if let Some((last, _)) = self.latest.filter(|_| began > since) {
            let serial = last.serial.saturating_add(1);
            self.latest = Some((Estimate { serial, rate_bps, ..last }, now));
        }
    }

    /// The estimate and its age, for other edges.
    pub fn told(&self, now: Time) -> Option<(Estimate, Duration)> {
        let (estimate, at) = self.latest?;
        self.is_crowded(now).then_some((estimate, now - at))
    }

    pub fn hear(&mut self, now: Time, (estimate, age): (Estimate, Duration)) {
        if self.told(now).is_none_or(|(own, _)| estimate > own) {
            self.latest = Some((estimate, now - age));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A lower-effort link's room after so many overflows, where `share` of each load gets through.
    fn room_after(overflows: u32, share: impl Fn(f64) -> f64) -> f64 {
        let (mut room, mut now) = (Room::new(1_000_000_000, true), Time::default() + CROWDED);
        for _ in 0..overflows {
            now += SETTLING;
            let load_bps = room.bps(now) as f64;
            let (carried_bps, loss) = (share(load_bps) * load_bps, 1.0 - share(load_bps));
            room.note(
                now,
                Overflow { heard: now, carried_bps, loss, least_bps: 0.0 },
                Duration::ZERO,
            );
        }
        room.bps(now) as f64
    }

    #[test]
    fn bursts_that_take_half_of_any_load_do_not_cut_a_lower_effort_class_to_nothing() {
        let bps = room_after(10, |_| 0.5);
        assert!(bps > 140e6, "{bps}");
    }

    #[test]
    fn a_lower_effort_class_that_stays_narrow_is_cut_to_its_room() {
        let bps = room_after(3, |load_bps| 200e6 / load_bps);
        assert!((200e6..220e6).contains(&bps), "{bps}");
    }
}
