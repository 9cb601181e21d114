//! When a console reports to its edge. Time and keys set the pace, and loss never does.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::outbox::Outbox;
use super::transfer::Transfer;
use tidecast_wire::message::Request;
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::time::Time;

const INTERVAL: Duration = Duration::from_secs(2);
/// A fast line reports after this many bytes, since blocks that await repair take memory.
const REPORT_BYTES: f64 = 16e6;
const CHANNEL_STATUS_INTERVAL: Duration = Duration::from_secs(5);
/// A slow line gets this many bytes between channel statuses, which keeps them a small share of it.
const CHANNEL_STATUS_BYTES: u64 = 1_500_000;
/// With no next key this long before it is needed, the console checks that its edge is alive.
const KEY_OVERDUE: Duration = Duration::from_millis(4800);

pub(super) struct Reporter {
    /// An epoch whose keys the edge is waiting to hear about.
    pub unconfirmed: Option<u64>,
    last_report: Time,
    next_report: Time,
    next_channel_status: Time,
    /// The end of the keys about which the edge was last checked on.
    nudged_for: Time,
    rng: SmallRng,
}

impl Reporter {
    pub fn new(now: Time, seed: u64) -> Self {
        Self {
            unconfirmed: None,
            last_report: now,
            next_report: now,
            next_channel_status: now,
            nudged_for: now,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Starts reporting to a new edge.
    pub fn start(&mut self, now: Time) {
        self.next_report = now + INTERVAL.mul_f32(self.rng.random_range(0.1..1.0));
        self.next_channel_status = now + CHANNEL_STATUS_INTERVAL;
    }

    /// Sends what is due.
    pub fn run(&mut self, now: Time, transfer: &mut Transfer, outbox: &mut Outbox) {
        if let Some(sequence) =
            self.unconfirmed.take_if(|epoch| transfer.subscriptions.channels.has_keys(*epoch))
        {
            outbox.send(Request::HasKeys(sequence));
            // A report that is half due shares the packet.
            if self.next_report - now < now - self.last_report {
                self.next_report = now;
            }
        }
        if let Some(end) =
            transfer.subscriptions.channels.keys_end().filter(|end| now + KEY_OVERDUE > *end)
            && std::mem::replace(&mut self.nudged_for, end) != end
        {
            let jitter = Duration::from_millis(self.rng.random_range(0..500));
            self.next_report = self.next_report.min(now + jitter);
        }
        if now >= self.next_report {
            self.report(now, transfer, outbox);
        }
    }

    fn report(&mut self, now: Time, transfer: &mut Transfer, outbox: &mut Outbox) {
        let mut report = transfer.report(now, now - self.last_report, outbox);
        report.wants_channel_status = now >= self.next_channel_status;
        if report.wants_channel_status {
            let spacing = time_to_send(8 * CHANNEL_STATUS_BYTES, transfer.rate.line_bps() as u64);
            self.next_channel_status = now + CHANNEL_STATUS_INTERVAL.max(spacing);
        }
        // The edge judges the report's losses by these.
        outbox.send(Request::Measured(transfer.measurements(now)));
        outbox.send(Request::Report(report));
        let interval = INTERVAL.as_secs_f64().min(8.0 * REPORT_BYTES / transfer.rate.line_bps());
        let interval = Duration::from_secs_f64(interval * self.rng.random_range(0.8..1.2));
        (self.last_report, self.next_report) = (now, now + interval);
    }
}
