//! The consoles that a scenario and its seed call for.

use std::iter;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use tidecast_fabric::ScaledDrive;
use tidecast_wire::code::Coding;
use tidecast_wire::ids::ConsoleId;

use crate::object_bytes::coding_of;
use crate::scenario::{Crowd, LinkCopy, Scenario, Shape, share_of};
use crate::seeded::Seeded;

/// The decay over the whole arrival time that puts half of the arrivals in its first 15%.
const FRONT_LOADED_DECAY: f64 = 4.5511;

/// Every console of a run. A console's place in the list is its number on every host.
#[derive(Clone, Debug, PartialEq)]
pub struct Population {
    /// Crowd by crowd, in the scenario's order.
    pub consoles: Vec<Console>,
}

/// What the seed decides about one console.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Console {
    /// An index into the scenario's crowds.
    pub crowd: usize,
    /// Its place in that crowd, from 0.
    pub place: u32,
    /// The link copy that its line hangs from.
    pub under: LinkCopy,
    /// An index into the scenario's objects.
    pub object: usize,
    /// Its downlink.
    pub line_bps: u64,
    /// When it starts, from time 0.
    pub arrives: Duration,
    /// The bytes of its object that it lacks then. They are the last of each generation.
    pub lacks: u64,
    /// How much of it is real.
    pub kind: ConsoleKind,
    /// The place in its crowd of an earlier console whose home it shares.
    pub housemate: Option<u32>,
}

/// How much of a console is real.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ConsoleKind {
    /// A process that opens every packet and verifies every byte.
    Whole,
    /// A real client with a real connection, which is told of its channel in summaries.
    Summary,
    /// A real client with a real connection, keys and tickets, which takes its bytes as read.
    Light,
}

impl Population {
    /// Draws the consoles. Each crowd has its own streams, so editing one changes no other.
    pub fn new(scenario: &Scenario) -> Self {
        let crowds = scenario.crowds.iter().enumerate();
        Self { consoles: crowds.flat_map(|(i, crowd)| draw(scenario, i, crowd)).collect() }
    }

    /// The numbers of one crowd's consoles.
    pub fn crowd(&self, crowd: usize) -> Range<u32> {
        let first_of =
            |crowd| self.consoles.partition_point(|console| console.crowd < crowd) as u32;
        first_of(crowd)..first_of(crowd + 1)
    }
}

impl Console {
    /// Its drive, whose speeds the seed decides.
    pub fn drive(&self, scenario: &Scenario) -> Option<ScaledDrive> {
        let crowd = &scenario.crowds[self.crowd];
        let (disk, seeds) =
            (crowd.disk?, Seeded::new(scenario.seed, "drives", crowd.name.as_str()));
        Some(ScaledDrive {
            spec: disk.kind.drawn(seeds.word(self.place.into())),
            scale: disk.scale.unwrap_or(1.0),
            folder: disk.folder,
        })
    }

    /// Its identity, such as `fibre-17`. It is safe as a file name.
    pub fn name(&self, scenario: &Scenario) -> ConsoleId {
        let name = format!("{}-{}", scenario.crowds[self.crowd].name, self.place);
        name.try_into().expect("a crowd's name leaves room for a number")
    }
}

impl Shape {
    /// The part of the arrival time by which this share of a crowd has come.
    pub fn time_of(self, share: f64) -> f64 {
        match self {
            Self::Even => share,
            Self::FrontLoaded => {
                -(share * (-FRONT_LOADED_DECAY).exp_m1()).ln_1p() / FRONT_LOADED_DECAY
            }
        }
    }
}

/// Which of the consoles that are `downloading` the scenario's `event`th event hits.
pub fn pick(scenario: &Scenario, event: usize, share: f64, mut downloading: Vec<u32>) -> Vec<u32> {
    let lots = Seeded::new(scenario.seed, "event targets", &event.to_string());
    downloading.sort_by_cached_key(|&console| lots.word(console.into()));
    downloading.truncate(share_of(share, downloading.len()));
    downloading
}

/// The whole consoles come first. Each has a twin among the next, so that the two kinds can be compared.
fn draw(scenario: &Scenario, index: usize, crowd: &Crowd) -> Vec<Console> {
    let stream = |purpose| Seeded::new(scenario.seed, purpose, crowd.name.as_str());
    let wants = crowd.wants.iter();
    let mut objects: Vec<_> =
        wants.flat_map(|&(object, count)| iter::repeat_n(object, count as usize)).collect();
    stream("wants").shuffle(&mut objects);
    let lines = strata(stream("line order"), stream("lines"), crowd.consoles);
    let arrivals = strata(stream("arrival order"), stream("arrivals"), crowd.consoles);
    let spread = crowd.line_max_bps as f64 / crowd.line_min_bps as f64;
    // One that starts part-way holds as much of each generation, as it would after an hour on a channel.
    let round = |coding: Coding| u64::from(coding.generations()) * coding.span_len(0) as u64;
    let rounds =
        Vec::from_iter(scenario.objects.iter().map(|it| coding_of(it.size).map_or(1, round)));
    let copies = crowd.under.copies.len() as u32;
    let console = |((place, object), (line, arrival)): ((u32, usize), (f64, f64))| {
        let line_bps = (crowd.line_min_bps as f64 * spread.powf(line)).round() as u64;
        let size = scenario.objects[object].size;
        let left =
            crowd.time_left.map_or(size, |it| (it.as_secs_f64() * line_bps as f64 / 8.0) as u64);
        let arrival = crowd.arrive_shape.time_of(arrival);
        let after = Duration::from_micros((crowd.arrive_over.as_micros() as f64 * arrival) as u64);
        Console {
            crowd: index,
            place,
            under: crowd.under.spread(place),
            object,
            line_bps,
            arrives: crowd.arrive_from.saturating_add(after),
            lacks: size - size.saturating_sub(left.max(1)) / rounds[object] * rounds[object],
            kind: match place {
                _ if place < crowd.whole => ConsoleKind::Whole,
                _ if place < crowd.consoles - crowd.light => ConsoleKind::Summary,
                _ => ConsoleKind::Light,
            },
            housemate: (crowd.housemates && place / copies % 2 == 1).then(|| place - copies),
        }
    };
    let mut consoles = Vec::from_iter((0..).zip(objects).zip(lines.zip(arrivals)).map(console));
    for place in 0..consoles.len() {
        consoles[place].line_bps =
            consoles[consoles[place].housemate.map_or(place, |it| it as usize)].line_bps;
    }
    let (whole, rest) = consoles.split_at_mut(crowd.whole as usize);
    for (whole, twin) in whole.iter().zip(rest).filter(|it| it.1.kind == ConsoleKind::Summary) {
        *twin = Console { place: twin.place, kind: twin.kind, ..*whole };
    }
    consoles
}

/// One fraction from each of `count` equal slices of 0 to 1, in a random order. Unlike independent
/// draws, these give even a small crowd the shape that its scenario states.
fn strata(order: Seeded, within: Seeded, count: u32) -> impl Iterator<Item = f64> {
    let mut slices: Vec<u32> = (0..count).collect();
    order.shuffle(&mut slices);
    let fraction =
        move |slice| (f64::from(slice) + within.fraction(u64::from(slice))) / f64::from(count);
    slices.into_iter().map(fraction)
}
