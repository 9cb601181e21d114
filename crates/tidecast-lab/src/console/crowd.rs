//! This host's whole consoles: when they start, what events do to them, and how they end.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use rustix::process::Signal;
use tidecast_report::RecoveryWatch;
use tidecast_report::record::ConsoleRecord;
use tidecast_report::scenario::{Action, Event};

use super::EAVESDROPPING;
use super::builder::RecordBuilder;
use super::event_log::{self, EventLog, LogEntry};
use super::launcher::{LaunchSetup, Launched, Launcher};
use crate::child::Process;
use crate::clock::Clock;
use crate::error::{At, Error};
use crate::play::Input;
use crate::progress::Progress;
use crate::usage::Memory;

/// Asking whether a console has ended takes a system call, and the lab makes one this often.
const REAP_SPACING: Duration = Duration::from_micros(250);

/// Past this, a delay of the lab's own making is worth a warning.
const LATE: Duration = Duration::from_secs(1);

pub(crate) struct Crowd {
    launch: Arc<LaunchSetup>,
    clock: Clock,
    /// Those yet to arrive, the last first.
    to_come: Vec<u32>,
    arrived: BTreeMap<u32, Console>,
    /// Those that have arrived and not ended.
    active: BTreeSet<u32>,
    reaped: Duration,
    launcher: Launcher,
}

struct Console {
    state: ProcessState,
    /// How many events of each kind are in force.
    kills: u32,
    pauses: u32,
    stalls: u32,
    killed_for_good: bool,
    revoked: Option<Duration>,
    locked_out_from: Option<u64>,
    cpu: Duration,
    builder: RecordBuilder,
    read_up_to: u64,
}

enum ProcessState {
    Starting,
    Running(Process),
    Dead,
    Ended(Duration),
}

impl Crowd {
    pub fn new(launch: LaunchSetup, clock: Clock, inputs: &mpsc::Sender<Input>) -> Self {
        let (mut own, launch) = (launch.own.clone(), Arc::new(launch));
        own.sort_by_key(|&console| {
            std::cmp::Reverse(launch.population.consoles[console as usize].arrives)
        });
        let launcher = Launcher::start(&launch, inputs);
        let (arrived, active) = Default::default();
        Self { launch, clock, to_come: own, arrived, active, reaped: Duration::ZERO, launcher }
    }

    pub fn next_arrival(&self) -> Option<Duration> {
        self.to_come
            .last()
            .map(|&console| self.launch.population.consoles[console as usize].arrives)
    }

    pub fn have_all_ended(&self) -> bool {
        self.to_come.is_empty() && self.active.is_empty()
    }

    pub fn start_arrivals(&mut self, now: Duration) {
        let population = &self.launch.population;
        while let Some(number) =
            self.to_come.pop_if(|next| population.consoles[*next as usize].arrives <= now)
        {
            let (scenario, console) =
                (&self.launch.scenario, &population.consoles[number as usize]);
            let release = scenario.objects[console.object].release_at;
            let builder = RecordBuilder::new(number, self.clock.zero, release)
                .watching(RecoveryWatch::new(scenario, console.line_bps));
            self.arrived.insert(number, Console::new(builder));
            self.active.insert(number);
            self.launcher.launch(number);
        }
    }

    pub fn launched(
        &mut self,
        Launched { console: number, process }: Launched,
    ) -> Result<(), Error> {
        let console = self.console(number);
        console.state = ProcessState::Running(process.to("start a console")?);
        self.settle(number)
    }

    /// Notices those that have ended, less often the more there are to ask about.
    pub fn reap_if_due(&mut self) {
        if self.clock.elapsed() >= self.reaped + REAP_SPACING * self.active.len() as u32 {
            self.reap();
        }
    }

