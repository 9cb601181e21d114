//! When a console reports to its edge.
//!
//! While all is well it keeps to the interval that the edge names, and every other report shares a
//! packet with the confirmation of a key. Trouble brings reports forward to a prompt pace, which no
//! amount of loss can exceed.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::outbox::Outbox;
use super::transfer::Transfer;
use tidecast_wire::catalogue::EPOCH_LEAD;
use tidecast_wire::companion::Protection;
use tidecast_wire::message::{
    CALM_REPORTS, LEAST_STATUS_INTERVAL, PROMPT_REPORTS, Request, status_interval,
};
use tidecast_wire::time::Time;

/// A fast line is reviewed after this many bytes, since blocks that await repair take memory.
const REVIEW_BYTES: f64 = 16e6;
/// A review reports if this many bytes or blocks await repair. Twice as many can be held.
const AWAITING_REPAIR: (usize, usize) = (20 << 20, 128);
/// Trouble is a back-off, or this many packets lost that are also this share of a review's,
const FEWEST_LOST: u64 = 5;
const HEAVY_LOSS: f64 = 0.05;
/// or this share without a companion.
const UNMENDED_LOSS: f64 = 0.015;
/// Lost repair can wait for the next report while this much of the download is left, and channels
/// lose less than this share.
const CAN_WAIT: (Duration, f64) = (Duration::from_secs(12), 0.1);
/// Reports stay prompt for this long after it.
const WARY: Duration = Duration::from_secs(8);
/// With no next key this long before it is needed, the console checks that its edge is alive.
const KEY_OVERDUE: Duration = Duration::from_millis(5400);
/// It checks sooner if the key is this much later in its epoch than the last was. An edge hands
/// keys to its members in a fixed order, so a dead edge's consoles then don't all move at once.
const KEY_LATE: Duration = Duration::from_millis(800);

pub(super) struct Reporter {
    /// An epoch whose keys the edge is waiting to hear about.
    unconfirmed: Option<u64>,
    /// How long before it is needed the next key is overdue.
    pub key_overdue: Duration,
    /// The interval that the edge has named, and the one that it has been told to expect.
    named: Duration,
    declared: Duration,
    /// Whether the edge has been told that acknowledgements can wait.
    can_wait: bool,
    last_report: Time,
    next_report: Time,
    next_review: Time,
    reviewed: Counts,
    wary_until: Time,
    /// The companions that the last report asked for.
    protection: Option<Protection>,
    /// When a channel status last came, or was asked for.
    pub last_channel_status: Time,
    /// The end of the keys about which the edge was last checked on.
    nudged_for: Time,
    rng: SmallRng,
}

/// Totals since the download began.
#[derive(Clone, Copy, Default)]
struct Counts {
    packets: u64,
    lost: u64,
    backoffs: u32,
}

