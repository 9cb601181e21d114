//! Times the reads that consoles wait for, and judges from them whether the disk keeps up.

use std::io;
use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::lock;

/// Reads this long on average would starve even one slow channel.
const STALLED_READ: Duration = Duration::from_millis(250);
/// A disk that has been slow is still so while its reads take this long, even if it is idle now.
const UNRECOVERED_READ: Duration = Duration::from_millis(50);
/// Reads this long are too slow once a reader spends `SATURATED` of its time waiting for them.
const SLOW_READ: Duration = Duration::from_millis(5);
const SATURATED: f64 = 0.8;
/// Bad samples in a row that make a fault. One stall, such as another program's sync, does not.
const BAD_SAMPLES: u32 = 3;
/// How long a fault outlasts its last bad sample. A disk looks well as soon as its work has been
/// handed over, so this doubles each time that the fault returns.
const SHORTEST_HOLD: Duration = Duration::from_secs(10);
const LONGEST_HOLD: Duration = Duration::from_secs(320);

/// Adds up the time spent in reads, those that have not returned included.
#[derive(Debug)]
pub(crate) struct ReadTimes(Mutex<Totals>);

#[derive(Debug)]
struct Totals {
    sample: Sample,
    in_progress: u32,
    counted_to: Instant,
}

/// The reads of one span of time.
#[derive(Debug, Default)]
pub(crate) struct Sample {
    span: Duration,
    /// Summed over readers.
    waited: Duration,
    finished: u32,
    failed: u32,
    last_error: String,
}

impl ReadTimes {
    pub fn new() -> Self {
        let totals =
            Totals { sample: Sample::default(), in_progress: 0, counted_to: Instant::now() };
        Self(Mutex::new(totals))
    }

    pub fn time<T>(&self, read: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        lock(&self.0).catch_up().in_progress += 1;
        let result = read();
        let mut totals = lock(&self.0);
        totals.catch_up().in_progress -= 1;
        totals.sample.finished += 1;
        // A file that is short, gone or rotten is one copy's damage, and no fault of the disk.
        if let Err(error) = &result
            && !matches!(error.kind(), UnexpectedEof | NotFound | InvalidData)
        {
            totals.sample.failed += 1;
            totals.sample.last_error = error.to_string();
        }
        result
    }

    /// The reads since the last call.
    pub fn take(&self) -> Sample {
        std::mem::take(&mut lock(&self.0).catch_up().sample)
    }
}

impl Totals {
    fn catch_up(&mut self) -> &mut Self {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.counted_to, now);
        self.sample.span += elapsed;
        self.sample.waited += elapsed * self.in_progress;
        self
    }
}

impl Sample {
    pub fn is_empty(&self) -> bool {
        self.finished == 0 && self.waited.is_zero()
    }

    pub fn slowness(&self, was_slow: bool) -> Option<String> {
        let mean = self.waited / self.finished.max(1);
        let saturated = self.waited >= self.span.mul_f64(SATURATED);
        let limit = if was_slow { UNRECOVERED_READ } else { STALLED_READ };
        (mean >= limit || (saturated && mean >= SLOW_READ)).then(|| match self.finished {
            0 => "its disk is slow: reads do not return".into(),
            _ => format!("its disk is slow: a read takes {} ms", mean.as_millis()),
        })
    }

    /// A few bad sectors are healed like any rot, so most reads have to fail.
    pub fn failure(&self) -> Option<String> {
        (2 * self.failed > self.finished)
            .then(|| format!("its disk fails reads: {}", self.last_error))
    }
}

/// Turns what single samples show into a fault that neither comes nor goes on one of them.
#[derive(Debug, Default)]
pub(crate) struct Debounce {
    bad_samples: u32,
    /// The latest cause, and when it ends.
    fault: Option<(String, Instant)>,
    hold: Duration,
}

impl Debounce {
    /// Takes in what a sample with reads in it showed.
    pub fn note(&mut self, now: Instant, cause: Option<String>) {
        self.bad_samples = if cause.is_some() { self.bad_samples.saturating_add(1) } else { 0 };
        let Some(cause) = cause else { return };
        if self.cause(now).is_none() {
            if self.bad_samples < BAD_SAMPLES {
                return;
            }
            let returned = self.fault.as_ref().is_some_and(|(_, end)| now < *end + LONGEST_HOLD);
            self.hold = if returned { LONGEST_HOLD.min(2 * self.hold) } else { SHORTEST_HOLD };
        }
        self.fault = Some((cause, now + self.hold));
    }

    pub fn cause(&self, now: Instant) -> Option<String> {
        self.fault.clone().filter(|(_, end)| now < *end).map(|(cause, _)| cause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_slow(finished: u32, waited_ms: u64) -> bool {
        let (span, waited) = (Duration::from_millis(500), Duration::from_millis(waited_ms));
        Sample { span, waited, finished, ..Sample::default() }.slowness(false).is_some()
    }

    #[test]
    fn a_disk_is_slow_if_reads_stall_or_slow_ones_fill_a_readers_time() {
        assert!(is_slow(0, 500) && is_slow(1, 300) && is_slow(40, 480));
        // A fast disk that is busy, and a spinning one that has time to spare.
        assert!(!is_slow(4000, 2000) && !is_slow(20, 200));
    }

    #[test]
    fn a_slow_disk_does_not_recover_by_being_idle() {
        let (span, waited) = (Duration::from_millis(500), Duration::from_millis(70));
        let probe = Sample { span, waited, finished: 1, ..Sample::default() };
        assert!(probe.slowness(true).is_some() && probe.slowness(false).is_none());
    }

    #[test]
    fn a_read_that_has_not_returned_counts() {
        let times = ReadTimes::new();
        let pause = Duration::from_millis(2);
        let during = times.time(|| {
            std::thread::sleep(pause);
            Ok(times.take())
        });
        assert!(during.is_ok_and(|sample| sample.finished == 0 && sample.waited >= pause));
    }

    #[test]
    fn a_fault_needs_three_samples_and_lasts_longer_each_time_that_it_returns() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let mut slow = Debounce::default();
        let mut is_raised = |second, bad: bool| {
            slow.note(at(second), bad.then(String::new));
            slow.cause(at(second)).is_some()
        };
        let samples = [(0, true), (1, true), (2, false), (3, true), (4, true)];
        assert!(samples.into_iter().all(|(second, bad)| !is_raised(second, bad)));
        assert!(is_raised(5, true) && is_raised(14, false) && !is_raised(15, false));
        assert!(!is_raised(16, true) && !is_raised(17, true) && is_raised(18, true));
        assert!(is_raised(37, false) && !is_raised(38, false));
    }
}
