//! A crowd of stand-ins, spread over the links of a map, and what it costs its edge.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::io::{IoSlice, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, sendmsg, setsockopt,
    sockopt,
};
use tidecast_edge::admin::Client;
use tidecast_net::{now, udp};
use tidecast_quic::{Arrival, Endpoint};
use tidecast_trust::FLEET_SERVER_NAME;
use tidecast_wire::catalogue::{EPOCH_LENGTH, Provider};
use tidecast_wire::message::WAITING_REPORTS;
use tidecast_wire::network_map::{Description, Link, NetworkMap};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::Outcome;
use crate::edge::Edge;
use crate::stand_in::{Deeds, Habits, LINES_BPS, StandIn};

/// Links are as fast as this, so that none of them holds unicast back.
const LINK_BPS: u64 = 400_000_000_000;
const METROS: usize = 16;
const ACCESS_LINKS: usize = 1024;
/// Long enough for the last arrival to have joined and reported.
const SETTLE: Duration = Duration::from_secs(10);
const PASS: Duration = Duration::from_millis(1);
/// A packet this large carries blocks.
const DATA_BYTES: usize = 1000;
/// One that is turned away or dropped comes back after this long.
const RETURN: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Settings {
    members: usize,
    /// The share of its bytes that a member fetches by unicast, in percent. The default is that of
    /// `scenarios/changing-morning.toml`
    #[arg(long, default_value_t = 0.03)]
    unicast: f64,
    /// The share of its reports that come early, to ask for another layer, in percent. The default
    /// gives the packets a second of that scenario's consoles
    #[arg(long, default_value_t = 70.0)]
    early_reports: f64,
    /// Have all wait for the release, and time that wait and the start
    #[arg(long)]
    wait: bool,
    /// Seconds between the last one's joining and the timing
    #[arg(long, default_value_t = 10)]
    settle: u64,
    /// Print the load for every second
    #[arg(long)]
    trace: bool,
    /// Arrivals a second
    #[arg(long, default_value_t = 1000.0)]
    arrivals: f64,
    /// The object's size in MiB. Members behave as for 48 GB, whatever it is
    #[arg(long, default_value_t = 2048)]
    object: usize,
    /// The edge's shards
    #[arg(long, default_value_t = 1)]
    shards: usize,
    /// Threads that run stand-ins
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The cores to run the edge on, as `taskset` lists them
    #[arg(long)]
    edge_cores: Option<String>,
    /// A folder with a login service's public `key`, and its `tokens`, one a line for each member
    #[arg(long)]
    login_service: Option<PathBuf>,
}

impl Settings {
    /// Time enough for the crowd to arrive twice over.
    fn patience(&self) -> Duration {
        SETTLE.max(Duration::from_secs_f64(2.0 * self.members as f64 / self.arrivals))
    }
}

/// What all stand-ins have done so far, and their packets.
#[derive(Default)]
struct Tally {
    deeds: Deeds,
    packets_up: AtomicU64,
    packets_down: AtomicU64,
    sends_down: AtomicU64,
    /// How many were turned away or dropped, for each reason. Each is replaced.
    fates: Mutex<BTreeMap<String, u64>>,
    /// The longest pass of any thread since the last trace, in ms. If long, stand-ins were late.
    longest_pass: AtomicU64,
    over: AtomicBool,
}

pub fn measure(settings: &Settings) -> Outcome<()> {
    let provider = Provider {
        slowest_line_bps: *LINES_BPS.start(),
        fastest_line_bps: *LINES_BPS.end(),
        backbone_bps: LINK_BPS,
        narrowest_link_bps: LINK_BPS,
    };
    let mut edge =
        Edge::start(provider, settings.object, settings.shards, settings.edge_cores.as_deref())?;
    if let Some(folder) = &settings.login_service {
        edge.take_tokens_from(folder)?;
    }
    let edge = &edge;
    Client::new(&edge.fleet)?.set_network(map()?)?;
    if settings.wait {
        Client::new(&edge.fleet)?.reschedule(edge.title.clone(), u32::MAX.into())?;
    }
    let tally = &Tally::default();
    thread::scope(|scope| {
        let run = |first| scope.spawn(move || Crowd::new(edge, tally)?.run(first, settings));
        let crowds: Vec<_> = (0..settings.threads).map(run).collect();
        if settings.trace {
            scope.spawn(|| trace(edge, tally));
        }
        let outcome = observe(edge, tally, settings);
        tally.over.store(true, Relaxed);
        crowds.into_iter().try_for_each(|crowd| crowd.join().expect("a crowd panicked"))?;
        outcome
    })
}

