//! Draws a fleet, an object, a crowd and its troubles from a seed.

use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidecast_fabric::{Change, LineKind, ScaledDrive, edge_address};
use tidecast_receiver::LineMemory;
use tidecast_sender::Limits;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::Name;
use tidecast_wire::network_map::{Link, LinkIndex, NetworkMap};

use crate::network::{console_address, in_ipv6};
use crate::object::title_name;
use crate::{Disk, Fault, Firewall, LostTail, Meddling, Sabotage, Trouble, Vice};

/// Lines are slow so that a download lasts several key epochs and still costs few packets.
const PROVIDERS: [Provider; 3] = [provider(1, 4, 100), provider(2, 2, 100), provider(1, 8, 24)];
/// Lengths around the edges of a symbol and a block, and then ones that take up to a minute.
const SHORT: [u64; 8] = [1, 2, 1365, 1366, 16_384, 16_385, 49_153, 300_000];
const LONG: [u64; 3] = [1_500_001, 4 << 20, 7_000_000];
/// Consoles arrive and faults begin within this long.
pub(crate) const BUSY: Duration = Duration::from_secs(25);

/// Everything that decides a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Decides every loss, secret and jitter.
    pub seed: u64,
    /// How long the fleet has served before the run, which decides when in it keys change.
    pub phase: Duration,
    /// Edges in the fleet.
    pub edges: usize,
    /// Each edge's limits.
    pub limits: Limits,
    /// Whether edges treat their few members as they would a crowd.
    pub is_crowd: bool,
    /// The network, as the operator states it and as it is.
    pub provider: Provider,
    /// The network that the title's channels are planned for, if it is another.
    pub planned_for: Option<Provider>,
    /// The backbone's queue.
    pub backbone_buffer: Duration,
    /// Whether the backbone is as fast towards the edges. If not, it is as lopsided as a line.
    pub symmetric: bool,
    /// Links that the map puts below the backbone, one for each console. They never fill.
    pub access_links: usize,
    /// A tree of links, whose first takes the backbone's place. Without it there is only the backbone.
    pub links: Vec<tidecast_fabric::Link>,
    /// The rate of each edge's port, if its config states one.
    pub port_bps: Option<u64>,
    /// The port of a relay above all the links, if there is one.
    pub relay_bps: Option<u64>,
    /// The bytes in a title.
    pub length: u64,
    /// The bytes in the second and later titles, where those differ.
    pub other_lengths: Vec<u64>,
    /// The title has the parts that it would have if its bytes and all rates were this many times more.
    pub scale: f64,
    /// The bytes that a console decodes in a second, if it has no drive.
    pub decode_rate: f64,
    /// The most layers that the title may have.
    pub channels: Option<u32>,
    /// The honest consoles. They are numbered from 0.
    pub customers: Vec<Customer>,
    /// How long honest consoles' tokens last, if they expire.
    pub token_life: Option<Duration>,
    /// When the titles come out, if consoles have to wait for that.
    pub release: Option<Release>,
    /// The publish that a restore loses, if any.
    pub lost_tail: Option<LostTail>,
    /// Whether honest consoles may use tunnels.
    pub https: bool,
    /// Whether they take nothing until they have the hash list, as when they search an old version.
    pub has_old_versions: bool,
    /// The hostile members. They are numbered after the honest ones.
    pub hostile: Vec<Vice>,
    /// Forged packets, as a share of each channel's own.
    pub forged_share: f64,
    /// Extreme values in the traffic of console 0.
    pub meddling: Option<Meddling>,
    /// What goes wrong. Everything heals in the end.
    pub faults: Vec<Fault>,
    /// A breach planted to show that a check can fail.
    pub sabotage: Option<Sabotage>,
    /// What the run is for.
    pub mode: Mode,
}

/// When titles come out.
#[derive(Clone, Copy, Debug)]
pub struct Release {
    /// Seconds after the start.
    pub at: u64,
    /// Whether they are published only then, so that no edge knows of them before.
    pub is_unannounced: bool,
}

/// What a run is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Every byte and nonce is checked, and the first breach ends the run.
    Checked,
    /// Objects are zeros, so they can be of any length. Channel packets are not checked, and the
    /// run goes on after a breach.
    Measured {
        /// When to give up on consoles that have not finished.
        until: Duration,
    },
}

