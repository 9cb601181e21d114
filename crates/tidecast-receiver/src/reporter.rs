//! When a console reports to its edge.
//!
//! A report is the console's heartbeat. It goes at a calm pace while a channel or a relay delivers, and at a
//! prompt one otherwise. The edge sends a new key just before one is due, or else in answer to it.
//! An edge with a crowd offers each member a slot for its keys. One that takes it reports when they come.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::catalogue::{EPOCH_LENGTH, KEY_LEAD};
use tidecast_wire::message::{CALM_REPORTS, Measurements, PROMPT_REPORTS, Reported, Request};
use tidecast_wire::time::Time;

use crate::link_news::LinkNews;
use crate::outbox::Outbox;
use crate::transfer::Transfer;

/// The next key is overdue once the console holds keys for less than this.
const KEY_OVERDUE: Duration = Duration::from_secs(KEY_LEAD.as_secs() / 2);
/// One that has a later slot is overdue this long after it.
const SLOT_MARGIN: Duration = Duration::from_millis(500);
/// A console that loses over one packet in so many takes no slot, and so gets its keys early.
const SLOT_LOSS_ONE_IN: u64 = 10;

pub(crate) struct Reporter {
    /// The last epoch whose key the edge has been told of, and the interval that it expects.
    confirmed: Option<u64>,
    declared: Duration,
    /// How long before their epochs its edge has offered to send keys.
    pub key_slot: Option<Duration>,
    /// Channel packets that had arrived by the last report, and that had been lost.
    packets: (u64, u64),
    told: Option<Measurements>,
    /// Whether it has had an edge before the present one.
    has_moved: bool,
    next_report: Time,
    /// The end of the keys about which the edge was last checked on.
    nudged_for: Time,
    /// When it made the request for tickets that has had no answer.
    asked: Option<Time>,
    link_news: LinkNews,
    pub rng: SmallRng,
}

