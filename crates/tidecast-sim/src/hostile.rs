//! A member with a valid token that says whatever it likes.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::edge_address;
use tidecast_quic::{self as quic, Connection, ConnectionEvent, Endpoint};
use tidecast_trust::FLEET_SERVER_NAME;
use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::crowding::{PathReport, Sample, slot_at};
use tidecast_wire::frame::{self, ChannelState, Frame, Reason};
use tidecast_wire::ids::{ChannelId, ChannelIndex};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::message::{MAX_FETCHES, Measurements, Message, Notice, Offer, Request, ToEdge};
use tidecast_wire::reception::RepeaterInUse;
use tidecast_wire::time::Time;

use crate::Scenario;
use crate::network::{Arrival, console_address};
use crate::object::title_name;
use crate::scenario::pick;
use crate::tls;
use crate::world::Surroundings;

const PACE: Duration = Duration::from_millis(20);
/// It dials another edge within this long of losing one.
const REDIAL: Duration = Duration::from_millis(400);
/// It gives up an edge that has been silent for this long.
const PATIENCE: Duration = Duration::from_secs(2);
/// The largest number that a frame can carry.
const MAX_VARINT: u64 = (1 << 62) - 1;

/// What a hostile member does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vice {
    /// Joins every channel that it can, and reports silence, rates and packets that never were.
    Lies,
    /// Keeps its queue of fetches full, allows any rate and claims to be stalled.
    EndlessFetches,
    /// Joins and leaves channels in a loop, and confirms no key.
    Churn,
    /// Sends well-formed messages that are out of turn or have extreme numbers.
    Extremes,
    /// Sends damaged messages.
    Garbage,
}

impl Vice {
    /// Every one of them.
    pub const ALL: [Self; 5] =
        [Self::Lies, Self::EndlessFetches, Self::Churn, Self::Extremes, Self::Garbage];
}

pub(crate) struct Hostile {
    index: usize,
    vice: Vice,
    endpoint: Endpoint,
    /// Its connection, and when that last brought a packet.
    connection: Option<(Connection, Time)>,
    session: Option<Session>,
    next_act: Time,
    rng: SmallRng,
}

/// What it knows on one connection.
struct Session {
    offer: Box<Offer>,
    channels: BTreeMap<ChannelIndex, ChannelId>,
    sequence: u64,
    states: u64,
    fetches: usize,
}

impl Hostile {
    pub fn new(scenario: &Scenario, index: usize, vice: Vice) -> Self {
        let mut rng = scenario.generator(&format!("hostile {index}"));
        let endpoint = Endpoint::console(tls::console(), FLEET_SERVER_NAME, rng.random());
        Self {
            index,
            vice,
            endpoint,
            connection: None,
            session: None,
            next_act: Time::default(),
            rng,
        }
    }

    pub fn step(&mut self, around: &mut Surroundings<'_>) {
        let now = around.now;
        while let Some((arrived, arrival)) =
            around.network.at_consoles.mailboxes[self.index].take(now)
        {
            if let Arrival::Unicast(from, _, datagram) = arrival
                && let Some((connection, heard)) = &mut self.connection
                && let quic::Arrival::ForConnection(_, event) =
                    self.endpoint.handle(arrived, from, &datagram)
            {
                *heard = now;
                self.endpoint.deliver(connection, event);
            }
        }
        if !self.listen(now)
            && let Some((connection, _)) = self.connection.take()
        {
            self.endpoint.close(now, connection);
            (self.session, self.next_act) = (None, now + REDIAL.mul_f32(self.rng.random()));
        }
        if now >= self.next_act {
            self.next_act = now + PACE;
            self.act(around);
        }
        let mut buffer = Vec::new();
        while let Some(transmit) = (self.connection.as_mut())
            .and_then(|(connection, _)| self.endpoint.transmit(now, connection, &mut buffer))
            .or_else(|| self.endpoint.poll_transmit(&mut buffer))
        {
            for datagram in buffer.chunks(transmit.segment_size) {
                around.network.send_up(now, console_address(self.index, 0), transmit.to, datagram);
            }
        }
    }

