//! Where each console's time goes, in a measured run.
//!
//! It reads no state of a console or an edge, so it stays true when their controllers change. It has the scenario, the
//! groups that are joined, the layers that edges say are open, the fate of each packet and the bytes that were needed.

mod entry;
mod layers;
mod sample;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::Title;
use tidecast_wire::time::Time;

pub use self::entry::{Entries, Entry};
use self::layers::{Channel, Layers};
use self::sample::Sample;
use crate::conditions::Conditions;
use crate::console::{Console, Fate};
use crate::network::Meter;
use crate::world::{START, Surroundings, TICK};

const INTERVAL: Duration = Duration::from_millis(100);
/// Neighbours' rates are averaged over about this long, since videos come in bursts.
const NEIGHBOURS_MEMORY: Duration = Duration::from_secs(2);
/// What a console is charged as [`Entry::Start`] until data is sent to it.
const OF_STARTING: [Entry; 5] =
    [Entry::Titles, Entry::Closed, Entry::Gaps, Entry::Unjoined, Entry::Silent];

/// One console's time, in seconds of its line.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ledger {
    /// What the title's bare bytes took, at the line's rate when each came.
    pub bare_seconds: f64,
    /// The rest of its time.
    pub lost: Entries,
}

pub(crate) struct Bookkeeper {
    layers: Layers,
    accounts: Vec<Account>,
    /// For each link, its neighbours' bytes so far and their recent rate.
    neighbours: Vec<(u64, f64)>,
    last_sample: Time,
}

struct Account {
    ledger: Ledger,
    /// What it has lost since it last got a byte that it needed. If it gets no more, that was its finish.
    since_useful: Entries,
    /// How long after its arrival it has been charged for.
    charged: Duration,
    /// The bytes of the title that it has.
    useful_bytes: u64,
    has_started: bool,
    /// The channel that it last joined.
    channel: Channel,
    joined_bps: f64,
    /// The gateway's count of changes when that was worked out.
    joined_version: u64,
    /// What its layers should have brought since the last sample.
    joined_bits: f64,
}

/// What one link carries for consoles, in bits a second.
#[derive(Clone, Default)]
struct Load {
    channels: BTreeMap<Channel, f64>,
    unicast: f64,
}

/// What all the samples of one moment share.
struct Moment {
    seconds: f64,
    conditions: Conditions,
    loads: Vec<Load>,
    /// Each console's fair share of its line.
    shares: Vec<f64>,
}

impl Bookkeeper {
    pub fn new(scenario: &crate::Scenario, titles: &[Arc<Title>]) -> Self {
        let account = |customer: &crate::Customer| Account {
            ledger: Ledger::default(),
            since_useful: Entries::default(),
            charged: Duration::ZERO,
            useful_bytes: 0,
            has_started: false,
            channel: Channel { title: customer.title, index: 0 },
            joined_bps: 0.0,
            joined_version: 0,
            joined_bits: 0.0,
        };
        Self {
            layers: Layers::new(titles),
            accounts: scenario.customers.iter().map(account).collect(),
            neighbours: vec![(0, 0.0); scenario.links.len().max(1)],
            last_sample: START,
        }
    }

    /// Call it after each step of the clock.
    pub fn step(&mut self, consoles: &[Console], around: &mut Surroundings<'_>) {
        for (index, (account, console)) in self.accounts.iter_mut().zip(consoles).enumerate() {
            account.joined_bits += account.joined_bps * TICK.as_secs_f64();
            if std::mem::replace(&mut account.joined_version, console.group_changes)
                == console.group_changes
            {
                continue;
            }
            account.joined_bps = 0.0;
            let groups = around.network.homes.of(index).groups(index);
            for layer in groups.filter_map(|group| self.layers.on(group)) {
                account.channel = layer.channel;
                account.joined_bps += layer.rate_bps;
            }
        }
        if around.now - self.last_sample >= INTERVAL {
            self.sample(consoles, around);
        }
    }

    /// Charges what is left, and gives each console's ledger.
    pub fn close(mut self, consoles: &[Console], around: &mut Surroundings<'_>) -> Vec<Ledger> {
        if around.now > self.last_sample {
            self.sample(consoles, around);
        }
        let close =
            |(Account { mut ledger, since_useful, charged, .. }, console): (_, &Console)| {
                match console.fate {
                    // A drive may go on checking the file after the run has ended.
                    Some(Fate::Complete(took)) => {
                        ledger.lost[Entry::Finish] +=
                            since_useful.total() + (took - charged).as_secs_f64()
                    }
                    _ => ledger.lost.add(&since_useful, 1.0),
                }
                ledger
            };
        self.accounts.into_iter().zip(consoles).map(close).collect()
    }

