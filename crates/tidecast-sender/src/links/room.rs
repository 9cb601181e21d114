//! A link's *room*: what it can carry now, where that is less than the map says.
//!
//! Only a verdict of its witnesses lowers it, and any one console's trial can raise it. Each is a
//! reading of a rate, so errors don't add up. An estimate that nothing confirms grows back to the map's rate.

use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::crowding::{SETTLING, WORSE};
use tidecast_wire::time::Time;

use super::witnesses::{SLIGHT, Verdict};
use crate::base::tuning::SWEEP;

/// A link that has been full is *crowded* for this long.
const CROWDED: Duration = Duration::from_secs(60);
/// An estimate holds for this long if it is the link's limit, and if the link may well have more.
const HOLD: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(3));
/// It then grows in steps this far apart, since each costs a message to every console.
const GROWTH: Duration = Duration::from_secs(2);
/// A lower-effort class is left full while over this share gets through, and word of that lasts this long.
const LOWER_EFFORT_MILD: f64 = 0.9;
const LOWER_EFFORT_FULL: Duration = Duration::from_secs(16);
/// Neighbours' bursts starve such a class at any load, and its overflow harms nobody. So cuts leave
/// it this share of the map's rate, to fill the lulls.
const LOWER_EFFORT_FLOOR: f64 = 0.15;
/// Neighbours who take up whatever is left to them cause no more loss than leaves this share.
const MILD: f64 = 0.85;
/// To them it gives way by the first share at a time, and in all to the second.
const YIELD: (f64, f64) = (0.95, 0.5);
/// A cut overrides up to this many trials that other edges have taken in meanwhile.
const CUT_SERIALS: u64 = 16;
/// A load under this share of the map's rate hardly fills a link, so it takes this many branches to say that
/// it has. Fewer may all have slow lines at once, and can relieve a link by themselves.
const LIGHT: (f64, usize) = (0.01, 6);
/// A reading within this share of the estimate changes nothing.
const NOISE: f64 = 0.03;

#[derive(Default)]
pub(super) struct Room {
    map_bps: u64,
    pub lower_effort: bool,
    /// The latest estimate, and when it was made.
    latest: Option<(Estimate, Time)>,
    /// When the layers that the last cut closed will be off the link.
    pub cut_until: Time,
    /// Until when the link is known to be full for any reason.
    pub full_until: Time,
    crowded_until: Time,
    pub judged: Judged,
    /// How many more verdicts that are not firm it will act on.
    credit: u8,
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
    /// If it is a cut, the thousandths that got through.
    #[n(3)]
    cut_at: Option<u16>,
    /// Whether the link was seen to have no more.
    #[n(4)]
    is_limit: bool,
    /// How long the rate had stood when this confirmed it.
    #[n(5)]
    stood_s: u16,
}

/// The last verdict: until when it stands, and the share that it found.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Judged {
    pub until: Time,
    pub share: f64,
    pub queue_ms: u16,
}

impl Judged {
    pub fn is_outdated_by(&self, at: Time, share: f64) -> bool {
        at >= self.until || at + SETTLING >= self.until && share < WORSE * self.share
    }
}

impl Room {
    pub fn new(map_bps: u64, lower_effort: bool) -> Self {
        Self { map_bps, lower_effort, ..Self::default() }
    }

    pub fn bps(&self, now: Time) -> u64 {
        self.latest.map_or(self.map_bps, |(estimate, at)| {
            let hold = if estimate.is_limit { HOLD.0 * self.steadiness() } else { HOLD.1 };
            let steps = (now - (at + hold)).div_duration_f64(GROWTH).ceil();
            // The first step adds a fifth, and the seventh doubles it.
            let doublings = steps * (steps + 3.0) / 16.0;
            self.map_bps.min((estimate.rate_bps.max(1) as f64 * doublings.exp2()) as u64)
        })
    }

    /// A room that has stood for long is tried this many times as seldom, and held as much longer.
    pub fn steadiness(&self) -> u32 {
        1 << (self.last().stood_s / 40).min(2)
    }

    pub fn is_cut(&self, now: Time) -> bool {
        self.bps(now) < self.map_bps
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.crowded_until || self.is_cut(now)
    }

