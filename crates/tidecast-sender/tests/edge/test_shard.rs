//! An edge with session tables, and what they tell its consoles.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::{Connections, Limits, SessionId, SessionTable};
use tidecast_wire::allowance::Allowance;
use tidecast_wire::catalogue::{Branch, Catalogue, Title};
use tidecast_wire::frame::Frame;
use tidecast_wire::grace::GraceProof;
use tidecast_wire::ids::{ChannelId, Name};
use tidecast_wire::key_pass::KeyPass;
use tidecast_wire::message::{
    ChannelStatus, Measurements, Message, Notice, Offer, Request, ToConsole, ToEdge,
};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::RelayNotice;
use tidecast_wire::time::{Time, TimeOfDay};
use tidecast_wire::token::Claims;

use crate::{Edge, moment, title_name};

pub fn console_address(session_id: SessionId) -> SocketAddr {
    ([198, 51, 100, session_id as u8], 1024).into()
}

/// What a console was told.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Told {
    Offer,
    /// With the seconds until the release.
    Wait(Option<u64>),
    Refused(Refusal),
    JoinRefused,
    Key(u64),
    Block,
    Hashes,
    Unavailable,
    TokenExpiring,
    RenewalRefused(Refusal),
    Allowance(Allowance),
}

#[derive(Default)]
pub struct Transcript {
    pub told: Vec<(SessionId, Told)>,
    /// The sources that each console was last told.
    pub sources: BTreeMap<SessionId, Vec<IpAddr>>,
    /// What tokens say. Any other text is a token for that identity, with no limits.
    pub tokens: BTreeMap<&'static str, Claims>,
    /// The last proof that any console was given, which every hello shows.
    pub grace: Option<GraceProof>,
    /// The last that any console was given.
    pub key_pass: Option<KeyPass>,
    /// The lead that each console was last offered for its keys.
    pub key_slots: BTreeMap<SessionId, Option<Duration>>,
    /// What every hello says, and the last offer.
    pub max_channels: Option<u8>,
    pub knows_runs: Option<bool>,
    pub offer: Option<Box<Offer>>,
    pub wall_clock: u64,
    pub clock_doubt: u64,
    pub is_stale: bool,
    /// When the edge last asked a majority, if it has not just done so.
    pub last_read: Option<u64>,
    /// Whether no console's acknowledgements are seen.
    pub is_deaf: bool,
    /// The consoles whose queued data was given up.
    pub dropped: Vec<SessionId>,
    /// The channel that was last announced.
    pub channel: Option<ChannelId>,
    announced: Option<IpAddr>,
    /// Each console's latest channel status after its offer.
    pub statuses: BTreeMap<SessionId, ChannelStatus>,
    /// What was sent of blocks and of the hash list, end to end.
    pub data: Vec<u8>,
    pub of_relays: Vec<RelayNotice>,
    /// The consoles that have been told that they are counted.
    pub counted: Vec<SessionId>,
}

impl Transcript {
    fn note_sources(&mut self, console: SessionId, sender: IpAddr, standbys: &[IpAddr]) {
        self.sources.insert(console, [&[sender], standbys].concat());
    }
}

