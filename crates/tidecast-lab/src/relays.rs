//! This host's relays and repeaters: their folders, their processes and what events do to them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tidecast_edge::admin::Status;
use tidecast_fabric::{Fabric, FabricSockets, edge_address};
use tidecast_relay::{DOWNLOADS, Networks};
use tidecast_report::record::RelayRecord;
use tidecast_report::scenario::{Action, Disk};
use tidecast_report::{Scenario, Seeded};
use tidecast_trust::units::Size;
use tidecast_trust::{FleetDir, Network, RelayConfig};
use tidecast_wire::ids::Name;

use crate::child::{self, Part, Process};
use crate::edges::{disk, if_present};
use crate::error::{At, Error, cannot};
use crate::log::Log;
use crate::repeater;

const DATA: &str = "data";
const NETWORKS: &str = "networks";
/// A scenario states no size, so a relay has room for every title.
const SIZE: Size = Size(1 << 50);
/// Time 0 is agreed up to this long after the head start has ended.
const AGREEMENT: Duration = Duration::from_secs(2);

pub(crate) struct Relays {
    own: BTreeMap<u16, Relay>,
    /// Events on relays, by their place in the scenario.
    in_force: BTreeMap<usize, (Action, Vec<u16>)>,
    /// When the head start ends, once it has begun.
    time_zero: Option<Instant>,
    seed: u64,
}

struct Relay {
    part: Part,
    name: String,
    process: Option<Process>,
    // After the process, whose end it waits for.
    log: Log,
    config: PathBuf,
    data: PathBuf,
    head_start: Duration,
    has_started: bool,
    cpu: Duration,
}

/// A relay's name in the map, and its folder's in a bundle.
pub(crate) fn name(relay: usize) -> Name {
    format!("relay-{relay}").parse().expect("it is short and printable")
}

/// Gives each of a scenario's relays a folder in a bundle, with a key of its own.
pub(crate) fn prepare(scenario: &Scenario, bundle: &FleetDir) -> Result<(), Error> {
    for relay in (0..scenario.relays.len()).filter(|it| !scenario.relays[*it].is_repeater) {
        let settings =
            ((edge_address(usize::from(scenario.fleet.edges) + relay), None), DATA.into(), SIZE);
        let folder = bundle.path().join(name(relay).as_str());
        RelayConfig::create(&folder, &bundle.console_profile(), settings)?;
    }
    Ok(())
}

/// The config of a relay in a bundle, or in a host's copy of that.
pub(crate) fn config_path(bundle: &Path, relay: usize) -> PathBuf {
    bundle.join(name(relay).as_str()).join(RelayConfig::FILE_NAME)
}

/// A relay's process. Each of its sockets has its own place on the fabric.
pub(crate) fn main(config_file: &Path) -> Result<(), Error> {
    let (mut config, path) =
        (RelayConfig::load(config_file)?, config_file.with_file_name(NETWORKS));
    let networks = postcard::from_bytes::<[Network; DOWNLOADS + 2]>(&fs::read(&path).at(&path)?);
    let [serving, filling @ .., reporting] = networks.map_err(cannot("read a relay's networks"))?;
    config.threads = std::num::NonZero::new(crate::usage::cores().div_ceil(8).min(4) as u8);
    let networks = Networks { serving, filling, reporting };
    tidecast_relay::run(&config, (&FabricSockets, Some(networks)), || ())
        .map_err(cannot("run a relay"))
}

impl Relays {
    /// Sets up those that run on `host`, and starts none.
    pub fn new(
        (scenario, fabric, host): (&Scenario, &Fabric, usize),
        (bundle, fleet): (&Path, &FleetDir),
        (logs, log_bytes): (&Path, usize),
    ) -> Result<Self, Error> {
        let mut own = BTreeMap::new();
        for (index, relay) in scenario.relays.iter().enumerate() {
            let (server, topology) = (fabric.topology.edges + index, &fabric.topology);
            if fabric.host_of_edge(server) != host {
                continue;
            }
            let lines =
                topology.lines_of_relay(index).map(|it| fabric.console_network(it as usize));
            let networks = Vec::from_iter([fabric.edge_network(server)].into_iter().chain(lines));
            let networks: [_; DOWNLOADS + 2] = networks.try_into().expect("each socket has a line");
            let (kind, number) = scenario.kind_of_relay(index);
            let name = format!("{kind}-{number}");
            let folder = fleet.path().join(&name);
            let (part, config, networks) = if relay.is_repeater {
                fs::create_dir_all(&folder).at(&folder)?;
                let [serving, _, upstream, ..] = networks;
                let setup = repeater::Setup { address: edge_address(server), serving, upstream };
                (Part::Repeater, folder.join(NETWORKS), postcard::to_stdvec(&setup))
            } else {
                disk::copy(&bundle.join(&name), &folder, |_| true).at(&folder)?;
                fs::copy(fleet.console_profile_path(), folder.join("console.toml")).at(&folder)?;
                (Part::Relay, config_path(fleet.path(), index), postcard::to_stdvec(&networks))
            };
            fs::write(folder.join(NETWORKS), networks.map_err(cannot("describe a relay"))?)
                .at(&folder)?;
            let relay = Relay {
                part,
                name: format!("{kind} {number}"),
                process: None,
                log: Log::create(&logs.join(format!("{name}.log")), log_bytes)?,
                data: folder.join(DATA),
                config,
                head_start: relay.head_start.saturating_sub(AGREEMENT),
                has_started: relay.is_repeater,
                cpu: Duration::ZERO,
            };
            own.insert(index as u16, relay);
        }
        Ok(Self { own, in_force: BTreeMap::new(), time_zero: None, seed: scenario.seed })
    }