    /// The link is full under this load.
    pub fn note_verdict(&mut self, now: Time, verdict: Verdict, load_bps: f64) {
        let (was_crowded, Verdict { share, least_bps, .. }) = (self.is_crowded(now), verdict);
        let is_light = load_bps < LIGHT.0 * self.map_bps as f64;
        if is_light && verdict.branches < LIGHT.1 && !was_crowded && !self.lower_effort {
            return;
        }
        let is_believed = self.believes(now, verdict);
        if is_believed || self.lower_effort {
            self.crowded_until = now + CROWDED;
        }
        if self.lower_effort {
            self.expect_full(now);
        }
        if !is_believed || self.lower_effort && share > LOWER_EFFORT_MILD {
            return;
        }
        let (room_bps, last) = (self.bps(now) as f64, self.last());
        let read_bps = (share * load_bps).max(least_bps.min(load_bps));
        let (rate_bps, floor_bps) = if self.lower_effort {
            let floor_bps = (load_bps / 3.0).max(LOWER_EFFORT_FLOOR * self.map_bps as f64);
            (((1.0 + NOISE) * read_bps).max(floor_bps), floor_bps)
        } else if share > MILD {
            let floor_bps = if was_crowded { last.floor_bps as f64 } else { YIELD.1 * load_bps };
            (read_bps.min(YIELD.0 * load_bps).max(floor_bps), floor_bps)
        } else {
            (read_bps, YIELD.1 * read_bps)
        };
        if rate_bps < (1.0 - NOISE) * room_bps {
            let estimate = Estimate {
                serial: last.serial.saturating_add(CUT_SERIALS),
                rate_bps: rate_bps as u64,
                floor_bps: floor_bps as u64,
                cut_at: Some((1e3 * share) as u16),
                is_limit: true,
                stood_s: 0,
            };
            self.adopt(now, estimate);
        } else if rate_bps > floor_bps {
            // A slow trial or a swap of layers has filled it.
            self.confirm(now);
            self.expect_full(now);
        }
    }

    /// The link will be full for a while, though it has the room that it was thought to.
    pub fn expect_full(&mut self, now: Time) {
        if self.full_until < now + self.spell() / 2 {
            self.full_until = now + self.spell();
        }
    }

    /// A trial has shown that the link carries this much, and perhaps that it has no more.
    pub fn raise(&mut self, now: Time, rate_bps: u64, is_limit: bool) {
        let is_clear = now >= if self.lower_effort { self.cut_until } else { self.full_until };
        if is_clear && self.is_cut(now) && rate_bps as f64 > (1.0 + NOISE) * self.bps(now) as f64 {
            let Estimate { serial, floor_bps, .. } = self.last();
            let floor_bps = floor_bps.max((YIELD.1 * rate_bps as f64) as u64);
            let serial = serial.saturating_add(1);
            self.adopt(
                now,
                Estimate { serial, rate_bps, floor_bps, cut_at: None, is_limit, stood_s: 0 },
            );
        } else if is_limit && !self.has_carried_more_than(rate_bps) {
            self.confirm(now);
        }
    }

    /// Whether the estimate is from a trial that got clearly more through, and met no limit. A burst of loss
    /// on a console's own line reads as a lower limit, and must not keep such an estimate from growing.
    fn has_carried_more_than(&self, rate_bps: u64) -> bool {
        let last = self.last();
        !last.is_limit && (rate_bps as f64) < (1.0 - NOISE) * last.rate_bps as f64
    }

    /// The link has been seen to have no more room.
    pub fn confirm(&mut self, now: Time) {
        if let Some((last, at)) = self.latest
            && self.is_cut(now)
            && now >= self.cut_until
            && (now - at > GROWTH || !last.is_limit)
        {
            let stood_s = last.stood_s.saturating_add((now - at).as_secs() as u16);
            let (serial, rate_bps) = (last.serial.saturating_add(1), self.bps(now));
            self.adopt(
                now,
                Estimate { serial, rate_bps, cut_at: None, is_limit: true, stood_s, ..last },
            );
        }
    }

    /// The estimate and its age, for other edges.
    pub fn told(&self, now: Time) -> Option<(Estimate, Duration)> {
        let (estimate, at) = self.latest?;
        self.is_crowded(now).then_some((estimate, now - at))
    }

