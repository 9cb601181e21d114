//! What `fuzz/` checks of the facts that hosts exchange.

use std::time::Duration;

use super::coordinator::Coordinator;
use super::{Fact, Hello};
use crate::clock::Clock;

const HOSTS: usize = 3;

/// Has host 0 hear one message a second, each from a host. One that can't be read loses its host.
///
/// Whatever is told, there is at most one start and every conclusion can be passed on.
pub fn tally_facts(told: &[(u8, &[u8])]) {
    let (mut coordinator, mut starts) = (Coordinator::new(HOSTS, 2), 0);
    for (now, &(host, bytes)) in (0..).map(Duration::from_secs).zip(told) {
        let _ = postcard::from_bytes::<Hello>(bytes);
        match postcard::from_bytes(bytes) {
            Ok(Fact::TimeZero(second)) => drop(Clock::starting_at(second, HOSTS)),
            Ok(fact) => coordinator.add(host.into(), fact, now),
            Err(_) => coordinator.lose(host.into()),
        }
        for fact in coordinator.conclusions(now) {
            starts += usize::from(matches!(fact, Fact::TimeZero(_)));
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&fact).unwrap()), Ok(fact));
        }
    }
    assert!(starts <= 1);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_zero_at_the_end_of_time_is_refused() {
        assert!(Clock::starting_at(u64::MAX, HOSTS).is_err());
        tally_facts(&[(0, &postcard::to_stdvec(&Fact::TimeZero(u64::MAX)).unwrap()), (9, b"")]);
    }
}
