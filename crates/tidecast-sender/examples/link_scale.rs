//! Measures what a large map costs an edge: CPU, and heartbeats to the other edges.
//!
//! It runs 24 edges' real session tables and channel senders on a virtual clock, with no QUIC and
//! no channel packets. Every access link has 20 consoles of three titles, and is half full or more.
//!
//!     cargo run --release -p tidecast-sender --example link_scale

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_sender::{
    Blocks, ChannelOutput, ChannelSender, Connections, Limits, Moment, Read, SessionId,
    SessionTable, SharedState, Transmitter, Unsent, plan,
};
use tidecast_wire::catalogue::{Catalogue, Epoch, Provider, Title};
use tidecast_wire::code::{CodedRow, Generation, HashList, RowId};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{BlockIndex, EdgeId, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Measurements, Message, Notice, Request, ToConsole};
use tidecast_wire::network_map::{Description, Link, NetworkMap, Prefix};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::secret::Secret;
use tidecast_wire::studio::CopyId;
use tidecast_wire::time::{FleetTime, Time, TimeOfDay};
use tidecast_wire::token::Claims;

const EDGES: usize = 24;
const CONSOLES_PER_LINK: usize = 20;
const LINKS_PER_REGION: usize = 50;
const GBIT: u64 = 1_000_000_000;
const TICK: Duration = Duration::from_millis(10);
/// In ticks: consoles arrive from the first time to the second, and the last span is measured.
const ARRIVALS: std::ops::Range<usize> = 100..600;
const MEASURED: std::ops::Range<usize> = 1500..2000;
const REPORT_TICKS: usize = 500;

fn main() {
    println!(
        "| Links | Consoles move | Consoles an edge | CPU of an edge | Sent to each other edge |"
    );
    println!("|---|---|---|---|---|");
    for moves in [true, false] {
        for links in [100, 1000, 10_000] {
            let (cpu, bytes) = measure(links, moves);
            let seconds = (TICK * MEASURED.len() as u32).as_secs_f64() * EDGES as f64;
            let (percent, kb) = (100.0 * cpu.as_secs_f64() / seconds, bytes as f64 / seconds / 1e3);
            let each = links * CONSOLES_PER_LINK / EDGES;
            println!("| {links} | {moves} | {each} | {percent:.1}% of a core | {kb:.0} kB/s |");
        }
    }
}

/// The time that all the channel senders took in the measured span, and the bytes they broadcast.
fn measure(links: usize, moves: bool) -> (Duration, usize) {
    let (catalogue, provider) = catalogue(links);
    let mut edges: Vec<_> = (0..EDGES).map(|id| Edge::new(id, provider)).collect();
    let mut rng = SmallRng::seed_from_u64(1);
    let consoles = links * CONSOLES_PER_LINK;
    let mut places: Vec<_> = (0..consoles).map(|_| (rng.random_range(0..EDGES), 0)).collect();
    let (mut cpu, mut bytes) = (Duration::ZERO, 0);
    for tick in 1..MEASURED.end {
        let now = Time(TICK * tick as u32);
        let moment = Moment { now, fleet_now: Some(FleetTime(now.0)), catalogue: &catalogue };
        let arrival = |console: usize| ARRIVALS.start + console % ARRIVALS.len();
        for (console, (edge, session)) in places.iter_mut().enumerate() {
            let Some(age) = tick.checked_sub(arrival(console)) else { continue };
            if age == 0 {
                *session = edges[*edge].admit(moment, console);
            } else if age % REPORT_TICKS == 0
                && let Some(home) = edges[*edge].report(moment, *session, age).filter(|_| moves)
            {
                edges[*edge].sessions.disconnect(*session);
                (*edge, *session) = (home, edges[home].admit(moment, console));
            }
        }
        for edge in &mut edges {
            edge.sessions.run(moment, &mut NoBlocks, &mut edge.consoles);
            // With no lease it sends nothing, but an edge whose transmitter never ran would be unfit.
            edge.transmitter.run(
                Moment { fleet_now: None, ..moment },
                &mut NoBlocks,
                &mut NoOutput,
            );
        }
        if tick == MEASURED.start {
            (cpu, bytes) = (Duration::ZERO, 0);
        }
        let began = Instant::now();
        for from in 0..EDGES {
            let mut beats = Vec::new();
            edges[from].sender.run(moment, &mut NoBlocks, &mut |beat| beats.push(beat));
            bytes += beats.iter().map(Vec::len).sum::<usize>();
            for (_, edge) in edges.iter_mut().enumerate().filter(|(to, _)| *to != from) {
                beats.iter().for_each(|beat| edge.sender.hear(now, EdgeId(from as u16), beat));
            }
        }
        cpu += began.elapsed();
    }
    let sessions: usize = edges.iter().map(|edge| edge.consoles.addresses.len()).sum();
    assert_eq!(sessions > consoles * 5 / 4, moves, "{sessions} sessions of {consoles} consoles");
    (cpu, bytes)
}

