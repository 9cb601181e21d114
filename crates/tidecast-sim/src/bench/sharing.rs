//! Draws what a case's consoles share their homes and their link with, and their drives.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::{Activity, LineKind, Link, Neighbours, Queuing, Rival, ScaledDrive, Wifi};

use super::{Case, Word};
use crate::scenario::{between, pick};

/// Beacons come every 100 time units of 1.024 ms, and access points hold multicast for one to three of them.
const BEACON: Duration = Duration::from_micros(102_400);
/// The best quality of a video, in Mbit/s: from 1080p to 4K.
const VIDEOS: [f64; 3] = [8.0, 15.0, 25.0];

pub(super) struct Sharing<'a> {
    pub case: &'a Case,
    pub scale: f64,
    pub rng: SmallRng,
}

impl Sharing<'_> {
    pub fn home(&mut self, line: &mut LineKind, mbit: f64) {
        for word in &self.case.words {
            match word {
                Word::Codel => (line.queuing, line.bucket) = (Queuing::Codel, None),
                Word::Fq => (line.queuing, line.bucket) = (Queuing::Fq, None),
                Word::FqCodel => (line.queuing, line.bucket) = (Queuing::FqCodel, None),
                // A game is never scaled below 60 small packets a second, or it would miss the spikes.
                Word::Game => line.game_bps = Some(self.bps(0.2).max(30_000)),
                Word::CloudGame => line.game_bps = Some(self.video_bps()),
                Word::Video => line.video_bps = Some(self.video_bps()),
                Word::PlainAir | Word::FairAir | Word::ConvertingAir => self.air(line, mbit, *word),
                Word::AnyAir => {
                    let kind =
                        pick(&mut self.rng, &[Word::PlainAir, Word::FairAir, Word::ConvertingAir]);
                    self.air(line, mbit, kind);
                }
                _ => {}
            }
        }
        if line.video_bps.is_some() && line.burst_time.is_none() {
            // The usual loss alone would lower a video's quality.
            line.loss = line.loss.min(0.000_001);
        }
        if line.queuing != Queuing::Fifo {
            // Such queues count on CoDel or on TCP to keep them short, so their limits are large.
            line.buffer = Duration::from_millis(self.usually(600, &[200, 600, 1200]));
        }
        line.buffer = self.case.queue.unwrap_or(line.buffer);
        line.skew = self.case.skew;
    }

    fn air(&mut self, line: &mut LineKind, mbit: f64, kind: Word) {
        let millis = Duration::from_millis;
        let over_line = between((0.5, 2.5), self.rng.random());
        let (over_line, basic) =
            (self.usually(1.0, &[over_line]), self.usually(6.0, &[1.0, 6.0, 6.0, 12.0, 24.0]));
        line.wifi = Some(Wifi {
            rate_bps: self.bps(mbit * over_line),
            basic_rate_bps: (kind != Word::ConvertingAir)
                .then(|| self.bps(self.case.basic_mbit.unwrap_or(basic))),
            fair: kind == Word::FairAir || (kind == Word::ConvertingAir && self.rng.random()),
            buffer: self.case.queue.unwrap_or(millis(self.usually(100, &[50, 100, 200]))),
            dtim: self
                .usually(None, &[None, Some(1), Some(2), Some(3)])
                .map(|beacons| BEACON * beacons),
            multicast_loss: self.usually(0.0, &[0.005, 0.02, 0.05]),
            fading: self.usually(0.0, &[0.0, 0.2, 0.5]),
        });
        line.batch = millis(self.usually(0, &[1, 2, 4]));
        line.jitter = millis(self.usually(0, &[1, 3]));
        line.reorder = self.usually(0.0, &[0.0, 0.0, 0.002]);
    }

    pub fn drive(&mut self, console: usize) -> Option<ScaledDrive> {
        let kind = self.case.drives.iter().cycle().nth(console)?;
        let drawn = kind.drawn(self.rng.random());
        Some(ScaledDrive {
            spec: self.usually(kind.typical(), &[drawn]),
            scale: self.scale,
            folder: self.case.folder,
        })
    }

    /// The shared link, if it has neighbours or a lower-effort class. Alone, they would fill about half of it.
    pub fn link(&mut self) -> Option<Link> {
        let kinds =
            Vec::from_iter(Word::NEIGHBOURS.into_iter().filter(|kind| self.case.has(*kind)));
        let mbit = self.case.link_mbit * self.usually(0.5, &[0.35, 0.5, 0.65]) / kinds.len() as f64;
        let neighbours =
            Vec::from_iter(kinds.into_iter().flat_map(|kind| self.neighbours(kind, mbit)));
        let lower_effort = self.case.has(Word::LowerEffort);
        (lower_effort || !neighbours.is_empty()).then(|| Link {
            delay: Duration::from_millis(1),
            buffer: Duration::from_millis(self.usually(35, &[20, 35, 80])),
            lower_effort,
            neighbours,
            ..Link::new(None, self.bps(self.case.link_mbit))
        })
    }

    /// Two groups, which together ask for so many Mbit/s on average.
    fn neighbours(&mut self, kind: Word, mbit: f64) -> [Neighbours; 2] {
        let spell = Duration::from_secs(30);
        [(100.0, Rival::Cubic), (300.0, Rival::Bbr)].map(|(line_mbit, control)| {
            let spells = Activity::Spells { on: spell, off: 3 * spell };
            let (line_bps, best_bps) = (self.bps(line_mbit), self.video_bps());
            let (control, activity, each_bps) = match kind {
                Word::CubicNeighbours => (Rival::Cubic, spells, line_bps / 4),
                Word::BbrNeighbours => (Rival::Bbr, spells, line_bps / 4),
                _ => (control, Activity::Video { best_bps }, best_bps),
            };
            let count = (self.bps(mbit / 2.0) as f64 / each_bps as f64).round().max(1.0) as u32;
            Neighbours { count, line_bps, control, activity }
        })
    }

    fn video_bps(&mut self) -> u64 {
        let mbit = self.usually(15.0, &VIDEOS);
        self.bps(mbit)
    }

    /// One of the choices, or in a bare case the usual value.
    fn usually<T: Copy>(&mut self, usual: T, choices: &[T]) -> T {
        if self.case.has(Word::Bare) { usual } else { pick(&mut self.rng, choices) }
    }

    fn bps(&self, mbit: f64) -> u64 {
        ((mbit * 1e6 / self.scale) as u64).max(1)
    }
}