/// Prints a row for each second, with what happened in it.
fn trace(edge: &Edge, tally: &Tally) -> Outcome<()> {
    let Tally { deeds, packets_up, packets_down, .. } = tally;
    let read =
        || [&deeds.reports, packets_up, packets_down, &deeds.holds].map(|it| it.load(Relaxed));
    eprintln!("second waiting members cores reports up down holds longest-pass-ms");
    for second in (1..).take_while(|_| !tally.over.load(Relaxed)) {
        let (cpu, before) = (edge.cpu()?, read());
        thread::sleep(Duration::from_secs(1));
        let (cores, after) = (edge.cpu()?.since(&cpu).total(), read());
        let [reports, up, down, holds] = std::array::from_fn(|at| after[at] - before[at]);
        let [waiting, members] = [&deeds.waiting, &deeds.members].map(|it| it.load(Relaxed));
        let pass = tally.longest_pass.swap(0, Relaxed);
        eprintln!("{second} {waiting} {members} {cores:.2} {reports} {up} {down} {holds} {pass}");
    }
    Ok(())
}

/// Times the crowd's wait for the release, and then how soon it has its keys.
fn observe_wait(edge: &Edge, deeds: &Deeds, settings: &Settings) -> Outcome<()> {
    until_all(&deeds.waiting, settings.members, settings.patience());
    thread::sleep(SETTLE);
    eprintln!("timing the wait");
    let (waiting, before) = (deeds.waiting.load(Relaxed), edge.cpu()?);
    thread::sleep(WAITING_REPORTS);
    let cores = edge.cpu()?.since(&before).total() / WAITING_REPORTS.as_secs_f64();
    println!("{waiting} wait on {cores:.2} cores for the whole edge");
    let (began, before) = (now(), edge.cpu()?);
    Client::new(&edge.fleet)?.reschedule(edge.title.clone(), 0)?;
    until_all(&deeds.members, settings.members * 99 / 100, 3 * SETTLE);
    let (members, cpu) = (deeds.members.load(Relaxed), edge.cpu()?.since(&before).for_consoles());
    println!("  {members} had keys {:.1?} after the release, for {cpu:.1} s of CPU", now() - began);
    Ok(())
}

fn until_all(count: &AtomicU64, goal: usize, patience: Duration) {
    let end = now() + patience;
    while count.load(Relaxed) < goal as u64 && now() < end {
        thread::sleep(50 * PASS);
    }
}

/// Waits for the crowd to join, and then times two key epochs.
fn observe(edge: &Edge, tally: &Tally, settings: &Settings) -> Outcome<()> {
    let Tally { deeds, packets_up, packets_down, sends_down, .. } = tally;
    let (count, span) = (settings.members as f64, 2 * EPOCH_LENGTH);
    let (began, cpu_at_start, kib_at_start) = (now(), edge.cpu()?, edge.resident_kib()?);
    if settings.wait {
        observe_wait(edge, deeds, settings)?;
    }
    until_all(
        &deeds.members,
        settings.members,
        if settings.wait { SETTLE } else { settings.patience() },
    );
    let arriving = now() - began;
    thread::sleep(Duration::from_secs(settings.settle));
    let Deeds { reports, ordered_bytes, block_bytes, .. } = deeds;
    let counts = || {
        [reports, packets_up, packets_down, sends_down, ordered_bytes, block_bytes]
            .map(|count| count.load(Relaxed) as f64)
    };
    eprintln!("timing");
    let (cpu_settled, counts_settled) = (edge.cpu()?, counts());
    thread::sleep(span);
    let (cpu, mut rates) = (edge.cpu()?.since(&cpu_settled), counts());
    for (rate, before) in rates.iter_mut().zip(counts_settled) {
        *rate = (*rate - before) / span.as_secs_f64() / count;
    }
    let [reports, up, down, sends, ordered, fetched] = rates;
    let cores = |seconds| seconds / span.as_secs_f64();
    let steady = cores(cpu.for_consoles()) / count;

    let members = deeds.members.load(Relaxed);
    println!("{members} members: {:.2} cores for the whole edge", cores(cpu.total()));
    let threads = cpu.0.iter().map(|(kind, seconds)| format!("{kind} {:.2}", cores(*seconds)));
    println!("  {}", threads.collect::<Vec<_>>().join(", "));
    let kib = (edge.resident_kib()? - kib_at_start) / count;
    println!("  {:.1} us a member-second, {kib:.1} KiB each", steady * 1e6);
    if !settings.wait {
        let arrival = cpu_settled.since(&cpu_at_start).for_consoles() / count
            - steady * (arriving.as_secs_f64() / 2.0 + settings.settle as f64);
        println!("  {:.0} us an arrival", arrival * 1e6);
    }
    println!(
        "  a second, each: {reports:.2} reports, {up:.2} packets up and {down:.2} down in \
         {sends:.2} sends, {:.1} kbit of blocks of {:.1} ordered",
        fetched / 125.0,
        ordered / 125.0
    );
    let [holds, lapses] = [&deeds.holds, &deeds.lapses].map(|it| it.load(Relaxed));
    println!("  in all: {holds} calls to hold off, and {lapses} times that keys ran out");
    for (fate, count) in &*tally.fates.lock().expect("no thread panics") {
        println!("  {count} came back after: {fate}");
    }
    if members < settings.members as u64 || lapses > 0 || fetched < 0.95 * ordered {
        return Err("the edge did not keep up, or the stand-ins did not".into());
    }
    Ok(())
}