fn catalogue(access_links: usize) -> (Catalogue, Provider) {
    let regions = access_links / LINKS_PER_REGION;
    let link = |index: usize| {
        let (parent, rate_bps, prefixes) = match index.checked_sub(1 + regions) {
            _ if index == 0 => (None, 1000 * GBIT, Vec::new()),
            None => (Some(0), 100 * GBIT, Vec::new()),
            Some(access) => {
                let prefix = Prefix::new(address(access * CONSOLES_PER_LINK), 24).unwrap();
                (Some(1 + access / LINKS_PER_REGION), 4 * GBIT, vec![prefix])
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
        titles: (0..3).map(title).collect(),
        epochs: vec![Epoch { sequence: 1, start, end, secret: Secret::new([2; 32]) }],
        network: Some(Arc::new(map.unwrap())),
        ..Catalogue::default()
    };
    (catalogue, provider)
}

fn address(console: usize) -> IpAddr {
    let (link, host) = (console / CONSOLES_PER_LINK, console % CONSOLES_PER_LINK);
    Ipv4Addr::from_bits((10 << 24 | link << 8 | host) as u32).into()
}

fn edge_address(id: usize) -> SocketAddr {
    ([192, 0, 2, id as u8], 4433).into()
}

struct Edge {
    sender: ChannelSender,
    transmitter: Transmitter,
    sessions: SessionTable,
    consoles: Consoles,
}

impl Edge {
    fn new(id: usize, provider: Provider) -> Self {
        let limits = Limits { members: u64::MAX, connections: u64::MAX };
        let shared = SharedState::new(Arc::default(), limits, provider);
        let (sender, transmitter) =
            ChannelSender::new(EdgeId(id as u16), &[edge_address(id).ip()], shared.clone());
        Self {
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

    fn admit(&mut self, moment: Moment<'_>, console: usize) -> SessionId {
        let session = self.consoles.addresses.len();
        self.consoles.addresses.push(address(console));
        self.sessions.connect(moment.now, session);
        let name = (console % 10).saturating_sub(7).to_string().parse().unwrap();
        let hello = Request::Hello {
            token: console.to_string(),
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
        session
    }

    /// Returns the edge that the console is invited to.
    fn report(&mut self, moment: Moment<'_>, session: SessionId, age: usize) -> Option<usize> {
        let measurements = Measurements {
            elapsed_ms: 10 * age as u64,
            missing_blocks: 100_000,
            channel_packets: 250 * age as u64,
            line_bps: 300_000_000,
            channel_bps: 300_000_000,
            layers: 14,
            ..Measurements::default()
        };
        self.say(moment, session, Request::Report(measurements));
        let home = self.consoles.invitation.take()?;
        (0..EDGES).find(|id| edge_address(*id) == home)
    }
}

#[derive(Default)]
struct Consoles {
    addresses: Vec<IpAddr>,
    invitation: Option<SocketAddr>,
}

impl Connections for Consoles {
    fn tell(&mut self, _: SessionId, message: &ToConsole<'_>) {
        match message {
            Message::Own(Notice::HomeEdge(home)) => self.invitation = Some(*home),
            Message::Own(Notice::Refused { reason, .. }) => {
                panic!("a console was refused: {reason}")
            }
            _ => {}
        }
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
        Some((self.addresses[session], 1).into())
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