    fn sample(&mut self, consoles: &[Console], around: &mut Surroundings<'_>) {
        let began = std::mem::replace(&mut self.last_sample, around.now);
        let (scenario, now) = (around.scenario, around.now - START);
        let seconds = (around.now - began).as_secs_f64();
        let meters = around.network.take_meters();
        let uncharged = Vec::from_iter(consoles.iter().enumerate().map(|(index, console)| {
            let lasted = now.saturating_sub(scenario.customers[index].arrives);
            let lasted = match console.fate {
                Some(Fate::Complete(took)) => lasted.min(took),
                _ => lasted,
            };
            lasted - self.accounts[index].charged
        }));
        let conditions = Conditions::at(scenario, now.as_secs_f64() - seconds / 2.0);
        let moment = Moment {
            seconds,
            loads: self.loads(&meters, seconds, around),
            shares: conditions.shares(scenario, |console| !uncharged[console].is_zero()),
            conditions,
        };
        self.note_neighbours(seconds, around);
        for (index, span) in uncharged.into_iter().enumerate().filter(|(_, it)| !it.is_zero()) {
            let length = scenario.length_of(scenario.customers[index].title);
            let useful_bytes = consoles[index].needed_bytes.min(length);
            let gained = useful_bytes - self.accounts[index].useful_bytes;
            let bps = |bytes: u64| 8.0 * bytes as f64 / span.as_secs_f64();
            let meter = &meters[index];
            let sample = Sample {
                unwanted: bps(meter.unwanted),
                joined: self.accounts[index].joined_bits / span.as_secs_f64(),
                multicast: bps(meter.multicast),
                unicast: bps(meter.unicast),
                crossed: bps(meter.crossed),
                arrived: bps(meter.arrived),
                useful: bps(gained),
                ..self.limits(index, &consoles[index], meter, &moment, around)
            };
            self.accounts[index].useful_bytes = useful_bytes;
            self.accounts[index].charge(&sample, span);
        }
    }

    /// A sample with only its limits filled in.
    fn limits(
        &self,
        index: usize,
        console: &Console,
        meter: &Meter,
        Moment { seconds, conditions, loads, shares }: &Moment,
        around: &Surroundings<'_>,
    ) -> Sample {
        let (channel, home) = (self.accounts[index].channel, &conditions.homes[index]);
        let least = |room: &dyn Fn(usize) -> f64| {
            let path = around.scenario.path_up(around.scenario.customers[index].link);
            path.map(room).fold(f64::MAX, f64::min)
        };
        let beside_neighbours = |link: usize| conditions.links[link].0 - self.neighbours[link].1;
        let others = |link: usize| {
            let channels = loads[link].channels.iter().filter(|(it, _)| **it != channel);
            let own_unicast = 8.0 * meter.unicast as f64 / seconds;
            channels.map(|(_, bps)| bps).sum::<f64>() + loads[link].unicast - own_unicast
        };
        let status = around.checks.statuses[index].as_ref();
        let status = status.filter(|it| usize::from(channel.index) < it.open_layers.len());
        let open = status.into_iter().flat_map(|status| status.open(channel.index).iter());
        let layout = around.objects[channel.title].layout();
        Sample {
            line: home.line_bps,
            cap: if home.runs { console.cap_bps() } else { 0.0 },
            share: shares[index],
            link: least(&|link| conditions.links[link].0),
            beside_neighbours: least(&beside_neighbours),
            beside_titles: least(&|link| beside_neighbours(link) - others(link)),
            open: self.layers.rates(channel.title, open),
            payload_share: 8.0 * layout.symbol_size() as f64 / layout.packet_bits() as f64,
            ..Sample::default()
        }
    }

    fn loads(&self, meters: &[Meter], seconds: f64, around: &Surroundings<'_>) -> Vec<Load> {
        let scenario = around.scenario;
        let mut loads = vec![Load::default(); self.neighbours.len()];
        // A group is joined for several sources, and crosses a link once for all the homes below.
        let crossings = around
            .network
            .homes
            .groups_by_link()
            .flat_map(|(group, link)| scenario.path_up(link).map(move |link| (group, link)));
        for (group, link) in BTreeSet::from_iter(crossings) {
            if let Some(layer) = self.layers.on(group) {
                *loads[link].channels.entry(layer.channel).or_default() += layer.rate_bps;
            }
        }
        for (customer, meter) in scenario.customers.iter().zip(meters) {
            for link in scenario.path_up(customer.link) {
                loads[link].unicast += 8.0 * meter.unicast as f64 / seconds;
            }
        }
        loads
    }

    fn note_neighbours(&mut self, seconds: f64, around: &Surroundings<'_>) {
        for (link, (bytes, rate_bps)) in self.neighbours.iter_mut().enumerate() {
            let before = std::mem::replace(bytes, around.network.links.neighbour_bytes(link));
            let bits = 8.0 * (*bytes - before) as f64;
            *rate_bps += (bits - *rate_bps * seconds) / NEIGHBOURS_MEMORY.as_secs_f64();
        }
    }
}

impl Account {
    fn charge(&mut self, sample: &Sample, span: Duration) {
        let mut charges = sample.charges();
        self.has_started |= sample.multicast + sample.unicast > 0.0;
        for entry in OF_STARTING.into_iter().filter(|_| !self.has_started) {
            charges[Entry::Start] += std::mem::take(&mut charges[entry]);
        }
        let seconds_per_bps = span.as_secs_f64() / sample.line;
        self.since_useful.add(&charges, seconds_per_bps);
        if sample.useful > 0.0 {
            self.ledger.bare_seconds += sample.useful * seconds_per_bps;
            self.ledger.lost.add(&std::mem::take(&mut self.since_useful), 1.0);
        }
        self.charged += span;
        self.joined_bits = 0.0;
    }
}

impl Ledger {
    /// Each entry as stretch, for a console whose line needs `line_seconds`. They add up to its stretch less one.
    ///
    /// Every other delay also prolongs the time in which the home has its share, so that part goes to the delay.
    pub(crate) fn stretches(&self, line_seconds: f64) -> Entries {
        let mut lost = self.lost;
        lost[Entry::LaterLine] = self.bare_seconds - line_seconds;
        let home = std::mem::take(&mut lost[Entry::Home]);
        let without_home = line_seconds + lost.total();
        let slowed = 1.0 + home / without_home;
        let mut stretches = Entries::default();
        stretches.add(&lost, slowed / line_seconds);
        stretches[Entry::Home] = slowed - 1.0;
        stretches
    }
}
