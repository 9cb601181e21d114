//! One figure of progress for a whole install, and the time that it has left.
//!
//! An install learns what it must do as it goes, so a share of its bytes would fall now and then. Instead, each bit of
//! work takes the figure as far towards the end as that work was a share of all that was left, by the time that each
//! kind takes. A new forecast then changes only the figure's pace.

use std::time::{Duration, Instant};

/// Speeds go by about so many of the last seconds in which each was at work.
const MEMORY_S: f64 = 10.0;
/// What is assumed of a line and of a disk until they have shown more, in bytes a second.
const USUAL_LINE: f64 = 10e6;
const USUAL_DISK: f64 = 150e6;
/// To make and write a byte takes about so many times as long as to read it back.
const STAGING_COST: f64 = 3.0;
/// What is assumed counts for as much as this many seconds of evidence.
const PRIOR_S: f64 = 0.1;
/// The time left is told once the line or the staging has been watched for this long, if a download is left.
const ENOUGH_S: f64 = 1.0;
/// Stands for the last syncs, and keeps the figure from reaching the end before they have.
const CLOSING_S: f64 = 0.1;
/// The figure stays under this until the install has ended.
const ALMOST: f64 = 0.99;

/// Bytes of each kind of work.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub line: u64,
    /// The disk's, which it can do while the rest arrives.
    pub beside: u64,
    /// The disk's other work.
    pub after: u64,
}

/// What an install waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Limit {
    Line,
    Disk,
    /// It is paused, which says nothing of any speed.
    Player,
}

#[derive(Default)]
pub struct Estimate {
    last: Option<Sample>,
    line: Speed,
    disk: Speed,
    staging: Speed,
    /// Staging is at least as fast as it has gone while it waited for the line too.
    pace: Speed,
    /// How far it has come, from 0 to 1.
    share: f64,
    has_ended: bool,
}

#[derive(Clone, Copy)]
pub struct Sample {
    pub at: Instant,
    /// Since the install began.
    pub done: Load,
    pub left: Load,
    /// From now on.
    pub limit: Limit,
}

#[derive(Default)]
struct Speed {
    bytes: f64,
    seconds: f64,
}

impl Estimate {
    pub fn update(&mut self, now: Sample) {
        let Some(last) = self.last.replace(now) else { return };
        let seconds = now.at.saturating_duration_since(last.at).as_secs_f64();
        let new = Load {
            line: now.done.line.saturating_sub(last.done.line),
            beside: now.done.beside.saturating_sub(last.done.beside),
            after: now.done.after.saturating_sub(last.done.after),
        };
        if last.limit != Limit::Player && (last.limit == Limit::Line || new.line > 0) {
            self.line.add(new.line, seconds);
        }
        // Work that is not counted, such as a look at names, says nothing of the disk's speed.
        if last.limit == Limit::Disk && new.after > 0 {
            self.disk.add(new.after, seconds);
        } else if last.limit == Limit::Disk && last.left.beside > 0 {
            self.staging.add(new.beside, seconds);
        }
        if last.limit != Limit::Player && last.left.beside > 0 {
            self.pace.add(new.beside, seconds);
        }
        let before = Load {
            line: now.left.line + new.line,
            beside: now.left.beside + new.beside,
            after: now.left.after + new.after,
        };
        self.share =
            1.0 - (1.0 - self.share) * (self.seconds_for(now.left) / self.seconds_for(before));
    }

    pub fn end(&mut self) {
        self.has_ended = true;
    }

    /// It never falls, and is 1 only at the end.
    pub fn fraction(&self) -> f64 {
        if self.has_ended { 1.0 } else { ALMOST * self.share }
    }

    /// It is `None` while it would be a mere guess, as when nothing arrives.
    pub fn time_left(&self) -> Option<Duration> {
        if self.has_ended {
            return Some(Duration::ZERO);
        }
        let left = self.last?.left;
        let is_known = match self.line.seconds >= ENOUGH_S {
            _ if left.line == 0 => true,
            true => self.line.bytes >= 1.0,
            // A slow disk may never let the line show its speed.
            false => self.staging.seconds >= ENOUGH_S,
        };
        Duration::try_from_secs_f64(self.seconds_for(left)).ok().filter(|_| is_known)
    }

