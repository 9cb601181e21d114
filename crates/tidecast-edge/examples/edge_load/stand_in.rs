//! What one console says to its edge in the middle of a 48 GB download, without the download.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_quic::{Connection, ConnectionEvent};
use tidecast_receiver::Retries;
use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::frame::{self, ChannelState, Frame};
use tidecast_wire::ids::{ChannelId, Name};
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{
    CALM_REPORTS, Measurements, Message, Notice, Offer, PROMPT_REPORTS, Request, ToEdge,
    WAITING_REPORTS,
};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::{FleetTime, Time};

use crate::Outcome;

pub const LINES_BPS: RangeInclusive<u64> = 25_000_000..=1_000_000_000;
/// A console asks for its hash list before it has this many bits, which is 30% of 48 GB.
const HASHES_WITHIN: f64 = 0.3 * 48e9 * 8.0;

/// As a console does, it repeats a handshake's packet after this long at least, and gives up after the second.
const HANDSHAKE: (Duration, Duration) = (Duration::from_millis(700), Duration::from_secs(6));

/// What all stand-ins have done so far.
#[derive(Default)]
pub struct Deeds {
    pub waiting: AtomicU64,
    pub members: AtomicU64,
    pub reports: AtomicU64,
    /// Times that one was told to hold off.
    pub holds: AtomicU64,
    /// Times that a member's keys ran out.
    pub lapses: AtomicU64,
    pub ordered_bytes: AtomicU64,
    pub block_bytes: AtomicU64,
}

/// How a stand-in differs from the calmest console.
#[derive(Clone, Copy)]
pub struct Habits {
    /// The share of its bytes that it fetches by unicast.
    pub unicast_share: f64,
    /// How many times a second it reports early, to ask for another layer.
    pub early_reports: f64,
}

pub struct StandIn {
    pub connection: Connection,
    /// A real console's budget for packets that go unanswered, on a clean line.
    pub retries: Retries,
    /// Until it is connected: when it may repeat a packet, and how many it may send before that.
    handshake: Option<(Time, u8)>,
    habits: Habits,
    line_bps: f64,
    /// Known from the offer: the object, and how many layers fill its line.
    title: Option<(Layout, u8)>,
    channel: Option<ChannelId>,
    is_waiting: bool,
    /// Whether it has been offered a slot for its keys, and whether it has taken that.
    slot: (bool, bool),
    /// When it next wants another layer, and so reports early.
    next_early: Time,
    /// The latest key, until the next report confirms it.
    unconfirmed: Option<u64>,
    /// The fleet's time at the offer, and when its keys end.
    offered: FleetTime,
    keys_end: Option<Time>,
    /// Why it will never be a member again, until the crowd has taken note.
    pub fate: Option<String>,
    is_over: bool,
    measurements: Measurements,
    /// Bytes that it is due to fetch, and has not yet ordered.
    owed: f64,
    /// How long into its download it asks for the hash list, until it has.
    hashes_after: Option<Duration>,
    began: Time,
    last_report: Time,
    next_report: Time,
    rng: SmallRng,
}

impl StandIn {
    pub fn new(
        now: Time,
        mut connection: Connection,
        (token, name): (String, Name),
        habits: Habits,
        seed: u64,
    ) -> Self {
        connection.send(&ToEdge::Own(Request::Hello {
            token,
            name,
            grace: None,
            max_channels: Some(u8::MAX),
            only_looks: None,
            wants_proof: None,
            installed: None,
            knows_runs: Some(true),
        }));
        let mut rng = SmallRng::seed_from_u64(seed);
        // Lines are sold evenly on a logarithmic scale, and a slow one stays longer. So among
        // those present at one moment, it is the time that a bit takes that is spread evenly.
        let bit_times = 1.0 / *LINES_BPS.end() as f64..1.0 / *LINES_BPS.start() as f64;
        let line_bps = 1.0 / rng.random_range(bit_times);
        let mut retries = Retries::new(now, seed);
        retries.note_channels((1, 0));
        Self {
            connection,
            retries,
            handshake: Some((now, 1)),
            habits,
            line_bps,
            title: None,
            channel: None,
            is_waiting: false,
            slot: (false, false),
            next_early: now,
            unconfirmed: None,
            offered: FleetTime::default(),
            keys_end: None,
            fate: None,
            is_over: false,
            measurements: Measurements::default(),
            owed: 0.0,
            hashes_after: Some(Duration::from_secs_f64(
                rng.random_range(0.0..HASHES_WITHIN) / line_bps,
            )),
            began: now,
            last_report: now,
            next_report: now + WAITING_REPORTS,
            rng,
        }
    }