    /// Notices those that have ended, and ends the revoked ones whose time is up.
    fn reap(&mut self) {
        let now = self.clock.elapsed();
        self.reaped = now;
        self.active.retain(|number| {
            let console = self.arrived.get_mut(number).expect("an active console has arrived");
            let heard_enough = console.revoked.is_some_and(|at| now >= at + EAVESDROPPING);
            let ended = matches!(&console.state, ProcessState::Running(process) if heard_enough || process.has_ended());
            if ended {
                console.stop(ProcessState::Ended(now));
            }
            !ended
        });
    }

    /// Those among `numbers` that are downloading now.
    pub fn downloading(&mut self, numbers: std::ops::Range<u32>) -> Vec<u32> {
        self.reap();
        let is_downloading = |console: &Console| {
            console.kills == 0
                && console.revoked.is_none()
                && matches!(console.state, ProcessState::Running(_))
        };
        self.active
            .range(numbers)
            .copied()
            .filter(|number| is_downloading(&self.arrived[number]))
            .collect()
    }

    /// Applies, or undoes, what an event does to consoles' processes.
    pub fn hit(&mut self, numbers: &[u32], event: &Event, undo: bool) -> Result<(), Error> {
        let now = self.clock.elapsed();
        let numbers =
            Vec::from_iter(numbers.iter().copied().filter(|it| self.arrived.contains_key(it)));
        let step = |count: &mut u32| *count = if undo { *count - 1 } else { *count + 1 };
        for &number in &numbers {
            let stall_file = self.launch.stall_file(number);
            let console = self.console(number);
            match event.action {
                Action::Kill { .. } => {
                    step(&mut console.kills);
                    console.killed_for_good |= event.lasts.is_none();
                    // All die at once, and are reaped afterwards.
                    if let ProcessState::Running(process) = &console.state {
                        let memory = Memory::of(process.pid()).map_or(0, |used| used.private);
                        process.signal(Signal::KILL);
                        self.note(number, &LogEntry::PrivateBytes(memory))?;
                    }
                }
                Action::Pause => step(&mut console.pauses),
                Action::StallReader => {
                    step(&mut console.stalls);
                    match console.stalls {
                        0 => fs::remove_file(&stall_file).at(&stall_file)?,
                        _ => fs::write(&stall_file, "").at(&stall_file)?,
                    }
                }
                Action::Revoke => {
                    console.revoked = Some(now);
                    self.note(number, &LogEntry::Revoked)?;
                }
                _ => return Ok(()),
            }
        }
        numbers.iter().try_for_each(|&number| self.settle(number))
    }

    /// Notes how many packets the consoles that want `object` sent while they waited for it.
    pub fn released(&mut self, object: usize, packets_sent: &[(u32, u64)]) {
        for &(number, packets) in packets_sent {
            if let Some(console) = self.arrived.get_mut(&number)
                && self.launch.population.consoles[number as usize].object == object
            {
                console.builder.waited_with(packets);
            }
        }
    }

    pub fn removal_confirmed(&mut self, number: u32, locked_out_from: u64) {
        if let Some(console) = self.arrived.get_mut(&number) {
            console.locked_out_from = Some(locked_out_from);
        }
    }

    /// Brings a console's process into line with the events in force.
    fn settle(&mut self, number: u32) -> Result<(), Error> {
        let now = self.clock.elapsed();
        let console = self.console(number);
        match &console.state {
            ProcessState::Running(_) if console.kills > 0 => {
                let for_good = console.killed_for_good;
                console.stop(if for_good { ProcessState::Ended(now) } else { ProcessState::Dead });
                if for_good {
                    self.active.remove(&number);
                }
                self.note(number, &LogEntry::Killed)?;
            }
            ProcessState::Running(process) => {
                process.signal(if console.pauses > 0 { Signal::STOP } else { Signal::CONT });
            }
            ProcessState::Dead if console.kills == 0 => {
                console.state = ProcessState::Starting;
                self.launcher.launch(number);
            }
            ProcessState::Starting | ProcessState::Dead | ProcessState::Ended(_) => {}
        }
        Ok(())
    }