/// An honest console and its line.
#[derive(Clone, Debug)]
pub struct Customer {
    /// When it first starts.
    pub arrives: Duration,
    /// Its line's rate.
    pub rate_bps: u64,
    /// The rest of its line, and its gateway.
    pub line: LineKind,
    /// The link of the tree that its line hangs from.
    pub link: usize,
    /// An earlier console whose home and line it shares.
    pub housemate: Option<usize>,
    /// Its drive. Without one, only decoding takes time.
    pub drive: Option<ScaledDrive>,
    /// Whether it tries channels at all.
    pub multicast: bool,
    /// If it has IPv6, the rate of the tunnel that brings it. That has no multicast, and is dialled first.
    pub ipv6_bps: Option<u64>,
    /// The title that it asks for. They are numbered from 0.
    pub title: usize,
    /// How often its socket hands multicast over, unless the seed is to decide.
    pub handover: Option<Duration>,
    /// What it remembers of its line from an earlier download.
    pub memory: Option<LineMemory>,
}

impl Scenario {
    /// A crowd on imperfect lines, with no faults, limits or hostile members.
    pub fn calm(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let provider = pick(rng, &PROVIDERS);
        let lengths = if rng.random_bool(0.15) { &SHORT[..] } else { &LONG };
        let spread = BUSY.mul_f64(pick(rng, &[0.0, 0.2, 0.6]));
        Self {
            seed,
            edges: pick(rng, &[1, 2, 3, 3, 3, 5, 5, 7]),
            limits: Limits { members: u64::MAX, connections: u64::MAX },
            provider,
            planned_for: None,
            backbone_buffer: LineKind::default().buffer,
            symmetric: false,
            access_links: 0,
            links: Vec::new(),
            port_bps: None,
            relay_bps: None,
            other_lengths: Vec::new(),
            length: pick(rng, lengths),
            channels: pick(rng, &[None, None, Some(1), Some(6), Some(24)]),
            scale: 1.0,
            decode_rate: 200e6,
            customers: (0..rng.random_range(2..=8))
                .map(|_| Customer::draw(rng, &provider, spread))
                .collect(),
            hostile: Vec::new(),
            token_life: None,
            release: None,
            lost_tail: None,
            phase: Duration::ZERO,
            https: false,
            has_old_versions: false,
            is_crowd: false,
            forged_share: 0.0,
            meddling: None,
            faults: Vec::new(),
            sabotage: None,
            mode: Mode::Checked,
        }
    }

    /// The same kind of crowd on fast lines, with a larger object and 24 edges.
    pub fn large(seed: u64) -> Self {
        let calm = Self::calm(seed);
        let (provider, rng) = (provider(12, 100, 800), &mut calm.generator("large"));
        let customers = (0..12).map(|_| Customer::draw(rng, &provider, BUSY / 2)).collect();
        // Half of the titles have parts.
        let scale = pick(rng, &[1.0, 100.0]);
        Self { edges: 24, scale, provider, length: 80_000_000, channels: None, customers, ..calm }
    }

    /// Like consoles on perfect lines, which arrive 100 ms apart and take half a minute.
    pub fn steady(edges: usize, consoles: u64) -> Self {
        let customer = |index| {
            Customer::new(Duration::from_millis(1000 + 100 * index), 2_000_000, LineKind::default())
        };
        let (provider, customers) = (PROVIDERS[0], (0..consoles).map(customer).collect());
        Self { edges, provider, length: LONG[2], channels: None, customers, ..Self::calm(0) }
    }

    /// Two edges of three or five die, just as twenty lines begin to lose a third of their packets.
    pub fn deaths(seed: u64) -> Self {
        let rng = &mut Self::calm(seed).generator("deaths");
        let (at, lasts) =
            (Duration::from_secs_f64(rng.random_range(6.0..11.0)), Duration::from_secs(15));
        let loss = Change::Loss { loss: 0.33, burst: Some(pick(rng, &[1.0, 3.0, 10.0])) };
        let troubles = (0..20).map(|console| Trouble::Line(console, loss));
        let troubles = troubles.chain([Trouble::KillEdges(vec![0, 1], Disk::Kept)]);
        let faults = troubles.map(|trouble| Fault { at, lasts, trouble }).collect();
        let mode = Mode::Measured { until: at + lasts };
        Self { seed, faults, mode, ..Self::steady(pick(rng, &[3, 5]), 20) }
    }

    /// Adds up to eight faults, and sometimes a slow disk, limits and hostile members.
    pub fn with_faults(mut self) -> Self {
        let rng = &mut self.generator("faults");
        if rng.random_bool(0.25) {
            self = self.with_hostile_members();
            self.forged_share *= pick(rng, &[1.0, 10.0, 50.0]);
        }
        if rng.random_bool(0.2) {
            self.limits.members = rng.random_range(0..=2);
        }
        if rng.random_bool(0.15) {
            self.limits.connections = rng.random_range(1..=3);
        }
        self.faults = (0..rng.random_range(1..=8)).map(|_| Fault::draw(rng, &self)).collect();
        if rng.random_bool(0.15) {
            self.faults.push(Fault::slow_disk(rng, &self));
        }
        self
    }

