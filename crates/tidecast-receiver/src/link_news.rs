//! When what a console has seen of its links can't wait for its next report.

use std::time::Duration;

use tidecast_wire::crowding::{CALM_BEAT, PathReport, SLOT, Sample};
use tidecast_wire::message::Measurements;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::membership::Trouble;
use crate::transfer::Transfer;
use crate::tuning::LONG_QUEUE;

/// News of its line goes early this often at most, with bursts of up to the second.
const LINE_RATION: (Duration, Duration) = (Duration::from_secs(6), Duration::from_secs(60));
/// A line is news again once what was told of it is less than this share.
const OUTGROWN: f64 = 0.75;
/// On a link that is watched, samples of so many slots of a new trouble go at once, if the ration allows.
const FIRST_SLOTS: u32 = 3;
/// A witness sends one sample for each beat in the long run, and saves up this many.
const SAVED_SAMPLES: u32 = 5;
/// On any other, only the first of a loss does, as an *alarm*. A witness has one in this time, and saves up one more.
const ALARM_RATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct LinkNews {
    line: Pacer,
    samples: Pacer,
    alarms: Pacer,
    /// The last slot that has been sent or passed over.
    slot: u64,
    /// The last that has gone with a report.
    late_slot: Option<u64>,
}

impl LinkNews {
    /// Whether it has begun to act as a witness, or its edge should hear of its line, by which short links and relays' tickets go.
    pub fn has_line_news(&mut self, now: Time, transfer: &Transfer, told: Measurements) -> bool {
        let advice = transfer.status.advice;
        let is_divided_by_lines = advice.is_short || transfer.relayed_line().is_found;
        if transfer.breaker.is_open() || !(is_divided_by_lines || advice.is_witness) {
            return false;
        }
        let PathReport { has_found_line, is_sampling, .. } = transfer.path_report();
        let has_outgrown =
            OUTGROWN * transfer.joined_bps() > told.line_bps.max(told.channel_bps) as f64;
        let has_new_line =
            has_found_line != told.path.has_found_line || has_found_line && has_outgrown;
        let is_new_witness = is_sampling && !told.path.is_sampling && advice.is_crowded;
        let is_news = is_divided_by_lines && has_new_line || is_new_witness;
        is_news && self.line.try_spend(now, LINE_RATION.0, LINE_RATION.1)
    }

    /// Whether [`Self::take_sample`] has one.
    pub fn has_sample(&self, now: Time, transfer: &Transfer) -> bool {
        self.due(now, transfer).is_some()
    }

    /// The next sample to send.
    pub fn take_sample(&mut self, now: Time, transfer: &Transfer) -> Option<Sample> {
        let sample = &self.due(now, transfer)?.sample;
        // It runs into no debt, so that a line that has been bad for long can still tell of a link.
        if let Some(beat) = transfer.status.advice.beat {
            let cost = SLOT * beat.max(1).into();
            self.samples.try_spend(now, cost, cost * SAVED_SAMPLES);
        } else {
            self.alarms.try_spend(now, ALARM_RATION, ALARM_RATION);
        }
        self.slot = sample.slot;
        Some(sample.clone())
    }

    /// Witnesses must speak of the same slots, so they tell of a trouble's first ones and then keep to the beat.
    fn due<'a>(&self, now: Time, transfer: &'a Transfer) -> Option<&'a Trouble> {
        let channel = transfer.membership.granted().filter(|_| !transfer.breaker.is_open())?;
        // A fleet that has been restored counts its slots anew.
        let troubles = &channel.sampler.troubles;
        let has_gone_back = troubles.back()?.sample.slot < self.slot;
        let mut unsent = troubles.iter().filter(|it| has_gone_back || it.sample.slot > self.slot);
        match transfer.status.advice.beat {
            Some(beat) => unsent.find(|it| {
                let is_first = it.slots <= FIRST_SLOTS && self.samples.free_at() <= now;
                is_first || it.sample.slot.is_multiple_of(beat.max(1).into())
            }),
            None => unsent.find(|it| {
                // Most queues are a home's own, and so is the loss just after a join.
                let is_alarm = it.lossy_slots == 1 && it.is_steady && self.alarms.free_at() <= now;
                // Consoles give way to a starved class's long queue before it drops much.
                let may_be_class = transfer.status.advice.lower_effort
                    && Duration::from_millis(it.sample.queue_ms.into()) > LONG_QUEUE;
                may_be_class && it.sample.slot.is_multiple_of(CALM_BEAT.into()) || is_alarm
            }),
        }
    }

    /// The samples that go with a report, on a link that is not watched. They cost no packet.
    pub fn take_late_samples(&mut self, transfer: &Transfer) -> Vec<Sample> {
        let channel = transfer.membership.granted().filter(|_| !transfer.breaker.is_open());
        let Some(channel) = channel.filter(|_| transfer.status.advice.beat.is_none()) else {
            return Vec::new();
        };
        let losses = &channel.sampler.losses;
        let sent = std::mem::replace(&mut self.late_slot, losses.back().map(|it| it.slot));
        let first = losses.iter().position(|it| Some(it.slot) == sent).map_or(0, |it| it + 1);
        losses.range(first..).map(|it| Sample { is_late: true, ..it.clone() }).collect()
    }
}
