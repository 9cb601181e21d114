//! When consoles that found no room should ask again.
//!
//! A large crowd's probes would take the CPU that it is waiting for. So each console is given the
//! next free turn, and the crowd comes back at a fixed rate. Nothing is kept about any of them.

use std::time::Duration;

use tidecast_quic::Availability;
use tidecast_wire::time::Time;

/// A full shard attends to one newcomer this often, which is still more than it needs to stay full.
pub(super) const TURN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct WaitingList {
    last_turn: Time,
}

impl WaitingList {
    /// The answer to a probe from a console that there is no room for. Turns are `gap` apart.
    pub fn turn_away(&mut self, now: Time, gap: Duration) -> Availability {
        self.last_turn = (self.last_turn.max(now) + gap).min(now + Availability::LONGEST_WAIT);
        Availability::Full(self.last_turn - now)
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use super::*;

    /// Probes a second, in the second minute, from a crowd that waits as it is told and 3 s at least.
    fn rate(crowd: u32) -> usize {
        let (mut list, minute) = (WaitingList::default(), Duration::from_secs(60));
        let mut due: BinaryHeap<_> = (0..crowd).map(|nth| Reverse(minute * nth / crowd)).collect();
        let probes = std::iter::from_fn(|| {
            let Reverse(at) = due.pop()?;
            let Availability::Full(wait) = list.turn_away(Time(at), TURN) else { return None };
            due.push(Reverse(at + wait.max(Duration::from_secs(3))));
            Some(at)
        });
        probes.take_while(|at| *at < 2 * minute).filter(|at| *at >= minute).count() / 60
    }

    #[test]
    fn a_larger_crowd_asks_no_more_often_until_it_waits_the_longest() {
        assert_eq!([300, 2000, 5000, 15_000].map(rate), [100, 200, 200, 500]);
    }
}
