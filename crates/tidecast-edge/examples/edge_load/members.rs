//! A crowd of stand-ins, spread over the links of a map, and what it costs its edge.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use tidecast_edge::admin::Client;
use tidecast_net::now;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::message::WAITING_REPORTS;
use tidecast_wire::network_map::{Description, Link, NetworkMap};

use crate::Outcome;
use crate::crowd::{ACCESS_LINKS, Crowd, Tally, address_of};
use crate::edge::Edge;
use crate::stand_in::{Deeds, Habits, LINES_BPS};

/// Links are as fast as this, so that none of them holds unicast back.
const LINK_BPS: u64 = 400_000_000_000;
const METROS: usize = 16;
/// Long enough for the last arrival to have joined and reported.
const SETTLE: Duration = Duration::from_secs(10);
const SECOND: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Settings {
    members: usize,
    /// The share of its bytes that a member fetches by unicast, in percent. The default is that of
    /// `scenarios/changing-morning.toml`
    #[arg(long, default_value_t = 0.03)]
    unicast: f64,
    /// How many times a minute a member reports early, to ask for another layer. The default
    /// gives the packets a second of that scenario's consoles
    #[arg(long, default_value_t = 11.0)]
    early_reports: f64,
    /// Have all wait for the release, and time that wait and the start
    #[arg(long)]
    wait: bool,
    /// Seconds between the last one's joining and the timing
    #[arg(long, default_value_t = 10)]
    settle: u64,
    /// Seconds of timing
    #[arg(long, default_value_t = 20)]
    seconds: u32,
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
        (12 * SETTLE).max(Duration::from_secs_f64(2.0 * self.members as f64 / self.arrivals))
    }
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
    edge.issue_tokens(settings.members)?;
    let edge = &edge;
    Client::new(&edge.fleet)?.set_network(map()?)?;
    if settings.wait {
        Client::new(&edge.fleet)?.reschedule(edge.title.clone(), u32::MAX.into())?;
    }
    let tally = &Tally::default();
    let spacing = Duration::from_secs_f64(settings.threads as f64 / settings.arrivals);
    let habits = Habits {
        unicast_share: settings.unicast / 100.0,
        early_reports: settings.early_reports / 60.0,
    };
    thread::scope(|scope| {
        let run = |first| {
            let consoles = (first..settings.members).step_by(settings.threads);
            scope.spawn(move || Crowd::new(edge, tally, habits)?.run(consoles, spacing))
        };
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
        thread::sleep(SECOND / 20);
    }
}

/// Waits for the crowd to join, and then times it.
fn observe(edge: &Edge, tally: &Tally, settings: &Settings) -> Outcome<()> {
    let Tally { deeds, packets_up, packets_down, sends_down, .. } = tally;
    let (count, span) = (settings.members as f64, SECOND * settings.seconds);
    let (began, cpu_at_start, kib_at_start) = (now(), edge.cpu()?, edge.resident_kib()?);
    if settings.wait {
        observe_wait(edge, deeds, settings)?;
    } else {
        until_all(&deeds.members, settings.members * 99 / 100, settings.patience());
        println!("{} had keys after {:.1?}", deeds.members.load(Relaxed), now() - began);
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
    let (start, mut used, mut busiest) = (now(), cpu_settled.for_consoles(), 0.0_f64);
    for second in 1..=settings.seconds {
        thread::sleep(start + SECOND * second - now());
        let before = std::mem::replace(&mut used, edge.cpu()?.for_consoles());
        busiest = busiest.max(used - before);
    }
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
    let (micros, peak) = (steady * 1e6, busiest / count / steady);
    println!("  {micros:.1} us a member-second, and {peak:.2} times that in the busiest second");
    println!("  {kib:.1} KiB each, and {:.2} GB in all", edge.resident_kib()? * 1024.0 / 1e9);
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
                let prefix = format!("{}/22", address_of(access)).parse()?;
                (Some((1 + access % METROS) as u32), vec![prefix])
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
