//! Runs one scenario: steps the clock, applies the faults, and waits for everything to end.

mod faults;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use tidecast_fabric::{DriveCounters, LineCounters, LinkCounters};
use tidecast_receiver::LineMemory;
use tidecast_sender::stats::{Stats, StatsSnapshot};
use tidecast_wire::time::Time;

use crate::check::Checks;
use crate::console::{Console, Fate};
use crate::edge::Edge;
use crate::forger::Forger;
use crate::hostile::Hostile;
use crate::ledger::{Bookkeeper, Ledger};
use crate::log::Log;
use crate::network::Network;
use crate::object::Object;
use crate::relay::Relay;
use crate::{Breach, Intake, Mode, Scenario, Second};

/// What every machine's clock reads when a run begins.
pub(crate) const START: Time = Time(Duration::from_secs(1000));
pub(crate) const TICK: Duration = Duration::from_millis(5);
/// Once faults have healed, a download may take this many times its slowest line's need, and this
/// much longer.
const TO_COMPLETE: (f64, Duration) = (3.0, Duration::from_secs(30));
/// Once consoles have gone, an edge has this long to forget them: an idle timeout, the grace for
/// orphans and a channel's linger, with a margin.
const TO_FORGET: Duration = Duration::from_secs(30);

/// What came of a run.
#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    /// How long each honest console took, unless it was revoked.
    pub took: Vec<Option<Duration>>,
    /// How long each took to get the last row or block that it was sent.
    pub received: Vec<Duration>,
    /// How many decodes lacked rows, and how many gave wrong bytes.
    pub failed_decodes: (usize, usize),
    /// How many channel packets were sent again under the same key and number.
    pub sealed_twice: u64,
    /// The simulated time.
    pub lasted: Duration,
    /// The last figures of each edge process.
    pub stats: Vec<StatsSnapshot>,
    /// How many finished downloads those processes have counted.
    pub counted: u64,
    /// What each console's line had carried when the last download ended.
    pub lines: Vec<LineCounters>,
    /// The same for the backbone, if that is the only link.
    pub backbone: LineCounters,
    /// The same for each link of a tree.
    pub links: Vec<LinkCounters>,
    /// What each console's line had carried when it finished.
    pub own_lines: Vec<LineCounters>,
    /// What each console would tell its next download of its line.
    pub memories: Vec<Option<LineMemory>>,
    /// What each console's drive had served when it finished.
    pub drives: Vec<DriveCounters>,
    /// The longest that any console went with no block and no refusal.
    pub longest_silence: Duration,
    /// The consoles that ever left a channel for want of its next key.
    pub missed_a_key: Vec<usize>,
    /// What was offered to the shared link, in each second.
    pub traffic: Vec<Second>,
    /// What each console took in, in each second.
    pub intake: Vec<Vec<Intake>>,
    /// Where each console's time went. Only a run in [`Mode::Measured`] has any.
    pub ledgers: Vec<Ledger>,
    /// The bytes of blocks that each console was sent.
    pub blocks_sent: Vec<u64>,
    /// How many TLS handshakes consoles began, for tunnels.
    pub tunnel_handshakes: usize,
    /// How long each wanted range took, console by console.
    pub wants: Vec<Duration>,
    /// How many refusals consoles reported.
    pub refusals: usize,
    /// How many tokens were renewed.
    pub renewals: usize,
    /// A hash of every channel packet, QUIC datagram's length and delivered block, and their times.
    pub digest: u64,
    /// The first breach of each kind. Only a run in [`Mode::Measured`] gets this far with any.
    pub breaches: Vec<Breach>,
}

/// What every machine in a run shares.
pub(crate) struct Surroundings<'a> {
    pub now: Time,
    pub scenario: &'a Scenario,
    pub objects: &'a [Arc<Object>],
    pub network: Network,
    pub checks: Checks<'a>,
}

struct World<'a> {
    around: Surroundings<'a>,
    log: Log,
    forger: Forger,
    edges: Vec<Edge>,
    relay: Option<Relay>,
    consoles: Vec<Console>,
    hostile: Vec<Hostile>,
    bookkeeper: Option<Bookkeeper>,
    /// When faults have yet to begin or heal, the soonest last.
    agenda: Vec<(Duration, usize)>,
    /// The faults in force.
    active: BTreeSet<usize>,
    /// The edge that each fault of a sender has hit.
    senders: BTreeMap<usize, usize>,
    breaches: Vec<Breach>,
}

