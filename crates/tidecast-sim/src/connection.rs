//! Stands in for QUIC: two reliable streams and datagrams over lossy packets, with a window and timeouts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidecast_wire::message::{Addition, Message};
use tidecast_wire::time::Time;
use tidecast_wire::varint::WireError;

const SEGMENT_BYTES: usize = 1415;
const HEADER_BYTES: usize = 37;
const HANDSHAKE_BYTES: usize = 1200;
const ACK_NUMBERS: usize = 96;
/// These four are the product's own settings.
const IDLE: Duration = Duration::from_secs(12);
const CONTROL_BACKLOG: usize = 128 << 10;
const DATA_BACKLOG: usize = 64 << 10;
const CREEP: Duration = Duration::from_millis(400);
/// The first timeout, which doubles while nothing is acknowledged.
pub(crate) const TIMEOUT: Duration = Duration::from_millis(240);
/// As in the product, losses shrink the window only when more than 5% of 280 packets are lost.
const LOSS_MEMORY: f64 = 280.0;
const HEAVY_LOSS: f64 = 0.05 * LOSS_MEMORY;
/// Segments in flight.
const WINDOW: std::ops::RangeInclusive<f64> = 4.0..=1024.0;
const FIRST_WINDOW: f64 = 32.0;

/// In order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// Handed over as it comes, and never sent again.
    Datagrams,
    Control,
    Data,
}

pub(crate) struct Packet {
    /// The connection, among all of one console's.
    pub id: u64,
    pub body: Body,
}

pub(crate) enum Body {
    /// A knock, or the answer to one. Its packet's ID is the edge.
    Knock,
    Call,
    Answer,
    /// Ends a connection, or refuses a call.
    Close,
    Segment(u64, Segment),
    /// The last few packet numbers received, so that a lost acknowledgement costs little.
    Ack(Vec<u64>),
}

#[derive(Clone)]
pub(crate) struct Segment {
    lane: Lane,
    place: u64,
    bytes: Vec<u8>,
}

/// One end of a connection.
pub(crate) struct Connection {
    pub id: u64,
    streams: [Stream; 3],
    in_flight: BTreeMap<u64, Segment>,
    next_number: u64,
    received: VecDeque<u64>,
    ack_due: bool,
    window: f64,
    lost_lately: f64,
    timeouts: u32,
    timer_from: Time,
    /// Since when nothing has been acknowledged.
    unanswered: Time,
    last_heard: Time,
    /// When the newest segment was sent.
    last_sent: Time,
    /// The latest round trip, and the least.
    pub round_trip: Option<(Duration, Duration)>,
    /// Segments sent and lost since the loss was last taken.
    counted: (u64, u64),
}

#[derive(Default)]
struct Stream {
    unsent: Vec<u8>,
    sent: u64,
    lost: VecDeque<Segment>,
    early: BTreeMap<u64, Vec<u8>>,
    received: u64,
    unread: Vec<u8>,
}

impl Packet {
    pub fn len(&self) -> usize {
        match &self.body {
            Body::Call | Body::Answer => HANDSHAKE_BYTES,
            Body::Knock | Body::Close | Body::Ack(_) => HEADER_BYTES,
            Body::Segment(_, segment) => HEADER_BYTES + segment.bytes.len(),
        }
    }
}

impl Connection {
    pub fn new(now: Time, id: u64) -> Self {
        Self {
            id,
            streams: Default::default(),
            in_flight: BTreeMap::new(),
            next_number: 0,
            received: VecDeque::new(),
            ack_due: false,
            window: FIRST_WINDOW,
            lost_lately: 0.0,
            timeouts: 0,
            timer_from: now,
            unanswered: now,
            last_heard: now,
            last_sent: now,
            round_trip: None,
            counted: (0, 0),
        }
    }

    /// Bytes that wait to be sent, to be added to.
    pub fn stream(&mut self, lane: Lane) -> &mut Vec<u8> {
        &mut self.streams[lane as usize].unsent
    }

    /// Queues a message on `lane`, unless it is urgent.
    pub fn send<Own: Addition>(&mut self, lane: Lane, message: &Message<'_, Own>) {
        if message.is_urgent() {
            self.stream(Lane::Datagrams).clear();
        }
        message.encode(self.stream(if message.is_urgent() { Lane::Datagrams } else { lane }));
    }

    pub fn has_room(&self, lane: Lane) -> bool {
        self.streams[lane as usize].unsent.len() < DATA_BACKLOG
    }

    /// Whether the peer has been silent, or has not been reading, for too long.
    pub fn is_over(&self, now: Time) -> bool {
        now - self.last_heard > IDLE
            || self.streams[Lane::Control as usize].unsent.len() > 2 * CONTROL_BACKLOG
    }