    /// Starts each relay when its head start begins, and returns whether time 0 may come. It is
    /// brought forward whenever those that run have nothing left to fetch.
    pub fn give_head_start(&mut self, status: impl FnOnce() -> Status) -> Result<bool, Error> {
        let waiting = self.own.values().filter(|relay| !relay.has_started);
        let soonest = Instant::now() + waiting.map(|it| it.head_start).max().unwrap_or_default();
        let time_zero = match self.time_zero {
            Some(planned) if planned <= soonest || !self.are_filled(&status()) => planned,
            _ => soonest,
        };
        self.time_zero = Some(time_zero);
        let left = time_zero.saturating_duration_since(Instant::now());
        self.own
            .values_mut()
            .for_each(|it| it.has_started |= !left.is_zero() && left <= it.head_start);
        self.settle().map(|()| left.is_zero())
    }

    /// Starts those that had no head start.
    pub fn start_rest(&mut self) -> Result<(), Error> {
        self.own.values_mut().for_each(|relay| relay.has_started = true);
        self.settle()
    }

    /// Keeps each disk as it is now, for a relay that is to come back with an old one.
    pub fn snapshot_disks(&self) -> Result<(), Error> {
        self.own
            .values()
            .filter(|it| it.part == Part::Relay)
            .try_for_each(|it| disk::copy(&it.data, &it.old_disk(), |_| true).at(&it.data))
    }

    pub fn begin(&mut self, event: usize, action: Action, relays: &[u16]) -> Result<(), Error> {
        self.in_force.insert(event, (action, relays.to_vec()));
        self.settle()?;
        for (index, relay) in self.own.iter().filter(|(index, _)| relays.contains(index)) {
            let wipe = || if_present(fs::remove_dir_all(&relay.data)).map(drop);
            match action {
                Action::Corrupt { share } => {
                    let dice =
                        Seeded::new(self.seed, "corruption", &format!("{event} relay {index}"));
                    disk::corrupt(&relay.data.join("objects"), share, dice)
                }
                Action::Kill { disk: Disk::Empty } => wipe(),
                Action::Kill { disk: Disk::Old } => {
                    wipe().and_then(|()| disk::copy(&relay.old_disk(), &relay.data, |_| true))
                }
                _ => Ok(()),
            }
            .at(&relay.data)?;
        }
        Ok(())
    }

    pub fn end(&mut self, event: usize) -> Result<(), Error> {
        self.in_force.remove(&event);
        self.settle()
    }

    /// Describes any relay that has ended with no event to explain it, and starts it again.
    pub fn find_crashes(&mut self) -> Result<Vec<String>, Error> {
        let ended = self
            .own
            .iter_mut()
            .filter(|(_, it)| it.process.as_ref().is_some_and(Process::has_ended));
        let describe = |(_, relay): (&u16, &mut Relay)| {
            Some(format!("{} ended by itself ({}): see its log", relay.name.clone(), relay.stop()?))
        };
        let crashes: Vec<_> = ended.filter_map(describe).collect();
        if !crashes.is_empty() {
            self.settle()?;
        }
        Ok(crashes)
    }

    /// Ends every relay, and adds its processor time to its record.
    pub fn finish(mut self, records: &mut [RelayRecord]) {
        for record in records {
            if let Some(relay) = self.own.get_mut(&record.relay) {
                relay.stop();
                record.cpu = relay.cpu;
            }
        }
    }

    fn are_filled(&self, status: &Status) -> bool {
        self.own.iter().filter(|(_, it)| it.has_started && it.part == Part::Relay).all(
            |(&index, _)| {
                let said = status.relays.iter().find(|relay| relay.name == name(index.into()));
                said.is_some_and(|relay| relay.state.is_some() && relay.titles_missing == 0)
            },
        )
    }

    /// Brings every relay into line with the events in force.
    fn settle(&mut self) -> Result<(), Error> {
        for (index, relay) in &mut self.own {
            let on_it = self.in_force.values().filter(|(_, relays)| relays.contains(index));
            let actions: Vec<_> = on_it.map(|(action, _)| *action).collect();
            if !relay.has_started || actions.iter().any(|it| matches!(it, Action::Kill { .. })) {
                relay.stop();
            } else if relay.process.is_none() {
                let spawn =
                    |log| Process::spawn(&mut child::command(relay.part, &relay.config, log));
                relay.process = Some(relay.log.stdio().and_then(spawn).to("start a relay")?);
            }
            let signal = if actions.contains(&Action::Pause) { Signal::STOP } else { Signal::CONT };
            relay.process.iter().for_each(|process| process.signal(signal));
        }
        Ok(())
    }
}

impl Relay {
    fn stop(&mut self) -> Option<std::process::ExitStatus> {
        let exit = self.process.take()?.end();
        self.cpu += exit.cpu;
        Some(exit.status)
    }

    fn old_disk(&self) -> PathBuf {
        self.data.with_extension("old")
    }
}
