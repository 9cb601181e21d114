//! Notices a member that stays on more channels than any line could carry.
//!
//! A channel with a member is sent, and is counted against the links, so what one member holds
//! comes out of the others' unicast. An honest console holds its line's worth, and for a moment the
//! channels that it is about to switch to.

use std::time::Duration;

use tidecast_wire::time::Time;

/// It may hold this many of the fastest line for as long as it likes.
const SUSTAINED_LINES: f64 = 1.5;
/// Beyond that, it may hold one more such line for this long, or two for half as long.
const GRACE: Duration = Duration::from_millis(1500);
/// How long its joins are then refused. The first time may have been a freeze in mid-switch.
const BARS: [Duration; 3] =
    [Duration::from_secs(2), Duration::from_secs(30), Duration::from_secs(120)];
/// An offence is forgotten this long after its bar has ended.
const REMEMBERED: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct JoinPolicer {
    /// Seconds of the fastest line that it has held beyond what it may sustain.
    excess: f64,
    reviewed: Option<Time>,
    offences: usize,
    pub barred_until: Time,
}

impl JoinPolicer {
    /// Notes that it has held `lines` of the fastest line since the last call, and returns whether
    /// it must now be taken off its channels.
    pub fn review(&mut self, now: Time, lines: f64) -> bool {
        let elapsed = now - self.reviewed.replace(now).unwrap_or(now);
        // An edge that was frozen has yet to read that the console left.
        let elapsed = elapsed.min(GRACE / 2).as_secs_f64();
        self.excess = (self.excess + (lines - SUSTAINED_LINES) * elapsed).max(0.0);
        let hoards = self.excess > GRACE.as_secs_f64();
        if hoards {
            if now - self.barred_until > REMEMBERED {
                self.offences = 0;
            }
            self.barred_until = now + BARS[self.offences.min(BARS.len() - 1)];
            (self.excess, self.offences) = (0.0, self.offences + 1);
        }
        hoards
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The half seconds of a minute in which it is taken off, if it holds `lines` while it may.
    fn dismissals(lines: impl Fn(u32) -> f64) -> Vec<u32> {
        let mut join_policer = JoinPolicer::default();
        let dismissed = |half: &u32| {
            let now = Time(Duration::from_millis(500) * *half);
            let lines = if now > join_policer.barred_until { lines(*half) } else { 0.0 };
            join_policer.review(now, lines)
        };
        (0..120).filter(dismissed).collect()
    }

    #[test]
    fn switching_a_whole_line_every_other_second_is_allowed() {
        assert_eq!(dismissals(|half| if half % 4 == 0 { 3.0 } else { 1.0 }), []);
    }

    #[test]
    fn a_hoarder_is_barred_for_longer_each_time() {
        assert_eq!(dismissals(|_| 10.0), [1, 6, 67]);
    }
}
