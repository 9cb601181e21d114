//! A console's wait for a title that has not been released, or not even published.
//!
//! It keeps its connection, so that its edge can tell it of a new release time and offer the title
//! without a handshake. All that it sends meanwhile is a check that the edge is still there.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use tidecast_wire::message::{Release, WAITING_REPORTS};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// One check comes this many seconds before the release, so that those whose edge has gone have
/// another by then.
const LAST_CHECK: Range<f64> = 5.0..13.0;
/// An edge that has said nothing this many seconds after the time that it named is checked on again. That
/// leaves time to find it silent, to try other edges by UDP, and then to open a tunnel.
const OVERDUE: Range<f64> = 2.0..4.0;

pub(crate) struct ReleaseWait {
    /// The check before the release, by the console's clock, if the title has a release time.
    last_check: Option<Time>,
    overdue: Time,
    next_check: Time,
}

impl ReleaseWait {
    pub fn new(now: Time, release: Option<Release>, rng: &mut impl Rng) -> Self {
        let mut seconds = |range| Duration::from_secs_f64(rng.random_range(range));
        let at = release.map(|release| now + release.left);
        let last_check = at.map(|at| at - seconds(LAST_CHECK));
        let overdue = at.unwrap_or(now + WAITING_REPORTS) + seconds(OVERDUE);
        let mut wait = Self { last_check, overdue, next_check: now };
        wait.is_check_due(now);
        wait
    }

    pub fn reason(&self) -> Refusal {
        if self.last_check.is_some() { Refusal::NotReleased } else { Refusal::UnknownTitle }
    }

    pub fn is_check_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_check;
        if is_due {
            let coming = self.last_check.into_iter().chain([self.overdue]).filter(|at| *at > now);
            self.next_check = coming.fold(now + WAITING_REPORTS, Time::min);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn checks_are_rare_but_for_one_on_either_side_of_the_release() {
        let release = Release { at: 0, left: Duration::from_secs(90) };
        let mut wait =
            ReleaseWait::new(Time::default(), Some(release), &mut SmallRng::seed_from_u64(1));
        let checks =
            (0..110).filter(|second| wait.is_check_due(Time(Duration::from_secs(*second))));
        let checks = Vec::from_iter(checks);
        assert!(matches!(checks[..], [25, 50, 75, 77..=85, 92..=94]), "{checks:?}");
    }

    #[test]
    fn a_check_on_an_unknown_title_is_soon_repeated_if_no_answer_comes() {
        let mut wait = ReleaseWait::new(Time::default(), None, &mut SmallRng::seed_from_u64(1));
        let checks = (0..40).filter(|second| wait.is_check_due(Time(Duration::from_secs(*second))));
        let checks = Vec::from_iter(checks);
        assert!(matches!(checks[..], [25, 27..=29]), "{checks:?}");
    }
}
