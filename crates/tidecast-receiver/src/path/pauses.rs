//! The time in which a sender or a repeater sent nothing.
//!
//! It says so in a notice, but only on the layers that it was sending before, and a sender that has died says nothing.
//! Packets' numbers show the same: a slow route keeps packets waiting, so a silence that ends with a packet that is
//! on time had none to bring.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::tuning::{DOUBT, RETRY, SAMPLE, SILENCE, STEADY_SPAN};

/// A silence of less than this, or of fewer packets' time, is only the gap between packets or their batches.
const LEAST: (Duration, f64) = (Duration::from_millis(8), 4.0);
/// With no notice it takes this long, which is more than the gaps that a policer leaves in a trickle.
const LEAST_UNTOLD: Duration = SILENCE.checked_div(4).unwrap();
/// A quota for each second leaves such silences too, so only about one part of the time in this many is excused.
const UNTOLD_ONE_IN: u32 = 10;

#[derive(Default)]
pub(crate) struct Pauses {
    last_packet: Option<Time>,
    /// The longest silence that has just ended. A slow layer, which skipped nothing, may end it before any notice comes.
    silence: Range<Time>,
    /// Whether that has been excused.
    is_excused: bool,
    last_notice: Option<Time>,
    /// When the last excused pause of [`LEAST_UNTOLD`] or more ended.
    last_long: Option<Time>,
    excused: Duration,
    ration: Pacer,
    untold_ration: Pacer,
}

impl Pauses {
    /// Takes in a packet that waited so many seconds in queues.
    pub fn note_packet(&mut self, at: Time, queue: f64, packets_a_second: impl FnOnce() -> f64) {
        let silence = self.end_silence(at);
        if silence >= LEAST_UNTOLD
            && queue < silence.as_secs_f64() / 2.0
            && silence.as_secs_f64() * packets_a_second() >= LEAST.1
            && self.untold_ration.try_spend(
                at,
                UNTOLD_ONE_IN * silence.min(RETRY / 2),
                UNTOLD_ONE_IN * RETRY,
            )
        {
            self.excuse(at, silence);
        }
    }

    fn excuse(&mut self, at: Time, pause: Duration) {
        (self.excused, self.is_excused) = (self.excused + pause, true);
        self.last_long = (pause >= LEAST_UNTOLD).then_some(at).or(self.last_long);
    }

    fn end_silence(&mut self, at: Time) -> Duration {
        let last = self.last_packet.unwrap_or(at);
        let silence = last..at.max(last);
        self.last_packet = Some(silence.end);
        if length(&silence) > length(&self.silence) || at - self.silence.end > SAMPLE.0 / 4 {
            (self.silence, self.is_excused) = (silence.clone(), false);
        }
        length(&silence)
    }

    /// Takes in a notice of skipped packets, and returns the silence that it explains. That is none
    /// from before its layer began to flow, such as the wait for a download's first packet.
    pub fn note_notice(
        &mut self,
        at: Time,
        flowing_since: Time,
        packets_a_second: f64,
    ) -> Range<Time> {
        self.end_silence(at);
        self.last_notice = Some(at);
        let Range { start, end } = std::mem::replace(&mut self.silence, at..at);
        let pause = start.max(flowing_since).min(end)..end;
        if length(&pause) < LEAST.0 || length(&pause).as_secs_f64() * packets_a_second < LEAST.1 {
            return at..at;
        }
        // A repeater that goes on missing over half of its time is a bad route after all.
        if !self.is_excused && self.ration.try_spend(at, 2 * length(&pause).min(DOUBT), 2 * DOUBT) {
            self.excuse(at, length(&pause));
        }
        pause
    }

    /// All the time so far that is not to count against a route.
    pub fn excused(&self) -> Duration {
        self.excused
    }

    pub fn has_long_one_since(&self, time: Time) -> bool {
        self.last_long > Some(time)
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

    /// The queue of a packet that explains any silence before it.
    const LATE: f64 = 9.0;

    fn hear(pauses: &mut Pauses, millis: u64, queue: f64) {
        pauses.note_packet(at(millis), queue, || 1e3);
    }

    #[test]
    fn a_silence_that_ends_with_a_packet_on_time_is_excused_once() {
        let mut pauses = Pauses::default();
        hear(&mut pauses, 0, 0.0);
        hear(&mut pauses, 300, 0.29);
        assert_eq!(pauses.excused(), Duration::ZERO, "a batch for a beacon has waited");
        hear(&mut pauses, 1300, 0.01);
        assert_eq!(pauses.note_notice(at(1301), at(0), 1e3), at(300)..at(1300));
        assert_eq!(pauses.excused(), Duration::from_secs(1));
    }

    #[test]
    fn a_quota_for_each_second_is_soon_counted_against_its_route() {
        let mut pauses = Pauses::default();
        (0..=100).for_each(|second| hear(&mut pauses, 1000 * second, 0.0));
        assert!((10..=16).contains(&pauses.excused().as_secs()), "{:?}", pauses.excused());
    }

    #[test]
    fn notices_excuse_a_silence_once_and_only_as_it_ends() {
        let mut pauses = Pauses::default();
        [0, 20, 40, 340, 341].into_iter().for_each(|millis| hear(&mut pauses, millis, LATE));
        assert_eq!(pauses.note_notice(at(342), at(0), 1e3), at(40)..at(340));
        assert_eq!(pauses.note_notice(at(342), at(0), 1e3), at(342)..at(342));
        (900..1000).for_each(|millis| hear(&mut pauses, millis, LATE));
        pauses.note_notice(at(1000), at(0), 1e3);
        assert_eq!(pauses.excused(), Duration::from_millis(300));
    }

    #[test]
    fn the_wait_for_a_first_packet_is_no_pause() {
        let mut pauses = Pauses::default();
        hear(&mut pauses, 0, LATE);
        assert!(pauses.note_notice(at(3), at(0), 1e3).is_empty());
        assert_eq!(pauses.excused(), Duration::ZERO);
    }

    #[test]
    fn notices_do_not_excuse_the_usual_gaps_between_packets() {
        for (gap, packets_a_second) in [(4, 1e5), (30, 50.0)] {
            let mut pauses = Pauses::default();
            [0, gap].into_iter().for_each(|millis| hear(&mut pauses, 100 + millis, LATE));
            assert!(pauses.note_notice(at(100 + gap), at(100), packets_a_second).is_empty());
        }
    }

    #[test]
    fn over_long_no_more_than_half_of_the_time_is_excused() {
        let mut pauses = Pauses::default();
        hear(&mut pauses, 0, LATE);
        (1..=6000).for_each(|tenths| _ = pauses.note_notice(at(100 * tenths), at(0), 1e3));
        assert_eq!(pauses.excused().as_secs(), 315);
    }
}
