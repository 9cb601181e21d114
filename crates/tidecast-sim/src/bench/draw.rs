//! Draws a case's lines and disturbances from a seed.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::{Change, LineKind, Rival};
use tidecast_wire::catalogue::Provider;

use super::sharing::Sharing;
use super::{Case, Word, home_kind, lab};
use crate::scenario::{between, pick};
use crate::{Customer, Disk, Fault, Mode, Scenario, Trouble};

/// The slowest and fastest lines on sale, in Mbit/s.
const ON_SALE: (f64, f64) = (25.0, 1000.0);
/// How long a step of a line or link, a pause or another download lasts, in seconds.
const SPELL: (f64, f64) = (10.0, 300.0);
/// A run is cut off after this many times what its slowest line needs, and this many seconds more.
const PATIENCE: (f64, f64) = (6.0, 1500.0);
/// Runs also wait as long as if a slow drive or Wi-Fi's basic rate made the line this slow, in Mbit/s.
const SLOWED: (f64, f64) = (100.0, 5.0);
/// The second by which a fleet has started.
const FIRST_ARRIVAL: f64 = 6.0;
/// How long a console stops for, in seconds.
const STOP: f64 = 400.0;
/// A router forgets a silent member 260 s after its last report, and asks for one every 125 s (RFC 3376, section 8).
const FORGETTING: std::ops::Range<f64> = 135.0..260.0;
/// A stopped console's watchdog leaves its groups within 0.5 s, and a slow leave takes 2 s more.
const WATCHDOG: f64 = 2.5;
/// Linux speaks IGMPv2 for this long after a query in that version (RFC 3376, section 8.12).
const OLD_QUERIER: f64 = 260.0;
/// The share of a line's rate that a poor tunnel has.
const TUNNEL: f64 = 0.04;
/// The port of a relay.
const RELAY_MBIT: f64 = 100_000.0;

/// How much is downloaded.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// The title's real length, in bytes.
    pub bytes: f64,
    /// What bytes and rates are divided by.
    pub scale: f64,
    /// The bytes that a console decodes in a second, before scaling.
    pub decode_rate: f64,
}

impl Size {
    /// The main job's title, at a tenth of its bytes.
    pub const USUAL: Self = Self { bytes: 48e9, scale: 10.0, decode_rate: 2e9 };
}

struct Draw<'a> {
    case: &'a Case,
    rng: SmallRng,
    /// The second at which the run is cut off.
    until: f64,
    faults: Vec<Fault>,
}

pub(crate) fn scenario(case: &Case, size: Size, seed: u64) -> Scenario {
    let drawn = case.scenario_file(seed).map(|file| {
        tidecast_report::Scenario::parse(&file, &[]).expect("a drawn scenario is valid")
    });
    if let Some(lab) = drawn.as_ref().or(case.lab.as_deref()) {
        let mut scenario =
            lab::scenario(lab, case.sample, seed).expect("it was tried as it was loaded");
        scenario.links.iter_mut().for_each(|link| link.lower_effort |= case.has(Word::LowerEffort));
        scenario.relay_bps = case.has(Word::Relay).then_some(RELAY_MBIT as u64 * 1_000_000);
        return scenario;
    }
    let (bytes, scale) =
        (case.gb.map_or(size.bytes, |gb| gb * 1e9), case.scale.unwrap_or(size.scale));
    let size = Size { bytes, scale, ..size };
    let bps = |mbit: f64| (mbit * 1e6 / size.scale) as u64;
    let mut scenario = Scenario {
        seed,
        length: (size.bytes / size.scale) as u64,
        provider: Provider {
            slowest_line_bps: bps(ON_SALE.0.min(case.lines_mbit.0)),
            fastest_line_bps: bps(case.fastest_mbit.unwrap_or(ON_SALE.1).max(case.lines_mbit.1)),
            backbone_bps: bps(case.link_mbit),
            narrowest_link_bps: bps(case.link_mbit),
        },
        relay_bps: case.has(Word::Relay).then(|| bps(RELAY_MBIT)),
        symmetric: true,
        scale: size.scale,
        decode_rate: size.decode_rate / size.scale,
        ..Scenario::steady(case.edges, 0)
    };
    let need = |mbit: f64| 8.0 * size.bytes / (mbit * 1e6);
    let has_air = [Word::PlainAir, Word::FairAir, Word::AnyAir].iter().any(|word| case.has(*word));
    let slowed = [(!case.drives.is_empty()).then_some(SLOWED.0), has_air.then_some(SLOWED.1)];
    let slowest =
        slowed.into_iter().flatten().fold(case.lines_mbit.0.min(case.link_mbit), f64::min);
    let until = PATIENCE.0 * need(slowest) + PATIENCE.1;
    let homes = Vec::from_iter((0..case.consoles).map(|it| home_kind::case_of(case, seed, it)));
    let mut sharing = Sharing { case, scale, rng: scenario.generator("neighbours") };
    scenario.links.extend(sharing.link());
    let mut draw = Draw { case, rng: scenario.generator("link"), until, faults: Vec::new() };
    draw.link();
    draw.fleet();
    // A crowd arrives over three gigabit downloads at most, so that most of it is there at once.
    let spread = (0.08 * case.consoles as f64).min(3.0) * need(ON_SALE.1);
    for (console, case) in homes.iter().enumerate() {
        (draw.case, sharing.case) = (case, case);
        draw.rng = scenario.generator(&format!("home {console}"));
        // Successive seeds and consoles cover the range of rates evenly.
        let place = ((seed % (1 << 20) + console as u64) as f64 * 0.618_033_988_749_895).fract();
        let mbit = between(case.lines_mbit, 1.0 - place);
        let arrives = FIRST_ARRIVAL + spread * draw.rng.random::<f64>();
        sharing.rng = scenario.generator(&format!("sharing {console}"));
        let mut customer =
            Customer::new(Duration::from_secs_f64(arrives), bps(mbit), draw.line(bps(mbit)));
        sharing.home(&mut customer.line, mbit);
        if case.has(Word::Housemates) && console % 2 == 1 {
            customer = Customer {
                housemate: Some(console - 1),
                ..scenario.customers[console - 1].clone()
            };
            let need = 8.0 * scenario.length as f64 / customer.rate_bps as f64;
            customer.arrives += Duration::from_secs_f64(need * draw.rng.random_range(0.0..0.5));
        } else {
            draw.home(console, arrives, need(mbit));
        }
        draw.stop(console, customer.arrives.as_secs_f64(), need(mbit));
        scenario.customers.push(Customer {
            title: console % case.titles,
            drive: sharing.drive(console),
            ipv6_bps: case.has(Word::PoorFamily).then(|| bps(TUNNEL * mbit)),
            multicast: !case.has(Word::UnicastOnly),
            handover: Some(Duration::from_millis(20)),
            ..customer
        });
    }
    let mode = Mode::Measured { until: Duration::from_secs_f64(until) };
    Scenario { faults: draw.faults, mode, ..scenario }
}

