//! One host's part of a run, from its edges' start to its record.

mod events;

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidecast_edge::StatsSnapshot;
use tidecast_report::scenario::{Action, Disk};
use tidecast_report::{Population, Record, Scenario};
use tidecast_wire::network_map::NetworkMap;

use crate::clock::Clock;
use crate::console::{Crowd, LaunchSetup, Launched};
use crate::edges::Edges;
use crate::error::{At, Error};
use crate::exchange::{Exchange, Fact};
use crate::fabric::FabricNode;
use crate::objects::Source;
use crate::operator::Operator;
use crate::progress::Progress;
use crate::relays::Relays;
use crate::usage::HostLoad;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// One edge that keeps crashing must not fill the record.
const MAX_VOID_REASONS: usize = 16;

/// What the lab's other threads have to say to the one that plays.
pub(crate) enum Input {
    Launched(Launched),
    Heard(Fact),
    FleetUp,
    Stats(u16, Box<StatsSnapshot>),
    Leader {
        event: usize,
        edge: u16,
    },
    RemovalConfirmed {
        event: usize,
        locked_out_from: u64,
    },
    /// Something that makes the run void.
    Trouble(String),
    Interrupted,
}

/// All that is running before time 0.
pub(crate) struct Host {
    pub scenario: Arc<Scenario>,
    pub population: Arc<Population>,
    pub map: NetworkMap,
    pub record: Record,
    /// By object. Only host 0 publishes.
    pub sources: Vec<Source>,
    pub operator: Operator,
    pub edges: Edges,
    pub relays: Relays,
    pub node: FabricNode,
    pub exchange: Exchange,
    pub inputs: mpsc::Receiver<Input>,
}

/// Something that is due at a set time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    // An event that ends as another begins ends first.
    Undo(usize),
    Publish(usize),
    Release(usize),
    Event(usize),
    /// By now the other hosts should have said whom an event hits.
    GiveUp(usize),
    Check,
}

struct Player {
    // Consoles end first: their log waits for them.
    crowd: Crowd,
    host: Host,
    clock: Clock,
    timers: std::collections::BTreeSet<(Duration, Timer)>,
    /// Events that wait for the hosts' counts, and this host's consoles that they could hit.
    candidates: BTreeMap<usize, Vec<u32>>,
    /// Counts that came before this host's clock reached their event.
    event_counts: BTreeMap<usize, Vec<u32>>,
    load: HostLoad,
    told_finished: bool,
    over: bool,
}

impl Host {
    pub fn play(
        mut self,
        launch: LaunchSetup,
        inputs: &mpsc::Sender<Input>,
        mut progress: Option<&mut dyn FnMut(Progress)>,
    ) -> Result<Record, Error> {
        let clock = self.await_time_zero().inspect_err(|error| {
            self.exchange.tell(Fact::Failed(format!("on host {}, {error}", self.record.host)));
        })?;
        self.record.time_zero = clock.unix_second;
        for object in self.scenario.objects.iter().filter(|_| self.record.host == 0) {
            if let Some(at) = object.release_at {
                self.operator
                    .schedule_release(object.name.clone(), clock.unix_second + at.as_secs());
            }
        }
        self.node.start_consoles(clock)?;
        std::thread::sleep(clock.zero - tidecast_net::now());
        self.edges.measure(None);
        self.relays.start_rest()?;
        self.operator.watch(self.edges.own());
        let events = self
            .scenario
            .events
            .iter()
            .enumerate()
            .map(|(index, event)| (event.at, Timer::Event(index)));
        let objects = self.scenario.objects.iter().take(self.sources.len()).enumerate();
        let publications =
            objects.filter_map(|(index, object)| Some((object.publish_at?, Timer::Publish(index))));
        let objects = self.scenario.objects.iter().enumerate();
        let releases =
            objects.filter_map(|(index, object)| Some((object.release_at?, Timer::Release(index))));
        let timers = events.chain(publications).chain(releases);
        let timers = timers.chain([(CHECK_INTERVAL, Timer::Check)]).collect();
        let crowd = Crowd::new(launch, clock, inputs);
        let (candidates, event_counts, told_finished, over) = Default::default();
        let mut play = Player {
            crowd,
            host: self,
            clock,
            timers,
            candidates,
            event_counts,
            load: HostLoad::default(),
            told_finished,
            over,
        };
        while !play.over {
            if let Err(error) = play.step(&mut progress) {
                play.void(error.to_string());
                break;
            }
        }
        play.finish()
    }

    fn find_crashes(&mut self) -> Result<Vec<String>, Error> {
        Ok([self.edges.find_crashes()?, self.relays.find_crashes()?].concat())
    }

    fn uses_old_disks(&self) -> bool {
        self.scenario.events.iter().any(|event| event.action == Action::Kill { disk: Disk::Old })
    }

    fn await_time_zero(&mut self) -> Result<Clock, Error> {
        if self.record.host == 0 {
            let objects = self.scenario.objects.iter().cloned().zip(self.sources.iter().cloned());
            self.operator.bring_up(
                self.map.clone(),
                objects.filter(|(object, _)| object.publish_at.is_none()).collect(),
            );
        }
        let mut is_in_head_start = false;
        loop {
            match self.inputs.recv_timeout(CHECK_INTERVAL) {
                Ok(Input::FleetUp) => self.exchange.tell(Fact::FleetUp),
                Ok(Input::Heard(Fact::FleetUp)) => is_in_head_start = true,
                Ok(Input::Heard(Fact::TimeZero(second))) => {
                    return Clock::starting_at(second, self.record.run.hosts as usize);
                }
                Ok(Input::Trouble(problem) | Input::Heard(Fact::Failed(problem))) => {
                    return Err(Error::Start(problem));
                }
                Ok(Input::Interrupted) => return Err(Error::Interrupted),
                _ => {}
            }
            if is_in_head_start && self.relays.give_head_start(|| self.operator.status())? {
                is_in_head_start = false;
                if self.uses_old_disks() {
                    self.edges.snapshot_disks()?;
                    self.relays.snapshot_disks()?;
                }
                self.exchange.tell(Fact::Ready);
            }
            if let Some(crash) = self.find_crashes()?.pop() {
                return Err(Error::Start(crash));
            }
        }
    }
}

