//! Passes on few of a download's progress events. Every row makes one, and each costs two thread switches.

use std::time::Duration;

use tidecast_wire::time::Time;

use crate::Progress;

/// The longest that news is held back, which is less than a progress bar shows.
const INTERVAL: Duration = Duration::from_millis(50);

/// Progress is told at once if it is the first or reaches another whole percent. Otherwise only the
/// latest is told, once [`INTERVAL`] has passed.
#[derive(Default)]
pub(crate) struct ProgressThrottle {
    told: Option<(Time, Progress)>,
    held: Option<Progress>,
}

impl ProgressThrottle {
    /// Returns `progress` if it is to be told now.
    pub fn offer(&mut self, now: Time, progress: Progress) -> Option<Progress> {
        self.held = Some(progress);
        match self.told {
            Some((_, told)) if percents(&told) == percents(&progress) => self.poll(now),
            _ => self.flush(now),
        }
    }

    /// When [`Self::poll`] has something.
    pub fn deadline(&self) -> Option<Time> {
        self.held.and(self.told).map(|(at, _)| at + INTERVAL)
    }

    /// What it has held back for long enough.
    pub fn poll(&mut self, now: Time) -> Option<Progress> {
        self.deadline().filter(|due| *due <= now).and_then(|_| self.flush(now))
    }

    /// Whatever it holds back.
    pub fn flush(&mut self, now: Time) -> Option<Progress> {
        let progress = self.held.take()?;
        self.told = Some((now, progress));
        Some(progress)
    }
}

fn percents(progress: &Progress) -> [Option<u64>; 2] {
    [progress.received_bytes, progress.proven_bytes]
        .map(|bytes| (100 * bytes).checked_div(progress.total_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIGABYTE: u64 = 1_000_000_000;

    fn at(received_bytes: u64) -> Progress {
        Progress { received_bytes, total_bytes: GIGABYTE, ..Progress::default() }
    }

    #[test]
    fn a_gigabyte_in_ten_seconds_is_told_in_a_few_hundred_events_with_the_first_and_last() {
        let mut throttle = ProgressThrottle::default();
        let rows = (0..=GIGABYTE).step_by(16_000);
        let told = Vec::from_iter(rows.filter_map(|bytes| {
            throttle.offer(Time::default() + Duration::from_nanos(10 * bytes), at(bytes))
        }));
        assert!((200..=301).contains(&told.len()), "{}", told.len());
        assert_eq!([told[0], told[told.len() - 1]], [at(0), at(GIGABYTE)]);
    }

    #[test]
    fn the_last_news_before_a_stall_is_told_once_it_is_due() {
        let (mut throttle, start) = (ProgressThrottle::default(), Time::default());
        assert_eq!(throttle.offer(start, at(0)), Some(at(0)));
        assert_eq!(throttle.deadline(), None);
        assert_eq!([1, 2].map(|bytes| throttle.offer(start, at(bytes))), [None, None]);
        assert_eq!(throttle.deadline(), Some(start + INTERVAL));
        assert_eq!(throttle.poll(start + INTERVAL / 2), None);
        assert_eq!(throttle.poll(start + INTERVAL), Some(at(2)));
        assert_eq!(throttle.poll(start + 9 * INTERVAL), None);
    }
}
