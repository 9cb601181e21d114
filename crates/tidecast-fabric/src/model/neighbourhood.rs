//! The other homes on a shared link, and the same downloads by TCP that they are compared beside.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::pipe::Pipe;
use super::queue::Queue;
use super::traffic::{Bulk, LEAD, Sending, Server, Source, Traffic, Video};
use super::{Fate, MILLISECOND, Moment, Nanos, nanos};
use crate::topology::DEFAULT_BUFFER;
use crate::{Activity, Neighbours, Rival};

/// One way, between a home and its server.
pub(crate) const DELAYS: Range<Nanos> = 5 * MILLISECOND..20 * MILLISECOND;

/// A console's download, as it would be from a cache that uses Cubic.
#[derive(Clone, Copy, Debug)]
pub struct TcpDownload {
    /// When it begins.
    pub at: Duration,
    /// The console's line.
    pub line_bps: u64,
    /// The title's length.
    pub bytes: u64,
}

#[derive(Debug)]
pub(super) struct Neighbourhood {
    traffic: Traffic,
    /// Each source's own line, and its delay.
    lines: Vec<(Queue, Nanos)>,
    /// How many of the sources are neighbours. Downloads by TCP follow them.
    neighbours: usize,
    /// When the link was first used, and what has reached the neighbours since.
    first_use: Nanos,
    bytes: u64,
}

impl Neighbourhood {
    /// It has the neighbours whose numbers `is_here` picks.
    pub fn new(
        neighbours: &[Neighbours],
        is_here: impl Fn(usize) -> bool,
        downloads: &[TcpDownload],
        mut random: SmallRng,
    ) -> Self {
        let (mut sources, mut lines) = (Vec::<Source>::new(), Vec::new());
        let mut server = |control, line_bps: u64, random: &mut SmallRng| {
            let (mut line, delay) = (Queue::default(), random.random_range(DELAYS));
            line.resize(line_bps as f64, nanos(DEFAULT_BUFFER));
            lines.push((line, delay));
            Server { control, delay, packet_bytes: 1500, random: SmallRng::from_rng(random) }
        };
        let homes = neighbours.iter().flat_map(|it| std::iter::repeat_n(it, it.count as usize));
        for (_, home) in homes.enumerate().filter(|(number, _)| is_here(*number)) {
            let server = server(home.control, home.line_bps, &mut random);
            sources.push(match home.activity {
                Activity::Endless => Bulk::endless(server),
                Activity::Spells { on, off } => {
                    Bulk::in_spells(server, nanos(on), nanos(off), SmallRng::from_rng(&mut random))
                }
                Activity::Video { best_bps } => Video::source(server, best_bps),
            });
        }
        let neighbours = sources.len();
        let first = downloads.iter().map(|download| download.at).min().unwrap_or_default();
        for TcpDownload { at, line_bps, bytes } in downloads {
            let server = server(Rival::Cubic, *line_bps, &mut random);
            sources.push(Bulk::once(server, LEAD + nanos(*at - first), *bytes));
        }
        Self { traffic: Traffic::new(sources), lines, neighbours, first_use: 0, bytes: 0 }
    }

    /// Sends all that is due by `now` down the link, and returns how many bytes that was.
    pub fn run(&mut self, now: Nanos, link: &mut Pipe) -> u64 {
        if self.traffic.clock().is_none() {
            self.traffic.start(now.saturating_sub(LEAD));
            self.first_use = now;
        }
        let mut offered = 0;
        let mut carry = |source: usize, Sending { at: sent, bytes, .. }| {
            let counted = if sent >= self.first_use { bytes } else { 0 };
            offered += counted;
            let below = link.send(Moment::on_time(sent), bytes, false)?.arrives?;
            let (line, delay) = &mut self.lines[source];
            let left = line.offer(Moment::on_time(below.at), bytes)?;
            self.bytes += if source < self.neighbours { counted } else { 0 };
            Some(left.at + *delay)
        };
        self.traffic.run(now, |source, sending| {
            Some(carry(source, sending).map_or(Fate::Dropped, Fate::Arrives))
        });
        offered
    }

    /// The bytes that have reached the neighbours since the link was first used, and how long ago that was.
    pub fn received(&self) -> (u64, Duration) {
        let time = self.traffic.clock().map_or(0, |clock| clock - self.first_use);
        (self.bytes, Duration::from_nanos(time))
    }
}