/// A backbone, its metro links, and their access links, each with 256 loopback addresses.
fn map() -> Outcome<NetworkMap> {
    let link = |index: usize| -> Outcome<_> {
        let (parent, prefixes) = match index.checked_sub(1 + METROS) {
            None => ((index > 0).then_some(0), Vec::new()),
            Some(access) => {
                let prefix = format!("{}/24", address_of(access)).parse()?;
                (Some((1 + access % METROS) as u16), vec![prefix])
            }
        };
        let name = format!("link-{index}").parse()?;
        Ok(Link {
            name,
            parent,
            rate_bps: LINK_BPS,
            prefixes,
            multicast: true,
            lower_effort: false,
        })
    };
    let links = (0..1 + METROS + ACCESS_LINKS).map(link).collect::<Outcome<_>>()?;
    let (slowest_line_bps, fastest_line_bps) = LINES_BPS.into_inner();
    Ok(Description { slowest_line_bps, fastest_line_bps, links }.try_into()?)
}

fn address_of(console: usize) -> Ipv4Addr {
    let (link, host) = (console % ACCESS_LINKS, console / ACCESS_LINKS % 256);
    Ipv4Addr::new(127, 1 + (link / 256) as u8, link as u8, host as u8)
}

/// One thread's stand-ins, each at the index of its connection's handle. They share a socket, and
/// each sends from an address of its own.
struct Crowd<'a> {
    edge: &'a Edge,
    tally: &'a Tally,
    socket: UdpSocket,
    endpoint: Endpoint,
    members: Vec<Member>,
    /// A timer that is not its member's `wake` is stale.
    timers: BinaryHeap<Reverse<(Time, usize)>>,
    /// The consoles that have yet to arrive or to come back, and from when they may.
    waiting: VecDeque<(Time, usize)>,
    buffer: Vec<u8>,
}

struct Member {
    stand_in: StandIn,
    console: usize,
    wake: Time,
    /// Frames that had been sent at the last transmit, of those that must be acknowledged.
    requests: u64,
}

impl<'a> Crowd<'a> {
    fn new(edge: &'a Edge, tally: &'a Tally) -> Outcome<Self> {
        let tls = edge.fleet.console_profile().tls();
        let endpoint = Endpoint::console(tls, FLEET_SERVER_NAME, rand::random());
        let socket = udp::bind((Ipv4Addr::UNSPECIFIED, 0).into(), 64 << 20)?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        let (members, timers, waiting, buffer) = Default::default();
        Ok(Self { edge, tally, socket, endpoint, members, timers, waiting, buffer })
    }

