//! What one console says to its edge in the middle of a 48 GB download, without the download.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidecast_quic::{Connection, ConnectionEvent};
use tidecast_wire::frame::{self, ChannelState, Frame, Reason};
use tidecast_wire::ids::{ChannelId, ChannelIndex, Name};
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{
    Fetch, LEAST_STATUS_INTERVAL, MAX_SHORTFALLS, Measurements, Message, Notice, Offer,
    PROMPT_REPORTS, Report, Request, ToEdge,
};
use tidecast_wire::numbering::Numbering;
use tidecast_wire::time::Time;

use crate::Outcome;
use crate::crowd::Tally;

pub const LINES_BPS: RangeInclusive<u64> = 25_000_000..=1_000_000_000;
const DOWNLOAD_BITS: f64 = 8.0 * 48e9;
/// As the planner makes them for that download. See the example `plan_model`.
const JOINS_IN_A_DOWNLOAD: f64 = 26.0;
const CHANNELS_HELD: usize = 6;
/// Members choose among the slowest channels that take this much together, which is one edge's
/// share of a title's channels in a fleet of 20.
const CHANNELS_BPS: u64 = 600_000_000;
/// A damaged block lacks so many symbols in a row.
const LOST_SYMBOLS: RangeInclusive<u8> = 1..=3;
const MEAN_LOST: f64 = 2.0;
/// The share of its line that a console keeps for repair.
const RESERVE: f64 = 0.008;
/// A console reports early when 80 blocks await repair, and each waits for two reports.
const DAMAGED_BLOCKS: f64 = 40.0;

pub struct StandIn {
    pub connection: Connection,
    line_bps: f64,
    repair_share: f64,
    /// Known from the offer: the object, and the channels to choose from.
    title: Option<(Layout, Vec<ChannelIndex>)>,
    /// The channels that it has asked for, oldest first, and the IDs of those that it is on.
    asked: VecDeque<ChannelIndex>,
    joined: VecDeque<ChannelId>,
    state_sequence: u64,
    is_member: bool,
    /// Why it will never be a member again, until the crowd has taken note.
    pub fate: Option<String>,
    is_over: bool,
    measurements: Measurements,
    /// Symbols that it has lost and not yet ordered.
    lost: f64,
    began: Time,
    last_report: Time,
    next_report: Time,
    next_switch: Time,
    last_channel_status: Time,
    /// The time between reports that the edge has named.
    interval: Duration,
    rng: SmallRng,
}

impl StandIn {
    pub fn new(
        now: Time,
        mut connection: Connection,
        (token, name): (String, Name),
        repair_share: f64,
        seed: u64,
    ) -> Self {
        connection.send(&ToEdge::Own(Request::Hello { token, name }));
        let mut rng = SmallRng::seed_from_u64(seed);
        // Lines are sold evenly on a logarithmic scale, and a slow one stays longer. So among
        // those present at one moment, it is the time that a bit takes that is spread evenly.
        let bit_times = 1.0 / *LINES_BPS.end() as f64..1.0 / *LINES_BPS.start() as f64;
        let line_bps = 1.0 / rng.random_range(bit_times);
        let mut stand_in = Self {
            connection,
            line_bps,
            repair_share,
            title: None,
            asked: VecDeque::new(),
            joined: VecDeque::new(),
            state_sequence: 0,
            is_member: false,
            fate: None,
            is_over: false,
            measurements: Measurements { line_bps: line_bps as u64, ..Measurements::default() },
            lost: rng.random_range(0.0..MEAN_LOST),
            began: now,
            last_report: now,
            next_report: now,
            next_switch: now,
            last_channel_status: now,
            interval: PROMPT_REPORTS,
            rng,
        };
        stand_in.next_report += PROMPT_REPORTS.mul_f64(stand_in.rng.random());
        stand_in.next_switch += stand_in.switch_interval().mul_f64(stand_in.rng.random());
        stand_in
    }

