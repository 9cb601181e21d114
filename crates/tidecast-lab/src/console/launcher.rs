//! Starts console processes from a few threads, since one can't start thousands a second.

use std::io;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use nix::sys::personality::{self, Persona};
use tidecast_fabric::Fabric;
use tidecast_report::scenario::Action;
use tidecast_report::{Population, Scenario};
use tidecast_trust::{ConsoleProfile, TokenIssuer};

use super::TOKEN_LIFE;
use super::decode_slots::DecodeSlots;
use super::event_log::{ConsoleSetup, EventLog, ExpectedBytes, LogEntry};
use crate::child::{self, Part, Process};
use crate::log::Log;
use crate::play::Input;
use crate::precoded::PrecodedCopy;
use crate::usage::cores;

/// More threads only queue for the lab's memory map, which each spawn changes.
const MAX_THREADS: usize = 4;
/// The cores that a real console decodes on.
const CONSOLE_CORES: usize = 4;
const ONE: NonZero<usize> = NonZero::<usize>::MIN;
/// A crowd together weighs with the scheduler as this many ordinary processes on each core.
const CROWD_WEIGHT: f64 = 8.0;

/// What it takes to start any console of this host.
pub(crate) struct LaunchSetup {
    pub scenario: Arc<Scenario>,
    pub population: Arc<Population>,
    pub fabric: Arc<Fabric>,
    pub profile: ConsoleProfile,
    pub tokens: TokenIssuer,
    pub multicast: bool,
    /// This host's whole consoles.
    pub own: Vec<u32>,
    /// By object.
    pub precoded: Vec<PrecodedCopy>,
    pub event_logs: PathBuf,
    /// Where copies go, if they are kept.
    pub copies: Option<PathBuf>,
    /// Where each console has a detailed log of its own, if it does.
    pub own_logs: Option<PathBuf>,
    pub shared_log: Log,
}

/// The result of [`Launcher::launch`].
pub(crate) struct Launched {
    pub(super) console: u32,
    pub(super) process: io::Result<Process>,
}

/// Its consoles die with its threads.
pub(super) struct Launcher(Vec<(mpsc::Sender<u32>, JoinHandle<()>)>);

impl Launcher {
    pub fn start(launch: &Arc<LaunchSetup>, results: &mpsc::Sender<Input>) -> Self {
        let threads = cores().min(MAX_THREADS);
        let niceness = niceness(launch.own.len());
        let layouts = launch.precoded.iter().map(|it| &it.layout);
        let slots = DecodeSlots::new(launch.event_logs.clone(), layouts, cores());
        let start_thread = |_| {
            let (launch, results, slots) = (launch.clone(), results.clone(), slots.clone());
            // It holds each console once at most.
            let (queue, consoles) = mpsc::channel();
            let thread = thread::spawn(move || {
                share_addresses();
                for console in consoles {
                    let process = launch.spawn(console, niceness, &slots);
                    if results.send(Input::Launched(Launched { console, process })).is_err() {
                        break;
                    }
                }
            });
            (queue, thread)
        };
        Self((0..threads).map(start_thread).collect())
    }

    pub fn launch(&mut self, console: u32) {
        self.0.rotate_left(1);
        // The thread ends only once the run has stopped listening.
        let _ = self.0[0].0.send(console);
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        for (queue, thread) in self.0.drain(..) {
            drop(queue);
            let _ = thread.join();
        }
    }
}

impl LaunchSetup {
    pub(super) fn event_log(&self, console: u32) -> PathBuf {
        self.event_logs.join(console.to_string())
    }

    pub(super) fn stall_file(&self, console: u32) -> PathBuf {
        self.event_logs.join(format!("{console}.stall"))
    }

    fn spawn(&self, console: u32, niceness: i32, slots: &DecodeSlots) -> io::Result<Process> {
        let path = self.event_log(console);
        let is_new = !path.exists();
        let event_log = EventLog::open(&path)?;
        if is_new {
            event_log
                .write(&LogEntry::ConsoleSetup(Box::new(self.setup(console, niceness, slots)?)))?;
        }
        event_log.write(&LogEntry::Started)?;
        let (log, level) = match &self.own_logs {
            Some(folder) => {
                let name = self.population.consoles[console as usize].name(&self.scenario);
                let path = folder.join(format!("{name}.log"));
                (
                    Stdio::from(std::fs::File::options().append(true).create(true).open(path)?),
                    "tidecast=debug",
                )
            }
            None => (self.shared_log.stdio()?, "off"),
        };
        Process::spawn(child::command(Part::Console, &path, log).env("TIDECAST_LOG", level))
    }

    fn setup(&self, number: u32, niceness: i32, slots: &DecodeSlots) -> io::Result<ConsoleSetup> {
        let console = &self.population.consoles[number as usize];
        let (name, object) = (console.name(&self.scenario), &self.scenario.objects[console.object]);
        let mut profile = self.profile.clone();
        profile.network = self.fabric.console_network(number as usize);
        let stalls = self.scenario.events.iter().any(|event| event.action == Action::StallReader);
        let console_cores = NonZero::new(CONSOLE_CORES.min(cores())).unwrap_or(ONE);
        Ok(ConsoleSetup {
            profile,
            token: self.tokens.issue(&name, TOKEN_LIFE),
            object: object.name.clone(),
            lacks: console.lacks,
            multicast: self.multicast,
            is_behind_repeater: self.scenario.crowds[console.crowd].repeater,
            niceness,
            // In a large crowd, more threads would only wait for each other.
            decoding_threads: if self.own.len() <= CONSOLE_CORES * cores() {
                console_cores
            } else {
                ONE
            },
            decode_slots: DecodeSlots { own: number as usize, ..slots.clone() },
            drive: console.drive(&self.scenario),
            precoded: self.precoded[console.object].clone(),
            expected: match &object.file {
                Some(file) => ExpectedBytes::File(std::path::absolute(file)?),
                None => ExpectedBytes::Seeded {
                    seed: self.scenario.seed,
                    size: object.size,
                    filled: object.filled,
                },
            },
            copy: self.copies.as_ref().map(|folder| folder.join(name.as_str())),
            stall_file: stalls.then(|| self.stall_file(number)),
        })
    }
}

/// Has the kernel load this thread's children at the same addresses. A processor predicts branches
/// by address, so each console then wakes to what the last one taught it.
fn share_addresses() {
    // Where this is not allowed, consoles only take more CPU.
    let _ = personality::get().and_then(|now| personality::set(now | Persona::ADDR_NO_RANDOMIZE));
}

/// Real consoles take no processor time from edges or the network. Each step of niceness divides
/// a process's weight by 1.25.
fn niceness(consoles: usize) -> i32 {
    let excess = consoles as f64 / cores() as f64 / CROWD_WEIGHT;
    (excess.log(1.25).ceil() as i32).clamp(0, 19)
}