    fn act(&mut self, around: &Surroundings<'_>) {
        let rng = &mut self.rng;
        let Some((connection, _)) = &mut self.connection else {
            let edge = edge_address(rng.random_range(0..around.scenario.edges));
            let mut connection = self.endpoint.connect(around.now, edge).expect("it is an address");
            let (token, name) = (self.index.to_string(), title_name(0));
            connection.send(&Message::Own(Request::Hello {
                token,
                name,
                grace: None,
                max_channels: Some(u8::MAX),
                only_looks: None,
                wants_proof: None,
                installed: None,
                knows_runs: Some(true),
            }));
            self.connection = Some((connection, around.now));
            return;
        };
        let Some(session) = &mut self.session else { return };
        let messages = match self.vice {
            Vice::Lies => session.lie(rng),
            Vice::EndlessFetches => session.fetch(rng),
            Vice::Churn => session.churn(rng),
            Vice::Extremes | Vice::Garbage => vec![session.extreme(rng)],
        };
        for message in messages {
            connection.send_encoded(message.is_urgent(), |out| {
                message.encode(out);
                if self.vice == Vice::Garbage {
                    let place = rng.random_range(0..out.len());
                    out[place] = rng.random();
                }
            });
        }
    }

    /// Returns whether its connection is still of use.
    fn listen(&mut self, now: Time) -> bool {
        let Some((connection, heard)) = &mut self.connection else { return false };
        let mut refused = false;
        let mut hear = |message: Message<'_, Notice>| match (message, &mut self.session) {
            (Message::Own(Notice::Offer(offer)), session) => {
                let (channels, sequence, states, fetches) = Default::default();
                *session = Some(Session { offer, channels, sequence, states, fetches });
            }
            (Message::Own(Notice::Refused { reason, .. }), _) => {
                refused |= !reason.keeps_connection()
            }
            (Message::Own(Notice::Counted), _) => refused = true,
            (Message::Own(Notice::Announced { id, channel, .. }), Some(session)) => {
                session.channels.insert(channel, id);
            }
            (Message::Own(Notice::Epoch { sequence, .. }), Some(session)) => {
                session.sequence = sequence
            }
            (Message::Block { offset: 0, .. }, Some(session)) => {
                session.fetches = session.fetches.saturating_sub(1);
            }
            _ => {}
        };
        while let Some(event) = connection.poll() {
            match event {
                ConnectionEvent::Connected => {}
                ConnectionEvent::Readable if connection.receive(&mut hear).is_ok() => {}
                _ => return false,
            }
        }
        !refused && now - *heard < PATIENCE
    }
}

impl Session {
    fn any_channel(&self, rng: &mut SmallRng) -> (ChannelIndex, ChannelId) {
        let channel = rng.random_range(0..self.offer.plan.channels.len().max(1)) as ChannelIndex;
        (channel, self.channels.get(&channel).copied().unwrap_or(ChannelId([0; 8])))
    }

