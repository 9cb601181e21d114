//! When what a console has seen of its links can't wait for its next report.

use std::time::Duration;

use tidecast_wire::crowding::{CALM_BEAT, PathReport, SLOT, Sample};
use tidecast_wire::message::Measurements;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::membership::Trouble;
use crate::transfer::Transfer;

/// News of its line goes early this often at most, with bursts of up to the second.
const LINE_RATION: (Duration, Duration) = (Duration::from_secs(6), Duration::from_secs(60));
/// A line is news again once what was told of it is less than this share.
const OUTGROWN: f64 = 0.75;
/// Samples of so many slots of a new trouble go at once, if the ration allows.
const FIRST_SLOTS: u32 = 3;
/// A witness sends one sample for each beat in the long run, and saves up this many.
const SAVED_SAMPLES: u32 = 5;

#[derive(Default)]
pub(crate) struct LinkNews {
    line: Pacer,
    samples: Pacer,
    /// The last slot that has been sent or passed over.
    slot: u64,
}

impl LinkNews {
    /// Whether it has begun to act as a witness, or a short link, which is divided by its consoles' lines, should hear of its own.
    pub fn has_line_news(&mut self, now: Time, transfer: &Transfer, told: Measurements) -> bool {
        let advice = transfer.status.advice;
        if transfer.breaker.is_open() || !(advice.is_short || advice.is_witness) {
            return false;
        }
        let PathReport { has_found_line, is_sampling, .. } = transfer.path_report();
        let has_outgrown =
            OUTGROWN * transfer.joined_bps() > told.line_bps.max(told.channel_bps) as f64;
        let has_new_line =
            has_found_line != told.path.has_found_line || has_found_line && has_outgrown;
        let is_new_witness = is_sampling && !told.path.is_sampling && advice.is_crowded;
        let is_news = advice.is_short && has_new_line || is_new_witness;
        is_news && self.line.try_spend(now, LINE_RATION.0, LINE_RATION.1)
    }

    /// Whether [`Self::take_sample`] has one.
    pub fn has_sample(&self, now: Time, transfer: &Transfer) -> bool {
        self.due(now, transfer).is_some()
    }

    /// The next sample to send.
    pub fn take_sample(&mut self, now: Time, transfer: &Transfer) -> Option<Sample> {
        let sample = self.due(now, transfer)?.sample.clone();
        let cost = SLOT * beat(transfer).into();
        // It runs into no debt, so that a line that has been bad for long can still tell of a link.
        self.samples.try_spend(now, cost, cost * SAVED_SAMPLES);
        self.slot = sample.slot;
        Some(sample)
    }

    /// Witnesses must speak of the same slots, so they tell of a trouble's first ones and then keep to the beat.
    fn due<'a>(&self, now: Time, transfer: &'a Transfer) -> Option<&'a Trouble> {
        let channel = transfer.membership.granted().filter(|_| !transfer.breaker.is_open())?;
        // A fleet that has been restored counts its slots anew.
        let troubles = &channel.sampler.troubles;
        let has_gone_back = troubles.back()?.sample.slot < self.slot;
        let (beat, is_watched) = (beat(transfer).into(), transfer.status.advice.beat.is_some());
        let is_due = |it: &&Trouble| {
            let is_beat = it.sample.slot.is_multiple_of(beat);
            let is_first =
                |slots| (1..=FIRST_SLOTS).contains(&slots) && self.samples.free_at() <= now;
            match is_watched {
                true => is_beat || is_first(it.slots),
                // Most queues are a home's own, and so is the loss just after a join.
                false => is_beat && it.lossy_slots > 0 || is_first(it.lossy_slots) && it.is_steady,
            }
        };
        troubles.iter().filter(|it| has_gone_back || it.sample.slot > self.slot).find(is_due)
    }
}

fn beat(transfer: &Transfer) -> u8 {
    transfer.status.advice.beat.unwrap_or(CALM_BEAT).max(1)
}