    fn note(&self, number: u32, note: &LogEntry) -> Result<(), Error> {
        let path = self.launch.event_log(number);
        EventLog::open(&path).and_then(|event_log| event_log.write(note)).at(&path)
    }

    fn console(&mut self, number: u32) -> &mut Console {
        self.arrived.get_mut(&number).expect("only a console that has arrived is named")
    }

    /// Reads what is new in the event logs.
    pub fn progress(&mut self) -> Progress {
        let size = |&number: &u32| {
            self.launch.scenario.objects[self.launch.population.consoles[number as usize].object]
                .size
        };
        let mut progress = Progress {
            elapsed: self.clock.elapsed(),
            consoles: self.arrived.len() + self.to_come.len(),
            started: self.arrived.len(),
            wanted_bytes: self.arrived.keys().chain(&self.to_come).map(size).sum(),
            ..Progress::default()
        };
        for (number, console) in &mut self.arrived {
            if self.active.contains(number) || !console.builder.is_complete() {
                // An event log that can't be read is reported when the run ends.
                let _ = console.catch_up(&self.launch.event_log(*number));
            }
            progress.complete += usize::from(console.builder.is_complete());
            progress.members += usize::from(console.builder.is_member());
            progress.delivered_bytes += console.builder.received_bytes();
        }
        progress
    }

    /// Kills every console at once, before any sees the edges go.
    pub fn kill_all(&self) {
        for console in self.arrived.values() {
            if let ProcessState::Running(process) = &console.state {
                process.signal(Signal::KILL);
            }
        }
    }

    /// Ends every process, and gives the records as of `end`.
    pub fn finish(mut self, end: Duration) -> Result<Vec<ConsoleRecord>, Error> {
        let (mut records, mut decode_wait) = (Vec::new(), Duration::ZERO);
        for (number, mut console) in std::mem::take(&mut self.arrived) {
            let end = if let ProcessState::Ended(at) = console.state { at } else { end };
            console.stop(ProcessState::Ended(end));
            let path = self.launch.event_log(number);
            match console.catch_up(&path) {
                // The run ended while it waited to be started.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                result => result.at(&path)?,
            }
            decode_wait = decode_wait.max(console.builder.decode_wait);
            let mut record = console.builder.finish(end, console.killed_for_good);
            record.cpu = console.cpu;
            if let Some(revocation) = &mut record.revocation {
                revocation.locked_out_from = console.locked_out_from;
            }
            records.push(record);
        }
        let arrives = |number: u32| self.launch.population.consoles[number as usize].arrives;
        let lateness =
            records.iter().map(|record| record.start.saturating_sub(arrives(record.console)));
        if let Some(late) = lateness.max().filter(|&late| late > LATE) {
            tracing::warn!("this host fell {late:.1?} behind in starting its consoles");
        }
        if decode_wait > LATE {
            tracing::warn!(
                "this host has too few cores: a console waited {decode_wait:.1?} for its turn to \
                 decode, which counts in its stretch and its silence"
            );
        }
        Ok(records)
    }
}

impl Console {
    fn new(builder: RecordBuilder) -> Self {
        let (kills, pauses, stalls, killed_for_good, revoked, locked_out_from, cpu) =
            Default::default();
        Self {
            state: ProcessState::Starting,
            kills,
            pauses,
            stalls,
            killed_for_good,
            revoked,
            locked_out_from,
            cpu,
            builder,
            read_up_to: 0,
        }
    }

    fn stop(&mut self, next: ProcessState) {
        if let ProcessState::Running(process) = std::mem::replace(&mut self.state, next) {
            self.cpu += process.end().cpu;
        }
    }

    fn catch_up(&mut self, event_log: &std::path::Path) -> io::Result<()> {
        self.read_up_to = event_log::read(event_log, self.read_up_to, |at, note| {
            if let LogEntry::Received(bytes) = note {
                self.builder.holds(at, bytes);
            }
            self.builder.add(at, note);
        })?;
        Ok(())
    }
}
