//! The neighbours on a summarised link: Cubic's windows (RFC 9438), a slice at a time.

use rand::Rng;
use rand::rngs::SmallRng;

use super::tally::SLICE;
use crate::model::neighbourhood::DELAYS;
use crate::model::{Nanos, SECOND};
use crate::topology::DEFAULT_BUFFER;
use crate::{Activity, Neighbours};

const PACKET_BYTES: f64 = 1500.0;
const INITIAL_WINDOW: f64 = 10.0;
const LEAST_WINDOW: f64 = 2.0;
const BETA: f64 = 0.7;
const C: f64 = 0.4;
/// The packets that a window gains in a round trip where Reno would be faster.
const RENO_GAIN: f64 = 3.0 * (1.0 - BETA) / (1.0 + BETA);
const STEP: f64 = SLICE as f64 / SECOND as f64;

pub(super) struct FluidNeighbours(Vec<Neighbour>);

/// Times are in seconds, and windows in packets.
struct Neighbour {
    /// The packets a second that its line or its video takes.
    most_rate: f64,
    round_trip: f64,
    /// The mean lengths of its rests and its downloads, and when the present one ends.
    spells: Option<([f64; 2], f64)>,
    is_on: bool,
    window: f64,
    last_loss: Option<Loss>,
}

#[derive(Clone, Copy)]
struct Loss {
    at: f64,
    window: f64,
}

impl FluidNeighbours {
    pub fn new(neighbours: &[Neighbours], random: &mut SmallRng) -> Self {
        let homes = neighbours.iter().flat_map(|it| std::iter::repeat_n(it, it.count as usize));
        Self(homes.map(|home| Neighbour::new(home, random)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes that they send in the slice that begins `at`, after one that `lost` this share.
    pub fn step(&mut self, at: Nanos, wait: f64, lost: f64, random: &mut SmallRng) -> f64 {
        let [now, wait] = [at as f64, wait].map(|nanos| nanos / SECOND as f64);
        let packets = self.0.iter_mut().map(|it| it.step(now, wait, lost, random));
        PACKET_BYTES * packets.sum::<f64>()
    }
}

impl Neighbour {
    fn new(home: &Neighbours, random: &mut SmallRng) -> Self {
        let (most_bps, spells) = match home.activity {
            Activity::Endless => (home.line_bps, None),
            Activity::Spells { on, off } => {
                (home.line_bps, Some([off, on].map(|it| it.as_secs_f64())))
            }
            Activity::Video { best_bps } => (home.line_bps.min(best_bps), None),
        };
        Self {
            most_rate: most_bps as f64 / 8.0 / PACKET_BYTES,
            round_trip: 2.0 * random.random_range(DELAYS) as f64 / SECOND as f64,
            spells: spells.map(|means| (means, 0.0)),
            // The first step turns this over, and begins a spell.
            is_on: spells.is_none_or(|[off, on]| random.random_bool(off / (off + on))),
            window: INITIAL_WINDOW,
            last_loss: None,
        }
    }

    fn step(&mut self, now: f64, wait: f64, lost: f64, random: &mut SmallRng) -> f64 {
        if let Some((means, ends)) = self.spells.as_mut().filter(|(_, ends)| now >= *ends) {
            (self.is_on, self.window, self.last_loss) = (!self.is_on, INITIAL_WINDOW, None);
            *ends = now - means[usize::from(self.is_on)] * (1.0 - random.random::<f64>()).ln();
        }
        if !self.is_on {
            return 0.0;
        }
        let round_trip = self.round_trip + wait;
        let packets = STEP * self.most_rate.min(self.window / round_trip);
        let is_recovering = self.last_loss.is_some_and(|loss| now < loss.at + round_trip);
        if lost > 0.0 && !is_recovering && random.random::<f64>() > (-lost * packets).exp() {
            self.last_loss = Some(Loss { at: now, window: self.window });
        }
        let grown = match self.last_loss {
            None => self.window * (STEP / round_trip).exp2(),
            Some(Loss { at, window }) => {
                let cubic = window + C * (now - at - (window * (1.0 - BETA) / C).cbrt()).powi(3);
                cubic.max(BETA * window + RENO_GAIN * (now - at) / round_trip)
            }
        };
        let fills_own_line = self.most_rate * (round_trip + DEFAULT_BUFFER.as_secs_f64());
        self.window = grown.min(fills_own_line).max(LEAST_WINDOW);
        packets
    }
}
