//! Setting one host up for a run.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use tempfile::TempDir;
use tidecast_report::{Population, Record, Report, Scenario};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::console::LaunchSetup;
use crate::edges::{self, Cores, EdgeSetup, Edges, if_present};
use crate::error::{At, Error, cannot};
use crate::exchange::Exchange;
use crate::fabric::{self, FabricNode, NodeSetup};
use crate::hosts::{HostList, Hosts};
use crate::log::Log;
use crate::objects::Source;
use crate::operator::Operator;
use crate::play::{Host, Input};
use crate::progress::Progress;
use crate::relays::Relays;
use crate::{bundle, objects};

/// Room for each log of a run on one machine.
const LOG_BYTES: usize = 4 << 20;
/// Room for all the logs of one host among many, whose output has to be gathered.
const HOST_LOG_BYTES: usize = 100_000;
/// Every run makes this file, so a folder that has it is the lab's to clear.
const FABRIC_LOG: &str = "logs/fabric.log";
const SCRATCH: &str = "scratch";
const FLEET: &str = "fleet";
const OUTPUT_FOLDERS: [&str; 4] = [SCRATCH, "objects", "files", "logs"];
const OUTPUT_FILES: [&str; 7] = [
    Record::FILE_NAME,
    "report.json",
    "report.html",
    "consoles.jsonl",
    "events.jsonl",
    "channels.pcap",
    "keys.jsonl",
];

/// What to play, and how.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The scenario, with the seed to use.
    pub scenario: Scenario,
    /// Where this host's results go. Those of an earlier run are replaced.
    pub out: PathBuf,
    /// Keeps every console off the channels.
    pub unicast_only: bool,
    /// Keeps the channel packets, their keys and the objects.
    pub capture: bool,
    /// Keeps the objects and every console's copy.
    pub keep_files: bool,
    /// Gives each console a detailed log, of no bounded size.
    pub console_logs: bool,
    /// Where edges' disks and other working files go for the length of the run, if not in `out`.
    pub scratch: Option<PathBuf>,
    /// This host's place, if there are many.
    pub place: Option<Place>,
}

impl RunOptions {
    /// A plain run on this machine alone.
    pub fn new(scenario: Scenario, out: PathBuf) -> Self {
        let (unicast_only, capture, keep_files, console_logs, scratch, place) = Default::default();
        Self { scenario, out, unicast_only, capture, keep_files, console_logs, scratch, place }
    }

    /// The fleet's folder while a plain run lasts.
    pub fn fleet_in(out: &Path) -> PathBuf {
        out.join(SCRATCH).join(FLEET)
    }
}

/// One host among many.
#[derive(Clone, Debug)]
pub struct Place {
    /// The same on every host.
    pub hosts: HostList,
    /// Which of them this is.
    pub index: usize,
    /// A folder that [`prepare`](crate::prepare) made.
    pub bundle: PathBuf,
}

