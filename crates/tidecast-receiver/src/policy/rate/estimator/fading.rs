//! What a console believes of a line whose rate moves by itself every second or so, as Wi-Fi's does.

use tidecast_wire::time::Time;

use crate::tuning::*;

#[derive(Clone, Copy, Default)]
pub(in crate::policy::rate) struct Fading {
    /// What the line usually carries.
    pub usual_bps: f64,
    last_bps: f64,
    /// How many measurements in quick succession have found the line a little changed, and when the last did.
    moves: u32,
    moved: Time,
    /// How many spans at one rate have shown fades since.
    spans: u32,
    /// Until when the line is believed to fade, and until when changes are put down to another download.
    likely_until: Time,
    excluded_until: Time,
}

impl Fading {
    pub fn is_likely(&self, now: Time) -> bool {
        now < self.likely_until
    }

    /// The line has carried this much while it had a long queue, which no rise of the console's made if it `has_fallen`.
    pub fn measure(&mut self, now: Time, carried_bps: f64, has_fallen: bool) {
        let last_bps = std::mem::replace(&mut self.last_bps, carried_bps);
        let change = (carried_bps / last_bps).max(last_bps / carried_bps);
        if change > FADE_DEPTH.1 || now < self.excluded_until {
            (self.moves, self.spans, self.likely_until) = Default::default();
            self.usual_bps = carried_bps;
        } else if self.is_likely(now) {
            // A fall is measured only if it is deep, so only rises give a fair sample.
            self.usual_bps += if has_fallen { 0.0 } else { (carried_bps - self.usual_bps) / 4.0 };
        } else {
            self.moves = if now - self.moved < FADE_GAP { self.moves } else { 0 };
            if has_fallen || change > FADE_DEPTH.0 {
                (self.moves, self.moved) = (self.moves + 1, now);
            }
            // A line that has been seen to fade for long is soon believed to again.
            let is_known = self.spans >= FADES && now < self.likely_until + 4 * DOUBT;
            if !is_known {
                self.usual_bps += (carried_bps - self.usual_bps) / f64::from(self.moves + 1);
                self.spans = 0;
            }
            if self.moves >= if is_known { 1 } else { FADES } {
                (self.moves, self.likely_until) = (0, now + FADE_GAP + RIDE_SPAN);
            }
        }
    }

    /// A fade ends a lull just as another download does, so that counts only on a line that has lately moved.
    pub fn note_failed_lull(&mut self, now: Time) {
        if self.moves > 0 && now - self.moved < FADE_GAP {
            self.measure(now, self.last_bps, true);
        }
    }

    /// Takes in a span at the usual rate, of which this share had a queue.
    pub fn note_span(&mut self, now: Time, queued: f64, has_faded: bool) {
        // The first estimate is rough, so the first steps are larger.
        let step = RIDE_STEP * (1.0 + 1.5 / f64::from(1 + self.spans));
        self.usual_bps *= 1.0 + step * (RIDE_QUEUED - queued);
        if has_faded {
            (self.spans, self.likely_until) = (self.spans + 1, now + 2 * DOUBT);
        } else if (1.0 - FULL..RIDE_QUEUED / 2.0).contains(&queued) {
            // So low a rate meets few fades, and harms nobody.
            self.likely_until = self.likely_until.max(now + FADE_GAP);
        }
    }

    /// A queue has outlasted a cut. That happens now and then by chance, but not twice with no fades between.
    pub fn doubt(&mut self, now: Time) {
        self.likely_until = self.likely_until.min(now + FADE_GAP + STEADY_SPAN);
    }

    /// Another download has shown itself.
    pub fn exclude(&mut self, now: Time) {
        *self = Self { excluded_until: now + DOUBT, ..Self::default() };
    }
}
