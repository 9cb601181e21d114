//! When what a console has seen of its links can't wait for its next report.

use std::time::Duration;

use tidecast_wire::crowding::{PathReport, SETTLING, Testimony, Trial, WORSE};
use tidecast_wire::message::Measurements;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::policy::Tried;
use crate::transfer::Transfer;
use crate::tuning::SILENCE;

/// Each kind of news goes early this often at most, with bursts of up to the second. That bounds what a bad line costs its edge.
const RATION: (Duration, Duration) = (Duration::from_secs(6), Duration::from_secs(60));

#[derive(Default)]
pub(crate) struct LinkNews {
    last_report: Time,
    told_trial: Option<Tried>,
    line: Pacer,
    /// For mild trouble and for severe, so that the one can't use up the other's ration.
    trouble: [Pacer; 2],
}

impl LinkNews {
    pub fn is_due(&mut self, now: Time, transfer: &Transfer, told: Measurements) -> bool {
        if transfer.breaker.is_open() {
            return false;
        }
        let path = transfer.path_report();
        // A short link is divided by its consoles' lines.
        let has_outgrown =
            WORSE * transfer.joined_bps() > told.line_bps.max(told.channel_bps) as f64;
        let is_line_news =
            path.has_found_line != told.path.has_found_line || path.has_found_line && has_outgrown;
        transfer.last_trial().is_some_and(|it| it.is_news && Some(it) != self.told_trial)
            || transfer.status.advice.is_short
                && is_line_news
                && self.line.try_spend(now, RATION.0, RATION.1)
            || self.is_trouble_news(now, transfer, path, told.path)
    }

    /// Notes that a report is going, and returns any trial that it should tell of.
    pub fn note_report(&mut self, now: Time, transfer: &Transfer) -> Option<Trial> {
        self.last_report = now;
        let tried = transfer.last_trial();
        tried.filter(|_| std::mem::replace(&mut self.told_trial, tried) != tried)?.trial
    }

    fn is_trouble_news(
        &mut self,
        now: Time,
        transfer: &Transfer,
        path: PathReport,
        told: PathReport,
    ) -> bool {
        let (Some(share), advice) = (path.trouble(), transfer.status.advice) else { return false };
        let told = told.trouble().filter(|_| now - self.last_report < SETTLING + SILENCE);
        let has_queue = matches!(path.testimony, Some(Testimony::Trouble { queue_ms: 1.., .. }));
        let is_known = told.is_some() || transfer.links.is_full() && !advice.lower_effort;
        (has_queue || advice.is_crowded && !advice.lower_effort)
            && (!is_known || share < WORSE * told.unwrap_or(WORSE))
            && self.trouble[usize::from(share < WORSE)].try_spend(now, RATION.0, RATION.1)
    }
}
