//! The time in which a sender or a repeater says that it sent nothing.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::tuning::{DOUBT, SAMPLE, STEADY_SPAN};

/// A silence of less than this, or of fewer packets' time, is only the gap between packets or their batches.
const LEAST: (Duration, f64) = (Duration::from_millis(8), 4.0);

#[derive(Default)]
pub(crate) struct Pauses {
    last_packet: Time,
    /// The longest silence that has just ended. A slow layer, which skipped nothing, may end it before any notice comes.
    silence: Range<Time>,
    last_notice: Option<Time>,
    excused: Duration,
    ration: Pacer,
}

impl Pauses {
    pub fn note_packet(&mut self, at: Time) {
        let silence = self.last_packet..at.max(self.last_packet);
        self.last_packet = silence.end;
        if length(&silence) > length(&self.silence) || at - self.silence.end > SAMPLE.0 / 4 {
            self.silence = silence;
        }
    }

    /// Takes in a notice of skipped packets, and returns the silence that it explains. That is none
    /// from before its layer began to flow, such as the wait for a download's first packet.
    pub fn note_notice(
        &mut self,
        at: Time,
        flowing_since: Time,
        packets_a_second: f64,
    ) -> Range<Time> {
        self.note_packet(at);
        self.last_notice = Some(at);
        let Range { start, end } = std::mem::replace(&mut self.silence, at..at);
        let pause = start.max(flowing_since).min(end)..end;
        if length(&pause) < LEAST.0 || length(&pause).as_secs_f64() * packets_a_second < LEAST.1 {
            return at..at;
        }
        // A repeater that goes on missing over half of its time is a bad route after all.
        if self.ration.try_spend(at, 2 * length(&pause).min(DOUBT), 2 * DOUBT) {
            self.excused += length(&pause);
        }
        pause
    }

    /// All the time so far that is not to count against a route.
    pub fn excused(&self) -> Duration {
        self.excused
    }

    pub fn is_recent(&self, now: Time) -> bool {
        self.last_notice.is_some_and(|at| now - at < STEADY_SPAN)
    }
}

fn length(time: &Range<Time>) -> Duration {
    time.end - time.start
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(1_000_000 + millis))
    }

    #[test]
    fn notices_excuse_a_silence_once_and_only_as_it_ends() {
        let mut pauses = Pauses::default();
        [0, 20, 40, 340, 341].into_iter().for_each(|millis| pauses.note_packet(at(millis)));
        assert_eq!(pauses.note_notice(at(342), at(0), 1e3), at(40)..at(340));
        assert_eq!(pauses.note_notice(at(342), at(0), 1e3), at(342)..at(342));
        (900..1000).for_each(|millis| pauses.note_packet(at(millis)));
        pauses.note_notice(at(1000), at(0), 1e3);
        assert_eq!(pauses.excused(), Duration::from_millis(300));
    }

    #[test]
    fn the_wait_for_a_first_packet_is_no_pause() {
        let mut pauses = Pauses::default();
        pauses.note_packet(at(0));
        assert!(pauses.note_notice(at(3), at(0), 1e3).is_empty());
        assert_eq!(pauses.excused(), Duration::ZERO);
    }

    #[test]
    fn notices_do_not_excuse_the_usual_gaps_between_packets() {
        for (gap, packets_a_second) in [(4, 1e5), (30, 50.0)] {
            let mut pauses = Pauses::default();
            [0, gap].into_iter().for_each(|millis| pauses.note_packet(at(100 + millis)));
            assert!(pauses.note_notice(at(100 + gap), at(100), packets_a_second).is_empty());
        }
    }

    #[test]
    fn over_long_no_more_than_half_of_the_time_is_excused() {
        let mut pauses = Pauses::default();
        pauses.note_packet(at(0));
        (1..=6000).for_each(|tenths| _ = pauses.note_notice(at(100 * tenths), at(0), 1e3));
        assert_eq!(pauses.excused().as_secs(), 315);
    }
}
