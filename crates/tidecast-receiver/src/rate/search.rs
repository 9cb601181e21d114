//! The trains of one measurement of a line's capacity. Rates are in packets a second.
//!
//! Each train is twice as long as the last, until one outlasts the line's token bucket. More follow
//! only while a better reading is worth their bytes.

use super::Lines;
use super::parameters::P;
use super::train::{self, Reading, Stamp};

/// A usual token bucket, and the deepest, in seconds of the line.
pub(super) const USUAL_BUCKET: f64 = 0.02;
const DEEPEST_BUCKET: f64 = 0.2;
/// A train that has to push past a policer or a full queue goes at this many times the line's rate.
const OVERFILL: f64 = 5.0;
/// However small the object, a search may cost this many packets.
const LEAST_ALLOWANCE: f64 = 96.0;

/// What a search found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Capacity {
    pub bps: f64,
    /// How far off it may be, as a share. It is infinite for a guess.
    pub error: f64,
    /// Whether the line dropped what was too much for it without queueing it.
    pub policed: bool,
    /// Whether the line's queue had next to no room, as another download was filling it.
    pub crowded: bool,
    /// Packets that the line passed at once beyond its rate.
    pub bucket: f64,
}

/// A train to ask for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Train {
    pub packets: f64,
    /// How many of them go as fast as an edge allows, before the rest go at `rate`.
    pub head: f64,
    pub rate: f64,
}

impl Train {
    pub fn even(packets: f64, rate: f64) -> Self {
        Self { packets, head: 0.0, rate }
    }
}

/// What else is on the line.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum LineLoad {
    Empty,
    /// The console's own channels. They make a reading a little low, which does no harm.
    Channels,
    /// Another download too, which fills it.
    Full,
}

pub(super) struct Search {
    lines: Lines,
    load: LineLoad,
    /// The most packets that it may cost.
    allowance: f64,
    arrivals: Vec<f64>,
    /// The packets that were asked for.
    asked: f64,
    /// How far apart neighbours arrived that were sent together.
    spacings: Vec<f64>,
    best: Option<Reading>,
    /// The rate that the longest train to pass suggests.
    guess: f64,
    /// Trains of which nothing came.
    silent: u8,
    is_retry: bool,
}

impl Search {
    pub fn new(lines: Lines, load: LineLoad) -> Self {
        let object = lines.object_bits / lines.packet_bits;
        Self {
            lines,
            load,
            allowance: LEAST_ALLOWANCE.max(object * P.probe_limit),
            arrivals: Vec::new(),
            asked: 0.0,
            spacings: Vec::new(),
            best: None,
            guess: 0.0,
            silent: 0,
            is_retry: false,
        }
    }

    /// Takes in what came of a train, and returns the next one unless the search is over.
    pub fn next(&mut self, last: Train, stamps: &[Stamp], round_trip: f64) -> Option<Train> {
        let fastest = self.lines.fastest_bps / self.lines.packet_bits;
        let (burst, mut head) = (self.lines.burst_rate(), 0.0);
        let (came, is_empty) = (stamps.len() as f64, self.load == LineLoad::Empty);
        self.arrivals.extend(stamps.iter().map(|stamp| stamp.arrived));
        self.asked += last.packets;
        self.spacings.extend(train::spacings(stamps));
        // A faster reading is of the wire behind the bucket.
        let is_of_line = |reading: &Reading| {
            reading.rate < fastest * (1.0 + P.same_rate + reading.error.min(0.5))
        };
        let reading =
            train::read(stamps, if last.head > 0.0 { burst } else { last.rate }).map(|reading| {
                // What else came while the train was being sent took its turn between its packets,
                // which then can't be evenly spaced.
                if self.load != LineLoad::Full || reading.error < P.margin / 8.0 {
                    return reading;
                }
                let sending = stamps[stamps.len() - 1].sent - stamps[0].sent;
                let others = (reading.rate * sending / last.packets).min(0.5);
                Reading { rate: reading.rate / (1.0 - others), ..reading }
            });
        tracing::trace!(?last, came, ?reading, "a train came");
        let rate = match reading.filter(is_of_line) {
            None if stamps.is_empty() => {
                self.silent += 1;
                return (self.silent < 3 && self.load != LineLoad::Channels).then_some(last);
            }
            // A policer has cut the train off. It has about a round trip to refill.
            None if came < 0.8 * last.packets => {
                let seconds = (last.packets / last.rate).max(round_trip).max(USUAL_BUCKET);
                (OVERFILL * came / seconds)
                    .max(OVERFILL * self.lines.slowest_bps / self.lines.packet_bits)
            }
            None => {
                let span = stamps[stamps.len() - 1].arrived - stamps[0].arrived;
                self.guess = came / span.max(USUAL_BUCKET);
                2.0 * last.rate
            }
            Some(reading) => {
                let overfill = self.refine(reading, last, came)?;
                // A gentle train would spend most of itself on what the bucket has regained, so its
                // head takes that at once and starts a short queue.
                if overfill < OVERFILL {
                    let refilled =
                        deepest_burst(&self.arrivals, reading.rate).min(round_trip * reading.rate);
                    head = refilled + P.queue_delay * reading.rate;
                }
                reading.rate * overfill
            }
        };
        let next = Train {
            packets: 2.0 * last.packets,
            head,
            rate: if is_empty { rate.min(burst) } else { burst },
        };
        // A busy edge may send a train slowly, and the line may lose its tail.
        let sending = stamps[stamps.len() - 1].sent - stamps[0].sent;
        let is_unshaped = self.best.is_none() && came > fastest * (DEEPEST_BUCKET + sending);
        let is_crowded = self.spacings.len() >= 8 && self.through_full_queue().is_some();
        (self.arrivals.len() as f64 + 2.0 * came <= self.allowance && !is_unshaped && !is_crowded)
            .then_some(next)
    }

