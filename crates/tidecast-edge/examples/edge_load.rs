//! What one of an edge's console threads costs, on kernel sockets. The edge sends real multicast,
//! so run this in a network namespace of its own:
//!
//!     cargo build --release -p tidecast-edge --example edge_load
//!     unshare -rn sh -c 'ip link set lo up && target/release/examples/edge_load members 10000'
//!
//! `members N` connects N stand-ins that hold channels, report and confirm keys, but never join a
//! group. `unicast N` has N real consoles download by unicast.

use std::error::Error;
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use tidecast_console::{BlockSet, Download, Layout, Options, ProvenBlock, Sink, SinkError};
use tidecast_edge::admin::{Client, PublishOptions};
use tidecast_net::{KernelSockets, Network, Socket, Sockets, now};
use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint};
use tidecast_trust::{EdgeConfig, EdgeSpec, FLEET_SERVER_NAME, FleetDir, FleetSpec};
use tidecast_wire::catalogue::{EPOCH_LENGTH, Provider};
use tidecast_wire::frame::{self, Frame};
use tidecast_wire::ids::{ChannelId, EdgeId, Name};
use tidecast_wire::message::{Message, Notice, Report, Request, ToEdge};

type Outcome<T> = Result<T, Box<dyn Error>>;

const OBJECT_BYTES: usize = 64 << 20;
const PROVIDER: Provider = Provider {
    slowest_line_bps: 10_000_000,
    fastest_line_bps: 40_000_000,
    backbone_bps: 100_000_000_000,
    narrowest_link_bps: 100_000_000_000,
};
const ARRIVALS_A_SECOND: f64 = 500.0;
const CHANNELS_HELD: u16 = 4;
const REPORT_INTERVAL: Duration = Duration::from_secs(2);

fn main() -> Outcome<()> {
    let (measure, count): (fn(&Edge, usize) -> Outcome<()>, _) =
        match &env::args().skip(1).collect::<Vec<_>>()[..] {
            [mode, count] if mode == "members" => (members, count.parse()?),
            [mode, count] if mode == "unicast" => (unicast, count.parse()?),
            [mode, config] if mode == "edge" => {
                return Ok(tidecast_edge::run(
                    EdgeConfig::load(config)?,
                    &KernelSockets,
                    || println!(),
                )?);
            }
            _ => return Err("usage: edge_load members|unicast COUNT".into()),
        };
    let scratch = tempfile::tempdir()?;
    measure(&Edge::start(scratch.path())?, count)
}

/// A fleet of one edge with one console thread.
struct Edge {
    process: Child,
    fleet: FleetDir,
    address: SocketAddr,
    title: Name,
}

impl Edge {
    fn start(scratch: &std::path::Path) -> Outcome<Self> {
        let [address, peer_address] = [4433, 4435].map(|port| (Ipv4Addr::LOCALHOST, port).into());
        let edges = vec![EdgeSpec { console_address: address, peer_address, metrics_listen: None }];
        let network = Network::Kernel { interface: Some("lo".to_owned()), ttl: 0 };
        let spec = FleetSpec { edges, network, provider: PROVIDER };
        let fleet = FleetDir::create(scratch.join("fleet"), &spec)?;
        let path = fleet.edge_config_path(EdgeId(0));
        let mut config = EdgeConfig::load(&path)?;
        config.threads = Some(1);
        config.save(&path)?;
        let mut command = Command::new(env::current_exe()?);
        let process = command.arg("edge").arg(path).stdout(Stdio::piped()).spawn()?;
        let mut edge = Self { process, fleet, address, title: "load".parse()? };
        // It prints a line once it serves.
        edge.process.stdout.as_mut().expect("it is piped").read_exact(&mut [0])?;
        let (mut object, file) = (vec![0; OBJECT_BYTES], scratch.join("object"));
        blake3::Hasher::new().finalize_xof().fill(&mut object);
        fs::write(&file, object)?;
        let client = Client::new(&edge.fleet)?;
        client.publish(&file, edge.title.clone(), PublishOptions::default(), &mut |_| {})?;
        // The edge offers a title from its next heartbeat on.
        thread::sleep(Duration::from_millis(500));
        Ok(edge)
    }

