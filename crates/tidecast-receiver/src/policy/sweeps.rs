//! How a slow disk uses sweeps, so that it decodes most generations as they arrive.
//!
//! A dwell can complete a generation only if that lacks no more than a dwell brings. Other channels therefore
//! first bring a part down to that *level*. The console boards a sweep where a run of such generations begins, and
//! leaves where it ends. What it misses comes again with the next sweep.
//! `journal/paces-of-sweeps.md` has the measurements.

use tidecast_wire::code::{Generation, ROW_BYTES};
use tidecast_wire::ids::ChannelIndex;

use super::channel::{Outlook, Prospect};
use super::decodes::ROWS_IN_MEMORY;

/// Sweeps must promise to be this many times as fast, since a break in one costs more.
const GAIN: f64 = 1.03;
/// A sweep of a worse pace is boarded if that would cost at most this share of a lap, as a wait for a better one may.
const TOLERANCE: f64 = 0.2;
/// A channel that takes its generations in turn is worth its line if this share of them want its rows.
const USEFUL_SHARE: f64 = 0.6;
/// Where this share of a channel's generations lack under this share of a dwell, it completes them sooner than a sweep.
const FEW: f64 = 0.15;
/// Generations that came alike may differ by this share in what they need, as their sizes and losses differ.
const UNEVENNESS: f64 = 0.05;
/// A decode may take this many times what the disk's speed suggests, with solving, syncs and longer seeks.
const DOUBT: f64 = 1.15;

pub(crate) struct SweepProspect {
    pub index: ChannelIndex,
    /// In seconds.
    pub dwell: f64,
    /// The first generation of which a console that joined now would hear the whole dwell.
    pub next: Generation,
    /// Whether it is time to join for that.
    pub is_due: bool,
    /// How many before that a member is still to hear from.
    pub under_way: u32,
    /// The rows that a dwell is sure to bring at the present rate, and at the line's usual low.
    pub brings: u32,
    pub level: u32,
    /// The rows that a member may hope for.
    pub may_bring: u32,
}

/// What sweeps of one pace would take. All paces that are above the line's rate promise about the same.
struct Estimate {
    seconds: f64,
    /// The seconds that it may lose besides. Prepared rows are written and read again, which a changing line
    /// makes uneven, and a decode that overruns its dwell costs a write and a read of the next generation.
    at_risk: f64,
}

impl Outlook {
    /// The sweep to be on, or the channel on which to wait for one, unless sweeps gain nothing.
    pub(super) fn by_sweeps(&self, current: Option<ChannelIndex>) -> Option<ChannelIndex> {
        let aboard = self.sweeps.iter().find(|it| Some(it.index) == current);
        let is_needed = |sweep: &SweepProspect, most| {
            (0..=sweep.under_way).any(|back| (1..=most).contains(&self.needed_before(sweep, back)))
        };
        let sweeps = self.worthwhile_sweeps();
        let completes_all = |it: &SweepProspect| self.whole.need.most_rows <= it.brings;
        // To leave a ride and prepare for a faster one would write the generation that is arriving.
        let is_instead = |it: &&SweepProspect| {
            completes_all(it) || aboard.is_none_or(|own| it.dwell > own.dwell)
        };
        let is_outdone =
            sweeps.iter().any(is_instead) && sweeps.iter().all(|it| Some(it.index) != current);
        if !is_outdone && aboard.is_some_and(|sweep| is_needed(sweep, sweep.may_bring)) {
            return current;
        }
        let level = sweeps.first()?.level;
        let board = |suits: &dyn Fn(&SweepProspect) -> bool| {
            let has_use = |it: &SweepProspect| it.is_due || self.needed_before(it, 1) > 0;
            sweeps.iter().find(|it| has_use(it) && suits(it)).map(|it| it.index)
        };
        let completes =
            |it: &SweepProspect, back| (1..=it.brings).contains(&self.needed_before(it, back));
        let to_top_up = || {
            let few_rows = (FEW * f64::from(level)) as u32;
            let is_sooner =
                |it: &&Prospect| self.share_above(it, 0) - self.share_above(it, few_rows) > FEW;
            self.in_turn_from(current, aboard).find(is_sooner).map(|it| it.index)
        };
        let to_prepare = || {
            let nearly = level
                .saturating_sub((UNEVENNESS * self.generation_bytes) as u32 / ROW_BYTES as u32);
            let is_unprepared = |it: &&Prospect| {
                // A little more spares it a return when the level wavers.
                let extra = if Some(it.index) == current { level / 50 } else { 0 };
                it.need.most_rows + extra > level && self.share_above(it, nearly) > USEFUL_SHARE
            };
            let whole = Some(&self.whole).filter(|it| self.is_whole_in_runs && it.rate > 0.0);
            whole
                .into_iter()
                .chain(self.in_turn_from(current, aboard))
                .find(is_unprepared)
                .map(|it| it.index)
        };
        let to_wait_on = || {
            let favour = |it: &Prospect| if Some(it.index) == current { 1.5 } else { 1.0 };
            let share = |it: &Prospect| favour(it) * self.share_above(it, 0);
            let best =
                self.in_turn_from(current, aboard).min_by(|a, b| share(b).total_cmp(&share(a)));
            let useful = best.filter(|it| share(it) > USEFUL_SHARE).map(|it| it.index);
            useful
                .or_else(|| aboard.filter(|it| is_needed(it, u32::MAX)).map(|it| it.index))
                .or_else(|| board(&|it| self.needed_before(it, 0) > 0))
                .or(best.map(|it| it.index))
        };
        let begins_run = |it: &SweepProspect| completes(it, 0) && !completes(it, 1);
        // Its first ride waits until it could be the only one.
        let has_ridden = self.has_ridden();
        to_top_up()
            .or_else(|| board(&|it| if has_ridden { begins_run(it) } else { completes_all(it) }))
            .or_else(to_prepare)
            .or_else(|| board(&begins_run))
            .or_else(|| board(&|it| completes(it, 0)))
            .or_else(to_wait_on)
    }

