//! Which edge a question dials first.
//!
//! Questions wait for each other, so they can't each spend time on finding that an edge is dead. They
//! go to one that has answered. While that is slow and they queue, some look for a quicker one.

use std::net::SocketAddr;
use std::time::Duration;

const SLOW: Duration = Duration::from_millis(100);
/// One question in so many then takes the edges in a random order.
const LOOKS_ELSEWHERE: u64 = 4;

#[derive(Default)]
pub(crate) struct FirstEdge {
    /// With the time that its last answer took.
    best: Option<(SocketAddr, Duration)>,
    questions: u64,
}

impl FirstEdge {
    pub fn choose(&mut self, is_crowded: bool) -> Option<SocketAddr> {
        let (edge, took) = self.best?;
        self.questions += 1;
        let looks_elsewhere =
            is_crowded && took > SLOW && self.questions.is_multiple_of(LOOKS_ELSEWHERE);
        (!looks_elsewhere).then_some(edge)
    }

    /// Takes in the `edge` that answered a question which was to dial `first`.
    pub fn note(&mut self, first: Option<SocketAddr>, edge: SocketAddr, took: Duration) {
        if self.best.is_none_or(|(best, least)| first == Some(best) || took < least) {
            self.best = Some((edge, took));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn questions_that_queue_leave_a_slow_edge_for_a_quicker_one() {
        let [slow, quick] = [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 4433)));
        let mut first = FirstEdge::default();
        first.note(None, slow, 9 * SLOW);
        assert!((0..8).all(|_| first.choose(false) == Some(slow)));
        assert_eq!((0..8).filter(|_| first.choose(true).is_none()).count(), 2);
        first.note(None, quick, SLOW / 2);
        first.note(Some(slow), slow, 9 * SLOW);
        assert!((0..8).all(|_| first.choose(true) == Some(quick)));
        first.note(Some(quick), slow, 9 * SLOW);
        assert_eq!(first.choose(false), Some(slow), "the quick one has died");
    }
}
