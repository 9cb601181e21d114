//! Measures what 100,000 links cost one of 16 edges, in CPU and in packets.
//!
//! It runs one edge's real session table, channel sender and link worker on a virtual clock, with no
//! QUIC and no channel packets. Every access link has 50 consoles of five titles. The other edges
//! say of each link that they share whatever this one says of it.
//!
//!     cargo run --release -p tidecast-sender --example link_scale [CASE]

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidecast_sender::heartbeat::{self, Item};
use tidecast_sender::links::Homes;
use tidecast_sender::{
    Blocks, ChannelOutput, ChannelSender, Connections, Limits, LinkWorker, Moment, Read, SessionId,
    SessionTable, SharedState, Transmitter, Unsent, plan,
};
use tidecast_wire::catalogue::{Catalogue, Epoch, Provider, Title};
use tidecast_wire::code::{CodedRow, Generation, HashList, RowId};
use tidecast_wire::crowding::{CALM_BEAT, LinkAdvice, PathReport, SLOT, Sample, slot_at};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{BlockIndex, EdgeId, ObjectId};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Measurements, Message, Notice, Request, ToConsole};
use tidecast_wire::network_map::{Description, Link, NetworkMap, Prefix};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::secret::Secret;
use tidecast_wire::studio::CopyId;
use tidecast_wire::time::{FleetTime, Time, TimeOfDay};
use tidecast_wire::token::Claims;

const EDGES: usize = 16;
const LINKS: usize = 100_000;
const CONSOLES_PER_LINK: usize = 50;
const LINKS_PER_REGION: usize = 50;
const FIRST_ACCESS_LINK: usize = 1 + LINKS / LINKS_PER_REGION;
const TITLES: usize = 5;
const GBIT: u64 = 1_000_000_000;
const TICK: Duration = Duration::from_millis(10);
/// In ticks: consoles arrive from the first time to the second, and the last span is measured.
const ARRIVALS: std::ops::Range<usize> = 100..1100;
const MEASURED: std::ops::Range<usize> = 2500..5500;
const REPORT_TICKS: usize = 500;
const SLOT_TICKS: usize = (SLOT.as_millis() / TICK.as_millis()) as usize;

#[derive(Clone, Copy)]
struct Case {
    name: &'static str,
    /// How many edges have each link's consoles.
    edges: usize,
    /// A link's rate in the map, and what neighbours leave of it.
    rate_bps: u64,
    room_bps: f64,
}

/// The time that each thread took, its longest run, and what was sent.
#[derive(Default)]
struct Cost {
    worker: (Duration, Duration),
    heartbeats: (Duration, Duration),
    sessions: (Duration, Duration),
    peer_bytes: usize,
    samples: usize,
}

fn main() {
    println!(
        "| Links | Worker | Heartbeats' thread, and its longest run | Sessions | To each other edge | Samples and statuses a second |"
    );
    println!("|---|---|---|---|---|---|");
    let cases = [
        Case { name: "calm", edges: 1, rate_bps: 8 * GBIT, room_bps: 8e9 },
        Case { name: "calm-on-all-edges", edges: EDGES, rate_bps: 8 * GBIT, room_bps: 8e9 },
        Case { name: "full", edges: 1, rate_bps: 2 * GBIT, room_bps: 2e9 },
        Case { name: "full-on-three-edges", edges: 3, rate_bps: 2 * GBIT, room_bps: 2e9 },
        Case { name: "crowded", edges: 1, rate_bps: 2 * GBIT, room_bps: 1.2e9 },
    ];
    let only = std::env::args().nth(1);
    for case in cases.into_iter().filter(|it| only.as_ref().is_none_or(|only| only == it.name)) {
        let (Cost { worker, heartbeats, sessions, peer_bytes, samples }, statuses) = measure(case);
        let seconds = (TICK * MEASURED.len() as u32).as_secs_f64();
        let [worker, beats, sessions] =
            [worker, heartbeats, sessions].map(|it| it.0.as_secs_f64() / seconds);
        let [kb, samples, statuses] =
            [peer_bytes / 1000 / (EDGES - 1), samples, statuses].map(|it| it as f64 / seconds);
        let (name, longest) = (case.name, heartbeats.1.as_millis());
        println!(
            "| {name} | {worker:.2} cores | {beats:.2}, {longest} ms | {sessions:.2} | {kb:.0} kB/s | {samples:.0}, {statuses:.0} |"
        );
    }
}

