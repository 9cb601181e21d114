//! Measures what the route in use brings. Its times are those of [`Reception::clock`].

use std::time::Duration;

use tidecast_wire::time::Time;

use super::Reception;
use crate::tuning::{CAP_TEST, SAMPLE, STEADY_SPAN};

/// The median of so many spans leaves out a climb, or the burst that a token bucket lets through.
pub(super) const SPANS: usize = 3;
/// A quick measurement lasts this long, which is more than Wi-Fi holds multicast for three beacons.
const GLANCE: Duration = Duration::from_millis(330);
/// It ends early once so many turns in a row have each brought some packets, but too few. A pause does not look so.
const SHORT_TURNS: u32 = 4;
/// Layers are choked if a queue lets under this share of them through. Wi-Fi's own loss leaves more.
/// With no queue it takes the second, which is a trickle that would trip the circuit breaker.
const CHOKED: (f64, f64) = (0.85, 0.15);
/// More delay than this is a queue, or a wait for a beacon.
const QUEUE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Meter {
    /// The bits that had come before the route was taken.
    bits_before: Option<u64>,
    /// When the open span began, and the bits that had come by then.
    began: Option<(Time, u64)>,
    /// The highest [`Reception::capacity_bps`] in that span. It counts if less came.
    capacity_bps: f64,
    latest_bps: [f64; SPANS],
    /// What came in the last span, and the highest [`Self::rate_bps`] so far.
    pub span_bps: f64,
    pub peak_bps: f64,
    /// When a span last ended that was not poor.
    pub last_good: Option<Time>,
    /// How many spans have ended.
    pub spans: usize,
    /// When the route first brought anything. Spans and glances count from then.
    pub first_bits: Option<Time>,
    glance: Option<Glance>,
    /// What came in the last glance.
    pub glance_bps: Option<f64>,
    /// The share of the layers that this was, if they were choked, and in how many glances in a row they have been.
    pub choked_to: Option<(f64, u32)>,
    short_glances: u32,
    /// When packets last met a queue.
    pub met_queue: Option<Time>,
    /// The last turn that brought any, and the start and number of those in a row that brought too few.
    last_turn: Option<Glance>,
    short_turns: Option<(Glance, u32)>,
    /// Whether packets have ever come as fast as they were sent.
    pub has_kept_up: bool,
}

#[derive(Clone, Copy)]
struct Glance {
    began: Time,
    bits: u64,
    flowing_bps: f64,
}

impl Meter {
    pub fn note(&mut self, reception: &Reception) {
        let Reception { clock, bits, .. } = *reception;
        self.met_queue = (reception.queue > QUEUE).then_some(clock).or(self.met_queue);
        // The wait for a join is no shortfall of the route's.
        if reception.awaits_gateway {
            (self.glance, self.last_turn, self.short_turns) = (None, None, None);
        }
        if bits == *self.bits_before.get_or_insert(bits) {
            return;
        }
        self.first_bits.get_or_insert(clock);
        self.note_glance(reception);
        self.capacity_bps = self.capacity_bps.max(reception.capacity_bps);
        let (began, bits_then) = *self.began.get_or_insert((clock, bits));
        if clock - began >= STEADY_SPAN {
            self.span_bps = (bits - bits_then) as f64 / (clock - began).as_secs_f64();
            self.latest_bps[self.spans % SPANS] =
                self.span_bps.max(std::mem::take(&mut self.capacity_bps));
            if self.latest_bps[self.spans % SPANS] >= reception.poor_bps {
                self.last_good = Some(reception.now);
            }
            (self.began, self.spans) = (Some((clock, bits)), self.spans + 1);
            self.peak_bps = self.peak_bps.max(self.rate_bps().unwrap_or(0.0));
        }
    }

    fn note_glance(&mut self, reception: &Reception) {
        let Reception { clock, bits, flowing_bps, .. } = *reception;
        let next = Glance { began: clock, bits, flowing_bps };
        let last = *self.last_turn.get_or_insert(next);
        if bits > last.bits && clock - last.began >= SAMPLE.0 / 3 {
            let is_short = last.bps_until(next) < (1.0 - CAP_TEST) * last.flowing_bps;
            let (first, turns) = self.short_turns.unwrap_or((last, 0));
            self.short_turns = is_short.then_some((first, turns + 1));
            self.has_kept_up |= !is_short;
            self.last_turn = Some(next);
        }
        let glance = self.glance.get_or_insert(next);
        glance.flowing_bps = glance.flowing_bps.min(flowing_bps);
        let early = self.short_turns.take_if(|it| it.1 >= SHORT_TURNS && reception.queue > QUEUE);
        let whole = Some(*glance).filter(|it| clock - it.began >= GLANCE);
        if let Some(ended) = early.map(|(first, _)| first).or(whole) {
            let bps = ended.bps_until(next);
            let least = if self.met_queue > Some(ended.began) { CHOKED.0 } else { CHOKED.1 };
            let is_choked = bps > 0.0 && bps < least * ended.flowing_bps;
            self.glance_bps = Some(bps);
            self.short_glances = if is_choked { self.short_glances + 1 } else { 0 };
            // A failover, or a spell of loss, also leaves one whole glance short.
            let is_sure = is_choked && (early.is_some() || self.short_glances > 1);
            self.choked_to = is_sure.then(|| (bps / ended.flowing_bps, self.short_glances));
            *glance = next;
        }
    }

    /// What the route has lately carried, once that is more than the first climb.
    pub fn rate_bps(&self) -> Option<f64> {
        let mut rates = self.latest_bps;
        let rates = &mut rates[..self.spans.min(SPANS)];
        rates.sort_by(f64::total_cmp);
        (rates.len() > 1).then(|| rates[rates.len() / 2])
    }
}

impl Glance {
    fn bps_until(self, end: Self) -> f64 {
        (end.bits - self.bits) as f64 / (end.began - self.began).as_secs_f64()
    }
}