    /// Runs every so many of the consoles, from `first`.
    fn run(mut self, first: usize, settings: &Settings) -> Outcome<()> {
        let (mut arrivals, mut batch) = (Pacer::default(), vec![0; udp::MAX_DATAGRAM]);
        let spacing = Duration::from_secs_f64(settings.threads as f64 / settings.arrivals);
        let habits = Habits {
            unicast_share: settings.unicast / 100.0,
            early_reports: settings.early_reports / 100.0,
        };
        let consoles = (first..settings.members).step_by(settings.threads);
        self.waiting = consoles.map(|console| (now(), console)).collect();
        while !self.tally.over.load(Relaxed) {
            let pass = now();
            while arrivals.try_spend(pass, spacing, 10 * PASS)
                && let Some((_, console)) = self.waiting.pop_front_if(|(from, _)| *from <= pass)
            {
                self.arrive(console, habits)?;
            }
            let mut touched = self.receive(&mut batch)?;
            while let Some(&Reverse((due, index))) = self.timers.peek().filter(|t| t.0.0 <= pass) {
                self.timers.pop();
                touched.extend((self.members[index].wake == due).then_some(index));
            }
            touched.dedup();
            touched.into_iter().try_for_each(|index| self.attend(index))?;
            self.tally.longest_pass.fetch_max((now() - pass).as_millis() as u64, Relaxed);
            thread::sleep(pass + PASS - now());
        }
        Ok(())
    }

    fn arrive(&mut self, console: usize, habits: Habits) -> Outcome<()> {
        let connection = self.endpoint.connect(now(), self.edge.address)?;
        let hello = (self.edge.token(console)?, self.edge.title.clone());
        let stand_in = StandIn::new(now(), connection, hello, habits, console as u64);
        self.members.push(Member { stand_in, console, wake: now(), requests: 0 });
        self.attend(self.members.len() - 1)
    }

    /// Hands over what has arrived, and returns the members that it was for.
    fn receive(&mut self, batch: &mut [u8]) -> Outcome<Vec<usize>> {
        let (mut touched, mut control) = (Vec::new(), nix::cmsg_space!(i32));
        let (socket, flags) = (self.socket.as_raw_fd(), MsgFlags::empty());
        for _ in 0..256 {
            let mut parts = [IoSliceMut::new(batch)];
            let Ok(read) = recvmsg::<()>(socket, &mut parts, Some(&mut control), flags) else {
                break;
            };
            let (length, segment_size) = match read.cmsgs()?.next() {
                Some(ControlMessageOwned::UdpGroSegments(size)) => (read.bytes, size as usize),
                _ => (read.bytes, read.bytes.max(1)),
            };
            self.tally.sends_down.fetch_add(1, Relaxed);
            for datagram in batch[..length].chunks(segment_size) {
                self.tally.packets_down.fetch_add(1, Relaxed);
                let arrival = self.endpoint.handle(now(), self.edge.address, datagram);
                if let Arrival::ForConnection(handle, event) = arrival {
                    let stand_in = &mut self.members[handle.0].stand_in;
                    if datagram.len() >= DATA_BYTES {
                        stand_in.retries.on_data(now());
                    }
                    self.endpoint.deliver(&mut stand_in.connection, event);
                    touched.push(handle.0);
                }
            }
        }
        Ok(touched)
    }

    fn attend(&mut self, index: usize) -> Outcome<()> {
        let Member { stand_in, console, wake, requests } = &mut self.members[index];
        let due = stand_in.run(now(), &self.tally.deeds)?;
        if let Some(fate) = stand_in.fate.take() {
            *self.tally.fates.lock().expect("no thread panics").entry(fate).or_default() += 1;
            self.waiting.push_back((now() + RETURN, *console));
        }
        let is_served = stand_in.is_member();
        let StandIn { connection, retries, .. } = stand_in;
        while retries.blocked_until(now()).is_none()
            && let Some(transmit) = self.endpoint.transmit(now(), connection, &mut self.buffer)
        {
            if std::mem::replace(requests, connection.requests_sent()) < *requests {
                retries.await_answer(now());
            }
            retries.sent(now(), is_served);
            self.tally.packets_up.fetch_add(1, Relaxed);
            send_from(&self.socket, address_of(*console), transmit.to, &self.buffer)?;
        }
        let due =
            retries.blocked_until(now()).or(connection.deadline()).map_or(due, |at| at.min(due));
        if std::mem::replace(wake, due) != due {
            self.timers.push(Reverse((due, index)));
        }
        Ok(())
    }
}

fn send_from(socket: &UdpSocket, from: Ipv4Addr, to: SocketAddr, packet: &[u8]) -> Outcome<()> {
    let SocketAddr::V4(to) = to else { return Err("the edge is not on IPv4".into()) };
    let from = in_addr { s_addr: u32::from_ne_bytes(from.octets()) };
    let source = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: from, ipi_addr: from };
    let (control, to) = ([ControlMessage::Ipv4PacketInfo(&source)], SockaddrIn::from(to));
    sendmsg(socket.as_raw_fd(), &[IoSlice::new(packet)], &control, MsgFlags::empty(), Some(&to))?;
    Ok(())
}