impl Reporter {
    pub fn new(now: Time, seed: u64) -> Self {
        Self {
            unconfirmed: None,
            key_overdue: KEY_OVERDUE,
            named: PROMPT_REPORTS,
            declared: PROMPT_REPORTS,
            can_wait: false,
            last_report: now,
            next_report: now,
            next_review: now,
            reviewed: Counts::default(),
            wary_until: now,
            protection: None,
            last_channel_status: now,
            nudged_for: now,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Forgets what the last edge said, and was told.
    pub fn disconnected(&mut self) {
        (self.unconfirmed, self.named, self.declared) = (None, PROMPT_REPORTS, PROMPT_REPORTS);
        self.can_wait = false;
        self.key_overdue = KEY_OVERDUE;
    }

    /// Notes that an epoch's keys are coming, `lead` before it starts.
    pub fn note_epoch(&mut self, sequence: u64, lead: Duration) {
        self.unconfirmed = Some(sequence);
        self.key_overdue = lead.min(EPOCH_LEAD).saturating_sub(KEY_LATE).max(KEY_OVERDUE);
    }

    /// Starts reporting to a new edge.
    pub fn start(&mut self, now: Time) {
        self.next_report = now + PROMPT_REPORTS.mul_f32(self.rng.random_range(0.5..1.0));
        self.next_review = self.next_report;
        self.last_channel_status = now;
    }

    /// Takes in the interval that the edge names.
    pub fn set_interval(&mut self, interval: Duration) {
        self.named = interval.clamp(PROMPT_REPORTS, CALM_REPORTS);
    }

    /// Sends what is due.
    pub fn run(&mut self, now: Time, transfer: &mut Transfer, outbox: &mut Outbox) {
        let confirmed =
            self.unconfirmed.take_if(|epoch| transfer.subscriptions.channels.has_keys(*epoch));
        if let Some(sequence) = confirmed {
            outbox.send(Request::HasKeys(sequence));
            // A report that is half due shares the packet. At a calm pace any does, which puts
            // the next one midway between two keys.
            if self.next_report - now < now - self.last_report || self.declared > PROMPT_REPORTS {
                self.next_report = now;
            }
        }
        if let Some(end) =
            transfer.subscriptions.channels.keys_end().filter(|end| now + self.key_overdue > *end)
            && std::mem::replace(&mut self.nudged_for, end) != end
        {
            let jitter = Duration::from_millis(self.rng.random_range(0..300));
            self.next_report = self.next_report.min(now + jitter);
        }
        // A report that is nearly due also shares the packet of a request. One that went sooner
        // would leave the next due before the next key.
        let is_sharing = outbox.is_sending() && now - self.last_report >= self.named.mul_f32(0.85);
        let is_due = now >= self.next_report || (is_sharing && self.declared > PROMPT_REPORTS);
        let is_pressing = (is_due || now >= self.next_review) && self.review(now, transfer);
        if is_due || is_pressing {
            self.report(now, confirmed.is_some(), transfer, outbox);
        }
    }

    /// Looks at what has happened since the last review, and returns whether the edge should hear now.
    fn review(&mut self, now: Time, transfer: &Transfer) -> bool {
        let Transfer { account, rate, layout, .. } = transfer;
        let pace = PROMPT_REPORTS.as_secs_f64().min(8.0 * REVIEW_BYTES / rate.line_bps());
        self.next_review = now + Duration::from_secs_f64(pace * self.rng.random_range(0.8..1.2));

        let (packets, lost) = (account.channel_packets, account.lost);
        let counts = Counts { packets, lost, backoffs: rate.backoffs() };
        let before = std::mem::replace(&mut self.reviewed, counts);
        let lost = lost.saturating_sub(before.lost);
        let sent = (packets.saturating_sub(before.packets) + lost) as f64;
        let is_much = |count: u64, share| count >= FEWEST_LOST && count as f64 >= share * sent;
        if counts.backoffs != before.backoffs
            || is_much(lost, if self.protection.is_some() { HEAVY_LOSS } else { UNMENDED_LOSS })
        {
            self.wary_until = now + WARY;
        }
        let awaiting = transfer.blocks.symbols_awaiting_repair();
        let is_full = awaiting * layout.symbol_size() >= AWAITING_REPAIR.0
            || awaiting / layout.source_symbols(0) >= AWAITING_REPAIR.1;
        // Companions are sent only once they have been asked for.
        let is_news = transfer.subscriptions.protection != self.protection;
        is_full || is_news || now - self.last_report >= self.interval(now, transfer).mul_f32(1.2)
    }

    /// Only channels that are delivering show that all is well.
    fn interval(&self, now: Time, transfer: &Transfer) -> Duration {
        let is_calm = now >= self.wary_until && transfer.subscriptions.flowing().next().is_some();
        if is_calm { self.named } else { PROMPT_REPORTS }
    }

    fn report(&mut self, now: Time, with_key: bool, transfer: &mut Transfer, outbox: &mut Outbox) {
        let mut report = transfer.report(now, now - self.last_report, outbox);
        self.protection = report.protection;
        // Statuses come unasked with keys, so only a fast line needs another in between.
        let overdue = match status_interval(transfer.rate.line_bps() as u64) {
            LEAST_STATUS_INTERVAL => LEAST_STATUS_INTERVAL.mul_f32(0.85),
            interval => interval + LEAST_STATUS_INTERVAL.mul_f32(1.2),
        };
        report.wants_channel_status = now - self.last_channel_status >= overdue;
        if report.wants_channel_status {
            self.last_channel_status = now;
        }
        let interval = self.interval(now, transfer);
        if std::mem::replace(&mut self.declared, interval) != interval {
            outbox.send(Request::ReportInterval(interval));
        }
        let can_wait = can_wait(transfer);
        if std::mem::replace(&mut self.can_wait, can_wait) != can_wait {
            outbox.send(Request::CanWait(can_wait));
        }
        outbox.most_held_bps = if can_wait { transfer.fastest_line_bps / 2 * 3 } else { 0 };
        // The edge judges the report's losses by these.
        outbox.send(Request::Measured(transfer.measurements(now)));
        outbox.send(Request::Report(report));
        let jitter = match interval > PROMPT_REPORTS {
            true if with_key => 0.9..1.1,
            // The next key should come first.
            true => 1.15..1.2,
            false => 0.8..1.2,
        };
        let interval = interval.mul_f32(self.rng.random_range(jitter));
        (self.last_report, self.next_report) = (now, now + interval);
    }
}

/// Whether channels will keep the line busy for longer than lost repair would then take.
fn can_wait(Transfer { blocks, layout, rate, subscriptions, .. }: &Transfer) -> bool {
    let left_bits = 8.0 * f64::from(blocks.needed.len()) * layout.block_size() as f64;
    left_bits > rate.line_bps() * CAN_WAIT.0.as_secs_f64()
        && rate.loss < CAN_WAIT.1
        && subscriptions.flowing().next().is_some()
}