/// Plays this host's part of a scenario, stops all that it started, and saves its record in `out`.
///
/// `progress` is called four times a second from time 0. SIGINT and SIGTERM end the run early.
pub fn run(
    options: &RunOptions,
    progress: Option<&mut dyn FnMut(Progress)>,
) -> Result<Record, Error> {
    let scenario = Arc::new(options.scenario.clone());
    let hosts = match &options.place {
        Some(place) => Hosts::resolve(&place.hosts, place.index, scenario.fleet.edges)?,
        None => Hosts::alone(scenario.fleet.edges)?,
    };
    let out = std::path::absolute(&options.out).at(&options.out)?;
    let _lock = clear_output(&out)?;
    let folder = |name: &str| fs::create_dir_all(out.join(name)).at(&out).map(|()| out.join(name));
    let logs = folder("logs")?;
    let runtime =
        Builder::new_multi_thread().worker_threads(2).enable_all().build().to("start threads")?;
    let (sender, inputs) = mpsc::channel();
    let interrupted = watch_signals(&runtime, sender.clone())?;

    let population = Arc::new(Population::new(&scenario));
    let mut fabric = fabric::lay_out(&scenario, &population, &hosts);
    let map = fabric::network_map(&scenario, &fabric)?;
    let provider = map.provider(scenario.provider());
    let own_edges: Vec<u16> = (0..scenario.fleet.edges)
        .filter(|&edge| fabric.host_of_edge(edge.into()) == hosts.me)
        .collect();
    let own_consoles: Vec<_> = (0..population.consoles.len() as u32)
        .filter(|&line| fabric.host_of_line(line as usize) == hosts.me)
        .filter(|&line| {
            population.consoles[line as usize].kind == tidecast_report::ConsoleKind::Whole
        })
        .collect();
    let log_bytes =
        if hosts.count() == 1 { LOG_BYTES } else { HOST_LOG_BYTES / (own_edges.len() + 2) };
    let fabric_log = Log::create(&out.join(FABRIC_LOG), log_bytes)?;

    let scratch = make_scratch(options.scratch.as_deref(), &out)?;
    let bundle = match &options.place {
        Some(place) => place.bundle.clone(),
        None => bundle::prepare(&scenario, &scratch.path().join("bundle"))
            .map(|()| scratch.path().join("bundle"))?,
    };
    let peers = (0..scenario.fleet.edges)
        .map(|edge| hosts.peer_address(fabric.host_of_edge(edge.into()), edge));
    let fleet = bundle::unpack(&bundle, &scratch.path().join(FLEET), &scenario, peers)?;
    let mut record =
        Record::new(&scenario, options.unicast_only, hosts.me as u32, hosts.count() as u32);
    let agreed = postcard::to_stdvec(&(&record.run, &fabric.placement));
    let digest = *blake3::hash(&agreed.map_err(cannot("describe the run"))?).as_bytes();
    fabric.id = u32::from_le_bytes([digest[0], digest[1], digest[2], digest[3]]);
    let fabric = Arc::new(fabric);
    let exchange = Exchange::start(runtime.handle(), &hosts, &fleet, digest, sender.clone())?;

    let store = scratch.path().join("shared");
    let precoded = objects::import(&scenario, &provider, &store, &interrupted)?;
    let shared_objects = (!objects::events_touch_disks(&scenario)).then_some(store);
    let mut sources = Vec::new();
    // A capture can be checked only against the objects.
    let keeps_objects = options.keep_files || options.capture;
    if hosts.is_first() && (keeps_objects || shared_objects.is_none()) {
        let parent = if keeps_objects { &out } else { scratch.path() };
        sources = objects::write_files(&scenario, &parent.join("objects"))?;
    }
    if hosts.is_first() && shared_objects.is_some() {
        sources = precoded.iter().map(|copy| Source::Held(copy.layout.stored())).collect();
    }

    let cores = Cores::set_aside(&scenario, &own_edges).to("set cores aside for confined edges")?;
    record.confined_edges_shared_cores = cores.are_shared();
    let setup = NodeSetup {
        run: record.run.clone(),
        precoded: precoded.clone(),
        fabric: fabric.clone(),
        host: hosts.me,
        fleet: fleet.path().to_owned(),
        key_logs: own_edges.iter().map(|&edge| edges::key_log(&fleet, edge)).collect(),
        capture: options.capture.then(|| out.clone()),
    };
    let node = FabricNode::start(&setup, &scratch.path().join("node"), fabric_log)?;
    let edges = Edges::start(&EdgeSetup {
        scenario: &scenario,
        fleet: &fleet,
        fabric: &fabric,
        own: &own_edges,
        cores: &cores,
        has_consoles: (0..population.consoles.len()).any(|it| fabric.host_of_line(it) == hosts.me),
        shared_objects: shared_objects.as_deref(),
        logs: &logs,
        log_bytes,
        runtime: runtime.handle(),
    })?;
    let map = fabric::with_relays(map, &scenario, &bundle)?;
    let relays =
        Relays::new((&scenario, &fabric, hosts.me), (&bundle, &fleet), (&logs, log_bytes))?;
    let event_logs = scratch.path().join("event_logs");
    fs::create_dir(&event_logs).at(&event_logs)?;
    let launch = LaunchSetup {
        scenario: scenario.clone(),
        population: population.clone(),
        fabric,
        profile: fleet.console_profile(),
        tokens: fleet.token_issuer()?,
        multicast: !options.unicast_only,
        own: own_consoles,
        precoded,
        event_logs,
        copies: options.keep_files.then(|| folder("files")).transpose()?,
        own_logs: options.console_logs.then(|| folder("logs/consoles")).transpose()?,
        shared_log: Log::create(&logs.join("consoles.log"), log_bytes)?,
    };
    let operator = Operator::new(&fleet, sender.clone())?;
    let host = Host {
        scenario,
        population,
        map,
        record,
        sources,
        operator,
        edges,
        relays,
        node,
        exchange,
        inputs,
    };
    let record = host.play(launch, &sender, progress)?;
    record.save(&out).at(&out)?;
    Ok(record)
}

/// Merges hosts' records, and writes the run's report and its rows into the folder `out`.
pub fn report(records: Vec<Record>, out: &Path) -> Result<Report, Error> {
    let report = Report::merge(records).map_err(cannot("merge the records"))?;
    fs::create_dir_all(out).and_then(|()| report.write(out)).at(out)?;
    Ok(report)
}

/// Removes an earlier run's results, and nothing else. The folder is locked while the file lives.
fn clear_output(out: &Path) -> Result<File, Error> {
    let lock = fs::create_dir_all(out).and_then(|()| File::open(out)).at(out)?;
    let refuse = |problem: &str| Error::Setup(format!("{} {problem}", out.display()));
    lock.try_lock().map_err(|_| refuse("is in use by another run"))?;
    let is_ours = out.join(FABRIC_LOG).exists();
    for name in OUTPUT_FOLDERS.iter().chain(&OUTPUT_FILES) {
        let path = out.join(name);
        if path.exists() && !is_ours {
            return Err(refuse(&format!("holds `{name}`, which no run made")));
        }
        if_present(if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) })
            .at(&path)?;
    }
    Ok(lock)
}

/// In `out` it has a fixed name, so that the next run clears it even if this one is killed.
fn make_scratch(elsewhere: Option<&Path>, out: &Path) -> Result<TempDir, Error> {
    let (parent, random) = elsewhere.map_or((out, 0), |parent| (parent, 6));
    std::fs::create_dir_all(parent).at(parent)?;
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    tempfile::Builder::new()
        .prefix(SCRATCH)
        .rand_bytes(random)
        .permissions(private)
        .tempdir_in(parent)
        .at(parent)
}

fn watch_signals(runtime: &Runtime, inputs: mpsc::Sender<Input>) -> Result<Arc<AtomicBool>, Error> {
    let _context = runtime.enter();
    let interrupted = Arc::new(AtomicBool::new(false));
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let mut signals = signal(kind).to("handle signals")?;
        let (interrupted, inputs) = (interrupted.clone(), inputs.clone());
        runtime.spawn(async move {
            signals.recv().await;
            interrupted.store(true, Ordering::Relaxed);
            let _ = inputs.send(Input::Interrupted);
        });
    }
    Ok(interrupted)
}