    /// Answers the edge and does what is due. Returns when it next has something to do.
    pub fn run(&mut self, now: Time, deeds: &Deeds) -> Outcome<Time> {
        if self.keys_end.take_if(|end| *end < now).is_some() && self.is_member() {
            deeds.lapses.fetch_add(1, Relaxed);
        }
        self.listen(now, deeds)?;
        if !self.is_connected() {
            if self.has_given_up(now) {
                self.end("no answer".into(), deeds);
            }
            return Ok(self.began + HANDSHAKE.1);
        }
        if self.connection.take_acknowledged() {
            self.retries.answered();
        }
        if now >= self.next_report {
            self.next_report = now + WAITING_REPORTS;
            match self.channel.zip(self.title) {
                Some((channel, title)) => self.report(now, channel, title, deeds),
                None if self.is_waiting => self.send(Request::ReportInterval(WAITING_REPORTS)),
                // Its join may be answered late, and it must report soon after that.
                None => self.next_report = now + PROMPT_REPORTS,
            }
        }
        Ok(self.next_report)
    }

    pub fn is_connected(&self) -> bool {
        self.handshake.is_none()
    }

    pub fn has_given_up(&self, now: Time) -> bool {
        !self.is_connected() && now >= self.began + HANDSHAKE.1
    }

    /// When it may send again, if it may not now.
    pub fn blocked_until(&self, now: Time) -> Option<Time> {
        match self.handshake {
            Some((repeat, credit)) => (credit == 0 && now < repeat).then_some(repeat),
            None => self.retries.blocked_until(now),
        }
    }

    pub fn note_packet(&mut self, now: Time, is_data: bool) {
        self.handshake.iter_mut().for_each(|(_, credit)| *credit = 2);
        if is_data {
            self.retries.on_data(now);
        }
    }

    pub fn note_sent(&mut self, now: Time) {
        if let Some((repeat, credit)) = &mut self.handshake {
            (*repeat, *credit) =
                (now + HANDSHAKE.0.max(now - self.began), credit.saturating_sub(1));
        }
        self.retries.is_served = self.is_member();
        self.retries.sent(now);
    }

    fn is_member(&self) -> bool {
        self.channel.is_some()
    }

    fn listen(&mut self, now: Time, deeds: &Deeds) -> Outcome<()> {
        let mut heard = Vec::new();
        while let Some(event) = self.connection.poll() {
            match event {
                ConnectionEvent::Connected => self.handshake = None,
                ConnectionEvent::Readable => {
                    self.connection.receive::<Notice>(&mut |message| match message {
                        Message::Block { bytes, .. } => {
                            deeds.block_bytes.fetch_add(bytes.len() as u64, Relaxed);
                        }
                        Message::Hashes { .. }
                        | Message::Coasting(_)
                        | Message::Resequencing(_) => {}
                        Message::Own(notice) => heard.push(Message::Own(notice)),
                        Message::Draft(frame) => heard.push(Message::Draft(frame)),
                    })?
                }
                event => {
                    self.end(format!("{event:?}"), deeds);
                    break;
                }
            }
        }
        for message in heard {
            match message {
                _ if self.is_over => {}
                Message::Own(Notice::Wait(_)) => self.set_waiting(true, deeds),
                Message::Own(Notice::Offer(offer)) => {
                    self.set_waiting(false, deeds);
                    self.take_offer(now, &offer);
                }
                Message::Own(Notice::Epoch { sequence, end, .. }) => {
                    self.unconfirmed = Some(sequence);
                    let is_due = self.slot.1 || self.next_report - now < CALM_REPORTS / 2;
                    if self.measurements.elapsed_ms > 0 && is_due {
                        self.next_report = now;
                    }
                    self.keys_end = Some(self.began + (end - self.offered));
                }
                Message::Own(Notice::KeySlot(lead)) => self.slot.0 = lead.is_some(),
                Message::Draft(Frame::Join(join)) => {
                    deeds.members.fetch_add(1, Relaxed);
                    self.channel = Some(join.channel);
                }
                Message::Own(Notice::JoinRefused { .. }) => self.end("no channel".into(), deeds),
                Message::Own(Notice::Refused {
                    reason: Refusal::Congested, retry_after, ..
                }) => {
                    deeds.holds.fetch_add(1, Relaxed);
                    self.retries.hold(now, retry_after);
                }
                Message::Own(Notice::Refused { reason: Refusal::Unheard, .. }) => {
                    self.retries.earn(now)
                }
                Message::Own(Notice::Refused { reason, .. }) if reason.keeps_connection() => {}
                Message::Own(Notice::Refused { reason, .. }) => self.end(reason.to_string(), deeds),
                _ => {}
            }
        }
        Ok(())
    }