    /// Answers the edge and does what is due. Returns when it next has something to do.
    pub fn run(&mut self, now: Time, tally: &Tally) -> Outcome<Time> {
        let is_keyed = self.listen(now, tally)?;
        if now >= self.next_switch {
            self.next_switch = now + self.switch_interval();
            if let Some(channel) = self.joined.pop_front() {
                self.tell_state(channel, ChannelState::Left(Reason::Unspecified));
                self.join_another();
                self.asked.pop_front();
            }
        }
        if now >= self.next_report || is_keyed {
            self.report(now, is_keyed, tally);
        }
        let is_member = !self.joined.is_empty();
        match (std::mem::replace(&mut self.is_member, is_member), is_member) {
            (false, true) => drop(tally.members.fetch_add(1, Relaxed)),
            (true, false) => drop(tally.members.fetch_sub(1, Relaxed)),
            _ => {}
        }
        Ok(self.next_report.min(self.next_switch))
    }

    fn switch_interval(&self) -> Duration {
        Duration::from_secs_f64(DOWNLOAD_BITS / self.line_bps / JOINS_IN_A_DOWNLOAD)
    }

    /// Returns whether it has confirmed a key.
    fn listen(&mut self, now: Time, tally: &Tally) -> Outcome<bool> {
        let (mut heard, mut is_keyed) = (Vec::new(), false);
        while let Some(event) = self.connection.poll() {
            match event {
                ConnectionEvent::Connected => {}
                ConnectionEvent::Readable => {
                    self.connection.receive::<Notice>(&mut |message| match message {
                        Message::Symbols { bytes, .. } => {
                            tally.repair_bytes.fetch_add(bytes.len() as u64, Relaxed);
                        }
                        Message::AckLater | Message::Coasting(_) => {}
                        Message::Own(notice) => heard.push(Message::Own(notice)),
                        Message::Draft(frame) => heard.push(Message::Draft(frame)),
                    })?
                }
                event => {
                    self.end(format!("{event:?}"));
                    break;
                }
            }
        }
        for message in heard {
            match message {
                Message::Own(Notice::Offer(offer)) => self.take_offer(&offer),
                Message::Own(Notice::Epoch { sequence, .. }) => {
                    self.send(Request::HasKeys(sequence));
                    is_keyed = true;
                }
                Message::Own(Notice::ChannelStatus(_)) => self.last_channel_status = now,
                Message::Own(Notice::ReportInterval(interval)) => {
                    self.interval = interval;
                    self.send(Request::ReportInterval(interval));
                }
                Message::Draft(Frame::Join(join)) if !self.is_over => {
                    tally.joins.fetch_add(1, Relaxed);
                    self.joined.push_back(join.channel);
                    self.tell_state(join.channel, ChannelState::Joined);
                }
                Message::Own(Notice::Refused { reason, .. }) if reason.keeps_connection() => {}
                Message::Own(Notice::Refused { reason, .. }) => self.end(reason.to_string()),
                Message::Draft(Frame::Leave(_)) => self.end("taken off its channels".to_owned()),
                _ => {}
            }
        }
        Ok(is_keyed)
    }

    fn end(&mut self, fate: String) {
        self.joined.clear();
        if !std::mem::replace(&mut self.is_over, true) {
            self.fate = Some(fate);
        }
    }

    fn take_offer(&mut self, offer: &Offer) {
        let mut channels: Vec<_> = (0..).zip(&offer.stripes).collect();
        channels.sort_by_key(|(_, stripe)| stripe.rate_bps);
        let mut total_bps = 0;
        let slowest = channels.into_iter().map_while(|(channel, stripe)| {
            total_bps += stripe.rate_bps;
            (total_bps <= CHANNELS_BPS).then_some(channel)
        });
        self.title = Some((offer.layout, slowest.collect()));
        (0..CHANNELS_HELD).for_each(|_| self.join_another());
        self.send(Request::CanWait(true));
        self.send(Request::Allow((self.line_bps * RESERVE) as u64));
    }

