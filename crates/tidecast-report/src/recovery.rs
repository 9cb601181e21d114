//! How long after a scenario's faults a console is back at its rate, and what they cost it.
//!
//! A trickle passes any test of silence, so this goes by bytes. A console is *back* from the first
//! moment after a fault's end at which it holds [`SHARE`] of its earlier rate for a whole [`WINDOW`].

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::scenario::Scenario;

const SHARE: f64 = 0.9;
/// Rates are taken over this long, which is [`STEPS`] of the grid on which bytes are noted.
const WINDOW: Duration = Duration::from_secs(5);
const STEPS: u32 = 10;
/// Headers take the rest of a line, so a higher rate was only a burst.
const MOST_OF_LINE: f64 = 0.93;

/// The worst of one console's faults, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    /// From a fault's end until it was back, or until its download or the run ended.
    pub back_s: f32,
    /// What it would have needed, at its earlier rate, for the bytes that it missed meanwhile.
    pub lost_s: f32,
}

/// Watches one console's bytes, in bounded space. Every time is measured from time 0.
#[derive(Clone, Debug)]
pub struct RecoveryWatch {
    /// Those that have yet to begin, the first last.
    faults: Vec<Range<Duration>>,
    most_rate: f64,
    /// The last note, and the bytes that had come by then over all of the console's processes.
    last: Option<Note>,
    /// The bytes by each of the latest points of the grid, up to a window's worth.
    grid: VecDeque<f64>,
    next_point: Duration,
    slump: Option<Slump>,
    worst: Option<Recovery>,
}

#[derive(Clone, Copy, Debug)]
struct Note {
    at: Duration,
    held: u64,
    total: f64,
}

/// From a fault's start until the console is back. Faults that begin meanwhile are part of it.
#[derive(Clone, Copy, Debug)]
struct Slump {
    began: Duration,
    bytes_before: f64,
    rate_before: f64,
    fault_ends: Duration,
}

impl RecoveryWatch {
    /// For a console of this scenario, on a line of this rate.
    pub fn new(scenario: &Scenario, line_bps: u64) -> Self {
        let events = scenario.events.iter();
        let spans = events.map(|event| event.at..event.at + event.lasts.unwrap_or_default());
        Self::of_faults(spans.collect(), line_bps)
    }

    fn of_faults(mut faults: Vec<Range<Duration>>, line_bps: u64) -> Self {
        faults.sort_unstable_by_key(|fault| std::cmp::Reverse(fault.start));
        let (last, grid, next_point, slump, worst) = Default::default();
        let most_rate = MOST_OF_LINE * line_bps as f64 / 8.0;
        Self { faults, most_rate, last, grid, next_point, slump, worst }
    }

    /// The console now holds so many bytes. They count as having come evenly since the last note.
    pub fn note(&mut self, at: Duration, held: u64) {
        if self.faults.is_empty() && self.slump.is_none() {
            return;
        }
        let Some(last) = self.last else {
            self.next_point = at;
            return self.last = Some(Note { at, held, total: 0.0 });
        };
        // A console that was killed comes back with less.
        let gained = held.saturating_sub(last.held) as f64;
        while self.next_point < at {
            let part = (self.next_point - last.at).div_duration_f64(at - last.at);
            self.add_point(last.total + gained * part);
        }
        self.last = Some(Note { at: at.max(last.at), held, total: last.total + gained });
    }

    /// Nothing if no fault ended while it ran, or it had been getting nothing before them. One that
    /// is not `complete` was watched until `end`. Otherwise its last bytes end the watch.
    pub fn finish(mut self, end: Duration, is_complete: bool) -> Option<Recovery> {
        let last = self.last?;
        if !is_complete {
            self.note(end, last.held);
        }
        if self.slump.is_some_and(|slump| slump.fault_ends < self.next_point) {
            self.end_slump();
        }
        self.worst
    }

    fn add_point(&mut self, bytes: f64) {
        let now = self.next_point;
        self.next_point += WINDOW / STEPS;
        if self.grid.len() > STEPS as usize {
            self.grid.pop_front();
        }
        self.grid.push_back(bytes);
        let rate = (bytes - self.grid[0]) / WINDOW.as_secs_f64();
        if let Some(slump) = self.slump
            && now >= slump.fault_ends + WINDOW
            && rate >= SHARE * slump.rate_before
        {
            self.end_slump();
        }
        // This is the last point that such a fault has not touched.
        while let Some(fault) = self.faults.pop_if(|fault| fault.start < self.next_point) {
            if let Some(slump) = &mut self.slump {
                slump.fault_ends = slump.fault_ends.max(fault.end);
            } else if self.grid.len() > STEPS as usize && rate > 0.0 {
                let rate_before = rate.min(self.most_rate);
                let fault_ends = fault.end;
                self.slump =
                    Some(Slump { began: now, bytes_before: bytes, rate_before, fault_ends });
            }
        }
    }

    /// The console is back from the start of the latest window, and its loss is counted to the end of that.
    fn end_slump(&mut self) {
        let (Some(slump), Some(bytes)) = (self.slump.take(), self.grid.back()) else { return };
        let now = self.next_point - WINDOW / STEPS;
        let back_s = now.saturating_sub(slump.fault_ends + WINDOW).as_secs_f32();
        let worth_s = (bytes - slump.bytes_before) / slump.rate_before;
        let lost_s = ((now - slump.began).as_secs_f64() - worth_s) as f32;
        let worst = self.worst.get_or_insert_default();
        (worst.back_s, worst.lost_s) = (worst.back_s.max(back_s), worst.lost_s.max(lost_s));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A console whose rate in each of 100 seconds is `rate` kB, through faults from and to these seconds.
    fn watch(faults: &[(u64, u64)], rate: impl Fn(u64) -> u64) -> Option<(f32, f32)> {
        let second = Duration::from_secs;
        let faults = faults.iter().map(|&(from, to)| second(from)..second(to)).collect();
        let (mut watch, mut held) = (RecoveryWatch::of_faults(faults, 1_000_000), 0);
        for at in 0..100 {
            watch.note(second(at), held);
            held += 1000 * rate(at);
        }
        watch.finish(second(100), false).map(|it| (it.back_s, it.lost_s.round()))
    }

    #[test]
    fn a_fault_that_a_console_does_not_feel_costs_nothing() {
        assert_eq!(watch(&[(20, 30)], |_| 100), Some((0.0, 0.0)));
    }

    #[test]
    fn a_trickle_is_no_recovery() {
        let trickle = |until| move |at| if (20..until).contains(&at) { 1 } else { 100 };
        assert_eq!(watch(&[(20, 22)], trickle(72)), Some((49.5, 51.0)));
        assert_eq!(watch(&[(20, 22)], trickle(100)), Some((72.5, 79.0)), "it never came back");
    }

    #[test]
    fn a_fault_during_a_slump_does_not_lower_the_rate_to_regain() {
        let halved = |at| if (20..60).contains(&at) { 50 } else { 100 };
        assert_eq!(watch(&[(20, 22), (40, 42)], halved), Some((17.0, 20.0)));
    }

    #[test]
    fn a_console_with_no_earlier_rate_has_no_figure() {
        assert_eq!(watch(&[(2, 10)], |_| 100), None);
        assert_eq!(watch(&[(20, 30)], |at| if at < 40 { 0 } else { 100 }), None);
    }
}