    /// The seconds until the copy is written, by sweeps of this one's pace.
    pub(super) fn seconds_by(&self, sweep: &SweepProspect) -> f64 {
        self.estimate(sweep).seconds
    }

    fn estimate(&self, sweep: &SweepProspect) -> Estimate {
        let (disk, bytes, needy) = (self.disk, self.generation_bytes, self.whole.need.needy as f64);
        let lacking = self.whole.need.bytes as f64 / needy;
        let swept = lacking.min(f64::from(sweep.level) * ROW_BYTES as f64);
        let preparing = disk.keeping(lacking - swept).max((lacking - swept) / self.whole.rate);
        let decoding = DOUBT * (disk.reading(bytes - swept) + disk.writing(bytes));
        let decoding = decoding.max(self.decode_seconds);
        // Decodes that take longer than a dwell fall behind, until a generation leaves memory undecoded.
        let spare_dwells = (f64::from(ROWS_IN_MEMORY) * ROW_BYTES as f64 / swept - 1.0).min(1.0);
        let late_share = ((decoding / sweep.dwell - 1.0) / spare_dwells).clamp(0.0, 0.5);
        let spilling = late_share * (disk.streaming(swept) + disk.reading(swept));
        let overrun = (decoding - sweep.dwell).max(0.0);
        Estimate {
            seconds: needy * (preparing + sweep.dwell.max(decoding + spilling)),
            at_risk: needy * (preparing + 2.0 * overrun),
        }
    }

    /// The soonest first, should what is at risk go wrong.
    fn worthwhile_sweeps(&self) -> Vec<&SweepProspect> {
        let estimates = self.sweeps.iter().map(|it| (self.estimate(it), it));
        let gainful = estimates.filter(|(it, _)| GAIN * it.seconds < self.without_sweeps());
        let mut sweeps =
            Vec::from_iter(gainful.map(|(it, sweep)| (it.seconds + it.at_risk, sweep)));
        sweeps.sort_by(|a, b| a.0.total_cmp(&b.0));
        let lap = |sweep: &SweepProspect| sweep.dwell * self.needs.len() as f64;
        // A first ride can begin anywhere, so it never waits.
        let tolerance = if self.has_ridden() { TOLERANCE } else { 0.0 };
        let is_near = |seconds: f64| seconds <= sweeps[0].0 + tolerance * lap(sweeps[0].1);
        sweeps.iter().filter(|it| is_near(it.0)).map(|it| it.1).collect()
    }

    fn has_ridden(&self) -> bool {
        self.whole.need.needy < self.needs.len()
    }

    /// The open parts, from the one that the console is in, or else the whole title's channel.
    fn in_turn_from(
        &self,
        current: Option<ChannelIndex>,
        aboard: Option<&SweepProspect>,
    ) -> impl Iterator<Item = &Prospect> {
        let is_here = |part: &Prospect| {
            Some(part.index) == current
                || aboard.is_some_and(|it| part.generations.contains(&it.next))
        };
        let (before, after) = self.parts.split_at(self.parts.iter().position(is_here).unwrap_or(0));
        let is_open = |it: &&Prospect| {
            it.rate > USEFUL_SHARE * self.whole.rate.min(self.disk.keeping(1.0).recip())
        };
        let lacks_parts = self.parts.is_empty() || !self.parts.iter().all(|it| is_open(&it));
        after.iter().chain(before).chain(lacks_parts.then_some(&self.whole)).filter(is_open)
    }

