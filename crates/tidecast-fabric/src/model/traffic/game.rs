//! A game or a call: an even stream of UDP that reacts to nothing, and whose lag and loss are measured.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use super::{Sending, Source, Wire};
use crate::GameCounters;
use crate::model::{Fate, MILLISECOND, Nanos, SECOND};

/// It sends this many packets a second, or more if they would be too large.
const TICKS: u64 = 60;
const PACKET_BYTES: (u64, u64) = (60, 1200);
/// A player notices a packet that waits this long.
const NOTICED: Nanos = 100 * MILLISECOND;
const LONGEST_LAG_MS: u64 = 10_000;

#[derive(Debug)]
pub(in crate::model) struct Game {
    bytes: u64,
    gap: Nanos,
    /// What a packet takes on an idle line.
    delay: Nanos,
    random: SmallRng,
    next: Nanos,
    tally: Tally,
}

#[derive(Debug, Default)]
struct Tally {
    /// How many packets lagged by each number of milliseconds.
    lags: Vec<u32>,
    lost: u32,
    /// The second of the last packet, and whether a packet of it was late.
    second: (u64, bool),
    seconds: u32,
    late_seconds: u32,
}

impl Game {
    pub fn source(rate_bps: u64, delay: Nanos, random: SmallRng) -> Source {
        let bytes = (rate_bps / 8 / TICKS).clamp(PACKET_BYTES.0, PACKET_BYTES.1);
        let gap = (8 * bytes * SECOND / rate_bps).max(2);
        Source::Game(Self { bytes, gap, delay, random, next: Nanos::MAX, tally: Tally::default() })
    }

    pub(super) fn start(&mut self, at: Nanos) {
        self.next = at;
    }

    pub(super) fn begin_measuring(&mut self) {
        self.tally = Tally::default();
    }

    pub(super) fn next_event(&self) -> Nanos {
        self.next
    }

    pub(super) fn step(&mut self, mut line: impl Wire) {
        let sending = Sending { at: self.next, bytes: self.bytes, number: 0 };
        // Uneven gaps keep it from locking onto the phase of a channel.
        self.next += self.random.random_range(self.gap / 2..=self.gap * 3 / 2);
        line(sending).into_iter().for_each(|fate| self.settle(sending, fate));
    }

    pub(super) fn settle(&mut self, sending: Sending, fate: Fate) {
        let (sent, tally) = (sending.at, &mut self.tally);
        if tally.seconds == 0 || tally.second.0 < sent / SECOND {
            (tally.second, tally.seconds) = ((sent / SECOND, false), tally.seconds + 1);
        }
        let Fate::Arrives(arrives) = fate else { return tally.lost += 1 };
        let lag = arrives.saturating_sub(sent + self.delay);
        let millis = (lag / MILLISECOND).min(LONGEST_LAG_MS) as usize;
        tally.lags.resize(tally.lags.len().max(millis + 1), 0);
        tally.lags[millis] += 1;
        if lag > NOTICED && !std::mem::replace(&mut tally.second.1, true) {
            tally.late_seconds += 1;
        }
    }

    pub fn counters(&self) -> GameCounters {
        let Tally { lags, lost, seconds, late_seconds, .. } = &self.tally;
        let arrived = f64::from(lags.iter().sum::<u32>());
        let lag_at = |share: f64| {
            let mut so_far = 0.0;
            let place = lags.iter().position(|count| {
                so_far += f64::from(*count);
                so_far >= share * arrived
            });
            Duration::from_millis(place.unwrap_or(0) as u64)
        };
        GameCounters {
            median_lag: lag_at(0.5),
            p99_lag: lag_at(0.99),
            worst_lag: lag_at(1.0),
            late_share: f64::from(*late_seconds) / f64::from(*seconds).max(1.0),
            loss: f64::from(*lost) / (arrived + f64::from(*lost)).max(1.0),
        }
    }
}
