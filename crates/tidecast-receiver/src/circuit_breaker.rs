//! Notices channels that deliver packets and few blocks, as a forger or a very lossy line can make
//! them, and keeps the console off them for a while.

use std::time::Duration;

use tidecast_wire::time::Time;

/// Channels are left once they have flowed this long with no block proven. A stalled console has asked its edge
/// by then, and the channels may be crowding the answer off the line.
const FRUITLESS: Duration = Duration::from_millis(5500);
/// Or once, with a forger about or under heavy loss, fewer than one packet in `POOR` has gone into a block for this long.
const TRIAL: Duration = Duration::from_secs(8);
const POOR: i64 = 2;
/// Loss is heavy past what the heaviest companion mends.
const HEAVY_LOSS: f64 = 0.25;
/// A console that has seen a forgery does not wait that long for a block.
const SUSPICIOUS: Duration = Duration::from_secs(4);
/// Packets further apart than this are not one flow.
const GAP: Duration = Duration::from_secs(1);
/// The rest doubles each time that the trouble is back within the longest.
const SHORTEST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(40);

#[derive(Default)]
pub(super) struct CircuitBreaker {
    /// The first and the latest packet of the present flow.
    flow: (Time, Time),
    trial: Option<Trial>,
    /// Whether the last trial was poor.
    was_poor: bool,
    /// The last rest's end and length.
    rest: (Time, Duration),
}

/// What began when a forged packet came to light, or with heavy loss.
#[derive(Clone, Copy)]
struct Trial {
    began: Time,
    has_forgery: bool,
    /// Packets sent, as far as the console can tell.
    packets: i64,
    /// Source symbols of the blocks proven, less those that came by unicast.
    gained: i64,
}

impl CircuitBreaker {
    pub fn note_packet(&mut self, arrived: Time) {
        let first = if arrived - self.flow.1 > GAP { arrived } else { self.flow.0 };
        self.flow = (first, arrived);
        self.trial.iter_mut().for_each(|trial| trial.packets += 1);
    }

    pub fn note_forgery(&mut self) {
        self.begin_trial().has_forgery = true;
    }

    /// Notes that so many packets were `lost`, while channels are losing this `share`.
    pub fn note_loss(&mut self, lost: u64, share: f64) {
        if share > HEAVY_LOSS || self.trial.is_some_and(|trial| !trial.has_forgery) {
            self.begin_trial().packets += lost as i64;
        }
    }

    pub fn note_gain(&mut self, symbols: i64) {
        self.trial.iter_mut().for_each(|trial| trial.gained += symbols);
    }

    /// Begins a rest if one is called for. A block was last proven, by any means, at `last_proven`.
    /// Symbols that are `awaiting_repair` count as gained, as repair can take half a trial.
    pub fn review(&mut self, now: Time, last_proven: Time, awaiting_repair: impl Fn() -> usize) {
        let fruitless = self.flow.1 - self.flow.0.max(last_proven) > FRUITLESS
            || self.trial.is_some_and(|trial| trial.has_forgery) && now - last_proven > SUSPICIOUS;
        let trial = self.trial.take_if(|trial| now - trial.began > TRIAL);
        let poor = trial.is_some_and(|trial| {
            let is_poor = (trial.gained + awaiting_repair() as i64).max(0) * POOR < trial.packets;
            // Loss gets a second trial, as a lower rate and more parity may have cured it.
            let was_poor = std::mem::replace(&mut self.was_poor, is_poor);
            is_poor && (was_poor || trial.has_forgery)
        });
        if (fruitless || poor) && !self.is_resting(now) {
            let (ended, length) = self.rest;
            let length = if now - ended < LONGEST_REST { length * 2 } else { Duration::ZERO };
            // A trial wastes more than a short rest would win back.
            let length = length.clamp(if poor { TRIAL * 2 } else { SHORTEST_REST }, LONGEST_REST);
            *self = Self { rest: (now + length, length), ..Self::default() };
        }
    }

    pub fn is_resting(&self, now: Time) -> bool {
        now < self.rest.0
    }

    fn begin_trial(&mut self) -> &mut Trial {
        let began = self.flow.1;
        self.trial.get_or_insert(Trial { began, has_forgery: false, packets: 0, gained: 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of a minute in which it rests, if packets come in those that `flows` picks.
    fn resting(flows: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut breaker = CircuitBreaker::default();
        let rests = |second: &u64| {
            let now = Time(Duration::from_secs(100 + second));
            if flows(*second) && !breaker.is_resting(now) {
                breaker.note_packet(now);
            }
            breaker.review(now, Time::default(), || 0);
            breaker.is_resting(now)
        };
        (0..60).filter(rests).collect()
    }

    #[test]
    fn channels_that_prove_nothing_are_left_for_longer_each_time() {
        assert_eq!(
            resting(|_| true),
            (6..11).chain(17..27).chain(33..53).chain([59]).collect::<Vec<_>>()
        );
    }

    #[test]
    fn a_forger_is_put_up_with_while_most_packets_go_into_blocks() {
        for (gained, awaiting, rests) in [(30, 0, true), (60, 0, false), (30, 30, false)] {
            let mut breaker = CircuitBreaker::default();
            breaker.note_forgery();
            (0..100).for_each(|_| breaker.note_packet(Time::default()));
            breaker.note_gain(gained);
            breaker.review(Time(TRIAL * 2), Time(TRIAL * 2), || awaiting);
            assert_eq!(breaker.is_resting(Time(TRIAL * 2)), rests);
        }
    }

    #[test]
    fn an_outage_is_not_held_against_the_channels() {
        assert_eq!(resting(|second| second % 20 < 4), []);
    }
}