    /// Adds up to four faults of the kinds that [`Self::with_faults`] leaves out, and sometimes
    /// tokens that expire. They are drawn apart, so that known seeds keep their meaning.
    pub fn with_other_faults(mut self) -> Self {
        let rng = &mut self.generator("other faults");
        self.token_life = pick(rng, &[None, Some(15), Some(70)]).map(Duration::from_secs);
        for _ in 0..rng.random_range(1..=4) {
            self.faults.push(Fault::draw_other(rng, &self));
        }
        self
    }

    /// Adds a wait for a release or a place, homes that block UDP, changes of address and lost titles.
    pub fn with_waits(mut self) -> Self {
        let rng = &mut self.generator("waits");
        let release = Release { at: rng.random_range(5..70), is_unannounced: rng.random() };
        self.release = rng.random_bool(0.5).then_some(release);
        (self.https, self.has_old_versions) = (true, rng.random_bool(0.3));
        if rng.random_bool(0.15) {
            self.limits.connections = rng.random_range(1..=3);
        }
        for _ in 0..rng.random_range(1..=5) {
            self.faults.extend(Fault::draw_waits(rng, &self));
        }
        // Half of the faults are moved to around the release.
        let shift =
            Duration::from_secs(self.release.map_or(0, |it| it.at)).saturating_sub(BUSY / 2);
        self.faults
            .iter_mut()
            .filter(|it| it.at.subsec_millis() < 500)
            .for_each(|it| it.at += shift);
        if rng.random_bool(0.4) {
            let trouble = Trouble::BlockUdp(0, pick(rng, &[Firewall::All, Firewall::Quic]));
            self.faults.push(Fault { at: Duration::ZERO, lasts: self.healed() + BUSY, trouble });
        }
        self
    }

    /// Adds one or two hostile members, who sometimes forge packets too.
    pub fn with_hostile_members(mut self) -> Self {
        let rng = &mut self.generator("hostile");
        self.hostile = (0..rng.random_range(1..=2)).map(|_| pick(rng, &Vice::ALL)).collect();
        self.forged_share = pick(rng, &[0.0, 0.002, 0.01]);
        self
    }

    pub(crate) fn titles(&self) -> usize {
        self.customers.iter().map(|customer| customer.title + 1).max().unwrap_or(1)
    }

    pub(crate) fn is_lost(&self, title: usize) -> bool {
        self.lost_tail.is_some() && title == 1
    }

    pub(crate) fn name_of(&self, title: usize) -> Name {
        title_name(if self.lost_tail.is_some_and(|it| it.has_same_name) { 0 } else { title })
    }

    /// Each title is a byte longer than it says, for each one before it, so that titles of zeros differ.
    pub(crate) fn length_of(&self, title: usize) -> u64 {
        let other = title.checked_sub(1).and_then(|nth| self.other_lengths.get(nth));
        other.unwrap_or(&self.length) + title as u64
    }

    /// A link, and each above it.
    pub(crate) fn path_up(&self, link: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(link), |link| self.links.get(*link)?.parent)
    }

    pub(crate) fn planned_for(&self) -> Provider {
        self.planned_for.unwrap_or(self.provider)
    }

    /// Edges have IPv6 if some home does.
    pub(crate) fn ipv6_address_of(&self, edge: usize) -> Option<SocketAddr> {
        let has_ipv6 = self.customers.iter().any(|customer| customer.ipv6_bps.is_some());
        has_ipv6.then(|| in_ipv6(edge_address(edge)))
    }

    pub(crate) fn is_checked(&self) -> bool {
        self.mode == Mode::Checked
    }

    /// A short download in which console 0 or its edges hear extreme values, beside an honest console.
    pub fn meddled(seed: u64, meddling: Meddling) -> Self {
        let mut scenario = Self { meddling: Some(meddling), ..Self::calm(seed) };
        (scenario.edges, scenario.length) = (scenario.edges.min(3), scenario.length.min(LONG[1]));
        scenario.customers.truncate(2);
        scenario.customers.iter_mut().for_each(|c| c.arrives = Duration::from_secs(1));
        scenario
    }

    /// The map in the fleet's log, which gives the backbone `factor` times its rate.
    pub(crate) fn network_map(&self, factor: f64) -> NetworkMap {
        let simplest = NetworkMap::simplest(&self.provider).expect("the rates are valid");
        let mut description = simplest.description().clone();
        // A tree's links keep their indexes, so the simplest map's guess at an access link must go.
        if self.links.len() > 1 {
            description.links.truncate(1);
        }
        description.links[0].rate_bps = (description.links[0].rate_bps as f64 * factor) as u64;
        description.links[0].lower_effort = self.links.first().is_some_and(|it| it.lower_effort);
        let addresses = |console: usize| {
            let address = console_address(console, 0);
            [address].into_iter().chain(self.customers[console].ipv6_bps.map(|_| in_ipv6(address)))
        };
        description.links.extend(self.links.iter().enumerate().skip(1).map(|(index, link)| {
            let below = (0..self.customers.len()).filter(|it| self.customers[*it].link == index);
            Link {
                name: format!("link-{index}").parse().expect("it is a name"),
                parent: link.parent.map(|parent| parent as LinkIndex),
                rate_bps: link.rate_bps,
                prefixes: below.flat_map(addresses).map(|address| address.ip().into()).collect(),
                multicast: true,
                lower_effort: link.lower_effort,
            }
        }));
        description.links.extend((0..self.access_links).map(|console| Link {
            name: console.to_string().parse().expect("a number is a name"),
            parent: Some(0),
            rate_bps: self.provider.backbone_bps,
            prefixes: vec![console_address(console, 0).ip().into()],
            multicast: true,
            lower_effort: false,
        }));
        crate::relay::add_to(description.try_into().expect("the links form a tree"), self)
    }

    /// Random numbers for one purpose, which other parts of the scenario don't disturb.
    pub(crate) fn generator(&self, purpose: &str) -> SmallRng {
        let mix = |seed: u64, byte: u8| SmallRng::seed_from_u64(seed ^ u64::from(byte)).random();
        SmallRng::seed_from_u64(purpose.bytes().fold(mix(self.seed, 0), mix))
    }

    /// When the last console has arrived, the titles are out and the last fault has healed.
    pub(crate) fn healed(&self) -> Duration {
        let arrivals = self.customers.iter().map(|customer| customer.arrives);
        let release = self.release.map(|release| Duration::from_secs(release.at));
        arrivals
            .chain(release)
            .chain(self.faults.iter().map(|f| f.at + f.lasts))
            .max()
            .unwrap_or_default()
    }
}