    fn seconds_for(&self, load: Load) -> f64 {
        let line = self.line.or(USUAL_LINE);
        let staging = self.staging.or(USUAL_DISK / STAGING_COST).max(self.pace.or(0.0));
        let arrival = f64::max(load.line as f64 / line, load.beside as f64 / staging);
        arrival + load.after as f64 / self.disk.or(staging * STAGING_COST) + CLOSING_S
    }
}

impl Speed {
    fn add(&mut self, bytes: u64, seconds: f64) {
        let kept = (-seconds / MEMORY_S).exp();
        self.bytes = self.bytes * kept + bytes as f64;
        self.seconds = self.seconds * kept + seconds;
    }

    /// In bytes a second. What is `usual` counts for less as evidence comes.
    fn or(&self, usual: f64) -> f64 {
        let prior = PRIOR_S * (-self.seconds).exp();
        ((self.bytes + usual * prior) / (self.seconds + prior)).max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// An install whose line and disk have steady speeds.
    struct Run {
        estimate: Estimate,
        sample: Sample,
    }

    impl Run {
        fn new(line: u64, after: u64) -> Self {
            let left = Load { line, beside: 0, after };
            let sample =
                Sample { at: Instant::now(), done: Load::default(), left, limit: Limit::Line };
            Self { estimate: Estimate::default(), sample }
        }

        /// Goes on for so many seconds, at so many bytes a second.
        fn go(&mut self, seconds: u64, limit: Limit, speed: u64) {
            self.sample.limit = limit;
            self.estimate.update(self.sample);
            for _ in 0..10 * seconds {
                let Sample { at, done, left, .. } = &mut self.sample;
                let (done, left) = match limit {
                    Limit::Line => (&mut done.line, &mut left.line),
                    Limit::Disk | Limit::Player => (&mut done.after, &mut left.after),
                };
                (*at, *done, *left) =
                    (*at + Duration::from_millis(100), *done + speed / 10, *left - speed / 10);
                let before = self.estimate.fraction();
                self.estimate.update(self.sample);
                assert!((before..1.0).contains(&self.estimate.fraction()));
            }
        }

        #[track_caller]
        fn expect(&self, fraction: f64, seconds: f64) {
            let found =
                (self.estimate.fraction(), self.estimate.time_left().unwrap().as_secs_f64());
            assert!(
                (found.0 - fraction).abs() < 0.03 && (found.1 / seconds - 1.0).abs() < 0.05,
                "{found:?}"
            );
        }
    }

    #[test]
    fn the_figure_goes_by_time_and_not_by_bytes() {
        let mut run = Run::new(100 * MB, 15_000 * MB);
        run.go(0, Limit::Line, 0);
        assert_eq!(run.estimate.time_left(), None);
        run.go(100, Limit::Line, MB);
        run.expect(0.5, 100.0);
        run.go(50, Limit::Disk, 150 * MB);
        run.expect(0.75, 50.0);
        run.estimate.end();
        assert_eq!(
            (run.estimate.fraction(), run.estimate.time_left()),
            (1.0, Some(Duration::ZERO))
        );
    }

    #[test]
    fn more_work_slows_the_figure_and_a_pause_changes_nothing() {
        let mut run = Run::new(100 * MB, 0);
        run.go(50, Limit::Line, MB);
        run.sample.left.line += 150 * MB;
        run.go(600, Limit::Player, 0);
        run.expect(0.5, 200.0);
        run.go(100, Limit::Line, MB);
        run.expect(0.75, 100.0);
    }

    #[test]
    fn a_disk_that_holds_the_line_up_gives_the_time() {
        let mut run = Run::new(MB, 0);
        (run.sample.left.beside, run.sample.limit) = (100 * MB, Limit::Disk);
        for _ in 0..=50 {
            run.estimate.update(run.sample);
            let Sample { at, done, left, .. } = &mut run.sample;
            (*at, done.beside, left.beside) =
                (*at + Duration::from_secs(1), done.beside + MB, left.beside - MB);
        }
        run.expect(0.5, 50.0);
    }

    #[test]
    fn a_line_that_stays_silent_gives_no_time() {
        let mut run = Run::new(100 * MB, 0);
        run.go(50, Limit::Line, MB);
        run.go(300, Limit::Line, 0);
        assert_eq!(run.estimate.time_left(), None);
    }
}