    /// The percentage of the segments sent since the last call that were lost.
    pub fn take_loss(&mut self) -> u8 {
        let (sent, lost) = std::mem::take(&mut self.counted);
        (100 * lost / sent.max(1)).min(100) as u8
    }

    pub fn take(&mut self, now: Time, body: Body) {
        self.last_heard = now;
        match body {
            Body::Segment(number, Segment { lane, place, bytes }) => {
                self.received.truncate(ACK_NUMBERS - 1);
                self.received.push_front(number);
                self.ack_due = true;
                let stream = &mut self.streams[lane as usize];
                if lane == Lane::Datagrams {
                    stream.unread.extend(bytes);
                } else if place >= stream.received {
                    stream.early.insert(place, bytes);
                }
                while let Some(bytes) = stream.early.remove(&stream.received) {
                    stream.unread.extend(bytes);
                    stream.received += 1;
                }
            }
            Body::Ack(numbers) => {
                (self.timeouts, self.timer_from, self.unanswered) = (0, now, now);
                let acked =
                    numbers.iter().filter_map(|number| self.in_flight.remove(number)).count();
                self.window = (self.window + 0.25 * acked as f64).min(*WINDOW.end());
                self.lost_lately *= 1.0 - acked as f64 / LOSS_MEMORY;
                let number = numbers.into_iter().max().unwrap_or_default();
                if acked > 0 && number + 1 == self.next_number {
                    // No two real round trips are alike, which is how a console tells a fresh one.
                    let latest = now - self.last_sent + Duration::from_nanos(number);
                    let least = self.round_trip.map_or(latest, |(_, least)| least.min(latest));
                    self.round_trip = Some((latest, least));
                }
                for (_, segment) in self.in_flight.extract_if(..number, |_, _| true) {
                    self.counted.1 += 1;
                    if segment.lane != Lane::Datagrams {
                        self.streams[segment.lane as usize].lost.push_back(segment);
                    }
                    self.lost_lately += 1.0;
                    if self.lost_lately > HEAVY_LOSS {
                        self.window = (self.window * 0.8).max(*WINDOW.start());
                    }
                }
            }
            Body::Knock | Body::Call | Body::Answer | Body::Close => {}
        }
    }

    /// Hands over each whole message that has arrived.
    pub fn read<Own: Addition>(
        &mut self,
        limit: usize,
        each: &mut dyn FnMut(Message<'_, Own>),
    ) -> Result<(), WireError> {
        let [datagrams, control, data] = &mut self.streams;
        for stream in [control, data, datagrams].into_iter().filter(|s| !s.unread.is_empty()) {
            let unread = std::mem::take(&mut stream.unread);
            let mut rest = &unread[..];
            while let Some(message) = Message::decode(&mut rest, limit)? {
                each(message);
            }
            stream.unread = rest.to_vec();
        }
        Ok(())
    }

    pub fn transmit(&mut self, now: Time, send: &mut dyn FnMut(Packet)) {
        let id = self.id;
        if std::mem::take(&mut self.ack_due) {
            send(Packet { id, body: Body::Ack(self.received.iter().copied().collect()) });
        }
        let mut probes = Vec::new();
        if self.in_flight.is_empty() {
            (self.timer_from, self.unanswered) = (now, now);
        } else if now - self.timer_from > TIMEOUT * (1 << self.timeouts) {
            (self.timeouts, self.timer_from) = (self.timeouts + 1, now);
            let mut oldest = self.in_flight.pop_first().expect("it is not empty").1;
            if oldest.lane == Lane::Datagrams {
                oldest.bytes.clear();
            }
            probes = vec![oldest.clone(), oldest];
        }
        while let Some(segment) = probes.pop().or_else(|| self.next_segment(now)) {
            self.in_flight.insert(self.next_number, segment.clone());
            send(Packet { id, body: Body::Segment(self.next_number, segment) });
            self.next_number += 1;
            (self.last_sent, self.counted.0) = (now, self.counted.0 + 1);
        }
    }

    fn next_segment(&mut self, now: Time) -> Option<Segment> {
        let crept = (now - self.unanswered).div_duration_f64(CREEP).floor();
        let crept = if self.window > 2.0 * FIRST_WINDOW { 0.0 } else { crept.min(FIRST_WINDOW) };
        if self.in_flight.len() as f64 >= self.window + crept {
            return None;
        }
        [Lane::Datagrams, Lane::Control, Lane::Data].into_iter().zip(&mut self.streams).find_map(
            |(lane, stream)| {
                stream.lost.pop_front().or_else(|| {
                    let len =
                        Some(stream.unsent.len().min(SEGMENT_BYTES)).filter(|len| *len > 0)?;
                    stream.sent += 1;
                    Some(Segment {
                        lane,
                        place: stream.sent - 1,
                        bytes: stream.unsent.drain(..len).collect(),
                    })
                })
            },
        )
    }
}
