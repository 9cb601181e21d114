//! Picks one of a title's channels, by when each would leave the console with a verified copy.
//!
//! Neighbours share most packets on the whole title's channel, so a console stays there for as long
//! as that costs it nothing.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::code::Generation;
use tidecast_wire::ids::ChannelIndex;

use super::disk::Disk;
use super::sweeps::SweepProspect;
use crate::blocks::Need;

/// Parts begin once the rest would arrive in this many times what decoding takes, on a fast disk and
/// on a slow one. A slow one spends half of its time on the rows that arrive meanwhile.
const OVERLAP: (f64, f64) = (1.5, 3.0);

/// What a console can expect of each channel.
pub(crate) struct Outlook {
    pub whole: Prospect,
    /// Those that have anything to bring.
    pub parts: Vec<Prospect>,
    /// Those that it may take, and then the rows that each generation needs.
    pub sweeps: Vec<SweepProspect>,
    pub needs: Vec<u32>,
    pub disk: Disk,
    /// What decodes on sweeps have lately taken.
    pub decode_seconds: f64,
    pub generation_bytes: f64,
    /// What a change of channel costs.
    pub change: Duration,
    /// Whether the whole title's rows can be written in pieces as large as a part's.
    pub is_whole_in_runs: bool,
}

pub(crate) struct Prospect {
    pub index: ChannelIndex,
    pub generations: Range<Generation>,
    pub need: Need,
    /// The bytes of rows that it would bring in a second, which is 0 if it is closed.
    pub rate: f64,
}

impl Outlook {
    pub fn choose(&self, current: Option<ChannelIndex>) -> Option<ChannelIndex> {
        let whole = self.whole.is_of_use().then_some(self.whole.index);
        self.by_sweeps(current).or_else(|| self.part(current)).or(whole)
    }

    /// Whether a channel that is no sweep is open, and has anything to bring.
    pub fn can_stay_on(&self, index: ChannelIndex) -> bool {
        self.parts.iter().chain([&self.whole]).any(|it| it.index == index && it.is_of_use())
    }

    /// The seconds until the copy is written, by the best channels.
    pub fn seconds(&self) -> f64 {
        self.sweeps.iter().map(|it| self.seconds_by(it)).fold(self.without_sweeps(), f64::min)
    }

    fn part(&self, current: Option<ChannelIndex>) -> Option<ChannelIndex> {
        let carried: f64 = self.parts.iter().map(|part| part.need.carried as f64).sum();
        // A part with fewer open layers may still be sooner, as less of it is waste.
        let least_rate = self.whole.rate * (carried / self.whole.need.carried as f64);
        let mut usable = self.parts.iter().filter(|it| it.is_of_use() && it.rate >= least_rate);
        if usable.clone().any(|part| Some(part.index) == current) {
            return current;
        }
        let changes = self.change.as_secs_f64() * self.parts.len() as f64;
        let wastes_less = self.whole.need.needy < self.whole.generations.len()
            && self.whole.seconds() > carried / self.whole.rate.max(1.0) + changes;
        let overlap = if self.disk.is_slow { OVERLAP.1 } else { OVERLAP.0 };
        let overlaps =
            self.decoding() > 2.0 * changes && self.receiving_parts() <= overlap * self.decoding();
        usable.next().filter(|_| wastes_less || overlaps).map(|part| part.index)
    }

    pub(super) fn without_sweeps(&self) -> f64 {
        let (keeping, decoding) =
            (self.disk.keeping(self.whole.need.bytes as f64), self.decoding());
        let by_whole = self.whole.seconds().max(keeping) + decoding;
        let Some((first, last)) = self.parts.first().zip(self.parts.last()) else {
            return by_whole;
        };
        let share = |part: &Prospect| part.need.needy as f64 / self.whole.need.needy as f64;
        let by_line = self.receiving_parts() + share(last) * decoding;
        let by_disk =
            first.seconds().max(share(first) * keeping) + (1.0 - share(first)) * keeping + decoding;
        by_whole.min(by_line.max(by_disk))
    }

    fn receiving_parts(&self) -> f64 {
        self.parts.iter().map(Prospect::seconds).sum()
    }

    fn decoding(&self) -> f64 {
        self.disk.decoding(self.whole.need.needy as f64 * self.generation_bytes)
    }
}

impl Prospect {
    fn is_of_use(&self) -> bool {
        self.rate > 0.0 && self.need.bytes > 0
    }

    fn seconds(&self) -> f64 {
        self.need.carried as f64 / self.rate
    }
}