    fn lie(&mut self, rng: &mut SmallRng) -> Vec<ToEdge<'static>> {
        let (channel, id) = self.any_channel(rng);
        let rate = pick(rng, &[0, 1, self.offer.fastest_line_bps, u64::MAX]);
        let report = Measurements {
            missing_blocks: self.offer.layout.blocks(),
            line_bps: rate,
            channel_bps: rate,
            layers: u8::MAX,
            silent: true,
            path: false_path(),
            ..Measurements::default()
        };
        let ack = frame::Ack { channel: id, delay: Duration::ZERO, ranges: vec![0..=MAX_VARINT] };
        // It lies about some slot of the epoch whose key it has, or of the one before.
        let due = EPOCH_LENGTH.mul_f64(self.sequence as f64 + rng.random_range(0.0..1.0));
        let slot = slot_at(due.saturating_sub(EPOCH_LENGTH * rng.random_range(0..2)));
        vec![
            Message::Own(false_sample(slot, self.offer.plan.layers.len(), rate)),
            Message::Own(Request::Join(channel)),
            Message::Own(Request::HasKeys(self.sequence)),
            Message::Own(Request::Report(report)),
            Message::Draft(Frame::Ack(ack)),
        ]
    }

    fn fetch(&mut self, rng: &mut SmallRng) -> Vec<ToEdge<'static>> {
        let count = (MAX_FETCHES / 2).saturating_sub(self.fetches);
        self.fetches += count;
        let any = |_| rng.random_range(0..self.offer.layout.blocks());
        let fetch = Request::Fetch((0..count).map(any).collect());
        let stalled = Request::Stalled(Duration::from_secs(5));
        [Request::Allow(u64::MAX), fetch, Request::Hashes { from: 0 }, stalled]
            .map(Message::Own)
            .into()
    }

    fn churn(&mut self, rng: &mut SmallRng) -> Vec<ToEdge<'static>> {
        self.states += 1;
        let (channel, state) = (self.any_channel(rng).1, ChannelState::Left(Reason::Unspecified));
        let leave = frame::State { channel, sequence: self.states, state };
        vec![
            Message::Own(Request::Join(self.any_channel(rng).0)),
            Message::Draft(Frame::State(leave)),
        ]
    }

    fn extreme(&mut self, rng: &mut SmallRng) -> ToEdge<'static> {
        let (channel, id) = self.any_channel(rng);
        let any = rng.random();
        let number =
            pick(rng, &[0, 1, 255, 256, u32::MAX.into(), 1 << 61, MAX_VARINT, u64::MAX, any]);
        let varint = number.min(MAX_VARINT);
        let last_block = self.offer.layout.blocks() - 1;
        Message::Own(match rng.random_range(0..25) {
            0..4 => Request::Join(channel),
            4 | 5 => Request::HasKeys(number),
            24 => false_sample(number, usize::from(number as u8), any),
            6 | 7 => Request::Allow(number),
            8 => Request::Stalled(Duration::new(number, 999_999_999)),
            9..12 => Request::Report(Measurements {
                cause: None,
                is_idle: false,
                is_repair: false,
                elapsed_ms: number,
                missing_blocks: number as u32,
                channel_packets: number,
                unicast_bytes: number,
                line_bps: number,
                channel_bps: number,
                layers: number as u8,
                silent: rng.random(),
                jammed: number.is_multiple_of(3),
                repeater: Some(RepeaterInUse { named: Some(number as u8) }),
                obstacle: None,
                path: false_path(),
            }),
            12 if number % 2 == 1 => Request::Outline { from: number as u32 },
            12 => Request::Hashes { from: number as u32 },
            13 | 14 => Request::Fetch(vec![last_block; 40]),
            15 => Request::Fetch(vec![number as u32]),
            16 => pick(rng, &[Request::Join, |_| Request::Fetch(Vec::new())])(number as u16),
            17 | 18 => {
                let delay = Duration::from_micros(varint);
                let ranges = vec![0..=0, varint / 2..=varint];
                return Message::Draft(Frame::Ack(frame::Ack { channel: id, delay, ranges }));
            }
            19..22 => {
                let state = pick(rng, &[ChannelState::Joined, ChannelState::Retired]);
                return Message::Draft(Frame::State(frame::State {
                    channel: id,
                    sequence: varint,
                    state,
                }));
            }
            22 => {
                return Message::Draft(Frame::Limits(frame::Limits {
                    sequence: varint,
                    ipv4_allowed: rng.random(),
                    ipv6_allowed: rng.random(),
                    max_aggregate_rate_kibps: varint,
                    max_channel_ids: varint,
                    max_joined_count: varint,
                }));
            }
            _ => Request::Hello {
                token: String::new(),
                name: title_name(0),
                grace: None,
                max_channels: Some(u8::MAX),
                only_looks: None,
                wants_proof: None,
                installed: None,
                knows_runs: Some(true),
            },
        })
    }
}

/// A report that it holds every layer, and is a witness.
fn false_path() -> PathReport {
    PathReport { held: LayerSet::first(u8::MAX), is_sampling: true, ..PathReport::default() }
}

/// A sample in which it missed these packets of so many layers, behind a queue.
fn false_sample(slot: u64, layers: usize, missed: u64) -> Request {
    let (layers, missed) = (LayerSet::first(layers as u8), vec![missed; layers]);
    Request::Sample(Sample { slot, layers, missed, queue_ms: 50, ..Sample::default() })
}