impl Connections for Transcript {
    fn tell(&mut self, session_id: SessionId, message: &ToConsole<'_>) {
        let told = match message {
            Message::Own(Notice::Offer(offer)) => {
                self.offer = Some(offer.clone());
                Told::Offer
            }
            Message::Own(Notice::Wait(release)) => Told::Wait(release.map(|it| it.left.as_secs())),
            Message::Own(Notice::Refused { reason, .. }) => Told::Refused(*reason),
            Message::Own(Notice::JoinRefused { .. }) => Told::JoinRefused,
            Message::Own(Notice::RenewalRefused { reason, .. }) => Told::RenewalRefused(*reason),
            Message::Own(Notice::Allowance(allowance)) => Told::Allowance(*allowance),
            Message::Own(Notice::TokenExpiring(_)) => Told::TokenExpiring,
            Message::Draft(Frame::Key(key)) => Told::Key(key.sequence),
            Message::Own(Notice::Unavailable(_)) => Told::Unavailable,
            Message::Own(Notice::Counted) => return self.counted.push(session_id),
            Message::Own(Notice::Grace(proof)) => return self.grace = Some(*proof),
            Message::Own(Notice::KeyPass(pass)) => return self.key_pass = Some(pass.clone()),
            Message::Own(Notice::KeySlot(lead)) => {
                return self.key_slots.extend([(session_id, *lead)]);
            }
            Message::Own(Notice::Relay(notice)) => return self.of_relays.push(notice.clone()),
            Message::Own(Notice::ChannelStatus(status)) => {
                return drop(self.statuses.insert(session_id, status.clone()));
            }
            Message::Draft(Frame::Announce(announce)) => {
                self.channel = Some(announce.channel);
                return self.announced = Some(announce.source);
            }
            Message::Own(Notice::Announced { standbys, .. }) => {
                return self.note_sources(session_id, self.announced.unwrap(), standbys);
            }
            Message::Own(Notice::Sources { sender, standbys, .. }) => {
                return self.note_sources(session_id, *sender, standbys);
            }
            _ => return,
        };
        self.told.push((session_id, told));
    }

    fn has_room(&mut self, _: SessionId) -> bool {
        true
    }

    fn sent_bits(&mut self, _: SessionId) -> u64 {
        0
    }

    fn last_heard(&mut self, _: SessionId) -> Time {
        Time::default()
    }

    fn is_deaf(&self, _: SessionId, _: Time) -> bool {
        self.is_deaf
    }

    fn expect_silence(&mut self, _: SessionId, _: Time) {}

    fn send_data(&mut self, session_id: SessionId, message: &ToConsole<'_>) {
        let (told, bytes) = match message {
            Message::Block { bytes, .. } => (Told::Block, bytes),
            Message::Hashes { bytes, .. } => (Told::Hashes, bytes),
            _ => return self.tell(session_id, message),
        };
        self.data.extend(*bytes);
        self.told.push((session_id, told));
    }

    fn address(&self, session_id: SessionId) -> Option<SocketAddr> {
        Some(console_address(session_id))
    }

    fn close(&mut self, _: SessionId) {}

    fn drop_data(&mut self, session_id: SessionId) {
        self.dropped.push(session_id);
    }

    fn verify(&self, token: &str, _: &Catalogue) -> Option<Claims> {
        self.tokens.get(token).cloned().or(token.parse().ok().map(Claims::unlimited))
    }

    fn time_of_day(&self) -> TimeOfDay {
        TimeOfDay { earliest: self.wall_clock, latest: self.wall_clock + self.clock_doubt }
    }

    fn is_current(&self) -> bool {
        !self.is_stale
    }

    fn complete_until(&self) -> u64 {
        self.last_read.unwrap_or(self.wall_clock)
    }
}

/// A lone edge with two session tables, of which the first has the even session IDs and always runs first.
pub struct TestShard {
    pub edge: Edge,
    pub session_tables: [SessionTable; 2],
    pub transcript: Transcript,
    /// Whether its consoles confirm every key.
    pub confirms_keys: bool,
    /// Consoles below this say something harmless every second, as real ones report.
    pub consoles: SessionId,
}

impl TestShard {
    pub fn new(limits: Limits) -> Self {
        let mut edge = Edge::new(1, limits);
        edge.tick();
        Self::of(edge)
    }

    pub fn of(edge: Edge) -> Self {
        let session_tables = [0, 1].map(|seed| SessionTable::new(edge.shared.clone(), seed));
        Self {
            edge,
            session_tables,
            transcript: Transcript::default(),
            confirms_keys: false,
            consoles: 0,
        }
    }

