//! An adaptive video. The player fetches a segment by TCP whenever its buffer has room for one, at the best quality
//! that its last few segments' speed allows. All come on one connection.

use std::time::Duration;

use rand::Rng;

use super::tcp::{Download, Server};
use super::{Sending, Source, Wire};
use crate::VideoCounters;
use crate::model::{Fate, Nanos, SECOND};

const SEGMENT: Nanos = 4 * SECOND;
const BUFFER: Nanos = 5 * SEGMENT;
/// The qualities, as shares of the best one's rate.
const LADDER: [f64; 7] = [1.0, 0.65, 0.4, 0.25, 0.15, 0.08, 0.04];
/// The player takes this much of the speed that it has seen.
const CAUTION: f64 = 0.8;

#[derive(Debug)]
pub(in crate::model) struct Video {
    server: Server,
    best_bps: f64,
    quality: f64,
    /// The seconds that each of the last segments took for a bit.
    paces: [f64; 3],
    connection: Download,
    /// When it asked for the segment that is on its way.
    asked: Option<Nanos>,
    /// When the player will have shown all that it has.
    runs_dry: Nanos,
    tally: Tally,
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    until: Nanos,
    time: Nanos,
    /// The integral of the quality over that time.
    quality: f64,
    stalled: Nanos,
    slowest: Nanos,
    packets: u64,
    lost: u64,
}

impl Video {
    pub fn source(mut server: Server, best_bps: u64) -> Source {
        Source::Video(Box::new(Self {
            connection: server.serve(0, Some(0)),
            server,
            best_bps: best_bps as f64,
            quality: 1.0,
            paces: [0.0; 3],
            asked: None,
            runs_dry: Nanos::MAX,
            tally: Tally::default(),
        }))
    }

    /// It has been playing for some time, so its buffer is full.
    pub(super) fn start(&mut self, at: Nanos) {
        self.runs_dry = at + BUFFER - self.server.random.random_range(0..SEGMENT);
        (self.connection, self.asked, self.tally.until) =
            (self.server.serve(at, Some(0)), None, at);
    }

    pub(super) fn begin_measuring(&mut self, now: Nanos) {
        self.tally = Tally { until: now, ..Tally::default() };
    }

    pub(super) fn next_event(&self) -> Nanos {
        let has_room = self.runs_dry.saturating_sub(BUFFER - SEGMENT).max(self.tally.until);
        self.asked.map_or(has_room, |_| self.connection.next_event())
    }

    pub(super) fn step(&mut self, now: Nanos, mut line: impl Wire) {
        self.tally = self.tally_until(now);
        let Some(asked) = self.asked else { return self.ask(now) };
        self.connection.run(now, |sending| line(sending).inspect(|fate| self.tally.count(*fate)));
        if self.connection.is_done() {
            let seconds = (now - asked) as f64 / SECOND as f64;
            self.paces.rotate_left(1);
            self.paces[2] = seconds / self.segment_bits();
            (self.asked, self.runs_dry) = (None, self.runs_dry.max(now) + SEGMENT);
        }
    }

    pub(super) fn settle(&mut self, sending: Sending, fate: Fate) {
        self.tally.count(fate);
        self.connection.settle(sending, fate);
    }

    fn ask(&mut self, now: Nanos) {
        let pace = self.paces.iter().sum::<f64>() / self.paces.len() as f64;
        let fits = |quality: &f64| quality * self.best_bps * pace <= CAUTION;
        self.quality = LADDER.into_iter().find(fits).unwrap_or(LADDER[LADDER.len() - 1]);
        let bytes = (self.segment_bits() / 8.0).ceil() as u64;
        self.connection.fetch_more(now, bytes);
        self.asked = Some(now);
    }

    fn segment_bits(&self) -> f64 {
        self.quality * self.best_bps * (SEGMENT / SECOND) as f64
    }

    fn tally_until(&self, now: Nanos) -> Tally {
        let (before, now) = (self.tally, now.max(self.tally.until));
        Tally {
            until: now,
            time: before.time + (now - before.until),
            quality: before.quality + self.quality * (now - before.until) as f64,
            stalled: before.stalled + now.saturating_sub(self.runs_dry.max(before.until)),
            slowest: before.slowest.max(now - self.asked.unwrap_or(now)),
            ..before
        }
    }

    pub fn counters(&self, now: Nanos) -> VideoCounters {
        let tally = self.tally_until(now);
        VideoCounters {
            quality: if tally.time > 0 { tally.quality / tally.time as f64 } else { self.quality },
            stalled: Duration::from_nanos(tally.stalled),
            slowest_segment: Duration::from_nanos(tally.slowest),
            loss: tally.lost as f64 / tally.packets.max(1) as f64,
        }
    }
}

impl Tally {
    fn count(&mut self, fate: Fate) {
        self.packets += 1;
        self.lost += u64::from(!matches!(fate, Fate::Arrives(_)));
    }
}
