//! What a title's consoles below a link hold, and how much each needs more.

use minicbor::{Decode, Encode};
use tidecast_wire::catalogue::MAX_CHANNELS;
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::Measurements;

use super::histogram::Histogram;

/// Lines go in this many buckets to an octave.
const LINE_STEPS: f64 = 4.0;

/// A claim goes with the first power of the stretch that a console is heading for, over the second of
/// the share that it has left, since one that is nearly done has little time to make up a delay.
const URGENCY: (f64, f64) = (4.0, 0.25);
/// No stretch counts as more, which bounds what a console gains by lying.
const WORST_STRETCH: f64 = 3.0;

/// The slowest and fastest lines on sale.
#[derive(Clone, Copy)]
pub(crate) struct Lines {
    pub slowest_bps: f64,
    pub fastest_bps: f64,
}

/// One console's claim on a full link.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Claim {
    /// The bucket of its line, or of a guess at that.
    line: u8,
    /// What it weighs for each bit a second of that line.
    urgency: u16,
}

impl Claim {
    /// The claim of a console that has reported this, and has had `seen_bps` on one of these lines.
    /// The last argument gives the fastest line that any has found below its link.
    pub fn new(
        report: Option<&Measurements>,
        layout: &Layout,
        (seen_bps, has_ever_found): (u64, bool),
        lines: Lines,
        fastest_found_bps: impl FnOnce() -> Option<f64>,
    ) -> Self {
        let (seen, slowest, fastest) = (seen_bps as f64, lines.slowest_bps, lines.fastest_bps);
        // A console can't find its line until it is given that much, so an unknown one is guessed high.
        let line_bps = if report.is_some_and(|it| it.path.has_found_line) {
            seen
        } else if has_ever_found {
            1.3 * seen
        } else {
            let usual = 4.0 * (slowest * fastest).sqrt();
            (2.0 * seen).max(fastest_found_bps().map_or(usual, |it| usual.min(2.0 * it)))
        };
        let line_bps = line_bps.clamp(slowest, fastest);
        let ideal = 8.0 * layout.length().max(1) as f64 / line_bps;
        let (spent, left) = report.map_or((0.0, 1.0), |it| {
            let left = f64::from(it.missing_blocks) / f64::from(layout.blocks().max(1));
            (it.elapsed_ms as f64 / 1e3 / ideal, left.min(1.0))
        });
        let stretch = (spent + 1.06 * left).clamp(1.0, WORST_STRETCH);
        let urgency = 8.0 * stretch.powf(URGENCY.0) / (0.1 + left).powf(URGENCY.1);
        // Steps of a quarter of an octave spare the links a recount at most reports.
        Self { line: bucket(line_bps), urgency: rate(bucket(urgency)) as u16 }
    }

    /// The same, for a console that a lower link holds to this rate.
    pub(super) fn within(self, rate_bps: f64) -> Self {
        let line = self.line.min(bucket(rate_bps).saturating_add(1));
        Self { line, urgency: (f64::from(self.urgency) * rate(self.line) / rate(line)) as u16 }
    }

    pub(super) fn line_bps(self) -> f64 {
        rate(self.line)
    }
}

pub(super) fn bucket(rate: f64) -> u8 {
    (LINE_STEPS * rate.log2()).round() as u8
}

pub(super) fn rate(bucket: u8) -> f64 {
    (f64::from(bucket) / LINE_STEPS).exp2()
}

/// What one console adds to its title's [`Claims`].
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Member {
    pub claim: Claim,
    /// The most that it would take, however much were open.
    pub most_bps: u64,
    pub has_found_line: bool,
    pub ignores_gaps: bool,
    pub channel: u8,
    pub held: LayerSet,
}

/// The claims of one title's consoles below a link.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Claims {
    /// Their urgency, by line.
    #[n(0)]
    urgency: Histogram,
    /// The sum of what each would take.
    #[n(1)]
    most_bps: u64,
    /// The layers of each channel that any of them holds. Channels past the end have none.
    #[n(2)]
    pub(super) held: Vec<LayerSet>,
    /// The layers of the first channel that are chosen for them, and those of which they have been told.
    #[n(3)]
    pub(super) open: LayerSet,
    #[cbor(n(6), default)]
    pub(super) open_now: LayerSet,
    /// How many would join the layers of a gap.
    #[n(4)]
    pub(super) ignoring_gaps: u64,
    /// The bucket of the fastest line that any has found, even if it has gone since.
    #[n(5)]
    pub(super) fastest_line: Option<u8>,
}

impl Claims {
    /// Counts a console if `by` is 1, and takes it back if it is -1.
    pub(super) fn change(&mut self, member: &Member, by: i64) {
        self.urgency.change(member.claim.line, by * i64::from(member.claim.urgency));
        self.fastest_line =
            self.fastest_line.max(member.has_found_line.then_some(member.claim.line));
        self.most_bps = self.most_bps.saturating_add_signed(by * member.most_bps as i64);
        self.ignoring_gaps =
            self.ignoring_gaps.saturating_add_signed(by * i64::from(member.ignores_gaps));
    }

    pub(super) fn add(&mut self, other: &Self) {
        self.urgency.add(&other.urgency);
        self.most_bps = self.most_bps.saturating_add(other.most_bps);
        let channels = self.held.len().max(other.held.len()).min(MAX_CHANNELS);
        self.held.resize(channels, LayerSet::NONE);
        self.held.iter_mut().zip(&other.held).for_each(|(own, other)| *own = *own | *other);
        self.ignoring_gaps = self.ignoring_gaps.saturating_add(other.ignoring_gaps);
        self.fastest_line = self.fastest_line.max(other.fastest_line);
        (self.open, self.open_now) = (self.open | other.open, self.open_now | other.open_now);
    }

    /// What a link at rest must be divided anew for, if it changes.
    pub(super) fn gist(&self) -> impl PartialEq {
        (&self.held, self.open, self.open_now)
    }

    /// The most that the consoles would make the link carry, as far as that is known.
    pub(super) fn most_bps(&self) -> f64 {
        if self.most_bps > 0 { self.most_bps as f64 } else { f64::MAX }
    }

    /// Each line's bucket, with the weight of the consoles that have it.
    pub(super) fn lines(&self) -> impl Iterator<Item = (u8, f64)> {
        self.urgency.iter().map(|(line, urgency)| (line, rate(line) * urgency as f64))
    }

    /// The most that the fastest of their lines may carry.
    pub(super) fn fastest_bps(&self) -> f64 {
        self.urgency.iter().next_back().map_or(f64::MAX, |(line, _)| rate(line.saturating_add(1)))
    }

    pub(super) fn weight(&self) -> f64 {
        self.lines().map(|(_, weight)| weight).sum()
    }
}