/// Runs a scenario to its end or its first breach. With `trace`, it prints what happens.
pub fn run(scenario: &Scenario, trace: bool) -> Result<Outcome, Breach> {
    let objects = Object::all(scenario);
    let mut world = World::new(scenario, &objects, trace);

    // With a limit on connections, consoles take turns, and hostile ones must first give way.
    let limited = scenario.limits.connections < u64::MAX;
    let turns = if limited { scenario.customers.len() as u32 } else { 1 };
    let need = 8.0 * scenario.length as f64 / scenario.provider.slowest_line_bps as f64;
    let healed = START + scenario.healed();
    let deadline = match scenario.mode {
        Mode::Checked => {
            healed + (Duration::from_secs_f64(need * TO_COMPLETE.0) + TO_COMPLETE.1) * turns
        }
        Mode::Measured { until } => START + until,
    };
    while let Some(console) = world.consoles.iter().position(|console| console.fate.is_none()) {
        if world.around.now > deadline {
            world.judge(Err(Breach::Incomplete { console }))?;
            break;
        }
        if limited && world.around.now > healed {
            world.hostile.clear();
        }
        world.tick()?;
    }

    let ledgers = world.bookkeeper.take().map(|it| it.close(&world.consoles, &mut world.around));
    let lines = world.around.network.homes.counters();
    world.hostile.clear();
    let deadline = world.around.now + TO_FORGET;
    while scenario.is_checked()
        && let Err(breach) = world.around.checks.leftovers.verdict(world.around.now, &world.edges)
    {
        if world.around.now > deadline.max(healed + TO_FORGET) {
            return Err(breach);
        }
        world.tick()?;
    }
    let took = |console: &Console| match console.fate {
        Some(Fate::Complete(took)) => Some(took),
        _ => None,
    };
    let (backbone, links) = world.around.network.links.counters();
    Ok(Outcome {
        took: world.consoles.iter().map(took).collect(),
        received: world.consoles.iter().map(|console| console.received).collect(),
        failed_decodes: (
            world.consoles.iter().map(|console| console.short_decodes).sum(),
            world.consoles.iter().map(|console| console.spoiled_decodes).sum(),
        ),
        sealed_twice: world.around.checks.nonces.sealed_twice,
        lasted: world.around.now - START,
        stats: world.edges.iter().flat_map(|edge| &edge.stats).map(|s| s.snapshot()).collect(),
        counted: counted(world.edges.iter().flat_map(|edge| &edge.stats), world.around.now),
        lines,
        backbone,
        links,
        own_lines: world.consoles.iter().map(|console| console.line).collect(),
        memories: world.consoles.iter().map(Console::line_memory).collect(),
        drives: world.consoles.iter().map(|console| console.drive).collect(),
        longest_silence: world.around.checks.silence.longest,
        missed_a_key: (0..world.consoles.len())
            .filter(|&c| world.consoles[c].missed_a_key)
            .collect(),
        traffic: world.around.network.traffic.0,
        intake: world.consoles.iter().map(|console| console.intake.clone()).collect(),
        ledgers: ledgers.unwrap_or_default(),
        blocks_sent: world.around.checks.blocks_sent.clone(),
        tunnel_handshakes: world.consoles.iter().map(|console| console.streams.handshakes).sum(),
        wants: world
            .consoles
            .iter()
            .flat_map(|console| console.application.wants.clone())
            .collect(),
        refusals: world.consoles.iter().map(|console| console.refusals).sum(),
        renewals: world.consoles.iter().map(|console| console.application.renewals).sum(),
        digest: world.around.checks.digest(),
        breaches: world.breaches,
    })
}