    /// The best reading, or else a guess from the longest train that passed.
    pub fn conclude(&self) -> Option<Capacity> {
        let crowded = self.through_full_queue();
        let best = self.best.filter(|best| best.error < 0.5);
        let (rate, error, policed) = match crowded.or(best) {
            Some(best) => (best.rate, best.error, best.policed),
            None if self.guess > 0.0 && self.load == LineLoad::Empty => {
                let slowest = self.lines.slowest_bps / self.lines.packet_bits;
                (self.guess.max(slowest), f64::INFINITY, false)
            }
            None => return None,
        };
        let bps = (rate * self.lines.packet_bits).min(self.lines.fastest_bps);
        let bucket = deepest_burst(&self.arrivals, rate);
        Some(Capacity { bps, error, policed, crowded: crowded.is_some(), bucket })
    }

    /// A full queue thins a train as a policer does, but still spaces out the neighbours that it takes.
    fn through_full_queue(&self) -> Option<Reading> {
        let mut spacings = self.spacings.clone();
        spacings.sort_by(f64::total_cmp);
        let rate = spacings.get(spacings.len() / 3).filter(|_| spacings.len() >= 3)?.recip();
        let is_of_line =
            rate * self.lines.packet_bits < self.lines.fastest_bps * (1.0 + P.same_rate);
        let is_thinned = (self.arrivals.len() as f64) < 0.5 * self.asked;
        let is_unread = self.best.is_none_or(|best| best.policed || best.error > P.same_rate);
        (is_of_line && is_thinned && is_unread).then_some(Reading {
            rate,
            error: P.same_rate / 2.0,
            policed: false,
        })
    }

    /// A fresh search, if this first one's packets came faster than its result allows any bucket.
    pub fn retry(&self) -> Option<Self> {
        let found = self.conclude().filter(|_| self.load == LineLoad::Empty && !self.is_retry)?;
        let deepest = DEEPEST_BUCKET * found.bps / self.lines.packet_bits + 2.0;
        (found.bucket > deepest)
            .then(|| Self { is_retry: true, ..Self::new(self.lines, self.load) })
    }

    /// Keeps the better reading, and returns how many times that rate another train should go
    /// at, if one is worth its bytes.
    fn refine(&mut self, reading: Reading, last: Train, came: f64) -> Option<f64> {
        if let Some(best) = self.best.filter(|best| best.error < P.same_rate / 2.0) {
            // A gentle train shows only its share of a queue that holds other traffic too.
            let is_crowded_out = reading.rate < best.rate * (1.0 - P.same_rate - 2.0 * best.error);
            let agrees = (reading.rate / best.rate - 1.0).abs() < 2.0 * best.error;
            if is_crowded_out || (agrees && reading.error > best.error) {
                return None;
            }
        }
        // A train that was mostly lost says less than one before it.
        let is_better = |best: &Reading| {
            best.error < reading.error / 2.0
                && (best.rate / reading.rate - 1.0).abs() < reading.error
        };
        self.best = self.best.filter(is_better).or(Some(reading));
        let cost = 2.0 * last.packets * self.lines.packet_bits / self.lines.object_bits;
        // The next train halves the error.
        let good_enough =
            if self.load == LineLoad::Empty { 2.0 * P.probe_exchange * cost } else { 1.0 };
        // A gentler train lasts longer before it overflows the queue, but gives way to other traffic.
        let is_rough = reading.error > 2.0 * P.same_rate;
        let overfill = if reading.policed || is_rough || came < 0.5 * last.packets {
            OVERFILL
        } else {
            1.03 + reading.error / 2.0
        };
        (reading.error > good_enough.clamp(P.margin, 4.0 * P.margin)).then_some(overfill)
    }
}