    pub fn hear(&mut self, now: Time, (estimate, age): (Estimate, Duration)) {
        if self.told(now).is_none_or(|(own, _)| estimate > own) {
            self.adopt(now - age, estimate);
        }
    }

    /// If cuts don't end the trouble, it is the lines' own. So a verdict that is not firm counts only
    /// if it is the first for long, or one of two after a firm one, or if the last cut has helped.
    fn believes(&mut self, now: Time, verdict: Verdict) -> bool {
        let Verdict { share, is_firm, has_queue, queue_ms, .. } = verdict;
        let before =
            std::mem::replace(&mut self.judged, Judged { until: now + SETTLING, share, queue_ms });
        let has_helped =
            1.0 - share < (1.0 - before.share) / 3.0 && now - self.cut_until < SETTLING;
        // Lines that are all a little too slow look the same, so consoles get a first turn at that.
        let is_slight = share > SLIGHT;
        let is_new = before == Judged::default() || now - before.until > SETTLING;
        self.credit = match self.credit {
            _ if is_slight && is_new && !self.is_crowded(now) => return false,
            _ if is_slight && !is_firm && now - self.cut_until > SETTLING / 2 => return false,
            _ if is_firm => 2,
            _ if !has_queue && !self.is_crowded(now) => return false,
            _ if before == Judged::default() || now - before.until > CROWDED => 0,
            credit if has_helped => credit,
            0 => return false,
            credit => credit - 1,
        };
        true
    }

    fn spell(&self) -> Duration {
        if self.lower_effort { LOWER_EFFORT_FULL } else { SETTLING }
    }

    fn last(&self) -> Estimate {
        self.latest.unwrap_or_default().0
    }

    fn adopt(&mut self, at: Time, estimate: Estimate) {
        self.latest = Some((estimate, at));
        self.crowded_until = self.crowded_until.max(at + CROWDED);
        // Several edges make the same cut within moments.
        if let Some(carried) = estimate.cut_at.filter(|_| at + SETTLING > self.cut_until + SWEEP) {
            self.cut_until = at + SETTLING;
            self.judged =
                Judged { until: self.cut_until, share: f64::from(carried) / 1e3, ..self.judged };
            self.full_until = self.full_until.max(at + self.spell());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A lower-effort link's room after so many verdicts, where `share` of each load gets through.
    fn room_after(verdicts: u32, share: impl Fn(f64) -> f64) -> f64 {
        let (mut room, mut now) = (Room::new(1_000_000_000, true), Time::default() + CROWDED);
        for _ in 0..verdicts {
            now += SETTLING;
            let load_bps = room.bps(now) as f64;
            let share = share(load_bps);
            let verdict = Verdict {
                share,
                least_bps: 0.0,
                is_firm: true,
                has_queue: true,
                queue_ms: 30,
                branches: 8,
            };
            room.note_verdict(now, verdict, load_bps);
            room.confirm(now);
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

    /// The room of a link that was cut, 8 s after a trial got 22 Mbit/s through and the next met a limit.
    fn room_after_trials(first_met_limit: bool, limit_bps: u64) -> u64 {
        let (mut room, cut) = (Room::new(65_000_000, false), Time::default() + CROWDED);
        let verdict = Verdict {
            share: 0.5,
            least_bps: 0.0,
            is_firm: true,
            has_queue: true,
            queue_ms: 30,
            branches: 8,
        };
        room.note_verdict(cut, verdict, 25e6);
        let tried = cut + SETTLING;
        room.raise(tried, 22_000_000, first_met_limit);
        room.raise(tried + HOLD.1, limit_bps, true);
        room.bps(tried + HOLD.1 + Duration::from_secs(8))
    }

    #[test]
    fn a_trial_that_reads_low_does_not_make_a_limit_of_what_got_through_freely() {
        assert_eq!(room_after_trials(false, 18_000_000), 65_000_000);
    }

    #[test]
    fn a_limit_holds_if_it_is_met_at_the_estimate_or_was_met_before() {
        assert_eq!(room_after_trials(false, 21_800_000), 22_000_000);
        assert_eq!(room_after_trials(true, 18_000_000), 22_000_000);
    }
}