impl<'a> World<'a> {
    fn new(scenario: &'a Scenario, objects: &'a [Arc<Object>], trace: bool) -> Self {
        let titles: Vec<_> = (0..).zip(objects).map(|(nth, o)| o.title(scenario, nth)).collect();
        let (title, honest) = (&titles[0], scenario.customers.len());
        let checks = Checks::new(scenario, objects, &titles, trace);
        let ends =
            (0..).zip(&scenario.faults).flat_map(|(id, f)| [(f.at, id), (f.at + f.lasts, id)]);
        let mut agenda: Vec<_> = ends.collect();
        agenda.sort_unstable_by(|a, b| b.cmp(a));
        checks.trace(START, format_args!("{scenario:?}\n{:?}", title.plan));
        let vices = (honest..).zip(&scenario.hostile);
        Self {
            around: Surroundings {
                now: START,
                scenario,
                objects,
                network: Network::new(scenario),
                checks,
            },
            forger: Forger::new(scenario),
            log: Log::new(scenario, &titles),
            edges: (0..scenario.edges).map(|index| Edge::new(scenario, index)).collect(),
            relay: scenario.relay_bps.map(|_| Relay::new(scenario)),
            consoles: (0..honest).map(|index| Console::new(scenario, index)).collect(),
            hostile: vices.map(|(index, vice)| Hostile::new(scenario, index, *vice)).collect(),
            bookkeeper: (!scenario.is_checked()).then(|| Bookkeeper::new(scenario, &titles)),
            agenda,
            active: BTreeSet::new(),
            senders: BTreeMap::new(),
            breaches: Vec::new(),
        }
    }

    fn tick(&mut self) -> Result<(), Breach> {
        self.around.now += TICK;
        self.play_faults();
        let around = &mut self.around;
        around.network.advance(around.now);
        let replicas = self.edges.iter_mut().map(|edge| {
            let process = edge.process.as_mut().filter(|_| !edge.ailments.frozen)?;
            Some((&mut process.replica, edge.ailments.lag))
        });
        self.log.step(&mut replicas.collect::<Vec<_>>(), around);
        let now = around.now;
        in_turn(&mut self.edges, now).for_each(|e| e.step(&mut self.log, &mut self.forger, around));
        self.relay.iter_mut().for_each(|relay| relay.step(around));
        let listeners = around.network.listeners.iter_mut().zip(&self.edges);
        listeners.for_each(|(listener, edge)| *listener = edge.listener());
        around.network.carry(now);
        in_turn(&mut self.consoles, now).for_each(|console| console.step(around));
        self.hostile.iter_mut().for_each(|hostile| hostile.step(around));
        self.bookkeeper.iter_mut().for_each(|it| it.step(&self.consoles, around));

        let reachable = |(index, edge): (usize, &Edge)| {
            edge.is_running() && !around.network.stranded.contains(&index)
        };
        if self.edges.iter().enumerate().any(reachable) {
            for (index, _) in self.consoles.iter().enumerate().filter(|(_, c)| c.is_waiting()) {
                let waited = around.checks.silence.waited(index, around.now, TICK);
                around.checks.record(waited);
            }
        }
        let verdict = around.checks.verdict();
        self.judge(verdict)
    }

    /// Ends a checked run at a breach. A measured one lists it, and goes on.
    fn judge(&mut self, verdict: Result<(), Breach>) -> Result<(), Breach> {
        match verdict {
            Err(breach) if !self.around.scenario.is_checked() => {
                if self.breaches.iter().all(|known| discriminant(known) != discriminant(&breach)) {
                    self.breaches.push(breach);
                }
                Ok(())
            }
            verdict => verdict,
        }
    }
}

/// All of them, with another going first in each step of the clock. In a fixed order, the last
/// would never get a packet into a queue that is overfull.
fn in_turn<T>(machines: &mut [T], now: Time) -> impl Iterator<Item = &mut T> {
    let step = (now.0.as_nanos() / TICK.as_nanos()) as f64;
    // Multiples of the golden ratio keep in step with no channel's pace.
    let first = (step * 0.618_033_988_749_895).fract() * machines.len() as f64;
    let (later, sooner) = machines.split_at_mut(first as usize);
    sooner.iter_mut().chain(later)
}

/// The finished downloads in the union of some processes' sets.
fn counted<'a>(processes: impl Iterator<Item = &'a Arc<Stats>>, now: Time) -> u64 {
    let records = processes.flat_map(|stats| stats.take_batch(now).records);
    BTreeSet::from_iter(records.map(|record| record.id)).len() as u64
}