impl Customer {
    /// One that is alone in its home, and asks for the first title.
    pub(crate) fn new(arrives: Duration, rate_bps: u64, line: LineKind) -> Self {
        Self {
            arrives,
            rate_bps,
            line,
            link: 0,
            housemate: None,
            drive: None,
            multicast: true,
            ipv6_bps: None,
            title: 0,
            handover: None,
            memory: None,
        }
    }

    fn draw(rng: &mut SmallRng, provider: &Provider, spread: Duration) -> Self {
        let rate_bps = rng.random_range(provider.slowest_line_bps..=provider.fastest_line_bps);
        let mut line = LineKind {
            delay: Duration::from_millis(rng.random_range(1..=40)),
            loss: pick(rng, &[0.0, 0.0, 0.001, 0.01, 0.03]),
            burst: pick(rng, &[1.0, 1.0, 4.0]),
            reorder: pick(rng, &[0.0, 0.0, 0.01]),
            ..LineKind::default()
        };
        match rng.random_range(0..12) {
            0 => line.multicast = false,
            1 => line.multicast_rate_bps = Some(rate_bps / rng.random_range(2..=20)),
            2 | 3 => (line.max_groups, line.leave_delay) = (4, Duration::from_secs(2)),
            4 => line.join_delay = Duration::from_millis(rng.random_range(100..=1000)),
            _ => {}
        }
        let arrives = Duration::from_secs(1) + spread.mul_f64(rng.random());
        Self { multicast: rng.random_bool(0.95), ..Self::new(arrives, rate_bps, line) }
    }
}

pub(crate) fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

/// The value that is `place` of the way from `least` to `most`, on a logarithmic scale.
pub(crate) fn between((least, most): (f64, f64), place: f64) -> f64 {
    least * (most / least).powf(place)
}

const fn provider(slowest_mbit: u64, fastest_mbit: u64, backbone_mbit: u64) -> Provider {
    Provider {
        slowest_line_bps: slowest_mbit * 1_000_000,
        fastest_line_bps: fastest_mbit * 1_000_000,
        backbone_bps: backbone_mbit * 1_000_000,
        narrowest_link_bps: backbone_mbit * 1_000_000,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_map_of_a_tree_has_its_links_with_their_own_parents() {
        let tree = [(None, 400), (Some(0), 300), (Some(1), 12), (Some(1), 13)];
        let links = tree.map(|(parent, mbit)| tidecast_fabric::Link::new(parent, mbit * 1_000_000));
        let mut scenario = Scenario { links: links.into(), ..Scenario::steady(1, 0) };
        (scenario.provider.backbone_bps, scenario.provider.narrowest_link_bps) =
            (400_000_000, 12_000_000);
        let map = scenario.network_map(1.0);
        let links = map.description().links.iter();
        let mapped = Vec::from_iter(links.map(|it| (it.parent, it.rate_bps / 1_000_000)));
        assert_eq!(mapped, [(None, 400), (Some(0), 300), (Some(1), 12), (Some(1), 13)]);
    }
}