/// What the measured span cost, and the statuses that consoles were sent in it.
fn measure(case: Case) -> (Cost, usize) {
    let (catalogue, provider) = catalogue(LINKS, case.rate_bps);
    let (mut edge, mut cost) = (Edge::new(provider), Cost::default());
    let homes = Homes::new(catalogue.network.as_ref().unwrap());
    let home = |link: &usize| {
        homes.first((FIRST_ACCESS_LINK + link) as u32, catalogue.edges.keys().copied())
    };
    let links =
        Vec::from_iter((0..LINKS).filter(|link| usize::from(home(link).unwrap().0) < case.edges));
    let each = CONSOLES_PER_LINK / case.edges;
    let (mut worker_due, mut echoes) = (Time::default(), Vec::<(EdgeId, Vec<u8>)>::new());
    for tick in 1..MEASURED.end {
        let now = Time(TICK * tick as u32);
        let moment = Moment { now, fleet_now: Some(FleetTime(now.0)), catalogue: &catalogue };
        if tick == MEASURED.start {
            (cost, edge.consoles.statuses) = Default::default();
        }
        timed(&mut cost.sessions, || {
            if ARRIVALS.contains(&tick) {
                for link in links.iter().skip(tick - ARRIVALS.start).step_by(ARRIVALS.len()) {
                    (0..each).for_each(|nth| edge.admit(moment, link * CONSOLES_PER_LINK + nth));
                }
            }
            let sessions = edge.consoles.all.len();
            (tick % REPORT_TICKS..sessions)
                .step_by(REPORT_TICKS)
                .for_each(|it| edge.report(moment, it));
            for first in (tick % SLOT_TICKS * each..sessions).step_by(SLOT_TICKS * each) {
                cost.samples += edge.sample(moment, first..first + each, case.room_bps);
            }
            edge.sessions.run(moment, &mut NoBlocks, &mut edge.consoles);
        });
        // With no lease it sends nothing, but an edge whose transmitter never ran would be unfit.
        edge.transmitter.run(Moment { fleet_now: None, ..moment }, &mut NoBlocks, &mut NoOutput);
        let mut beats = Vec::new();
        timed(&mut cost.heartbeats, || {
            echoes.drain(..).for_each(|(from, beat)| edge.sender.hear(now, from, &beat));
            edge.sender.run(moment, &mut NoBlocks, &mut |beat| beats.push((None, beat)));
        });
        if now >= worker_due {
            worker_due = timed(&mut cost.worker, || {
                edge.worker.run(moment, &mut |to, beat| beats.push((to, beat)))
            });
        }
        for (to, beat) in beats {
            let peers = (1..EDGES as u16).map(EdgeId).filter(|it| to.is_none_or(|to| to == *it));
            cost.peer_bytes += peers.clone().count() * beat.len();
            echoes.extend(peers.flat_map(|peer| echo(&beat, peer, case).map(move |it| (peer, it))));
        }
    }
    (cost, edge.consoles.statuses)
}

/// What another edge says in turn. Every edge shares the higher links, and a few share each access link.
fn echo(beat: &[u8], from: EdgeId, case: Case) -> impl Iterator<Item = Vec<u8>> + use<> {
    let mut items = heartbeat::decode(beat).unwrap();
    items.retain_mut(|item| match item {
        Item::Link(it) => {
            (it.link() as usize) < FIRST_ACCESS_LINK || usize::from(from.0) < case.edges
        }
        Item::Edge { hears, vouches, .. } => {
            *hears = (0..EDGES as u16).map(EdgeId).collect();
            vouches.clone_from(hears);
            true
        }
        _ => false,
    });
    heartbeat::encode(&items).into_iter()
}

fn timed<T>((total, longest): &mut (Duration, Duration), work: impl FnOnce() -> T) -> T {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (began, result) = (used(), work());
    let took = used() - began;
    (*total, *longest) = (*total + took, took.max(*longest));
    result
}