    fn join_another(&mut self) {
        let Some((_, channels)) = &self.title else { return };
        let others: Vec<_> = channels.iter().filter(|c| !self.asked.contains(c)).collect();
        if let Some(&&channel) = others.choose(&mut self.rng) {
            self.asked.push_back(channel);
            self.send(Request::Join(channel));
        }
    }

    fn report(&mut self, now: Time, with_key: bool, tally: &Tally) {
        let elapsed = now - std::mem::replace(&mut self.last_report, now);
        let jitter = self.rng.random_range(if with_key { 0.9..1.1 } else { 1.15..1.2 });
        self.next_report = now + self.interval.mul_f64(jitter);
        let Some((layout, _)) = &self.title else { return };
        let layout = *layout;
        let lost_bps = (self.line_bps * self.repair_share).max(1.0);
        let time_to_fill = DAMAGED_BLOCKS * MEAN_LOST * layout.packet_bits() as f64 / lost_bps;
        self.next_report = self.next_report.min(now + Duration::from_secs_f64(time_to_fill));
        if !self.is_member {
            return;
        }
        let packets = self.line_bps * elapsed.as_secs_f64() / layout.packet_bits() as f64;
        let blocks = packets as u32 / layout.source_symbols(0) as u32;
        let slots = u64::from(blocks).div_ceil(self.joined.len().max(1) as u64).max(1);
        for &channel in &self.joined {
            let ranges = vec![0..=*Numbering::slot_numbers(slots - 1).end()];
            let ack = frame::Ack { channel, delay: Duration::ZERO, ranges };
            self.connection.send(&ToEdge::Draft(Frame::Ack(ack)));
        }
        let fetches = self.lose(packets, &layout);
        let symbols: usize = fetches.iter().map(|fetch| fetch.symbols.len()).sum();
        let measurements = &mut self.measurements;
        measurements.elapsed_ms = (now - self.began).as_millis() as u64;
        measurements.missing_blocks = layout.blocks();
        // Its channels may be faster than its line, and the edge would take a shortfall for loss.
        measurements.channel_packets += (packets as u64)
            .max((CHANNELS_BPS as f64 * elapsed.as_secs_f64()) as u64 / layout.packet_bits());
        measurements.unicast_symbols += symbols as u64;
        let wants_channel_status =
            now - self.last_channel_status >= LEAST_STATUS_INTERVAL.mul_f64(0.85);
        let shortfall = |fetch: &Fetch| {
            let channel = self.asked[fetch.block as usize % self.asked.len()];
            (channel, Numbering::in_slot(self.measurements.elapsed_ms, fetch.symbols[0]))
        };
        let report = Report {
            losses: vec![blocks, fetches.len() as u32],
            shortfalls: fetches.iter().map(shortfall).take(MAX_SHORTFALLS).collect(),
            wants_channel_status,
            ..Report::default()
        };
        self.send(Request::Measured(self.measurements));
        self.send(Request::Report(report));
        tally.reports.fetch_add(1, Relaxed);
        if !fetches.is_empty() {
            tally.ordered_bytes.fetch_add((symbols * layout.symbol_size()) as u64, Relaxed);
            self.send(Request::Fetch(fetches));
        }
    }

    /// The repairs that so many packets on channels call for.
    fn lose(&mut self, packets: f64, layout: &Layout) -> Vec<Fetch> {
        self.lost += packets * self.repair_share;
        let mut fetches = Vec::new();
        while self.lost >= MEAN_LOST {
            let block = self.rng.random_range(0..layout.blocks() - 1);
            let count = self.rng.random_range(LOST_SYMBOLS);
            let first = self.rng.random_range(0..=layout.source_symbols(block) as u8 - count);
            fetches.push(Fetch { block, symbols: (first..first + count).collect() });
            self.lost -= f64::from(count);
        }
        fetches
    }

    fn tell_state(&mut self, channel: ChannelId, state: ChannelState) {
        self.state_sequence += 1;
        let state = frame::State { channel, sequence: self.state_sequence, state };
        self.connection.send(&ToEdge::Draft(Frame::State(state)));
    }

    fn send(&mut self, request: Request) {
        self.connection.send(&ToEdge::Own(request));
    }
}