    /// The share of a channel's generations that need over so many rows.
    fn share_above(&self, channel: &Prospect, rows: u32) -> f64 {
        let above = channel.generations.clone().filter(|it| self.needs[*it as usize] > rows);
        above.count() as f64 / channel.generations.len() as f64
    }

    /// The rows that are needed of the generation so many before a sweep's next.
    fn needed_before(&self, sweep: &SweepProspect, back: u32) -> u32 {
        let all = self.needs.len();
        self.needs[(sweep.next as usize + all - back as usize % all) % all]
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Duration;

    use super::*;
    use crate::blocks::Need;
    use crate::policy::{Disk, DiskSpeed};

    const ROWS: u32 = 3000;
    const HARD_DISK: u64 = 80_000_000;
    const EMMC: u64 = 40_000_000;

    /// A line of so many rows a second. Channels 1 and 2 are halves of 100 generations, 3 and 4 are fast sweeps at
    /// generations 10 and 60, and 5 is a slow one at 30.
    fn outlook(write_rate: u64, rate: f64, needed: impl Fn(Generation) -> u32) -> Outlook {
        let row = ROW_BYTES as u64;
        let prospect = |index, generations: Range<Generation>| {
            let needs = generations.clone().map(&needed).filter(|it| *it > 0);
            let most_rows = needs.clone().max().unwrap_or(0);
            let bytes = u64::from(needs.clone().sum::<u32>()) * row;
            let carried = u64::from(most_rows) * generations.len() as u64 * row;
            let need = Need { bytes, in_blocks: bytes, needy: needs.count(), most_rows, carried };
            Prospect { index, generations, need, rate: rate * row as f64 }
        };
        let sweep = |(index, dwell, next): (_, f64, _)| {
            let ([brings, level, may_bring], is_due) = ([(rate * dwell) as u32; 3], true);
            SweepProspect { index, dwell, next, is_due, under_way: 1, brings, level, may_bring }
        };
        let speed = DiskSpeed { write_rate, read_rate: 90_000_000, is_slow: true };
        Outlook {
            whole: prospect(0, 0..100),
            parts: vec![prospect(1, 0..50), prospect(2, 50..100)],
            sweeps: [(3, 1.5, 10), (4, 1.5, 60), (5, 2.0, 30)].map(sweep).into(),
            needs: (0..100).map(&needed).collect(),
            disk: Disk::new(Some(speed), 1e9, 1),
            decode_seconds: 0.0,
            generation_bytes: f64::from(ROWS) * row as f64,
            change: Duration::ZERO,
            is_whole_in_runs: false,
        }
    }

    #[test]
    fn a_disk_takes_the_fastest_pace_that_it_keeps_up_with() {
        let mut hard_disk = outlook(HARD_DISK, 2100.0, |_| ROWS);
        let emmc = outlook(EMMC, 2100.0, |_| ROWS);
        assert_eq!([hard_disk.choose(None), emmc.choose(None)], [Some(3), Some(5)]);
        hard_disk.decode_seconds = 1.8;
        assert_eq!(hard_disk.choose(Some(3)), Some(5));
    }

    #[test]
    fn a_disk_takes_no_pace_that_is_faster_than_it_needs_for_its_line() {
        let chosen = |rate| {
            let mut hard_disk = outlook(120_000_000, rate, |_| ROWS);
            let [brings, level, may_bring] = [rate as u32; 3];
            hard_disk.sweeps[0] =
                SweepProspect { dwell: 1.0, brings, level, may_bring, ..hard_disk.sweeps[0] };
            Vec::from_iter(hard_disk.worthwhile_sweeps().iter().map(|it| it.index))
        };
        assert_eq!([chosen(2000.0), chosen(3000.0)], [[4], [3]]);
    }

    #[test]
    fn a_slow_line_prepares_every_part_and_then_rides() {
        let prepared = |end| outlook(EMMC, 1000.0, |it| if it < end { 1900 } else { ROWS });
        assert_eq!([0, 50, 100].map(|end| prepared(end).choose(Some(1))), [1, 2, 5].map(Some));
    }

    #[test]
    fn a_ride_goes_on_where_the_last_one_ended() {
        let until =
            |end| outlook(HARD_DISK, 2100.0, |it| ROWS * u32::from(!(40..end).contains(&it)));
        assert_eq!([until(60).choose(None), until(70).choose(Some(4))], [Some(4), Some(3)]);
    }
}