fn catalogue(access_links: usize, access_bps: u64) -> (Catalogue, Provider) {
    let regions = access_links / LINKS_PER_REGION;
    let link = |index: usize| {
        let (parent, rate_bps, prefixes) = match index.checked_sub(1 + regions) {
            _ if index == 0 => (None, 1000 * GBIT, Vec::new()),
            None => (Some(0), 20 * GBIT, Vec::new()),
            Some(access) => {
                let prefix = Prefix::new(address(access * CONSOLES_PER_LINK), 26).unwrap();
                (Some(1 + access / LINKS_PER_REGION), access_bps, vec![prefix])
            }
        };
        let (name, parent) = (index.to_string().parse().unwrap(), parent.map(|p| p as u32));
        Link { name, parent, rate_bps, prefixes, multicast: true, lower_effort: false }
    };
    let (slowest_line_bps, fastest_line_bps) = (GBIT / 40, GBIT);
    let links = (0..1 + regions + access_links).map(link).collect();
    let map = NetworkMap::try_from(Description { slowest_line_bps, fastest_line_bps, links });
    let (backbone_bps, narrowest_link_bps) = (1000 * GBIT, 100 * GBIT);
    let provider =
        Provider { slowest_line_bps, fastest_line_bps, backbone_bps, narrowest_link_bps };
    let title = |number: u32| {
        let block_log2 = plan::block_log2(48 * GBIT, &provider);
        let layout = Layout::new(ObjectId([0; 32]), 48 * GBIT, block_log2).unwrap();
        let plan = plan::derive(&layout, &provider, None);
        let title =
            Title { number: number.into(), ..Title::new(layout, plan, Secret::new([1; 32])) };
        (number.to_string().parse().unwrap(), Arc::new(title))
    };
    let (start, end) = (FleetTime::default(), FleetTime(Duration::from_secs(60)));
    let catalogue = Catalogue {
        edges: (0..EDGES).map(|id| (EdgeId(id as u16), edge_address(id))).collect(),
        titles: (0..TITLES as u32).map(title).collect(),
        epochs: vec![Epoch { sequence: 1, start, end, secret: Secret::new([2; 32]) }],
        network: Some(Arc::new(map.unwrap())),
        ..Catalogue::default()
    };
    (catalogue, provider)
}

fn address(console: usize) -> IpAddr {
    let (link, host) = (console / CONSOLES_PER_LINK, console % CONSOLES_PER_LINK);
    Ipv4Addr::from_bits((10 << 24 | link << 6 | host) as u32).into()
}

fn edge_address(id: usize) -> SocketAddr {
    ([192, 0, 2, id as u8], 4433).into()
}

struct Edge {
    sender: ChannelSender,
    worker: LinkWorker,
    transmitter: Transmitter,
    sessions: SessionTable,
    consoles: Consoles,
}

impl Edge {
    fn new(provider: Provider) -> Self {
        let limits = Limits { members: u64::MAX, connections: u64::MAX };
        let shared = SharedState::new(Arc::default(), limits, provider);
        let (mut sender, transmitter) =
            ChannelSender::new(EdgeId(0), &[edge_address(0).ip()], shared.clone());
        Self {
            worker: sender.take_link_worker().unwrap(),
            sender,
            transmitter,
            sessions: SessionTable::new(shared, 1),
            consoles: Consoles::default(),
        }
    }

    fn say(&mut self, moment: Moment<'_>, session: SessionId, request: Request) {
        let message = Message::Own(request);
        self.sessions.hear(moment, session, message, &mut NoBlocks, &mut self.consoles);
    }

    fn admit(&mut self, moment: Moment<'_>, number: usize) {
        let session = self.consoles.all.len();
        self.consoles.all.push(Console { number, ..Console::default() });
        self.sessions.connect(moment.now, session);
        let name = (number % TITLES).to_string().parse().unwrap();
        let hello = Request::Hello {
            token: number.to_string(),
            name,
            grace: None,
            max_channels: Some(u8::MAX),
            only_looks: None,
            wants_proof: None,
            installed: None,
            knows_runs: Some(true),
        };
        self.say(moment, session, hello);
        self.say(moment, session, Request::Join(0));
    }

    fn report(&mut self, moment: Moment<'_>, session: SessionId) {
        let Console { number, open, advice, .. } = self.consoles.all[session];
        let (elapsed_ms, line_bps) =
            (moment.now.0.as_millis() as u64, GBIT / (1 + number as u64 % 13));
        let measurements = Measurements {
            elapsed_ms,
            missing_blocks: 100_000 - elapsed_ms as u32 / 10,
            channel_packets: elapsed_ms,
            line_bps,
            channel_bps: line_bps,
            layers: 14,
            path: PathReport { held: open, has_found_line: true, is_sampling: advice.is_witness },
            ..Measurements::default()
        };
        self.say(moment, session, Request::Report(measurements));
    }