    pub fn say(&mut self, session_id: SessionId, request: Request) -> Vec<Told> {
        self.send(session_id, Message::Own(request))
    }

    pub fn send(&mut self, session_id: SessionId, message: ToEdge<'_>) -> Vec<Told> {
        let Edge { now, catalogue, store, .. } = &mut self.edge;
        self.session_tables[session_id % 2].hear(
            moment(*now, catalogue),
            session_id,
            message,
            store,
            &mut self.transcript,
        );
        self.transcript.told.drain(..).map(|(_, told)| told).collect()
    }

    pub fn hello(&mut self, session_id: SessionId, token: &str) -> Told {
        self.hello_for(0, session_id, token)
    }

    pub fn hello_for(&mut self, title: usize, session_id: SessionId, token: &str) -> Told {
        self.ask_for(title_name(title), session_id, token)[0]
    }

    /// Says hello, which may get no answer yet.
    pub fn ask_for(&mut self, name: Name, session_id: SessionId, token: &str) -> Vec<Told> {
        self.consoles = self.consoles.max(session_id + 1);
        self.session_tables[session_id % 2].connect(self.edge.now, session_id);
        self.say(
            session_id,
            Request::Hello {
                token: token.into(),
                name,
                grace: self.transcript.grace,
                max_channels: self.transcript.max_channels,
                only_looks: None,
                wants_proof: None,
                installed: None,
                knows_runs: self.transcript.knows_runs,
            },
        )
    }

    /// Admits a console, puts it on the channel.
    pub fn enrol(&mut self, session_id: SessionId) {
        assert_eq!(self.hello(session_id, &session_id.to_string()), Told::Offer);
        assert_eq!(self.say(session_id, Request::Join(0)), [Told::Key(1), Told::Key(2)]);
    }

    /// Has a console in mid-download say that it would use so many layers.
    pub fn report(&mut self, session_id: SessionId, layers: u8) -> Vec<Told> {
        let measurements = Measurements { missing_blocks: 1, layers, ..Measurements::default() };
        self.say(session_id, Request::Report(measurements))
    }

    pub fn tick(&mut self) {
        self.edge.tick();
        let Edge { now, catalogue, store, .. } = &mut self.edge;
        let (moment, transcript) = (moment(*now, catalogue), &mut self.transcript);
        for session_table in &mut self.session_tables {
            session_table.run(moment, store, transcript);
        }
        for session_id in (0..self.consoles).filter(|_| now.0.subsec_millis() == 0) {
            let sign_of_life = Message::Own(Request::Stalled(Duration::ZERO));
            self.session_tables[session_id % 2].hear(
                moment,
                session_id,
                sign_of_life,
                store,
                transcript,
            );
        }
        for session_id in
            (0..self.consoles).filter(|_| self.confirms_keys && now.0.subsec_millis() % 100 == 0)
        {
            let confirmation = Message::Own(Request::HasKeys(u64::MAX));
            self.session_tables[session_id % 2].hear(
                moment,
                session_id,
                confirmation,
                store,
                transcript,
            );
        }
    }

    pub fn run_until(&mut self, millis: u64) -> Vec<(SessionId, Told)> {
        while self.edge.now < Time(Duration::from_millis(millis)) {
            self.tick();
        }
        std::mem::take(&mut self.transcript.told)
    }

    pub fn title(&mut self) -> &mut Title {
        Arc::make_mut(self.edge.catalogue.titles.values_mut().next().unwrap())
    }

    /// Has the branch `live` name a title and no other.
    pub fn set_live(&mut self, title: &str) {
        let branch = Branch::new(vec![title.parse().unwrap()], None);
        self.edge.catalogue.branches.insert("live".parse().unwrap(), branch);
    }

    pub fn revoke(&mut self, console: &str) {
        self.edge.catalogue.revoked.insert_cow(console.parse().unwrap());
    }
}
