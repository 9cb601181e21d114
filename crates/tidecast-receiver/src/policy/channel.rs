//! Picks one of a title's channels, by when each would leave the console with a verified copy.
//!
//! Neighbours share most packets on the whole title's channel, so a console stays there for as long
//! as that costs it nothing.

use std::time::Duration;

use tidecast_wire::code::ROW_BYTES;
use tidecast_wire::ids::ChannelIndex;

use super::disk::Disk;
use crate::blocks::Need;

/// Parts begin once the rest would arrive in this many times what decoding takes, on a fast disk and
/// on a slow one. A slow one spends half of its time on the rows that arrive meanwhile.
const OVERLAP: (f64, f64) = (1.5, 3.0);
/// A sweep is of use while its generation lacks this share of what a dwell brings.
const USEFUL_SHARE: f64 = 0.4;
/// A sweep must promise to be this many times as fast, since a break in it costs more.
const SWEEP_GAIN: f64 = 1.1;

/// What a console can expect of each channel.
pub(crate) struct Outlook {
    pub whole: Prospect,
    /// Those that have anything to bring.
    pub parts: Vec<Prospect>,
    /// Those that it may take.
    pub sweeps: Vec<SweepProspect>,
    pub disk: Disk,
    pub generations: usize,
    pub generation_bytes: f64,
    /// What a change of channel costs.
    pub change: Duration,
}

pub(crate) struct Prospect {
    pub index: ChannelIndex,
    pub need: Need,
    /// The bytes of rows that it would bring in a second, which is 0 if it is closed.
    pub rate: f64,
}

pub(crate) struct SweepProspect {
    pub index: ChannelIndex,
    pub dwell: Duration,
    /// The rows that the console can count on in a dwell.
    pub brings: u32,
    /// The rows that are needed of its present generation, of the next, and of the one that a
    /// console would find if it joined now.
    pub present: u32,
    pub next: u32,
    pub on_joining: u32,
}

impl Outlook {
    pub fn choose(&self, current: Option<ChannelIndex>) -> Option<ChannelIndex> {
        let whole = self.whole.is_of_use().then_some(self.whole.index);
        self.sweep(current).or_else(|| self.part(current)).or(whole)
    }

    /// Whether a channel that is no sweep is open, and has anything to bring.
    pub fn can_stay_on(&self, index: ChannelIndex) -> bool {
        self.parts.iter().chain([&self.whole]).any(|it| it.index == index && it.is_of_use())
    }

    /// The seconds until the copy is verified, by the best channels.
    pub fn seconds(&self) -> f64 {
        self.sweeps.iter().map(|it| self.by_sweep(it)).fold(self.without_sweeps(), f64::min)
    }

    fn sweep(&self, current: Option<ChannelIndex>) -> Option<ChannelIndex> {
        let stays = |it: &&SweepProspect| {
            current == Some(it.index) && (it.present > 0 || it.is_of_use(it.next))
        };
        let joins = |it: &&SweepProspect| {
            it.is_of_use(it.on_joining) && it.on_joining <= it.brings && self.pays(it)
        };
        let sweeps = || self.sweeps.iter();
        sweeps().find(stays).or_else(|| sweeps().find(joins)).map(|it| it.index)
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
        let wastes_less = self.whole.need.needy < self.generations
            && self.whole.seconds() > carried / self.whole.rate.max(1.0) + changes;
        let overlap = if self.disk.is_slow { OVERLAP.1 } else { OVERLAP.0 };
        let overlaps = self.decoding() > 2.0 * changes
            && self.receiving_parts() <= overlap * self.decoding()
            && !self.sweeps.iter().any(|sweep| self.pays(sweep));
        usable.next().filter(|_| wastes_less || overlaps).map(|part| part.index)
    }

    fn pays(&self, sweep: &SweepProspect) -> bool {
        SWEEP_GAIN * self.by_sweep(sweep) < self.without_sweeps()
    }

    /// What a dwell can't bring comes first, from another channel.
    fn by_sweep(&self, sweep: &SweepProspect) -> f64 {
        let (needy, most) = (self.whole.need.needy as f64, self.whole.need.most_rows);
        let first = needy * f64::from(most.saturating_sub(sweep.brings)) * ROW_BYTES as f64;
        let each = sweep.dwell.as_secs_f64().max(self.disk.sweeping(self.generation_bytes));
        (first / self.whole.rate).max(self.disk.keeping(first)) + needy * each
    }

    fn without_sweeps(&self) -> f64 {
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

impl SweepProspect {
    fn is_of_use(&self, needed: u32) -> bool {
        f64::from(needed) > USEFUL_SHARE * f64::from(self.brings)
    }
}