    /// Has the witnesses among a link's consoles tell of its overflow, and returns how many did.
    fn sample(
        &mut self,
        moment: Moment<'_>,
        sessions: std::ops::Range<SessionId>,
        room_bps: f64,
    ) -> usize {
        let title = moment.catalogue.titles.values().next().unwrap();
        let rate = |it: &Console| {
            it.open.iter().map(|layer| title.plan.rate_bps(&title.layout, layer)).sum::<u64>()
        };
        let consoles = &mut self.consoles.all[sessions.clone()];
        let lost = 1.0 - room_bps / consoles.iter().take(TITLES).map(rate).sum::<u64>() as f64;
        consoles[0].lossy_slots = if lost > 0.0 { consoles[0].lossy_slots + 1 } else { 0 };
        let (slots, slot, mut sent) = (consoles[0].lossy_slots, slot_at(moment.now.0), 0);
        for session in sessions.filter(|_| slots > 0) {
            let Console { open, advice, .. } = self.consoles.all[session];
            let is_due = slots <= 3 || slot.is_multiple_of(advice.beat.unwrap_or(CALM_BEAT).into());
            if advice.is_witness && is_due {
                let missed = vec![u64::MAX >> (64.0 * (1.0 - lost)).min(63.0) as u32; open.len()];
                let sample =
                    Sample { slot, layers: open, missed, queue_ms: 30, ..Sample::default() };
                self.say(moment, session, Request::Sample(sample));
                sent += 1;
            }
        }
        sent
    }
}

#[derive(Clone, Copy, Default)]
struct Console {
    number: usize,
    /// What it was last told.
    open: LayerSet,
    advice: LinkAdvice,
    /// Of a link's first, for how many slots that has overflowed.
    lossy_slots: u32,
}

#[derive(Default)]
struct Consoles {
    all: Vec<Console>,
    statuses: usize,
}

impl Connections for Consoles {
    fn tell(&mut self, session: SessionId, message: &ToConsole<'_>) {
        let status = match message {
            Message::Own(Notice::Offer(offer)) => &offer.channel_status,
            Message::Own(Notice::ChannelStatus(status)) => status,
            Message::Own(Notice::Refused { reason, .. }) => {
                panic!("a console was refused: {reason}")
            }
            _ => return,
        };
        (self.all[session].open, self.all[session].advice) = (status.open(0), status.advice);
        self.statuses += 1;
    }

    fn has_room(&mut self, _: SessionId) -> bool {
        true
    }

    fn send_data(&mut self, _: SessionId, _: &ToConsole<'_>) {}

    fn sent_bits(&mut self, _: SessionId) -> u64 {
        0
    }

    fn last_heard(&mut self, _: SessionId) -> Time {
        Time::default()
    }

    fn expect_silence(&mut self, _: SessionId, _: Time) {}

    fn address(&self, session: SessionId) -> Option<SocketAddr> {
        Some((address(self.all[session].number), 1).into())
    }

    fn close(&mut self, _: SessionId) {}

    fn verify(&self, token: &str, _: &Catalogue) -> Option<Claims> {
        token.parse().ok().map(Claims::unlimited)
    }

    fn time_of_day(&self) -> TimeOfDay {
        TimeOfDay { earliest: 0, latest: 0 }
    }
}

/// Holds every object, and is never asked for a block.
struct NoBlocks;

impl Blocks for NoBlocks {
    fn holds(&mut self, _: &CopyId) -> bool {
        true
    }

    fn can_send(&mut self, _: &CopyId) -> bool {
        true
    }

    fn read_row(&mut self, _: &CopyId, _: Generation, _: RowId) -> Read<CodedRow> {
        Read::ready(None)
    }

    fn read_hashes(&mut self, _: &CopyId) -> Read<Arc<HashList>> {
        Read::ready(None)
    }

    fn read_block(&mut self, _: &CopyId, _: BlockIndex) -> Read<Arc<ProvenBlock>> {
        Read::ready(None)
    }
}

struct NoOutput;

impl ChannelOutput for NoOutput {
    fn send(&mut self, _: SocketAddr, _: &[u8], _: usize) -> Result<(), Unsent> {
        Ok(())
    }

    fn key_in_use(&mut self, _: &Descriptor, _: &Epoch) {}
}