    fn set_waiting(&mut self, is_waiting: bool, deeds: &Deeds) {
        match (std::mem::replace(&mut self.is_waiting, is_waiting), is_waiting) {
            (false, true) => drop(deeds.waiting.fetch_add(1, Relaxed)),
            (true, false) => drop(deeds.waiting.fetch_sub(1, Relaxed)),
            _ => {}
        }
    }

    fn end(&mut self, fate: String, deeds: &Deeds) {
        let was = match (self.is_member(), self.is_waiting || self.title.is_some()) {
            (true, _) => "a member",
            (false, true) => "an admitted console",
            (false, false) => "a newcomer",
        };
        self.set_waiting(false, deeds);
        deeds.members.fetch_sub(self.channel.take().is_some().into(), Relaxed);
        if !std::mem::replace(&mut self.is_over, true) {
            self.fate = Some(format!("{fate}, as {was}"));
        }
    }

    fn take_offer(&mut self, now: Time, Offer { layout, plan, now: offered, .. }: &Offer) {
        self.offered = *offered;
        let is_short = |layers: &u8| (plan.prefix_bps(layout, *layers) as f64) < self.line_bps;
        let layers = (0..plan.ordinary_layers()).take_while(is_short).count() as u8;
        self.title = Some((*layout, layers));
        self.owed = self.rng.random_range(0.0..layout.block_size() as f64);
        (self.began, self.last_report) = (now, now);
        self.next_report = now + CALM_REPORTS.mul_f64(self.rng.random_range(0.3..0.8));
        self.send(Request::Join(0));
    }

    fn report(&mut self, now: Time, channel: ChannelId, title: (Layout, u8), deeds: &Deeds) {
        let (layout, layers) = title;
        if self.measurements.elapsed_ms == 0 {
            let state = frame::State { channel, sequence: 1, state: ChannelState::Joined };
            self.connection.send(&ToEdge::Draft(Frame::State(state)));
            // A console fetches mostly at the end, off its channel, and so at its line's rate.
            self.send(Request::Allow(self.line_bps as u64));
        }
        if self.hashes_after.take_if(|after| now - self.began >= *after).is_some() {
            self.send(Request::Hashes { from: 0 });
        }
        let seconds = (now - std::mem::replace(&mut self.last_report, now)).as_secs_f64();
        let (has_slot, had_slot) = self.slot;
        let (interval, spread) =
            if has_slot { (EPOCH_LENGTH, 1.04..1.06) } else { (CALM_REPORTS, 0.95..1.05) };
        if has_slot != had_slot {
            self.slot.1 = has_slot;
            self.send(Request::ReportInterval(interval));
        }
        if self.next_early <= now {
            let seconds = -self.rng.random::<f64>().ln() / self.habits.early_reports;
            self.next_early = now + Duration::from_secs_f64(seconds.min(1e6));
        }
        self.next_report =
            self.next_early.min(now + interval.mul_f64(self.rng.random_range(spread)));

        let packets = (self.line_bps * seconds) as u64 / layout.packet_bits();
        self.measurements = Measurements {
            elapsed_ms: (now - self.began).as_millis() as u64,
            missing_blocks: layout.blocks(),
            channel_packets: self.measurements.channel_packets + packets,
            // A line's rate is never measured twice alike, so each report changes its links' counts.
            line_bps: (self.line_bps * self.rng.random_range(0.95..1.0)) as u64,
            channel_bps: (0.95 * self.line_bps) as u64,
            layers,
            ..self.measurements
        };
        if let Some(sequence) = self.unconfirmed.take() {
            self.send(Request::HasKeys(sequence));
        }
        let ack = frame::Ack { channel, delay: Duration::ZERO, ranges: vec![packets..=packets] };
        self.connection.send(&ToEdge::Draft(Frame::Ack(ack)));
        self.send(Request::Report(self.measurements));
        deeds.reports.fetch_add(1, Relaxed);

        self.owed += self.line_bps * seconds / 8.0 * self.habits.unicast_share;
        let count = self.owed as usize / layout.block_size();
        if count > 0 {
            let bytes = (count * layout.block_size()) as u64;
            self.owed -= bytes as f64;
            self.measurements.unicast_bytes += bytes;
            deeds.ordered_bytes.fetch_add(bytes, Relaxed);
            let blocks = (0..count).map(|_| self.rng.random_range(0..layout.blocks() - 1));
            let fetch = Request::Fetch(blocks.collect());
            self.send(fetch);
        }
    }

    fn send(&mut self, request: Request) {
        self.connection.send(&ToEdge::Own(request));
    }
}