impl Draw<'_> {
    fn line(&mut self, rate_bps: u64) -> LineKind {
        let (rng, millis) = (&mut self.rng, Duration::from_millis);
        let mut line = LineKind {
            delay: millis(pick(rng, &[3, 5, 10, 15])),
            bucket: Some(millis(pick(rng, &[10, 20, 50, 100]))),
            buffer: millis(pick(rng, &[30, 50, 100, 250])),
            batch: millis(pick(rng, &[0, 0, 1, 4])),
            loss: 0.0005,
            ..LineKind::default()
        };
        if self.case.has(Word::Bare) {
            line = LineKind { delay: millis(10), ..LineKind::default() };
        }
        let wifi = |line: &mut LineKind, loss| {
            (line.loss, line.burst_time) = (loss, Some(millis(20)));
            (line.batch, line.jitter, line.join_delay) = (millis(4), millis(3), millis(100));
        };
        // The usual loss would hold a loss-based rival far below its share of a fast line.
        let beside = |line: &mut LineKind, rival| {
            line.rival = Some(rival);
            line.loss = line.burst_time.map_or(0.000_001, |_| line.loss);
        };
        for word in &self.case.words {
            match word {
                Word::GoodWifi => wifi(&mut line, 0.005),
                Word::Wifi => wifi(&mut line, 0.025),
                Word::BadWifi => wifi(&mut line, 0.05),
                Word::Lossy => line.loss = 0.08,
                Word::Old => (line.max_groups, line.leave_delay) = (4, millis(2000)),
                Word::SlowLeave => line.leave_delay = millis(2000),
                Word::SlowJoins => {
                    line.join_delay = millis(rng.random_range(2000..=3000));
                    line.leave_delay = line.join_delay;
                }
                Word::Reordering => line.reorder = rng.random_range(0.2..0.3),
                Word::Batching => line.batch = millis(rng.random_range(100..=300)),
                Word::FewEntries => line.max_entries = Some(16),
                Word::LossyIgmp => line.igmp_loss = 0.02,
                Word::NoMulticast => line.multicast = false,
                Word::Policed => line.buffer = Duration::ZERO,
                Word::Shallow => line.buffer = millis(10),
                Word::Bloated => line.buffer = millis(500),
                Word::Capped => line.multicast_rate_bps = Some(rate_bps / 3),
                Word::Cubic => beside(&mut line, Rival::Cubic),
                Word::Bbr => beside(&mut line, Rival::Bbr),
                Word::Reno => beside(&mut line, Rival::Reno),
                _ => {}
            }
        }
        line
    }

    /// What happens in one home, whose line takes `need` seconds for the bare bytes.
    fn home(&mut self, console: usize, arrives: f64, need: f64) {
        let rate = |factor| Trouble::Line(console, Change::Rate { factor });
        // Dips come last, since of two changes of rate the later applies.
        if self.case.has(Word::Steps) {
            self.steps(arrives, &[1.0, 0.7, 0.5, 0.3], rate);
        }
        if self.case.has(Word::QuickSteps) {
            for (at, lasts) in self.spells(arrives, (3.0, 10.0)).into_iter().skip(1) {
                let factor = pick(&mut self.rng, &[1.0, 0.8, 0.4, 0.2]);
                self.add(at, lasts, rate(factor));
            }
        }
        if self.case.has(Word::Wander) {
            let mut factor = 0.7_f64;
            for (at, lasts) in self.spells(arrives - 1.0, (10.0, 10.0)) {
                factor = (factor * self.rng.random_range(-0.2..0.2_f64).exp()).clamp(0.33, 1.0);
                self.add(at, lasts, rate(factor));
            }
        }
        if self.case.has(Word::Dips) {
            for (at, gap) in self.spells(arrives, (50.0, 200.0)) {
                let lasts = self.rng.random_range(1.0..5.0);
                self.add(at + gap, lasts, rate(0.02));
            }
        }
        if self.case.has(Word::Pauses) {
            let mut paused = 0.0;
            for nth in 0..4 {
                let done = (f64::from(nth) + self.rng.random_range(0.05..0.85)) / 4.0;
                let lasts = between(SPELL, self.rng.random());
                self.add(arrives + done * need + paused, lasts, Trouble::PauseDownload(console));
                paused += lasts;
            }
        }
        if self.case.has(Word::Doubled) {
            let at = arrives + need * self.rng.random_range(0.0..0.2);
            self.add(at, self.until, Trouble::DoubleMulticast(console));
        }
        if self.case.has(Word::StuckLeaves) {
            let queried = arrives + need * self.rng.random_range(0.15..0.25);
            let (forgotten, factor) =
                (self.rng.random_range(FORGETTING), self.rng.random_range(0.5..0.7));
            self.add(queried, OLD_QUERIER, Trouble::IgnoreMembership(console));
            self.add(queried + forgotten, 1.0, Trouble::ExpireGroups(console));
            self.add(queried + 0.15 * need, self.until, rate(factor));
        }
        let has_rival = [Word::Cubic, Word::Bbr, Word::Reno].iter().any(|w| self.case.has(*w));
        if has_rival && !self.case.has(Word::Stays) {
            for (at, lasts) in self.spells(arrives, SPELL).into_iter().step_by(2) {
                self.add(at, lasts, Trouble::StopRival(console));
            }
        }
    }

    fn stop(&mut self, console: usize, arrives: f64, need: f64) {
        if console % 2 == 1 && (self.case.has(Word::Stopped) || self.case.has(Word::Asleep)) {
            let stops = arrives + need * self.rng.random_range(0.1..0.3);
            self.add(stops, STOP, Trouble::FreezeConsole(console));
            let is_asleep = self.case.has(Word::Asleep);
            let joined_for = if is_asleep { self.rng.random_range(FORGETTING) } else { WATCHDOG };
            self.add(stops + joined_for, 1.0, Trouble::ExpireGroups(console));
        }
    }

    fn link(&mut self) {
        let rate = |factor| Trouble::Backbone(Change::Rate { factor });
        if self.case.has(Word::Swing) {
            self.steps(0.0, &[1.0, 0.85, 0.7, 0.5], rate);
        }
        if self.case.has(Word::Deep) {
            self.steps(0.0, &[1.0, 0.6, 0.35, 0.2], rate);
        }
        if self.case.has(Word::Collapse) {
            for (at, gap) in self.spells(0.0, (200.0, 400.0)) {
                self.add(at + gap, 20.0, rate(0.02));
            }
        }
    }

    fn fleet(&mut self) {
        if self.case.has(Word::Stuttering) {
            for (at, gap) in self.spells(FIRST_ARRIVAL, (0.06, 2.1)) {
                self.add(at, gap / 3.0, Trouble::FreezeEdges((0..self.case.edges).collect()));
            }
        }
        if self.case.has(Word::Killed) {
            for (nth, (at, gap)) in self.spells(0.0, (50.0, 200.0)).into_iter().enumerate() {
                self.add(
                    at + gap,
                    20.0,
                    Trouble::KillEdges(vec![nth % self.case.edges], Disk::Kept),
                );
            }
        }
    }

    /// After a first spell at the full rate, each spell has one of these factors.
    fn steps(&mut self, from: f64, factors: &[f64], rate: impl Fn(f64) -> Trouble) {
        for (at, lasts) in self.spells(from, SPELL).into_iter().skip(1) {
            let factor = pick(&mut self.rng, factors);
            self.add(at, lasts, rate(factor));
        }
    }

    /// Cuts the rest of the run into spells, and gives the start and length of each.
    fn spells(&mut self, mut at: f64, lengths: (f64, f64)) -> Vec<(f64, f64)> {
        let mut spells = Vec::new();
        while at < self.until {
            let lasts = (between(lengths, self.rng.random()) * 1000.0).round() / 1000.0;
            spells.push((at, lasts));
            at += lasts;
        }
        spells
    }

    fn add(&mut self, at: f64, lasts: f64, trouble: Trouble) {
        let [at, lasts] = [at, lasts].map(|s| Duration::from_millis((s * 1000.0).round() as u64));
        self.faults.push(Fault { at, lasts, trouble });
    }
}