impl Player {
    /// Does what is due, or waits for the next thing to happen.
    fn step(&mut self, progress: &mut Option<&mut dyn FnMut(Progress)>) -> Result<(), Error> {
        let (now, limit) = (self.clock.elapsed(), self.host.scenario.time_limit);
        if now >= limit {
            self.over = true;
            return Ok(());
        }
        self.crowd.start_arrivals(now);
        let (due, timer) = *self.timers.first().expect("a check is always to come");
        if due > now {
            let wake = self.crowd.next_arrival().unwrap_or(limit).min(due).min(limit);
            let input = self.host.inputs.recv_timeout(wake.saturating_sub(now));
            return input.map_or(Ok(()), |input| self.handle(input));
        }
        self.timers.pop_first();
        match timer {
            Timer::Event(event) => self.find_targets(event)?,
            Timer::Undo(event) => self.undo(event)?,
            Timer::GiveUp(event) => self.give_up(event),
            Timer::Publish(index) => {
                let Host { operator, scenario, sources, .. } = &self.host;
                operator.publish(scenario.objects[index].clone(), sources[index].clone());
            }
            Timer::Release(object) => self.crowd.released(object, &self.host.node.packets_sent()?),
            Timer::Check => {
                let summarised = self.check(due)?;
                if let Some(progress) = progress {
                    let backbone_bytes = self.host.node.backbone_bytes()?;
                    progress(Progress { backbone_bytes, ..self.crowd.progress() + summarised });
                }
                let checks = self.clock.elapsed().div_duration_f64(CHECK_INTERVAL) as u32;
                self.timers.insert((CHECK_INTERVAL * (checks + 1), Timer::Check));
            }
        }
        Ok(())
    }

    fn handle(&mut self, input: Input) -> Result<(), Error> {
        match input {
            Input::Launched(launched) => self.crowd.launched(launched)?,
            Input::Stats(edge, stats) => self.host.edges.note_stats(edge, *stats),
            Input::Leader { event, edge } => {
                self.host.exchange.tell(Fact::EdgeWas { event, edge: Some(edge) })
            }
            Input::RemovalConfirmed { event, locked_out_from } => {
                self.removal_confirmed(event, locked_out_from)
            }
            Input::Heard(Fact::Counts { event, counts }) => self.host_counts(event, counts)?,
            Input::Heard(Fact::EdgeWas { event, edge }) => {
                self.begin(event, edge.into_iter().collect(), Vec::new())?
            }
            Input::Heard(Fact::Over) => self.over = true,
            // The others can play on without host 0, up to an event that needs it.
            Input::Heard(Fact::Failed(problem)) => tracing::warn!("{problem}"),
            Input::Heard(_) | Input::FleetUp => {}
            Input::Trouble(problem) => self.void(problem),
            Input::Interrupted => return Err(Error::Interrupted),
        }
        Ok(())
    }

    /// Returns how the summary consoles are doing.
    fn check(&mut self, due: Duration) -> Result<Progress, Error> {
        self.host.edges.measure(Some(due.saturating_sub(CHECK_INTERVAL).as_secs() as usize));
        for crash in self.host.find_crashes()? {
            self.void(crash);
        }
        let (summarised, have_ended) = self.host.node.check()?;
        self.load.measure(due).to("read the processors' load")?;
        self.crowd.reap_if_due();
        if !self.told_finished && have_ended && self.crowd.have_all_ended() {
            self.told_finished = true;
            self.host.exchange.tell(Fact::Finished);
        }
        Ok(summarised)
    }

    fn void(&mut self, reason: String) {
        tracing::warn!("{reason}");
        let reasons = &mut self.host.record.void;
        if reasons.len() < MAX_VOID_REASONS && !reasons.contains(&reason) {
            reasons.push(reason);
        }
    }

    fn finish(self) -> Result<Record, Error> {
        let Self { mut crowd, mut host, clock, load, .. } = self;
        for (object, _) in host
            .scenario
            .objects
            .iter()
            .enumerate()
            .filter(|(_, object)| object.release_at.is_some_and(|at| at > clock.elapsed()))
        {
            crowd.released(object, &host.node.packets_sent()?);
        }
        let mut record = host.record;
        record.ended = clock.elapsed();
        (record.peak_load, record.peak_stolen) = (load.busy.peak(), load.stolen.peak());
        crowd.kill_all();
        host.exchange.tell(Fact::Over);
        drop(host.operator);
        host.edges.measure(Some(record.ended.as_secs() as usize));
        let measured = host.node.finish(clock, record.ended, record.events.clone());
        record.edges = host.edges.finish();
        // A console whose start was under way is killed with its message.
        drop(host.inputs);
        record.consoles = crowd.finish(record.ended)?;
        match measured {
            Ok(measured) => measured.add_to(&mut record, &host.scenario, clock),
            Err(error) => record.void.push(error.to_string()),
        }
        host.relays.finish(&mut record.relays);
        Ok(record)
    }
}