    fn token(&self, console: usize) -> Outcome<String> {
        let console = format!("console-{console}").parse()?;
        Ok(self.fleet.token_issuer()?.issue(&console, Duration::from_secs(3600)))
    }

    /// The CPU time so far of the console thread and of those that read for it, in seconds.
    fn cpu(&self) -> Outcome<f64> {
        let mut nanos = 0.0;
        for task in fs::read_dir(format!("/proc/{}/task", self.process.id()))? {
            let task = task?.path();
            if let Ok("shard-0\n" | "unicast-disk\n") =
                fs::read_to_string(task.join("comm")).as_deref()
            {
                let times = fs::read_to_string(task.join("schedstat"))?;
                nanos += times.split(' ').next().unwrap_or_default().parse::<f64>()?;
            }
        }
        if nanos > 0.0 { Ok(nanos / 1e9) } else { Err("the edge has no console thread".into()) }
    }

    fn resident_kib(&self) -> Outcome<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let mut words = status.split_whitespace().skip_while(|word| *word != "RssAnon:");
        Ok(words.nth(1).unwrap_or_default().parse()?)
    }
}

impl Drop for Edge {
    fn drop(&mut self) {
        // It may have ended already.
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn unicast(edge: &Edge, consoles: usize) -> Outcome<()> {
    let (cpu_before, began) = (edge.cpu()?, Instant::now());
    let start = |console| -> Outcome<_> {
        let (profile, token) = (edge.fleet.console_profile(), edge.token(console)?);
        let options = Options { profile, token, name: edge.title.clone(), multicast: false };
        // Consoles that start apart want different blocks, so each is read from the store anew.
        thread::sleep(Duration::from_millis(40));
        Ok(thread::spawn(|| Download::new(options).run(&mut Discard, &mut drop)))
    };
    for download in (0..consoles).map(start).collect::<Outcome<Vec<_>>>()? {
        download.join().expect("a console panicked")?;
    }
    let gigabits = (8 * consoles * OBJECT_BYTES) as f64 / 1e9;
    let (per_core, rate) =
        (gigabits / (edge.cpu()? - cpu_before), gigabits / began.elapsed().as_secs_f64());
    println!("{per_core:.1} Gbit/s a core, at {rate:.1} Gbit/s to {consoles} consoles");
    Ok(())
}

struct Discard;

impl Sink for Discard {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        Ok(BlockSet::empty(layout.blocks()))
    }

    fn write(&mut self, _: u64, _: &ProvenBlock) -> Result<(), SinkError> {
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }
}

fn members(edge: &Edge, count: usize) -> Outcome<()> {
    let profile = edge.fleet.console_profile();
    let endpoint = Endpoint::console(profile.tls(), FLEET_SERVER_NAME, rand::random());
    let socket = KernelSockets.console(&profile.network, edge.address)?;
    let mut crowd = Crowd { socket, endpoint, members: Vec::new(), reports: 0 };
    let (cpu_before, kib_before, began) = (edge.cpu()?, edge.resident_kib()?, Instant::now());
    for console in 0..count {
        crowd.run_until(began, Duration::from_secs_f64(console as f64 / ARRIVALS_A_SECOND))?;
        let mut connection = crowd.endpoint.connect(now(), edge.address)?;
        let hello = Request::Hello { token: edge.token(console)?, name: edge.title.clone() };
        connection.send(&ToEdge::Own(hello));
        transmit(&mut crowd.endpoint, &mut connection, &mut crowd.socket);
        crowd.members.push(StandIn { connection, channels: Vec::new() });
    }
    let arrivals = began.elapsed();
    crowd.run_until(began, arrivals + REPORT_INTERVAL)?;
    let cpu_settled = edge.cpu()?;
    crowd.run_until(began, arrivals + REPORT_INTERVAL + EPOCH_LENGTH)?;

    let steady = (edge.cpu()? - cpu_settled) / count as f64 / EPOCH_LENGTH.as_secs_f64();
    let mean_stay = (arrivals / 2 + REPORT_INTERVAL).as_secs_f64();
    let arrival = (cpu_settled - cpu_before) / count as f64 - steady * mean_stay;
    let members = crowd.members.iter().filter(|member| !member.channels.is_empty()).count();
    println!(
        "{members} members: {:.1} us a member-second, {:.0} us an arrival, {:.1} KiB each",
        steady * 1e6,
        arrival * 1e6,
        (edge.resident_kib()? - kib_before) / count as f64
    );
    Ok(())
}

/// Stand-ins on one socket, each at the index of its connection's handle.
struct Crowd {
    socket: Socket,
    endpoint: Endpoint,
    members: Vec<StandIn>,
    /// Turns to report that have gone by, of [`TURNS`] in each interval.
    reports: usize,
}

const TURNS: usize = 2000;

impl Crowd {
    fn run_until(&mut self, began: Instant, elapsed: Duration) -> Outcome<()> {
        let turn = REPORT_INTERVAL / TURNS as u32;
        loop {
            let Self { socket, endpoint, members, reports } = self;
            let mut touched = Vec::new();
            socket.receive(now() + turn / 2, &mut |datagram| {
                let arrival = endpoint.handle(now(), datagram.from, datagram.bytes);
                if let Arrival::ForConnection(handle, event) = arrival {
                    endpoint.deliver(&mut members[handle.0].connection, event);
                    touched.push(handle.0);
                }
            })?;
            while turn * *reports as u32 <= began.elapsed() {
                for index in (*reports % TURNS..members.len()).step_by(TURNS) {
                    members[index].report();
                    touched.push(index);
                }
                *reports += 1;
            }
            for index in touched {
                members[index].listen()?;
                transmit(endpoint, &mut members[index].connection, socket);
            }
            if began.elapsed() >= elapsed {
                return Ok(());
            }
        }
    }
}

fn transmit(endpoint: &mut Endpoint, connection: &mut Connection, socket: &mut Socket) {
    let mut buffer = Vec::new();
    while let Some(transmit) = endpoint.transmit(now(), connection, &mut buffer) {
        socket.send(transmit.to, &buffer, transmit.segment_size);
    }
}

struct StandIn {
    connection: Connection,
    channels: Vec<ChannelId>,
}

impl StandIn {
    fn report(&mut self) {
        for &channel in &self.channels {
            let ack = frame::Ack { channel, delay: Duration::ZERO, ranges: vec![0..=255] };
            self.connection.send(&ToEdge::Draft(Frame::Ack(ack)));
        }
        let report = Report { losses: vec![9, 1], ..Report::default() };
        if !self.channels.is_empty() {
            self.connection.send(&ToEdge::Own(Request::Report(report)));
        }
    }

    fn listen(&mut self) -> Outcome<()> {
        let mut replies = Vec::new();
        while let Some(event) = self.connection.poll() {
            match event {
                ConnectionEvent::Connected => {}
                ConnectionEvent::Readable => {
                    self.connection.receive(&mut |message| match message {
                        Message::Own(Notice::Offer(_)) => {
                            replies.extend((0..CHANNELS_HELD).map(Request::Join));
                        }
                        Message::Own(Notice::Epoch { sequence, .. }) => {
                            replies.push(Request::HasKeys(sequence));
                        }
                        Message::Draft(Frame::Join(join)) => self.channels.push(join.channel),
                        Message::Draft(Frame::Leave(_)) | Message::Own(Notice::Refused { .. }) => {
                            self.channels.clear();
                        }
                        _ => {}
                    })?
                }
                // The count of members that is printed shows any that were lost.
                _ => self.channels.clear(),
            }
        }
        for reply in replies {
            self.connection.send(&ToEdge::Own(reply));
        }
        Ok(())
    }
}