impl Reporter {
    pub fn new(now: Time, seed: u64) -> Self {
        Self {
            confirmed: None,
            declared: CALM_REPORTS,
            key_slot: None,
            packets: (0, 0),
            told: None,
            has_moved: false,
            next_report: now,
            nudged_for: now,
            asked: None,
            link_news: LinkNews::default(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Forgets what the last edge was told.
    pub fn disconnected(&mut self) {
        (self.confirmed, self.declared, self.told) = (None, CALM_REPORTS, None);
        self.key_slot = None;
    }

    /// Notes that an edge which had made an offer is lost.
    pub fn left_edge(&mut self) {
        self.has_moved = true;
    }

    /// Answers an offer with where to count from.
    pub fn tell_of_earlier_edges(&self, completions: u8, outbox: &mut Outbox) {
        if self.has_moved {
            outbox.send(Request::Moved(Reported {
                completions,
                is_latest: true,
                ..outbox.reported
            }));
        }
    }

    /// Starts reporting to a new edge.
    pub fn start(&mut self, now: Time) {
        self.next_report = now + CALM_REPORTS.mul_f32(self.rng.random_range(0.3..0.8));
    }

    pub fn is_key_overdue(&self, now: Time, transfer: &Transfer) -> bool {
        self.key_due(transfer).is_some_and(|due| now > due)
    }

    /// When it next has something to do, if nothing arrives and nothing changes.
    #[cfg(feature = "summaries")]
    pub fn deadline(&self, now: Time, transfer: &Transfer) -> Option<Time> {
        let overdue = self.key_due(transfer).map(|due| due + Duration::from_millis(1));
        overdue.into_iter().chain([self.next_report]).filter(|at| *at > now).min()
    }

    fn key_due(&self, transfer: &Transfer) -> Option<Time> {
        let slot = self.key_slot.filter(|_| self.declared == EPOCH_LENGTH);
        let lead = slot.map_or(KEY_OVERDUE, |it| KEY_OVERDUE.min(it.saturating_sub(SLOT_MARGIN)));
        transfer.membership.keys_end().map(|end| end - lead)
    }

    /// Sends what is due.
    pub fn run(&mut self, now: Time, transfer: &Transfer, outbox: &mut Outbox) {
        if let Some(end) = transfer.membership.keys_end()
            && self.is_key_overdue(now, transfer)
            && std::mem::replace(&mut self.nudged_for, end) != end
        {
            let jitter = Duration::from_millis(self.rng.random_range(0..300));
            self.next_report = self.next_report.min(now + jitter);
        }
        let latest = transfer.membership.granted().and_then(|channel| channel.last_sequence());
        let has_new_key = self.confirmed.is_some() && latest > self.confirmed;
        let asked = transfer.fetches.sources.question(now).map(|(since, _)| since);
        let is_asking = std::mem::replace(&mut self.asked, asked) < asked;
        // A report shares a packet that must go anyway. That is a request for tickets, or a key's acknowledgement.
        let has_company = match transfer.is_relayed(now) && self.declared != EPOCH_LENGTH {
            true => is_asking,
            false => {
                let is_nearly_due = self.next_report - now < CALM_REPORTS / 2;
                let is_turning_to_relay = is_asking && transfer.is_by_unicast;
                is_turning_to_relay
                    || has_new_key && (is_nearly_due || self.declared == EPOCH_LENGTH)
            }
        };
        if has_company {
            self.next_report = now;
        }
        let was_jammed = self.told.is_some_and(|told| told.jammed);
        if now >= self.next_report
            || was_jammed != transfer.breaker.is_open()
            || self.has_changed(now, transfer)
        {
            self.report(now, transfer, outbox);
        }
        self.send_samples(now, transfer, outbox);
    }

    /// Whether something can't wait for the next report. If so, a report must follow.
    pub fn has_news(&mut self, now: Time, transfer: &Transfer) -> bool {
        self.has_changed(now, transfer) || self.link_news.has_sample(now, transfer)
    }

    fn has_changed(&mut self, now: Time, transfer: &Transfer) -> bool {
        // A layer is sent only once some member has said that it may join it.
        let needs_more = self.told.is_some_and(|told| transfer.layers_in_reach > told.layers);
        needs_more || self.link_news.has_line_news(now, transfer, self.told.unwrap_or_default())
    }

    fn send_samples(&mut self, now: Time, transfer: &Transfer, outbox: &mut Outbox) {
        while let Some(sample) = self.link_news.take_sample(now, transfer) {
            outbox.send(Request::Sample(sample));
        }
    }

    pub fn report(&mut self, now: Time, transfer: &Transfer, outbox: &mut Outbox) {
        let channel = transfer.membership.granted();
        let latest = channel.and_then(|channel| channel.last_sequence());
        if let Some(sequence) = latest.filter(|it| self.confirmed.replace(*it) != Some(*it)) {
            outbox.send(Request::HasKeys(sequence));
        }
        let acknowledgement = channel.and_then(|channel| channel.acknowledgement(now));
        let is_calm = acknowledgement.is_some() || transfer.ledger.needed_rows() == 0;
        let (heard, lost) = (transfer.account.channel_packets, transfer.account.lost);
        let before = std::mem::replace(&mut self.packets, (heard, lost));
        let is_clean = lost.saturating_sub(before.1) * SLOT_LOSS_ONE_IN < heard - before.0;
        let (interval, spread) = match self.key_slot {
            // The request for tickets should come first.
            _ if !is_calm && transfer.is_relayed(now) => (CALM_REPORTS, 1.04..1.06),
            _ if !is_calm => (PROMPT_REPORTS, 0.95..1.05),
            // The key should come first.
            Some(_) if is_clean && latest.is_some() && !transfer.breaker.is_open() => {
                (EPOCH_LENGTH, 1.04..1.06)
            }
            _ => (CALM_REPORTS, 0.95..1.05),
        };
        acknowledgement.into_iter().for_each(|frame| outbox.send_with_next(frame));
        if std::mem::replace(&mut self.declared, interval) != interval {
            outbox.send(Request::ReportInterval(interval));
        }
        outbox.send(Request::Report(*self.told.insert(transfer.measurements(now))));
        let late = self.link_news.take_late_samples(transfer);
        late.into_iter().for_each(|sample| outbox.send(Request::Sample(sample)));
        self.send_samples(now, transfer, outbox);
        self.next_report = now + interval.mul_f32(self.rng.random_range(spread));
    }
}