/// The most packets that came in any span beyond what `rate` accounts for.
fn deepest_burst(arrivals: &[f64], rate: f64) -> f64 {
    let beyond = arrivals.windows(2).scan(0.0, |beyond: &mut f64, pair| {
        *beyond = (*beyond + 1.0 - (pair[1] - pair[0]) * rate).max(0.0);
        Some(*beyond)
    });
    beyond.fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::super::train::tests::Line;
    use super::*;

    const LINES: Lines = Lines {
        slowest_bps: 4e6,
        fastest_bps: 400e6,
        least_channel_bps: 1e6,
        packet_bits: 11e3,
        object_bits: 0.0,
    };

    /// The error of a search on a random line, and the seconds of the line that it cost.
    fn search(seed: u64) -> (f64, f64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut pick = |choices: &[f64]| choices[rng.random_range(0..choices.len())];
        let (bucket, batch, loss) = (
            pick(&[0.0, 0.005, 0.02, 0.1]),
            pick(&[1e-6, 1e-6, 0.001, 0.004]),
            pick(&[0.0, 0.0, 0.002, 0.03]),
        );
        let queue =
            pick(if bucket < 0.02 { &[0.02, 0.05, 0.25] } else { &[0.0, 0.02, 0.05, 0.25] });
        let rate = LINES.slowest_bps * 100_f64.powf(rng.random()) / LINES.packet_bits;
        let mut line =
            Line { rate, bucket: bucket * rate, queue: queue * rate, batch, full_at: 0.0 };
        let lines = Lines { object_bits: 60.0 * rate * LINES.packet_bits, ..LINES };
        let (mut search, mut now) = (Search::new(lines, LineLoad::Empty), 0.0);
        let mut next = Some(Train::even(32.0, lines.burst_rate()));
        while let Some(train) = next {
            let stamp = |index: u32| {
                // The edge's timer ticks every 2 ms.
                let head = train.head.min(index.into());
                let due = head / lines.burst_rate() + (f64::from(index) - head) / train.rate;
                let sent = (due / 0.002).floor() * 0.002;
                let arrived = line.carry(now + sent).filter(|_| !rng.random_bool(loss))?;
                Some(Stamp { index, sent, arrived, others: 0.0 })
            };
            let stamps: Vec<_> = (0..train.packets as u32).filter_map(stamp).collect();
            now = stamps.last().map_or(now, |last| last.arrived) + 0.02;
            next = search.next(train, &stamps, 0.02);
        }
        let found = search.conclude().map_or(0.0, |found| found.bps / LINES.packet_bits);
        let error = (found / rate - 1.0).abs();
        (error, search.arrivals.len() as f64 / rate)
    }

    #[test]
    fn a_train_shows_a_line_to_be_unshaped_only_if_it_came_whole_and_was_sent_fast() {
        let lines = Lines { slowest_bps: 3e5, fastest_bps: 5e5, ..LINES };
        let goes_on = |came: u32, spacing: f64| {
            let stamp = |index: u32| {
                let sent = f64::from(index) * spacing;
                Stamp { index, sent, arrived: sent, others: 0.0 }
            };
            let train = Train::even(20.0, lines.burst_rate());
            let stamps = Vec::from_iter((0..came).map(stamp));
            Search::new(lines, LineLoad::Empty).next(train, &stamps, 0.02).is_some()
        };
        assert_eq!([goes_on(20, 0.005), goes_on(6, 0.005), goes_on(20, 0.03)], [false, true, true]);
    }

    #[test]
    fn it_finds_the_rate_of_lines_drawn_at_random_at_little_cost() {
        let (mut errors, mut costs): (Vec<_>, Vec<_>) = (0..1000).map(search).unzip();
        errors.sort_by(f64::total_cmp);
        costs.sort_by(f64::total_cmp);
        let figures = (errors[499], errors[949], errors[994], costs[499], costs[994]);
        assert!(errors[499] < 0.002 && errors[949] < 0.03 && errors[994] < 0.1, "{figures:?}");
        assert!(costs[499] < 0.15 && costs[994] < 0.9, "{figures:?}");
    }
}
